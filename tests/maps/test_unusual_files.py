"""Sound files that look like mistakes. None may be refused, and each must give the map that it means."""

import json
from pathlib import Path

import numpy as np
import pytest
import rasterio
from PIL import Image
from rasterio.rpc import RPC
from rasterio.transform import Affine

from specimens import (
    CODES,
    COLLAR,
    HOLE,
    LOGITS,
    NAMES,
    PROBABILITIES,
    TRANSFORM,
    TRUTH,
    WITH_COLLAR,
    Specimen,
    as_bytes,
    logits_of,
    refusal_by_the_program,
    run,
    softmax,
    write,
    write_legend,
)  # fmt: skip

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("in_a_new_folder")]
FILES = []
TREES, DESERT = TRUTH == 1, np.zeros_like(TRUTH)
NOISE = np.random.default_rng(3).random(TRUTH.shape, np.float32)


def sound(*variants):
    def note(make):
        FILES.extend(pytest.param(make, it, id=f"{make.__name__}{list(it) or ''}") for it in variants or [()])

    return note


def of_probabilities(values, labels, **how):
    return Specimen(write("a.tif", values, **how), "probabilities", labels)


@sound((3, 0), (4, 0), (4, 3), (5, 2))
def a_desert_of_one_class_in_bytes(classes, sand):
    return of_probabilities(as_bytes(softmax(logits_of(DESERT + sand, classes))), DESERT + sand)


@sound((2, 1), (4, 0), (4, 3), (5, 4))
def a_desert_of_which_the_network_is_certain(classes, sand):
    return of_probabilities(as_bytes(softmax(10 * logits_of(DESERT + sand, classes))), DESERT + sand)


@sound((1,), (10,))
def four_classes_in_bytes_of_which_gdal_calls_the_last_alpha(certainty):
    return of_probabilities(as_bytes(softmax(certainty * logits_of(TRUTH % 4, 4))), TRUTH % 4)


@sound()
def four_classes_in_bytes_of_which_the_last_does_not_occur():
    three = as_bytes(softmax(logits_of(TRUTH % 3, 3)))
    return of_probabilities(np.concatenate([three, 0 * three[:1]]), TRUTH % 3)


@sound()
def four_classes_in_bytes_of_which_the_last_is_a_sea_that_was_burnt_in():
    three = as_bytes(softmax(logits_of(TRUTH % 3, 3)) * COLLAR)
    return of_probabilities(np.concatenate([three, np.uint8([255 * ~COLLAR])]), np.where(COLLAR, TRUTH % 3, 3))


@sound((0,), (3,), (40,), (90,), (120,))
def a_rare_class_whose_bytes_reach_only(highest):
    return of_probabilities(
        np.uint8(np.round(highest * NOISE**300)), DESERT, scales=[1 / 255] if 0 < highest <= 100 else ()
    )


@sound()
def a_rare_class_whose_bytes_are_all_low_beside_others():
    return of_probabilities(as_bytes(softmax(logits_of(TRUTH % 4))), TRUTH % 4)


@sound()
def one_house_in_a_large_band_of_low_bytes():
    band = np.uint8(np.minimum(np.random.default_rng(4).exponential(6, (3000, 3000)), 100))
    band[700:706, 2300:2306] = 240
    return of_probabilities(band, band > 127, tiled=True)


@sound()
def a_window_in_which_a_band_of_bytes_is_low():
    model = write("a.tif", np.uint8(np.where(COLLAR, 95 * TREES + 3, 250)))
    return Specimen(model, "probabilities", ~COLLAR, {"window": "0,0,16x128"})


@sound()
def a_rare_class_in_floats():
    return of_probabilities(NOISE / 1000, DESERT)


@sound(("uint8", 100), ("uint16", 10_000))
def one_band_of_whole_numbers_that_states_its_scale(kind, one):
    return of_probabilities(np.round(one * PROBABILITIES[1]).astype(kind), TREES, scales=[1 / one])


