"""Classes keep their names in learning, and under weights."""

import numpy as np
import pytest
import rasterio

import rasters
import seamline

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

NAMES = ["water", "trees", "urban"]
TRUTH = np.uint8(np.random.default_rng(1).integers(0, 3, (5, 5)).repeat(12, 0).repeat(12, 1))
LOGITS = np.float32(3 * (np.arange(3)[:, None, None] == TRUTH) + np.random.default_rng(2).normal(size=(3, 60, 60)))


def legend(names):
    return {"classes": [{"name": name} for name in names]}


def learn(features, annotations=None, **how):
    annotations = annotations or rasters.write("truth.tif", TRUTH)
    seamline.learn(features, "weights.json", annotations=annotations, threads=1, **how)


@pytest.mark.parametrize("names", [["Trees", "Urban", "Water"], ["trees ", "Water", "urban"]])
def test_weights_follow_their_classes_into_another_order_and_spelling(names):
    learn(image := rasters.write("image.tif", LOGITS), legend=legend(NAMES))
    labels = seamline.label(image, weights="weights.json", legend=legend(names), threads=1).labels
    assert (np.array([NAMES.index(it.strip().lower()) for it in names])[labels] == TRUTH).mean() > 0.9


def test_the_names_of_a_networks_bands_serve_without_a_legend():
    scores, recoded = rasters.write("logits.tif", LOGITS), rasters.write("recoded.tif", np.uint8([1, 0, 2])[TRUTH])
    with rasterio.open(scores, "r+") as file:
        file.descriptions = NAMES
    with rasterio.open(recoded, "r+") as file:
        file.update_tags(CLASS_0="trees", CLASS_1="water", CLASS_2="urban")
    with pytest.raises(seamline.BadInput, match="has the code"):
        learn(scores, recoded, scores="logits")
    learn(scores, scores="logits")
    with pytest.raises(seamline.BadInput, match="has the code"):
        seamline.label(scores, weights="weights.json", pins=recoded, threads=1)
    seamline.label(scores, "map.tif", weights="weights.json", threads=1)
    assert [it["name"] for it in seamline.areas("map.tif")["classes"]] == NAMES
    translated = {"classes": [{"name": name, "value": code} for code, name in enumerate(["eau", "bois", "ville"], 1)]}
    seamline.label(scores, "carte.tif", weights="weights.json", legend=translated, threads=1)
    assert (rasters.read("carte.tif") == rasters.read("map.tif") + 1).all()
