"""A Zarr of very many files is pinned by a sum for each strip of them, and no change gets past that."""

import collections
import shutil
from pathlib import Path

import numpy as np
import pytest
import zarr

import stores
from bucket import Bucket
from writers import run, succeed

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("in_a_new_folder")]

STRIPS = {"SEAMLINE_SINGLY_PINNED_FILES": "10"}
OPTIONS = "--scores", "probabilities", "--tile", 64, "--max-rounds", 2, "--threads", 2, "--trust-input"
LINES, LENGTH, CHUNK = 3, 2100, 8

# The names of the axes, the bands in a chunk, and Zarr's format.
LAYOUTS = {
    "rows": (["band", "y", "x"], 2, 2),
    "layers": (["band", "y", "x"], 1, 3),
    "columns": (["x", "y", "band"], 1, 3),
}


def write_survey(layout):
    """Three lines of 2,100 chunks, which are two parts of a manifest. Most chunks are absent, and so is a whole strip."""
    names, bands, zarr_format = LAYOUTS[layout]
    random = np.random.default_rng(1)
    is_there = random.random((LINES, LENGTH)) < 0.04
    is_there[:, 1024:1536] = False
    is_there[1, [600, 2090]], is_there[1, 601] = True, False
    values = (random.integers(1, 128, (2, LINES, LENGTH), np.uint8) * is_there).repeat(CHUNK, 1).repeat(CHUNK, 2)
    is_by_rows = layout != "columns"
    array = zarr.create_array(
        "a.zarr",
        data=values if is_by_rows else values.transpose(1, 2, 0),
        chunks=(bands, CHUNK, CHUNK) if is_by_rows else (CHUNK, CHUNK, bands),
        zarr_format=zarr_format,
        dimension_names=names if zarr_format == 3 else None,
        config={"write_empty_chunks": False},
    )
    return (
        array,
        lambda place: "a.zarr/" + array.metadata.encode_chunk_key((0, 1, place) if is_by_rows else (1, place, 0)),
    )


@pytest.fixture
def bucket(tmp_path):
    server = Bucket(tmp_path)
    server.page = 40
    with stores.serving(server):
        yield server


def label(model, *words, env):
    succeed("label", model, *OPTIONS, *words, "-o", "map.npy", "--overwrite", env=env)
    return np.load("map.npy")


@pytest.mark.parametrize("layout", LAYOUTS)
def test_strips_give_the_map_of_single_stamps_and_ask_for_no_absent_chunk(layout, bucket):
    write_survey(layout)
    bucket.upload(Path("a.zarr").absolute())
    asked = collections.Counter()
    bucket.meddle = lambda request: asked.update([request.key] * (request.command == "GET"))
    window = "--window", "4000,0,5000x24" if layout == "columns" else "0,4000,24x5000"
    for words in [(), window]:
        expected = label("a.zarr", *words, env={})
        assert (label("a.zarr", *words, env=STRIPS) == expected).all()
        assert (label("s3://bucket/a.zarr", *words, env=bucket.env) == expected).all()
        asked.clear()
        assert (label("s3://bucket/a.zarr", *words, env=bucket.env | STRIPS) == expected).all()
        assert words or {key for key in asked if key and key[-1].isdigit()} <= set(bucket.objects)


@pytest.mark.parametrize("layout", ["rows", "columns"])
@pytest.mark.parametrize("where", ["disk", "bucket"])
@pytest.mark.parametrize("change, place", [("appears", 601), ("appears", 1300), ("goes", 600), ("is replaced", 2090)])
def test_a_change_after_the_submission_ends_the_job(change, place, where, layout, bucket):
    def make_change(_):
        if change == "goes":
            bucket.objects.pop(key(place))
            Path(key(place)).unlink()
        else:
            bucket.put(key(place), Path(key(600)).read_bytes())
            shutil.copy(key(600), Path(key(place)).parent.mkdir(exist_ok=True) or key(place))

    _, key = write_survey(layout)
    bucket.upload(Path("a.zarr").absolute())
    bucket.once(lambda request: request.command == "PUT", make_change)
    model = "a.zarr" if where == "disk" else "s3://bucket/a.zarr"
    process = run("label", model, *OPTIONS, "-o", "s3://bucket/map.tif", env=bucket.env | STRIPS)
    assert process.returncode != 0 and "changed" in process.stderr and "map.tif" not in bucket.objects


def test_an_update_reads_only_the_strips_that_differ(bucket):
    array, key = write_survey("rows")
    bucket.upload(Path("a.zarr").absolute())
    label("s3://bucket/a.zarr", env=bucket.env | STRIPS)
    array[:, 8:16, 2090 * CHUNK : 2091 * CHUNK] = np.array([255, 0])[:, None, None]
    array[:, 8:16, 2091 * CHUNK : 2092 * CHUNK] = np.array([0, 255])[:, None, None]
    for place in (2090, 2091):
        bucket.put(key(place), Path(key(place)).read_bytes())
    asked = []
    bucket.meddle = lambda request: asked.append(request.key)
    labels = label("s3://bucket/a.zarr", "--update", env=bucket.env | STRIPS)
    assert (labels[8:16, 2090 * CHUNK : 2092 * CHUNK] == np.arange(2).repeat(CHUNK)).all()
    far = [key for key in set(asked) if key and key[-1].isdigit() and int(key.rpartition(".")[2]) < 1024]
    assert len(far) < sum(key[-1].isdigit() for key in bucket.objects) / 4


def test_a_job_is_repeated_only_on_the_same_strips():
    _, key = write_survey("rows")
    for _ in range(2):
        label("a.zarr", "--state", "state", env=STRIPS)
    Path(key(600)).unlink()
    assert "changed" in run("label", "a.zarr", *OPTIONS, "--state", "state", "-o", "map.npy", env=STRIPS).stderr
