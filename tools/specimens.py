"""One small scene that tests store in many ways, and a judge of the map that each way gives.

The judge looks each pixel of a map up by its place on the ground. So it takes a map that is flipped, cropped or
transposed, if its transform says so, and no other.
"""

import json
import shutil
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import rasterio
from numpy.typing import NDArray
from rasterio.transform import Affine

import jobs

Array = NDArray[Any]

UTM, TRANSFORM = "EPSG:32633", Affine(10, 0, 500_000, 0, -10, 4_000_000)
HEIGHT, WIDTH, HOLE = 96, 128, 255
X, Y = 500_005.0 + 10 * np.arange(WIDTH), 3_999_995.0 - 10 * np.arange(HEIGHT)
NAMES, CODES = ["water", "trees", "grass", "crops", "built"], np.array([80, 10, 30, 40, 50])
TRUTH = np.kron(np.random.default_rng(0).integers(0, 5, (HEIGHT // 8, WIDTH // 8)), np.ones((8, 8), int))
COLLAR = np.broadcast_to(np.arange(HEIGHT)[:, None] < 16, TRUTH.shape)


def logits_of(truth: Array, classes: int = 5) -> Array:
    """Each pixel's own class is ahead by 2 to 6."""
    noise = np.random.default_rng(1).uniform(-1, 1, (classes, *truth.shape))
    return np.float32(4 * (np.arange(classes)[:, None, None] == truth) + noise)


def softmax(logits: Array) -> Array:
    return np.exp(logits) / np.exp(logits).sum(0)


def as_bytes(probabilities: Array, one: int = 255) -> Array:
    return np.uint8(np.round(one * probabilities))


LOGITS = logits_of(TRUTH)
PROBABILITIES = softmax(LOGITS)
WITH_COLLAR = np.where(COLLAR, HOLE, TRUTH)


@dataclass
class Specimen:
    """An input, and the `labels` that it means on the scene's grid. With None it means no map at all."""

    model: Any
    scores: str | None = "logits"
    labels: Array | None = field(default_factory=lambda: TRUTH)
    options: dict[str, Any] = field(default_factory=dict)
    transform: Affine | None = TRANSFORM
    crs: str | None = UTM


def write(name: str | Path, values: Array, names: Sequence[str] = (), scales: Sequence[float] = (), **how: Any) -> Path:
    """A GeoTIFF on the scene's grid, unless `how` says otherwise."""
    path, values = Path(name).absolute(), values.reshape(-1, *values.shape[-2:])
    path.parent.mkdir(parents=True, exist_ok=True)
    count, height, width = values.shape
    how = {"driver": "GTiff", "crs": UTM, "transform": TRANSFORM, "dtype": values.dtype} | how
    with rasterio.open(path, "w", width=width, height=height, count=count, **how) as file:
        file.write(values)
        file.descriptions, file.scales = names or file.descriptions, scales or file.scales
    return path


def write_legend(names: Sequence[str] = tuple(sorted(NAMES)), encoding: str = "utf-8") -> Path:
    codes = dict(zip(NAMES, CODES.tolist(), strict=True))
    text = json.dumps({"classes": [{"name": name, "value": codes[name]} for name in names]}, indent=1)
    Path("legend.json").write_text(text, encoding, newline="\r\n")
    return Path("legend.json").absolute()


def gdal(tool: str, *words: object) -> None:
    if not shutil.which(tool):
        pytest.skip(f"this needs {tool}")
    subprocess.run([tool, *map(str, words)], check=True, capture_output=True)


def run(*words: object, **options: object) -> subprocess.CompletedProcess[str]:
    flags = [f"--{key.replace('_', '-')}={value}" for key, value in options.items() if value is not None]
    return subprocess.run([jobs.binary(), *map(str, words), *flags], capture_output=True, text=True, timeout=600)


def options_of(specimen: Specimen) -> dict[str, Any]:
    """Without smoothing, so that a misreading is not smoothed away."""
    return {"threads": 1} | ({"scores": specimen.scores, "smoothing": 0} if specimen.scores else {}) | specimen.options


def refusal_by_the_program(specimen: Specimen, agreement: float = 1) -> str | None:
    """Why it is refused as bad input, or None if its map is right. Anything else fails."""
    done = run("label", specimen.model, "-o", "map.tif", **options_of(specimen))
    if done.returncode == 2:
        assert not Path("map.tif").exists()
        return done.stderr
    assert done.returncode == 0, done.stderr
    judge(specimen, agreement)
    return None


def refusal_by_the_library(specimen: Specimen, agreement: float = 1) -> str | None:
    import seamline

    try:
        seamline.label(specimen.model, "map.tif", **options_of(specimen))
    except seamline.BadInput as error:
        return str(error)
    judge(specimen, agreement)
    return None


def judge(specimen: Specimen, agreement: float) -> None:
    assert specimen.labels is not None, "it has no one meaning, and was read"
    with rasterio.open("map.tif") as file:
        labels, crs, transform, has_points = file.read(1), file.crs, file.transform, file.gcps[0] or file.rpcs
    if specimen.transform is None:
        assert crs is None and transform.is_identity, f"the map claims a place: {crs}, {transform[:6]}"
        assert bool(has_points) == bool(specimen.crs), "the map has lost its control points"
        assert labels.shape == specimen.labels.shape, f"the map is {labels.shape}"
        wanted = specimen.labels
    else:
        assert crs == specimen.crs, f"the map's CRS is {crs}"
        rows, columns = np.indices(labels.shape) + 0.5
        places = np.array((~specimen.transform * transform) * (columns, rows))[::-1] - 0.5
        is_inside = places.min() > -0.1 and (places.max((1, 2)) < specimen.labels.shape).all()
        assert is_inside and abs(places - places.round()).max() < 0.05, f"the map lies at {transform[:6]}"
        wanted = specimen.labels[tuple(places.round().astype(int))]
    share = np.mean(labels == wanted)
    assert share >= agreement, (
        f"{np.sum(labels != wanted)} of {labels.size} pixels are wrong, with the labels {np.unique(labels)[:9]}"
    )
