"""Scores that are nearly certainly a mistake are refused, with a way round that works. Unusual but sound ones are not."""

import numpy as np
import pytest
import rasterio.shutil

import chips
import jobs
import rasters
import writers
from chips import HOLES, LOGITS, NAMES, PROBABILITIES, TRUTH, WITH_HOLES, follow, in_format, label, refusal, write

pytestmark = pytest.mark.filterwarnings("ignore")

in_every_format = pytest.mark.parametrize("form", chips.FORMATS)

NOISE = np.random.default_rng(2).random(LOGITS.shape, np.float32)
HARD = np.arange(5)[:, None, None] == TRUTH
THREE = rasters.softmax(np.float32(4 * (np.arange(3)[:, None, None] == TRUTH % 3)) + NOISE[:3])
ALPHA = np.uint8(255 * ~HOLES)[None]
PARCELS = NOISE[:1, ::4, ::4].repeat(4, 1).repeat(4, 2)
RAMP = np.linspace(0, 1, TRUTH.shape[1]) * np.ones_like(NOISE[:1])
ROWS, COLUMNS = np.meshgrid(*(np.linspace(-1, 1, side) for side in TRUTH.shape), indexing="ij")
CORNERS = np.maximum(abs(ROWS + 0.3 * COLUMNS), abs(COLUMNS - 0.3 * ROWS)) > 0.9

MISTAKES = {
    "a softmax": (PROBABILITIES, "logits", "look like probabilities"),
    "a softmax in bytes": (np.uint8(255 * PROBABILITIES), "logits", "look like probabilities"),
    "a softmax in percent": (np.uint8(100 * PROBABILITIES), "logits", "look like probabilities"),
    "a softmax out of 10,000": (np.int16(10_000 * PROBABILITIES), "logits", "look like probabilities"),
    "a softmax in a collar of zeros": (PROBABILITIES * HOLES, "logits", "look like probabilities"),
    "a sigmoid": (PROBABILITIES[1:2], "logits", "look like probabilities"),
    "a sigmoid that found nothing": (NOISE[:1] / 50, "logits", "look like probabilities"),
    "a sigmoid in percent": (100 * PROBABILITIES[1:2], "logits", "look like probabilities"),
    "a sigmoid for each class": (1 / (1 + np.exp(4 - 2 * LOGITS)), "logits", "look like probabilities"),
    "logits": (LOGITS, "probabilities", "no probability"),
    "logits in bytes": (np.uint8(128 + 16 * LOGITS), "probabilities", "look like logits"),
    "one band of percent": (np.uint8(100 * PROBABILITIES[1:2]), "probabilities", "percent"),
    "percent with a flag": (np.uint8(np.where(HOLES, 254, 100 * PROBABILITIES[1:2])), "probabilities", "percent"),
    "percent that is seldom sure": (np.uint8((TRUTH > 1) * (81 + 10.1 * NOISE[:1])), "probabilities", "percent"),
    "a map of classes": (np.uint8(5 * PARCELS), "probabilities", "map of classes"),
    "a speckled map of codes": (
        10 * np.uint8(1 + 10 * np.where(NOISE[1] < 0.03, NOISE[2], PARCELS)),
        "probabilities",
        "map of classes",
    ),
    "one band of 0 and 1": (np.uint8(HARD[1:2]), "probabilities", "0 and 1"),
    "five classes and an alpha": (np.concatenate([np.uint8(255 * PROBABILITIES), ALPHA]), "probabilities", "alpha"),
    "logits and an alpha": (np.concatenate([LOGITS, ALPHA]), "logits", "alpha"),
    "three logits in bytes and an alpha": (np.concatenate([np.uint8(99 + 9 * LOGITS[:3]), ALPHA]), "logits", "alpha"),
    "logits in a collar of zeros": (LOGITS * ~CORNERS, "logits", "collar"),
    "an undeclared nodata value": (np.where(HOLES, np.float32(-9999), LOGITS), "logits", "nodata"),
}

