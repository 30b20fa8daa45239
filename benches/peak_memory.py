#!/usr/bin/env python3
"""Peak resident memory on a 16384 x 16384 mosaic, with one thread and default settings.

The model is too large to score from outside, so random windows of the answer are held against tools/mosaic.py.
"""
import sys

import numpy as np

import bench  # puts tools/ on the path
import check
import mosaic

WINDOW, WINDOWS = 128, 24


def accuracies(seed, labels):
    """The share of true labels in the answer, and in the classifier's own choice, over random windows."""
    ours, classifier = [], []
    for top, left in np.random.default_rng(seed).integers(0, len(labels) - WINDOW, (WINDOWS, 2)):
        truth, bands, _, _ = mosaic.window(seed, top, left, WINDOW, WINDOW)
        ours.append(labels[top : top + WINDOW, left : left + WINDOW] == truth)
        classifier.append(mosaic.scores(seed, bands).argmax(2) == truth)
    return np.mean(ours), np.mean(classifier)


def run(seed, size):
    job, cost = bench.label(f"mosaic:{size}x{size},seed={seed}", "--threads", 1)
    done, pixels, (ours, classifier) = job.done, size**2, accuracies(seed, job.labels)
    check.require(done["status"] == "converged" and ours > classifier, f"accuracy {ours} against {classifier}: {done}")
    costs = f"{cost.seconds / pixels * 1e9:.0f}", f"{cost.peak_bytes / pixels:.2f}"
    bench.row(seed, done["round"], bench.percent(done["gap"]), f"{ours:.1%}", f"{classifier:.1%}", *costs)
    return cost.peak_bytes / pixels


if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("--size", type=int, default=16384)
    a = cli.parse_args()
    seeds = bench.seeds(a)
    bench.header("seed", "rounds", "gap", "accuracy", "classifier's", "ns/pixel", "peak bytes/pixel")
    sys.exit(not bench.verdict("Peak bytes a pixel", [run(seed, a.size) for seed in seeds], at_most=16))
