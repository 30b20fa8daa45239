#!/usr/bin/env python3
"""A model folder on disk, with a cold cache, against the larger of the time to read it and the time to solve it.

One machine. The scores are evicted from the page cache every second while the job runs, as they would be if they were
far larger than memory. The folder is made under TMPDIR, which must be on a disk. Linux only.
"""
import os
import resource
import sys
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import bench  # puts tools/ on the path
import check
import jobs


def evict(path):
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextmanager
def evicting(path):
    def repeat():
        while not stop.wait(1):
            evict(path)

    stop = threading.Event()
    evict(path)
    threading.Thread(target=repeat).start()
    try:
        yield
    finally:
        stop.set()


def seconds_to_read(path):
    evict(path)
    started, buffer = time.perf_counter(), bytearray(1 << 20)
    with open(path, "rb", buffering=0) as file:
        while file.readinto(buffer):
            pass
    return time.perf_counter() - started


def bytes_fetched():
    return 512 * resource.getrusage(resource.RUSAGE_CHILDREN).ru_inblock


def run(seed, size, threads):
    with bench.scratch() as folder:
        name, scores = f"mosaic:{size}x{size},seed={seed}", Path(folder, "scores.npy")
        jobs.succeed("export", name, "-o", folder, timeout=None)
        made, solving = bench.label(name, "--threads", threads)
        reading = seconds_to_read(scores)
        before = bytes_fetched()
        with evicting(scores):
            from_files, cold = bench.solve("label", folder, "--threads", threads)
        fetched = (bytes_fetched() - before) / scores.stat().st_size
        check.require(fetched > 0.5, "the files stayed in memory; set TMPDIR to a folder on a disk")
        check.require(from_files.answer == made.answer, "the files and the formula give different bits")
    ratio = cold.seconds / max(reading, solving.seconds)
    bench.row(seed, *(f"{value:.2f}" for value in (reading, solving.seconds, cold.seconds, ratio, fetched)))
    return ratio, fetched


if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("--size", type=int, default=3072, help="a pixel takes 364 bytes of disk")
    cli.add_argument("--threads", type=int, default=1)
    a = cli.parse_args()
    seeds = bench.seeds(a)
    bench.header("seed", "reading, s", "solving the formula, s", "cold job, s", "ratio", "times each byte is read")
    ratios, fetched = zip(*(run(seed, a.size, a.threads) for seed in seeds))
    met = bench.verdict("Time over the larger", ratios, at_most=2), bench.verdict("Reads of each byte", fetched, at_most=1.5)
    sys.exit(not all(met))