DESERT = np.zeros_like(TRUTH)
SOUND = {
    "a desert": (np.uint8(255 * (np.arange(5)[:, None, None] == DESERT)), "probabilities"),
    "a desert of the fourth of four": (np.uint8([DESERT + 1, DESERT, DESERT, DESERT + 255]), "probabilities"),
    "four classes of which the last is absent": (np.uint8([*(255 * THREE), DESERT]), "probabilities"),
    "four hard classes": (np.uint8(255 * (np.arange(4)[:, None, None] == TRUTH % 4)), "probabilities"),
    "four classes in percent": (
        np.uint8(100 * rasters.softmax(LOGITS[:4] + 6 * HARD[4] * HARD[:4, 9:10, :1])),
        "probabilities",
    ),
    "votes": (np.uint16(9 * HARD + 3 * NOISE), "probabilities"),
    "an undecided network": (np.uint8(49 + 9 * HARD), "probabilities"),
    "a class that is nowhere": (np.uint8([DESERT]), "probabilities"),
    "a mask of 0 and 255": (np.uint8(255 * HARD[1:2]), "probabilities"),
    "a hard map as logits": (np.float32(HARD), "logits"),
    "logits under a cloud along a side": (LOGITS * (ROWS > -0.5), "logits"),
    "logits under a cloud that spares one corner": (LOGITS * (ROWS + COLUMNS > 1), "logits"),
    "log probabilities": (np.log(PROBABILITIES), "logits"),
    "positive logits": (LOGITS + 2, "logits"),
    "logits around 20": (LOGITS + 19.2, "logits"),
    "weak logits": ((LOGITS + 1) / 60, "logits"),
    "logits from 0 to 1": (NOISE, "logits"),
    "a sigmoid's logits in a desert": (2 + 5 * NOISE[:1], "logits"),
}


@in_every_format
@pytest.mark.parametrize("values, scores, words", MISTAKES.values(), ids=MISTAKES)
def test_a_mistake_is_refused(tmp_path, form, values, scores, words):
    assert words in refusal(tmp_path, in_format(form, tmp_path, values), scores=scores)


@pytest.mark.parametrize("name", [name for name in MISTAKES if name != "logits"])
def test_trust_overrules_a_refusal_by_look(tmp_path, name):
    values, scores, _ = MISTAKES[name]
    assert (
        label(tmp_path, write(tmp_path / "a.tif", values), "--trust-input", scores=scores).labels.shape == TRUTH.shape
    )


@pytest.mark.parametrize("form", ["tif", "list", "zarr 3"])
@pytest.mark.parametrize("values, scores", SOUND.values(), ids=SOUND)
def test_unusual_but_sound_scores_are_labeled(tmp_path, form, values, scores):
    found = label(tmp_path, in_format(form, tmp_path, values), scores=scores)
    if len(values) == 1:
        assert found.shows(values[0] > (0 if scores == "logits" else 127))
    else:
        assert np.allclose(np.take_along_axis(values, found.labels[None], 0), values.max(0), atol=1e-3)


@pytest.mark.parametrize(
    "name, wanted",
    [
        ("one band of percent", TRUTH == 1),
        ("one band of 0 and 1", TRUTH == 1),
        ("five classes and an alpha", WITH_HOLES),
        ("logits and an alpha", WITH_HOLES),
        ("an undeclared nodata value", WITH_HOLES),
        ("logits in a collar of zeros", np.where(CORNERS, 255, TRUTH)),
    ],
)
def test_the_way_round_gives_the_right_map(tmp_path, name, wanted):
    values, scores, _ = MISTAKES[name]
    mended = follow(refusal(tmp_path, write(tmp_path / "my scores.tif", values), scores=scores), tmp_path / "b.tif")
    assert label(tmp_path, mended, scores=scores).shows(wanted)


