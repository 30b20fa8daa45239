#!/usr/bin/env python3
"""The requests and the time that a correction of one tile takes, for a large map in a store.

The input is a Zarr with one chunk of data in each of some pieces of the map, so the map has the real number of files while
its job is short. Both lie in a stand-in for S3, which delays each request of an update.
"""

import collections
import json
import random
import subprocess
import time
import zlib
from pathlib import Path

import numpy as np

import bench  # puts tools/ on the path
import jobs
import stores
from bucket import Bucket, Request

CHUNK, PIECE, CLASSES = 512, 8192, 3
KINDS = ["input", "listings", "reads", "writes"]


def chunk(seed: int) -> bytes:
    parcels = np.random.default_rng(seed).normal(0, 4, (CLASSES, CHUNK // 32, CHUNK // 32)).astype("<f4")
    return zlib.compress(parcels.repeat(32, 1).repeat(32, 2).tobytes(), 1)


def write_input(bucket: Bucket, height: int, width: int, pieces: int, dice: random.Random) -> list[tuple[int, int]]:
    """Gives the row and the column of each chunk."""
    array = {"zarr_format": 2, "shape": [CLASSES, height, width], "chunks": [CLASSES, CHUNK, CHUNK], "dtype": "<f4"}
    array |= {"fill_value": "NaN", "order": "C", "compressor": {"id": "zlib", "level": 1}, "filters": None}
    bucket.put("scores.zarr/.zarray", json.dumps(array).encode())
    bucket.put("scores.zarr/.zattrs", json.dumps({"_ARRAY_DIMENSIONS": ["band", "y", "x"]}).encode())
    along = max(round(pieces**0.5), -(-pieces * PIECE // height))
    corners = [(piece // along * PIECE, piece % along * PIECE) for piece in range(pieces)]
    chunks = [
        (y // CHUNK + dice.randrange(2), x // CHUNK + 4) for y, x in corners if y + 1024 <= height and x + 2560 <= width
    ]
    for number, (row, column) in enumerate(chunks):
        bucket.put(f"scores.zarr/0.{row}.{column}", chunk(number))
    return chunks


def kind_of(request: Request) -> str:
    if (request.key or request.query.get("prefix", "")).startswith("scores.zarr"):
        return "input"
    return "listings" if "list-type" in request.query else "reads" if request.command in ("GET", "HEAD") else "writes"


def main() -> None:
    cli = bench.parser(__doc__)
    cli.add_argument("--size", default="202752x202752", help="the frame, as HEIGHTxWIDTH")
    cli.add_argument("--pieces", type=int, default=625, help="how many have data")
    cli.add_argument("--ending", choices=["vrt", "zarr"], default="vrt")
    cli.add_argument("--tile", type=int, default=CHUNK)
    cli.add_argument("--threads", type=int, default=4)
    cli.add_argument("--latency-ms", type=float, default=100)
    cli.add_argument("--unnamed", action="store_true", help="leave out --changed, which earlier releases lack")
    cli.add_argument("--trace", action="store_true", help="delay the whole job too, and print each request")
    given = cli.parse_args()
    height, width = map(int, given.size.split("x"))
    with bench.scratch() as scratch, stores.serving(bucket := Bucket(Path(scratch))):
        chunks = write_input(bucket, height, width, given.pieces, random.Random(given.seed))
        command = ["label", "s3://bucket/scores.zarr", "--scores", "logits", "-o", f"s3://bucket/map.{given.ending}"]
        command += ["--tile", str(given.tile), "--threads", str(given.threads), "--json"]

        def run(name: object, delay: float, *options: str) -> None:
            kinds, start = [], time.monotonic()

            def count(request: Request) -> None:
                kinds.append(kind_of(request))
                if given.trace:
                    name = request.key or request.query.get("prefix")
                    print(f"{time.monotonic() - start:.2f} {request.command} {name}\n", end="")
                time.sleep(delay)

            bucket.meddle = count
            jobs.output_of(
                subprocess.run(jobs.command(*command, *options), env=bucket.env, capture_output=True, text=True)
            )
            counts = collections.Counter(kinds)
            bench.row(name, *(counts[kind] for kind in KINDS), len(kinds), f"{time.monotonic() - start:.1f}")

        seeds = bench.seeds(given)
        bench.header("Run", *map(str.capitalize, KINDS), "All", "Seconds")
        run(f"The whole job, with {len(chunks)} chunks", given.latency_ms / 1000 * given.trace)
        for seed in seeds:
            row, column = random.Random(seed).choice(chunks)
            bucket.put(f"scores.zarr/0.{row}.{column}", chunk(seed + len(chunks)))
            named = [] if given.unnamed else ["--changed", f"{row * CHUNK},{column * CHUNK},{CHUNK}x{CHUNK}"]
            run(seed, given.latency_ms / 1000, "--update", *named)


if __name__ == "__main__":
    main()
