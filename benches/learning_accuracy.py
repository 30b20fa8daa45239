#!/usr/bin/env python3
"""Held-out accuracy of `seamline learn` with default settings, against a linear classifier with tuned Potts smoothing.

The classifier's smoothing is tuned on the test scenes themselves. Dubai and Landsat need SEAMLINE_TEST_DATA.
Options that are not known here go to `seamline learn`.
"""
import argparse
import random
from pathlib import Path

import bench  # puts tools/ on the path
import annotated
import baseline

cli = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
cli.add_argument("--sets", nargs="+", default=list(annotated.CATALOGUE), choices=annotated.CATALOGUE, metavar="NAME")
cli.add_argument("--seed", type=int, default=random.randrange(1 << 20), help="fresh unless given")
# Off by default, since an accuracy means little without the baseline's. Turn it on to save the time of tuning that. Its
# gain was not measured, and no journal entry covers it.
cli.add_argument("--no-baseline", action="store_true")
arguments, options = cli.parse_known_args()

print(f"To repeat: --seed {arguments.seed}\n")
bench.header("scenes", "classes", "baseline", "accuracy", "mean IoU", "status", "rounds", "CPU seconds", "bytes an edge a round")
for name in arguments.sets:
    make = annotated.CATALOGUE[name]
    labels, train, test = make() if name in ("dubai", "landsat") else make(seed=arguments.seed)
    with bench.scratch() as folder:
        scenes, held_out = annotated.write(train, Path(folder, "train")), annotated.write(test, Path(folder, "test"))
        job, cost = bench.solve("learn", scenes, "--labels", labels, "--validate", held_out, *options, suffix=".json")
    done = job.done
    rival = "" if arguments.no_baseline else "{:.4f} at {} nats".format(*baseline.tuned_potts(train, test, labels))
    scores, stats = done["validation"], done["stats"]
    traffic = stats["border_bytes"] / max(1, stats["cut_edges"]) / (done["round"] + 1)
    figures = f"{scores['accuracy']:.4f}", f"{scores['mean_iou']:.3f}"
    bench.row(name, labels, rival, *figures, done["status"], done["round"], f"{cost.cpu_seconds:.0f}", f"{traffic:.0f}")