@pytest.mark.parametrize("classes, nodata", [(255, 255), (256, None)])
def test_the_last_class_is_never_the_nodata_value(tmp_path, classes, nodata):
    truth = np.arange(32 * 32).reshape(32, 32) // 4 % classes
    scores = write(tmp_path / "a.tif", np.uint8(250 * (np.arange(classes)[:, None, None] == truth)))
    writers.succeed("label", scores, "--scores", "probabilities", "--smoothing", 0.01, "-o", tmp_path / "map.tif")
    with rasterio.open(tmp_path / "map.tif") as found:
        assert (found.dtypes, found.nodata) == (("uint8",), nodata) and np.array_equal(found.read(1), truth)


def test_256_probabilities_of_0_are_data_only_if_trusted(tmp_path):
    scores = write(tmp_path / "a.tif", np.uint8(250 * (np.arange(256)[:, None, None] == TRUTH) * ~HOLES))
    assert "--trust-input" in refusal(tmp_path, scores, scores="probabilities")
    found = label(tmp_path, scores, "--trust-input", scores="probabilities")
    assert np.array_equal(found.labels[~HOLES], TRUTH[~HOLES])


def in_a_corner(values, side, fill=0):
    return np.pad(values, [(0, 0), (side - 40, 0), (0, side - 56)], constant_values=fill)


def test_probabilities_are_found_in_a_tile_that_is_nearly_empty(tmp_path):
    model = write(tmp_path / "a.tif", in_a_corner(PROBABILITIES, 1500, np.nan), tiled=True, compress="zstd")
    assert "look like probabilities" in refusal(tmp_path, model)
    assert (label(tmp_path, model, scores="probabilities").labels[-40:, :56] == TRUTH).all()


def test_low_bytes_pass_if_a_high_one_lies_anywhere(tmp_path):
    values = in_a_corner(np.uint8(255 * HARD[1:2] * PROBABILITIES[1:2] * NOISE[:1]), 1500, 1)
    model = write(tmp_path / "a.tif", values)
    assert label(tmp_path, model, scores="probabilities").shows(values[0] > 127)
    assert not label(tmp_path, model, "--window", "0,0,50x50", scores="probabilities").labels.any()


@pytest.mark.parametrize("form", ["tif", "vrt", "list"])
@pytest.mark.parametrize("total", [255, 100])
@pytest.mark.parametrize("flags", [(), ("--trust-input",)])
def test_an_alpha_after_three_classes_in_bytes_is_their_mask(tmp_path, form, total, flags):
    model = in_format(form, tmp_path, np.concatenate([np.uint8(total * THREE), ALPHA]))
    found = label(tmp_path, model, *chips.legend(tmp_path, NAMES[:3]), *flags, scores="probabilities")
    assert found.shows(np.where(HOLES, 255, TRUTH % 3))


@pytest.mark.parametrize("options", ["ot=UInt16", "ot=Float32&scale=0,255,0,1"])
def test_a_fourth_class_that_keeps_the_name_alpha_in_a_wider_type_is_not_taken_for_a_mask(tmp_path, options):
    four = write(tmp_path / "four.tif", np.uint8(20 + 175 * (np.arange(4)[:, None, None] == TRUTH % 4)))
    rasterio.shutil.copy(f"vrt://{four}?{options}", tmp_path / "a.tif", driver="GTiff")
    mended = follow(refusal(tmp_path, tmp_path / "a.tif", scores="probabilities"), tmp_path / "b.tif")
    assert label(tmp_path, mended, scores="probabilities").shows(TRUTH % 4)


def test_a_finished_map_or_a_band_of_few_bits_is_no_probability_out_of_255(tmp_path):
    label(tmp_path, write(tmp_path / "a.tif", LOGITS))
    for model in tmp_path / "map0.tif", write(tmp_path / "b.tif", np.uint8(127 * HARD[1]), nbits=7):
        assert "never reaches a half" in refusal(tmp_path, model, scores="probabilities")


