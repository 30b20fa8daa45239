"""A night that builds on the last holds the map still, unless the annotations ask for more. Large scenes are sampled."""

import json
import os
import subprocess

import numpy as np
import pytest

import jobs
import rasters

SIDE, FIELD, UNLABELED = 320, 16, 255
# Kinds 0 and 1 are of the classes 0 and 1. Kind 2 is rare, and of class 0 too. Nobody has annotated kind 3.
LOOKS = np.float32([[2, 0, 0], [0, 2, 0], [0, 0, 6], [-12, -12, -12]])
CLASSES = np.uint8([0, 1, 0, 0])
RARE, SPARE, FOREIGN = np.s_[96:112, 96:128], np.s_[200:240, 200:240], np.s_[256:, :64]


class Scene:
    def __init__(self, folder):
        draw = np.random.default_rng(5)
        self.folder, self.ground = folder, draw.integers(0, 2, (SIDE // FIELD,) * 2).repeat(FIELD, 0).repeat(FIELD, 1)
        self.ground[RARE], self.ground[FOREIGN] = 2, 3
        self.features = np.float32(LOOKS[self.ground] + draw.normal(0, 1.5, (SIDE, SIDE, 3))).transpose(2, 0, 1)
        self.annotations = CLASSES[self.ground]
        self.annotations[SPARE], self.annotations[192:, :128], self.annotations[RARE] = UNLABELED, UNLABELED, 1
        (folder / "scenes/a").mkdir(parents=True)
        rasters.write(folder / "scenes/a/features.tif", self.features)

    def learn(self, name, annotations, *flags):
        """What the weights say of their data, their digest, and their map."""
        if annotations is not None:
            rasters.write(self.folder / "scenes/a/annotations.tif", annotations[None])
        weights, labels = self.folder / f"{name}.json", self.folder / f"{name}.npy"
        learn = "learn", self.folder / "scenes", "--labels", 2, "--windows", 1, "-o", weights, "--threads", 2
        done = jobs.events_of(jobs.succeed(*learn, "--json", *flags))[-1]
        assert done["status"] == "converged"
        jobs.succeed("label", self.folder / "scenes/a/features.tif", "--weights", weights, "-o", labels, "--threads", 2)
        return json.loads(weights.read_text())["made_from"]["data"], done["digest"], np.load(labels)

    def next_night(self, part, classes, *flags):
        annotations = self.annotations.copy()
        annotations[part] = classes
        return self.learn("next", annotations, "--weights", self.folder / "first.json", *flags)


@pytest.fixture(scope="module")
def first(tmp_path_factory):
    scene = Scene(tmp_path_factory.mktemp("nights"))
    return scene, *scene.learn("first", scene.annotations)[1:]


def test_small_changes_hold_the_map_still(first):
    scene, digest, labels = first
    for data, own, _ in (
        scene.next_night(np.s_[:0], 0),
        scene.learn("next", None, "--weights", scene.folder / "next.json"),
        scene.next_night(np.s_[40, 40], UNLABELED),
    ):
        assert data["warm_start"] == own == digest and data["trained_pixels"] == 0

    data, _, moved = scene.next_night(np.s_[40, 40], 1 - scene.annotations[40, 40])
    assert data["warm_start"] and (moved != labels).mean() < 0.0005
    for turns in 1, 8:
        square = SPARE, CLASSES[scene.ground[SPARE]], "--turns", turns
        data, own, moved = scene.next_night(*square)
        assert (data["warm_start"], data["changed_pixels"], data["trained_pixels"]) == (digest, 1600, 128 * 128)
        assert own != digest and (moved != labels).mean() < 0.003
        assert scene.next_night(*square, "--shards", 3)[1] == own


def test_a_small_correction_that_contradicts_the_weights_is_learned(first):
    scene, _, labels = first
    data, _, corrected = scene.next_night(RARE, 0)
    assert (labels[RARE] == 1).mean() > 0.9 and (corrected[RARE] == 0).mean() > 0.9 and data["changed_pixels"] == 0


@pytest.mark.parametrize("edit", ["drawn smaller", "beside an addition", "removed"])
def test_no_withdrawn_annotation_lives_on_in_the_weights(first, edit):
    scene, digest, _ = first
    annotations = scene.annotations.copy()
    annotations[RARE] = 0 if edit == "beside an addition" else UNLABELED
    if edit == "drawn smaller":
        annotations[100:108, 104:120] = 0
    elif edit == "beside an addition":
        earlier = scene.annotations.copy()
        earlier[120:190, 64:190] = UNLABELED
        digest = scene.learn("sparser", earlier)[1]
    weights = scene.folder / ("sparser.json" if edit == "beside an addition" else "first.json")
    assert digest != scene.learn("next", annotations, "--weights", weights)[1] == scene.learn("fresh", None)[1]


def test_small_withdrawals_add_up_to_a_fresh_start(first):
    scene = first[0]
    warm_start = scene.next_night(np.s_[40, :40], UNLABELED)[0]["warm_start"]
    annotations = scene.annotations.copy()
    annotations[40, :80] = UNLABELED
    data, *_ = scene.learn("next", annotations, "--weights", scene.folder / "next.json")
    assert warm_start and data["warm_start"] is None


@pytest.mark.parametrize(("part", "classes"), [(FOREIGN, 0), (np.s_[:64], UNLABELED)], ids=["new ground", "much"])
def test_new_ground_and_large_changes_start_afresh(first, part, classes):
    assert first[0].next_night(part, classes)[0]["warm_start"] is None


def test_other_features_start_afresh(first, tmp_path):
    scene = Scene(tmp_path)
    rasters.write(tmp_path / "scenes/a/features.tif", scene.features[[1, 0, 2]])
    data, *_ = scene.learn("next", scene.annotations, "--weights", first[0].folder / "first.json")
    assert data["warm_start"] is None


def test_no_night_reports_the_objective_of_other_data(tmp_path):
    """T701. One pixel of 36 squares differs, also under the file's old time, or wrong annotations are taken away."""
    draw = np.random.default_rng(701)
    truth = np.uint8(draw.integers(0, 2, (2, 280)).repeat(FIELD, 0).repeat(FIELD, 1))[None]
    features = np.float32(truth + draw.normal(0, 0.1, truth.shape))
    annotations = np.where(np.arange(truth.shape[2]) < 64, 1 - truth, truth)
    scene = tmp_path / "scenes/a"
    scene.mkdir(parents=True)

    def night(*flags):
        words = "learn", scene.parent, "--labels", 2, "--windows", 0, "-o", tmp_path / "w.json", "--threads", 2
        process = jobs.run(*words, "--json", *flags)
        assert process.returncode == 0, process.stderr
        return json.loads(process.stdout.splitlines()[-1]), "starts afresh" in process.stdout + process.stderr

    rasters.write(scene / "features.tif", features, compress=None)
    rasters.write(scene / "annotations.tif", annotations)
    (first, _), old = night(), (scene / "features.tif").stat()
    warm = "--weights", (tmp_path / "w.json").rename(tmp_path / "first.json"), "--max-rounds"
    for column in None, *draw.integers(0, truth.shape[2], 2):
        edited = features.copy()
        edited[0, 7, column] += column is not None
        rasters.write(scene / "features.tif", edited, compress=None)
        for keeps_time in False, True:
            if keeps_time:
                os.utime(scene / "features.tif", ns=(old.st_atime_ns, old.st_mtime_ns))
            assert night(*warm, 1)[1] == (column is not None), (column, keeps_time)

    rasters.write(scene / "features.tif", features)
    rasters.write(scene / "annotations.tif", np.where(annotations == truth, annotations, np.uint8(UNLABELED)))
    done, is_fresh = night(*warm, 200)
    assert (done["status"], done["digest"], is_fresh) == ("converged", night()[0]["digest"], True)
    assert done["objective"] < first["objective"] / 2


def test_large_scenes_are_sampled_and_a_kill_changes_no_bit(tmp_path):
    learn = (
        "learn",
        "scenes:2x2700x2700,labels=33,bands=1,unlabeled=0",
        "--labels",
        33,
        "--windows",
        0,
        "--max-rounds",
        3,
    )
    undisturbed = jobs.events_of(jobs.succeed(*learn, "--json", "--threads", 2, "-o", tmp_path / "a.json"))[-1]
    data = json.loads((tmp_path / "a.json").read_text())["made_from"]["data"]
    assert 12.8e6 <= data["trained_pixels"] < 13.4e6 < sum(data["class_pixels"])

    flags = "--json", "--threads", 1, "--shards", 7, "--rounds-ahead", 1, "--state", tmp_path / "state"
    words = [*map(str, (*learn, *flags, "-o", tmp_path / "b.json"))]
    with subprocess.Popen([jobs.binary(), *words], stdout=subprocess.PIPE, text=True) as process:
        next(line for line in process.stdout if json.loads(line).get("round") == 1)
        process.kill()
    assert jobs.events_of(jobs.succeed(*words))[-1]["digest"] == undisturbed["digest"]
