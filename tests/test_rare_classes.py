"""The biases by which `learn --scores` raises the mean IoU."""

import json

import numpy as np
import pytest

import jobs
from annotated import UNLABELED, write

SHARES = [0.8, 0.12, 0.08]


def scene(seed, side=128):
    """Logits, annotations and an image that shows nothing. The network is unsure, and as timid as the shares ask."""
    draw = np.random.default_rng(seed)
    truth = draw.choice(3, (side // 4,) * 2, p=SHARES).astype(np.uint8)
    logits = 1.5 * np.eye(3)[truth] + draw.normal(0, 1.5**0.5, (*truth.shape, 3)) + np.log(SHARES)
    logits, truth = (it.repeat(4, 0).repeat(4, 1) for it in (logits, truth))
    return np.float32(logits), truth, draw.integers(100, 110, (side, side, 3), np.uint8)


def learn(folder, *options):
    scenes = write([scene(seed) for seed in range(3)], folder / "train")
    job = jobs.learn(scenes, "--scores", "logits", "--windows", 0, "--max-rounds", 6, *options)
    return json.loads(job.labels.tobytes())


def label(folder, weights, arrays):
    (folder / "weights.json").write_text(json.dumps(weights))
    return jobs.label(write([arrays], folder / "scene") / "00", "--weights", folder / "weights.json").labels


def with_biases(weights, biases):
    weights = json.loads(json.dumps(weights))
    del weights["gate"]["fallback"]["biases"]
    weights["gate"]["fallback"] |= {"biases": biases} if biases else {}
    return weights


def mean_iou(labels, truth):
    return np.mean([((labels == it) & (truth == it)).sum() / ((labels == it) | (truth == it)).sum() for it in range(3)])


@pytest.fixture(scope="module")
def weights(tmp_path_factory):
    return learn(tmp_path_factory.mktemp("rare"))


def test_biases_raise_the_mean_iou_of_other_scenes_and_weights_without_them_still_load(weights, tmp_path):
    common, *rare = weights["gate"]["fallback"]["biases"]
    assert common == 0 and all(0 < bias <= 0.75 for bias in rare)
    arrays = scene(9, side=256)
    biased, plain = (mean_iou(label(tmp_path, it, arrays), arrays[1]) for it in (weights, with_biases(weights, None)))
    assert biased > plain + 0.01


def test_no_bias_overrules_the_network_on_unfamiliar_ground(weights, tmp_path):
    logits, truth, image = scene(9)
    logits[:], image[:] = [0.04, 0, 0], [250, 5, 250]
    (tmp_path / "weights.json").write_text(json.dumps(weights))
    model = write([(logits, truth, image)], tmp_path / "scene") / "00"
    job = jobs.label(model, "--weights", tmp_path / "weights.json", "--trust-input")
    assert job.done["unfamiliar"] == 1 and not job.labels.any()


@pytest.mark.parametrize("options", [("--objective", "likelihood"), ("--class-weights", "1,2,1")])
def test_there_are_no_biases_if_the_user_has_asked_for_another_measure(options, tmp_path):
    assert learn(tmp_path, *options)["gate"]["fallback"]["biases"] == []


def test_biases_take_no_pixel_from_a_class_that_was_never_annotated(tmp_path):
    scenes = [(logits, np.where(truth == 2, UNLABELED, truth), image) for logits, truth, image in map(scene, range(2))]
    job = jobs.learn(write(scenes, tmp_path / "train"), "--scores", "logits", "--windows", 0, "--max-rounds", 6)
    weights = json.loads(job.labels.tobytes())
    # Without edges, each pixel decides by itself.
    weights["strengths"] = weights["gate"]["fallback"]["strengths"] = [0] * len(weights["strengths"])
    biased, plain = (label(tmp_path, with_biases(weights, it), scene(9)) for it in ([0, 3, 0], None))
    assert (biased == 1).sum() > 2 * (plain == 1).sum()
    assert (plain == 2).any() and np.mean((biased == 2) != (plain == 2)) < 0.002


def test_biases_for_other_classes_are_refused(weights, tmp_path):
    (tmp_path / "weights.json").write_text(json.dumps(with_biases(weights, [0, 1])))
    model = write([scene(0)], tmp_path / "scene") / "00"
    process = jobs.run("label", model, "--weights", tmp_path / "weights.json", "-o", tmp_path / "map.npy")
    assert process.returncode == 2 and "does not fit the weights" in process.stderr
