"""Scenes with a table of penalties."""
import numpy as np

import mosaic

from .scene import Scene, aerial, parcel_map, parcels, smooth_noise, strengths

TREE_UNIT = 8  # the penalty that stands for Potts' 1; it divides every strength of the mosaic


def family_tree(rng, size, noise=0.0, scale=2):
    """The mosaic, with strangers `scale` times as dear as under Potts and siblings half that.

    `noise` makes the table full: asymmetric, and no tree.
    """
    family = np.arange(mosaic.LABELS) // mosaic.SIBLINGS
    distance = TREE_UNIT * scale / 2 * (1 - np.eye(mosaic.LABELS) + (family[:, None] != family))
    scene = aerial(rng, (size, size))
    scene.penalty = np.rint(distance * rng.uniform(1 - noise, 1 + noise, distance.shape))
    scene.right, scene.down = scene.right // TREE_UNIT, scene.down // TREE_UNIT
    return scene


def depth(rng, size, labels, power, cap, strength):
    """Stereo: sloping surfaces with jumps, some without texture, under the penalty min(|a - b|^power, cap)."""
    shape, label = (size, size), np.arange(labels)
    surface = (parcel_map(rng, shape, labels, 90) + labels / 12 * smooth_noise(rng, shape, 30)).clip(0, labels - 1)
    texture = (smooth_noise(rng, shape, 20) + 1).clip(0, 1.5)[..., None]
    cost = texture * 10 * np.minimum(np.abs(label - surface[..., None]), 4) + rng.normal(0, 12, (*shape, labels))
    penalty = np.minimum(np.abs(label[:, None] - label) ** power, cap)
    return Scene(-np.rint(cost), *strengths(rng, shape, *strength), penalty)


def non_metric(rng, size, labels, diagonal):
    """Parcels under a random asymmetric table, which breaks the triangle inequality. Its diagonal is 0..`diagonal`."""
    scene = parcels(rng, (size, size), labels, strength=(3, 9))
    scene.penalty = rng.integers(1, 25, (labels, labels))
    np.fill_diagonal(scene.penalty, rng.integers(0, diagonal + 1, labels))
    return scene


def random_table(rng, shape, labels, scores, strength, penalty):
    """Everything independent, and even over its range. With strong edges the LP is loose."""
    table = rng.integers(penalty[0], penalty[1] + 1, (labels, labels))
    return Scene(rng.integers(scores[0], scores[1] + 1, (*shape, labels)), *strengths(rng, shape, *strength), table)


def frustrated(rng, size, labels, spread):
    """Each step right or down wants the label to go up or down by one, round a ring. Noise decides the rest."""
    step = (np.arange(labels) - np.arange(labels)[:, None]) % labels
    scene = random_table(rng, (size, size), labels, (-spread, spread), (10, 30), (0, 0))
    scene.penalty = np.where((step == 1) | (step == labels - 1), 0, 3)
    return scene


def limits(rng, size, labels, table):
    """Scores at both ends of int16, and strengths up to 32767, with strength x penalty up to 2^20 if there is a table."""
    scene = parcels(rng, (size, size), labels, strength=(0, 32767))
    scene.scores = ((scene.scores.astype(np.int64) - 50) * 400).clip(-32768, 32767)
    if table:
        scene.right, scene.down = scene.right // 32 + 1, scene.down // 32 + 1
        scene.penalty = rng.choice([8, 16, 32, 64, 1024], (labels, labels)) * (1 - np.eye(labels))
        scene.penalty[0, 1] = 1024
    return scene


def layers(rng, size, labels):
    """Labels may rise to the right and downwards, but hardly fall: a very asymmetric table, with a penalty of 1000."""
    shape, label = (size, size), np.arange(labels)
    truth = (np.indices(shape).sum(0) * labels / (2 * size) + 0.3 * smooth_noise(rng, shape, 15)).clip(0, labels - 1).astype(int)
    scores = np.rint(rng.normal(0, 60, (*shape, labels))) + 25 * (truth[..., None] == label)
    return Scene(scores, *strengths(rng, shape, 20, 40), np.where(label < label[:, None], 1000, label != label[:, None]))


def hole(rng, size, power, cap):
    """Stereo with a large patch that has no data at all, as in inpainting."""
    scene, patch = depth(rng, size, 16, power, cap, (10, 10)), slice(size // 6, 5 * size // 6)
    scene.scores[patch, patch] = 0
    return scene


def checkerboard(rng, size):
    """Two labels that repel. It is Potts in disguise, so the LP is tight, but no label can spread over an area."""
    scene = parcels(rng, (size, size), 2, signal=15, pitch=80)
    odd = np.indices((size, size)).sum(0) % 2 == 1
    scene.scores[odd], scene.penalty = scene.scores[odd][:, ::-1], np.eye(2)
    return scene
