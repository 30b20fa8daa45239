#!/usr/bin/env python3
"""What real jobs cost, in CPU time of the whole command, to the default gap of 0.1%. SEAMLINE_BIN chooses the program.

    watershed-180, watershed-5   tools/watershed.py: a network's probabilities as bytes in Zarr, with a guide and a legend
    logits                       the U-Net's float logits on a mosaic of Dubai, with the photograph as guide and its defaults
    learned-5                    weights learned on Dubai, over those logits and the photograph
    survey                       tools/survey.py, with its weather
    learned-180                  weights learned on the mosaic's 16 bands
    mosaic                       the built-in mosaic

With --against, the two programs take turns on the same inputs, and the older one learns the weights for both. The bars are
those against release 0.3.0. Times are for a pixel with data. Bytes read are those that came through a system call, over the
input's size on disk. All jobs but the last three need SEAMLINE_TEST_DATA, and --rivals needs benches/requirements.txt.

The rivals get a sample of windows with data, each by itself, and write no map, which flatters them. OpenCV's fast global
smoother is timed with the decoding of its input. Of alpha-expansion only two cycles are timed, on an export without the legend.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

import bench  # puts tools/ on the path

# isort: split
import numpy as np

import annotated
import check
import jobs
import mosaic
import rasters
from learning_places import run_network

TOOLS = Path(__file__).resolve().parent.parent / "tools"
CHUNK, SMOOTHED_WINDOWS, EXPANDED_WINDOWS, EXPANDED_SIDE = 512, 24, 3, 256


class Input(NamedTuple):
    arguments: list[str]
    pixels: int
    ending: str


class Recipe(NamedTuple):
    folder: Path
    seed: int
    side: int
    teacher: Path


class Run(NamedTuple):
    nanoseconds: float
    gap: float
    rounds: int
    status: str
    reads: float


def lay_out(tool: str, it: Recipe, *flags: str) -> None:
    size = f"--size={it.side}x{it.side}"
    subprocess.run([sys.executable, TOOLS / tool, it.folder, size, f"--seed={it.seed}", *flags], check=True)


def watershed(classes: int, it: Recipe) -> Input:
    lay_out("watershed.py", it, f"--classes={classes}")
    about = json.loads((it.folder / "about.json").read_text())
    return Input(about["arguments"], about["pixels_with_data"], ".zarr")


def survey(it: Recipe) -> Input:
    lay_out("survey.py", it)
    reading = ["--scores", "probabilities", "--smoothing", "2", "--guide", f"{it.folder}/image.zarr"]
    return Input([f"{it.folder}/probabilities.zarr", *reading], it.side**2, ".zarr")


def dubai(it: Recipe) -> tuple[np.ndarray, np.ndarray]:
    """The logits and the photograph of one mosaic, turned and shifted by the seed, and mirrored beyond its sides."""
    draw = random.Random(it.seed)
    place = draw.choice("1346")
    scenes = [annotated.dubai_scene(f"tile{place}", f"00{part}")[0] for part in range(1, 10)]
    image = np.rot90(np.vstack([np.hstack(scenes[first : first + 3]) for first in (0, 3, 6)]), draw.randrange(4))
    image = np.pad(image[draw.randrange(400) :, draw.randrange(400) :], ((0, it.side), (0, it.side), (0, 0)), "reflect")
    image = np.ascontiguousarray(image[: it.side, : it.side])
    return np.vstack([run_network(image[top : top + 1024]) for top in range(0, it.side, 1024)]), image


def logits(it: Recipe) -> Input:
    names = "logits.tif", "guide.tif"
    scores, guide = (rasters.write(it.folder / name, np.moveaxis(array, 2, 0)) for name, array in zip(names, dubai(it)))
    return Input([str(scores), "--scores", "logits", "--guide", str(guide)], it.side**2, ".tif")


def learned(it: Recipe, labels: int, scenes: list[tuple[np.ndarray, ...]], **arrays: np.ndarray) -> Input:
    weights, image = it.folder / "weights.json", it.folder / "image"
    lesson = [annotated.write(scenes, it.folder / "scenes"), f"--labels={labels}", "--max-rounds=30", "--threads=4"]
    subprocess.run([it.teacher, "learn", *lesson, "-o", weights], check=True, capture_output=True)
    image.mkdir(exist_ok=True)
    for name, array in arrays.items():
        np.save(image / f"{name}.npy", array)
    return Input([str(image), "--weights", str(weights)], it.side**2, ".npy")


def learned_on_dubai(it: Recipe) -> Input:
    labels, scenes, _ = annotated.dubai_network()
    scores, image = dubai(it)
    corners = [tuple(array[:320, :320] for array in scene) for scene in scenes]
    return learned(it, labels, corners, features=np.dstack([np.rint(8 * scores), image]).astype(np.int16), guide=image)


def learned_on_the_mosaic(it: Recipe) -> Input:
    windows = [mosaic.window(it.seed, 9000 * scene, 7000 * scene, 128, 128) for scene in range(1, 41)]
    strips = [mosaic.window(it.seed, top, 0, min(256, it.side - top), it.side)[1] for top in range(0, it.side, 256)]
    return learned(it, mosaic.LABELS, [(bands, truth) for truth, bands, *_ in windows], features=np.vstack(strips))


def built_in(it: Recipe) -> Input:
    return Input([f"mosaic:{it.side}x{it.side},seed={it.seed}"], it.side**2, ".npy")


# How each job's input is made, its side, and the most that it may cost beside release 0.3.0.
JOBS: dict[str, tuple[Callable[[Recipe], Input], int, float]] = {
    "watershed-180": (partial(watershed, 180), 8192, 0.2),
    "watershed-5": (partial(watershed, 5), 8192, 0.15),
    "logits": (logits, 2048, 0.15),
    "learned-5": (learned_on_dubai, 2048, 0.15),
    "survey": (survey, 8192, 0.3),
    "learned-180": (learned_on_the_mosaic, 2048, 0.4),
    "mosaic": (built_in, 4096, 1.0),
}


def prepare(name: str, it: Recipe) -> Input:
    note = it.folder / "input.json"
    if not note.exists():
        it.folder.mkdir(parents=True, exist_ok=True)
        note.write_text(json.dumps(JOBS[name][0](it)))
    return Input(*json.loads(note.read_text()))


def stored_bytes(given: Input) -> int:
    paths = [Path(word) for word in given.arguments if word.startswith("/")]
    return sum(file.stat().st_size for path in paths for file in (path, *path.rglob("*")) if file.is_file())


def label(program: Path, given: Input, threads: int) -> Run:
    with bench.scratch() as folder:
        output = Path(folder, "map" + given.ending)
        process, cost = bench.measure(program, "label", *given.arguments, "--threads", threads, "--json", "-o", output)
    events = [event for event in jobs.events_of(jobs.output_of(process)) if event["event"] != "progress"]
    check.check_reports(events)
    done, stored = events[-1], stored_bytes(given)
    reads = cost.bytes_read / stored if stored else 0
    return Run(1e9 * cost.cpu_seconds / given.pixels, done["gap"], done["round"], done["status"], reads)


def corners(given: Input, it: Recipe, count: int) -> list[tuple[int, int]]:
    """Of some chunks that exist."""
    model, whole = Path(given.arguments[0]), range(max(it.side // CHUNK, 1))
    places = [(y, x) for y in whole for x in whole if model.suffix != ".zarr" or (model / f"0.{y}.{x}").exists()]
    return [(y * CHUNK, x * CHUNK) for y, x in random.Random(it.seed).sample(places, min(count, len(places)))]


def read_window(path: Path, top: int, left: int) -> np.ndarray:
    import rasterio
    import zstandard

    if path.suffix == ".zarr":
        content = zstandard.decompress((path / f"0.{top // CHUNK}.{left // CHUNK}").read_bytes())
        return np.frombuffer(content, np.uint8).reshape(-1, CHUNK, CHUNK)
    with rasterio.open(path) as file:
        return file.read(window=((top, top + CHUNK), (left, left + CHUNK)))


def smoother(given: Input, it: Recipe) -> float | None:
    """Nanoseconds for a pixel with data, if the job has a network's scores."""
    import cv2

    if "--guide" not in given.arguments:
        return None
    cv2.setNumThreads(1)
    paths = Path(given.arguments[0]), Path(given.arguments[given.arguments.index("--guide") + 1])
    costs = []
    for corner in corners(given, it, SMOOTHED_WINDOWS):
        began = time.process_time()
        scores, image = (read_window(path, *corner) for path in paths)
        if "logits" in given.arguments:
            scores = np.exp(scores - scores.max(0))
            scores /= scores.sum(0)
        fitted = cv2.ximgproc.createFastGlobalSmootherFilter(np.ascontiguousarray(np.moveaxis(image, 0, 2)), 1e5, 3)
        best, labels = np.zeros(scores.shape[1:], np.float32), np.zeros(scores.shape[1:], np.uint8)
        for number, plane in enumerate(scores):
            smooth = fitted.filter(np.float32(plane))
            np.putmask(labels, smooth > best, number)
            np.maximum(best, smooth, out=best)
        costs.append((time.process_time() - began, image.any(0).sum()))
    # The first window pays for loading the libraries.
    seconds, pixels = np.sum(costs[1:] or costs, 0)
    return 1e9 * seconds / pixels


