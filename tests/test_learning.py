"""`seamline learn`, and what `label` and `marginals` make of its weights."""
import json

import numpy as np
import pytest
import rasterio
from PIL import Image
from scipy.spatial import cKDTree

import annotated
import baseline
import check
import jobs
import rasters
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
    assert job.done["stats"]["border_bytes"] <= 240 * job.done["stats"]["cut_edges"] * (job.done["round"] + 1)


def test_it_beats_the_floor_on_landsat(test_data, tmp_path):
    labels, train, test = annotated.landsat()
    assert accuracy_of(jobs.learn(write(train, tmp_path / "train"), "--labels", labels, "--validate", write(test, tmp_path / "test"))) > 0.70


def test_validation_reports_what_label_gets(small, folder, trained):
    found = np.concatenate([labels.ravel() for labels in labelings(folder / "weights.json", folder / "test")])
    truth = np.concatenate([annotations.ravel() for _, annotations in small[1]])
    overlaps = [((found == c) & (truth == c)).sum() / ((found == c) | (truth == c)).sum() for c in range(LABELS)]
    assert accuracy_of(trained) == pytest.approx((found == truth).mean()) and accuracy_of(trained) > 0.75
    assert trained.done["validation"]["class_iou"] == pytest.approx(overlaps)


def test_validation_misses_the_pixels_that_have_no_data(small, folder, tmp_path):
    """N11."""
    features, annotations = small[1][0]
    features = np.moveaxis(features, 2, 0).copy()
    features[:, :20] = np.nan
    files = rasters.write(tmp_path / "features.tif", features), rasters.write(tmp_path / "annotations.tif", annotations)
    job = learn_to(tmp_path / "w.json", folder / "train", "--labels", LABELS, "--max-rounds", 3, "--validate", tmp_path)
    jobs.succeed("label", files[0], "--weights", tmp_path / "w.json", "-o", tmp_path / "map.tif")
    evaluated = json.loads(jobs.succeed("evaluate", tmp_path / "map.tif", files[1], "--json"))
    for key in ("accuracy", "mean_iou"):
        assert job.done["validation"][key] == pytest.approx(evaluated[key], abs=1e-9)


@pytest.mark.parametrize("value, share", [(-np.inf, 0.02), (np.inf, 0.1), (1e20, 0.05)])
def test_infinite_features_do_not_hide_the_others(tmp_path, value, share):
    """N15. A ratio of bands or a logarithm makes them."""
    draw = np.random.default_rng(1)
    truth = draw.integers(0, 3, (6, 6), np.uint8).repeat(16, 0).repeat(16, 1)
    features = 2.0 * (np.arange(3)[:, None, None] == truth) + draw.normal(size=(3, 96, 96))
    rasters.write(tmp_path / "features.tif", np.float32(np.where(draw.random(features.shape) < share, value, features)))
    rasters.write(tmp_path / "annotations.tif", truth)
    assert accuracy_of(jobs.learn(tmp_path, "--labels", 3, "--validate", tmp_path)) > 0.95


@pytest.mark.parametrize("code", [-9999, 65535])
def test_nor_does_a_code_for_missing_data_that_the_file_does_not_declare(tmp_path, code):
    """N48. The features are reflectances, and 2% of the pixels have the code in all bands."""
    draw = np.random.default_rng(1)
    truth = draw.integers(0, 3, (6, 6), np.uint8).repeat(16, 0).repeat(16, 1)
    features = 0.1 + 0.04 * (np.arange(3)[:, None, None] == truth) + 0.02 * draw.normal(size=(3, 96, 96))
    rasters.write(tmp_path / "features.tif", np.float32(np.where(draw.random(truth.shape) < 0.02, code, features)))
    rasters.write(tmp_path / "annotations.tif", truth)
    assert accuracy_of(jobs.learn(tmp_path, "--labels", 3, "--validate", tmp_path)) > 0.95


def test_the_likelihoods_marginals_are_about_as_sure_as_they_are_right(small, folder, tmp_path):
    learn_to(tmp_path / "w.json", folder / "train", "--labels", LABELS, "--objective", "likelihood")
    beliefs = [jobs.marginals(scene, "--weights", tmp_path / "w.json").labels for scene in sorted((folder / "test").iterdir())]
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


