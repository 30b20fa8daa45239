"""What a failed run of 0.5.0 has left of a map and its confidence: an intent to commit the map, or an undo."""

import shutil

import pytest
import rasterio

import corpus
import jobs

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def left(store, tmp_path):
    corpus.unpack("0.5.0", "interrupted", tmp_path)
    for folder in (tmp_path / "interrupted/bucket").iterdir():
        store.bucket.upload(folder)
    return tmp_path / "interrupted"


def inputs_of(*paths):
    tags = []
    for path in paths:
        with rasterio.open(path) as raster:
            tags.append(raster.tags()["SEAMLINE_INPUT"])
    return [int(tag.partition("seed=")[2][0]) for tag in tags]


@pytest.mark.parametrize("case", ["confidence-committed", "confidence-installed", "confidence-undone"])
def test_the_outputs_are_listed_updated_and_restored(store, left, case):
    names = out, sure = f"{case}/map.tif", f"{case}/sure.tif"
    shown = lambda: inputs_of(*(store.now() / name for name in names))
    assert any(file.startswith(case) and file.endswith("intent.json") for file in store.files()) != ("undone" in case)
    assert store.kept(out) == {"1": "current"} and "1" in store.kept(sure)
    to = "-o", store.url(out), "--confidence", store.url(sure)
    jobs.output_of(store.run("label", "mosaic:20x20,seed=3", "--update", *to))
    assert shown() == [3, 3]
    for name in names:
        jobs.output_of(store.restore(name, 1))
    assert shown() == [1, 1]
    assert not any(file.startswith(case) and "/drafts/" in file for file in store.files())


@pytest.mark.parametrize("stage", ["ended", "unrecorded", "not begun"])
def test_a_first_confidence_that_was_being_undone_on_a_disk_is_replaced(store, left, stage):
    own = left / ".seamline/sure.tif"
    if stage != "ended":
        max(own.glob("log/*")).unlink()
    if stage == "not begun":
        shutil.move(*own.glob("kept/1-*/sure.tif"), left)
    out = "first-confidence-undone/map.tif"
    to = "-o", store.url(out), "--confidence", left / "sure.tif"
    jobs.output_of(store.run("label", "mosaic:20x20,seed=3", "--update", *to))
    assert inputs_of(store.now() / out, left / "sure.tif") == [3, 3]
