"""examples/nightly.py, run with the real program on small made-up scenes."""
import fcntl
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyogrio.raw
import pytest
import rasterio
import shapely

import jobs
from seamline import _nightly
from seamline._review import Review

CODES = np.uint8([11, 41, 42])
ONE_CLASS_MISSING = CODES[[0, 1, 1]]
PARCEL = 12


def write_raster(path, bands):
    path.parent.mkdir(parents=True, exist_ok=True)
    count, height, width = bands.shape
    transform = rasterio.Affine(1, 0, 500_000, 0, -1, 4_000_000)
    with rasterio.open(path, "w", "GTiff", width, height, count, "EPSG:32617", transform, bands.dtype) as raster:
        raster.write(bands)


def read_band(path):
    with rasterio.open(path) as raster:
        return raster.read(1)


def write_scene(folder, seed, codes=CODES):
    """Square parcels of three classes. Each class is bright in a band of its own, under much noise."""
    random = np.random.default_rng(seed)
    classes = random.integers(0, 3, (4, 4)).repeat(PARCEL, 0).repeat(PARCEL, 1)
    signal = np.float32(classes == np.arange(3)[:, None, None])
    write_raster(folder / "features.tif", np.float32(signal + random.normal(0, 0.5, signal.shape)))
    write_raster(folder / "guide.tif", np.float32(signal + random.normal(0, 0.1, signal.shape)))
    write_raster(folder / "annotations.tif", codes[classes][None])


class Team:
    """A folder with a team's scenes, their mosaic and their nights."""

    def __init__(self, folder):
        self.folder = folder
        self.current = folder / "nights/current"

    def annotate(self, codes):
        for seed in range(3):
            write_scene(self.folder / f"train/{seed}", seed, codes)

    def run(self, *flags):
        inputs = "--train train --held-out held-out --legend legend.json --mosaic mosaic/features.tif --guide mosaic/guide.tif"
        command = [sys.executable, jobs.ROOT / "examples/nightly.py", "nights", *inputs.split(), *flags]
        path = os.pathsep.join([str(jobs.binary().resolve().parent), os.environ["PATH"]])
        return subprocess.run(command, cwd=self.folder, env=os.environ | {"PATH": path}, capture_output=True, text=True, timeout=900)

    def publish(self, *flags):
        """The report of a night that must succeed."""
        process = self.run(*flags)
        assert process.returncode == 0, process.stderr
        return json.loads((self.current / "report.json").read_text())

    def accuracy(self):
        return np.mean(read_band(self.current / "map.tif") == read_band(self.folder / "mosaic/annotations.tif"))


@pytest.fixture(scope="module")
def first_night(tmp_path_factory):
    team = Team(tmp_path_factory.mktemp("team"))
    team.annotate(CODES)
    write_scene(team.folder / "held-out/a", 10)
    write_scene(team.folder / "held-out/b", 11)
    write_scene(team.folder / "mosaic", 12)
    # Hundreds of tiles cannot agree about pure noise in one round.
    write_raster(team.folder / "noise.tif", np.float32(np.random.default_rng(13).normal(1 / 3, 0.5, (3, 192, 192))))
    write_raster(team.folder / "flat.tif", np.zeros((3, 192, 192), np.float32))
    classes = [{"name": f"class {code}", "value": int(code)} for code in CODES]
    (team.folder / "legend.json").write_text(json.dumps({"classes": classes}))
    team.publish()
    return team


@pytest.fixture
def team(first_night, tmp_path):
    """A team of the test's own, which has published one good map."""
    return Team(Path(shutil.copytree(first_night.folder, tmp_path / "team", symlinks=True)))


def test_the_first_night_publishes_a_good_map(first_night):
    assert first_night.accuracy() > 0.95


def test_worse_weights_are_not_kept(team):
    last_night = team.current.resolve()
    team.annotate(ONE_CLASS_MISSING)
    report = team.publish()
    assert report["kept"] == "previous"
    assert team.current.resolve() != last_night
    assert (team.current / "weights.json").read_bytes() == (last_night / "weights.json").read_bytes()
    assert team.accuracy() > 0.95


