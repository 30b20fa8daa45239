"""The confidence is low where the map is wrong."""

import numpy as np
import pytest
from scipy.stats import mannwhitneyu

import annotated
import rasters


def label(folder, *words):
    rasters.run("label", *words, "-o", folder / "map.npy", "--confidence", folder / "sure.tif", "--overwrite")
    return np.load(folder / "map.npy"), rasters.read(folder / "sure.tif")


def test_the_confidence_is_low_inside_a_patch_that_the_network_doubts(tmp_path):
    logits = np.zeros((2, 64, 64), np.float32)
    logits[0] = 6
    logits[0, 8:56, 8:56] = -0.4
    _, sure = label(tmp_path, rasters.write(tmp_path / "a.tif", logits), "--scores", "logits", "--smoothing", 2)
    assert sure[32, 32] < 0.61 and sure[2, 2] > 0.99


@pytest.mark.parametrize("smoothing", [0, 0.01, 1, 8])
@pytest.mark.parametrize("kind", ["logits", "probabilities", "bytes"])
def test_the_confidence_is_the_pixels_own_probability_at_any_smoothing(tmp_path, kind, smoothing):
    logits = rasters.speckled(1, 70, 90)[1]
    own = rasters.softmax(logits)
    stored = {"logits": logits, "probabilities": own, "bytes": np.uint8(np.rint(255 * own))}[kind]
    scores = "logits" if kind == "logits" else "probabilities"
    labels, sure = label(
        tmp_path, rasters.write(tmp_path / "a.tif", stored), "--scores", scores, "--smoothing", smoothing
    )
    assert abs(sure - np.take_along_axis(own, labels[None], 0)[0]).max() < (0.01 if kind == "bytes" else 0.002)


@pytest.mark.parametrize("kind", ["smoothed", "learned"])
def test_the_confidence_finds_a_real_networks_mistakes(test_data, tmp_path, kind):
    """The area under the ROC curve, over all the scenes that are kept for testing."""
    classes, training, testing = annotated.dubai_network()
    if kind == "learned":
        rasters.run(
            "learn",
            annotated.write(training, tmp_path / "train"),
            "--labels",
            classes,
            "--max-rounds",
            4,
            "-o",
            tmp_path / "w.json",
        )
    right, wrong = [], []
    for features, truth, guide in testing:
        if kind == "learned":
            model = annotated.write([(features, truth, guide)], tmp_path) / "00", "--weights", tmp_path / "w.json"
        else:
            logits = rasters.write(tmp_path / "logits.tif", np.moveaxis(np.float32(features[..., :5] / 8), 2, 0))
            model = (
                logits,
                "--scores",
                "logits",
                "--guide",
                rasters.write(tmp_path / "guide.tif", np.moveaxis(guide, 2, 0)),
            )
        labels, sure = label(tmp_path, *model)
        right.append(sure[labels == truth][::7])
        wrong.append(sure[(labels != truth) & (truth != annotated.UNLABELED)][::7])
    right, wrong = np.concatenate(right), np.concatenate(wrong)
    area = mannwhitneyu(right, wrong).statistic / len(right) / len(wrong)
    print(f"area under the ROC curve: {area:.3f}")
    assert area >= 0.75