@sound((1,), (10,), (100,))
def votes_for_five_classes_that_add_up_to(votes):
    return of_probabilities(as_bytes(PROBABILITIES, votes), TRUTH)


@sound()
def a_sigmoid_for_each_class():
    return of_probabilities(1 / (1 + np.exp(-LOGITS)), TRUTH)


@sound()
def floats_that_are_all_0_or_1():
    return of_probabilities(np.float32(TREES), TREES)


@sound()
def probabilities_that_rounding_has_taken_just_past_1():
    return of_probabilities(np.nextafter(softmax(10 * LOGITS), np.float32(2)), TRUTH)


@sound(("logits", 1), ("logits", 30), ("probabilities", 1), ("probabilities", 30))
def a_tile_that_is_nearly_empty(scores, pixels):
    has_data = np.zeros_like(TREES)
    has_data[-1, -pixels:] = True
    values, nodata = (LOGITS, -9999) if scores == "logits" else (as_bytes(PROBABILITIES), 0)
    model = write("a.tif", np.where(has_data, values, nodata).astype(values.dtype), nodata=nodata)
    return Specimen(model, scores, np.where(has_data, TRUTH, HOLE))


@sound()
def a_nearly_empty_band_whose_three_logits_lie_between_0_and_1():
    band = np.full_like(NOISE, np.nan)
    band[0, :3] = 0.2, 0.9, 0.6
    return Specimen(write("a.tif", band), labels=np.where(np.isnan(band), HOLE, 1))


@sound()
def a_tile_that_is_empty():
    return Specimen(write("a.tif", LOGITS * np.nan), labels=DESERT + HOLE)


@sound((0.01, 0), (0.1, 0.2), (1, 10), (1, -50), (200, 0))
def logits_of_an_unusual_range(factor, offset):
    return Specimen(write("a.tif", factor * LOGITS + offset))


@sound()
def logarithms_of_probabilities_as_logits():
    return Specimen(write("a.tif", np.log(as_bytes(PROBABILITIES) / np.float32(255))))


@sound(("int8", 0), ("uint8", 128), ("int16", 0))
def logits_of_a_quantised_network(kind, zero):
    return Specimen(write("a.tif", np.round(12 * LOGITS + zero).astype(kind)))


@sound((-9,), (3,))
def one_band_of_logits_of_one_sign(least):
    return Specimen(write("a.tif", least + 4 * NOISE), labels=DESERT + (least > 0))


@sound()
def one_band_of_logits_that_lie_between_0_and_1_in_its_middle():
    return Specimen(write("a.tif", np.where(COLLAR, -3, 0.1 + 0.8 * NOISE)), labels=~COLLAR)


@sound((128,), (16,))
def a_chip_of_180_classes_with_a_side_of(side):
    truth = np.random.default_rng(5).integers(0, 180, (side, side))
    return of_probabilities(as_bytes(softmax(logits_of(truth, 180))), truth)


@sound((1, 1), (1, 128), (96, 3))
def a_sliver(height, width):
    return Specimen(write("a.tif", LOGITS[:, :height, :width]))


@sound()
def a_cog_with_overviews_and_a_mask():
    with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=True), rasterio.open(write("a.tif", LOGITS, tiled=True), "r+") as file:
        file.write_mask(~COLLAR)
        file.build_overviews([2, 4])
    return Specimen("a.tif", labels=WITH_COLLAR)


@sound()
def a_tiff_whose_second_page_is_a_thumbnail():
    page = Image.fromarray(as_bytes(PROBABILITIES[1]))
    page.save("a.tif", save_all=True, append_images=[page.resize((16, 12))])
    return Specimen("a.tif", "probabilities", TREES, transform=None, crs=None)


@sound()
def an_orthophoto_that_still_has_its_satellites_polynomials():
    terms = [1.0] + [0.0] * 19
    return Specimen(
        write("a.tif", LOGITS, rpcs=RPC(0, 500, 45, 0.01, terms, terms, 48, 48, 15, 0.01, terms, terms, 64, 64))
    )