def test_a_held_out_scene_with_polygons_beside_its_raster_fails_the_night(team):
    for raster in team.folder.glob("held*/*/annotations.tif"):
        raster.with_suffix(".geojson").write_text("{}")
    assert "both hold annotations" in team.run().stderr


def test_weights_from_which_a_class_would_vanish_lose_the_comparison(team):
    for path in team.folder.glob("**/features.tif"):
        with rasterio.open(path) as raster:
            odds = np.exp(raster.read())
        write_raster(path, odds / odds.sum(0))
    shutil.rmtree(team.folder / "nights")
    team.annotate(ONE_CLASS_MISSING)
    assert "would vanish" in team.run().stderr and not team.current.exists()
    team.annotate(CODES)
    team.publish()
    team.annotate(ONE_CLASS_MISSING)
    report = team.publish()
    assert report["kept"] == "previous" and "learned_do_not_fit" in report
    assert team.accuracy() > 0.95


def test_learning_starts_from_last_nights_weights(team):
    learn = ["learn", team.folder / "train", "--legend", team.folder / "legend.json", "-o", team.folder / "w.json", "--json"]
    warm = jobs.events_of(jobs.succeed(*learn, "--weights", team.current / "weights.json"))[-1]
    cold = jobs.events_of(jobs.succeed(*learn))[-1]
    learned = team.publish()["learn"]
    assert learned["digest"] == warm["digest"] and learned["round"] == warm["round"] < cold["round"]
    assert json.loads((team.current / "learned.json").read_text())["made_from"]["data"]["warm_start"] == cold["digest"]


def test_better_weights_are_kept(team):
    shutil.rmtree(team.folder / "nights")
    team.annotate(ONE_CLASS_MISSING)
    team.publish("--label-flags=--trust-input")
    assert team.accuracy() < 0.9

    team.annotate(CODES)
    report = team.publish("--afresh", "--label-flags=--trust-input")
    assert report["kept"] == "learned" and "previous" in report["held_out"]
    assert team.accuracy() > 0.95


def test_a_night_gets_past_weights_that_are_refused_for_a_class_which_has_since_been_annotated(team):
    shutil.rmtree(team.folder / "nights")
    team.annotate(ONE_CLASS_MISSING)
    team.publish("--label-flags=--trust-input")
    team.annotate(CODES)
    assert "previous_do_not_fit" in team.publish() and team.accuracy() > 0.95


def write_legend(team, codes, prefix="class"):
    classes = [{"name": f"{prefix} {code}", "value": int(code)} for code in codes]
    (team.folder / "legend.json").write_text(json.dumps({"classes": classes}))


@pytest.mark.parametrize("flags", [[], ["--afresh"]])
@pytest.mark.parametrize("change", ["a class is removed", "a band is added"])
def test_a_night_gets_past_weights_that_no_longer_fit(team, change, flags):
    """N18."""
    for seed, scene in enumerate(path.parent for path in sorted(team.folder.glob("**/features.tif"))):
        if change == "a class is removed":
            write_scene(scene, seed, ONE_CLASS_MISSING)
            write_legend(team, CODES[:2])
        else:
            with rasterio.open(scene / "features.tif") as raster:
                write_raster(scene / "features.tif", raster.read([1, 2, 3, 1]))
    report = team.publish(*flags)
    assert report["kept"] == "learned" and "previous_do_not_fit" in report
    assert team.accuracy() > 0.95


def test_a_night_gets_past_a_link_to_a_night_that_was_removed(team):
    """N47."""
    shutil.rmtree(team.current.resolve())
    assert team.publish()["kept"] == "learned" and team.accuracy() > 0.95


def test_weights_that_are_kept_label_by_tonights_legend(team):
    """N18."""
    write_legend(team, CODES, prefix="renamed")
    team.annotate(ONE_CLASS_MISSING)
    assert team.publish()["kept"] == "previous"
    with rasterio.open(team.current / "map.tif") as raster:
        assert raster.tags()["CLASS_41"] == "renamed 41"


def replace_the_last_class(team, code):
    classes = [{"name": f"class {it}", "value": int(it)} for it in CODES[:2]] + [{"name": "quarry", "value": code}]
    (team.folder / "legend.json").write_text(json.dumps({"classes": classes}))


