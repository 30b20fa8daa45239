#!/usr/bin/env python3
"""What each layout of tools/store.py costs to label: the same watershed with its guide, from the store and from a disk.

    benches/layouts.py DIR [LAYOUT ...] [--classes 5|16|56|180] [--size 4096x4096] [--no-disk]
    benches/layouts.py DIR [LAYOUT ...] --ceiling

DIR keeps the sheets, which are made anew for another seed or number of classes. The store takes 100 ms a request and 2 s for
one in a hundred. The map goes to a disk, so only reading is counted. A gigapixel is one with data, and reads include listings.

The cents are those of the job from the store: 2.25 for a core-hour, 0.04 for a thousand reads, and 0.5 for a thousand listings.
The first figure counts the processor time that the job used, and the second every thread's core for the whole job.
Layouts with the same values must give the same digest, from both places, or the exit code is 1.

The copy on the disk is real, and in the page cache. Strips take a byte for each class and pixel, so mind TMPDIR.
--ceiling runs no job. It gives the most that one core of the store serves, as random ranges of the scores without any delay.
"""

import argparse
import contextlib
import http.client
import json
import math
import multiprocessing
import os
import random
import shutil
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import bench  # puts tools/ on the path
import jobs
import store
import stores
import watershed
from archives.survey import BUCKET, LAYOUTS, Survey

CENTS_A_CORE_SECOND, CENTS_A_READ, CENTS_A_LISTING = 2.25 / 3600, 0.04 / 1000, 0.5 / 1000
WIDE_LAYOUTS = ("lzw16", "zarr16")
COLUMNS = (
    "layout", "stored MiB", "reads", "reads a Gpx", "bytes over stored", "seconds", "over a disk's", "cents a Gpx",
    "with idle cores", "the store's cores", "digest",
)  # fmt: skip


@contextlib.contextmanager
def serving(server: store.Server) -> Iterator[int]:
    def end_with_the_benchmark() -> None:
        multiprocessing.parent_process().join()
        os._exit(0)

    def serve() -> None:
        threading.Thread(target=end_with_the_benchmark, daemon=True).start()
        sys.stdout = open(os.devnull, "w")
        server.run("127.0.0.1", port)

    port, process = stores.free_port(), multiprocessing.get_context("fork").Process(target=serve)
    process.start()
    os.environ.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{port}", AWS_ACCESS_KEY_ID="any", AWS_SECRET_ACCESS_KEY="any")
    try:
        while not stores.is_listening(port):
            assert process.is_alive(), "the store has ended"
            time.sleep(0.05)
        yield port
    finally:
        process.kill()
        process.join()


def counts(port: int) -> dict:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/stats") as answer:
        return json.load(answer)


def label(arguments: list[str], options: argparse.Namespace) -> tuple[str, bench.Cost]:
    with bench.scratch() as folder:
        limits = "--threads", options.threads, "--memory", options.memory
        process, cost = bench.measure(jobs.binary(), "label", *arguments, *limits, "--json", "-o", f"{folder}/map.zarr")
    if process.returncode:
        sys.exit(f"A job ended with the exit code {process.returncode}: {process.stderr[:1000]}")
    return json.loads(process.stdout.splitlines()[-1])["digest"], cost


def from_a_disk(survey: Survey, options: argparse.Namespace) -> tuple[str, bench.Cost]:
    with bench.scratch() as folder:
        if survey.stored_bytes > shutil.disk_usage(folder).free / 2:
            sys.exit(
                f"A copy of {survey.stored_bytes / 1e9:.1f} GB would fill the disk: give --no-disk or another size"
            )
        survey.save(Path(folder))
        return label([word.replace(f"s3://{BUCKET}", folder) for word in survey.about["arguments"]], options)


