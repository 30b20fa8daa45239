"""A job's description grows with its classes, scenes and files, and may be longer than a submission."""

import json
import os
from types import SimpleNamespace

import numpy as np
import pytest

import jobs
import rig
from test_store import use

CLASSES, SIDE, SUBMISSION_BYTES = 255, 96, 1 << 20


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    """A network that never tells an odd class from the even one before it. The image does, by a rule that is not linear."""
    folder, rng = tmp_path_factory.mktemp("night"), np.random.default_rng(0)
    image = rng.integers(1, 256, (SIDE // 4, SIDE // 4, 3)).repeat(4, 0).repeat(4, 1)
    pair = rng.integers(CLASSES // 2, size=(SIDE // 4, SIDE // 4)).repeat(4, 0).repeat(4, 1)
    truth = 2 * pair + ((image[..., 0] > 128) ^ (image[..., 1] > 128))
    logits = 6 * (np.arange(CLASSES) // 2 == pair[..., None]) + rng.normal(0, 0.3, (SIDE, SIDE, CLASSES))
    (scene := folder / "scenes/a").mkdir(parents=True)
    for name, array in {
        "features": np.float32(logits),
        "guide": np.uint8(image),
        "annotations": np.uint8(truth),
    }.items():
        np.save(scene / f"{name}.npy", array)
    legend = folder / "legend.json"
    legend.write_text(json.dumps({"classes": [{"name": f"{number} {'x' * 190}"} for number in range(CLASSES)]}))

    learn = (
        folder / "scenes",
        "--scores",
        "logits",
        "--legend",
        legend,
        "--learn-penalty",
        "--max-rounds",
        2,
        "--tile",
        48,
    )
    learned = jobs.learn(*learn)
    learned.labels.tofile(weights := folder / "weights.json")
    label = (scene, "--weights", weights, "--tile", 48)
    labeled = jobs.solve("label", *label)
    return SimpleNamespace(learn=learn, learned=learned, weights=weights, label=label, labeled=labeled, pair=pair)


def test_one_process_learns_255_classes_and_labels_with_them(night):
    weights = json.loads(night.weights.read_bytes())
    numbers = json.dumps([weights[key] for key in ("recipe", "classes", "penalty", "gate")]).count(",")
    assert numbers * 4 * 4 / 3 > SUBMISSION_BYTES, "as floats in base64, these weights would fit in a submission"
    assert (night.labeled.labels // 2 == night.pair).mean() > 0.99


def test_large_weights_can_be_started_from(night):
    again = jobs.learn(*night.learn, "--weights", night.weights)
    assert json.loads(again.labels.tobytes())["made_from"]["data"]["warm_start"] == night.learned.done["weights_digest"]


def test_a_state_folder_keeps_a_large_description(night, tmp_path):
    state = ("--state", tmp_path / "state")
    for _ in range(2):
        assert jobs.solve("label", *night.label, *state).labels.tobytes() == night.labeled.labels.tobytes()
    jobs.succeed("fetch", *state, "-o", tmp_path / "map.npy")
    assert (np.load(tmp_path / "map.npy") == night.labeled.labels).all()


@pytest.mark.parametrize("has_store", [False, True])
def test_a_cluster_gives_the_same_weights_and_map_and_keeps_them(night, up, request, monkeypatch, tmp_path, has_store):
    store = ("--store", use(request.getfixturevalue("real_s3"), monkeypatch)) if has_store else ()
    cluster = up(3, "--workers", 1, "--allow-write", tmp_path, *store)
    # The scenes are uploaded to the one cluster, and read in place by the other.
    learning = cluster.follow(*night.learn, *["--upload"] * has_store, goal="learn")
    assert learning.job().answer == night.learned.answer
    assert cluster.follow(*night.label).job().answer == night.labeled.answer

    on_it = ("--cluster", cluster.folder)
    jobs.succeed("label", *night.label, *on_it, "--detach", "--name", "detached", "-o", tmp_path / "map.npy")
    rig.until(lambda: cluster.status("detached")["state"] == "done", "the cluster to publish the map")
    assert (np.load(tmp_path / "map.npy") == night.labeled.labels).all()

    cluster.kill(cluster.leader())
    jobs.succeed("fetch", learning.id(), *on_it, "-o", tmp_path / "fetched.json")
    assert (tmp_path / "fetched.json").read_bytes() == night.weights.read_bytes()


def test_a_cluster_learns_from_thousands_of_scenes(up, tmp_path):
    truth = np.uint8(np.arange(64).reshape(8, 8) // 32)
    np.save(tmp_path / "annotations.npy", truth)
    np.save(
        tmp_path / "features.npy", np.float32(truth[..., None] + np.random.default_rng(0).normal(0, 0.1, (8, 8, 2)))
    )
    for number in range(3000):
        (scene := tmp_path / f"scenes/{number:04}").mkdir(parents=True)
        for name in "annotations.npy", "features.npy":
            os.link(tmp_path / name, scene / name)
    learn = (tmp_path / "scenes", "--labels", 2, "--max-rounds", 1)
    cluster, alone = up(1), jobs.learn(*learn)
    assert alone.done["scenes"] == 3000
    assert cluster.follow(*learn, goal="learn").job().answer == alone.answer


def test_a_request_whose_blobs_are_missing_is_not_taken(up):
    cluster = up(1)
    body = json.dumps({"in_blobs": ["0" * 64]}).encode()
    response, answer = cluster.call(cluster.addresses()[0], "POST", "jobs", body)
    assert response.status == 503 and b"description cannot be read" in answer and cluster.jobs() == []
