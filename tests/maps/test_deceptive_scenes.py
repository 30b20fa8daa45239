"""Scenes and features that are easily mistaken, and sound ones that only look so."""

import json
from pathlib import Path

import numpy as np
import pytest
from PIL import Image
from rasterio.transform import Affine

from specimens import (
    COLLAR,
    HOLE,
    LOGITS,
    PROBABILITIES,
    TRANSFORM,
    TRUTH,
    WITH_COLLAR,
    Specimen,
    as_bytes,
    logits_of,
    refusal_by_the_program,
    run,
    write,
)  # fmt: skip

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("in_a_new_folder")]
# The reflectance of each class in blue, green, red and near infrared.
SPECTRA = np.array([[6, 5, 3, 2], [3, 6, 4, 30], [5, 10, 8, 40], [9, 14, 18, 28], [20, 22, 24, 20]]) / 100
ANOTHER_CITY = np.kron(np.random.default_rng(7).choice(5, (6, 8), p=[0.05, 0.05, 0.1, 0, 0.8]), np.ones((16, 16), int))


def photograph(truth, seed=0):
    noise = np.random.default_rng(seed).normal(0, 0.01, (4, *truth.shape))
    return np.float32(np.moveaxis(SPECTRA[truth], -1, 0) + noise)


def learn(folder="scenes", labels=5, **options):
    return run(
        "learn", folder, "-o", Path(folder, "../weights.json"), labels=labels, threads=2, max_rounds=8, **options
    )


def scenes_used():
    return len(json.loads(Path("weights.json").read_text())["made_from"]["data"]["scenes"])


@pytest.fixture(scope="module")
def weights(tmp_path_factory):
    """Learned from a photograph, from logits as plain features, and from a network's scores with their photograph."""
    made = {}
    for name, features in (("photograph", photograph(TRUTH)), ("logits", LOGITS), ("network", LOGITS)):
        folder = tmp_path_factory.mktemp(name)
        write(folder / "scenes/a/features.tif", features)
        write(folder / "scenes/a/annotations.tif", np.uint8(TRUTH))
        if name != "photograph":
            write(folder / "scenes/a/guide.tif", photograph(TRUTH))
        made[name] = learn(folder / "scenes", scores="logits" if name == "network" else None), folder / "weights.json"

    def path_of(name):
        assert made[name][0].returncode == 0, made[name][0].stderr
        return made[name][1]

    return path_of


NEXT_YEAR = photograph(TRUTH, 1)
OTHER_UNITS = {
    "ten thousandths": ("photograph", np.uint16(10_000 * NEXT_YEAR.clip(0)), None),
    "bytes": ("photograph", as_bytes(NEXT_YEAR.clip(0)), None),
    "divided twice": ("photograph", NEXT_YEAR / 255, None),
    "standardised": ("photograph", (NEXT_YEAR - NEXT_YEAR.mean()) / NEXT_YEAR.std(), None),
    "from -1 to 1": ("photograph", 2 * NEXT_YEAR - 1, None),
    "one band in percent": ("photograph", NEXT_YEAR * np.float32([1, 1, 1, 100])[:, None, None], None),
    "probabilities for features": ("logits", PROBABILITIES, NEXT_YEAR),
    "bytes for features": ("logits", as_bytes(PROBABILITIES), NEXT_YEAR),
    "logarithms for features": ("logits", np.log(PROBABILITIES), NEXT_YEAR),
    "probabilities for scores": ("network", PROBABILITIES, NEXT_YEAR),
    "bytes for scores": ("network", as_bytes(PROBABILITIES), NEXT_YEAR),
    "a guide in bytes": ("network", LOGITS, as_bytes(NEXT_YEAR.clip(0))),
    "a guide divided twice": ("network", LOGITS, NEXT_YEAR / 255),
    "a plain guide divided twice": ("logits", LOGITS, NEXT_YEAR / 255),
}


def weighted(weights, features, guide, labels, **how):
    options = {"weights": weights, "guide": None if guide is None else write("guide.tif", guide)}
    return Specimen(write("a.tif", features, **how), None, labels, options)


@pytest.mark.parametrize("units", OTHER_UNITS)
def test_features_in_other_units_give_the_right_map_or_are_refused(weights, units, record_property):
    name, features, guide = OTHER_UNITS[units]
    record_property("refusal", refusal_by_the_program(weighted(weights(name), features, guide, TRUTH), 0.95))


@pytest.mark.parametrize("rows", [16, 40])
def test_a_mosaic_of_which_one_file_is_in_other_units_gives_the_right_map_or_is_refused(weights, rows, record_property):
    write("tiles/a.tif", NEXT_YEAR[:, :rows] * 10_000)
    write("tiles/b.tif", NEXT_YEAR[:, rows:], transform=TRANSFORM * Affine.translation(0, rows))
    specimen = Specimen("tiles/*.tif", None, options={"weights": weights("photograph")})
    record_property("refusal", refusal_by_the_program(specimen, 0.95))


def test_features_that_have_lost_their_nodata_value_give_holes_or_are_refused(weights, record_property):
    specimen = weighted(weights("photograph"), np.where(COLLAR, np.float32(-9999), NEXT_YEAR), None, WITH_COLLAR)
    record_property("refusal", refusal_by_the_program(specimen, 0.95))


