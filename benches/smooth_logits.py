#!/usr/bin/env python3
"""A network's smooth logits against the mosaic, each to a gap of 0.1% on one thread. The same speed is expected.

The mosaic's time is the mean of one_thread.py's three folders. The logits have 180, 21 and 60 labels, and a nat is 50,
1,000 and 4 units.
"""
import statistics
from pathlib import Path

import numpy as np

import bench  # puts tools/ on the path
import mosaic
import scenes
from one_thread import PIXELS, SIZE, mosaic_seeds, ours

KINDS = ("logits", "logits-fine", "logits-coarse")


def nanoseconds(seed, kind, folder):
    done, cost = ours(folder)
    bench.row(seed, kind, done["round"], bench.percent(done["gap"]), f"{cost.seconds / PIXELS * 1e9:.0f}")
    return cost.seconds / PIXELS * 1e9


def run(seed, folder):
    """Each kind's time over the mosaic's."""
    times = []
    for mosaic_seed in mosaic_seeds(seed):
        mosaic.write(folder / "mosaic", mosaic_seed, 0, 0, SIZE, SIZE)
        times.append(nanoseconds(seed, "mosaic", folder / "mosaic"))
    for kind in KINDS:
        scene = scenes.SQUARES[kind](np.random.default_rng(seed), SIZE)
        yield nanoseconds(seed, kind, scene.write(folder / "logits")) / statistics.mean(times)


if __name__ == "__main__":
    seeds = bench.seeds(bench.parser(__doc__).parse_args())
    bench.header("seed", "scene", "rounds", "gap", "ns/pixel")
    with bench.scratch() as folder:
        ratios = [list(run(seed, Path(folder))) for seed in seeds]
    for kind, own in zip(KINDS, zip(*ratios)):
        print(f"\n{kind} over the mosaic: median {statistics.median(own):.2f}, worst {max(own):.2f}.")