@sound((1, 0, 0, 0, -1, 0), (10, 0, 5e5, 0, 10, 4e6), (8, 6, 5e5, 6, -8, 4e6))
def an_unusual_transform(*terms):
    return Specimen(write("a.tif", LOGITS, transform=Affine(*terms)), transform=Affine(*terms))


@sound(("Band 1", "Band 2", "Band 3", "Band 4", "Band 5"), ("eau", "arbres", "herbe", "cultures", "b\xe2ti"), ("logit",) * 5,
       ("Water", "Trees", "Grass", "Crops", "Built"), ("water", "trees & grass", "low grass", "crops", "built"))  # fmt: skip
def bands_with_other_names_than_the_legends(*names):
    return Specimen(write("a.tif", LOGITS, names), labels=CODES[TRUTH], options={"legend": write_legend(NAMES)})


@sound(("utf-8-sig",), ("utf-16",))
def a_legend_and_a_list_as_windows_saves_them(encoding):
    write("for\xeat 1.tif", LOGITS)
    Path("files.txt").write_text("for\xeat 1.tif\n\n", encoding, newline="\r\n")
    return Specimen("files.txt", labels=CODES[TRUTH], options={"legend": write_legend(NAMES, encoding)})


@sound()
def a_legend_whose_codes_were_floats():
    Path("legend.json").write_text(write_legend(NAMES).read_text().replace("80", "8e1").replace("30", "30.00"))
    return Specimen(write("a.tif", LOGITS), labels=CODES[TRUTH], options={"legend": "legend.json"})


@sound((0,), (3,), (HOLE,))
def pins_of_a_single_class(label):
    pins = np.uint8(np.where(COLLAR, label, HOLE))
    return Specimen(
        write("a.tif", LOGITS), labels=np.where(pins == HOLE, TRUTH, pins), options={"pins": write("pins.tif", pins)}
    )


@sound()
def one_pinned_pixel_in_a_file_of_its_own():
    labels = TRUTH.copy()
    labels[50, 70] = (labels[50, 70] + 1) % 5
    pins = write("pins.tif", np.uint8(labels[50:51, 70:71]), transform=TRANSFORM * Affine.translation(70, 50))
    return Specimen(write("a.tif", LOGITS), labels=labels, options={"pins": pins})


@sound()
def a_guide_that_is_all_snow():
    return Specimen(
        write("a.tif", LOGITS), options={"guide": write("snow.tif", np.full((4, *TRUTH.shape), 255, np.uint8))}
    )


@pytest.mark.parametrize(("make", "variant"), FILES)
def test_an_unusual_file_gives_its_own_map(make, variant):
    refusal = refusal_by_the_program(make(*variant))
    assert not refusal, refusal


@pytest.mark.parametrize(("label", "rest", "nodata"), [(0, 0, None), (3, 255, None), (0, 255, 255)])
def test_annotations_of_a_single_class_can_score_a_map(label, rest, nodata):
    truth = write("truth.tif", np.uint8(np.where(COLLAR, label, rest)), nodata=nodata)
    done = run("evaluate", write("map.tif", np.uint8(TRUTH)), truth, "--json")
    assert done.returncode == 0, done.stderr
    assert json.loads(done.stdout)["accuracy"] == pytest.approx(np.mean(TRUTH[COLLAR | (rest == label)] == label))


@pytest.mark.parametrize("row", ["0.33 0.33 0.33", "0.333 0.333 0.333", "1 0 0"])
def test_a_bayesian_network_may_have_rounded_rows(row):
    Path("net.uai").write_text(f"BAYES\n2\n2 3\n2\n1 0\n2 0 1\n\n2\n0.3 0.7\n6\n{row} 0.1 0.2 0.7\n", "utf-8-sig")
    done = run("marginals", "net.uai", "-o", "answer.npy")
    assert done.returncode == 0, done.stderr
    assert np.load("answer.npy").flat[0] == pytest.approx(0.3, abs=0.005)
