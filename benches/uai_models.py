#!/usr/bin/env python3
"""UAI models in tiles of 32 variables, at tolerance 1e-5 and on one thread, beside toulbar2.

With --data FOLDER (models, and their proven answers in reference.json): labeling, tightening and marginals.
Without: made-up models of the same kinds, with fresh seeds, against an LP solver.
"""
import json
import sys
from pathlib import Path

import numpy as np

import bench  # puts tools/ on the path
import jobs
import uai

FINE = ("--tile", 32, "--tolerance", 1e-5, "--threads", 1)

# toulbar2 reads MODEL.evid by itself. Its times leave out starting Python.
TOULBAR2 = """
import json, sys, time, pytoulbar2
started, problem = time.process_time(), pytoulbar2.CFN(resolution=7)
problem.Read(sys.argv[1])
found = problem.Solve(timeLimit=int(sys.argv[2]))
print(json.dumps([time.process_time() - started, found and found[0]]))
"""


def toulbar2(path, seconds):
    """Its CPU time, or that it had no proof in time; and the score of its best labeling."""
    process, _ = bench.measure(sys.executable, "-c", TOULBAR2, path, seconds)
    taken, labels = json.loads(process.stdout.splitlines()[-1])
    return f"{taken:.2f}" if taken < 0.95 * seconds else f"over {seconds}", labels and uai.Model.read(path).score(labels)


def labelings(models, limit):
    bench.header("model", "optimum", "LP", "bound", "above the LP", "score", "status", "rounds", "CPU s", "toulbar2, CPU s")
    excesses = []
    for name, (model, known) in models.items():
        job, cost = bench.label(*model, *FINE)
        done, (theirs, found) = job.done, toulbar2(model[0], limit)
        best = known.get("map_score", found)
        assert done["bound"] >= best - 1e-6, f"{name}: the bound is below a score"
        excesses.append(100 * (done["bound"] - known["lp_bound"]) / abs(known["lp_bound"]))
        figures = (f"{figure:.4f}" for figure in (best, known["lp_bound"], done["bound"]))
        bench.row(name, *figures, f"{excesses[-1]:.4f}%", f"{done['score']:.4f}", done["status"], done["round"], f"{cost.cpu_seconds:.2f}", theirs)
    return bench.verdict("Percent above the LP", excesses, at_most=0.2)


def tightened(models):
    bench.header("model", "LP less optimum", "bound less optimum", "closed", "cycles", "status", "rounds", "CPU s")
    for name, (model, known) in models.items():
        if (gap := known["lp_bound"] - known["map_score"]) > 1e-6:
            job, cost = bench.label(*model, *FINE, "--tighten")
            done, left = job.done, job.done["bound"] - known["map_score"]
            cells = f"{gap:.4f}", f"{left:.4f}", f"{max(0, 100 - 100 * left / gap):.1f}%", done["stats"]["cycles"]
            bench.row(name, *cells, done["status"], done["round"], f"{cost.cpu_seconds:.2f}")


def marginals(models, folder):
    """A variable's error is the largest over its labels."""
    bench.header("model", "tiles", "bound less log Z", "mean error", "worst error", "status", "rounds")
    for name, (model, known) in models.items():
        for tiles, options in (("one", ()), ("of 32", FINE[:2])) if "marginals_file" in known else ():
            job, exact = jobs.marginals(*model, *options), uai.read_marginals(folder / known["marginals_file"])
            errors = [np.abs(ours[: len(row)] - row).max() for ours, row in zip(job.labels, exact)]
            excess = f"{job.done['log_z_bound'] - known['log_z']:.4f}" if "log_z" in known else ""
            bench.row(name, tiles, excess, f"{np.mean(errors):.4f}", f"{max(errors):.4f}", job.done["status"], job.done["round"])


def made_up(folder, seeds):
    models = {f"{kind}, {seed}": make(np.random.default_rng(seed)) for seed in seeds for kind, make in uai.MADE_UP.items()}
    return {name: ((model.write(Path(folder, f"{i}.uai")),), {"lp_bound": model.lp_bound()}) for i, (name, model) in enumerate(models.items())}


if __name__ == "__main__":
    cli = bench.parser(__doc__, runs=1)
    cli.add_argument("--data", type=Path)
    cli.add_argument("--limit", type=int, default=60, help="toulbar2's CPU seconds for each model")
    a = cli.parse_args()
    with bench.scratch() as scratch:
        models = uai.competition(a.data) if a.data else made_up(scratch, bench.seeds(a))
        met = labelings(models, a.limit)
        if a.data:
            print()
            tightened(models)
            print()
            marginals(models, a.data)
    sys.exit(not met)
