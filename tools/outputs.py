"""A folder of outputs, on a disk or in the mock store, as a person and a reader see it. For tests/."""

import itertools
import os
import subprocess
import threading
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import rasterio
import xarray
import zarr

import jobs
import rasters
import writers
from bucket import Answer, Bucket, Request, error

# The attribute by which a Zarr says that some others are missing for a moment.
WITHHELD = "being_replaced"


class Night:
    """One of several inputs on a grid of two chunks. Each has labels, class names and a provenance of its own."""

    def __init__(self, folder: Path, number: int) -> None:
        self.name = f"night{number}"
        scores = rasters.write(folder / f"{self.name}.tif", rasters.speckled(number, 12, 600)[1])
        self.plain = ("label", scores, *rasters.LOGITS, "--threads", 1)
        self.command = (*self.plain, *writers.legend(folder / f"{self.name}.json", f"{self.name}-", 5))
        self.labels = jobs.label(*self.plain[1:]).labels


class Folder:
    """On a disk."""

    def __init__(self, scratch: Path) -> None:
        self.path, self.env = scratch / "maps", {"TMPDIR": str(scratch)}
        self.path.mkdir()

    def url(self, name: str) -> str:
        return str(self.path / name)

    def now(self) -> Path:
        return self.path

    def files(self) -> dict[str, bytes]:
        return {str(it.relative_to(self.path)): it.read_bytes() for it in sorted(self.path.rglob("*")) if it.is_file()}

    def write(self, name: str, content: bytes) -> None:
        (self.path / name).parent.mkdir(parents=True, exist_ok=True)
        (self.path / name).write_bytes(content)

    def remove(self, name: str) -> None:
        (self.path / name).unlink()

    def run(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return writers.run(*arguments, env=self.env)

    def publish(self, name: str, *nights: Night) -> None:
        for night in nights:
            jobs.output_of(self.run(*night.command, "-o", self.url(name)))

    def versions(self, name: str) -> list[dict[str, Any]]:
        return writers.versions(self.url(name), self.env)

    def kept(self, name: str) -> dict[str, str]:
        return {it["version"]: it["kept"] for it in self.versions(name)}

    def restore(self, name: str, version: object) -> subprocess.CompletedProcess[str]:
        return self.run("versions", self.url(name), "--restore", version)


class StoredFolder(Folder):
    def __init__(self, scratch: Path, bucket: Bucket) -> None:
        super().__init__(scratch)
        self.bucket, self.copies = bucket, itertools.count()
        self.env |= bucket.env

    def url(self, name: str) -> str:
        return f"s3://bucket/{name}"

    def now(self) -> Path:
        with self.bucket.lock:
            return self.bucket.download(self.path / str(next(self.copies)))

    def files(self) -> dict[str, bytes]:
        with self.bucket.lock:
            return {key: content for key, (content, _) in sorted(self.bucket.objects.items())}

    def write(self, name: str, content: bytes) -> None:
        with self.bucket.lock:
            self.bucket.put(name, content)

    def remove(self, name: str) -> None:
        with self.bucket.lock:
            del self.bucket.objects[name]

    def kill_at(self, is_fatal: Callable[[Request], object], *arguments: object) -> bool:
        """Kills a command at its first such request. The store carries out none of its requests from then on."""
        bucket, habit, struck, turn = self.bucket, self.bucket.meddle, threading.Event(), threading.Lock()
        key = f"doomed-{next(self.copies)}-"

        def meddle(request: Request) -> Answer | None:
            if key not in request.headers.get("Authorization", ""):
                return habit(request)
            with turn:
                if struck.is_set() or is_fatal(request):
                    struck.set()
                    return error(503, "SlowDown")
                return habit(request) or bucket.answer(request)

        bucket.meddle, env = meddle, os.environ | self.env | {"AWS_ACCESS_KEY_ID": key}
        with writers.started(jobs.command(*arguments), env=env, stdout=subprocess.DEVNULL) as writer:
            while writer.poll() is None and not struck.wait(0.005):
                pass
        assert struck.is_set() or writer.returncode == 0
        return struck.is_set()


def write_number(number: int, start: str = "") -> Callable[[Request], bool]:
    """Counts the requests that change a key which begins like this, from 0."""
    count = itertools.count()
    is_write = lambda it: it.command not in ("GET", "HEAD") and not {"uploads", "partNumber"} & it.query.keys()
    return lambda it: is_write(it) and it.key.startswith(start) and next(count) == number


def nights_shown(path: Path, nights: list[Night], is_cut_short: bool = False) -> list[str | None]:
    """For each kind of reader, the night whose map it gets, or None for an error. It must get no mixture."""
    has_withheld: list[bool] = []

    def texts_of(*attributes: Mapping[Any, Any]) -> list[str]:
        """After a writer was cut short, attributes may be withheld if they say so. Those that are left must be right."""
        has_withheld.append(any(WITHHELD in it for it in attributes))
        shown = lambda it: str({key: value for key, value in it.items() if key != WITHHELD})
        is_telling = lambda it: WITHHELD not in it or any(night.name in shown(it) for night in nights)
        return [shown(it) for it in attributes if is_telling(it)]

    def by_gdal() -> tuple[np.ndarray, list[str]]:
        with rasterio.open(path) as raster:
            texts = [] if path.suffix == ".zarr" else [raster.tags()["SEAMLINE_INPUT"], writers.first_category(path)]
            return raster.read(1), list(filter(None, texts))

    def by_xarray(consolidated: bool | None) -> tuple[np.ndarray, list[str]]:
        found = xarray.open_zarr(path, chunks=None, consolidated=consolidated)
        return found.labels.values, texts_of(found.attrs, found.labels.attrs)

    def by_zarr() -> tuple[np.ndarray, list[str]]:
        array = zarr.open_array(path / "labels", mode="r")
        return array[:], texts_of(array.attrs)

    def night_of(read: Callable[..., tuple[np.ndarray, list[str]]], *how: object) -> str | None:
        try:
            labels, texts = read(*how)
        except Exception:
            return None
        assert is_cut_short or not any(has_withheld), "attributes are withheld"
        [name] = [night.name for night in nights if np.array_equal(labels, night.labels)]
        assert all(name in text for text in texts), f"the labels of {name} come with {texts}"
        return name

    if path.suffix != ".zarr":
        return [night_of((lambda: (np.load(path), [])) if path.suffix == ".npy" else by_gdal)]
    return [night_of(by_gdal), night_of(by_zarr), *(night_of(by_xarray, it) for it in (None, False))]
