"""An input that has changed never gets the old answer, even if its size and its time do not show the change."""

import http.server
import os
import re
import shutil
import tempfile
import threading
from pathlib import Path

import numpy as np
import pytest
import rasterio
import zarr

import jobs
import rasters

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

SIDE = 512


def mapped_array(folder):
    np.save(folder / "right.npy", np.ones((SIDE, SIDE - 1), np.int16))
    np.save(folder / "down.npy", np.ones((SIDE - 1, SIDE), np.int16))
    return [folder], np.lib.format.open_memmap(folder / "scores.npy", "w+", np.int16, (SIDE, SIDE, 2))


def mapped_tiff(folder):
    path = rasters.write(folder / "scores.tif", np.full((2, SIDE, SIDE), 0x4141, np.int16), interleave="pixel")
    start = Path(path).read_bytes().index(b"A" * 4 * SIDE * SIDE)
    return [path, "--scores", "logits"], np.memmap(path, np.int16, "r+", start, (SIDE, SIDE, 2))


def mapped_chunk(folder):
    shape = 2, SIDE, SIDE
    zarr.create_array(folder / "scores.zarr", shape=shape, chunks=shape, dtype="int16", compressors=None)[:] = 1
    chunk = np.memmap(folder / "scores.zarr/c/0/0/0", np.int16, "r+", 0, shape)
    return [folder / "scores.zarr", "--scores", "logits"], chunk.transpose(1, 2, 0)


@pytest.mark.parametrize(
    "write, parent",
    [
        (mapped_array, "."),
        (mapped_tiff, "."),
        (mapped_chunk, "."),
        (mapped_array, "/dev/shm"),
        (mapped_tiff, "/dev/shm"),
        (mapped_chunk, "/dev/shm"),
    ],
)
def test_an_edit_through_a_memory_map_is_noticed(write, parent):
    with tempfile.TemporaryDirectory(dir=parent) as folder:
        model, scores = write(Path(folder))
        scores[:] = [100, 0]
        command = ("label", *model, "--threads", 1, "-o")
        jobs.succeed(*command, "map.npy", "--state", "state")
        scores[110:130, 100:200, 1] = 900
        again = jobs.run(*command, "again.npy", "--state", "state")
        assert again.returncode == 2 and "changed" in again.stderr
        jobs.succeed(*command, "map.npy", "--update")
    assert np.load("map.npy").sum() == 2000


class PlainServer(http.server.BaseHTTPRequestHandler):
    """Serves the working folder, with no ETag. Its server says whether it has ranges and dates."""

    def do_GET(self):
        path, wanted = Path(self.path[1:]), re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        if not path.is_file():
            return self.send_error(404)
        size, is_part = path.stat().st_size, wanted and self.server.has_ranges
        first, last = (int(wanted[1]), min(int(wanted[2]), size - 1)) if is_part else (0, size - 1)
        self.send_response(206 if is_part else 200)
        if is_part:
            self.send_header("Content-Range", f"bytes {first}-{last}/{size}")
        if self.server.has_dates:
            self.send_header("Last-Modified", self.date_time_string(path.stat().st_mtime))
        self.send_header("Content-Length", last + 1 - first)
        self.end_headers()
        with path.open("rb") as file:
            file.seek(first)
            return self.command == "GET" and self.wfile.write(file.read(last + 1 - first))

    def do_HEAD(self):
        self.do_GET()

    def log_message(self, *_):
        pass


@pytest.fixture
def server(monkeypatch):
    monkeypatch.setattr(http.server.ThreadingHTTPServer, "request_queue_size", 128)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), PlainServer) as made:
        made.has_ranges, made.has_dates, made.url = True, False, f"http://127.0.0.1:{made.server_port}"
        threading.Thread(target=made.serve_forever, daemon=True).start()
        yield made
        made.shutdown()


def write_uncompressed(name, seed, side):
    """Only its last rows depend on the seed."""
    logits = rasters.speckled(0, side, side)[1]
    logits[seed, -10:] = 20
    if name.endswith(".tif"):
        rasters.write(name, logits)
    else:
        zarr.create_array(name, data=logits, chunks=(5, 64, side), compressors=None, overwrite=True)


