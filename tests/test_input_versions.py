"""An input that has changed never gets the old answer, even if its size and its time do not show the change."""

import tempfile
from pathlib import Path

import numpy as np
import pytest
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
