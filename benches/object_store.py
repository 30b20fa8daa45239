#!/usr/bin/env python3
"""What reading and publishing cost in an object store with 100 ms a request: tools/store.py, with a bucket to write to.

    tools/watershed.py DIR --sheets-only
    cargo build --release --bins --example publish
    benches/object_store.py DIR [CASE ...]

open     A dry run of a million pixels a side, which does all that a job does before its first tile, and takes a sample too
window   512 x 512 pixels of that, published in the store
mosaic   A dry run of 40,000 GeoTIFFs with as many for the guide, named by patterns
read     A job from the store against the same from a disk, at --side
layouts  The same values in Zarrs and mosaics of several layouts, each from the store against a disk
publish  A terapixel of stand-in chunks, as a new map and in the place of that
dry-run  The time that a dry run predicts against that of its job, at --side
"""

import asyncio
import contextlib
import json
import multiprocessing
import os
import resource
import shutil
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import zarr
from rasterio.transform import Affine

import bench  # puts tools/ on the path
import jobs
import rasters
import store
import stores
import watershed
from bucket import Answer, Bucket

MILLION = 1_000_000
SCORES = ["--scores", "probabilities", "--smoothing", "2"]
SURVEY = ["s3://survey/probabilities.zarr", *SCORES, "--guide", "s3://survey/image.zarr"]


class LargeBucket(Bucket):
    """Its listings take no longer if it has many objects."""

    names: list[str] | None = None

    def answer(self, request: SimpleNamespace) -> Answer:
        count, answer = len(self.objects), super().answer(request)
        self.names = self.names if len(self.objects) == count else None
        return answer

    def listing(self, query: dict[str, str]) -> Answer:
        names = self.names = self.names or sorted(self.objects)
        prefix, after = query.get("prefix", ""), query.get("continuation-token", query.get("start-after", ""))
        place, page = max(bisect_left(names, prefix), bisect_right(names, after + store.LAST * after.endswith("/"))), {}
        while place < len(names) and (name := names[place]).startswith(prefix) and len(page) <= self.page:
            page[name], end = self.objects[name], name.find("/", len(prefix)) if "delimiter" in query else -1
            place = place + 1 if end < 0 else bisect_left(names, name[: end + 1] + store.LAST)
        return Bucket.listing(SimpleNamespace(objects=page, page=self.page), query)


class Store(store.Server):
    """It serves `s3://bucket` itself, without a limit on writes."""

    bucket: Bucket

    async def forward(
        self,
        head: bytes,
        method: str,
        headers: store.Fields,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> bool:
        self.requests["forwarded"] += 1
        url, due = urllib.parse.urlsplit(head.split()[1].decode()), time.monotonic() + self.latency
        request = SimpleNamespace(
            command=method,
            key=urllib.parse.unquote(url.path).removeprefix("/bucket").lstrip("/"),
            query=dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True)),
            source=urllib.parse.unquote(headers.get("x-amz-copy-source", "")).lstrip("/").removeprefix("bucket/"),
            headers={name.title(): value for name, value in headers.items()},
            body=await reader.readexactly(int(headers.get("content-length", 0))),
        )
        answer = self.bucket.answer(request)
        self.counts["bytes_served"] += len(answer[2]) * (method == "GET" and "list-type" not in request.query)
        await asyncio.sleep(due - time.monotonic())
        await self.send(writer, method, *answer)
        return True


@contextlib.contextmanager
def serving(side: int, objects: dict[str, bytes] | None = None) -> Iterator[None]:
    def serve() -> None:
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        server = Store(store.Survey(a.folder / "sheets", side, side), 0.1, 5500, upstream=True)
        server.bucket, sys.stdout = LargeBucket(scratch), sys.stderr
        for key, content in (objects or {}).items():
            server.bucket.put(key, content)
        asyncio.run(server.serve("127.0.0.1", port))

    port, process = stores.free_port(), multiprocessing.get_context("fork").Process(target=serve)
    process.start()
    url = f"http://127.0.0.1:{port}"
    os.environ.update(
        AWS_ENDPOINT_URL=url, AWS_METADATA_ENDPOINT=url, AWS_ACCESS_KEY_ID="any", AWS_SECRET_ACCESS_KEY="any"
    )
    try:
        while process.is_alive() and not stores.is_listening(port):
            time.sleep(0.1)
        yield
    finally:
        process.kill()


def counts() -> np.ndarray:
    with urllib.request.urlopen(os.environ["AWS_ENDPOINT_URL"] + "/stats") as answer:
        stats = json.load(answer)
    return np.array(
        [sum(stats["requests"].values()), stats["requests"]["list"], stats["bytes_served"], stats["cpu_seconds"]]
    )


def measure(case: str, *command: object, stored_bytes: int = 0) -> subprocess.CompletedProcess:
    before = counts()
    process, cost = bench.measure(*command)
    requests, listings, served, store_seconds = counts() - before
    read = f"{served / stored_bytes:.2f} times" if stored_bytes else f"{served / 2**20:.0f} MiB"
    # A dry run may end in a refusal for want of memory or disk.
    outcome = "" if process.returncode in (0, 3) else f" FAILED: {process.stderr[:300]}"
    seconds = (f"{it:.1f}" for it in (cost.seconds, cost.cpu_seconds, store_seconds))
    bench.row(case + outcome, *seconds, f"{requests:.0f}", f"{listings:.0f}", read, f"{cost.peak_bytes / 2**20:.0f}")
    return process


