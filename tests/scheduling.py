"""A pytest plugin that picks the number of workers, and starts the longest tests first.

See journal/all-tests-in-fifteen-minutes.md. `durations.json` has the seconds of each test that took a while. It affects
only the order, so it may be stale. `--record-durations` renews it for the tests that run.
"""

import json
import math
import os
from pathlib import Path

import pytest

DURATIONS = Path(__file__).with_name("durations.json")
# A shorter test stays beside the others of its file, with which it may share fixtures.
LONG_SECONDS = 20
MEMORY_PER_WORKER = 2 << 30
# So many of the workers begin with clusters. The etcd of a test takes about 350 MB of disk, so they must not all do so.
CLUSTERS_SHARE = 0.6


def pytest_addoption(parser):
    parser.addoption("--record-durations", action="store_true", help=f"renew tests/{DURATIONS.name}")


def pytest_configure(config):
    if config.getoption("record_durations") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Recorder())


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    """A test spends half its time waiting. With few cores, the waits of so few tests do not even out."""
    cores = len(os.sched_getaffinity(0))
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return max(1, min(cores if cores < 8 else cores * 3 // 2, memory // MEMORY_PER_WORKER, 64))


def longest_first(names, seconds, workers):
    """Orders tests for `--dist worksteal`, which gives each worker one stretch of the list, the longer stretches last.

    Each stretch has an equal share of the long tests near its start, and ends with quick ones, which idle workers steal.
    """
    parts, loads = [[] for _ in range(workers)], [0] * workers
    for_clusters = math.ceil(CLUSTERS_SHARE * workers)

    def is_full(worker):
        return len(parts[worker]) == (len(names) + worker) // workers

    def is_of_a_cluster(name):
        return name.startswith("tests/cluster/")

    for name in sorted((name for name in names if name in seconds), key=seconds.get, reverse=True):
        with_room = [worker for worker in range(workers) if not is_full(worker)]
        fitting = [worker for worker in with_room if (worker < for_clusters) == is_of_a_cluster(name)]
        worker = min(fitting or with_room, key=loads.__getitem__)
        parts[worker].append(name)
        loads[worker] += seconds[name]

    short = sorted((name for name in names if name not in seconds), key=is_of_a_cluster, reverse=True)
    share = math.ceil(sum(map(is_of_a_cluster, short)) / for_clusters)
    for worker in range(for_clusters):
        long = len(parts[worker])
        for _ in range(share):
            if short and not is_full(worker):
                parts[worker].append(short.pop(0))
        # The longest tests also have the largest clusters, so every other worker takes its small ones first.
        if worker % 2:
            parts[worker] = parts[worker][long:] + parts[worker][:long]
    for worker in range(workers):
        while not is_full(worker):
            parts[worker].append(short.pop(0))
    return [name for part in parts for name in part]


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if hasattr(config, "workerinput"):
        names = [item.nodeid for item in items]
        order = longest_first(names, json.loads(DURATIONS.read_text()), config.workerinput["workercount"])
        places = {name: place for place, name in enumerate(order)}
        items.sort(key=lambda item: places[item.nodeid])


class Recorder:
    def __init__(self):
        self.seconds = json.loads(DURATIONS.read_text())

    def pytest_runtest_logreport(self, report):
        if report.when == "call":
            self.seconds[report.nodeid] = round(report.duration)

    def pytest_sessionfinish(self):
        long = {name: seconds for name, seconds in self.seconds.items() if seconds >= LONG_SECONDS}
        DURATIONS.write_text(json.dumps(long, indent=0, sort_keys=True) + "\n")