def test_tiles_that_take_turns_learn_180_classes_as_well_and_to_the_same_bits(tmp_path):
    labels, train, test = annotated.synthetic(seed=11, bands=8, size=96, cell=10, noise=0.9)
    job = write(train, tmp_path / "train"), "--labels", labels, "--validate", write(test[:2], tmp_path / "test")
    awake, rotating = jobs.learn(*job), jobs.learn(*job, "--turns", 3, "--threads", 3, "--shards", 7)
    assert rotating.done["status"] == "converged" and accuracy_of(rotating) > accuracy_of(awake) - 0.003
    assert jobs.learn(*job, "--turns", 3, "--threads", 1, "--shards", 1).answer == rotating.answer


@pytest.mark.parametrize("turns, rounds, right, wrong", [(1, 70, 5, 64), (3, 70, 64, 5), (3, 40, 40, 5)])
def test_the_checker_passes_over_a_lower_objective_only_if_it_is_a_samples(turns, rounds, right, wrong):
    reports = [{"event": "round", "round": n, "objective": abs(n - 5), "weights_digest": n} for n in range(1, rounds + 1)]
    done = {"event": "done", "status": "round_limit", "round": rounds, "stats": {"turns": turns}}
    check.check_reports([*reports, reports[right - 1] | done | {"best_round": right}])
    with pytest.raises(check.Broken, match="not the best weights"):
        check.check_reports([*reports, reports[wrong - 1] | done | {"best_round": wrong}])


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
    trust = ["--trust-input"] * (classes == 1)
    assert jobs.learn(scenes, "--labels", 256, "--tile", 7, *trust, "--validate", scenes).done["validation"]["pixels"] == shape[0] * shape[1]


def test_a_class_weight_buys_recall(folder, trained):
    recall = trained.done["validation"]["class_accuracy"]
    worst = int(np.argmin(recall))
    weights = ",".join("3" if label == worst else "1" for label in range(LABELS))
    job = jobs.learn(folder / "train", "--labels", LABELS, "--class-weights", weights, "--validate", folder / "test")
    assert job.done["validation"]["class_accuracy"][worst] > recall[worst]


def test_wrong_polygons_do_little_harm(tmp_path):
    def accuracy(wrong):
        labels, train, test = annotated.synthetic(seed=6, labels=8, bands=6, size=128, cell=40, noise=1.5, wrong=wrong)
        train, test = write(train, tmp_path / f"train{wrong}"), write(test, tmp_path / f"test{wrong}")
        return accuracy_of(jobs.learn(train, "--labels", labels, "--validate", test))

    assert accuracy(0.2) > accuracy(0) - 0.02


@pytest.mark.parametrize("option", ["--objective=likelihood", "--learn-penalty"])
def test_the_other_objectives_learn_as_well(folder, trained, option):
    job = jobs.learn(folder / "train", "--labels", LABELS, option, "--validate", folder / "test")
    assert job.done["objective"] != trained.done["objective"] and accuracy_of(job) > accuracy_of(trained) - 0.04


def test_a_warm_start_reaches_the_same_objective_sooner(folder, trained):
    warm = jobs.learn(folder / "train", "--labels", LABELS, "--weights", folder / "weights.json")
    assert warm.done["status"] == "converged" and warm.done["round"] < trained.done["round"]
    assert warm.done["objective"] == pytest.approx(trained.done["objective"], abs=0.01)


def test_a_warm_start_that_never_saw_a_class_is_set_aside(small, folder, trained, tmp_path):
    fewer = write([(features, np.where(annotations == 0, UNLABELED, annotations)) for features, annotations in small[0]], tmp_path / "s")
    learn_to(tmp_path / "w.json", fewer, "--labels", LABELS, "--max-rounds", 3)
    warm = jobs.learn(folder / "train", "--labels", LABELS, "--weights", tmp_path / "w.json")
    assert warm.done["weights_digest"] == trained.done["weights_digest"]


def test_wild_weights_to_start_from_are_set_aside(folder, trained, tmp_path):
    weights = json.loads((folder / "weights.json").read_text())
    weights["classes"][0]["bias"] = 1e30
    (tmp_path / "wild.json").write_text(json.dumps(weights))
    assert jobs.learn(folder / "train", "--labels", LABELS, "--weights", tmp_path / "wild.json").done["digest"] == trained.done["digest"]


