"""Blank areas (clouds, missing data), whose label must come from far away.

Inside a blank all labels score the same, except for a faint decoy. The decoy's bonus is spread evenly over a
rectangle, and in all is (1 + margin) times the cost of the boundary that it would need. No shape has a shorter boundary
than its bounding box, and a smaller box loses bonus faster than it saves boundary. So the optimum is known: the decoy
takes its whole rectangle if the margin is positive, and nothing otherwise. Only its outline is left open, where noise
and ties can move a few pixels. tests/test_yardsticks.py holds this argument against a minimum cut.
"""
import numpy as np
from scipy import ndimage

from .scene import UNKNOWN, Scene, aerial, parcels, strengths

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


def _charge_by(scene, penalty):
    if penalty is not None:
        scene.penalty, scene.right, scene.down = penalty, scene.right // penalty.max(), scene.down // penalty.max()


def _clear(rng, scene, area, strength, noise):
    scene.scores[area] = rng.integers(-noise, noise + 1, (area.sum(), scene.scores.shape[2]), np.int16)
    scene.set_strength(area, strength)


def _add_decoy(rng, scene, area, core, host, decoy, margin, dot=1):
    """Gives `decoy` its bonus over `core`, in portions of `dot`, and records the optimum of the blank `area`."""
    boundary = scene.right[core[:, :-1] != core[:, 1:]].sum() + scene.down[core[:-1] != core[1:]].sum()
    boundary *= 1 if scene.penalty is None else scene.penalty[host, decoy]
    lead = scene.scores[core, decoy].sum() - scene.scores[core, host].sum()
    each, rest = divmod((round(boundary * (1 + margin)) - int(lead)) // dot, int(core.sum()))
    scene.scores[core, decoy] += dot * (each + (rng.permutation(core.sum()) < rest)).astype(np.int16)
    scene.optimum = np.where(area, host, UNKNOWN)
    if margin > 0:
        scene.optimum[core] = decoy
        outline = ndimage.maximum_filter(core, 2 * OUTLINE + 1) & ~ndimage.minimum_filter(core, 2 * OUTLINE + 1)
        scene.optimum[outline] = UNKNOWN
    return scene


def lake(rng, size, at, side, core, labels, margin, strength=50, noise=0, guests=0, dot=1, penalty=None):
    """A square blank with one label all round its shore, and the decoy in a square of side `core` at its middle.

    Up to six `guests` each hold a stretch of the shore. A boundary along those is paid for anyway, so on each side
    they are shorter in all than the two sides that the decoy would need to reach them.
    A `penalty` must be a metric.
    """
    shape = (size, size + 16)
    scene, (host, decoy, *others) = _surroundings(rng, shape, labels), rng.permutation(labels)
    area, inset = _mask(shape, at, at, side, side), at + (side - core) // 2
    _pin(scene, ndimage.maximum_filter(area, 7), host)
    _charge_by(scene, penalty)
    pitch, stretch = side // (guests + 2), (inset - at) // 2
    for i, guest in enumerate(others[:guests], 1):
        _pin(scene, _mask(shape, at - 3 if i % 2 else at + side, at + i * pitch, 3, stretch), guest)
    _clear(rng, scene, area, strength, noise)
    return _add_decoy(rng, scene, area, _mask(shape, inset, inset, core, core), host, decoy, margin, dot)


def bay(rng, shape, shore, core, labels, margin, strength=50, turns=0, penalty=None):
    """A blank that reaches three sides of the image: its label comes from one end, and the decoy sits at the other."""
    height, width = shape
    scene, (host, decoy) = _surroundings(rng, shape, labels), rng.permutation(labels)[:2]
    area = _mask(shape, 0, shore, height, width)
    _pin(scene, _mask(shape, 0, shore - 3, height, 3), host)
    _charge_by(scene, penalty)
    _clear(rng, scene, area, strength, noise=0)
    _add_decoy(rng, scene, area, _mask(shape, 0, width - core, height, core), host, decoy, margin)
    if margin > 0:  # the boundary costs the same anywhere between the shore and the decoy
        scene.optimum[:, : width - core + 2 * OUTLINE] = UNKNOWN
    for _ in range(turns):
        scene.scores, scene.optimum = np.rot90(scene.scores), np.rot90(scene.optimum)
        scene.right, scene.down = np.rot90(scene.down), np.rot90(scene.right)
    return scene


def _bare(rng, shape, labels, strength):
    """All blank, so that the gap is the blank's alone, and two labels to play with."""
    return Scene(np.zeros((*shape, labels), np.int16), *strengths(rng, shape, strength)), rng.permutation(labels)[:2]


def rooms(rng, shape, labels, margin, strength=50):
    """Two rooms with one door in the wall between them. The shore is a corner of one, and the decoy fills the other."""
    (height, width), (scene, (host, decoy)) = shape, _bare(rng, shape, labels, strength)
    door, wall = rng.integers(height - height // 8), rng.integers(width // 3, 2 * width // 3)
    _pin(scene, _mask(shape, 2 * height // 3, width - 2, height, 2), host)
    scene.right[:, wall] *= _mask((height, 1), door, 0, height // 8, 1)[:, 0]
    return _add_decoy(rng, scene, np.ones(shape, bool), _mask(shape, 0, 0, height, wall + 1), host, decoy, margin)


def canal(rng, size, labels, margin, lanes=3, strength=60):
    """A bay that winds between walls of zero strength, with a lock where the decoy's last half lane begins."""
    shape, lane = (size - size % lanes, size), size // lanes
    scene, (host, decoy) = _bare(rng, shape, labels, strength)
    for i in range(1, lanes):
        scene.down[i * lane - 1, slice(None, -lane) if i % 2 else slice(lane, None)] = 0
    _pin(scene, _mask(shape, 0, 0, lane, 2), host)
    scene.right[-lane:, size // 2 - 1] = strength * 9 // 10
    return _add_decoy(rng, scene, np.ones(shape, bool), _mask(shape, shape[0] - lane, size // 2, lane, size), host, decoy, margin)


def twins(rng, side, labels, margin, strength=50):
    """One blank with two decoys side by side: one wins by the margin, and the other loses by it."""
    shape, core = (side, 5 * side // 2), side // 2
    scene, (host, *decoys) = _bare(rng, shape, labels, strength)[0], rng.permutation(labels)[:3]
    _pin(scene, ~_mask(shape, 2, 2, side - 4, shape[1] - 4), host)
    for decoy, left, sign in zip(decoys, (side // 4, 7 * side // 4), (-1, 1) if margin > 0 else (1, -1)):
        before, inside = scene.optimum, _mask(shape, side // 4, left, core, core)
        _add_decoy(rng, scene, np.ones(shape, bool), inside, host, decoy, sign * abs(margin))
        scene.optimum = scene.optimum if before is None else np.where(before == host, scene.optimum, before)
    return scene


def cloud(rng, size, at, side, labels=180, bonus=0, noise=0):
    """A blank cut out of the land as it is, with many labels round it. Its optimum is not known."""
    shape = (size, size)
    scene, area = _surroundings(rng, shape, labels), _mask(shape, at, at, side, side)
    _clear(rng, scene, area, scene.right.max(), noise)
    scene.scores[_mask(shape, at + side // 4, at + side // 4, side // 2, side // 2), rng.integers(labels)] += bonus
    return scene


def rivals(rng, size, labels, strength):
    """A lake in which three decoys would each beat the shore's label. The best of them leads by 2%."""
    shape, at, side = (size, size), size // 10, 4 * size // 5
    scene, (host, *decoys) = _surroundings(rng, shape, labels), rng.permutation(labels)[:4]
    area = _mask(shape, at, at, side, side)
    _pin(scene, ndimage.maximum_filter(area, 7), host)
    _clear(rng, scene, area, strength, noise=0)
    for decoy, margin in zip(decoys, (0.1, 0.18, 0.2)):
        _add_decoy(rng, scene, area, area, host, decoy, margin)
    return scene


def beacon(rng, shape, labels, strength):
    """All blank, but for one pixel in the last corner, and a few faint dots of a decoy that are worth less than an edge."""
    scores, (host, decoy) = np.zeros((*shape, labels), np.int16), rng.permutation(np.arange(1, labels))[:2]
    scores[rng.integers(0, shape[0], 20), rng.integers(0, shape[1] // 2, 20), decoy] = 1
    scores[-1, -1, host] = CERTAIN
    return Scene(scores, *strengths(rng, shape, strength), optimum=np.full(shape, host))


def maze(rng, size, labels, lane):
    """A beacon whose label must follow a corridor that winds across the image, between walls of zero strength."""
    scene = beacon(rng, (size, size), labels, strength=60)
    for i, wall in enumerate(range(lane, size - lane // 2, lane)):
        scene.down[wall - 1, slice(lane, None) if i % 2 else slice(None, -lane)] = 0
    return scene


def strait(rng, size, labels, penalty=None):
    """A blank between two shores. Their labels must meet along the one column whose edges are a little weaker."""
    shape, (west, east), column = (size, 2 * size), rng.permutation(labels)[:2], rng.integers(size // 2, 3 * size // 2)
    scene = Scene(np.zeros((*shape, labels), np.int16), *strengths(rng, shape, 100))
    scene.scores[:, 0, west] = scene.scores[:, -1, east] = CERTAIN
    scene.right[:, column] = 95
    scene.penalty = penalty
    scene.optimum = np.where(np.indices(shape)[1] <= column, west, east)
    return scene


def sound(rng, size, labels):
    """A strait that runs from the lower left corner to the upper right one, across the way that sweeps go."""
    shape = (size, size)
    scene, (west, east) = _bare(rng, shape, labels, 100)
    y, x = np.indices(shape)
    along, narrows = x - y, rng.integers(-size // 3, size // 3)
    _pin(scene, along < -3 * size // 4, west)
    _pin(scene, along > 3 * size // 4, east)
    scene.right[along[:, :-1] == narrows] = scene.down[along[1:] == narrows] = 90
    water = abs(x + y - size) < size // 4 - 2
    scene.set_strength(~water, 0)
    scene.optimum = np.where(water, np.where(along <= narrows, west, east), UNKNOWN)
    return scene


def pond(rng, size, labels, bonus):
    """A round blank that keeps the land's uneven strengths, with a decoy that gains `bonus` a pixel on average."""
    shape, (host, decoy) = (size, size), rng.permutation(labels)[:2]
    scene, area = _surroundings(rng, shape, labels), np.hypot(*(np.indices(shape) - size / 2)) < 0.42 * size
    _pin(scene, ndimage.maximum_filter(area, 7), host)
    scene.scores[area] = 0
    scene.scores[area, decoy] = rng.poisson(bonus, area.sum())
    return scene
