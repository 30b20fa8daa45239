"""`seamline learn`, and what `label` and `marginals` make of its weights."""
import json

import numpy as np
import pytest

import annotated
import baseline
import jobs
from annotated import UNLABELED, write

LABELS = 6


def labelings(weights, scenes):
    return [jobs.label(scene, "--weights", weights).labels for scene in sorted(scenes.iterdir())]


def learn_to(path, *arguments):
    job = jobs.learn(*arguments)
    path.write_bytes(job.labels.tobytes())
    return job


def accuracy_of(job):
    return job.done["validation"]["accuracy"]


@pytest.fixture(scope="module")
def small():
    _, train, test = annotated.synthetic(seed=3, labels=LABELS, bands=3, size=48, noise=1.5, drawn="patches")
    return train, test


@pytest.fixture(scope="module")
def folder(small, tmp_path_factory):
    """With `train` and `test`. `trained` adds `weights.json`."""
    folder = tmp_path_factory.mktemp("scenes")
    write(small[0], folder / "train")
    write(small[1], folder / "test")
    return folder


@pytest.fixture(scope="module")
def trained(folder):
    return learn_to(folder / "weights.json", folder / "train", "--labels", LABELS, "--validate", folder / "test")


def test_it_beats_a_linear_classifier_with_tuned_smoothing_on_180_classes(tmp_path):
    labels, train, test = annotated.synthetic(seed=11, bands=8, size=96, cell=10, noise=0.9)
    job = jobs.learn(write(train, tmp_path / "train"), "--labels", labels, "--validate", write(test[:2], tmp_path / "test"))
    assert job.done["status"] == "converged"
    assert accuracy_of(job) > baseline.tuned_potts(train, test[:2], labels, pixels=20_000)[0]
    assert job.done["stats"]["border_bytes"] <= 120 * job.done["stats"]["cut_edges"] * (job.done["round"] + 1)


def test_it_beats_the_floor_on_landsat(test_data, tmp_path):
    labels, train, test = annotated.landsat()
    assert accuracy_of(jobs.learn(write(train, tmp_path / "train"), "--labels", labels, "--validate", write(test, tmp_path / "test"))) > 0.70


def test_validation_reports_what_label_gets(small, folder, trained):
    found = np.concatenate([labels.ravel() for labels in labelings(folder / "weights.json", folder / "test")])
    truth = np.concatenate([annotations.ravel() for _, annotations in small[1]])
    overlaps = [((found == c) & (truth == c)).sum() / ((found == c) | (truth == c)).sum() for c in range(LABELS)]
    assert accuracy_of(trained) == pytest.approx((found == truth).mean()) and accuracy_of(trained) > 0.75
    assert trained.done["validation"]["class_iou"] == pytest.approx(overlaps)


def test_marginals_are_about_as_sure_as_they_are_right(small, folder, trained):
    beliefs = [jobs.marginals(scene, "--weights", folder / "weights.json").labels for scene in sorted((folder / "test").iterdir())]
    right = baseline.accuracy(small[1], [scene.argmax(-1) for scene in beliefs])
    assert right > 0.75 and abs(np.concatenate([scene.max(-1).ravel() for scene in beliefs]).mean() - right) < 0.1


def test_the_file_records_its_data_and_config(small, folder, trained):
    made_from = json.loads((folder / "weights.json").read_text())["made_from"]
    assert [scene["annotated"] for scene in made_from["data"]["scenes"]] == [(a != UNLABELED).sum() for _, a in small[0]]
    assert (made_from["config"]["labels"], made_from["weights_digest"]) == (LABELS, trained.done["weights_digest"])


def test_nothing_but_scenes_and_config_changes_a_bit(folder):
    job = (folder / "train", "--labels", LABELS, "--tile", 20, "--max-rounds", 14)
    expected = jobs.learn(*job, "--threads", 1, "--shards", 1).answer
    for options in [("--threads", 3, "--shards", 7), ("--shards", 500, "--rounds-ahead", 1)]:
        assert jobs.learn(*job, *options).answer == expected
    assert jobs.learn(*job, env={"SEAMLINE_ISA": "plain"}).answer == expected


def test_units_copies_and_constants_among_the_bands_do_not_matter(small, trained, tmp_path):
    def spoil(scenes):
        mixing = np.array([[1e6, 0, 0, 2e-3, 0], [0, 1e-9, 0, 0, 0], [0, 0, -3, 0, 0]])
        return [(features @ mixing + [0, 0, 0, 0, 7], annotations.astype(np.int64)) for features, annotations in scenes]

    job = jobs.learn(write(spoil(small[0]), tmp_path / "a"), "--labels", LABELS, "--validate", write(spoil(small[1]), tmp_path / "b"))
    assert accuracy_of(job) == pytest.approx(accuracy_of(trained), abs=0.02)


def test_a_class_that_never_occurs_is_never_predicted(folder, tmp_path):
    learn_to(tmp_path / "w.json", folder / "train", "--labels", 40, "--max-rounds", 8)
    assert max(labels.max() for labels in labelings(tmp_path / "w.json", folder / "test")) < LABELS


def test_one_small_polygon_in_a_large_scene_teaches_its_class(tmp_path):
    features, annotations = np.random.default_rng(0).normal(size=(1500, 1500, 2)), np.zeros((1500, 1500), np.uint8)
    features[:, 750:, 0] += 6
    features[710:730, 55:75, 1] += 12
    annotations[:, 750:], annotations[710:730, 55:75] = 1, 2
    annotations[np.arange(1500) % 48 > 39] = UNLABELED
    crop = np.s_[690:750, 30:100]
    job = (write([(features, annotations)], tmp_path / "a"), "--validate", write([(features[crop], annotations[crop])], tmp_path / "b"))
    assert jobs.learn(*job, "--labels", 3, "--windows", 0, "--max-rounds", 1).done["validation"]["class_iou"][2] > 0.9