def measure(layout: str, survey: Survey, seed: int, options: argparse.Namespace) -> set[str]:
    """Prints a layout's row, and returns the digests of its jobs."""
    server = store.Server(survey, 0.1, 5500, None, slow_share=0.01, seed=seed, processes=options.processes)
    with serving(server) as port:
        digest, cost = label(survey.about["arguments"], options)
        spent = counts(port)
    digests, over_a_disk = {digest}, "not run"
    if not options.no_disk:
        local_digest, local_cost = from_a_disk(survey, options)
        digests, over_a_disk = {digest, local_digest}, f"{cost.seconds / local_cost.seconds:.1f}"
    gigapixels, reads = survey.about["pixels_with_data"] / 1e9, spent["reads"] + spent["listings"]
    for_requests = spent["reads"] * CENTS_A_READ + spent["listings"] * CENTS_A_LISTING
    core_seconds = cost.cpu_seconds, options.threads * cost.seconds
    bench.row(
        layout,
        f"{survey.stored_bytes / 2**20:,.0f}",
        f"{reads:,}",
        f"{reads / gigapixels:,.0f}",
        f"{spent['bytes_served'] / survey.stored_bytes:.2f}",
        f"{cost.seconds:.1f}",
        over_a_disk,
        *(f"{(seconds * CENTS_A_CORE_SECOND + for_requests) / gigapixels:.2f}" for seconds in core_seconds),
        f"{spent['cpu_seconds'] / cost.seconds:.2f}",
        " and ".join(sorted(digest[:8] for digest in digests)),
    )
    return digests


def ceiling(survey: Survey, length: int, seconds: float = 2, clients: int = 16) -> tuple[float, float]:
    """The requests and the bytes in a second of the store's processor time, for ranges of at most this length."""
    keys = [key for key in map(survey.__getitem__, range(0, len(survey), 1 + len(survey) // 20_000)) if "prob" in key]
    sizes = [0 if key.endswith(".vrt") else len(survey.find(key)[0]) for key in keys]

    def client(number: int) -> None:
        rng = random.Random(number)
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
            for key, size in rng.choices(list(zip(keys, sizes)), sizes, k=20_000):
                start = rng.randint(0, max(0, size - length))
                connection.request("GET", f"/{BUCKET}/{key}", headers={"Range": f"bytes={start}-{start + length - 1}"})
                answer = connection.getresponse()
                assert (answer.status, len(answer.read())) == (206, min(length, size))
                if time.monotonic() > end:
                    return

    with serving(store.Server(survey, 0, math.inf, None)) as port, ThreadPoolExecutor(clients) as pool:
        end = time.monotonic() + seconds
        list(pool.map(client, range(clients)))
        spent = counts(port)
    return spent["reads"] / spent["cpu_seconds"], spent["bytes_served"] / spent["cpu_seconds"]


def run(seed: int, options: argparse.Namespace) -> bool:
    """Says whether the digests agree."""
    pool = f"--classes={options.classes}", f"--seed={seed}", "--sheets-only"
    subprocess.run([sys.executable, watershed.__file__, options.folder, *pool], check=True)
    bench.header(*(("layout", "requests of 16 kB a second", "MB a second, by 4 MB") if options.ceiling else COLUMNS))
    digests = {False: set(), True: set()}
    for layout in options.layouts or [name for name in LAYOUTS if name != "watershed"]:
        survey = Survey(options.folder / "sheets", *options.size, layout, options.file_blocks)
        if options.ceiling:
            bench.row(layout, f"{ceiling(survey, 1 << 14)[0]:,.0f}", f"{ceiling(survey, 1 << 22)[1] / 1e6:,.0f}")
        else:
            digests[layout in WIDE_LAYOUTS] |= measure(layout, survey, seed, options)
    agree = all(len(found) <= 1 for found in digests.values())
    verdict = "" if options.ceiling else " The digests agree." if agree else " THE DIGESTS DIFFER."
    print(
        f"\nSeed {seed} has {survey.about['pixels_with_data'] / 1e6:,.1f} megapixels with data.{verdict}\n", flush=True
    )
    return agree


if __name__ == "__main__":
    cli = bench.parser(__doc__, runs=1)
    cli.add_argument("folder", type=Path)
    cli.add_argument("layouts", nargs="*", metavar="LAYOUT", help=", ".join(LAYOUTS))
    cli.add_argument("--classes", type=int, choices=watershed.NETWORKS, default=180)
    cli.add_argument("--size", type=watershed.size, default="4096x4096", help="HEIGHTxWIDTH")
    cli.add_argument("--file-blocks", type=int, help="the blocks of 512 pixels along a shard or a mosaic's file")
    cli.add_argument("--threads", type=int, default=4)
    cli.add_argument("--memory", default="4GiB")
    cli.add_argument("--processes", type=int, default=1, help="of the store")
    cli.add_argument("--no-disk", action="store_true", help="leave out the jobs from a disk")
    cli.add_argument("--ceiling", action="store_true", help="measure the store itself")
    options = cli.parse_intermixed_args()
    if unknown := set(options.layouts) - LAYOUTS.keys():
        cli.error(f"there is no layout {min(unknown)}")
    sys.exit(not all([run(seed, options) for seed in bench.seeds(options)]))
