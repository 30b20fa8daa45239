#!/usr/bin/env python3
"""Learns twelve large scenes of 180 classes on one thread, and on a cluster of one-thread nodes on this machine.

The machine needs a free core for each node. Times are of the whole command: the survey, the rounds and the weights.
The run alone takes some minutes; --size 2000 takes a sixth of that.
"""

import json
import sys
from pathlib import Path

import bench  # puts tools/ on the path
import check
import jobs


def learn(scenes: str, *options: object) -> tuple[dict, bench.Cost]:
    """The `done` event, and what the command cost."""
    with bench.scratch() as folder:
        process, cost = bench.measure(
            jobs.binary(), "learn", scenes, "--labels", 180, "-o", Path(folder, "weights.json"), "--json", *options
        )
    check.require(process.returncode == 0, process.stderr)
    done = json.loads(process.stdout.splitlines()[-1])
    check.require(done["status"] == "converged", f"the job ended as {done['status']}")
    return done, cost


def run(seed: int, size: int, folder: Path) -> tuple[float, float, float]:
    scenes = f"scenes:12x{size}x{size},seed={seed}"
    (alone, one), (spread, many) = learn(scenes, "--threads", 1), learn(scenes, "--cluster", folder)
    check.require(alone["weights_digest"] == spread["weights_digest"], "the cluster's weights differ")
    figures = one.cpu_seconds / 60, one.peak_bytes / 2**30, one.seconds / many.seconds
    times = (f"{seconds:.1f}" for seconds in (one.seconds, many.seconds, spread["stats"]["seconds"]))
    bench.row(seed, alone["round"], *times, *(f"{figure:.2f}" for figure in figures))
    return figures


if __name__ == "__main__":
    cli = bench.parser(__doc__, runs=1)
    cli.add_argument("--nodes", type=int, default=24)
    cli.add_argument("--size", type=int, default=5000)
    a = cli.parse_args()
    seeds = bench.seeds(a)
    with bench.scratch() as scratch:
        folder = Path(scratch, "cluster")
        try:
            jobs.succeed("cluster", "up", folder, "--nodes", a.nodes, "--threads", 1, "--memory", "1GiB")
            bench.header(
                "seed",
                "rounds",
                "one thread, s",
                "cluster, s",
                "its job, s",
                "core-minutes alone",
                "GiB alone",
                "speedup",
            )
            minutes, memory, speedups = zip(*(run(seed, a.size, folder) for seed in seeds))
        finally:
            jobs.succeed("cluster", "down", folder)
    verdicts = [
        bench.verdict("Core-minutes of one thread", minutes, at_most=round(15 * (a.size / 5000) ** 2, 2)),
        bench.verdict("GiB of one thread", memory, at_most=1),
        bench.verdict(f"Speedup of {a.nodes} nodes", speedups, at_least=round(a.nodes * 2 / 3, 1)),
    ]
    sys.exit(not all(verdicts))
