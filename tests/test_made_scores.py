"""The scores of weights and of the filter are made in blocks and kept, which changes nothing but the time."""

import numpy as np
import pytest

import rasters
from lands import land, learn_correction, run, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")


def many_classes(side=288, classes=40):
    """Probabilities as bytes, of which most are 0, with a hole. Also the truth and an image."""
    rng = np.random.default_rng(5)
    truth = rng.integers(classes, size=(side // 32, side // 32), dtype=np.uint8).repeat(32, 0).repeat(32, 1)
    rival = np.roll(truth, (9, -7), (0, 1))
    label = np.arange(classes)[:, None, None]
    shares = rng.integers(100, 160, truth.shape)
    odds = np.uint8(shares * (label == truth) + (230 - shares) * (label == rival))
    odds[:, 250:270, 100:133] = 0
    return odds, truth, np.uint8(5 * truth + rng.integers(1, 4, (3, side, side)))


def test_the_filter_gives_one_answer_whatever_type_holds_many_classes():
    odds, truth, image = many_classes()
    options = ("--scores", "probabilities", "--guide", write("guide.tif", image), "--filter")
    of_bytes = run("label", write("bytes.tif", odds), *options, "-o", "bytes.npy")
    of_words = run("label", write("words.tif", np.uint16(odds)), *options, "-o", "words.npy")
    assert (of_bytes["digest"], of_bytes["score"]) == (of_words["digest"], of_words["score"])
    labels, has_data = np.load("bytes.npy"), odds.any(0)
    assert np.array_equal(labels != 255, has_data)
    assert (labels == truth)[has_data].mean() > 0.99 > (odds.argmax(0) == truth)[has_data].mean()


def test_the_filter_keeps_to_a_mask_among_many_classes():
    odds, truth, image = (it[..., :64, :64] for it in many_classes())
    logits = np.log(np.float32(odds) + 0.01)
    logits[truth[0, 0], 5:30:6, 3:30:7] = -np.inf
    options = ("--scores", "logits", "--guide", write("guide.tif", image), "--filter", "--smoothing", 5)
    run("label", write("masked.tif", logits), *options, "-o", "map.npy")
    labels = np.load("map.npy")
    assert np.isfinite(np.take_along_axis(logits, labels[None], 0)).all()
    assert (labels == truth).mean() > 0.98


def test_kept_scores_give_the_map_and_the_confidence_of_those_that_are_made_again():
    truth, logits, image = land(side=320)
    learn_correction(*(it[..., :96, :96] for it in (truth, logits, image)))
    options = ("--guide", write("guide.tif", image), "--weights", "weights.json", "--min-area", 30)
    label = ("label", write("logits.tif", logits), *options)
    kept = run(*label, "-o", "kept.tif", "--confidence", "kept-sure.tif", "--state", "state")
    # The job has ended in an earlier process, so this one has to make all the scores of its confidence.
    again = run(*label, "-o", "again.tif", "--confidence", "again-sure.tif", "--state", "state")
    assert kept["written_digest"] == again["written_digest"]
    assert np.array_equal(rasters.read("kept-sure.tif"), rasters.read("again-sure.tif"))
    assert (rasters.read("kept.tif") == truth).mean() > 0.95
