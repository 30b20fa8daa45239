"""Potts scenes that are hard, or unlike the reference mosaic."""
import numpy as np
from scipy import ndimage, special

from .scene import Scene, aerial, one_hot, parcel_map, parcels, smooth_noise, strengths


def hot_spot(rng, size, at, side, spread):
    """A square of the mosaic in which all 180 labels compete, with nothing but noise between them."""
    scene = aerial(rng, (size, size))
    scene.scores[at : at + side, at : at + side] = np.rint(rng.normal(0, spread, (side, side, 180)))
    return scene


def thin_lines(rng, size, labels, pitch=64):
    """Lines one or two pixels wide, on and beside the seams. Each only just pays for its boundary, or just fails to."""
    shape, strength = (size, size), 60
    scores = np.rint(rng.normal(0, 12, (*shape, labels)))
    scores[..., 0] += 40
    for view in (scores, scores.transpose(1, 0, 2)):
        for seam in range(pitch, size - 2, pitch):
            start, width = seam + rng.integers(-2, 1), rng.integers(1, 3)
            view[start : start + width, :, rng.integers(1, labels)] += 40 + 2 * strength // width + rng.integers(-3, 6)
    return Scene(scores, *strengths(rng, shape, strength))


def random_field(rng, shape, labels, scores, strength):
    """Independent scores and strengths, each drawn evenly from a range. Small ranges give massive ties."""
    return Scene(rng.integers(scores[0], scores[1] + 1, (*shape, labels), np.int16), *strengths(rng, shape, *strength))


def scribbles(rng, size, labels, count):
    """Interactive segmentation: a few certain marks, no scores elsewhere, and strengths that dip at the true borders."""
    shape = (size, size)
    truth, scores = parcel_map(rng, shape, labels, size // 4), np.zeros((*shape, labels), np.int16)
    for y, x in rng.integers(0, size, (count, 2)):
        mark = np.s_[y : y + 6, x : x + 40]
        scores[mark] = 3000 * one_hot(truth[mark], labels)
    right, down = strengths(rng, shape, 60, 100)
    return Scene(scores, np.where(np.diff(truth, axis=1), right // 12, right), np.where(np.diff(truth, axis=0), down // 12, down))


def uneven(rng, size, labels):
    """Strengths from 0 to 32767, even in their logarithm: rigid clumps, loosely tied together."""
    scene = parcels(rng, (size, size), labels)
    scene.right, scene.down = (np.floor(2 ** rng.uniform(0, 15, edges.shape)) - 1 for edges in (scene.right, scene.down))
    return scene


def logits(rng, size, labels, units, smoothing, log_softmax=False):
    """Like a network's output: confident, blurred at borders, smooth in its errors, with patches of doubt.

    A nat is `units`, and the strength is `smoothing` nats, less at the true borders.
    """
    shape = (size, size)
    truth = parcel_map(rng, shape, labels, 60)
    embedding = rng.standard_normal((labels, 24), np.float32)
    embedding /= np.linalg.norm(embedding, axis=1, keepdims=True)
    confidence = special.expit(2.5 * smooth_noise(rng, shape, 25) + 2.5)[..., None]
    features = confidence * ndimage.gaussian_filter(embedding[truth], 3, axes=(0, 1))
    features += 0.08 * smooth_noise(rng, (*shape, 24), 5) + 0.02 * rng.standard_normal((*shape, 24), np.float32)
    nats = 12 * features @ embedding.T
    nats = special.log_softmax(nats, axis=2) if log_softmax else nats
    right, down = (np.rint(units * smoothing * np.where(np.diff(truth, axis=axis), 0.4, 1)) for axis in (1, 0))
    return Scene(np.rint(nats * units).clip(-32768, 32767).astype(np.int16), right, down)


def runner_up(rng, size, labels, spread, strength):
    """Each parcel's label is in no pixel's top few, yet wins by being fairly good everywhere. A trap for pruning."""
    shape = (size, size)
    scores = np.rint(rng.standard_normal((*shape, labels), np.float32) * spread)
    scores[one_hot(parcel_map(rng, shape, labels, 70), labels)] = spread // 2
    return Scene(scores, *strengths(rng, shape, strength))


def two_scales(rng, size, labels):
    """Tiny differences that matter, on top of huge offsets that do not, with a few rigid edges and certain pixels."""
    scene = parcels(rng, (size, size), labels, signal=2, noise=1.5, strength=(1, 3))
    scene.scores = scene.scores + rng.integers(-30000, 30000, (size, size, 1))
    y, x = rng.integers(0, size - 1, (2, size // 4))
    scene.right[y, x] = 32767
    scene.scores[x, y, 1:] = -32768
    return scene
