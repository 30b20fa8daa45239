#!/usr/bin/env python3
"""Plots weak scaling, from the lines that cluster_job.py printed for mosaics of the same pixels on each machine.

    plot_scaling.py scaling.png 25=on-25.jsonl 50=on-50.jsonl 100=on-100.jsonl

Each run is a dot. Efficiency is a machine's pixels a second, against their mean in the smallest cluster.
"""
import json
import math
import re
import sys
from statistics import mean

from matplotlib.figure import Figure

BAR = 80


def speeds(machines, path):
    with open(path) as lines:
        runs = [json.loads(line) for line in lines]
    pixels = [math.prod(map(int, re.match(r"mosaic:(\d+)x(\d+)", run["model"]).groups())) for run in runs]
    return [count / run["seconds"] / machines for count, run in zip(pixels, runs)]


picture, *words = sys.argv[1:]
clusters = {int(machines): speeds(int(machines), path) for machines, path in (word.split("=") for word in words)}
unit = mean(clusters[min(clusters)]) / 100
figure = Figure(figsize=(7, 3.6), layout="constrained")
axes = figure.subplots()
for machines, runs in clusters.items():
    axes.plot([machines] * len(runs), [speed / unit for speed in runs], "o", color="C0", alpha=0.4)
    print(f"{machines} machines:", *(f"{speed / unit:.0f}%" for speed in runs))
axes.plot(list(clusters), [mean(runs) / unit for runs in clusters.values()], color="C0", label="mean")
axes.axhline(BAR, color="C3", linestyle="--", label="bar")
axes.set(xlabel="machines", ylabel="efficiency, %", xticks=list(clusters), xlim=0, ylim=0)
axes.grid(alpha=0.3)
axes.legend(loc="lower right")
figure.savefig(picture, dpi=110)
