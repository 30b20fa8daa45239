"""Which files `learn` takes for its scenes. None may be left out in silence."""

import json

import numpy as np
import pytest

import jobs
import rasters

TRUTH = np.uint8(np.arange(24) // 6 % 2).repeat(24).reshape(24, 24)
FEATURES = np.float32(TRUTH + np.random.default_rng(0).normal(0, 0.3, (2, 24, 24)))


def learn(folder, names, *flags, annotations=TRUTH):
    for name in names:
        path = folder / "scenes" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        rasters.write(
            folder / "new.tif", annotations if "masks" in name or "annot" in name.lower() else FEATURES
        ).rename(path)
    return jobs.run("learn", folder / "scenes", *(flags or ("--labels", 2)), "--threads", 1, "-o", folder / "w.json")


@pytest.mark.parametrize(
    "names, culprit",
    [
        ("a/features.tif a/annotations.tif north/b/features.tif north/b/annotations.tif", "north/b"),
        ("a/features.tif a/annotations.tif a/2026/b/features.tif a/2026/b/annotations.tif", "a/2026/b"),
        ("a/features.tif a/annotations.tif north/images/b.tif north/masks/b.tif", "north"),
        ("images/a.tif masks/a.tif images/north/b.tif masks/north/b.tif", "images/north"),
        ("images/a.tif masks/a.tif more/images/b.tif more/masks/b.tif", "more"),
        ("images/a.tif masks/a.tif masks/b.tif", "masks/b.tif"),
        ("images/a.tif masks/a.tif images/b.jp2 masks/b.jp2", "images/b.jp2"),
        ("a/features.tif a/annotations.tif b/image.tif b/mask.tif", "b"),
    ],
)
def test_a_scene_that_would_be_left_out_is_refused(tmp_path, names, culprit):
    process = learn(tmp_path, names.split())
    assert process.returncode == 2 and f"scenes/{culprit}" in process.stderr, process.stderr


def test_names_in_capitals_are_read_and_the_summary_counts_the_scenes(tmp_path):
    process = learn(
        tmp_path, ["a/features.tif", "a/annotations.tif", "b/features.TIF", "b/Annotations.TIF", "notes/old/x.tif"]
    )
    assert process.returncode == 0 and "scenes      2" in process.stdout + process.stderr, process.stderr


def test_masks_of_0_and_255_need_a_legend(tmp_path):
    names = ["images/a.tif", "masks/a.tif"]
    process = learn(tmp_path, names, annotations=255 * TRUTH)
    assert process.returncode == 2 and "255 means unlabeled" in process.stderr
    (tmp_path / "legend.json").write_text(
        json.dumps({"classes": [{"name": "land", "value": 0}, {"name": "roof", "value": 255}]})
    )
    assert learn(tmp_path, names, "--legend", tmp_path / "legend.json", annotations=255 * TRUTH).returncode == 0
    assert json.loads((tmp_path / "w.json").read_text())["made_from"]["data"]["class_pixels"] == [288, 288]
