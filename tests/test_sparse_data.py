"""Data that fills little of its frame is treated as it would be in a tight one."""

import numpy as np
import pytest

import rasters
from lands import land, learn_correction, run, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

FIRST_SITE = ("--window", "0,0,128x128")


def sites(name, values, apart=50_000):
    for number in range(2):
        write(f"{name}/{number}.tif", values, (number * apart, number * apart))
    return f"{name}/*.tif"


def in_a_corner(name, values, fill, **options):
    frame = np.full((len(values), 128, 20_000), fill, values.dtype)
    frame[:, :, :128] = values
    return write(f"{name}.tif", frame, tiled=True, compress="deflate", **options)


FRAMES = {
    "sites": lambda logits, image: (sites("scores", logits), sites("guide", image)),
    "nodata": lambda logits, image: (in_a_corner("scores", logits, np.nan), in_a_corner("guide", image, 0, nodata=0)),
    "undeclared": lambda logits, image: (in_a_corner("scores", logits, np.nan), in_a_corner("guide", image, 255)),
}


@pytest.mark.parametrize("flags", [[], ["--filter"]], ids=["guide", "filter"])
@pytest.mark.parametrize("frame", FRAMES)
def test_a_guide_smooths_alike_in_a_tight_frame_and_in_a_vast_one(frame, flags):
    _, logits, image = land()
    options = ("--scores", "logits", *flags, *FIRST_SITE, "--guide")
    tight = run("label", write("logits.tif", logits), *options, write("image.tif", image), "-o", "tight.npy")
    scores, guide = FRAMES[frame](logits, image)
    vast = run("label", scores, *options, guide, "-o", "vast.npy")
    assert vast["guide_mean_square"] == pytest.approx(tight["guide_mean_square"], rel=0.1)
    assert vast["score"] == pytest.approx(tight["score"], rel=0.02)
    assert (np.load("vast.npy") == np.load("tight.npy")).mean() > 0.995


def test_an_infinite_pixel_does_not_blind_a_guide():
    _, logits, image = land()
    ratios = np.float32(image)
    command = ("label", write("logits.tif", logits), "--scores", "logits", "-o", "map.npy", "--guide")
    clean = run(*command, write("clean.tif", ratios))
    ratios[0, 40, 40], ratios[1, 90, 7] = np.inf, -np.inf
    spoilt = run(*command, write("spoilt.tif", ratios))
    assert spoilt["guide_mean_square"] == pytest.approx(clean["guide_mean_square"], rel=0.01)


def test_weights_refuse_other_units_at_sites_far_apart():
    truth, logits, image = land()
    learn_correction(truth, logits, image)
    command = ("label", sites("scores", logits), "--weights", "weights.json", "--dry-run", "--guide")
    assert "other units" in rasters.refusal(*command, sites("fractions", np.float32(image / 255)))
    run(*command, sites("bytes", image))


def test_probabilities_are_not_taken_for_logits_at_sites_far_apart():
    scores = sites("scores", rasters.softmax(land()[1]))
    assert "--scores probabilities" in rasters.refusal("label", scores, "--scores", "logits", "--dry-run")


@pytest.mark.parametrize(
    "part", [["--window", "0,0,128x128"], ["--window", "0,900,128x100"], ["--bbox", "500900,4099872,501000,4100000"]]
)
def test_the_unfamiliar_share_is_that_of_the_part_that_is_solved(part):
    truth, logits, image = land()
    learn_correction(truth, logits, image)
    strange = np.random.default_rng(1).integers(60, 70, image.shape, np.uint8) * np.uint8([[[1]], [[3]], [[1]]])
    guide = write("guide.tif", np.concatenate([image] * 4 + [strange] * 4, axis=2))
    scores = write("scores.tif", np.tile(logits, 8))
    done = run(
        "label",
        scores,
        "--guide",
        guide,
        "--weights",
        "weights.json",
        *part,
        "-o",
        "map.tif",
        "--trust-map",
        "trust.tif",
    )
    assert done["unfamiliar"] == pytest.approx((rasters.read("trust.tif") == 0).mean(), abs=0.05)


