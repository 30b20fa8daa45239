"""A scene, and the parts that scenes are built from."""
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from scipy import ndimage

import mosaic

UNKNOWN = -1


@dataclass
class Scene:
    """A model as CONTRACT.md defines it. `optimum` holds the labels that the answer must have, and UNKNOWN elsewhere."""

    scores: np.ndarray
    right: np.ndarray
    down: np.ndarray
    penalty: np.ndarray | None = None
    optimum: np.ndarray | None = None

    def write(self, folder):
        folder = Path(folder)
        folder.mkdir(parents=True, exist_ok=True)
        for name, array in vars(self).items():
            if array is None:
                (folder / f"{name}.npy").unlink(missing_ok=True)
            else:
                narrow = np.ascontiguousarray(array, np.int16)
                assert np.array_equal(narrow, array), f"{name} does not fit int16"
                np.save(folder / f"{name}.npy", narrow)
        return folder

    def set_strength(self, area, strength):
        """Sets every edge that has an end in `area`, a mask of pixels."""
        self.right[area[:, :-1] | area[:, 1:]] = strength
        self.down[area[:-1] | area[1:]] = strength


def wrong_pixels(folder, labels):
    """How many pixels lack the label that the scene's optimum gives them, or None if the optimum is not known."""
    path = Path(folder, "optimum.npy")
    if not path.exists():
        return None
    optimum = np.load(path)
    return int(((optimum != UNKNOWN) & (optimum != labels)).sum())


def strengths(rng, shape, low, high=None):
    """`right` and `down`, drawn evenly from low..high."""
    height, width = shape
    return [rng.integers(low, (high or low) + 1, edges) for edges in ((height, width - 1), (height - 1, width))]


def smooth_noise(rng, shape, pitch):
    """Gaussian noise of unit variance, correlated over about `pitch` pixels in the first two axes."""
    field = ndimage.gaussian_filter(rng.standard_normal(shape, np.float32), pitch, axes=(0, 1))
    return field / field.std()


def parcel_map(rng, shape, labels, pitch):
    """Voronoi cells about `pitch` pixels across, each with a random label."""
    sites = np.zeros(shape, bool)
    sites.flat[rng.integers(0, sites.size, max(2, sites.size // pitch**2))] = True
    nearest = ndimage.distance_transform_edt(~sites, return_distances=False, return_indices=True)
    return rng.integers(0, labels, shape)[tuple(nearest)]


def one_hot(truth, labels):
    return truth[..., None] == np.arange(labels)


def parcels(rng, shape, labels, signal=100, noise=60, strength=(40, 100), pitch=40):
    """Parcels whose own label scores `signal` more than the rest, under Gaussian grain."""
    grain = rng.standard_normal((*shape, labels), np.float32) * noise
    scores = np.rint(grain + one_hot(parcel_map(rng, shape, labels, pitch), labels) * np.float32(signal))
    return Scene(scores.astype(np.int16), *strengths(rng, shape, *strength))


def aerial(rng, shape, noise=14):
    """A window of the reference mosaic."""
    seed = int(rng.integers(1 << 20))
    _, bands, right, down = mosaic.window(seed, 0, 0, *shape, noise)
    return Scene(mosaic.scores(seed, bands), right, down)
