#!/usr/bin/env python3
"""What a node costs by itself, in a large cluster on this machine: when idle, and while a huge job starts.

The figures leave out the solvers and etcd. Each node claims more memory and disk than it has, so that the job is admitted.
The run ends early if this machine's memory gets short.
"""

import argparse
import contextlib
import os
import re
import signal
import statistics
import subprocess
import time
from collections import Counter
from pathlib import Path

import bench  # puts tools/ on the path

# isort: split
import rig

SPARE_BYTES = 25 << 30
COUNTS = ("cpu", "protocol", "wakeups", "segments")


def has_memory() -> bool:
    return int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) << 10 > SPARE_BYTES


def look(pids: list[int]) -> dict[int, Counter]:
    found = {pid: Counter() for pid in pids}
    sockets = subprocess.run(["ss", "-tinpOH"], capture_output=True, text=True, check=True).stdout
    for pid, segments in re.findall(r"pid=(\d+).*? segs_out:(\d+)", sockets):
        found.get(int(pid), Counter()).update(segments=int(segments), connections=1)
    for pid, figures in found.items():
        figures["at"] = time.monotonic()
        figures["MiB"] = int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) / 1024
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                nanoseconds, _, wakeups = map(int, (thread / "schedstat").read_text().split())
                percent, is_protocol = nanoseconds / 1e7, (thread / "comm").read_text() == "protocol\n"
                figures.update(cpu=percent, protocol=percent * is_protocol, wakeups=wakeups, threads=1)
    return found


def keep_apart(workers: list[int]) -> None:
    """Leaves three cores to the core nodes, which a thousand solvers would starve."""
    cores = sorted(os.sched_getaffinity(0))[3:]
    for thread in (thread for pid in workers for thread in Path(f"/proc/{pid}/task").iterdir()):
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(thread.name), cores)


def measure(cluster: rig.Cluster, what: str, leader: int, workers: list[int], seconds: float) -> None:
    before, began = look([leader, *workers]), time.monotonic()
    while time.monotonic() < began + seconds and has_memory():
        time.sleep(0.2)
    after = look([leader, *workers])
    for role, pids in ("leader", [leader]), ("worker", workers):
        rate = lambda pid, key: (after[pid][key] - before[pid][key]) / (after[pid]["at"] - before[pid]["at"])
        rates = [statistics.median(rate(pid, key) for pid in pids) for key in COUNTS]
        levels = [statistics.median(after[pid][key] for pid in pids) for key in ("connections", "threads", "MiB")]
        figures = [f"{time.monotonic() - began:.0f}", *(f"{it:.2f}" for it in rates), *(f"{it:.0f}" for it in levels)]
        bench.row(what, role, *figures, cluster.count_in_logs(" is down"))


def main(a: argparse.Namespace, folder: Path) -> None:
    cluster, began = rig.Cluster(folder / "cluster"), time.monotonic()
    try:
        cluster.up("--nodes", a.core, "--workers", a.nodes - a.core, "--threads=1", "--memory=3GiB", "--disk=500GiB")
        print(f"{a.nodes} nodes came up in {time.monotonic() - began:.0f} s.\n")
        leader, workers = cluster.pids[cluster.leader()], list(cluster.pids.values())[a.core :][-20:]
        rates = "% of a core", "of that in the protocol", "wake-ups a second", "TCP segments a second"
        bench.header("", "node", "s", *rates, "connections", "threads", "MiB", "taken for dead")
        time.sleep(a.seconds)
        measure(cluster, "idle", leader, workers, a.seconds)
        if a.side:
            keep_apart(list(cluster.pids.values())[a.core :])
            cluster.ask("label", f"mosaic:{a.side}x{a.side}", "--detach")
            measure(cluster, "starting", leader, workers, a.seconds)
    finally:
        for pid in cluster.pids.values():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGKILL)
        cluster.close(quietly=True)


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("--nodes", type=int, default=1000)
    cli.add_argument("--core", type=int, default=5, help="how many of them are core nodes")
    cli.add_argument("--side", type=int, default=1_000_000, help="of the mosaic; with 0 there is no job")
    cli.add_argument("--seconds", type=float, default=15, help="of each measurement")
    with bench.scratch() as scratch:
        main(cli.parse_args(), Path(scratch))
