"""Made-up ground for the tests of guides and weights."""

from pathlib import Path

import numpy as np
from rasterio.transform import Affine

import rasters


def land(seed=0, side=128, classes=3, lead=1.5):
    """The truth, a noisy network's logits, and an image in which class 0 is dark but never black."""
    rng = np.random.default_rng(seed)
    truth = rng.integers(classes, size=(side // 16, side // 16), dtype=np.uint8).repeat(16, 0).repeat(16, 1)
    logits = np.float32(lead * (truth == np.arange(classes)[:, None, None]) + rng.normal(size=(classes, side, side)))
    image = np.uint8(np.clip(25 + 80 * (truth % 3) + rng.normal(0, 6, (3, side, side)), 1, 254))
    return truth, logits, image


def write(path, values, at=(0, 0), **options):
    """A GeoTIFF whose first pixel is that row and column of one common grid."""
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    transform = Affine(1, 0, 500_000 + at[1], 0, -1, 4_100_000 - at[0])
    return rasters.write(path, values, transform=transform, photometric="MINISBLACK", **options)


def run(*words):
    return rasters.run(*words, "--threads", 2)


def learn_correction(truth, logits, image, **guide_options):
    """Writes a scene and weights.json."""
    write("scenes/a/features.tif", logits)
    write("scenes/a/guide.tif", image, **guide_options)
    write("scenes/a/annotations.tif", truth)
    return run("learn", "scenes", "--scores", "logits", "-o", "weights.json")