@pytest.mark.parametrize(
    "shape, spread, classes", [((1, 1, 1), 1, 1), ((1, 40, 2), 1, 3), ((40, 1, 2), 1, 3), ((9, 9, 3), 0, 2), ((9, 9, 3), 1e30, 1)]
)
def test_degenerate_scenes_still_give_weights(tmp_path, shape, spread, classes):
    draw = np.random.default_rng(1)
    scenes = write([(spread * draw.normal(size=shape), draw.integers(classes, size=shape[:2]))], tmp_path)
    assert jobs.learn(scenes, "--labels", 256, "--tile", 7, "--validate", scenes).done["validation"]["pixels"] == shape[0] * shape[1]


def test_a_class_weight_buys_recall(folder, trained):
    recall = trained.done["validation"]["class_accuracy"]
    worst = int(np.argmin(recall))
    weights = ",".join("3" if label == worst else "1" for label in range(LABELS))
    job = jobs.learn(folder / "train", "--labels", LABELS, "--class-weights", weights, "--validate", folder / "test")
    assert job.done["validation"]["class_accuracy"][worst] > recall[worst]


def test_wrong_polygons_are_set_aside(tmp_path):
    labels, train, test = annotated.synthetic(seed=5, labels=8, bands=6, size=128, cell=40, noise=1.5, wrong=0.2)
    job = (write(train, tmp_path / "train"), "--labels", labels, "--validate", write(test, tmp_path / "test"))
    assert accuracy_of(jobs.learn(*job)) > accuracy_of(jobs.learn(*job, "--trust-annotations")) + 0.01


@pytest.mark.parametrize("option", ["--max-margin", "--learn-penalty"])
def test_the_other_objectives_learn_as_well(folder, trained, option):
    job = jobs.learn(folder / "train", "--labels", LABELS, option, "--validate", folder / "test")
    assert job.done["objective"] != trained.done["objective"] and accuracy_of(job) > accuracy_of(trained) - 0.04


def test_a_warm_start_reaches_the_same_optimum_sooner(folder, trained):
    warm = jobs.learn(folder / "train", "--labels", LABELS, "--weights", folder / "weights.json")
    assert warm.done["status"] == "converged" and warm.done["round"] < trained.done["round"]
    assert warm.done["objective"] == pytest.approx(trained.done["objective"], abs=2e-3)


def test_divergence_stops_the_job_and_writes_nothing(folder, trained, tmp_path):
    weights = json.loads((folder / "weights.json").read_text())
    weights["classes"][0]["bias"] = 1e30
    (tmp_path / "wild.json").write_text(json.dumps(weights))
    process = jobs.run("learn", folder / "train", "--labels", LABELS, "--weights", tmp_path / "wild.json", "-o", tmp_path / "w.json")
    assert (process.returncode, "diverged" in process.stderr, (tmp_path / "w.json").exists()) == (1, True, False)


def with_value(array, value, dtype=None):
    array = array.astype(dtype or array.dtype)
    array[5, 7] = value
    return array


@pytest.mark.parametrize(
    "spoil, words",
    [
        (lambda f, a: (f, a[1:]), "annotations.npy has shape"),
        (lambda f, a: (f[..., 0], a), "three axes"),
        (lambda f, a: (f, with_value(a, LABELS)), "annotation 6 at [5, 7]"),
        (lambda f, a: (f, with_value(a, -1, np.int16)), "holds -1 at [5, 7]"),
        (lambda f, a: (f, with_value(a, 0.5, float)), "fractions"),
        (lambda f, a: (f, np.full_like(a, UNLABELED)), "nothing is annotated"),
        (lambda f, a: (with_value(f, np.nan), a), "NaN at [5, 7, 0]"),
        (lambda f, a: (with_value(f, np.inf), a), "inf at [5, 7, 0]"),
    ],
)
def test_bad_scenes_are_refused(small, tmp_path, spoil, words):
    process = jobs.run("learn", write([spoil(*small[0][0])], tmp_path / "s"), "--labels", LABELS, "-o", tmp_path / "w.json")
    assert process.returncode == 2 and words in process.stderr and not (tmp_path / "w.json").exists(), process.stderr


def test_scenes_and_weights_that_do_not_go_together_are_refused(small, folder, trained, tmp_path):
    features, annotations = small[0][0]
    mixed = write([(features, annotations), (features[..., :2], annotations)], tmp_path / "mixed")
    (tmp_path / "empty").mkdir()
    (tmp_path / "junk.json").write_text('{"recipe": 1}')
    weights, learn = ("--weights", folder / "weights.json"), ("--labels", LABELS, "-o", tmp_path / "w.json")
    for arguments, words in [
        (("learn", mixed, *learn), "has 2 bands"),
        (("learn", tmp_path / "empty", *learn), "holds no scenes"),
        (("learn", mixed / "01", *weights, *learn), "learned on 3 bands"),
        (("learn", folder / "train", "--validate", mixed / "01", *learn), "learned on 3 bands"),
        (("learn", folder / "train", "--class-weights", "1,2", *learn), "give 6 class weights"),
        (("label", mixed / "01", *weights, "-o", tmp_path / "x.npy"), "learned on 3 bands"),
        (("marginals", mixed / "00", "--weights", tmp_path / "junk.json", "-o", tmp_path / "x.npy"), "does not hold weights"),
    ]:
        process = jobs.run(*arguments)
        assert process.returncode == 2 and words in process.stderr, process.stderr
