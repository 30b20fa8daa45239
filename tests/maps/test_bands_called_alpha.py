"""Writers call a last band alpha whatever it holds. One that holds data is never lost, and hides nothing."""

import numpy as np
import pytest
import rasterio
import rasterio.shutil
from PIL import Image

import jobs
import rasters
from chips import HOLES, LOGITS, TRUTH, follow, label, moved, refusal, write
from writers import translate

pytestmark = pytest.mark.filterwarnings("ignore")
TAGGED = dict(photometric="RGB", alpha="YES")
HARD = np.arange(4)[:, None, None] == TRUTH % 4
FOUR = np.float32(8 * HARD + np.random.default_rng(0).normal(0, 0.3, HARD.shape))
COLOURS = np.uint8(100 + 20 * LOGITS[:3])


@pytest.mark.parametrize(
    "values, scores",
    [
        (FOUR, "logits"),
        (np.int16(10 * FOUR), "logits"),
        (np.float32(HARD), "logits"),
        (rasters.softmax(4 * FOUR), "probabilities"),
        (np.uint16(65535 * HARD), "probabilities"),
    ],
)
def test_a_fourth_class_is_not_taken_for_a_mask(tmp_path, values, scores):
    why = refusal(tmp_path, write(tmp_path / "four.tif", values, **TAGGED), scores=scores)
    assert "called alpha" in why and "called alpha" in refusal(tmp_path, tmp_path / "f*.tif", scores=scores)
    assert label(tmp_path, follow(why, tmp_path / "plain.tif"), scores=scores).shows(TRUTH % 4)


def test_nor_is_one_that_lies_only_in_a_corner(tmp_path):
    truth = np.zeros((700, 700), int)
    truth[-50:, -50:] = 3
    model = write(tmp_path / "a.tif", rasters.softmax(np.float32(8 * np.eye(4)[:, truth])), **TAGGED)
    assert "called alpha" in refusal(tmp_path, model, scores="probabilities")


def test_nor_is_one_of_bytes_under_a_wider_vrt(tmp_path):
    model = translate(write(tmp_path / "a.tif", np.uint8(255 * HARD)), "ot=UInt16")
    assert "called alpha" in refusal(tmp_path, model, scores="probabilities")


def test_nor_is_the_second_of_two_classes(tmp_path):
    Image.fromarray(np.uint8(255 * rasters.softmax(LOGITS[:2])).transpose(1, 2, 0)).save(tmp_path / "a.tif")
    assert "called alpha" in refusal(tmp_path, tmp_path / "a.tif", scores="probabilities")


@pytest.mark.parametrize("kind, certain", [("uint8", 255), ("uint8", 1), ("float32", 1)])
def test_the_second_of_two_hard_classes_is_not_taken_for_a_mask(tmp_path, kind, certain):
    model = write(tmp_path / "a.tif", (certain * np.array([HARD[0], ~HARD[0]])).astype(kind), alpha="YES")
    mended = follow(refusal(tmp_path, model, scores="probabilities"), tmp_path / "plain.tif")
    assert label(tmp_path, mended, scores="probabilities").shows(~HARD[0])


@pytest.mark.parametrize("fill", [0, 255])
def test_one_hard_class_keeps_its_true_alpha(tmp_path, fill):
    model = write(tmp_path / "a.tif", np.uint8([np.where(HOLES, fill, 255 * HARD[0]), 255 * ~HOLES]), alpha="YES")
    assert label(tmp_path, model, scores="probabilities").shows(np.where(HOLES, 255, HARD[0]))


def test_nor_is_the_infrared_of_features_or_of_a_guide(tmp_path):
    image = write(tmp_path / "scene/features.tif", 1000 + 100 * FOUR, **TAGGED)
    write(tmp_path / "scene/annotations.tif", np.uint8([TRUTH % 4]))
    assert "called alpha" in rasters.refusal(
        "learn", tmp_path / "scene", "--labels", 4, "-o", tmp_path / "weights.json"
    )
    assert "called alpha" in refusal(tmp_path, write(tmp_path / "a.tif", LOGITS), "--guide", image)


@pytest.mark.parametrize("opaque", [1, 255, 4095])
def test_a_true_alpha_of_floats_is_a_mask(tmp_path, opaque):
    alpha = np.float32([opaque * ~HOLES])
    alpha[:, 8] /= 3
    model = write(tmp_path / "a.tif", np.concatenate([LOGITS[:3], alpha]), **TAGGED)
    assert label(tmp_path, model).shows(np.where(HOLES, 255, LOGITS[:3].argmax(0)))


@pytest.mark.parametrize("flags", [(), ("--trust-input",)])
@pytest.mark.parametrize("first", [{}, dict(photometric="MINISBLACK")])
def test_a_later_file_of_four_byte_classes_lies_on_top(tmp_path, flags, first):
    wanted = TRUTH % 4
    wanted[8:] = TRUTH[8:] % 3
    old = write(tmp_path / "1-old.tif", np.uint8(255 * HARD), **first)
    new = write(tmp_path / "2-new.tif", np.uint8(255 * np.eye(4)[:, wanted[8:]]), transform=moved(8, 0))
    for model in (
        tmp_path / "?-*.tif",
        rasters.build_vrt(tmp_path / "a.vrt", [write(old.with_stem("old"), np.uint8(255 * HARD)), new]),
    ):
        assert label(tmp_path, model, *flags, scores="probabilities").shows(wanted)


def picture(folder, driver, **holes):
    source = write(folder / "guide.tif", np.where(HOLES, np.uint8(255), COLOURS), **holes)
    rasterio.shutil.copy(source, folder / f"guide.{driver.lower()}", driver=driver)
    return folder / f"guide.{driver.lower()}"


def test_the_transparent_colour_of_a_png_has_no_data(tmp_path):
    model = write(tmp_path / "a.tif", LOGITS)
    guides = picture(tmp_path, "PNG", nodata=255), tmp_path / "guide.tif", picture(tmp_path / "whole", "PNG")
    of_png, of_tif, without_holes = (
        jobs.label(model, "--scores", "logits", "--guide", it).done["score"] for it in guides
    )
    assert of_png == of_tif != without_holes


def test_a_picture_whose_holes_or_colours_cannot_be_read_is_refused(tmp_path):
    model, colours = write(tmp_path / "a.tif", LOGITS), Image.fromarray(COLOURS.transpose(1, 2, 0))
    colours.save(tmp_path / "pink.png", transparency=(255, 0, 255))
    colours.convert("CMYK").save(tmp_path / "print.jpg")
    assert "appended a mask" in refusal(tmp_path, model, "--guide", picture(tmp_path, "JPEG", mask=~HOLES))
    assert "transparent colour" in refusal(tmp_path, model, "--guide", tmp_path / "pink.png")
    assert "CMYK" in refusal(tmp_path, model, "--guide", tmp_path / "print.jpg")