def test_divergence_stops_the_job_and_writes_nothing(tmp_path):
    """The weights to start from make each of a graph's 600 terms as strong as can be, and two annotations cannot pay for that."""
    (tmp_path / "graph.json").write_text('{"version": 1, "chunks": 1}')
    regions = dict(pairs_scopes=[[0, 1], [1, 2]], pairs_cost=1.0, pairs_features=np.ones((2, 300)) * [[0], [1]])
    np.savez(tmp_path / "chunk-0.npz", scores=np.zeros((3, 2)), features=np.eye(3), annotations=[0, 1, -1], **regions)
    weights = json.loads(jobs.learn(tmp_path, "--labels", 2, "--max-rounds", 1).labels.tobytes())
    weights["terms"] = [term | {"weight": 1e30} for term in weights["terms"]]
    (tmp_path / "wild.json").write_text(json.dumps(weights))
    process = jobs.run("learn", tmp_path, "--labels", 2, "--weights", tmp_path / "wild.json", "-o", tmp_path / "w.json")
    assert (process.returncode, "diverged" in process.stderr, (tmp_path / "w.json").exists()) == (1, True, False), process.stderr


def test_the_job_says_when_a_limit_has_set_the_edges(folder, trained, tmp_path):
    """The classes are stripes that the features do not show, and only 0 and 1 ever touch. Other pairs cost all they may."""
    draw = np.random.default_rng(2)
    stripes = np.broadcast_to(np.arange(60) // 4 % 2, (60, 60))
    scenes = [(draw.normal(size=(60, 60, 1)), annotations) for annotations in (stripes, np.full((60, 60), 2)) * 3]
    options = ("--labels", 3, "--objective", "likelihood", "--learn-penalty", "--windows", 0, "--max-rounds", 60)
    done = jobs.learn(write(scenes, tmp_path), *options).done
    assert done["weights_at_limit"] > 0 and "limit" in done["hint"]
    assert (trained.done["weights_at_limit"], trained.done["objective_kind"]) == (0, "estimate") and "hint" not in trained.done


def test_edges_follow_the_guide(tmp_path):
    """The features are very noisy. The guide shows every parcel's outline and says nothing of its class."""
    draw = np.random.default_rng(3)

    def scenes(name, count):
        for kind in ("plain", "guided"):
            (tmp_path / kind / name).mkdir(parents=True)
        for number in range(count):
            parcel = cKDTree(draw.uniform(0, 64, (30, 2))).query(np.indices((64, 64)).reshape(2, -1).T)[1].reshape(64, 64)
            classes = draw.integers(3, size=30)[parcel]
            scene = (np.eye(3)[classes] + 2.5 * draw.normal(size=(64, 64, 3)), classes)
            for kind in ("plain", "guided"):
                write([scene], tmp_path / "new").joinpath("00").rename(tmp_path / kind / name / f"s{number}")
            np.save(tmp_path / "guided" / name / f"s{number}" / "guide.npy", draw.integers(256, size=(30, 2), dtype=np.uint8)[parcel])

    scenes("train", 8)
    scenes("test", 4)
    found = {}
    for kind in ("plain", "guided"):
        options = ("--labels", 3, "--validate", tmp_path / kind / "test")
        found[kind] = accuracy_of(learn_to(tmp_path / f"{kind}.json", tmp_path / kind / "train", *options))
    assert found["guided"] > found["plain"] + 0.05

    plain, guided, weights = tmp_path / "plain/test/s0", tmp_path / "guided/test/s0", ("--weights", tmp_path / "guided.json")
    Image.fromarray(np.dstack([np.load(guided / "guide.npy")[..., 0]] * 3)).save(tmp_path / "three.png")
    assert (jobs.label(plain, *weights, "--guide", guided / "guide.npy").labels == jobs.label(guided, *weights).labels).all()
    for arguments, words in [
        ((plain, *weights), "needs a guide of 2 bands"),
        ((plain, *weights, "--guide", tmp_path / "three.png"), "needs a guide of 2 bands"),
        ((guided, "--weights", tmp_path / "plain.json"), "learned without one"),
    ]:
        process = jobs.run("label", *arguments, "-o", tmp_path / "x.npy")
        assert process.returncode == 2 and words in process.stderr, process.stderr


VALUES = np.array([11, 12, 21, 22, 41, 7] + [UNLABELED] * 250)
GROUPS = np.array([10, 10, 20, 20, 400, 400] + [UNLABELED] * 250)


def legend(path, **changes):
    names = {10: "water", 20: "built", 400: "trees"}
    classes = [{"name": f"c{c}", "group": f"all/{names[GROUPS[c]]}", "value": int(VALUES[c]), "color": f"#0000{c:02}"} for c in range(LABELS)]
    path.write_text(json.dumps({"classes": classes, "groups": [{"name": name, "value": value} for value, name in names.items()], **changes}))
    return path


def test_codes_go_in_and_come_out_by_the_legend(small, folder, trained, tmp_path):
    """The same scenes as images/ and masks/, with other codes, give the same weights."""
    for name in ("images", "masks"):
        (tmp_path / name).mkdir()
    for number, (features, annotations) in enumerate(small[0]):
        np.save(tmp_path / "images" / f"{number:02}.npy", features)
        Image.fromarray(VALUES[annotations].astype(np.uint8)).save(tmp_path / "masks" / f"{number:02}.png")
    coded = learn_to(tmp_path / "w.json", tmp_path, "--legend", legend(tmp_path / "legend.json"))
    assert coded.done["weights_digest"] == trained.done["weights_digest"]

    scene, weights = folder / "test/00", ("--weights", tmp_path / "w.json")
    expected = VALUES[jobs.label(scene, "--weights", folder / "weights.json").labels]
    assert (jobs.label(scene, *weights).labels == expected).all()
    jobs.succeed("label", scene, *weights, "-o", tmp_path / "map.tif")
    with rasterio.open(tmp_path / "map.tif") as file:
        assert (file.read(1) == expected).all() and file.colormap(1)[41][:3] == (0, 0, 4) and file.tags()["CLASS_41"] == "c4"
    Image.fromarray(np.full(expected.shape, 22, np.uint8)).save(tmp_path / "pins.png")
    assert (jobs.label(scene, *weights, "--pins", tmp_path / "pins.png").labels == 22).all()


def test_weights_follow_their_classes_into_a_legend_of_another_order(small, folder, trained, tmp_path):
    codes = np.array([111, 211, 255, 311, 312, 523] + [65535] * 250, np.uint16)
    scenes = write([(features, codes[annotations]) for features, annotations in small[0]], tmp_path / "scenes")
    classes = [{"name": f"c{c}", "value": int(codes[c])} for c in range(LABELS)]
    legend(tmp_path / "first.json", classes=classes, groups=[])
    legend(tmp_path / "second.json", classes=[classes[c] for c in (4, 2, 5, 0, 1, 3)], groups=[])
    learn_to(tmp_path / "w.json", scenes, "--legend", tmp_path / "first.json")
    label = lambda weights, *more: jobs.label(folder / "test/00", "--weights", tmp_path / weights, *more).labels
    expected = label("w.json")
    assert (expected == codes[jobs.label(folder / "test/00", "--weights", folder / "weights.json").labels]).all()
    assert (label("w.json", "--legend", tmp_path / "second.json") == expected).mean() > 0.99
    learn_to(tmp_path / "warm.json", scenes, "--legend", tmp_path / "second.json", "--weights", tmp_path / "w.json", "--max-rounds", 1)
    assert (label("warm.json") == expected).mean() > 0.99


def test_a_legend_never_gives_a_class_the_name_of_another(folder, tmp_path):
    """N10. Classes may be reordered, or renamed in their places."""
    def named(names):
        return "--legend", legend(tmp_path / "legend.json", classes=[{"name": name} for name in names], groups=[])

    learn_to(tmp_path / "w.json", folder / "train", *named("abcdef"), "--max-rounds", 3)
    model = folder / "test/00", "--weights", tmp_path / "w.json"
    expected = jobs.label(*model).labels
    assert (jobs.label(*model, *named("uvwxyz")).labels == expected).all()
    assert (np.array([1, 0, 2, 3, 4, 5])[jobs.label(*model, *named("bacdez")).labels] == expected).mean() > 0.99
    process = jobs.run("label", *model, *named("zabcde"), "-o", tmp_path / "x.npy")
    assert process.returncode == 2 and "does not fit the weights' classes" in process.stderr


def test_nor_does_it_swap_the_codes_of_weights_that_have_no_legend(tmp_path):
    """N46. The annotations had the codes 0 to 2, so a legend that lists those in another order cannot go by its order."""
    def coded(*values):
        return "--legend", legend(tmp_path / "legend.json", classes=[{"name": f"c{value}", "value": value} for value in values], groups=[])

    _, train, _ = annotated.synthetic(seed=0, labels=3, bands=3, size=48, noise=0.5, wrong=0)
    scenes = write(train[:2], tmp_path / "train")
    learn_to(tmp_path / "w.json", scenes, "--labels", 3, "--max-rounds", 3)
    model = scenes / "00", "--weights", tmp_path / "w.json"
    expected = jobs.label(*model).labels
    for values in [(0, 1, 2), (1, 2, 3), (30, 10, 20)]:
        assert (jobs.label(*model, *coded(*values)).labels == np.array(values)[expected]).all()
    process = jobs.run("label", *model, *coded(2, 0, 1), "-o", tmp_path / "x.npy")
    assert process.returncode == 2 and "would swap the classes" in process.stderr


def test_groups_help_a_few_scribbles(tmp_path):
    _, train, test = annotated.synthetic(seed=8, labels=LABELS, bands=3, size=96, noise=2.5, drawn="interiors", wrong=0)
    draw = np.random.default_rng(4)
    kept = [draw.random(annotations.shape) < 0.0003 for _, annotations in train]
    options = ("--legend", legend(tmp_path / "legend.json"), "--validate", write([(f, VALUES[a]) for f, a in test], tmp_path / "test"))
    found = {}
    for name, rest in [("scribbles", np.full(256, UNLABELED)), ("groups", GROUPS)]:
        scenes = [(f, np.where(keep, VALUES[a], rest[a])) for (f, a), keep in zip(train, kept)]
        found[name] = accuracy_of(jobs.learn(write(scenes, tmp_path / name), *options))
    assert found["groups"] > found["scribbles"] + 0.02


@pytest.mark.parametrize(
    "code, changes, words",
    [
        (13, {}, "annotations.npy holds 13 at [5, 7]; no class or group of the legend has that value"),
        (11, {"groups": [{"name": "ice", "value": 90}]}, 'legend.json: the group "ice" has no class'),
        (11, {"groups": [{"name": "trees", "value": 41}]}, '"c4" and "trees" both have the value 41'),
        (11, {"classes": [{"name": "a", "value": 65535}, {"name": "b"}], "groups": []}, "which means no data"),
    ],
)
def test_bad_codes_and_legends_are_refused(small, tmp_path, code, changes, words):
    scenes = write([(small[0][0][0], with_value(VALUES[small[0][0][1]], code))], tmp_path / "s")
    process = jobs.run("learn", scenes, "--legend", legend(tmp_path / "legend.json", **changes), "-o", tmp_path / "w.json")
    assert process.returncode == 2 and words in process.stderr, process.stderr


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
    drawn = write([(features,)], tmp_path / "drawn")
    (drawn / "00/annotations.geojson").write_text("{}")
    (tmp_path / "junk.json").write_text('{"recipe": 1}')
    weights, learn = ("--weights", folder / "weights.json"), ("--labels", LABELS, "-o", tmp_path / "w.json")
    for arguments, words in [
        (("learn", mixed, *learn), "has 2 bands"),
        (("learn", drawn, *learn), "seamline rasterize"),
        (("learn", tmp_path / "empty", *learn), "holds no scenes"),
        (("learn", mixed / "01", *weights, *learn), "learned on 3 bands"),
        (("learn", folder / "train", "--validate", mixed / "01", *learn), "learned on 3 bands"),
        (("learn", folder / "train", "--class-weights", "1,2", *learn), "give 6 class weights"),
        (("label", mixed / "01", *weights, "-o", tmp_path / "x.npy"), "learned on 3 bands"),
        (("marginals", mixed / "00", "--weights", tmp_path / "junk.json", "-o", tmp_path / "x.npy"), "does not hold weights"),
    ]:
        process = jobs.run(*arguments)
        assert process.returncode == 2 and words in process.stderr, process.stderr
