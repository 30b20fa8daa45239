"""A raster of many files is pinned once, only where the job reads it, and where it has no data it costs nothing."""

import collections
import re
import uuid

import numpy as np
import pytest
import xarray
import zarr

import jobs
import rasters
import stores
from bucket import Bucket, error
from writers import run, succeed

pytestmark = pytest.mark.filterwarnings("ignore")
BYTES = "--scores", "probabilities", "--max-rounds", 2
SIDE, CHUNK = 2304, 32


@pytest.fixture(scope="module")
def survey(tmp_path_factory):
    """72 x 72 chunks, of which those beyond row 1024 and left of column 2048 are absent. Gives its path and its map."""
    values = np.random.default_rng(1).integers(1, 128, (2, SIDE // 8, SIDE // 8), np.uint8).repeat(8, 1).repeat(8, 2)
    values[:, 1024:, :2048] = 0
    path = tmp_path_factory.mktemp("survey") / "a.zarr"
    zarr.create_array(path, data=values, chunks=(2, CHUNK, CHUNK), zarr_format=2, config={"write_empty_chunks": False})
    return path, jobs.label(rasters.write(path.with_name("twin.tif"), values, tiled=True), *BYTES).labels


@pytest.fixture
def bucket(survey, tmp_path):
    """It notes each request for the input, as its kind and its key or prefix. Hedges depend on timing, and are left out."""
    server = Bucket(tmp_path)
    server.upload(survey[0])
    server.page, server.asked = 200, collections.Counter()

    def note(request):
        name = request.query.get("prefix", request.key)
        if name.startswith("a.zarr") and not request.is_hedge:
            server.asked["LIST" if "list-type" in request.query else request.command, name] += 1

    server.meddle = note
    with stores.serving(server):
        yield server


def test_each_chunk_is_asked_for_once_and_an_absent_one_never(survey, bucket, tmp_path):
    succeed("label", "s3://bucket/a.zarr", *BYTES, "--threads", 2, "-o", tmp_path / "map.npy", env=bucket.env)
    assert (np.load(tmp_path / "map.npy") == survey[1]).all()
    chunks = {name: count for (kind, name), count in bucket.asked.items() if kind == "GET" and name[7].isdigit()}
    assert set(chunks) <= set(bucket.objects) and sum(chunks.values()) <= 1.1 * len(chunks)
    assert bucket.asked["LIST", "a.zarr/"] < 2 * len(bucket.objects) / bucket.page + 64
    assert {name for kind, name in bucket.asked if kind == "LIST"} == {
        "a.zarr/",
        *(f"a.zarr/0.{row}." for row in range(32, 72)),
    }


ENTRY = b"<Contents>.*?</Contents>"


def page_in_one_way(bucket: Bucket, habit: str) -> None:
    def meddle(request):
        if habit == "ignores start-after":
            request.query.pop("start-after", None)
        elif "continuation-token" in request.query:
            return error(403, "AccessDenied")
        if "list-type" in request.query:
            # The bucket sorts a page by its markup, and S3 by its keys.
            status, headers, page = bucket.answer(request)
            entries = iter(sorted(re.findall(ENTRY, page), key=lambda entry: entry.partition(b"</Key>")[0]))
            return status, headers, re.sub(ENTRY, lambda _: next(entries), page)

    bucket.meddle = meddle


@pytest.mark.parametrize("habit", ["fails with a token", "ignores start-after"])
def test_a_long_listing_needs_only_one_way_to_its_next_page(survey, bucket: Bucket, tmp_path, habit: str) -> None:
    page_in_one_way(bucket, habit)
    succeed("label", "s3://bucket/a.zarr", *BYTES, "--threads", 2, "-o", tmp_path / "map.npy", env=bucket.env)
    assert (np.load(tmp_path / "map.npy") == survey[1]).all()


@pytest.mark.parametrize("habit", ["fails with a token", "ignores start-after"])
def test_a_long_log_needs_only_one_way_to_its_next_page(bucket: Bucket, habit: str) -> None:
    page_in_one_way(bucket, habit)
    bucket.page = 4
    for seed in range(3):
        succeed("label", f"mosaic:8x8,seed={seed}", "--threads", 1, "-o", "s3://bucket/map.tif", env=bucket.env)
    assert sum("/map.tif/log/" in key for key in bucket.objects) == 9


def test_a_dry_run_foretells_a_request_for_each_chunk(bucket):
    process = run("label", "s3://bucket/a.zarr", *BYTES, "--dry-run", "--json", env=bucket.env)
    [estimate] = jobs.events_of(process.stdout)
    assert 0.8 < estimate["input_requests"] / len(bucket.objects) < 1.25 and estimate["core_hours"] > 0


@pytest.mark.parametrize("window", [(), ("--window", "1000,1200,100x100")], ids=["whole", "window"])
@pytest.mark.parametrize("change", ["appears", "goes", "is replaced"])
def test_a_change_in_a_store_ends_the_job(change, window, bucket):
    def make_change(_):
        key, content = "a.zarr/0.33.39" if change == "appears" else "a.zarr/0.31.39", bucket.objects["a.zarr/0.0.0"][0]
        bucket.objects.pop(key) if change == "goes" else bucket.put(key, content)

    bucket.once(lambda request: request.command == "PUT", make_change)
    process = run("label", "s3://bucket/a.zarr", *BYTES, *window, "-o", "s3://bucket/map.tif", env=bucket.env)
    assert process.returncode != 0 and "changed" in process.stderr and "map.tif" not in bucket.objects


def test_a_window_pins_only_its_surroundings(survey, bucket, tmp_path):
    window = "--window", "0,0,64x64"
    succeed("label", "s3://bucket/a.zarr", *BYTES, *window, "-o", tmp_path / "map.npy", env=bucket.env)
    assert (np.load(tmp_path / "map.npy") == jobs.label(survey[0].with_name("twin.tif"), *BYTES, *window).labels).all()
    assert {name for kind, name in bucket.asked if kind == "LIST"} == {f"a.zarr/0.{row}." for row in range(18)}


def test_a_window_of_a_vrt_needs_no_file_that_is_far_away(tmp_path):
    scores = rasters.speckled(1, 8, 16 * 100)[1]
    vrt = rasters.write_mosaic(tmp_path / "a.vrt", scores, [], range(16, 1600, 16))
    expected = jobs.label(vrt, *rasters.LOGITS, "--window", "0,0,8x40").labels
    (tmp_path / "parts/0 1584.tif").unlink()
    assert (jobs.label(vrt, *rasters.LOGITS, "--trust-input", "--window", "0,0,8x40").labels == expected).all()
    assert run("label", vrt, *rasters.LOGITS, "--dry-run").returncode == 2


def test_a_window_under_weights_pins_only_its_surroundings(bucket, tmp_path):
    truth, logits = rasters.speckled(1, 8, 8 * 1100)
    scene = rasters.write(tmp_path / "scene.tif", logits[:, :, :800])
    annotations = "--annotations", rasters.write(tmp_path / "truth.tif", truth[None, :, :800])
    succeed("learn", scene, *annotations, "--scores", "logits", "--max-rounds", 3, "-o", tmp_path / "weights.json")
    zarr.create_array(tmp_path / "w.zarr", data=logits, chunks=(5, 8, 8), zarr_format=2)
    bucket.upload(tmp_path / "w.zarr")
    listings, options = [], ("--weights", tmp_path / "weights.json", "--window", "0,4000,8x64", "--trust-input")
    bucket.meddle = lambda request: listings.extend([request.query.get("prefix")] * ("list-type" in request.query))
    succeed("label", "s3://bucket/w.zarr", *options, "-o", tmp_path / "map.npy", env=bucket.env)
    twin = rasters.write(tmp_path / "twin.tif", logits)
    assert (np.load(tmp_path / "map.npy") == jobs.label(twin, *options).labels).all() and "w.zarr/" not in listings


def test_the_sidecars_of_many_files_are_found_by_one_listing(bucket, tmp_path):
    rasters.write_mosaic(tmp_path / "a.vrt", rasters.speckled(1, 8, 16 * 40)[1], [], range(16, 640, 16))
    names = "".join(f'<PAMRasterBand band="{band}"><Scale>2</Scale></PAMRasterBand>' for band in range(1, 6))
    (tmp_path / "parts/0 320.tif.aux.xml").write_text(f"<PAMDataset>{names}</PAMDataset>")
    bucket.upload(tmp_path / "parts")
    keys = []
    bucket.meddle = lambda request: keys.extend([request.key] * (not request.is_hedge))
    assert (
        "scale differ" in run("label", "s3://bucket/parts/*.tif", *rasters.LOGITS, "--dry-run", env=bucket.env).stderr
    )
    assert [key for key in keys if key and not key.endswith(".tif")] == ["parts/0 320.tif.aux.xml"]


@pytest.mark.parametrize("index_location", ["start", "end"])
def test_the_index_of_a_shard_is_read_once_and_must_be_sound(index_location, bucket, tmp_path):
    values = np.random.default_rng(2).integers(1, 128, (2, 1024, 1000), np.uint8)
    shards = {"shape": (2, 1024, 1024), "index_location": index_location}
    zarr.create_array(tmp_path / "s.zarr", data=values, chunks=(2, 256, 256), shards=shards)
    bucket.upload(tmp_path / "s.zarr")
    keys, command = [], ("label", "s3://bucket/s.zarr", *BYTES, "--trust-input", "-o", tmp_path / "map.npy")
    bucket.meddle = lambda request: keys.extend([request.key] * (not request.is_hedge))
    succeed(*command, env=bucket.env)
    assert (
        np.load(tmp_path / "map.npy")
        == jobs.label(rasters.write(tmp_path / "s.tif", values), *BYTES, "--trust-input").labels
    ).all()
    assert keys.count("s.zarr/c/0/0/0") <= 16 + 2
    shard = bytearray(bucket.objects["s.zarr/c/0/0/0"][0])
    shard[16 if index_location == "start" else -20] ^= 1
    bucket.put("s.zarr/c/0/0/0", shard)
    assert "index of this shard is damaged" in run(*command, env=bucket.env).stderr


@pytest.mark.parametrize("name, files", [("map.zarr", 13), ("map.vrt", 5)])
def test_empty_areas_are_left_out_of_a_map_and_read_as_no_data(name, files, survey, tmp_path):
    out, confidence = tmp_path / name, tmp_path / name.replace("map", "sure")
    succeed("label", survey[0], *BYTES, "-o", out, "--confidence", confidence)
    assert len([*tmp_path.glob("map.zarr/labels/[0-9]*"), *tmp_path.glob("map.vrt.pieces/*/*")]) == files
    assert (rasters.read(out) == survey[1]).all() and (np.isnan(rasters.read(confidence)) == (survey[1] == 255)).all()
    if name == "map.zarr":
        assert (xarray.open_zarr(out, chunks=None).labels.fillna(255).values == survey[1]).all()


def test_a_store_that_ignores_the_conditions_of_copies_still_moves_the_chunks_itself(real_s3, tmp_path):
    out, reads = f"{real_s3.url}/{uuid.uuid4().hex}/map.zarr", []
    note = lambda method, path: (
        reads.append(path) if method == "GET" and "/labels/0" in path.partition("?")[0] else None
    )
    with stores.serving(stores.Proxy(real_s3.port, note)) as port:
        for seed in (1, 2):
            succeed("label", f"mosaic:600x16384,seed={seed}", "--max-rounds", 1, "-o", out, env=real_s3.env(port))
    [found] = real_s3.download(tmp_path).glob("*/map.zarr")
    assert not reads and (rasters.read(found) == jobs.label("mosaic:600x16384,seed=2", "--max-rounds", 1).labels).all()
