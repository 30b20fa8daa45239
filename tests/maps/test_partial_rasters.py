"""Pins, annotations and truth may cover only a part of the grid, and the advice for those on another grid is safe."""

import json

import numpy as np
import pytest
import rasterio
from rasterio.transform import Affine

import chips
import jobs
import rasters
from chips import LOGITS, TRUTH, follow, label, moved, refusal, write

pytestmark = pytest.mark.filterwarnings("ignore")

PATCH = np.uint8([[3, 3, 255, 0], [3, 255, 255, 4]]).repeat(4, 0).repeat(4, 1)


def padded(values, top, left):
    """On the chip's grid, with 255 elsewhere."""
    whole = np.full((140, 156), 255, np.uint8)
    whole[50 + top :, 50 + left :][: len(values), : values.shape[1]] = values
    return whole[50:90, 50:106]


def pinned(top, left):
    return np.where(padded(PATCH, top, left) == 255, TRUTH, padded(PATCH, top, left))


def evaluate(*arguments):
    return json.loads(jobs.succeed("evaluate", *arguments, "--json"))


@pytest.mark.parametrize("form", chips.FORMATS)
@pytest.mark.parametrize("corner", [(10, 20), (-3, -5), (35, 45)])
def test_pins_may_cover_a_part_of_the_grid_and_reach_beyond_it(tmp_path, form, corner):
    model = chips.in_format(form, tmp_path, LOGITS)
    pins = write(tmp_path / "pins.tif", PATCH, transform=moved(*corner))
    assert label(tmp_path, model, "--pins", pins, "--tile", 16).shows(pinned(*corner))
    assert label(tmp_path, model, "--pins", pins, "--window", "2,3,35x45").shows(pinned(*corner)[2:37, 3:48])


def test_a_guide_must_have_the_pixels_of_the_grid(tmp_path):
    guide = write(tmp_path / "guide.tif", LOGITS[:, 1:], transform=moved(0.5, 0))
    assert "different grid" in refusal(tmp_path, write(tmp_path / "a.tif", LOGITS), "--guide", guide)


def test_pins_that_lie_elsewhere_or_nowhere_are_refused_without_a_command(tmp_path):
    model = write(tmp_path / "a.tif", LOGITS)
    for options, words in ({"transform": moved(40, 0)}, "outside"), ({"transform": None, "crs": None}, "georeference"):
        why = refusal(tmp_path, model, "--pins", write(tmp_path / "pins.tif", PATCH, **options))
        assert words in why and "gdal" not in why


def test_truth_and_annotations_on_a_part_count_as_if_the_rest_were_unlabeled(tmp_path):
    part, found = np.uint8(TRUTH[4:36, 10:50]), []
    guess = write(tmp_path / "guess.tif", np.uint8(np.roll(TRUTH, 2, 1)))
    for name, values, transform in ("part", part, moved(4, 10)), ("whole", padded(part, 4, 10), moved(0, 0)):
        write(tmp_path / name / "a/features.tif", LOGITS)
        truth = write(tmp_path / name / "a/annotations.tif", values, transform=transform)
        learned = jobs.learn(tmp_path / name, "--labels", 5, "--max-rounds", 4)
        found.append((evaluate(guess, truth), learned.done["objective"]))
    assert found[0] == found[1] and found[0][0]["annotated_pixels"] == part.size


FINER = moved(10, 20) @ Affine.scale(0.5)


@pytest.mark.parametrize("how", ["plain", "nodata", "a palette", "16 bits"])
def test_the_advice_for_pins_or_truth_on_another_grid_fills_nothing_with_a_class(tmp_path, how):
    values = PATCH.repeat(2, 0).repeat(2, 1).astype("uint16" if how == "16 bits" else "uint8")
    pins = write(tmp_path / "my pins.tif", values, transform=FINER, nodata=255 if how == "nodata" else None)
    if how == "a palette":
        with rasterio.open(pins, "r+") as file:
            file.write_colormap(1, {code: (50 * code, 9, 9) for code in range(5)})
    model, guess = write(tmp_path / "a.tif", LOGITS), write(tmp_path / "guess.tif", np.uint8(pinned(10, 20)))
    warped = follow(refusal(tmp_path, model, "--pins", pins), tmp_path / "pins.tif")
    assert label(tmp_path, model, "--pins", warped).shows(pinned(10, 20))
    scores = evaluate(guess, follow(rasters.refusal("evaluate", guess, pins), tmp_path / "truth.tif"))
    assert (scores["accuracy"], scores["annotated_pixels"]) == (1, (PATCH != 255).sum())


@pytest.mark.parametrize(
    "bands, kind, nodata", [(3, "uint8", None), (3, "uint8", 0), (4, "uint8", None), (5, "int16", 0)]
)
def test_the_advice_for_a_guide_keeps_its_values_and_invents_no_edge(tmp_path, bands, kind, nodata):
    values = (100 + 20 * LOGITS[:bands]).astype(kind)
    values[-1, TRUTH == 0] = 0
    values = values[:, ::2, ::2].repeat(2, 1).repeat(2, 2)
    model, is_covered = write(tmp_path / "a.tif", LOGITS), padded(np.zeros((30, 36)), 10, 20) == 0
    coarser = write(tmp_path / "coarser.tif", values[:, 10::2, 20::2], transform=FINER @ Affine.scale(4), nodata=nodata)
    if bands == 4:
        coarser = follow(refusal(tmp_path, model, "--guide", coarser), tmp_path / "without alpha.tif")
    warped = follow(refusal(tmp_path, model, "--guide", coarser), tmp_path / "warped.tif")
    twin = write(tmp_path / "twin.tif", np.where(is_covered, np.float32(values), np.nan))
    found, wanted = (jobs.label(model, "--scores", "logits", "--guide", it).done["score"] for it in (warped, twin))
    assert found == wanted
