#!/usr/bin/env python3
"""What the solver does after round 1: clouds and seas, tight tolerances, and gaps that cannot close.

Each row prints its runs and its bar. Ratios are of CPU time for the whole process, and the two sides of one alternate.
The row `stall` needs --old, a build of the commit to compare with. The row `corner` needs --data, the third-party data.
"""
import subprocess
import sys
from pathlib import Path

import numpy as np

import bench  # puts tools/ on the path
import jobs
import scenes
from scenes import middlebury

TOOLS = Path(__file__).resolve().parent.parent / "tools"


def label(a, model, *options, **how):
    job, cost = bench.solve("label", model, "--threads", a.threads, *options, **how)
    return job, cost.cpu_seconds


def survey(a, folder, seed, side, *flags):
    """Lays a survey out, labels it, and returns the job and its CPU seconds."""
    subprocess.run([sys.executable, TOOLS / "survey.py", folder, "--size", f"{side}x{side}", "--seed", str(seed), *flags], check=True)
    options = "--scores", "probabilities", "--smoothing", 2, "--guide", folder / "image.zarr"
    job, seconds = label(a, folder / "probabilities.zarr", *options)
    assert job.done["status"] == "converged", job.done
    return job, seconds


def weather(a, folder, seeds):
    bench.header("seed", "clear", "with weather", "rounds", "gap")
    ratios = []
    for seed in seeds:
        _, clear = survey(a, folder, seed, 8192, "--clear")
        job, seconds = survey(a, folder, seed, 8192)
        bench.row(seed, f"{clear:.1f}", f"{seconds:.1f}", job.done["round"], bench.percent(job.done["gap"]))
        ratios.append(seconds / clear)
    return bench.verdict("The survey with weather against the clear one", ratios, at_most=2)


def size(a, folder, seeds):
    bench.header("seed", "8192", "32768", "rounds")
    ratios = []
    for seed in seeds:
        _, small = survey(a, folder, seed, 8192)
        job, large = survey(a, folder, seed, 32768)
        bench.row(seed, f"{small:.1f}", f"{large:.1f}", job.done["round"])
        ratios.append(large / 16 / small)
    return bench.verdict("A pixel of the large survey against one of the small", ratios, at_most=1.25)


def blank(a, folder, seeds):
    """The model takes 9 GB of scratch space."""
    bench.header("seed", "none", "with a blank", "rounds")
    ratios = []
    for seed in seeds:
        subprocess.run([jobs.binary(), "export", f"mosaic:4900x4900,seed={seed}", "-o", folder / str(seed)], check=True)
        _, plain = label(a, folder / str(seed))
        scores = np.load(folder / str(seed) / "scores.npy", mmap_mode="r+")
        top, left = np.random.default_rng(seed).integers(0, 4700, 2)
        scores[top : top + 200, left : left + 200] = 0
        scores.flush()
        job, seconds = label(a, folder / str(seed))
        Path(scores.filename).unlink()
        bench.row(seed, f"{plain:.1f}", f"{seconds:.1f}", job.done["round"])
        ratios.append(seconds / plain)
    return bench.verdict("A blank of 200 pixels against none", ratios, at_most=1.2)


def ending(a, folder, seeds):
    bench.header("scene", "seed", "within the tolerance in round", "seconds", "ended in round", "seconds")
    ratios = []
    for seed in seeds:
        for name in ("hot-spot", "cloud", "pond", "lake-loses", "logits", "tree", "full-table", "truncated-linear"):
            model = scenes.make(name, seed).write(folder / name)
            job, seconds = label(a, model)
            if job.done["status"] == "converged":
                met = next(event["round"] for event in job.events if event.get("gap") is not None and event["gap"] <= 0.001)
                _, until_met = label(a, model, "--max-rounds", met)
                bench.row(name, seed, met, f"{until_met:.2f}", job.done["round"], f"{seconds:.2f}")
                ratios.append(1 if met == job.done["round"] else seconds / until_met)
    return bench.verdict("Time to exit against time to meet the tolerance", ratios, at_most=1.5)


def stall(a, folder, seeds):
    bench.header("scene", "seed", "old seconds", "new seconds", "status", "energy above the old")
    ratios, losses = [], []
    for seed in seeds:
        for name in ("loose-t64", "frustrated-t64", "ties-many-t64", "loose", "frustrated"):
            model = scenes.make(name, seed).write(folder / name)
            old, old_seconds = label(a, model, *scenes.options(name), binary=a.old)
            new, seconds = label(a, model, *scenes.options(name))
            energy = (old.done["bound"] - old.done["score"]) * (1 + 1 / old.done["gap"])
            losses.append(100 * (old.done["score"] - new.done["score"]) / energy)
            ratios.append(seconds / old_seconds)
            bench.row(name, seed, f"{old_seconds:.1f}", f"{seconds:.1f}", new.done["status"], f"{losses[-1]:.2f}%")
    return bench.verdict("Time to stall against the old", ratios, at_most=0.25) & bench.verdict("Energy, in %", losses, at_most=0.2)


def tight(a, _, seeds):
    bench.header("seed", "at 0.1%", "at 0.01%", "rounds", "of which idle")
    ratios = []
    for seed in seeds:
        model = f"mosaic:4096x4096,seed={seed}"
        _, default = label(a, model)
        job, seconds = label(a, model, "--tolerance", 0.0001)
        assert job.done["status"] == "converged", job.done
        figures = {(event["bound"], event["score"]) for event in job.events if event["event"] == "round"}
        bench.row(seed, f"{default:.1f}", f"{seconds:.1f}", job.done["round"], job.done["round"] - len(figures))
        ratios.append(seconds / default)
    return bench.verdict("A tenth of the tolerance against the default", ratios, at_most=3)


def corner(a, folder, _):
    """The model takes 3 GB of scratch space."""
    bench.header("scene", "alone", "rounds", "in a corner", "rounds")
    ratios, side = [], 8200
    for name in middlebury.NAMES:
        scene = middlebury.stereo(a.data, name)
        alone, _ = label(a, scene.write(folder / name))
        shapes = {"scores": (side, side, scene.scores.shape[2]), "right": (side, side - 1), "down": (side - 1, side)}
        for part, shape in shapes.items():
            own, padded = getattr(scene, part), np.lib.format.open_memmap(folder / name / f"{part}.npy", "w+", np.int16, shape)
            padded[: own.shape[0], : own.shape[1]] = own
            padded.flush()
        job, _ = label(a, folder / name)
        bench.row(name, alone.done["status"], alone.done["round"], job.done["status"], job.done["round"])
        ratios.append(job.done["round"] / alone.done["round"] if job.done["status"] == alone.done["status"] else np.inf)
    return bench.verdict("Rounds in a corner against rounds alone", ratios, at_most=1.5)


ROWS = {row.__name__: row for row in (weather, size, blank, ending, stall, tight, corner)}

if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("rows", nargs="*", help=f"any of {', '.join(ROWS)}; by default all that can run")
    cli.add_argument("--threads", type=int, default=4)
    cli.add_argument("--old", type=Path)
    cli.add_argument("--data", type=Path)
    a = cli.parse_args()
    seeds, met = bench.seeds(a), True
    with bench.scratch() as scratch:
        for name in a.rows or [name for name in ROWS if {"stall": a.old, "corner": a.data}.get(name, True)]:
            # The two rows of surveys share their sheets.
            folder = Path(scratch, "survey" if name in ("weather", "size") else name)
            folder.mkdir(exist_ok=True)
            met &= ROWS[name](a, folder, seeds)
            print()
    sys.exit(not met)
