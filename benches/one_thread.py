#!/usr/bin/env python3
"""One thread against two cycles of alpha-expansion, summed over three 768 x 768 folders from the mosaic, one with a hot spot.

Seamline's whole process is timed, until it has proved a gap of 0.1%. Of the rival only the expansion itself is timed.
Both answers are scored from outside, and both gaps are taken against Seamline's bound.
"""
import itertools
import sys
from pathlib import Path

import numpy as np

import bench  # puts tools/ on the path
import check
import jobs
import mosaic

SIZE = 768
PIXELS = SIZE * SIZE


def mosaic_seeds(seed):
    """Two windows without a hot district, and one whose largest district (4/9 of it) is the only hot one."""

    def hot_districts(candidate):
        y, x = np.mgrid[:2, :2]
        return np.flatnonzero(mosaic.NOISE[mosaic.hash32(candidate, 11, y, x) & 15] == mosaic.NOISE.max()).tolist()

    candidates = itertools.count(seed * 32)
    return [next(c for c in candidates if hot_districts(c) == wanted) for wanted in ([], [], [0])]


def ours(folder, binary=None):
    job, cost = bench.label(folder, "--threads", 1, binary=binary)
    check.require(job.done["status"] == "converged" and job.done["gap"] <= 0.001, f"no gap of 0.1%: {job.done}")
    return job.done, cost


def rival(folder, binary):
    if binary:
        done, cost = ours(folder, binary)
        return done["score"], cost
    process, cost = bench.measure(sys.executable, Path(__file__).with_name("expansion.py"), folder, folder / "rival.npy")
    cost.seconds = float(jobs.output_of(process))
    return check.Grid(folder).score(np.load(folder / "rival.npy")), cost


def figures(cost, gap):
    return f"{cost.seconds / PIXELS * 1e9:.0f}", f"{cost.peak_bytes / PIXELS:.0f}", bench.percent(gap)


def run(seed, folder, against):
    """How many times faster Seamline is, over the three folders."""
    our_seconds = their_seconds = 0
    for mosaic_seed, kind in zip(mosaic_seeds(seed), ("ordinary", "ordinary", "hot spot")):
        mosaic.write(folder, mosaic_seed, 0, 0, SIZE, SIZE)
        (done, our_cost), (score, their_cost) = ours(folder), rival(folder, against)
        check.require(score <= done["bound"], "the rival's score is above our bound")
        our_seconds, their_seconds = our_seconds + our_cost.seconds, their_seconds + their_cost.seconds
        their_figures = figures(their_cost, check.Grid(folder).gap(done["bound"], score))
        bench.row(seed, kind, *figures(our_cost, done["gap"]), *their_figures, f"{their_cost.seconds / our_cost.seconds:.1f}")
    return their_seconds / our_seconds


if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("--against", type=Path, help="another build of seamline, to be the rival instead")
    a = cli.parse_args()
    seeds = bench.seeds(a)
    bench.header("seed", "scene", "ns/pixel", "peak bytes/pixel", "gap", "rival's ns", "rival's bytes", "rival's gap", "ratio")
    with bench.scratch() as folder:
        ratios = [run(seed, Path(folder), a.against) for seed in seeds]
    sys.exit(not bench.verdict("Times faster", ratios, at_least=1 if a.against else 100))
