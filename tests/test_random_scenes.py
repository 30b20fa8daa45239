"""A fuzzer for grids that are too large to solve exactly: many tiles, lakes, holes, class trees, and every kind of score.

Any labeling refutes a bound that is below its score. The rivals are the labeling of a tighter job in other tiles, the planted
one, and a decoy that is second best at each pixel of a region and best over all of it. Each job is also run again with other
threads, shards, memory, instruction set and layout. For a longer hunt set SEAMLINE_TEST_BATCHES, and for other cases
SEAMLINE_TEST_SEED.
"""

import json
import os
from dataclasses import dataclass

import numpy as np
import pytest
import zarr

import jobs
import rasters
from small_models import write_grid

pytestmark = pytest.mark.filterwarnings("ignore")

CASES, SEED = 6 * int(os.environ.get("SEAMLINE_TEST_BATCHES", 1)), int(os.environ.get("SEAMLINE_TEST_SEED", 0))
MOST_SCORES = 3_000_000


@dataclass
class Scene:
    """A grid as the documents define it. `layouts` are different files with that same model."""

    layouts: list
    options: list
    scores: np.ndarray
    right: np.ndarray
    down: np.ndarray
    penalty: np.ndarray
    holes: np.ndarray
    # How far the program's own arithmetic in float32 may move one pixel's terms.
    error: float

    def score(self, labels):
        x, has_data = np.where(self.holes, 0, labels).astype(int), ~self.holes
        across = self.right * self.penalty[x[:, :-1], x[:, 1:]] * (has_data[:, :-1] & has_data[:, 1:])
        along = self.down * self.penalty[x[:-1], x[1:]] * (has_data[:-1] & has_data[1:])
        return np.take_along_axis(self.scores, x[..., None], 2)[has_data].sum() - across.sum() - along.sum()


def blob(rng, shape):
    y, x = np.indices(shape) - rng.uniform(0, shape)[:, None, None]
    return np.hypot(y / shape[0], x / shape[1]) < rng.uniform(0.1, 0.7)


