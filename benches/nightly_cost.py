#!/usr/bin/env python3
"""What learned weights and the filter cost, in CPU time of the whole command. SEAMLINE_BIN chooses the program.

    nightly      weights from `learn --scores` on Dubai, over a network's probabilities as bytes in Zarr, with a guide
    whole        the same with a bias and a smoothing factor for roads, --min-area 100 and --confidence
    apart        the whole command with never_beside
    learned-180  weights learned on the mosaic's 16 bands
    filter-180   the watershed's 180 classes with --filter. Its ratio is to this program without the filter

The other ratios are to the program that --against names, which also learns the weights, unless you give --own-weights.
Their bars are those against release 0.5.0. The programs take turns on the same inputs. All jobs but learned-180 need
SEAMLINE_TEST_DATA.
"""

import json
import subprocess
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path

import bench  # puts tools/ on the path

# isort: split
import numpy as np
import zarr

import annotated
import jobs
import real_jobs
from real_jobs import CHUNK, Input, Recipe

CLASSES = ["building", "land", "road", "vegetation", "water"]


def nightly(it: Recipe) -> Input:
    labels, scenes, _ = annotated.dubai_network()
    lesson = annotated.write(
        [(np.float32(stack[..., :labels] / 8), *rest) for stack, *rest in scenes], it.folder / "scenes"
    )
    weights = it.folder / "weights.json"
    learn = [it.teacher, "learn", lesson, "--scores=logits", "--max-rounds=40", "--threads=4", "-o", weights]
    subprocess.run(learn, check=True, capture_output=True)
    logits, image = real_jobs.dubai(it)
    odds = np.exp(logits - logits.max(2, keepdims=True))
    for name, array in (("probabilities", np.rint(255 * odds / odds.sum(2, keepdims=True))), ("image", image)):
        bands = np.moveaxis(np.uint8(array), 2, 0)
        zarr.create_array(it.folder / f"{name}.zarr", data=bands, chunks=(len(bands), CHUNK, CHUNK), overwrite=True)
    reading = ["--scores", "probabilities", "--guide", f"{it.folder}/image.zarr", "--weights", str(weights)]
    return Input([f"{it.folder}/probabilities.zarr", *reading], it.side**2, ".tif")


def whole(rules: dict[str, dict[str, object]], given: Input, folder: Path) -> Input:
    legend = folder / "legend.json"
    legend.write_text(json.dumps({"classes": [{"name": name, **rules.get(name, {})} for name in CLASSES]}))
    more = ["--legend", str(legend), "--min-area", "100", "--confidence", str(folder / "confidence.tif")]
    return given._replace(arguments=given.arguments + more)


ROADS: dict[str, dict[str, object]] = {"road": {"bias": 0.5, "smoothing": 0.5}}
# How each job's input is made, its side, what is added to it, and the most that its ratio may be.
JOBS: dict[str, tuple[Callable[[Recipe], Input], int, Callable[[Input, Path], Input], float]] = {
    "nightly": (nightly, 4096, lambda given, _: given, 0.2),
    "whole": (nightly, 4096, partial(whole, ROADS), 0.12),
    "apart": (nightly, 4096, partial(whole, ROADS | {"building": {"never_beside": ["water"]}}), 0.04),
    "learned-180": (real_jobs.learned_on_the_mosaic, 2048, lambda given, _: given, 0.5),
    "filter-180": (
        partial(real_jobs.watershed, 180),
        3072,
        lambda given, _: given._replace(arguments=[*given.arguments, "--filter"]),
        3,
    ),
}


def prepare(make: Callable[[Recipe], Input], it: Recipe) -> Input:
    note = it.folder / "input.json"
    if not note.exists():
        it.folder.mkdir(parents=True, exist_ok=True)
        note.write_text(json.dumps(make(it)))
    return Input(*json.loads(note.read_text()))


def main() -> bool:
    cli = bench.parser(__doc__)
    cli.add_argument("jobs", nargs="*", metavar="JOB", help="by default all")
    cli.add_argument("--against", type=Path, metavar="PROGRAM", required=True, help="an older program")
    cli.add_argument("--threads", type=int, default=4)
    cli.add_argument("--side", type=int, help="of every input, in pixels, instead of its own")
    cli.add_argument("--inputs", type=Path, metavar="FOLDER", help="keep the inputs here, for a run with the same seed")
    # Off by default, so that both programs solve one model. Turn it on to time what a user gets who learns anew: weights
    # with half the hidden units. See journal/beating-boosted-trees.md.
    cli.add_argument("--own-weights", action="store_true", help="each program labels with weights that it has learned")
    a = cli.parse_args()
    if unknown := set(a.jobs) - set(JOBS):
        cli.error(f"there is no job {', '.join(unknown)}")
    ratios: dict[str, list[float]] = {name: [] for name in a.jobs or JOBS}
    seeds = bench.seeds(a)
    bench.header("seed", "job", "ns a pixel", "gap", "rounds", "compared with ns", "gap", "rounds")
    for seed in seeds:
        with bench.scratch() as scratch:
            for name, own in ratios.items():
                make, side, amend, _ = JOBS[name]
                folder = f"{'nightly' if make is nightly else name}-{a.side or side}-{seed}"
                given = prepare(
                    make, Recipe(Path(a.inputs or scratch, folder).resolve(), seed, a.side or side, a.against)
                )
                mine = given
                if a.own_weights:
                    place = Path(a.inputs or scratch, f"{folder}-own").resolve()
                    mine = prepare(make, Recipe(place, seed, a.side or side, jobs.binary()))
                with bench.scratch() as ours, bench.scratch() as theirs:
                    other = (jobs.binary(), given) if name == "filter-180" else (a.against, amend(given, Path(theirs)))
                    runs = [
                        real_jobs.label(*job, a.threads) for job in ((jobs.binary(), amend(mine, Path(ours))), other)
                    ]
                bench.row(seed, name, *(cell for run in runs for cell in real_jobs.cells([run])[:3]))
                own.append(runs[0].nanoseconds / runs[1].nanoseconds)
    print()
    return all([bench.verdict(name, own, at_most=JOBS[name][3]) for name, own in ratios.items()])


if __name__ == "__main__":
    sys.exit(not main())