@pytest.mark.parametrize("name, side", [("small.tif", 32), ("large.tif", 256)])
@pytest.mark.parametrize("has_ranges, has_dates", [(True, False), (False, False), (True, True)])
def test_a_file_that_is_replaced_on_a_server_without_etags_is_noticed(server, name, side, has_ranges, has_dates):
    server.has_ranges, server.has_dates = has_ranges, has_dates
    command = ("label", f"{server.url}/{name}", *rasters.LOGITS, "--threads", 1, "-o")
    write_uncompressed(name, 1, side)
    jobs.succeed(*command, "map.npy", "--state", "state")
    jobs.succeed(*command, "again.npy", "--state", "state")
    write_uncompressed(name, 2, side)
    assert "changed" in rasters.refusal(*command, "again.npy", "--state", "state")
    jobs.succeed(*command, "map.npy", "--update")
    assert (np.load("map.npy")[-10:] == 2).all()


def test_a_huge_file_without_any_version_is_refused(server):
    write_uncompressed("scores.tif", 1, 32)
    with Path("scores.tif").open("ab") as file:
        file.truncate(2 << 30)
    assert "neither ETag nor" in rasters.refusal("label", f"{server.url}/scores.tif", *rasters.LOGITS, "-o", "map.npy")


def test_a_zarr_is_read_only_from_a_server_that_names_versions(server):
    write_uncompressed("scores.zarr", 1, 128)
    command = ("label", f"{server.url}/scores.zarr", *rasters.LOGITS, "--threads", 1, "-o", "map.npy")
    assert "neither ETag nor" in rasters.refusal(*command)
    server.has_dates = True
    jobs.succeed(*command)


def mapped_piece(folder):
    for name, left in [("edited", 0), ("other", SIDE)]:
        where = {"crs": "EPSG:32633", "transform": rasterio.Affine(1, 0, 500000 + left, 0, -1, 4100000)}
        values = np.full((2, SIDE, SIDE), 0x4141, np.int16)
        values[1] -= left
        with rasterio.open(folder / f"{name}.tif", "w", "GTiff", SIDE, SIDE, 2, dtype="int16", **where) as file:
            file.write(values)
    start = (folder / "edited.tif").read_bytes().index(b"A" * 4 * SIDE * SIDE)
    scores = np.memmap(folder / "edited.tif", np.int16, "r+", start, (SIDE, SIDE, 2))
    return [folder / "*.tif", "--scores", "logits"], scores


@pytest.fixture(params=[mapped_array, mapped_tiff, mapped_piece, mapped_chunk])
def solved(request):
    """The command of a map that was made under `--state`, and its scores."""
    (folder := Path("model")).mkdir()
    model, scores = request.param(folder)
    scores[:] = [100, 0]
    put_times_back()
    command = "label", *model, "--threads", 1, "-o", "map.npy"
    jobs.succeed(*command, "--state", "state")
    return command, scores


def put_times_back():
    for path in Path("model").rglob("*"):
        os.utime(path, (10**9, 10**9))


def test_an_edit_is_noticed_though_the_time_of_its_file_is_put_back(solved):
    command, scores = solved
    scores[110:130, 100:200, 1] = 900
    put_times_back()
    repeat = jobs.run(*command, "--state", "state")
    assert repeat.returncode == 2 and "changed" in repeat.stderr
    jobs.succeed(*command, "--update")
    assert np.load("map.npy").sum() == 2000


def test_a_chmod_a_hard_link_or_a_copy_with_the_same_bytes_is_no_change(solved):
    command, _ = solved
    shutil.copytree("model", "links", copy_function=os.link)
    for path in Path("model").rglob("*"):
        path.chmod(0o700)
    jobs.succeed(*command, "--state", "state")
    Path("model").rename("original")
    shutil.copytree("original", "model")
    jobs.succeed(*command, "--state", "state")
    update = jobs.events_of(jobs.succeed(*command, "--update", "--json"))[-1]["update"]
    assert (update["changed_tiles"], update["woken_tiles"]) == (0, 0)
