#!/usr/bin/env python3
"""What a correction of 512 x 512 pixels costs with `--update`, beside the whole job.

It labels a watershed that tools/watershed.py has made, unless the map is there. Then it edits the inputs in random places
that have data: it pins a square to one class, or puts another chunk in the place of one. The chunks stay replaced.
"""

import json
import os
import random
from pathlib import Path

import numpy as np
import rasterio

import bench  # puts tools/ on the path
import jobs

SIDE = 512


def label(arguments: list[str], *options: object) -> tuple[dict, bench.Cost]:
    process, cost = bench.measure(jobs.binary(), "label", *arguments, "--json", *options)
    return jobs.events_of(jobs.output_of(process))[-1], cost


def pin(path: Path, shape: list[int], top: int, left: int, value: int) -> None:
    layout = {"tiled": True, "sparse_ok": True, "compress": "deflate", "nodata": 255, "count": 1, "dtype": "uint8"}
    with (
        rasterio.open(path, "r+")
        if path.exists()
        else rasterio.open(path, "w", height=shape[0], width=shape[1], **layout) as pins
    ):
        pins.write(np.full((1, SIDE, SIDE), value, np.uint8), window=((top, top + SIDE), (left, left + SIDE)))


def size_of(*paths: Path) -> int:
    return sum(file.stat().st_size for path in paths for file in [path, *path.rglob("*")] if file.is_file())


def main() -> None:
    cli = bench.parser(__doc__, runs=10)
    cli.add_argument("watershed", type=Path)
    cli.add_argument("output", type=Path)
    cli.add_argument("--threads", type=int, default=4)
    given = cli.parse_args()
    folder, output, pins = given.watershed, given.output, given.watershed / "pins.tif"
    arguments = [
        *json.loads((folder / "about.json").read_text())["arguments"],
        "-o",
        output,
        "--threads",
        given.threads,
    ]
    classes, *shape = json.loads((folder / "probabilities.zarr/.zarray").read_text())["shape"]
    if not output.exists():
        pins.unlink(missing_ok=True)
        done, cost = label(arguments)
        room = size_of(output.parent / ".seamline" / output.name / "extras") / size_of(output, Path(f"{output}.pieces"))
        print(
            f"The whole job: {cost.cpu_seconds:.1f} s of CPU time, to {bench.percent(done['gap'])}. Its proof is {room:.0%} of the map."
        )
    chunks, seeds = sorted(it.name for it in (folder / "probabilities.zarr").glob("0.*")), bench.seeds(given)
    bench.header("Seed", "Edit", "Changed", "Woken", "Rounds", "Their gap", "The map's", "Seconds", "CPU seconds")
    for seed in seeds:
        dice = random.Random(seed)
        target, source = dice.sample(chunks, 2)
        if seed % 2:
            corner = (
                min(int(at) * SIDE + dice.randrange(256), end - SIDE) for at, end in zip(target.split(".")[1:], shape)
            )
            pin(pins, shape, *corner, dice.randrange(classes))
        for array in [] if seed % 2 else [folder / "probabilities.zarr", folder / "image.zarr"]:
            (array / target).unlink()
            os.link(array / source, array / target)
        done, cost = label(arguments, "--update", *(["--pins", pins] if pins.exists() else []))
        update, times = done["update"], (f"{it:.2f}" for it in (cost.seconds, cost.cpu_seconds))
        gaps = map(bench.percent, (update["woken_gap"], done["gap"]))
        bench.row(
            seed,
            "pins" if seed % 2 else "chunk",
            update["changed_tiles"],
            update["woken_tiles"],
            done["round"],
            *gaps,
            *times,
        )


if __name__ == "__main__":
    main()
