#!/usr/bin/env python3
"""How long tiny jobs take beside a big one, on three core nodes with a store, when a node dies, freezes or is cut off.

A tiny job is submitted every half second, from 3 s before the fault until 10 s after. Each must give the digest of one process.
The fault lasts until all have ended. The store is that of fleet.py, so this needs its sheets.
"""

import argparse
import contextlib
import re
import shutil
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import bench  # puts tools/ on the path

# isort: split
import check
import fleet
import jobs
import network
import rig

TINY = "mosaic:256x256"
BEFORE, AFTER, EVERY = 3, 10, 0.5

# Each is given the cluster, its leader, and the two other nodes.
Fault = Callable[[network.Relayed, str, list[str]], None]
FAULTS: dict[str, Fault] = {
    "none": lambda cluster, leader, others: None,
    "the leader is killed": lambda cluster, leader, others: cluster.kill(leader),
    "the leader is frozen": lambda cluster, leader, others: cluster.freeze(leader),
    "another node is frozen": lambda cluster, leader, others: cluster.freeze(others[0]),
    "the leader is cut off": lambda cluster, leader, others: cluster.partition(leader),
    "another node is cut off": lambda cluster, leader, others: cluster.partition(others[0]),
    "one link to the leader is cut": lambda cluster, leader, others: cluster.cut(others[:1], [leader]),
    "one link from the leader is cut": lambda cluster, leader, others: cluster.cut([leader], others[:1]),
    "one link between the others is cut": lambda cluster, leader, others: cluster.cut(others[:1], others[1:]),
}


def trial(name: str, folder: Path, store: fleet.Store, digest: str, logs: Path | None) -> list[float]:
    """The seconds of each tiny job, in the order of their submission."""
    where = f"s3://maps/{folder.name}"
    cluster = network.Relayed(folder) if "cut" in name else rig.Cluster(folder)
    try:
        if isinstance(cluster, network.Relayed):
            cluster.up("abc", store=where, memory="2GiB", **{"allow-read": "s3://survey"})
        else:
            cluster.up("--nodes", 3, "--threads", 1, "--memory", "2GiB", "--store", where, roots=["s3://survey"])
        big = cluster.ask("label", *store.about["arguments"], "--detach")[0]["job"]
        rig.until(lambda: cluster.status(big)["progress"] > 0, "the big job to run")
        leader = cluster.leader()

        def tiny(number: int) -> float:
            time.sleep(number * EVERY)
            outcome, out = fleet.Outcome(), folder / f"{number}.npy"
            fleet.follow(outcome, fleet.now(), 60, "label", TINY, "-o", out, "--cluster", folder, token=cluster.token())
            check.require(outcome.events[-1]["digest"] == digest, "a tiny job gave another answer than one process")
            return outcome.seconds

        with ThreadPoolExecutor(100) as pool:
            seconds = pool.map(tiny, range(int((BEFORE + AFTER) / EVERY)))
            time.sleep(BEFORE)
            FAULTS[name](cluster, leader, [node for node in cluster.pids if node != leader])
            return list(seconds)
    finally:
        if logs:
            shutil.copytree(folder / "logs", logs / folder.name, dirs_exist_ok=True)
        cluster.close(quietly=True)


def main(a: argparse.Namespace) -> None:
    with bench.scratch() as scratch, contextlib.ExitStack() as stack:
        store = fleet.Store(stack, Path(scratch), a)
        digest = jobs.events_of(jobs.succeed("label", TINY, "--json", "-o", Path(scratch, "tiny.npy")))[-1]["digest"]
        bench.header("Fault", "Median s", "Worst s", "Each job's, in the last run")
        for number, name in enumerate(name for name in FAULTS if re.search(a.only, name)):
            runs = [trial(name, Path(scratch, f"c{number}-{run}"), store, digest, a.logs) for run in range(a.runs)]
            every = [seconds for run in runs for seconds in run]
            last = " ".join(f"{seconds:.1f}" for seconds in runs[-1])
            bench.row(name, f"{statistics.median(every):.1f}", f"{max(every):.1f}", last)


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("sheets", type=Path, help="the folder of watershed.py")
    cli.add_argument("--runs", type=int, default=3)
    cli.add_argument("--only", default="", help="a regular expression for the faults to try")
    cli.add_argument("--side", type=int, default=32768, help="of the big job, in pixels")
    cli.add_argument("--latency-ms", type=float, default=100, help="of each request to the store")
    cli.add_argument("--logs", type=Path, metavar="FOLDER", help="keep the nodes' logs here")
    main(cli.parse_args())
