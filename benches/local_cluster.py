#!/usr/bin/env python3
"""A cluster of one-thread nodes on this machine against one thread alone, and what its nodes cost when idle.

The machine needs a free core for each node. Times are of the whole command, with the labels written, and of the job:
from submission until its result is saved.
"""
import json
import os
import sys
import time
from pathlib import Path

import bench  # puts tools/ on the path
import check
import footprint
import jobs

IDLE_SECONDS = 10


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def show_idle(folder):
    """Without etcd. The memory includes the node's children, though an idle node should have none."""
    nodes = json.loads(jobs.succeed("cluster", "status", folder, "--json"))["nodes"]
    before = [cpu_seconds(node["pid"]) for node in nodes]
    time.sleep(IDLE_SECONDS)
    costs = {True: [], False: []}
    for node, start in zip(nodes, before):
        status = dict(line.split(":", 1) for line in Path(f"/proc/{node['pid']}/status").read_text().splitlines())
        share = (cpu_seconds(node["pid"]) - start) / IDLE_SECONDS
        costs[node["leader"]].append((100 * share, footprint.held_by(node["pid"], "RssAnon") / 2**20, int(status["Threads"])))
    bench.header("idle", "% of a core", "private MiB", "threads")
    for leads, name in ((True, "the leader"), (False, "the others, on average")):
        bench.row(name, *(f"{sum(column) / len(column):.2f}" for column in zip(*costs[leads])))
    print()


def run(seed, size, folder, nodes):
    model = f"mosaic:{size}x{size},seed={seed}"
    (alone, one), (spread, many) = bench.label(model, "--threads", 1), bench.label(model, "--cluster", folder)
    check.require(alone.answer == spread.answer, "the cluster's answer differs")
    stats, efficiency = spread.done["stats"], 100 * one.seconds / many.seconds / nodes
    times = (f"{seconds:.2f}" for seconds in (one.seconds, many.seconds, stats["seconds"]))
    bench.row(seed, spread.done["round"], *times, f"{efficiency:.0f}%", f"{stats['wire_bytes'] / size**2:.3f}")
    return efficiency


if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("--nodes", type=int, default=8)
    cli.add_argument("--size", type=int, default=8192)
    a = cli.parse_args()
    seeds = bench.seeds(a)
    with bench.scratch() as scratch:
        folder = Path(scratch, "cluster")
        try:
            jobs.succeed("cluster", "up", folder, "--nodes", a.nodes, "--threads", 1, "--memory", "1GiB")
            show_idle(folder)
            bench.header("seed", "rounds", "one thread, s", "cluster, s", "its job, s", "efficiency", "wire bytes/pixel")
            efficiencies = [run(seed, a.size, folder, a.nodes) for seed in seeds]
        finally:
            jobs.succeed("cluster", "down", folder)
    sys.exit(not bench.verdict(f"Efficiency of {a.nodes} nodes, in percent", efficiencies, at_least=70))
