#!/usr/bin/env python3
"""What a round costs when it has almost no work: many nodes on this one machine, each with four tiny tiles that never sleep.

It is the second job of thousand_nodes.py, without the kills, and with the processor time that each kind of thread takes
for one node's round. The first job on a cluster also opens its connections.
"""
import collections
import contextlib
import re
from pathlib import Path

import bench  # puts tools/ on the path
import jobs
import rig
from thousand_nodes import ROUNDS, TINY_TILE, TINY_TILES_A_NODE, follow


def thread_milliseconds(cluster):
    """The processor time of all nodes so far, by the name of the thread."""
    times = collections.Counter()
    for pid in cluster.pids.values():
        for thread in Path(f"/proc/{pid}/task").glob("*"):
            with contextlib.suppress(OSError):
                name = re.sub(r"[-\d]*\n", "", (thread / "comm").read_text())
                times[name] += int((thread / "schedstat").read_text().split()[0]) / 1e6
    return times


def run(seed, folder, nodes, repeats):
    side = TINY_TILE * round((TINY_TILES_A_NODE * nodes) ** 0.5)
    endless = "--tolerance", 0, "--patience", ROUNDS, "--max-rounds", ROUNDS
    arguments = rig.write_frustrated(folder, side, seed), "--tile", TINY_TILE, *endless
    expected = jobs.label(*arguments)
    cluster = rig.Cluster(folder / "cluster")
    try:
        cluster.up("--nodes", nodes, "--threads", 1, "--memory", "512MiB")
        for _ in range(repeats):
            before = thread_milliseconds(cluster)
            seconds, rounds, each, _ = follow(cluster, arguments, expected, victims=[])
            spent = (thread_milliseconds(cluster) - before).most_common(4)
            bench.row(seed, seconds, rounds, each, ", ".join(f"{name} {ms / nodes / rounds:.2f}" for name, ms in spent))
    finally:
        cluster.close(quietly=True)


if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("--nodes", type=int, default=1000)
    cli.add_argument("--jobs", type=int, default=3, help="on each cluster")
    a = cli.parse_args()
    seeds = bench.seeds(a)
    bench.header("seed", "seconds", "rounds", "s/round", "ms of a node's threads for a round")
    for seed in seeds:
        with bench.scratch() as folder:
            run(seed, Path(folder), a.nodes, a.jobs)
