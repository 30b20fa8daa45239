"""Numbers that stand for something else: a hole, a class, an opaque pixel, or a thousand."""

import numpy as np
import pytest
import xarray

import rasters
import seamline

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

LOGITS = np.float32(np.random.default_rng(0).normal(0, 3, (3, 20, 30)))
HOW = {"scores": "logits", "threads": 1}


def test_the_holes_of_a_picture_are_no_class():
    logits = LOGITS.copy()
    logits[:, :5] = np.nan
    seamline.label(rasters.write("a.tif", logits), "map.png", **HOW)
    classes = seamline.areas("map.png")["classes"]
    assert [it["value"] for it in classes] == [0, 1, 2] and sum(it["pixels"] for it in classes) == 15 * 30


def test_a_legend_may_not_shuffle_the_codes_of_a_coordinate_that_counts_from_one():
    def label(dimension, values):
        scores = xarray.DataArray(LOGITS, {dimension: [1, 2, 3]}, [dimension, "y", "x"])
        return seamline.label(scores, legend={"classes": [{"name": f"c{it}", "value": it} for it in values]}, **HOW)

    with pytest.raises(seamline.BadInput, match="the legend has"):
        label("class", [3, 1, 2])
    indices = label("class", [1, 2, 3]).labels - 1
    for dimension, values in ("class", [0, 1, 2]), ("class", [30, 10, 20]), ("band", [3, 1, 2]):
        assert (label(dimension, values).labels == np.array(values)[indices]).all()


def test_a_guide_of_bytes_that_were_shifted_into_16_bits_keeps_its_alpha():
    def label(opaque):
        image = np.uint16(np.random.default_rng(1).integers(0, 255, (4, 20, 30)) << 8)
        image[3], image[3, :5] = opaque, 0
        guide = rasters.write(f"{opaque}.tif", image, photometric="RGB", alpha="YES")
        return seamline.label(rasters.write("a.tif", LOGITS), guide=guide, **HOW).digest

    assert label(65280) == label(65535)


def test_a_least_area_with_a_comma_for_thousands_is_refused():
    scores = rasters.write("a.tif", LOGITS)
    assert "no commas" in rasters.refusal("label", scores, "--scores", "logits", "--min-area", "2=1,500", "-o", "m.npy")
    for areas in ("2=1,500", "2=1,500m2", "2=1,500,1=3"):
        with pytest.raises(seamline.BadInput, match="no commas"):
            seamline.label(scores, min_area=areas, **HOW)
    sound = "100,2=1", "2=1, 100", "2=1px,100", {2: 1, None: 100}, "2=0,100"
    assert len({seamline.label(scores, min_area=areas, **HOW).labels.tobytes() for areas in sound}) == 1
