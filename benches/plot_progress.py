#!/usr/bin/env python3
"""Plots the progress that clients saw, from the logs of cluster_job.py.

    plot_progress.py progress.png "undisturbed=calm.jsonl" "with faults=faults.jsonl"
"""
import json
import sys

from matplotlib.figure import Figure

picture, *runs = sys.argv[1:]
figure = Figure(figsize=(7, 3.6), layout="constrained")
axes = figure.subplots()
for name, log in (run.split("=") for run in runs):
    with open(log) as lines:
        events = [event for event in map(json.loads, lines) if event["event"] in ("progress", "round")]
    rounds = [event["round"] if "round" in event else event["saved_round"] + event["progress"] for event in events]
    axes.plot([event["at"] for event in events], rounds, label=f"{name}: {events[-1]['at']:.0f} s")
axes.set(xlabel="seconds since submission", ylabel="rounds done", xlim=0, ylim=0)
axes.grid(alpha=0.3)
axes.legend()
figure.savefig(picture, dpi=110)
