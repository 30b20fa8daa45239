"""Blank areas (clouds, missing data), whose label must come from far away.

Inside a blank all labels score the same, except for a faint decoy. The decoy's bonus is spread evenly over a
rectangle, and in all is (1 + margin) times the cost of the boundary that it would need. No shape has a shorter boundary
than its bounding box, and a smaller box loses bonus faster than it saves boundary. So the optimum is known: the decoy
takes its whole rectangle if the margin is positive, and nothing otherwise. Only its outline is left open, where noise
and ties can move a few pixels. tests/test_yardsticks.py holds this argument against a minimum cut.
"""
import numpy as np
from scipy import ndimage

from .scene import UNKNOWN, aerial, parcels

CERTAIN = 2000  # a lead that no four edges of these scenes can overcome
OUTLINE = 12


def _surroundings(rng, shape, labels):
    """Noisy land, so that the whole scene's gap says little about the blank."""
    return aerial(rng, shape) if labels == 180 else parcels(rng, shape, labels)


def _mask(shape, top, left, height, width):
    mask = np.zeros(shape, bool)
    mask[top : top + height, left : left + width] = True
    return mask


def _pin(scene, area, label):
    scene.scores[area] = 0
    scene.scores[area, label] = CERTAIN


def _clear(rng, scene, area, strength, noise):
    scene.scores[area] = rng.integers(-noise, noise + 1, (area.sum(), scene.scores.shape[2]), np.int16)
    scene.set_strength(area, strength)


def _add_decoy(rng, scene, area, core, host, decoy, margin):
    """Gives `decoy` its bonus over `core`, and records the optimum of the blank `area`."""
    boundary = scene.right[core[:, :-1] != core[:, 1:]].sum() + scene.down[core[:-1] != core[1:]].sum()
    lead = scene.scores[core, decoy].sum() - scene.scores[core, host].sum()
    each, rest = divmod(round(boundary * (1 + margin)) - int(lead), int(core.sum()))
    scene.scores[core, decoy] += (each + (rng.permutation(core.sum()) < rest)).astype(np.int16)
    scene.optimum = np.where(area, host, UNKNOWN)
    if margin > 0:
        scene.optimum[core] = decoy
        outline = ndimage.maximum_filter(core, 2 * OUTLINE + 1) & ~ndimage.minimum_filter(core, 2 * OUTLINE + 1)
        scene.optimum[outline] = UNKNOWN
    return scene


def lake(rng, size, at, side, core, labels, margin, strength=50, noise=0, guests=0):
    """A square blank with one label all round its shore, and the decoy in a square of side `core` at its middle.

    `guests` other labels each hold a short stretch of the shore, too short to gain from entering the blank.
    """
    shape = (size, size + 16)
    scene, (host, decoy, *others) = _surroundings(rng, shape, labels), rng.permutation(labels)
    area, inset = _mask(shape, at, at, side, side), at + (side - core) // 2
    _pin(scene, ndimage.maximum_filter(area, 7), host)
    stretch = side // (guests + 2)
    for i, guest in enumerate(others[:guests], 1):
        _pin(scene, _mask(shape, at - 3 if i % 2 else at + side, at + i * stretch, 3, stretch), guest)
    _clear(rng, scene, area, strength, noise)
    return _add_decoy(rng, scene, area, _mask(shape, inset, inset, core, core), host, decoy, margin)


def bay(rng, shape, shore, core, labels, margin, strength=50, turns=0):
    """A blank that reaches three sides of the image: its label comes from one end, and the decoy sits at the other."""
    height, width = shape
    scene, (host, decoy) = _surroundings(rng, shape, labels), rng.permutation(labels)[:2]
    area = _mask(shape, 0, shore, height, width)
    _pin(scene, _mask(shape, 0, shore - 3, height, 3), host)
    _clear(rng, scene, area, strength, noise=0)
    _add_decoy(rng, scene, area, _mask(shape, 0, width - core, height, core), host, decoy, margin)
    if margin > 0:  # the boundary costs the same anywhere between the shore and the decoy
        scene.optimum[:, : width - core + 2 * OUTLINE] = UNKNOWN
    for _ in range(turns):
        scene.scores, scene.optimum = np.rot90(scene.scores), np.rot90(scene.optimum)
        scene.right, scene.down = np.rot90(scene.down), np.rot90(scene.right)
    return scene


def cloud(rng, size, at, side, labels=180, bonus=0, noise=0):
    """A blank cut out of the land as it is, with many labels round it. Its optimum is not known."""
    shape = (size, size)
    scene, area = _surroundings(rng, shape, labels), _mask(shape, at, at, side, side)
    _clear(rng, scene, area, scene.right.max(), noise)
    scene.scores[_mask(shape, at + side // 4, at + side // 4, side // 2, side // 2), rng.integers(labels)] += bonus
    return scene