def test_a_window_of_low_ground_is_not_in_other_units():
    truth, logits, _ = land(side=256)
    truth[128:, 128:] = 0
    heights = np.array([0.1, 8, 20])[truth] * np.random.default_rng(1).uniform(0.8, 1.2, truth.shape)
    learn_correction(truth, logits, np.float32(heights))
    done = run("label", "scenes/a", "--weights", "weights.json", "--window", "128,128,128x128", "-o", "map.tif")
    assert done["unfamiliar"] == 0


def gaps_in(side):
    gaps = np.zeros((side, side), bool)
    gaps[60:100, 50:90] = gaps[:, 130] = gaps[200:, :70] = gaps[5::31, 7::29] = True
    return gaps


@pytest.mark.parametrize("fill, nodata", [(0, 0), (255, 255), (0, None)])
def test_the_network_decides_in_a_guides_gaps_and_their_rims_are_unharmed(fill, nodata):
    truth, logits, image = land(side=256, lead=2)
    learn_correction(truth, logits, image)
    gaps, network = gaps_in(256), logits.argmax(0) == truth
    guide = write("guide.tif", np.where(gaps, np.uint8(fill), image), nodata=nodata)
    command = ("label", "scenes/a/features.tif", "--guide", guide, "--weights", "weights.json")
    done = run(*command, "-o", "map.tif", "--trust-map", "trust.tif")
    right, untrusted = rasters.read("map.tif") == truth, rasters.read("trust.tif") == 0
    assert right[gaps].mean() >= network[gaps].mean() and right[~gaps].mean() > 0.99
    assert untrusted[gaps].all() and done["unfamiliar"] == pytest.approx(untrusted.mean(), abs=0.02)


def test_black_ground_that_was_annotated_is_no_gap():
    truth, logits, image = land()
    learn_correction(truth, logits, image * (truth > 0))
    run("label", "scenes/a", "--weights", "weights.json", "-o", "map.tif", "--trust-map", "trust.tif")
    # Full annotations earn a trust of three quarters.
    assert rasters.read("trust.tif")[truth == 0].mean() > 0.95 * 0.75


def test_nothing_is_learned_from_a_guides_gaps():
    truth, logits, image = land()
    gap = np.zeros(truth.shape, bool)
    gap[30:90, 20:100] = True
    # Those along the rim say where the borders of the ground beside it are.
    shuffled = truth.copy()
    shuffled[35:85, 25:95] = truth[35:85, 25:95][::-1, ::-1]
    first, second = (learn_correction(it, logits, image * ~gap, nodata=0)["digest"] for it in (truth, shuffled))
    assert first == second


@pytest.mark.parametrize("kind, code", [("float32", -9999), ("int16", -32768), ("uint16", 65535)])
def test_an_undeclared_code_for_missing_data_leaves_a_guide_its_contrast(kind, code):
    truth, logits, image = land()
    spoilt = image.astype(kind)
    spoilt[:, 40, 40] = code
    options = (write("logits.tif", logits), "--scores", "logits", "--guide")
    clean, spoilt, binary = (
        run("label", *options, write(f"{number}.tif", guide), "-o", f"{number}.npy")["guide_mean_square"]
        for number, guide in enumerate([image, spoilt, np.where(truth, code, 0).astype(kind)])
    )
    assert spoilt == pytest.approx(clean, rel=0.01) and binary > 1e5


@pytest.mark.parametrize(
    "kind, wild, where",
    [
        ("uint16", 30_000, np.s_[:, 40, 40]),
        ("float32", -1234567, np.s_[1, 41, 43]),
        ("float32", [1e6, -3e9, 2e7], np.s_[0, 40, 40:43]),
        ("int16", -8888, np.s_[:, :, :3]),
    ],
)
def test_a_wild_value_leaves_a_guide_its_contrast(kind, wild, where):
    _, logits, image = land()
    spoilt = image.astype(kind)
    spoilt[where] = wild
    options = (write("logits.tif", logits), "--scores", "logits", "--guide")
    clean, spoilt = (
        run("label", *options, write(f"{number}.tif", guide), "-o", f"{number}.npy")["guide_mean_square"]
        for number, guide in enumerate([image, spoilt])
    )
    assert spoilt == pytest.approx(clean, rel=0.05)