@pytest.mark.parametrize("form", ["tif", "vrt", "zarr"])
def test_percent_that_states_its_unit_is_refused_however_low_it_stays(tmp_path, form):
    values = FAINT["a class that is never sure"]
    model = write(tmp_path / "a.tif", values)
    with rasterio.open(model, "r+") as file:
        file.units = ["%"]
    if form == "vrt":
        rasterio.shutil.copy(model, model := tmp_path / "a.vrt", driver="VRT")
    elif form == "zarr":
        model = chips.store(tmp_path / "a.zarr", chips.array(values).assign_attrs(units="percent"))
    assert "percent" in refusal(tmp_path, model, scores="probabilities")


def test_a_map_that_names_its_values_is_refused_however_few_borders_it_has(tmp_path):
    array = chips.array(np.uint8(2 + HARD[1:2])).assign_attrs(flag_values=[2, 3], flag_meanings="land water")
    assert "map of classes" in refusal(tmp_path, chips.store(tmp_path / "a.zarr", array), scores="probabilities")


def test_a_collar_of_zeros_matters_only_to_a_window_that_reaches_it(tmp_path):
    model = write(tmp_path / "a.tif", LOGITS * ~CORNERS)
    assert "collar" in refusal(tmp_path, model, "--window", "0,0,16x16")
    assert (label(tmp_path, model, "--window", "12,20,16x16").labels == TRUTH[12:28, 20:36]).all()


FAINT = {
    "a rare class": np.uint8(100 * NOISE[:1] * NOISE[1:2] * NOISE[2:3]),
    "a class that is never sure": np.uint8(3 + 57 * HARD[1:2]),
    "a faint class in terraces": np.uint8(5.9 * RAMP),
    "a faint class in noise": np.uint8(5 * NOISE[:1]),
    "a rare class that was enlarged": np.uint8(80 * PARCELS**4),
}


@pytest.mark.parametrize("form", ["tif", "list", "zarr 3"])
@pytest.mark.parametrize("values", FAINT.values(), ids=FAINT)
def test_bytes_that_could_be_percent_are_labeled_once_their_scale_is_known(tmp_path, form, values):
    model, how = in_format(form, tmp_path, values), dict(scores="probabilities")
    why = refusal(tmp_path, model, **how)
    assert "state its scale" in why and label(tmp_path, model, "--trust-input", **how).shows(values[0] > 127)
    if form == "tif":
        assert label(tmp_path, follow(why, tmp_path / "scaled.tif"), **how).shows(values[0] > 127)


PERCENT = {
    "sure": 100 * PROBABILITIES[1:2],
    "hard": 100 * HARD[1:2],
    "never sure": 70 * PROBABILITIES[1:2],
}


@pytest.mark.parametrize("stray", [101, 120, 200, 250])
@pytest.mark.parametrize("name", PERCENT)
def test_a_stray_byte_does_not_make_percent_pass_for_bytes(tmp_path, name, stray):
    """The sample begins in the middle, and there meets nothing else."""
    values = in_a_corner(np.uint8(PERCENT[name]), 1000)
    values[0, 600, 600] = stray
    assert "0.01" in refusal(tmp_path, write(tmp_path / "a.tif", values), scores="probabilities")


def test_flags_over_a_large_area_do_not_make_percent_pass_for_bytes(tmp_path):
    values = np.uint8(np.where(HOLES, 200 + 10 * TRUTH, 101 * NOISE[:1]))
    assert "percent" in refusal(tmp_path, write(tmp_path / "a.tif", values), scores="probabilities")


@pytest.mark.parametrize("voters", [3, 5, 8, 10, 16, 50])
def test_the_few_values_of_a_vote_are_no_flags(tmp_path, voters):
    values = np.uint8(255 * np.round(voters * NOISE[:1] ** 3) / voters)
    assert label(tmp_path, write(tmp_path / "a.tif", values), scores="probabilities").shows(values[0] > 127)


