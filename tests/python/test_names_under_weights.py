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


def names_in(path):
    return {it.get("name") for it in seamline.areas(path)["classes"]}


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
    with pytest.raises(seamline.BadInput, match="has the code"):
        seamline.label(scores, weights="weights.json", previous=recoded, threads=1)
    seamline.label(scores, "map.tif", weights="weights.json", threads=1)
    assert not names_in("map.tif") & set(NAMES)
    seamline.label(scores, "named.tif", weights="weights.json", legend=legend(NAMES), threads=1)
    assert [it["name"] for it in seamline.areas("named.tif")["classes"]] == NAMES
    translated = {"classes": [{"name": name, "value": code} for code, name in enumerate(["eau", "bois", "ville"], 1)]}
    seamline.label(scores, "carte.tif", weights="weights.json", legend=translated, threads=1)
    assert (rasters.read("carte.tif") == rasters.read("map.tif") + 1).all()


@pytest.mark.parametrize(
    ("bands", "names", "codes"), [(2 * LOGITS[0] - 3, ["water"], [0, 1, 1]), (LOGITS, NAMES, [1, 0, 2])], ids=["1", "3"]
)
def test_the_name_of_a_band_goes_to_no_other_class_of_the_annotations(bands, names, codes):
    with rasterio.open(scores := rasters.write("logits.tif", bands), "r+") as file:
        file.descriptions = names
    learn(scores, rasters.write("recoded.tif", truth := np.uint8(codes)[TRUTH]), scores="logits")
    seamline.label(scores, "map.tif", weights="weights.json", threads=1)
    assert (rasters.read("map.tif") == truth).mean() > 0.9
    assert not names_in("map.tif") & set(names)
