"""Beliefs, confidences and digests are those of the user's model, and show nothing of the solver's own steps."""

import json
from pathlib import Path

import numpy as np
import pytest
import rasterio

import rasters
from lands import land, run, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")


def test_filtered_beliefs_of_many_classes_do_not_depend_on_the_type_of_the_file():
    _, logits, image = land(side=32, lead=6)
    probabilities = np.zeros((180, 32, 32))
    probabilities[:3] = np.rint(255 * rasters.softmax(logits))
    options = ("--scores", "probabilities", "--guide", write("guide.tif", image), "--filter")
    for kind in "uint8", "uint16":
        run("marginals", write(f"{kind}.tif", probabilities.astype(kind)), *options, "-o", f"{kind}.npy")
    assert abs(np.load("uint8.npy") - np.load("uint16.npy")).max() < 0.001


def with_and_without_a_hole():
    """Where the one has no data, the other is certain of class 0, which is what the solver puts into a hole."""
    logits = land(side=64)[1]
    logits[:, :20] = np.float32([0, -np.inf, -np.inf])[:, None, None]
    holed = logits.copy()
    holed[:, :16] = np.nan
    return logits, holed


@pytest.mark.parametrize("goal", [["label"], ["marginals", "--top", 1, "--smoothing", 0]])
def test_a_hole_counts_in_the_digest(goal):
    scores = [write(f"{number}.tif", it) for number, it in enumerate(with_and_without_a_hole())]
    assert len({run(*goal, it, "--scores", "logits", "-o", f"{it}.npy")["digest"] for it in scores}) == 2


def test_an_update_that_moves_a_hole_has_the_digest_of_its_map():
    whole, holed = with_and_without_a_hole()
    command = ("label", "scores.tif", "--scores", "logits", "--smoothing", 0, "--tile", 24, "-o")
    for number, scores in enumerate([holed, np.where(holed[:, ::-1] == holed[:, ::-1], whole, np.nan), whole]):
        write("scores.tif", np.float32(scores))
        updated, fresh = run(*command, "map.npy", *["--update"][:number]), run(*command, f"{number}.npy")
        assert np.array_equal(np.load("map.npy"), np.load(f"{number}.npy")) and updated["digest"] == fresh["digest"]


def test_weights_for_other_units_have_another_digest():
    truth, _, image = land(side=64)
    write("scenes/a/annotations.tif", truth)
    digests = set()
    for factor in 1, 4:
        write("scenes/a/features.tif", factor * np.float32(image))
        digests.add(run("learn", "scenes", "--labels", 3, "-o", f"{factor}.json")["digest"])
    assert len(digests) == 2


@pytest.mark.parametrize("classes", [24, 33, 64, 180])
@pytest.mark.parametrize("noise, smoothing", [(0.05, 10), (0.2, 3), (1, 5)])
def test_a_single_row_converges_with_any_number_of_classes(classes, noise, smoothing):
    logits = np.float32(noise * np.random.default_rng(5).normal(size=(classes, 1, 150)))
    best = np.zeros(classes)
    for scores in logits[:, 0].T:
        best = scores + np.maximum(best, best.max() - smoothing)
    done = run("label", write("row.tif", logits), "--scores", "logits", "--smoothing", smoothing, "-o", "map.npy")
    assert done["status"] == "converged" and done["score"] - 1e-6 <= best.max() <= done["bound"] + 1e-6


def test_a_class_without_annotations_does_not_vanish_in_silence():
    truth, logits, _ = land(classes=4, lead=4)
    scores = write("scenes/a/features.tif", rasters.softmax(logits))
    write("scenes/a/annotations.tif", np.where(truth < 3, truth, np.uint8(255)))
    assert run("learn", "scenes", "--labels", 4, "-o", "weights.json")["never_predicted"] == [3]
    options = ("--weights", "weights.json", "-o", "map.npy")
    assert "band 4 would vanish" in rasters.refusal("label", scores, *options)
    run("label", scores, *options, "--trust-input")


