"""`learn --scores`, the gate that keeps weights to the ground that they know, and the edge-aware filter."""

import json

import numpy as np
import pytest
import rasterio

import annotated
import jobs
import rasters
from annotated import UNLABELED, write

COLOURS = np.array([(150, 120, 90), (90, 140, 80), (70, 90, 130), (180, 170, 170)])
OTHER_COLOURS = np.array([(30, 230, 220), (240, 30, 40), (20, 240, 10), (230, 20, 250)])


def scene(seed, colours=COLOURS, side=96, is_confused=True):
    """Logits, annotations and an image of square parcels. A confused network takes class 2 for class 1."""
    draw = np.random.default_rng(seed)
    truth = draw.integers(0, 4, (side // 8 + 1,) * 2, np.uint8).repeat(8, 0).repeat(8, 1)[:side, :side]
    logits = 4 * np.eye(4)[np.where(is_confused & (truth == 2), 1, truth)] + draw.normal(0, 0.7, (side, side, 4))
    image = colours[truth] + draw.normal(0, 6, (side, side, 3))
    return np.float32(logits), truth, np.uint8(image.clip(0, 255))


def probabilities(logits):
    return np.exp(logits) / np.exp(logits).sum(-1, keepdims=True)


def saved(arrays, folder):
    return write([arrays], folder) / "00"


def tif(path, array, **how):
    path.parent.mkdir(parents=True, exist_ok=True)
    return rasters.write(path, np.moveaxis(np.atleast_3d(array), 2, 0), **how)


def band(path):
    with rasterio.open(path) as raster:
        return raster.read(1)


def refusal(*arguments):
    process = jobs.run(*arguments)
    assert process.returncode == 2, process.stderr
    return process.stderr


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("correcting")
    write([scene(seed) for seed in range(4)], folder / "train")
    write([scene(9)], folder / "held-out")
    return folder


@pytest.fixture(scope="module")
def learned(folder):
    job = jobs.learn(folder / "train", "--scores", "logits", "--windows", 1, "--validate", folder / "held-out")
    (folder / "weights.json").write_bytes(job.labels.tobytes())
    return job


@pytest.fixture(scope="module")
def weights(folder, learned):
    return "--weights", folder / "weights.json"


@pytest.fixture(scope="module")
def plain_weights(folder):
    """Learned from the image alone."""
    scenes = write([(image, truth) for _, truth, image in map(scene, range(4))], folder / "images")
    jobs.succeed("learn", scenes, "--labels", 4, "--windows", 0, "-o", folder / "plain.json")
    return "--weights", folder / "plain.json"


def test_the_network_is_corrected_on_familiar_ground_and_its_own_score_is_shown(learned):
    logits, truth, _ = scene(9)
    validation = learned.done["validation"]
    assert validation["network"]["accuracy"] == pytest.approx(np.mean(logits.argmax(2) == truth))
    assert validation["network"]["accuracy"] < 0.85 and validation["accuracy"] > 0.95
    assert learned.done["scenes"] == 4


def test_the_network_is_left_alone_on_other_ground(weights, tmp_path):
    arrays = scene(20, OTHER_COLOURS, is_confused=False)
    job = jobs.label(saved(arrays, tmp_path), *weights)
    assert job.done["unfamiliar"] == 1 and np.mean(job.labels == arrays[1]) > 0.99


def test_a_class_that_was_never_annotated_keeps_the_networks_word(tmp_path):
    scenes = [(logits, np.where(truth == 3, UNLABELED, truth), image) for logits, truth, image in map(scene, range(3))]
    job = jobs.learn(
        write(scenes, tmp_path / "a"),
        "--scores",
        "logits",
        "--windows",
        0,
        "--validate",
        write([scene(0)], tmp_path / "b"),
    )
    assert min(job.done["validation"]["class_accuracy"]) > 0.9


def test_scores_may_be_stored_in_any_way(weights, tmp_path):
    logits, truth, image = scene(1)
    wanted = jobs.label(saved((logits, truth, image), tmp_path), *weights).labels
    guide = "--guide", tif(tmp_path / "image.tif", image)
    assert np.array_equal(jobs.label(tif(tmp_path / "a.tif", logits), *weights, *guide).labels, wanted)
    as_bytes = np.uint8(np.rint(255 * probabilities(logits)))
    for values, kind in (
        (logits + 30, "logits"),
        (probabilities(logits), "probabilities"),
        (as_bytes, "probabilities"),
    ):
        assert (
            np.mean(jobs.label(tif(tmp_path / "b.tif", values), *weights, *guide, "--scores", kind).labels == wanted)
            > 0.995
        )
    for model in (tif(tmp_path / "c.tif", as_bytes), saved((as_bytes, truth, image), tmp_path)):
        assert "probabilities" in refusal("label", model, *weights, *guide, "-o", tmp_path / "map.tif")


def test_one_band_is_a_sigmoid_and_needs_no_guide(tmp_path):
    scenes = [(logits[..., :1] - 5, np.uint8(truth == 0)) for logits, truth, _ in map(scene, range(3))]
    validation = jobs.learn(write(scenes, tmp_path), "--scores", "logits", "--windows", 0, "--validate", tmp_path).done[
        "validation"
    ]
    assert validation["network"]["accuracy"] < 0.85 and validation["accuracy"] > 0.95


def test_a_stack_of_scores_and_image_is_no_networks_output(tmp_path):
    logits, truth, image = scene(0)
    stack = saved((np.dstack([logits, image]), truth), tmp_path)
    assert "has 7 bands" in refusal("learn", stack, "--scores", "logits", "--labels", 4, "-o", tmp_path / "w.json")


def test_learning_gives_the_same_bits_anywhere(folder, learned):
    flags = "--scores", "logits", "--windows", 1, "--threads", 1, "--shards", 3
    assert (
        jobs.learn(folder / "train", *flags, env={"SEAMLINE_ISA": "portable"}).labels.tobytes()
        == learned.labels.tobytes()
    )


@pytest.fixture(scope="module")
def mosaic(folder):
    """Familiar ground on the left and other ground on the right, with a hole. It spans several blocks of the filter."""
    halves = scene(30, side=300), scene(31, OTHER_COLOURS, side=300, is_confused=False)
    logits, truth, image = (np.hstack(pair) for pair in zip(*halves, strict=True))
    logits[250:262, 100:140] = np.nan
    np.save(folder / "truth.npy", truth)
    return tif(folder / "logits.tif", logits), "--guide", tif(folder / "image.tif", image)


@pytest.mark.parametrize("has_weights", [True, False])
def test_labeling_gives_the_same_bits_anywhere(mosaic, weights, has_weights):
    model = *mosaic, *(weights if has_weights else ("--scores", "logits", "--filter")), "--tile", 100
    wanted = jobs.label(*model, "--threads", 1)
    assert (wanted.labels[250:262, 100:140] == 255).all()
    for isa in jobs.instruction_sets():
        assert jobs.label(*model, "--threads", 3, "--shards", 5, env={"SEAMLINE_ISA": isa}).answer == wanted.answer
    unsplit = jobs.label(*model[:-1], 1000).done
    assert unsplit["score"] <= wanted.done["bound"] and wanted.done["score"] <= unsplit["bound"]


def test_the_filter_improves_a_real_networks_map(test_data, tmp_path):
    image, truth = annotated.dubai_scene("tile6", "007")
    model = test_data / "dubai-network/learn/tile6_part007.logits.tif", "--scores", "logits"
    plain = jobs.label(*model, "--guide", tif(tmp_path / "a.tif", image)).labels
    filtered = jobs.label(*model, "--guide", tmp_path / "a.tif", "--filter").labels
    assert np.mean(filtered == truth) > np.mean(plain == truth)
    in_other_units = jobs.label(*model, "--guide", tif(tmp_path / "b.tif", np.float32(image / 256)), "--filter").labels
    assert np.array_equal(in_other_units, filtered)


def test_plain_weights_refuse_foreign_ground_unless_it_is_trusted(plain_weights, tmp_path):
    foreign = saved(scene(20, OTHER_COLOURS)[2:], tmp_path)
    assert "unfamiliar" in refusal("label", foreign, *plain_weights, "-o", tmp_path / "map.npy")
    process = jobs.run(
        "label",
        foreign,
        *plain_weights,
        "--trust-input",
        "-o",
        tmp_path / "map.npy",
        "--confidence",
        tmp_path / "sure.tif",
    )
    assert process.returncode == 0 and "about 100% of the image" in process.stdout + process.stderr
    assert band(tmp_path / "sure.tif").max() <= 0.25


def test_the_confidence_of_plain_weights_heeds_the_vicinity_whatever_the_tiles(plain_weights, tmp_path):
    image = np.float32(scene(22, side=120)[2])
    image[20:50, 30:70] = np.nan
    files = "-o", tmp_path / "map.tif", "--confidence", tmp_path / "sure.tif", "--trust-map", tmp_path / "trust.tif"
    for more in [(), ("--update",)]:
        image[60:70, 60:70] = COLOURS[len(more)]
        jobs.succeed("label", tif(tmp_path / "image.tif", image), *plain_weights, "--tile", 25, *files, *more)
    labels, sure, trust = (band(it) for it in files[1::2])
    unsmoothed = json.loads(plain_weights[1].read_text())
    (tmp_path / "own.json").write_text(json.dumps(unsmoothed | {"strengths": [0] * len(unsmoothed["strengths"])}))
    own = jobs.solve("marginals", tmp_path / "image.tif", "--weights", tmp_path / "own.json").labels
    weights = np.array([np.interp(np.arange(120), np.arange(7.5, 128, 16), row) for row in np.eye(8)]).repeat(16, 0)
    near = np.einsum("ay,abc,bx->yxc", weights[:120], np.nan_to_num(own), weights[:120], optimize=True)
    least = np.take_along_axis(np.minimum(own, near / near.sum(2, keepdims=True)), labels[..., None] % 4, 2)[..., 0]
    np.testing.assert_allclose(sure, trust * least + (1 - trust) * least**8, atol=0.005)

    pins = np.full(labels.shape, 255, np.uint8)
    pins[90, 90] = (labels[90, 90] + 1) % 4
    jobs.succeed("label", tmp_path / "image.tif", *plain_weights, *files, "--pins", tif(tmp_path / "pins.tif", pins))
    assert band(tmp_path / "sure.tif")[90, 90] == 1


def test_annotations_of_one_class_are_refused_unless_they_are_trusted(tmp_path):
    _, truth, image = scene(23, side=32)
    scenes = write([(image, np.where(truth == 2, truth, UNLABELED))], tmp_path / "scenes")
    command = "learn", scenes, "--labels", 4, "--max-rounds", 1, "-o", tmp_path / "weights.json"
    complaint = refusal(*command)
    assert "only one class is annotated" in complaint and "the code 2" in complaint and not command[-1].exists()
    jobs.succeed(*command, "--trust-input")


@pytest.mark.parametrize("case", ["alike", "darker", "one class", "nearly empty"])
def test_plain_weights_take_sound_images_that_look_unusual(plain_weights, case, tmp_path):
    image = scene(21, COLOURS[[2] * 4] if case == "one class" else COLOURS)[2]
    image = np.uint8(0.8 * image) if case == "darker" else image
    if case == "nearly empty":
        image[8:] = 0
    jobs.label(saved((image,), tmp_path), *plain_weights)


TONES = {
    "inverted": lambda image: 255 - image,
    "much too dark": lambda image: np.uint8(0.25 * image),
    "washed out": lambda image: np.uint8(0.35 * image + 160),
}


@pytest.fixture(scope="module")
def dubai_weights(test_data, tmp_path_factory):
    folder = tmp_path_factory.mktemp("tones")
    scenes = write(
        [annotated.dubai_scene(f"tile{place}", f"00{part}") for place in "134" for part in "159"], folder / "train"
    )
    jobs.succeed("learn", scenes, "--labels", 5, "--windows", 0, "--max-rounds", 1, "-o", folder / "weights.json")
    return "--weights", folder / "weights.json", "--window", "0,0,32x32"


@pytest.mark.parametrize("tones", TONES)
def test_plain_weights_refuse_known_ground_in_other_tones(dubai_weights, tones, tmp_path):
    for place in "134":
        image = TONES[tones](annotated.dubai_scene(f"tile{place}", "008")[0])
        command = "label", saved((image,), tmp_path), *dubai_weights, "-o", tmp_path / f"{place}.npy"
        assert f"seems to be {tones}" in refusal(*command)
    jobs.succeed(*command, "--trust-input")


@pytest.mark.parametrize(("place", "part"), [("1", "004"), ("3", "004"), ("4", "002"), ("6", "003")])
def test_plain_weights_take_a_desert_a_sea_and_another_place(dubai_weights, place, part, tmp_path):
    image = annotated.dubai_scene(f"tile{place}", part)[0]
    for brightness in (1, 0.8):
        jobs.label(saved((np.uint8(brightness * image),), tmp_path), *dubai_weights)


def test_a_negative_that_is_also_a_sound_scene_is_taken(tmp_path):
    """No check can refuse it: the negative of one scene of sand and water has the bytes of another."""
    colours = np.array([(200, 180, 150), (55, 75, 105)] * 2)
    scenes = [(image, truth % 2) for _, truth, image in (scene(seed, colours, side=256) for seed in range(2))]
    scenes.append((255 - scenes[0][0], 1 - scenes[0][1]))
    weights = tmp_path / "w.json"
    jobs.succeed("learn", write(scenes, tmp_path / "train"), "--labels", 2, "--windows", 0, "-o", weights)
    for number in (0, 2):
        labels = jobs.label(tmp_path / f"train/{number:02}", "--weights", weights).labels
        assert np.mean(labels == scenes[number][1]) > 0.99


@pytest.mark.parametrize("factor", [10_000 / 255, 1 / 255])
def test_other_units_are_refused_even_by_weights_without_a_gate(plain_weights, weights, factor, tmp_path):
    content = json.loads(plain_weights[1].read_text())
    del content["gate"]
    (tmp_path / "old.json").write_text(json.dumps(content))
    logits, truth, image = scene(22)
    for arrays, given in (((factor * image,), tmp_path / "old.json"), ((logits, truth, factor * image), weights[1])):
        command = "label", saved(arrays, tmp_path), "--weights", given, "-o", tmp_path / "map.npy"
        assert "other units" in refusal(*command)
        jobs.succeed(*command, "--trust-input")


def test_a_graphs_weights_refuse_other_units_too(tmp_path):
    draw = np.random.default_rng(0)
    truth = np.arange(200) // 10 % 2
    features = 5 + truth[:, None] + draw.normal(0, 0.5, (200, 2))
    for name, factor in (("same", 1), ("other", 1000)):
        (tmp_path / name).mkdir()
        (tmp_path / name / "graph.json").write_text('{"version": 1, "chunks": 1}')
        chain = {"chain_scopes": np.c_[:199, 1:200], "chain_cost": np.ones(199)}
        np.savez(
            tmp_path / name / "chunk-0.npz",
            scores=np.zeros((200, 2)),
            features=factor * features,
            annotations=truth,
            **chain,
        )
    jobs.succeed("learn", tmp_path / "same", "--labels", 2, "-o", tmp_path / "w.json")
    flags = "--weights", tmp_path / "w.json", "-o", tmp_path / "labels.npy"
    jobs.succeed("label", tmp_path / "same", *flags)
    assert "other units" in refusal("label", tmp_path / "other", *flags)
    jobs.succeed("label", tmp_path / "other", *flags, "--trust-input")


def test_the_trust_shows_which_ground_is_familiar_alone_and_on_a_cluster(folder, learned, mosaic, weights, tmp_path):
    def maps(name, *flags):
        paths = tmp_path / f"{name}.tif", tmp_path / f"{name}-trust.tif"
        jobs.succeed("label", *mosaic, *weights, "-o", paths[0], "--trust-map", paths[1], *flags)
        return np.array([band(path) for path in paths])

    wanted = maps("alone")
    trust = wanted[1]
    assert trust[:240, :150].mean() > 0.8 and trust[:, 320:].max() == 0 and np.isnan(trust[250:262, 100:140]).all()
    assert np.mean(wanted[0] == np.load(folder / "truth.npy")) > 0.93
    assert np.array_equal(maps("part", "--window", "7,133,90x170")[1], trust[7:97, 133:303])
    cluster = "--cluster", tmp_path / "cluster"
    try:
        jobs.succeed("cluster", "up", cluster[1], "--nodes", 3, "--threads", 1, "--allow-read", folder)
        for name, flags in (("shared", cluster), ("uploaded", (*cluster, "--upload"))):
            assert np.array_equal(maps(name, *flags), wanted, equal_nan=True)
            job = jobs.learn(folder / "train", "--scores", "logits", "--windows", 1, *flags)
            assert job.labels.tobytes() == learned.labels.tobytes()
    finally:
        jobs.run("cluster", "down", cluster[1])


def test_only_weights_have_a_trust(mosaic, tmp_path):
    flags = "-o", tmp_path / "map.tif", "--trust-map", tmp_path / "trust.tif"
    assert "--trust-map" in refusal("label", *mosaic, "--scores", "logits", *flags)


def test_python_learns_from_arrays_and_from_the_stores_of_predict(tmp_path):
    seamline = pytest.importorskip("seamline")

    def network(window):
        distances = np.linalg.norm(window - COLOURS[:, :, None, None], axis=1)
        return np.float32(-distances[[0, 2, 1, 3]] / 20)

    for seed in range(3):
        _, truth, image = scene(seed)
        guide = tif(tmp_path / f"scenes/{seed}/guide.tif", image)
        tif(guide.with_name("annotations.tif"), truth)
        store = seamline.predict(network, guide, guide.with_name("features.zarr"))
    image = np.moveaxis(image, 2, 0)
    for scenes, model, kind in (
        (tmp_path / "scenes", store, "probabilities"),
        ([seamline.Scene(network(image), truth, image)], network(image), "logits"),
    ):
        learned = seamline.learn(scenes, scores=kind, windows=0, threads=2)
        result = seamline.label(model, weights=learned, guide=image, trust_map=tmp_path / f"{kind}.tif")
        assert np.mean(result.labels == truth) > 0.95 and band(tmp_path / f"{kind}.tif").mean() > 0.8
