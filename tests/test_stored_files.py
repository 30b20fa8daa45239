"""The weights and maps of earlier releases still open. tests/corpus has them."""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest
import rasterio

import corpus
import jobs

every_release = pytest.mark.parametrize("release", corpus.RELEASES)
ENDINGS = ["tif", "vrt", "zarr"]


@pytest.fixture
def unpack(release, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    corpus.unpack(release, "inputs", tmp_path)
    return lambda part: corpus.unpack(release, part, tmp_path)


def read(path):
    with rasterio.open(path) as raster:
        return raster.read()


@pytest.mark.parametrize("kind", ["grid", "penalty", "graph"])
@every_release
def test_old_weights_make_the_model_that_they_made_then(unpack, kind):
    """A later solver may end elsewhere within the tolerance, and marginals are approximate."""
    expected = unpack("weights")
    for goal in ("label", "marginals"):
        jobs.succeed(*expected[f"{kind}-{goal}.npy"]["command"].split(), "-o", f"{goal}.npy")
    assert (np.load("label.npy") == np.load(f"weights/{kind}-label.npy")).mean() > 0.995
    errors = np.abs(np.load("marginals.npy") - np.load(f"weights/{kind}-marginals.npy"))
    assert errors.mean() < 0.001 and errors.max() < 0.05


@pytest.mark.parametrize("kind", ["grid", "penalty", "graph"])
@every_release
def test_learning_takes_old_weights_to_start_from(unpack, kind):
    expected = unpack("weights")
    jobs.succeed(*expected[f"{kind}.json"]["command"].split(), "--weights", f"weights/{kind}.json", "-o", "new.json")
    Path("new.json").replace(f"weights/{kind}.json")
    jobs.succeed(*expected[f"{kind}-label.npy"]["command"].split(), "-o", "label.npy")
    assert (np.load("label.npy") == np.load(f"weights/{kind}-label.npy")).mean() > 0.9


@pytest.mark.parametrize("ending", [*ENDINGS, "npy"])
@every_release
def test_an_old_map_is_scored_as_it_was_then(unpack, ending):
    expected = unpack("maps")[f"label.{ending}"]
    assert corpus.digest_of_file(Path(f"maps/label.{ending}")) == expected["digest"]
    found = json.loads(jobs.succeed("evaluate", f"maps/label.{ending}", "inputs/annotations.tif", "--json"))
    for measure in ("accuracy", "mean_iou", "boundary_f"):
        assert found[measure] == pytest.approx(expected["evaluation"][measure], abs=1e-12)


@pytest.mark.parametrize("ending", ENDINGS)
@every_release
def test_old_maps_serve_as_pins_and_as_probabilities(unpack, ending):
    command = unpack("maps")[f"label.{ending}"]["command"].split()
    jobs.succeed(*command, "--smoothing", 0, "--pins", f"maps/label.{ending}", "-o", "pinned.npy")
    assert np.array_equal(np.load("pinned.npy"), np.load("maps/label.npy"))
    jobs.succeed("label", f"maps/marginals.{ending}", "--scores", "probabilities", "--smoothing", 0, "-o", "best.npy")
    marginals = read(f"maps/marginals.{ending}")
    chosen = np.take_along_axis(marginals, np.load("best.npy")[None], 0)[0]
    assert (chosen >= 0.99 * marginals.max(0)).all()


@pytest.mark.parametrize("goal", ["label", "marginals"])
@pytest.mark.parametrize("ending", ENDINGS)
@every_release
def test_the_command_that_wrote_an_old_map_replaces_it(unpack, goal, ending):
    expected = unpack("maps")
    names = f"{goal}.{ending}", f"{goal}-confidence.{ending}"
    Path("fresh").mkdir()
    for folder in ("maps", "fresh"):
        outputs = "-o", f"{folder}/{names[0]}", "--confidence", f"{folder}/{names[1]}"
        jobs.succeed(*expected[names[0]]["command"].split(), "--smoothing", 0.25, *outputs)
    for name in names:
        replaced, fresh = (corpus.digest_of_file(Path(folder, name)) for folder in ("maps", "fresh"))
        assert expected[name]["digest"] != replaced == fresh


@pytest.mark.parametrize("ending", [*ENDINGS, "npy"])
@pytest.mark.parametrize("release", corpus.having("updates"))
def test_an_old_map_is_updated_from_its_proof_and_goes_back_to_a_kept_version(unpack, ending):
    expected, out = unpack("updates"), f"updates/map.{ending}"
    first, second = expected[out]
    kept = shutil.copytree("updates", "copy") + f"/map.{ending}"
    jobs.succeed("versions", kept, "--restore", 1)
    assert corpus.digest_of_file(Path(kept)) == first["digest"] != second["digest"]

    command = *expected["command"].split(), "--update", "--pins", "updates/both.tif", "-o", out, "--json"
    update = jobs.events_of(jobs.succeed(*command))[-1]["update"]
    assert (update["parent"], update["parent_digest"]) == (2, second["report"]["digest"])
    assert (update["changed_tiles"], update["undone_tiles"]) == (1, 0) and update["changed_pixels"] >= 60


@pytest.mark.parametrize("ending", [*ENDINGS, "npy"])
@pytest.mark.parametrize("release", corpus.having("versions"))
def test_an_old_log_is_listed_restored_from_and_continued(unpack, release, ending):
    expected, out = unpack("versions"), f"versions/map.{ending}"
    _, second, third = (run["digest"] for run in expected[out]["runs"])
    listed = jobs.succeed("versions", out, "--json").replace(str(Path.cwd()), f"/var/corpus/{release}")
    assert corpus.includes(jobs.events_of(listed), expected[out]["listed"])

    jobs.succeed("versions", out, "--restore", 2)
    assert corpus.digest_of_file(Path(out)) == second != third
    for name in (out, f"fresh.{ending}"):
        jobs.succeed(*expected["command"].split(), "-o", name)
    assert corpus.digest_of_file(Path(out)) == corpus.digest_of_file(Path(f"fresh.{ending}"))
    kept = [path.read_bytes() for path in Path("versions/.seamline").rglob("*") if path.is_file()]
    assert Path("inputs/annotations.tif").read_bytes() in kept