def expansion(given: Input, it: Recipe) -> float:
    """Nanoseconds for a pixel."""
    legend = given.arguments.index("--legend") if "--legend" in given.arguments else len(given.arguments)
    model, seconds = given.arguments[:legend] + given.arguments[legend + 2 :], []
    for top, left in corners(given, it, EXPANDED_WINDOWS):
        with bench.scratch() as folder:
            window = f"{top},{left},{EXPANDED_SIDE}x{EXPANDED_SIDE}"
            jobs.succeed("export", *model, "--window", window, "-o", f"{folder}/model")
            rival = [sys.executable, Path(__file__).with_name("expansion.py"), f"{folder}/model", f"{folder}/x.npy"]
            seconds.append(float(subprocess.run(rival, check=True, capture_output=True).stdout))
    return 1e9 * statistics.mean(seconds) / EXPANDED_SIDE**2


def cells(runs: list[Run]) -> list[str]:
    """The median time and reading, and the worst gap and rounds."""
    middle = lambda field: statistics.median(getattr(run, field) for run in runs)
    endings = "".join({f" {run.status}" for run in runs if run.status != "converged"})
    gap, rounds = max(run.gap for run in runs), max(run.rounds for run in runs)
    return [f"{middle('nanoseconds'):.0f}", f"{100 * gap:.3f}%{endings}", str(rounds), f"{middle('reads'):.1f}"]