@pytest.mark.parametrize("code", [42, 43])
def test_old_weights_never_stand_in_for_a_new_class_that_is_not_held_out(team, code):
    replace_the_last_class(team, code)
    team.annotate(np.uint8([11, 41, code]))
    for seed, scene in enumerate("ab", 10):
        write_scene(team.folder / "held-out" / scene, seed, np.uint8([11, 41, 255]))
    report = team.publish()
    assert report["kept"] == "learned" and "previous_do_not_fit" in report


def test_weights_refuse_a_legend_in_which_one_of_their_classes_is_replaced(team):
    replace_the_last_class(team, 43)
    model = (team.folder / "mosaic", "--weights", team.current / "weights.json", "--legend", team.folder / "legend.json")
    refused = jobs.run("label", *model, "-o", team.folder / "map.tif")
    assert refused.returncode == 2 and '"quarry" where the weights have "class 42"' in refused.stderr


def test_a_night_gets_past_one_band_that_is_dropped_and_one_that_is_added(team):
    for names in ["blue", "green", "red"], ["green", "red", "infrared"]:
        for path in team.folder.glob("**/features.tif"):
            with rasterio.open(path, "r+") as raster:
                raster.descriptions = names
        if "blue" in names:
            shutil.rmtree(team.folder / "nights")
        report = team.publish()
    assert report["kept"] == "learned" and "previous_do_not_fit" in report


def test_publishing_reaches_the_disk(tmp_path, monkeypatch):
    """N24. The folder with the link is synced after the link is made."""
    publish, synced = _nightly.publish, []
    monkeypatch.setattr(os, "fsync", lambda file: synced.append((os.fstat(file).st_ino, (tmp_path / "current").exists())))
    (tmp_path / "tonight").mkdir()
    publish(tmp_path / "tonight", tmp_path / "current")
    assert synced[-1] == (tmp_path.stat().st_ino, True)


@pytest.mark.parametrize("flags, reason", [
    (["--train", "missing"], "`seamline learn missing` exited with 2"),
    (["--learn-flags", "--max-rounds 1"], "`seamline learn train` ended as round_limit"),
    (["--held-out", "missing"], "no held-out scenes"),
    (["--min-iou", "1.01"], "--min-iou is 1.01"),
    (["--mosaic", "missing.tif"], "`seamline label missing.tif` exited with 2"),
    (["--mosaic", "noise.tif", "--guide", "flat.tif", "--label-flags", "--max-rounds 1 --tolerance 0 --tile 8"],
     "`seamline label noise.tif` ended as round_limit"),
])
def test_a_step_that_falls_short_fails_the_night_and_publishes_nothing(team, flags, reason):
    last_night = team.current.resolve()
    process = team.run(*flags)
    assert process.returncode == 1
    assert reason in process.stderr
    assert team.current.resolve() == last_night
    tonight = max(team.folder.glob("nights/*Z"))
    assert reason in json.loads((tonight / "report.json").read_text())["fell_short"]


@pytest.mark.parametrize("ending", ["vrt", "zarr"])
def test_a_map_in_pieces_can_be_read_through_the_link(team, ending):
    team.publish("--format", ending)
    scores = jobs.succeed("evaluate", team.current / f"map.{ending}", team.folder / "mosaic/annotations.tif", "--json")
    assert json.loads(scores)["accuracy"] > 0.95


def test_the_packages_command_reports_changes_and_refuses_too_many(team):
    def night(*flags):
        inputs = "--train train --held-out held-out --legend legend.json --mosaic mosaic/features.tif --guide mosaic/guide.tif"
        command = [sys.executable, "-m", "seamline", "nightly", "nights", *inputs.split(), *flags]
        process = subprocess.run(command, cwd=team.folder, capture_output=True, text=True, timeout=900)
        return process, json.loads((max(team.folder.glob("nights/*Z")) / "report.json").read_text())["changes"]

    assert team.publish("--max-change", "0")["changes"] == {"pixels": 0, "share": 0, "places": []}
    last_night, before = team.current.resolve(), read_band(team.current / "map.tif")
    write_scene(team.folder / "mosaic", 14)
    process, changes = night("--max-change", "0.1")
    assert process.returncode == 1 and "--max-change is 0.1" in process.stderr and team.current.resolve() == last_night
    changed = (read_band(max(team.folder.glob("nights/*Z")) / "map.tif") != before).sum()
    assert (changes["pixels"], changes["share"], changes["places"][0]["changed_pixels"]) == (changed, changed / before.size, changed)


