"""Every shortcut keeps the bound true and the bits the same, on random models with up to 256 labels.

Brute force cannot reach these, but the certificate can. For a longer hunt set SEAMLINE_TEST_BATCHES, and for other
cases SEAMLINE_TEST_SEED.
"""
import os

import numpy as np
import pytest

import exact
import jobs
import scenes

BATCHES, MODELS_IN_BATCH = int(os.environ.get("SEAMLINE_TEST_BATCHES", 16)), 20
SEED = int(os.environ.get("SEAMLINE_TEST_SEED", 0))
LABELS = [2, 3, 15, 16, 17, 31, 32, 33, 40, 65, 100, 180, 255, 256]  # around the widths of vectors


def give_structure(rng, scene):
    """Parcels at some scale, so that few labels are in play; perhaps with a blank, and with forbidden labels."""
    (*shape, labels), scale = scene.scores.shape, rng.choice([1, 5, 60, 3000])
    scene.scores = scenes.parcels(rng, tuple(shape), labels, 4 * scale * rng.random(), scale * rng.random(), pitch=12).scores
    table = np.ones(1) if scene.penalty is None else scene.penalty.clip(1)
    strongest = int(np.clip(scale * rng.choice([0.5, 2, 8]) / table.mean(), 1, 2**20 // table.max()))
    scene.right, scene.down = (rng.integers(0, strongest + 1, edges.shape) for edges in (scene.right, scene.down))
    if rng.random() < 0.5:
        y, x = rng.integers(0, shape)
        scene.scores[y : y + 40, x : x + 40] = 0
    if rng.random() < 0.3:
        scene.scores[rng.random(scene.scores.shape) < 0.2] = -32768


def random_model(rng):
    labels, table = rng.choice(LABELS), "potts" if rng.random() < 0.5 else rng.choice(exact.TABLES)
    shape = rng.integers(1, 70 if table == "potts" else 36 if labels < 70 else 20, 2)
    scene = exact.random_scene(rng, shape, labels, table, rng.choice(exact.RANGES))
    if rng.random() < 0.6:
        give_structure(rng, scene)
    for edges in (scene.right, scene.down):
        edges *= rng.random() > 0.05
    return scene


@pytest.mark.parametrize("batch", range(BATCHES))
def test_random_models(tmp_path, batch):
    for i in range(MODELS_IN_BATCH):
        rng = np.random.default_rng([batch, i, SEED])
        folder = random_model(rng).write(tmp_path)  # a failure leaves its model there
        tile, tolerance, rounds = (rng.choice(c) for c in ([3, 7, 16, 17, 33, 48, 256], [0, 0.001, 0.05], [1, 2, 3, 6, 20]))
        config = ("--tile", tile, "--tolerance", tolerance, "--max-rounds", rounds)
        answer = jobs.label(folder, *config, certify=True).answer
        if i % 4 == 0:
            assert jobs.label(folder, *config, "--shards", 3, env={"SEAMLINE_ISA": "plain"}).answer == answer, config


@pytest.mark.parametrize("batch", range(BATCHES // 4))
def test_random_models_with_pixels_in_the_lanes(tmp_path, batch):
    """Potts or groups of classes, in tiles that are large enough for the wavefront kernel."""
    for i in range(MODELS_IN_BATCH // 2):
        rng = np.random.default_rng([batch, i, 1])
        labels = rng.choice([2, 3, 5, 9, 17, 26])
        scene = exact.random_scene(rng, rng.integers(24, 100, 2), labels, "potts", rng.choice(exact.RANGES))
        if rng.random() < 0.5:
            groups = rng.integers(0, 3, labels)
            scene.penalty = rng.integers(0, 2) + 1 - np.eye(labels, dtype=int) + (groups[:, None] != groups)
        give_structure(rng, scene)
        scene.right, scene.down = scene.right.clip(0, 4000), scene.down.clip(0, 4000)
        folder = scene.write(tmp_path)  # a failure leaves its model there
        config = ("--tile", rng.choice([24, 33, 48, 256]), "--max-rounds", rng.choice([1, 2, 6, 20]))
        answer = jobs.label(folder, *config, certify=True).answer
        if i % 4 == 0:
            assert jobs.label(folder, *config, "--shards", 3, env={"SEAMLINE_ISA": "plain"}).answer == answer, config
