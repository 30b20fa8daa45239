"""tools/store.py, the yardstick of reading: its layouts are real files, and it behaves as a busy S3 does."""

import contextlib
import http.client
import json
import sys
import time
import zlib
from pathlib import Path

import numpy as np
import pytest
import rasterio
import zarr
import zstandard

import jobs
import stores
import watershed
from archives.survey import LAYOUTS, Survey
from bucket import Bucket

pytestmark = pytest.mark.skipif(sys.version_info < (3, 11), reason="zarr 3 needs Python 3.11")

HEIGHT, WIDTH, SEED = 1400, 1700, 3


def make_sheets(folder, classes, *sizes):
    """A pool that needs no network. Every piece differs, has a hole, and shows a shift by one pixel."""
    y, x = np.mgrid[:512, :512]
    used = {piece for size in sizes for row in watershed.layout(SEED, *size) for piece in row} - {watershed.ABSENT}
    for piece in used:
        has_data = (y + piece > 140) | (x > 330)
        best = ((y + piece) // 90 + x // 110) % classes
        scores = np.uint8(np.arange(classes)[:, None, None] == best) * np.uint8(200 + (x + 2 * y) % 7)
        scores[piece % classes] += np.uint8(20 + y % 3)
        arrays = {"probabilities": scores, "image": np.array([1 + best * 9, 1 + (x + y) % 5, 1 + piece + 0 * x])}
        for name, values in arrays.items():
            content = zstandard.compress((values.astype(np.uint8) * has_data).tobytes())
            watershed.write(watershed.piece_path(folder / "sheets", name, piece), content)
        watershed.write(watershed.piece_path(folder / "sheets", "mask", piece), zlib.compress(has_data.tobytes()))
    (folder / "sheets/pool.json").write_text(json.dumps({"classes": classes, "seed": SEED}))
    return folder / "sheets"


def expected(sheets, name, bands, height, width):
    def chunk(piece):
        if piece == watershed.ABSENT:
            return np.zeros((bands, 512, 512), np.uint8)
        content = zstandard.decompress(watershed.piece_path(sheets, name, piece).read_bytes())
        return np.frombuffer(content, np.uint8).reshape(bands, 512, 512)

    return np.block([list(map(chunk, row)) for row in watershed.layout(SEED, height, width)])[:, :height, :width]


def read(folder, name):
    if (folder / f"{name}.zarr").exists():
        found = zarr.open(folder / f"{name}.zarr", mode="r")
        return (found[name] if isinstance(found, zarr.Group) else found)[:]
    with rasterio.open(next(folder.glob(f"{name}.*"))) as file:
        assert file.crs == "EPSG:5070"
        return file.read()


@pytest.fixture(scope="module")
def sheets(tmp_path_factory):
    return make_sheets(tmp_path_factory.mktemp("pool"), 5, (HEIGHT, WIDTH))


@contextlib.contextmanager
def serving(sheets, *options):
    port = stores.free_port()
    command = [
        sys.executable,
        jobs.ROOT / "tools/store.py",
        sheets.parent,
        f"--size={HEIGHT}x{WIDTH}",
        f"--port={port}",
    ]
    with stores.emulator([*command, "--latency-ms=0", "--slow-share=0", *options], port):
        yield port


def ask(port, method, path, body=None):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        connection.request(method, path, body)
        response = connection.getresponse()
        return response.status, response.read()


def stats(port):
    return json.loads(ask(port, "GET", "/stats")[1])


@pytest.mark.parametrize("layout", LAYOUTS)
def test_gdal_and_zarr_read_the_surveys_values(sheets, layout, tmp_path):
    survey = Survey(sheets, HEIGHT, WIDTH, layout, file_blocks=2)
    survey.save(tmp_path)
    assert list(survey) == sorted(set(survey))
    assert all((tmp_path / key).stat().st_size == len(survey.find(key)[0]) for key in survey)
    blocks = [key for key in survey if key.endswith(".tif") or key[-1].isdigit() and Path(key).parent.name not in "xy"]
    assert sum((tmp_path / key).stat().st_size for key in blocks) == survey.stored_bytes

    scores = expected(sheets, "probabilities", 5, HEIGHT, WIDTH)
    if layout.endswith("16"):
        scores = np.rint(scores / 255 * 10_000).clip(1) * scores.any(0)
    assert np.array_equal(read(tmp_path, "probabilities"), scores)
    assert np.array_equal(read(tmp_path, "image"), expected(sheets, "image", 3, HEIGHT, WIDTH))
    for path in tmp_path.glob("*/*.tif"):
        with rasterio.open(path) as file:
            assert file.tags(ns="IMAGE_STRUCTURE")["LAYOUT"] == "COG"


@pytest.mark.parametrize("layout", ["offgrid", "strips"])
@pytest.mark.parametrize("size", [(700, 90), (530, 900)])
def test_many_classes_and_narrow_frames_keep_their_values(layout, size, tmp_path):
    sheets = make_sheets(tmp_path, 17, size)
    Survey(sheets, *size, layout, file_blocks=1).save(tmp_path / "saved")
    scores = expected(sheets, "probabilities", 17, *size)
    assert scores.any() and np.array_equal(read(tmp_path / "saved", "probabilities"), scores)


def test_gdal_reads_a_file_of_over_four_gigabytes_from_the_store(tmp_path):
    size = 31_000, 29_000
    sheets = make_sheets(tmp_path, 5, size)
    row, column, piece = max(
        (row, column, piece)
        for row, line in enumerate(watershed.layout(SEED, *size)[:-1])
        for column, piece in enumerate(line[:-1])
        if piece != watershed.ABSENT
    )
    with serving(sheets, "--layout=strips", "--size={}x{}".format(*size)) as port:
        with rasterio.open(f"/vsicurl/http://127.0.0.1:{port}/survey/probabilities.tif") as file:
            found = file.read(window=((512 * row, 512 * row + 8), (512 * column, 512 * column + 512)))
        assert stats(port)["stored_bytes"] > 5 * size[0] * size[1] > 1 << 32
    content = zstandard.decompress(watershed.piece_path(sheets, "probabilities", piece).read_bytes())
    assert np.array_equal(found, np.frombuffer(content, np.uint8).reshape(5, 512, 512)[:, :8])


@pytest.mark.parametrize(
    "layouts", [("watershed", "predict", "shards", "cogs", "stack", "offgrid", "strips"), ("zarr16", "lzw16")]
)
def test_layouts_with_the_same_values_give_the_same_answer(sheets, layouts):
    answers = []
    for layout in layouts:
        with serving(sheets, f"--layout={layout}", "--file-blocks=2") as port:
            about = json.loads(ask(port, "GET", "/survey/about.json")[1])
            keys = {"AWS_ACCESS_KEY_ID": "any", "AWS_SECRET_ACCESS_KEY": "any"}
            env = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}"} | keys
            job = jobs.label(*about["arguments"], "--max-rounds", 1, "--threads", 2, env=env)
        assert (job.labels < 5).sum() == about["pixels_with_data"] > 0
        answers.append((job.done["digest"], job.labels.tobytes()))
    assert [layout for layout, answer in zip(layouts, answers) if answer != answers[0]] == []


