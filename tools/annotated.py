"""Annotated scenes to learn from: the third-party sets, and seeded synthetic ones.

    python3 tools/annotated.py NAME FOLDER        writes FOLDER/train/* and FOLDER/test/*

A scene is features [H,W,F], annotations [H,W] and perhaps a guide [H,W,G]. Each maker gives (labels, training scenes, test scenes).
"""
import os
import sys
from functools import partial
from pathlib import Path

import numpy as np
from scipy.ndimage import gaussian_filter, maximum_filter, minimum_filter
from scipy.spatial import cKDTree

UNLABELED = 255


def dubai_scene(tile, part):
    from PIL import Image

    folder, colours = Path(os.environ["SEAMLINE_TEST_DATA"], "dubai", tile), [0x3C1098, 0x8429F6, 0x6EC1E4, 0xFEDD3A, 0xE2A929]
    code = np.asarray(Image.open(folder / f"masks/image_part_{part}.png").convert("RGB")).astype(int) @ [1 << 16, 1 << 8, 1]
    annotations = np.select([code == colour for colour in colours], range(5), UNLABELED).astype(np.uint8)
    return np.asarray(Image.open(folder / f"images/image_part_{part}.jpg")), annotations


def dubai():
    """Plain RGB of four mosaics. Parts 1, 5 and 9 of each are for training."""
    return 5, *([dubai_scene(f"tile{tile}", f"00{part}") for tile in "1346" for part in parts] for parts in ("159", "234678"))


def dubai_network():
    """A U-Net's logits, in eighths of a nat, and then the RGB of scenes that it never saw. The RGB is also the guide."""
    import rasterio

    def scene(path):
        image, annotations = dubai_scene(*path.name.removesuffix(".logits.tif").split("_part"))
        with rasterio.open(path) as file:
            return np.dstack([*file.read(), image]), annotations, image

    folder = Path(os.environ["SEAMLINE_TEST_DATA"], "dubai-network")
    return 5, *([scene(path) for path in sorted(folder.glob(f"{split}/*.logits.tif"))] for split in ("learn", "test"))


def landsat():
    """Bands 1 to 5 in 16 blocks, of which those on the anti-diagonal are for testing. No data becomes 0, unlabeled."""
    import rasterio

    def read(name):
        with rasterio.open(Path(os.environ["SEAMLINE_TEST_DATA"]) / "nc-landsat" / f"{name}.tif") as file:
            return file.read(1)

    bands, strata = np.stack([read(f"lsat7_2000_{band}0") for band in range(1, 6)], -1), read("strata")
    annotations = np.where((bands > 0).all(-1) & (strata > 0), strata - 1, UNLABELED).astype(np.uint8)
    rows, columns, train, test = [0, 110, 221, 332, 443], [0, 122, 244, 366, 489], [], []
    for i, j in np.ndindex(4, 4):
        block = np.s_[rows[i] : rows[i + 1], columns[j] : columns[j + 1]]
        (test if i + j == 3 else train).append((np.maximum(bands[block], 0), annotations[block]))
    return 7, train, test


def synthetic(seed=0, labels=180, bands=16, size=160, cell=14, noise=1.0, drift=0.15, logits=False, drawn="parcels", wrong=0.05):
    """Parcels of unequal classes in scenes of unequal size. `drift` is noise that varies slowly, as light does."""
    rng = np.random.default_rng(seed)
    means = np.eye(labels) * 3 if logits else rng.normal(size=(labels, bands))
    shares = rng.dirichlet(np.full(labels, 2.0))
    gain, offset = 10 ** rng.uniform(-2, 3, means.shape[1]), rng.normal(size=means.shape[1]) * 5

    def scene(is_test):
        shape = tuple(rng.integers(size * 3 // 4, size * 5 // 4 + 1, 2))
        sites = rng.uniform(0, shape, (max(2, shape[0] * shape[1] // cell**2), 2))
        parcel = cKDTree(sites).query(np.indices(shape).reshape(2, -1).T)[1].reshape(shape)
        classes = rng.choice(labels, len(sites), p=shares)
        features = means[classes[parcel]] + noise * rng.normal(size=(*shape, means.shape[1]))
        slow = gaussian_filter(rng.normal(size=features.shape), (6, 6, 0))
        features += drift * slow / slow.std()
        features = features if logits else (features + offset) * gain
        annotations = classes[parcel] if is_test else annotate(rng, parcel, classes, labels, drawn, wrong)
        return features.astype(np.float32), annotations.astype(np.uint8)

    return labels, [scene(False) for _ in range(12)], [scene(True) for _ in range(4)]


def annotate(rng, parcel, classes, labels, drawn, wrong):
    """What a person might draw: some whole `parcels`, only their `interiors`, `patches` across them, or `points`."""
    annotations = np.where(rng.random(len(classes)) < wrong, rng.integers(labels, size=len(classes)), classes)[parcel]
    if drawn == "points":
        annotations = np.where(rng.random(parcel.shape) < wrong, rng.integers(labels, size=parcel.shape), classes[parcel])
    kept = {
        "parcels": (rng.random(len(classes)) < 0.7)[parcel],
        "interiors": maximum_filter(parcel, 3) == minimum_filter(parcel, 3),
        "patches": gaussian_filter(rng.normal(size=parcel.shape), 8) > 0,
        "points": rng.random(parcel.shape) < 0.3,
    }
    return np.where(kept[drawn], annotations, UNLABELED)


CATALOGUE = {
    "dubai": dubai,
    "landsat": landsat,
    "parcels": synthetic,
    "clean": partial(synthetic, wrong=0),
    "interiors": partial(synthetic, drawn="interiors"),
    "points": partial(synthetic, drawn="points", noise=1.5),
    "noisy": partial(synthetic, drawn="patches", noise=2.5, drift=0),
    "few-bands": partial(synthetic, bands=6, noise=0.6, drift=0.05),
    "few-parcels": partial(synthetic, bands=32, cell=24, size=128, noise=2.0, drawn="patches"),
    "few-classes": partial(synthetic, labels=6, bands=3, size=64, noise=1.5, drawn="patches"),
    "logits": partial(synthetic, logits=True, size=112, cell=10, drift=0.3),
}


def write(scenes, folder):
    """Saves scenes as `learn` reads them, and gives the folder."""
    for number, arrays in enumerate(scenes):
        scene = Path(folder) / f"{number:02}"
        scene.mkdir(parents=True, exist_ok=True)
        for name, array in zip(("features", "annotations", "guide"), arrays):
            np.save(scene / f"{name}.npy", array)
    return Path(folder)


if __name__ == "__main__":
    labels, train, test = CATALOGUE[sys.argv[1]]()
    write(train, Path(sys.argv[2]) / "train")
    write(test, Path(sys.argv[2]) / "test")
    print(f"{len(train)} scenes to train and {len(test)} to test, with --labels {labels}")