def test_bytes_that_have_two_meanings_are_refused(tmp_path):
    """Each pair has the same bytes and different right maps, so no reader can tell them apart."""
    chance, classes = 0.05 + 0.55 * HARD[1:2], 2 + HARD[1:2]
    percent, faint = np.uint8(np.round(100 * chance)), np.uint8(np.round(255 * (chance * 100 / 255)))
    codes, fainter = np.uint8(classes), np.uint8(np.round(255 * (classes / 255)))
    for mistake, sound in (percent, faint), (codes, fainter):
        files = write(tmp_path / "mistake.tif", mistake), write(tmp_path / "sound.tif", sound)
        assert files[0].read_bytes() == files[1].read_bytes()
        assert "state its scale" in refusal(tmp_path, files[0], scores="probabilities")
        assert not label(tmp_path, write(files[1], sound, scales=[1 / 255]), scores="probabilities").labels.any()
    assert label(tmp_path, write(files[0], percent, scales=[0.01]), scores="probabilities").shows(HARD[1])


def sites_with_an_alpha(folder):
    values = np.concatenate([np.uint8(255 * THREE), ALPHA])
    return write(folder / "a.tif", values), write(folder / "b.tif", values, transform=chips.moved(0, 300_000))


def test_an_alpha_is_found_at_sites_far_apart(tmp_path):
    model, window = (
        rasters.build_vrt(tmp_path / "a.vrt", sites_with_an_alpha(tmp_path)),
        "0,0,{}x{}".format(*TRUTH.shape),
    )
    found = label(tmp_path, model, "--window", window, scores="probabilities")
    assert (found.labels == np.where(HOLES, 255, TRUTH % 3)).all()


def test_an_alpha_that_no_sample_meets_still_gives_no_class(tmp_path):
    """All that the sample meets is a long strip whose last band is 0."""
    strip = np.tile(np.uint8([200, 30, 25, 0])[:, None, None], (1, 8, 50_000))
    files = *sites_with_an_alpha(tmp_path), write(tmp_path / "c.tif", strip, transform=chips.moved(0, 100_000))
    assert "alpha" in refusal(tmp_path, rasters.build_vrt(tmp_path / "a.vrt", files), scores="probabilities")


@pytest.mark.parametrize("ending, driver", [("tif", "GTiff"), ("png", "PNG")])
def test_the_clear_collar_of_a_guide_shows_no_edge(tmp_path, ending, driver):
    colours, model = np.uint8(100 + 20 * LOGITS[:3]) * ~HOLES, write(tmp_path / "a.tif", LOGITS)
    clear = write(tmp_path / f"clear.{ending}", np.concatenate([colours, ALPHA]), driver=driver)
    masked, plain = write(tmp_path / "masked.tif", colours, mask=~HOLES), write(tmp_path / "plain.tif", colours)
    scores = [jobs.label(model, "--scores", "logits", "--guide", it).done["score"] for it in (clear, masked, plain)]
    assert scores[0] == scores[1] != scores[2]


def test_the_clear_collar_of_features_gets_no_class_but_dark_infrared_does(tmp_path):
    colours = np.uint8(100 + 20 * LOGITS[:4])
    write(tmp_path / "scenes/a/features.tif", np.concatenate([colours[:3], ALPHA]))
    write(tmp_path / "infrared/a/features.tif", np.concatenate([colours[:3], colours[3:] * ~HOLES]))
    for name, holes in ("scenes", HOLES), ("infrared", False):
        write(tmp_path / name / "a/annotations.tif", np.uint8(TRUTH))
        jobs.succeed("learn", tmp_path / name, "--labels", 5, "--max-rounds", 3, "-o", tmp_path / f"{name}.json")
        found = jobs.label(tmp_path / name / "a/features.tif", "--weights", tmp_path / f"{name}.json")
        assert ((found.labels == 255) == holes).all()


@in_every_format
@pytest.mark.parametrize("kind, scale", [("uint8", 255), ("uint16", 1000), ("float32", 1), ("log", 1)])
def test_a_pixel_that_rules_out_every_class_gets_none(tmp_path, form, kind, scale):
    values = scale * PROBABILITIES * ~HOLES
    values, scores = (np.log(values), "logits") if kind == "log" else (values.astype(kind), "probabilities")
    assert label(tmp_path, in_format(form, tmp_path, values), scores=scores).shows(WITH_HOLES)


