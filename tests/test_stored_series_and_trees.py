"""The series, the wide maps and the censuses of 0.6.0 and later releases still open. tests/corpus has them."""

import json
import shutil
from pathlib import Path

import pytest

import corpus
import jobs
import rasters

pytestmark = pytest.mark.parametrize("release", corpus.having("series"))
each_ending = pytest.mark.parametrize("ending", ["tif", "vrt", "zarr"])


@pytest.fixture
def unpack(release, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return lambda part: corpus.unpack(release, part, tmp_path)


def is_pinned(map_name, pins_name):
    labels, pins = (rasters.read(name).squeeze() for name in (map_name, pins_name))
    return (labels == pins)[pins != 255].all()


@each_ending
def test_an_old_series_goes_back_to_a_kept_version(unpack, ending):
    old = unpack("series")[ending]
    digests = lambda: [corpus.digest_of_file(Path(name)) for name in old["names"]]
    assert digests() == old["runs"][1]["digests"]
    jobs.succeed("versions", old["names"][0], "--restore", 1)
    assert digests() == old["runs"][0]["digests"] != old["runs"][1]["digests"]


@each_ending
def test_an_old_series_takes_a_further_correction(unpack, ending):
    expected = unpack("series")
    old = expected[ending]
    command = *expected["command"].split(), "--update", "--pins", "2024=series/both.tif", *old["outputs"].split()
    done = jobs.events_of(jobs.succeed(*command, "--json"))[-1]
    assert done["update"]["parent"] == 2
    assert is_pinned(old["names"][2], "series/both.tif")


@each_ending
def test_an_old_map_with_a_tree_of_proofs_is_updated_and_goes_back(unpack, ending):
    expected, out = unpack("trees"), f"trees/map.{ending}"
    first, second = expected[out]
    kept = shutil.copytree("trees", "copy") + f"/map.{ending}"
    jobs.succeed("versions", kept, "--restore", 1)
    assert corpus.digest_of_file(Path(kept)) == first["digest"] != second["digest"]

    before = rasters.read(out).squeeze()
    command = *expected["command"].split(), "--update", "--pins", "trees/both.tif", "-o", out, "--json"
    update = jobs.events_of(jobs.succeed(*command))[-1]["update"]
    assert (update["parent"], update["parent_digest"], update["changed_tiles"]) == (2, second["report"]["digest"], 1)
    assert is_pinned(out, "trees/both.tif")
    assert update["changed_pixels"] == (rasters.read(out).squeeze() != before).sum() < 1000


def test_learning_from_weights_with_an_old_census_misses_no_corrected_annotation(unpack):
    """So many have been corrected that it starts afresh, whether or not it can read that census."""
    unpack("inputs")
    command = unpack("census")["command"].split()
    jobs.succeed(*command, "--weights", "census/weights.json", "-o", "next.json")
    jobs.succeed(*command, "-o", "fresh.json")
    names = "census/weights.json", "next.json", "fresh.json"
    old, new, fresh = (json.loads(Path(name).read_text())["made_from"]["weights_digest"] for name in names)
    assert old != new == fresh
