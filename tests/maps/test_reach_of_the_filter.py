"""An update looks as far from a changed file as the filter carries the change."""

import numpy as np
import pytest

from lands import land, run, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")


def test_the_score_of_an_update_is_within_the_bound_of_a_fresh_run():
    random = np.random.default_rng(0)
    guide, logits = random.integers(1, 255, (3, 64, 768), np.uint8), np.float32(random.normal(0, 3, (2, 64, 768)))
    pins = np.full((64, 768), 255, np.uint8)
    guide[:, :40, :330], logits[:, :, :330], pins[:40, :16] = 100, [[[-0.996]], [[-1]]], 1
    options = ("--guide", write("guide.tif", guide), "--filter", "--pins", write("pins.tif", pins), "--tile", 32)
    label = ("label", "sheets/*.tif", "--scores", "logits", *options, "-o")
    write("sheets/west.tif", logits[:, :, :288])
    write("sheets/east.tif", logits[:, :, 288:], at=(0, 288))
    run(*label, "map.tif")
    logits[0, :, 288:330] += 0.3
    write("sheets/east.tif", logits[:, :, 288:], at=(0, 288))
    assert run(*label, "map.tif", "--update")["score"] <= run(*label, "fresh.tif")["bound"]


def test_under_weights_an_update_follows_a_lake_into_the_next_file():
    truth, logits, image = (it[..., :64, :] for it in land(1, side=768))
    image[:, :32, 128:640], logits[:, :32, 128:640] = 25, [[[0.004]], [[0]], [[-3]]]
    truth[:32, 128:640] = 0
    scene = ("--guide", write("guide.tif", image), "--annotations", write("truth.tif", truth))
    run("learn", write("logits.tif", logits), *scene, "--scores", "logits", "--windows", 4, "-o", "weights.json")
    label = ("label", "sheets/*.tif", "--guide", "guide.tif", "--weights", "weights.json", "--tile", 32)
    write("sheets/west.tif", logits[:, :, :512])
    write("sheets/east.tif", logits[:, :, 512:], at=(0, 512))
    run(*label, "-o", "map.tif")
    logits[1, :32, 512:640] += 0.3
    write("sheets/east.tif", logits[:, :, 512:], at=(0, 512))
    updated, fresh = run(*label, "-o", "map.tif", "--update"), run(*label, "-o", "fresh.tif")
    assert updated["score"] <= fresh["bound"] and fresh["score"] <= updated["bound"]
    # The filter's block begins at column 256, and the widest window reaches 40 pixels into the tiles before it.
    assert updated["update"]["extent"]["left"] <= 256 - 40
