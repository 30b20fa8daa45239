"""A pytest plugin that picks the number of workers, and starts the longest tests first.

See journal/all-tests-in-fifteen-minutes.md. `durations.json` has the seconds of each test that took a while. It affects
only the order, so it may be stale. `--record-durations` renews it for the tests that run.
"""

import itertools
import json
import os
from pathlib import Path

import pytest

DURATIONS = Path(__file__).with_name("durations.json")
# A shorter test stays beside the others of its file, with which it may share fixtures.
LONG_SECONDS = 15
MEMORY_PER_WORKER = 2 << 30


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


def even_parts(items, count):
    """Cuts a list as `--dist worksteal` does for its workers at the start: the longer parts come last."""
    parts = []
    for remaining in range(count, 0, -1):
        size = len(items) // remaining
        parts.append(items[:size])
        items = items[size:]
    return parts


def longest_first(names, seconds, workers):
    """Orders tests so that each worker's part begins with an equal share of the long ones.

    Tests of clusters follow, since a new test that is long is most likely one of them. An idle worker steals from the
    end of another's part, where the quick tests are.
    """
    sizes = [len(part) for part in even_parts(names, workers)]
    parts, loads = [[] for _ in sizes], [0] * workers
    for name in sorted((name for name in names if name in seconds), key=seconds.get, reverse=True):
        with_room = (worker for worker in range(workers) if len(parts[worker]) < sizes[worker])
        worker = min(with_room, key=loads.__getitem__)
        parts[worker].append(name)
        loads[worker] += seconds[name]

    short = [name for name in names if name not in seconds]
    of_clusters = [name for name in short if name.startswith("tests/cluster/")]
    others = [name for name in short if not name.startswith("tests/cluster/")]
    share = -(-len(of_clusters) // workers)
    of_clusters = iter(of_clusters)
    for part, size in zip(parts, sizes, strict=True):
        part.extend(itertools.islice(of_clusters, min(share, size - len(part))))
    rest = itertools.chain(of_clusters, others)
    for part, size in zip(parts, sizes, strict=True):
        part.extend(itertools.islice(rest, size - len(part)))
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