def test_the_places_to_review_are_those_with_most_doubts_and_changes(tmp_path):
    earlier, confidence = np.ones((1, 300, 2100), np.uint8), np.ones((1, 300, 2100), np.float32)
    labels = earlier.copy()
    labels[0, 290:, 2090:], confidence[0, :20, 300:320] = 2, 0.5
    for name, values in ("earlier", earlier), ("labels", labels), ("confidence", confidence), ("other", labels[:, 1:]):
        write_raster(tmp_path / f"{name}.tif", values)
    review = Review.of(tmp_path / "labels.tif", tmp_path / "confidence.tif", tmp_path / "earlier.tif")
    (tmp_path / "review.geojson").write_text(json.dumps(review.layer(review.doubts(5))))
    about, _, shapes, fields = pyogrio.raw.read(tmp_path / "review.geojson")
    assert about["crs"] == "EPSG:32617" and shapely.from_wkb(shapes[1]).bounds == (502_048, 3_999_700, 502_100, 3_999_744)
    assert np.transpose(fields).tolist() == [[1, 0, 256, 200, 0], [2, 256, 2048, 0, 100]]
    assert Review.of(tmp_path / "labels.tif", tmp_path / "confidence.tif", tmp_path / "other.tif").changes(5)["pixels"] == 10


def test_two_nights_do_not_overlap(team):
    with open(team.folder / "nights/lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        process = team.run()
    assert process.returncode == 1
    assert "another run is still working" in process.stderr


def test_a_cluster_publishes_the_same_weights_and_map(team, first_night):
    shutil.rmtree(team.folder / "nights")
    cluster = team.folder / "cluster"
    try:
        jobs.succeed("cluster", "up", cluster, "--nodes", 3, "--threads", 1)
        report = team.publish("--cluster", cluster)
        assert report["learn"]["digest"] == json.loads((first_night.current / "report.json").read_text())["learn"]["digest"]
        assert jobs.succeed("jobs", "--cluster", cluster).count("converged") == 4, "learning, two held-out scenes and the mosaic"
    finally:
        jobs.run("cluster", "down", cluster)
    assert np.array_equal(read_band(team.current / "map.tif"), read_band(first_night.current / "map.tif"))


def test_weights_that_lose_to_the_network_are_never_published(team):
    scores = team.publish("--scores", "logits")["held_out"]
    assert scores["learned"]["mean_iou"] > scores["network"]["mean_iou"] > 0.5

    shutil.rmtree(team.folder / "nights")
    team.annotate(CODES[[1, 2, 0]])
    write_scene(team.folder / "held-out/a", 0)
    process = team.run("--scores", "logits")
    assert process.returncode == 1 and "the network alone does better" in process.stderr
    assert not team.current.exists()


def test_the_network_is_scored_without_the_rules_of_the_legend(team):
    network = team.publish("--scores", "logits")["held_out"]["network"]
    shutil.rmtree(team.folder / "nights")
    legend = json.loads((team.folder / "legend.json").read_text())
    legend["classes"][0]["bias"] = 30
    (team.folder / "legend.json").write_text(json.dumps(legend))
    process = team.run("--scores", "logits")
    assert process.returncode == 1 and "the network alone does better" in process.stderr
    assert json.loads(next(team.folder.glob("nights/*/report.json")).read_text())["held_out"]["network"] == network


def test_a_mosaic_in_other_units_is_never_published(team):
    last_night = team.current.resolve()
    with rasterio.open(team.folder / "mosaic/features.tif") as raster:
        write_raster(team.folder / "rescaled.tif", 10_000 * raster.read())
    process = team.run("--mosaic", "rescaled.tif")
    assert process.returncode == 1 and "other units" in process.stderr
    assert team.current.resolve() == last_night