def random_logits(rng):
    """Also gives labelings that are likely to be good."""
    labels = int(rng.choice([2, 3, 5, 5, 8, 9, 17, 33, 60, 180]))
    longest = min(700, int((MOST_SCORES / labels) ** 0.5))
    shape, pitch = (
        tuple(rng.integers([rng.choice([2, 40]), 40], longest)[:: rng.choice([1, -1])]),
        rng.choice([5, 20, 90]),
    )
    y, x = np.indices(shape)
    planted = rng.integers(labels, size=(400, 400))[(y + x // 3) // pitch, x // pitch]
    noise = rng.normal(size=(*shape, labels)) * rng.choice([0, 0.3, 1, 2])
    logits, rivals = noise + rng.choice([0.5, 3, 12]) * (planted[..., None] == np.arange(labels)), [planted]
    for _ in range(rng.integers(4)):
        region, favourite, kind = blob(rng, shape), rng.integers(labels), rng.choice(["lake", "blank", "decoy"])
        if kind == "decoy":
            logits[region] = 2 * (rng.integers(labels, size=region.sum())[:, None] == np.arange(labels))
            logits[region, favourite] = 2 - rng.choice([0.01, 0.3])
        else:
            logits[region] = 0.05 * noise[region] * (kind == "lake")
            logits[region, favourite] += rng.choice([0, 0.002, 0.03])
        rivals.append(np.where(region, favourite, rivals[-1]))
    return logits, rivals


def random_tree(rng, labels, folder):
    """The distances between classes, and the options that give them."""
    depth = rng.choice([0, 0, 1, 1, 2]) if labels >= 5 else 0
    paths = np.c_[np.r_[0, 0, 0, 1, 1, rng.integers(4, size=labels)][:labels], np.arange(labels) // 2 % 2][:, :depth]
    shared = sum((paths[:, None, :level] == paths[:, :level]).all(2) for level in range(1, depth + 1))
    penalty = (1 - shared / (depth + 1)) * (1 - np.eye(labels))
    classes = [{"name": f"c{i}", "group": "/".join(f"g{group}" for group in path)} for i, path in enumerate(paths)]
    (folder / "legend.json").write_text(json.dumps({"classes": classes}))
    return penalty, ["--legend", folder / "legend.json"] if depth else []


def random_scene(rng, folder):
    (logits, rivals), kind = (
        random_logits(rng),
        rng.choice(["folder", "float32", "int16", "probabilities", "bytes", "bytes"]),
    )
    (*shape, labels), smoothing = logits.shape, rng.choice([0.2, 1, 2, 5])
    (penalty, options), holes = random_tree(rng, labels, folder), np.zeros(shape, bool)
    edges = [np.full(size, smoothing) for size in ((shape[0], shape[1] - 1), (shape[0] - 1, shape[1]))]
    if kind == "folder":
        unit, table = rng.choice([4, 50, 1500]), np.rint(6 * penalty) if options else penalty
        scores = np.rint(unit * logits).clip(-32768, 32767)
        edges = [np.rint(unit * it / table.max() * rng.random(it.shape) ** rng.choice([0, 1, 6])) for it in edges]
        model = write_grid(folder / "model", *map(np.int16, (scores, *edges)), np.int16(table) if options else None)
        return Scene([model], [], scores, *edges, table, holes, 0), rivals
    if kind == "float32":
        values = np.float32(logits + rng.choice([0, -500]))
    elif kind == "int16":
        values, smoothing, edges = np.int16(40 * logits), 40 * smoothing, [40 * it for it in edges]
    else:
        odds = np.moveaxis(rasters.softmax(np.moveaxis(logits, 2, 0)), 0, 2)
        values = np.float32(odds) if kind == "probabilities" else np.uint8(np.rint(255 * odds))
    is_logits, bands = kind in ("float32", "int16"), np.ascontiguousarray(np.moveaxis(values, 2, 0))
    scores = values.astype(float) if is_logits else np.log(np.maximum(values.astype(float), 0.25 * (kind == "bytes")))
    if rng.random() < 0.4:
        holes = blob(rng, shape) | (rng.random(shape) < rng.choice([0, 0.05]))
        holes[rng.integers(shape[0]), :] = False
    tiling = {"tiled": True, "blockxsize": 64, "blockysize": 48, "interleave": "band", "compress": "zstd"}
    stored = {"mask": ~holes if holes.any() else None, "photometric": "minisblack"}
    layouts = [rasters.write(folder / name, bands, **stored, **how) for name, how in (("a.tif", {}), ("b.tif", tiling))]
    if not holes.any():
        chunks = (int(rng.choice([labels, 2])), *map(int, rng.choice([50, 128, 512], 2)))
        zarr.create_array(folder / "c.zarr", data=bands, chunks=chunks, fill_value=None, zarr_format=2)
        layouts.append(folder / "c.zarr")
    options += ["--scores", "logits" if is_logits else "probabilities", "--smoothing", smoothing, "--trust-input"]
    return Scene(layouts, options, scores, *edges, penalty, holes, 0 if is_logits else 2e-6), rivals


@pytest.mark.parametrize("case", range(CASES))
def test_no_labeling_beats_the_bound_and_no_bit_depends_on_how_the_job_ran(tmp_path, case):
    rng = np.random.default_rng([SEED, case])
    scene, rivals = random_scene(rng, tmp_path)
    tile, tolerance = rng.choice([None, None, 16, 32, 100]), rng.choice([0.001, 0.001, 0.0003, 0.02])
    options = [*scene.options, *["--tile", tile] * bool(tile), "--tolerance", tolerance, "--max-rounds", 40]
    certify = scene.layouts[0].is_dir() and scene.scores.size < 500_000
    job = jobs.label(scene.layouts[0], *options, "--threads", 1, certify=certify)
    assert ((job.labels == 255) == scene.holes).all()

    tighter = jobs.label(
        scene.layouts[0], *scene.options, "--threads=2", "--tile=1024", "--tolerance=1e-5", "--max-rounds=3"
    )
    own, ceiling = scene.score(job.labels), scene.scores.max(2)[~scene.holes].sum()
    best, done = max(own, *map(scene.score, [tighter.labels, *rivals])), job.done
    slack = scene.holes.size * (scene.error + 1e-7 * done.get("quantum", 0)) + 1e-13 * abs(best)
    assert best <= min(done["bound"], tighter.done["bound"]) + slack
    assert done["score"] - slack <= own
    assert done["gap"] is None or best - own <= done["gap"] * (ceiling - best) + slack
    assert done["status"] != "converged" or done["gap"] <= tolerance

    how = [
        "--threads",
        rng.choice([2, 3]),
        "--shards",
        rng.choice([1, 5, 1000]),
        "--memory",
        rng.choice(["700MiB", "8GiB"]),
    ]
    isa = rng.choice(jobs.instruction_sets())
    again = jobs.label(scene.layouts[rng.integers(len(scene.layouts))], *options, *how, env={"SEAMLINE_ISA": isa})
    assert again.answer == job.answer