def test_an_outage_refuses_every_bucket_in_every_process_and_all_is_counted(sheets, tmp_path):
    with stores.serving(Bucket(tmp_path)) as upstream:
        with serving(sheets, "--processes=3", f"--forward=http://127.0.0.1:{upstream}") as port:
            requests = [("GET", "/survey/legend.json"), ("PUT", "/bucket/a", b"abc"), ("GET", "/survey?list-type=2")]
            assert ask(port, "POST", "/outage?seconds=soon")[0] == 400
            ask(port, "POST", "/outage?seconds=600")
            assert {ask(port, *request)[0] for request in 5 * requests} == {503}
            ask(port, "POST", "/outage?seconds=0")
            assert {ask(port, *request)[0] for request in 5 * requests} == {200}
            legend, counts = ask(port, *requests[0])[1], stats(port)
    wanted = {"reads": 11, "writes": 10, "listings": 10, "refusals": 15, "bytes_written": 15}
    assert counts.items() >= (wanted | {"bytes_served": 6 * len(legend)}).items()


def test_reads_and_writes_have_their_own_limits(sheets):
    with serving(sheets, "--write-rate=0") as port:
        status, body = ask(port, "PUT", "/survey/a", b"abc")
        assert (status, ask(port, "GET", "/survey/legend.json")[0]) == (503, 200) and b"SlowDown" in body
    with serving(sheets, "--rate=0") as port:
        assert (ask(port, "PUT", "/survey/a", b"abc")[0], ask(port, "GET", "/survey/legend.json")[0]) == (403, 503)


def test_a_slow_request_is_answered_late(sheets):
    with serving(sheets, "--slow-share=1") as port:
        asked = time.monotonic()
        assert ask(port, "GET", "/survey/legend.json")[0] == 200
        assert time.monotonic() - asked >= 2 and stats(port)["slow"] == 1