def label(case: str, *arguments: object, stored_bytes: int = 0) -> subprocess.CompletedProcess:
    options = "--threads", a.threads, "--memory", a.memory, "--json"
    return measure(case, jobs.binary(), "label", *arguments, *options, stored_bytes=stored_bytes)


def survey_on_disk(side: int) -> dict:
    folder = scratch / f"survey-{side}"
    if not folder.exists():
        shutil.copytree(a.folder / "sheets", folder / "sheets")
        subprocess.run([sys.executable, watershed.__file__, folder, "--size", f"{side}x{side}"], check=True)
    return json.loads((folder / "about.json").read_text())


def open_a_million() -> None:
    with serving(MILLION):
        label("open", *SURVEY, "--dry-run")


def window() -> None:
    with serving(MILLION):
        for name in ("s3://bucket/map.tif", "s3://bucket/map.zarr", scratch / "window.tif"):
            label(
                f"window to {name}".replace(str(scratch), "a disk"),
                *SURVEY,
                "--window",
                "500000,500000,512x512",
                "-o",
                name,
            )


def mosaic() -> None:
    def corner(row: int, column: int) -> bytes:
        return np.array(rasters.TRANSFORM @ (1024 * column, 1024 * row)).tobytes()

    objects, tiles = {}, {"tiled": True, "blockxsize": 512, "blockysize": 512, "compress": "zstd"}
    for name, value in (("scores", 51), ("image", 9)):
        first = rasters.write(scratch / "first.tif", np.full((5, 1024, 1024), value, np.uint8), **tiles).read_bytes()
        objects |= {f"{name}/{y}-{x}.tif": first.replace(corner(0, 0), corner(y, x)) for y, x in np.ndindex(200, 200)}
    with serving(512, objects):
        label("mosaic", "s3://bucket/scores/*.tif", *SCORES, "--guide", "s3://bucket/image/*.tif", "--dry-run")


def read() -> None:
    about = survey_on_disk(a.side)
    with serving(a.side):
        label("read from a disk", *about["arguments"], "-o", scratch / "map.zarr")
        legend = "--legend", "s3://survey/legend.json"
        label("read from the store", *SURVEY, *legend, "-o", "s3://bucket/map.zarr", stored_bytes=about["stored_bytes"])


def layouts() -> None:
    values, folder = zarr.open(survey_on_disk(4096)["arguments"][0])[:], scratch / "layouts"
    bands, cog = len(values), {"driver": "COG", "compress": "zstd", "overviews": "none"}
    for name, chunk, shard in [("plain", bands, None), ("sharded", bands, (bands, 2048, 2048)), ("split", 1, None)]:
        zarr.create_array(folder / f"{name}.zarr", data=values, chunks=(chunk, 512, 512), shards=shard)
    rasters.write(folder / "one.tif", values, **cog)
    for name, side in (("abutting", 1024), ("overlapping", 1088)):
        (folder / name).mkdir()
        files = [
            rasters.write(
                folder / f"{name}/{y}-{x}.tif",
                values[:, y : y + side, x : x + side],
                transform=rasters.TRANSFORM @ Affine.translation(x, y),
                **cog,
            )
            for y in range(0, 4096, 1024)
            for x in range(0, 4096, 1024)
        ]
        rasters.build_vrt(folder / f"{name}.vrt", files)
    objects = {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}
    with serving(512, objects):
        for name in ("plain.zarr", "sharded.zarr", "split.zarr", "one.tif", "abutting.vrt", "overlapping.vrt"):
            stored = sum(len(content) for key, content in objects.items() if key.startswith(name.split(".")[0]))
            label(f"{name} from a disk", folder / name, *SCORES, "-o", scratch / "layout.tif")
            label(
                f"{name} from the store",
                f"s3://bucket/{name}",
                *SCORES,
                "-o",
                scratch / "layout.tif",
                stored_bytes=stored,
            )


def publish() -> None:
    with serving(512):
        for case in ("publish", "replace"):
            measure(case, Path(jobs.binary()).with_name("examples") / "publish", "s3://bucket/map.zarr", MILLION)


def dry_run() -> None:
    with serving(512):
        arguments = *survey_on_disk(a.side)["arguments"], *(("--weights", a.weights) if a.weights else ())
        estimate = json.loads(label("dry run", *arguments, "--dry-run").stdout.splitlines()[-1])
        label(f"its job, for which it says {estimate['seconds']:.1f} s", *arguments, "-o", scratch / "map.zarr")


CASES = {
    "open": open_a_million,
    "window": window,
    "mosaic": mosaic,
    "read": read,
    "layouts": layouts,
    "publish": publish,
    "dry-run": dry_run,
}

if __name__ == "__main__":
    cli = bench.parser(__doc__, runs=1)
    cli.add_argument("folder", type=Path)
    cli.add_argument("cases", nargs="*", metavar="CASE")
    cli.add_argument("--side", type=int, default=32768)
    cli.add_argument("--threads", type=int, default=4)
    cli.add_argument("--memory", default="4GiB")
    cli.add_argument("--weights", type=Path, help="for the dry run")
    a = cli.parse_args()
    bench.header("case", "seconds", "CPU seconds", "the store's", "requests", "listings", "read", "peak MiB")
    with bench.scratch() as name:
        scratch = Path(name)
        for case in (a.cases or list(CASES)) * a.runs:
            CASES[case]()