FEW = np.where(np.arange(TRUTH.size).reshape(TRUTH.shape) < 40, TRUTH, HOLE)
OTHER_GROUND = {
    "another city": (ANOTHER_CITY, 1.1 * photograph(ANOTHER_CITY)),
    "open water": (0 * TRUTH, photograph(0 * TRUTH)),
    "a desert of roofs": (0 * TRUTH + 4, photograph(0 * TRUTH + 4)),
    "a low winter sun": (TRUTH, 0.8 * NEXT_YEAR),
    "snow on the grass": (TRUTH, np.where(TRUTH == 2, np.float32(0.8) + NEXT_YEAR / 10, NEXT_YEAR)),
    "a tile that is nearly empty": (FEW, np.where(FEW == HOLE, np.nan, NEXT_YEAR)),
    "a tile that is empty": (0 * TRUTH + HOLE, np.nan * NEXT_YEAR),
}


@pytest.mark.parametrize("ground", OTHER_GROUND)
def test_other_ground_in_the_same_units_is_not_refused(weights, ground):
    truth, image = OTHER_GROUND[ground]
    refusal = refusal_by_the_program(weighted(weights("photograph"), image, None, truth), 0.6)
    assert not refusal, refusal


@pytest.mark.parametrize("name", ["logits", "network"])
@pytest.mark.parametrize("ground", [*OTHER_GROUND, "snow on everything"])
def test_a_sure_networks_map_of_other_ground_is_neither_refused_nor_spoilt(weights, ground, name):
    truth, image = OTHER_GROUND.get(ground, (TRUTH, 0.8 + NEXT_YEAR / 5))
    logits = np.where(truth == HOLE, np.nan, logits_of(truth))
    refusal = refusal_by_the_program(weighted(weights(name), logits, image, truth), 0.97)
    assert not refusal, refusal


@pytest.mark.parametrize(
    ("features", "annotations"),
    [
        ("2027/north/b/features.tif", "2027/north/b/annotations.tif"),
        ("b/Features.tif", "b/Annotations.tif"),
        ("b/features.tiff", "b/annotations.Tiff"),
        ("b/features.tif", "b/annotation.tif"),
        ("b/image.tif", "b/annotations.tif"),
        ("b/image.tif", "b/mask.tif"),
        ("north/images/b.tif", "north/masks/b.tif"),
        ("images/b.TIF", "masks/b.tif"),
        ("images/b.tif", "masks/b_mask.tif"),
        ("images/a.2027.tif", "masks/a.2027.tif"),
        ("images/north/a.tif", "masks/north/a.tif"),
        ("images/north/b.tif", "masks/b.tif"),
        ("images/b.gtiff", "masks/b.gtiff"),
    ],
)
def test_every_scene_is_learned_from_or_the_folder_is_refused(features, annotations, record_property):
    first = ("images/a.tif", "masks/a.tif") if "images" in features else ("a/features.tif", "a/annotations.tif")
    for names in (first, (features, annotations)):
        write(f"scenes/{names[0]}", LOGITS[:, :32])
        write(f"scenes/{names[1]}", np.uint8(TRUTH[:32]))
    done = learn()
    record_property("refusal", done.stderr if done.returncode else None)
    assert done.returncode == 2 or scenes_used() == 2


def test_links_and_the_litter_of_other_programs_do_not_change_the_scenes():
    for folder in ("scenes/a", "elsewhere"):
        write(f"{folder}/features.tif", LOGITS[:, :32])
        write(f"{folder}/annotations.tif", np.uint8(TRUTH[:32]))
    Path("scenes/b").symlink_to("../elsewhere")
    litter = ".DS_Store README.txt a/._features.tif a/Thumbs.db a/annotations.qml __MACOSX/a/._features.tif .ipynb_checkpoints/x.ipynb"
    for name in litter.split():
        Path("scenes", name).parent.mkdir(parents=True, exist_ok=True)
        Path("scenes", name).write_bytes(b"\0\5\26\7")
    done = learn()
    assert done.returncode == 0 and scenes_used() == 2, done.stderr


def test_scenes_that_each_have_one_class_or_none_are_learned_from():
    for label in (0, 1, HOLE):
        write(f"scenes/{label}/features.tif", photograph(0 * TRUTH[:32] + label % 5))
        write(f"scenes/{label}/annotations.tif", np.uint8(np.where(COLLAR[:32], label, HOLE)))
    done = learn(labels=2)
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize(
    ("name", "mode", "labels"),
    [
        ("a.png", "L", 2),
        ("a.png", "RGB", 2),
        ("a.jpg", "L", 2),
        ("a.tif", "L", 5),
        ("a.png", "1", 2),
        ("a.tif", "1", 2),
    ],
)
def test_a_mask_in_black_and_white_teaches_both_classes_or_is_refused(name, mode, labels, record_property):
    write("scenes/images/a.tif", NEXT_YEAR)
    Path("scenes/masks").mkdir()
    Image.fromarray(np.uint8(255 * (TRUTH == 0))).convert(mode).save(f"scenes/masks/{name}")
    done = learn(labels=labels)
    record_property("refusal", done.stderr if done.returncode else None)
    specimen = Specimen("scenes/images/a.tif", None, TRUTH == 0, {"weights": "weights.json"})
    assert done.returncode == 2 or not refusal_by_the_program(specimen, 0.95)


def test_annotations_on_a_part_of_their_scene_teach_that_part():
    write("scenes/a/features.tif", NEXT_YEAR)
    write("scenes/a/annotations.tif", np.uint8(TRUTH[20:, 36:]), transform=TRANSFORM * Affine.translation(36, 20))
    done = learn()
    assert done.returncode == 0, done.stderr
    assert not refusal_by_the_program(
        Specimen("scenes/a/features.tif", None, options={"weights": "weights.json"}), 0.95
    )
