#!/usr/bin/env python3
"""Blended against nested training: one thread's time to come close to the optimum, with a plot.

    cargo build --release -p seamline-job --example race && benches/blending.py SCENES --labels L --plot blending.png

Both have the same start, preconditioner and quasi-Newton step. Nested training runs inference until the beliefs agree
before each step: from nothing, as a library call would, or from the last step's messages. It has no lag.
"""
import argparse
import subprocess
from concurrent.futures import ThreadPoolExecutor

import matplotlib.pyplot as plt
import numpy as np

import bench
import jobs

cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
cli.add_argument("scenes")
cli.add_argument("--labels", required=True)
cli.add_argument("--seconds", default="120", help="for each method")
cli.add_argument("--agreement", default="1e-4", help="the mean disagreement at which nested inference has converged")
cli.add_argument("--left", type=float, default=0.01, help="the goal: this part of the way from the start to the optimum is left")
cli.add_argument("--plot")
cli.add_argument("--program", default=jobs.ROOT / "target/release/examples/race")
arguments = cli.parse_args()

METHODS = {
    "blended, by default": ("blended", "default"),
    "blended, lag 4": ("blended", "4"),
    "blended, lag 12": ("blended", "12"),
    "blended, lag 1": ("blended", "1"),
    "nested": ("nested", arguments.agreement),
    "nested, keeping messages": ("nested-warm", arguments.agreement),
}


def race(method):
    """The seconds at each round, and the least objective so far."""
    command = [arguments.program, arguments.scenes, arguments.labels, arguments.seconds, *method]
    seconds, objectives = np.loadtxt(subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()).T
    return seconds, np.minimum.accumulate(objectives)


curves = dict(zip(METHODS, ThreadPoolExecutor(len(METHODS)).map(race, METHODS.values())))
start, optimum = next(iter(curves.values()))[1][0], min(objectives[-1] for _, objectives in curves.values())
bench.header("method", "rounds", f"seconds until {arguments.left:.1%} is left", "last objective")
figure, axes = plt.subplots(figsize=(7, 4), layout="constrained")
for name, (seconds, objectives) in curves.items():
    left = (objectives - optimum) / (start - optimum)
    there = np.flatnonzero(left <= arguments.left)
    reached = (there[0] + 1, f"{seconds[there[0]]:.1f}") if len(there) else (f"over {len(seconds)}", f"over {seconds[-1]:.0f}")
    bench.row(name, *reached, f"{objectives[-1]:.6f}")
    axes.semilogy(seconds, left, label=name)
seconds, objectives = curves["blended, by default"]
for name in ("nested", "nested, keeping messages"):
    their_seconds, theirs = curves[name]
    level = max(theirs[-1], objectives[-1], optimum + arguments.left * (start - optimum))
    ratio = their_seconds[np.argmax(theirs <= level)] / seconds[np.argmax(objectives <= level)]
    print(f"\nBlending gets to {level:.4f} {ratio:.1f} times sooner than {name}. The bar is 3.")
axes.axhline(arguments.left, color="grey", linestyle=":")
axes.set(xlabel="seconds on one thread", ylabel="part of the way to the optimum that is left", ylim=(arguments.left / 10, 1.5))
axes.legend()
if arguments.plot:
    figure.savefig(arguments.plot, dpi=100)
