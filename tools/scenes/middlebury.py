"""The Tsukuba and Venus stereo energies of Szeliski et al. (PAMI 2008), built from the benchmark's images."""
import json

import numpy as np
from PIL import Image

from .scene import Scene

NAMES = ("tsukuba", "venus")


def reference(data, name):
    """The best known energy, a lower bound, and checksums of the model."""
    return json.loads((data / "middlebury/reference.json").read_text())[name]


def _distance_from_range(value, image):
    """Birchfield and Tomasi: how far `value` lies outside what `image` spans within half a pixel."""
    padded = np.pad(image, ((0, 0), (1, 1), (0, 0)), "edge")
    samples = np.stack([image, (image + padded[:, :-2]) // 2, (image + padded[:, 2:]) // 2])
    return np.maximum(0, np.maximum(samples.min(0)[:, : value.shape[1]] - value, value - samples.max(0)[:, : value.shape[1]]))


def _costs(left, right, labels, power, cap):
    costs = np.full((*left.shape[:2], labels), cap)
    for d in range(labels):
        width = left.shape[1] - d
        from_right = _distance_from_range(left[:, d:], right)
        from_left = _distance_from_range(right[:, :width][:, ::-1], left[:, ::-1])[:, ::-1]
        costs[:, d:, d] = np.minimum((np.minimum(from_left, from_right) ** power).sum(2), cap)
    return costs


def stereo(data, name):
    """The scene whose score is minus the benchmark's energy."""
    known = reference(data, name)
    left, right = (np.asarray(Image.open(data / f"middlebury/{name}-im{side}.png").convert("RGB"), np.int64) for side in "LR")
    jump = np.abs(np.arange(known["labels"]) - np.arange(known["labels"])[:, None])
    contrasts = [(np.diff(left, axis=axis) ** 2).sum(2) for axis in (1, 0)]
    if name == "tsukuba":
        costs, penalty = _costs(left, right, len(jump), 1, 765), np.minimum(jump, 2)
        edges = [np.where(contrast < 192, 40, 20) for contrast in contrasts]
    else:
        costs, penalty = _costs(left, right, len(jump), 2, 256), np.minimum(jump**2, 7)
        edges = [np.full_like(contrast, 50) for contrast in contrasts]
    checksums = costs.sum(), costs[..., 0].sum()
    assert checksums == (known["sum_of_all_unary_costs"], known["energy_all_zero_labels"]), f"{name} is not the benchmark's model"
    return Scene(-costs, *edges, penalty)
