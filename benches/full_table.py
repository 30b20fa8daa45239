#!/usr/bin/env python3
"""The mosaic with a full 180 x 180 table against the same scores with Potts, each to a gap of 0.1% on one thread.

The table is the distance in the family tree, with asymmetric noise of 25%. Siblings cost half of Potts' strength and
strangers all of it (--scale 1), or siblings all of it and strangers twice as much (--scale 2).
"""
import sys
from pathlib import Path

import numpy as np

import bench  # puts tools/ on the path
import check
from scenes import Scene, tables


def run(seed, folder, size, scale):
    table = tables.family_tree(np.random.default_rng(seed), size, noise=0.25, scale=scale)
    potts = Scene(table.scores, table.right * tables.TREE_UNIT, table.down * tables.TREE_UNIT)
    seconds = []
    for kind, scene in (("Potts", potts), ("table", table)):
        job, cost = bench.label(scene.write(folder), "--threads", 1)
        check.require(job.done["status"] == "converged", f"{kind} reached no gap of 0.1%: {job.done}")
        bench.row(seed, kind, job.done["round"], bench.percent(job.done["gap"]), f"{cost.seconds / size**2 * 1e9:.0f}")
        seconds.append(cost.seconds)
    return seconds[1] / seconds[0]


if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("--size", type=int, default=768)
    cli.add_argument("--scale", type=int, choices=(1, 2), default=2)
    a = cli.parse_args()
    seeds = bench.seeds(a)
    bench.header("seed", "penalty", "rounds", "gap", "ns/pixel")
    with bench.scratch() as folder:
        ratios = [run(seed, Path(folder), a.size, a.scale) for seed in seeds]
    sys.exit(not bench.verdict("Table's time over Potts'", ratios, at_most=10))
