"""Scores whose type says more than a float32 or a byte does."""

import numpy as np
import pytest

import chips
import rasters
import seamline
from chips import HOLES, LOGITS, TRUTH

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

DOUBLES = np.float64(LOGITS) / 0.9
ARRAYS = {"numpy": lambda it: it, "xarray": chips.array, "dask": lambda it: chips.array(it).chunk()}


def through(door, folder, values):
    return ARRAYS[door](values) if door in ARRAYS else chips.in_format(door, folder, values)


def label(model, scores="logits", **options):
    return seamline.label(model, scores=scores, threads=1, **options)


DISTORTED = {
    "a billion more": DOUBLES + 1e9,
    "a billion less": DOUBLES - 1e9,
    "a million more": DOUBLES + 1e6,
    "whole": np.int64(DOUBLES) + 10**9,
}
HARMLESS = {
    "a thousand more": DOUBLES + 1000,
    "whole and held": np.int32(10 * DOUBLES) + 10**7,
    "one class masked": DOUBLES - 1e9 * (np.arange(5)[:, None, None] == (TRUTH + 1) % 5),
    "all classes masked": np.where(HOLES, -1.23456789e9, DOUBLES),
    "far outliers": np.where(HOLES, 1e6 * (DOUBLES - 9), DOUBLES),
}


@pytest.mark.parametrize("door", [*chips.FORMATS, *ARRAYS])
def test_logits_are_refused_if_float32_would_change_their_differences(tmp_path, door):
    for name, values in DISTORTED.items():
        model = through(door, tmp_path / name, values)
        for is_trusted in False, True:
            with pytest.raises(seamline.BadInput, match="last digits"):
                label(model, trust_input=is_trusted)
    for name, values in HARMLESS.items():
        labels = label(through(door, tmp_path / name, values), smoothing=0).labels
        assert (np.asarray(labels) == TRUTH)[~HOLES].all()


def test_one_such_pixel_is_found_beyond_the_sample():
    values = np.tile(DOUBLES, (1, 15, 11))
    values[:, 599, 3] += 1e9
    with pytest.raises(seamline.BadInput, match="row 599, column 3,"):
        label(rasters.write("a.tif", values, tiled=True, compress="zstd"))


def test_such_logits_are_neither_learned_from_nor_corrected():
    with pytest.raises(seamline.BadInput, match="last digits"):
        seamline.learn([seamline.Scene(DOUBLES + 1e9, TRUTH)], scores="logits", trust_input=True, threads=1)
    weights = seamline.learn([seamline.Scene(DOUBLES, TRUTH)], scores="logits", max_rounds=1, threads=1)
    with pytest.raises(seamline.BadInput, match="last digits"):
        label(DOUBLES + 1e9, weights=weights, trust_input=True)


ONE_HOT = np.arange(5)[:, None, None] == np.where(LOGITS[0] < -0.9, 2, TRUTH)


@pytest.mark.parametrize("door", ["zarr 2", "zarr 3", *ARRAYS])
@pytest.mark.parametrize("bands", [1, 5])
def test_booleans_are_the_probabilities_0_and_1(tmp_path, door, bands):
    model, wanted = through(door, tmp_path, ONE_HOT[:bands]), label(np.float32(ONE_HOT[:bands]), "probabilities")
    for is_trusted in False, True:
        found = label(model, "probabilities", trust_input=is_trusted)
        assert np.array_equal(found.labels, wanted.labels) and found.score == wanted.score
    beliefs = seamline.marginals(model, scores="probabilities", threads=1).probabilities
    assert np.isin(np.round(np.asarray(beliefs), 3), [0, 1]).all()


@pytest.mark.parametrize("bands", [1, 5])
def test_a_mask_does_not_change_what_booleans_mean(bands):
    masked = np.ma.array(ONE_HOT[:bands], mask=[HOLES] * bands)
    found, wanted = (label(it, "probabilities") for it in (masked, chips.array(ONE_HOT[:bands]).where(~masked.mask)))
    assert np.array_equal(found.labels, wanted.labels) and found.score == wanted.score


def test_booleans_are_learned_from_as_floats_are():
    scenes = (seamline.Scene(ONE_HOT[:1].astype(kind), TRUTH == 0) for kind in (bool, np.float32))
    found, wanted = (seamline.learn([it], scores="probabilities", max_rounds=2, threads=1) for it in scenes)
    assert found.weights["classes"] == wanted.weights["classes"]