def summarise(runs: dict[str, list[list[Run]]], rivals: dict[str, list[tuple]], a: argparse.Namespace) -> bool:
    """Says whether every job has converged, and met its bar in every run."""
    older = ["old ns", "gap", "rounds", "reads", "ratio", "worst", "bar"] * bool(a.against)
    bench.header("job", "ns", "gap", "rounds", "reads", *older, *["smoother", "expansion"] * a.rivals)
    all_met = True
    for name, pairs in runs.items():
        line = [name, *(cell for own in zip(*pairs) for cell in cells(own))]
        is_met = all(pair[0].status == "converged" for pair in pairs)
        if a.against:
            ratios, bar = [new.nanoseconds / old.nanoseconds for new, old in pairs], JOBS[name][2]
            is_met &= max(ratios) <= bar
            line += [f"{statistics.median(ratios):.3f}", f"{max(ratios):.3f}", f"{bar}{'' if is_met else ' MISSED'}"]
        bench.row(*line, *(f"{statistics.median(own):.0f}" if own[0] else "-" for own in zip(*rivals[name])))
        all_met &= is_met
    return all_met


def main() -> bool:
    cli = bench.parser(__doc__, runs=1)
    cli.add_argument("jobs", nargs="*", metavar="JOB", help="by default all")
    cli.add_argument("--against", type=Path, metavar="PROGRAM", help="an older program")
    cli.add_argument("--rivals", action="store_true", help="also time the smoother and alpha-expansion")
    cli.add_argument("--threads", type=int, default=4)
    cli.add_argument("--side", type=int, help="of every input, in pixels, instead of its own")
    cli.add_argument("--inputs", type=Path, metavar="FOLDER", help="keep the inputs here, for a run with the same seed")
    a = cli.parse_args()
    if unknown := set(a.jobs) - set(JOBS):
        cli.error(f"there is no job {', '.join(unknown)}")
    programs, seeds = [jobs.binary(), *filter(None, [a.against])], bench.seeds(a)
    runs, rivals = defaultdict(list), defaultdict(list)
    bench.header("seed", "job", "program", "ns a pixel", "gap", "rounds", "bytes read over stored")
    for name, seed in ((name, seed) for name in a.jobs or JOBS for seed in seeds):
        with bench.scratch() as scratch:
            side = a.side or JOBS[name][1]
            recipe = Recipe(Path(a.inputs or scratch, f"{name}-{side}-{seed}").resolve(), seed, side, programs[-1])
            given = prepare(name, recipe)
            runs[name].append([label(program, given, a.threads) for program in programs])
            for program, run in zip(programs, runs[name][-1]):
                bench.row(seed, name, program.name, *cells([run]))
            rivals[name] += [(smoother(given, recipe), expansion(given, recipe))] if a.rivals else []
    print(f"\nSeeds {seeds[0]} to {seeds[-1]}, {a.threads} threads, load {os.getloadavg()[0]:.0f}:\n")
    return summarise(runs, rivals, a)


if __name__ == "__main__":
    sys.exit(not main())