@in_every_format
@pytest.mark.parametrize(
    "names", [NAMES, [it.title() for it in NAMES], [f"prob_{it}" for it in NAMES], ["80", "10", "30", "40", "50"]]
)
def test_a_legend_never_gives_a_band_the_code_of_another_class(tmp_path, form, names):
    model, codes = in_format(form, tmp_path, LOGITS, names), np.array([80, 10, 30, 40, 50])
    classes = [{"name": name, "value": int(code)} for name, code in zip(NAMES, codes)]
    shuffled = sorted(classes, key=lambda it: it["name"])
    assert "the legend has" in refusal(tmp_path, model, *chips.legend(tmp_path, shuffled))
    assert label(tmp_path, model, *chips.legend(tmp_path, classes)).shows(codes[TRUTH])


@pytest.mark.parametrize("version", [2, 3])
def test_names_in_byte_strings_are_compared_with_the_legend_too(tmp_path, version):
    model = chips.store(tmp_path / "a.zarr", chips.array().assign_coords(band=np.bytes_(NAMES)), zarr_format=version)
    assert "the legend has" in refusal(tmp_path, model, *chips.legend(tmp_path, sorted(NAMES)))


def test_a_legend_may_rename_bands_and_lists_a_single_band_second(tmp_path):
    assert label(tmp_path, write(tmp_path / "a.tif", LOGITS, NAMES), *chips.legend(tmp_path, list("abcde"))).shows(
        TRUTH
    )
    counted = write(tmp_path / "b.tif", LOGITS, list("12345"))
    assert label(tmp_path, counted, *chips.legend(tmp_path, list("01234"))).shows(TRUTH)
    water = write(tmp_path / "c.tif", LOGITS[:1] - 2, ["water"])
    assert "second" in refusal(tmp_path, water, *chips.legend(tmp_path, ["water", "land"]))
    assert label(tmp_path, water, *chips.legend(tmp_path, ["land", "water"])).shows(TRUTH == 0)


DATES = np.array(["2021", "2022", "2023", "2024", "2025"], "datetime64[ns]")


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("name, steps", [("time", DATES), ("time", None), ("acquired", DATES), ("year", range(5))])
def test_the_dates_of_a_series_are_no_classes_but_may_be_a_guide(tmp_path, name, steps, version):
    series = chips.array(PROBABILITIES).rename(band=name).assign_coords({} if steps is None else {name: steps})
    model = chips.store(tmp_path / "a.zarr", series, zarr_format=version)
    assert f'"{name}"' in refusal(tmp_path, model, scores="probabilities")
    assert label(tmp_path, write(tmp_path / "a.tif", LOGITS), "--guide", model).shows(TRUTH)


def test_bands_that_have_dates_for_names_are_no_classes(tmp_path):
    assert "dates" in refusal(tmp_path, write(tmp_path / "a.tif", LOGITS, [str(it)[:10] for it in DATES]))


@pytest.mark.parametrize("axis", [0, 1, 3])
def test_a_single_date_is_no_series(tmp_path, axis):
    model = chips.store(tmp_path / "a.zarr", chips.array().expand_dims({"time": DATES[:1]}, axis))
    assert label(tmp_path, model).shows(TRUTH)


@pytest.mark.parametrize(
    "shape", [(5, 40, 56), (1, 40, 56), (180, 128, 128), (64, 64, 64), (40, 56, 5), (180, 128, 24)]
)
def test_unnamed_axes_are_refused_only_with_the_classes_last(tmp_path, shape):
    classes, height, width = shape
    truth, logits = rasters.speckled(3, height, width, max(classes, 2), parcel=9, noise=0.1)
    logits = logits if classes > 1 else logits[1:] - 1
    assert label(tmp_path, chips.bare_zarr(tmp_path / "a.zarr", logits)).shows(truth)
    if width >= 16:
        assert "(y, x, classes)" in refusal(tmp_path, chips.bare_zarr(tmp_path / "b.zarr", np.moveaxis(logits, 0, -1)))
