#!/usr/bin/env python3
"""Whether a region graph's answer gets worse when the graph is part of a larger one.

    graph_sizes.py FOLDER [--variables 200000] [--goals label,marginals] [--models Grids_11,...] [--threads N]

FOLDER holds UAI models and their proven answers, in reference.json. Each model is solved by itself, padded with isolated
variables, and as copies that are joined in a ring by factors without scores, so that the right answer is still known.
The error is the score below the optimum, or the bound above log Z, for one copy.
The bar is twice the error of the model by itself, or else 1% of the right answer.
"""
import argparse
import math
import sys
import tempfile
from pathlib import Path

import numpy as np

import bench  # puts tools/ on the path
import jobs
import uai

PAD = np.array([1.0, 0.5])


def with_evidence(words):
    model = uai.Model.read(words[0])
    numbers = [int(word) for word in Path(words[2]).read_text().split()] if len(words) > 1 else []
    pairs = numbers[len(numbers) - 2 * ((len(numbers) - 1) // 2) :]
    for variable, label in zip(pairs[::2], pairs[1::2]):
        model.add([variable], np.arange(model.sizes[variable]) == label)
    return model


def padded(model, variables):
    """The model, its number of copies, and what the padding adds to the optimum and to log Z."""
    larger = uai.Model(list(model.sizes), list(model.factors))
    count = variables - len(model.sizes)
    for _ in range(count):
        larger.add([larger.variable(len(PAD))], PAD)
    return larger, 1, {"label": 0.0, "marginals": count * math.log(PAD.sum())}


def joined(model, variables):
    size = len(model.sizes)
    copies = variables // size
    larger = uai.Model(model.sizes * copies, [])
    for copy in range(copies):
        for scope, table in model.factors:
            larger.add([copy * size + variable for variable in scope], table)
        larger.add([copy * size + size - 1, (copy + 1) % copies * size], np.ones((model.sizes[-1], model.sizes[0])))
    return larger, copies, {"label": 0.0, "marginals": 0.0}


def error(goal, case, right, threads):
    """The error for one copy, and the job's ending in words."""
    model, copies, added = case
    with tempfile.TemporaryDirectory() as scratch:
        process = jobs.run(goal, model.write(Path(scratch, "model.uai")), "-o", Path(scratch, "x.npy"), "--json", "--threads", threads, timeout=3600)
    if process.returncode != 0:
        return math.inf, process.stderr.strip()[:60]
    done = jobs.events_of(process.stdout)[-1]
    found = (done["score" if goal == "label" else "log_z_bound"] - added[goal]) / copies
    warned = ", with a warning" if "warning" in done else ""
    return abs(found - right), f"{done['status']}{warned}, round {done['round']}, {done['stats']['seconds']:.1f} s"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--variables", type=int, default=200_000)
    parser.add_argument("--goals", default="label,marginals")
    parser.add_argument("--cases", default="padded,joined")
    parser.add_argument("--models", default="Grids_11,Grids_12,Grids_15,Segmentation_11,Segmentation_12,Segmentation_13,Pedigree_11")
    parser.add_argument("--threads", type=int, default=8)
    arguments = parser.parse_args()
    models, misses = uai.competition(arguments.folder), 0
    bench.header("goal", "model", "case", "error", "by itself", "bar", "met", "ending")
    for goal in arguments.goals.split(","):
        for name in arguments.models.split(","):
            words, known = models[name]
            right, model = known.get("map_score" if goal == "label" else "log_z"), with_evidence(words)
            if right is None:
                continue
            alone = error(goal, (model, 1, {goal: 0.0}), right, arguments.threads)[0]
            bar = max(2 * alone, abs(right) / 100)
            for case in arguments.cases.split(","):
                found, ending = error(goal, {"padded": padded, "joined": joined}[case](model, arguments.variables), right, arguments.threads)
                bench.row(goal, name, case, f"{found:.3f}", f"{alone:.3f}", f"{bar:.3f}", "yes" if found <= bar else "NO", ending)
                misses += found > bar
    return min(misses, 1)


if __name__ == "__main__":
    sys.exit(main())
