#!/usr/bin/env python3
"""The survey in a slow store, against the larger of the time to read it and the time to solve it.

A web server on loopback delays each answer, and shares out a bandwidth at which reading the files once takes as long as
the job does from the page cache. That is the hardest case: without any overlap the ratio would be 2. The nodes have a
thread each and share no cache, as on separate machines. The machine needs a free core for each.
"""
import http.server
import re
import subprocess
import sys
import threading
import time
from email.utils import formatdate
from pathlib import Path

import bench  # puts tools/ on the path
import check
import jobs
import stores
import survey
from real_files import survey_as_cogs


class SlowStore(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, folder, latency):
        super().__init__(("127.0.0.1", 0), Answer)
        self.folder, self.latency, self.lock = folder, latency, threading.Lock()
        self.bytes_a_second, self.sent, self.busy_until = float("inf"), 0, 0.0

    def wait_to_send(self, size):
        with self.lock:
            self.sent += size
            self.busy_until = done = max(self.busy_until, time.monotonic()) + size / self.bytes_a_second
        time.sleep(max(0, done - time.monotonic()))


class Answer(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    PART = 1 << 18

    def do_GET(self):
        time.sleep(self.server.latency)
        path = self.server.folder / self.path.lstrip("/")
        if not path.is_file():
            return self.send_error(404)
        size, wanted = path.stat().st_size, re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        start, end = (int(wanted[1]), min(size, int(wanted[2]) + 1)) if wanted else (0, size)
        self.send_response(206 if wanted else 200)
        self.send_header("Content-Length", end - start)
        self.send_header("Content-Range", f"bytes {start}-{end - 1}/{size}")
        self.send_header("Last-Modified", formatdate(path.stat().st_mtime, usegmt=True))
        self.end_headers()
        with open(path, "rb") as file:
            file.seek(start)
            for at in range(start, end, self.PART):
                part = file.read(min(self.PART, end - at))
                self.server.wait_to_send(len(part))
                self.wfile.write(part)

    def log_message(self, *_):
        pass


def label(where, model, cluster, scratch):
    """The seconds that the command takes, and the digest of its result."""
    options = "--scores", "probabilities", "--guide", f"{where}/image.zarr", "--smoothing", 2, "--cluster", cluster
    process, cost = bench.measure(jobs.binary(), "label", f"{where}/{model}", *options, "-o", Path(scratch, "map.zarr"), "--json")
    return cost.seconds, jobs.events_of(jobs.output_of(process))[-1]["digest"]


def run(a, seed, scratch):
    folder, cluster = a.keep or Path(scratch, "survey"), Path(scratch, "cluster")
    subprocess.run([sys.executable, survey.__file__, folder, "--clear", f"--size={a.size}x{a.size}", f"--seed={seed}"], check=True)
    survey_as_cogs(folder, seed, a.size)
    store = SlowStore(folder, a.latency / 1000)
    with stores.serving(store) as port:
        url = f"http://127.0.0.1:{port}"
        try:
            jobs.succeed("cluster", "up", cluster, "--nodes", a.nodes, "--threads", 1, "--memory", "3GiB", "--allow-read=/", f"--allow-read={url}")
            for model, files in (("probabilities.zarr", "probabilities.zarr"), ("cogs.vrt", "cogs")):
                size = sum(file.stat().st_size for name in (files, "image.zarr") for file in (folder / name).iterdir())
                solving, expected = label(folder, model, cluster, scratch)
                store.bytes_a_second, store.sent = size / solving, 0
                cold, digest = label(url, model, cluster, scratch)
                check.require(digest == expected, "the store and the disk give different bits")
                bench.row(seed, model, *(f"{value:.2f}" for value in (solving, cold, cold / solving, store.sent / size)))
                yield cold / solving
        finally:
            jobs.succeed("cluster", "down", cluster)


if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("--size", type=int, default=12288, help="a multiple of 2048")
    cli.add_argument("--nodes", type=int, default=3)
    cli.add_argument("--latency", type=float, default=30, metavar="MS")
    cli.add_argument("--keep", type=Path, metavar="FOLDER", help="make the files here, and keep them")
    a = cli.parse_args()
    seeds, ratios = bench.seeds(a), []
    bench.header("seed", "input", "reading, and solving, s", "cold job, s", "ratio", "times each byte is read")
    for seed in seeds:
        with bench.scratch() as scratch:
            ratios.extend(run(a, seed, scratch))
    sys.exit(not bench.verdict("Time over the larger", ratios, at_most=1.5))