@pytest.mark.parametrize("form", ["logits", "log probabilities", "percent", "bytes", "unsure", "other features"])
def test_a_class_without_annotations_does_not_vanish_from_scores_of_any_form(form):
    truth, logits, _ = land(classes=4, lead=4)
    chances = rasters.softmax(logits)
    values = {"logits": logits, "log probabilities": np.log(chances), "percent": 100 * chances}
    values |= {"bytes": np.uint8(100 + 10 * logits), "unsure": land(classes=4, lead=0.5)[1]}
    scores = write("scenes/a/features.tif", values.get(form, logits[[1, 2, 0, 3, 0]]))
    write("scenes/a/annotations.tif", np.where(truth < 3, truth, np.uint8(255)))
    run("learn", "scenes", "--labels", 4, "-o", "weights.json")
    command = ("label", scores, "--weights", "weights.json", "-o", "map.npy")
    if form in values:
        assert "band 4 would vanish" in rasters.refusal(*command)
    else:
        run(*command)
        assert (np.load("map.npy") == truth)[truth < 3].mean() > 0.95


def test_a_truths_255_is_a_class_if_the_map_names_it():
    truth, logits, _ = land(side=64)
    classes = [{"name": f"class {code}", "value": code} for code in (0, 128, 255)]
    Path("legend.json").write_text(json.dumps({"classes": classes}))
    options = ("--scores", "logits", "--smoothing", 0, "--legend", "legend.json")
    run("label", write("logits.tif", logits), *options, "-o", "map.tif")
    codes, is_right = np.uint8([0, 128, 255])[truth], logits.argmax(0) == truth
    assert run("evaluate", "map.tif", write("bare.tif", codes))["accuracy"] == pytest.approx(is_right.mean())
    declared = run("evaluate", "map.tif", write("declared.tif", codes, nodata=255))
    assert declared["accuracy"] == pytest.approx(is_right[truth < 2].mean())


def with_codes(*codes):
    classes = [{"name": f"class {index}", "value": code} for index, code in enumerate(codes)]
    Path("legend.json").write_text(json.dumps({"classes": classes}))
    return "scores.tif", "--scores", "logits", "--legend", "legend.json", "--smoothing", 0, "--tile", 24


@pytest.mark.parametrize(
    "goal, key",
    [(["label"], "digest"), (["label", "--min-area", 4], "written_digest"), (["marginals", "--top", 1], "digest")],
)
def test_the_codes_of_the_classes_count_in_the_digest(goal, key):
    write("scores.tif", land(side=48)[1])
    legends = [(0, 1, 2), (1, 0, 2), (10, 20, 300)]
    digests = [run(*goal, *with_codes(*codes), "-o", f"{codes[0]}.tif")[key] for codes in legends]
    plain = run(*goal, "scores.tif", "--scores", "logits", "--smoothing", 0, "--tile", 24, "-o", "plain.tif")[key]
    assert len(set(digests)) == 3 and digests[0] == plain


def test_updates_of_a_map_with_codes_have_the_digests_of_their_maps():
    logits, model = land(side=96)[1], with_codes(10, 20, 30)
    write("scores.tif", logits)
    last = run("label", *model, "-o", "map.tif")
    for step in 1, 2:
        logits[step, :10, :10] += 10 * step
        write("scores.tif", logits)
        # A map that has been touched is checked against its proof, pixel by pixel.
        with rasterio.open("map.tif", "r+", IGNORE_COG_LAYOUT_BREAK="YES") as file:
            file.update_tags(NOTE=step)
        updated, fresh = run("label", *model, "-o", "map.tif", "--update"), run("label", *model, "-o", f"{step}.tif")
        assert (updated["update"]["parent_digest"], updated["digest"]) == (last["digest"], fresh["digest"])
        last = updated
