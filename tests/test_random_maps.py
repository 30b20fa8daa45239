"""A fuzzer: rasters and learned weights, with guides, legends, tables, pins and holes, against exact answers.

It looks for a false bound, score, gap, belief or status. For a longer hunt set SEAMLINE_TEST_BATCHES, and for other
cases SEAMLINE_TEST_SEED.
"""
import json
import os
from dataclasses import dataclass

import numpy as np
import pytest

import jobs
import rasters
from small_models import chain_truth, grid_as_graph, grid_score, weights_by_hand

pytestmark = pytest.mark.filterwarnings("ignore")

BATCHES, CASES_IN_BATCH = int(os.environ.get("SEAMLINE_TEST_BATCHES", 3)), 25
SEED = int(os.environ.get("SEAMLINE_TEST_SEED", 0))


@dataclass
class Model:
    """A grid as the documents define it, and the arguments that give it to the program."""

    arguments: tuple
    scores: np.ndarray
    right: np.ndarray
    down: np.ndarray
    penalty: np.ndarray | None
    holes: np.ndarray
    unit: float = 1
    # How far the program's own arithmetic in float32 may move one score.
    error: float = 0

    def pin(self, rng, folder):
        """Any class may be pinned, however unlikely. One that is ruled out altogether counts as its pixel's best."""
        pins = np.where(rng.random(self.holes.shape) < 0.2, rng.integers(0, self.scores.shape[2], self.holes.shape), 255)
        # A pin fills a hole, which then has the score 0 and no edges.
        self.punch_holes()
        self.scores[self.holes & (pins != 255)], self.holes = 0, self.holes & (pins == 255)
        ruled_out = (pins != 255)[..., None] & (pins[..., None] != np.arange(self.scores.shape[2]))
        allowed = np.where(np.isneginf(self.scores) & (pins != 255)[..., None], self.scores.max(2, keepdims=True), self.scores)
        self.scores = np.where(ruled_out, -np.inf, allowed)
        self.arguments += "--pins", rasters.write(folder / "pins.tif", np.uint8(pins))

    def punch_holes(self):
        self.scores[self.holes] = np.r_[0, np.full(self.scores.shape[2] - 1, -np.inf)]
        self.right = self.right * ~(self.holes[:, 1:] | self.holes[:, :-1])
        self.down = self.down * ~(self.holes[1:] | self.holes[:-1])

    def truth(self, temperature):
        if len(self.scores) == 1:
            return chain_truth(self.scores[0], self.right[0], self.penalty, temperature)
        return grid_as_graph(self.scores, self.right, self.down, self.penalty).truth(temperature)


def random_shape(rng):
    """A row, or a grid that is small enough to enumerate, and its pixels without data."""
    shape = (1, rng.integers(2, 200), rng.integers(2, 20)) if rng.random() < 0.65 else (*rng.integers(2, 4, 2), rng.integers(2, 4))
    holes = rng.random(shape[:2]) < rng.choice([0, 0, 0.3])
    holes[0, 0] = False
    return shape, holes


def random_raster(rng, folder):
    (shape, holes), kind = random_shape(rng), rng.choice(["float32", "float32", "int16", "probabilities", "bytes"])
    unit = rng.choice({"float32": [0.001, 1, 1, 50, 30_000], "int16": [3, 50, 1000]}.get(kind, [1]))
    logits = unit * rng.normal(size=shape) * rng.choice([0.1, 2, 5])
    if rng.random() < 0.2:
        logits[:, : shape[1] // 2] *= rng.choice([0, 1e-4])
    is_unlikely = (rng.random(shape) < rng.choice([0, 0.2])) & (logits < logits.max(2, keepdims=True))
    if kind == "float32":
        values = np.float32(np.where(is_unlikely, -unit * rng.choice([300, 1e6, np.inf]), logits) + unit * rng.choice([0, 0, -500, 3000]))
    elif kind == "int16":
        values = np.int16(np.where(is_unlikely, -32000, logits.clip(-32000, 32000)))
    else:
        odds = np.exp(logits - logits.max(2, keepdims=True)) * ~is_unlikely
        odds /= odds.sum(2, keepdims=True)
        values = np.float32(odds) if kind == "probabilities" else np.uint8(np.rint(255 * odds))
    is_logits, scores = kind in ("float32", "int16"), values.astype(float)
    if not is_logits:
        with np.errstate(divide="ignore"):
            scores = np.log(np.maximum(scores, 0.25 * (kind == "bytes")))
    smoothing = unit * rng.choice([0, 0.05, 1, 1, 1.7, 5])
    model = rasters.write(folder / "scores.tif", values.transpose(2, 0, 1), mask=~holes if holes.any() else None)
    arguments = model, "--scores", "logits" if is_logits else "probabilities", "--smoothing", smoothing
    right, down, penalty = np.full((shape[0], shape[1] - 1), smoothing), np.full((shape[0] - 1, shape[1]), smoothing), None
    error = 0 if is_logits else 2e-6
    # The contrast of a wider guide is measured on a sample.
    if rng.random() < 0.4 and shape[1] <= 64:
        guide, sharpness = np.float32(rng.normal(size=(2, *shape[:2])) ** 3), rng.choice([1, 8])
        squares = [(np.diff(guide.astype(float), axis=axis) ** 2).sum(0) for axis in (2, 1)]
        mean = np.concatenate(squares, axis=None).mean()
        right, down = (smoothing / (1 + sharpness * square / (4 * mean)) ** 2 for square in squares)
        arguments += "--guide", rasters.write(folder / "guide.tif", guide), "--sharpness", sharpness
        # An edge that is below the precision of the smoothing counts as none.
        error += 2.0**-22 * smoothing
    if rng.random() < 0.3 and shape[2] > 2:
        groups = np.r_[0, 0, 1, rng.integers(0, 3, shape[2] - 3)]
        penalty = np.where(groups == groups[:, None], 0.5, 1) - np.eye(shape[2]) / 2
        (folder / "legend.json").write_text(json.dumps({"classes": [{"name": f"c{i}", "group": f"g{group}"} for i, group in enumerate(groups)]}))
        arguments += "--legend", folder / "legend.json"
    return Model(arguments, scores, right, down, penalty, holes, unit, error)


def random_weights(rng, folder):
    shape, holes = random_shape(rng)
    features, labels = np.float32(rng.normal(size=(*shape[:2], 3))), shape[2]
    matrix, strength = np.float32(rng.normal(size=(labels, 3)) * rng.choice([0.1, 2, 30])), float(np.float32(rng.choice([0, 0.03, 1.3, 4.9])))
    penalty = np.float32(2 * rng.random((labels, labels)) * (1 - np.eye(labels))) if rng.random() < 0.6 else None
    (folder / "weights.json").write_text(json.dumps(weights_by_hand(matrix, strength, penalty)))
    model = rasters.write(folder / "features.tif", features.transpose(2, 0, 1), mask=~holes if holes.any() else None)
    scores = features.astype(float) @ matrix.T.astype(float)
    right, down = np.full((shape[0], shape[1] - 1), strength), np.full((shape[0] - 1, shape[1]), strength)
    arguments, error = (model, "--weights", folder / "weights.json"), 1e-6 * np.abs(scores).max()
    return Model(arguments, scores - scores.max(2, keepdims=True), right, down, penalty, holes, 1, error)


def check_labeling(model, tile, tolerance):
    job = jobs.label(*model.arguments, "--threads", 1, "--tile", tile, "--tolerance", tolerance)
    done, best, ceiling = job.done, model.truth(1)[0], model.scores.max(2).sum()
    assert ((job.labels == 255) == model.holes).all()
    score = grid_score(model.scores, model.right, model.down, job.labels * ~model.holes, model.penalty)
    slack, steps = model.holes.size * (model.error + 1e-7 * done.get("quantum", 0)) + 1e-13 * abs(best), done.get("quantum", 0)
    # A learned table is rounded to even steps, which are coarser than the scores' finest.
    steps *= 512 if "--weights" in model.arguments and model.penalty is not None and (model.right.any() or model.down.any()) else 1
    assert best <= done["bound"] + slack
    assert -slack <= score - done["score"] <= slack + 8 * model.holes.size * steps + 0.003 * (ceiling - score)
    if done["gap"] is not None:
        assert best - score <= done["gap"] * (ceiling - best) + slack
    assert (done["status"] == "converged") == (done["gap"] is not None and done["gap"] <= tolerance)


def check_marginals(model, tile, temperature, folder):
    process = jobs.run("marginals", *model.arguments, "-o", folder / "beliefs.npy", "--json", "--threads", 1, "--tile", tile, "--temperature", temperature)
    # Only whole numbers have no finer or coarser steps to choose from.
    if process.returncode == 2 and "cannot hold pixels" in process.stderr and model.unit > 1 and temperature > 1000:
        return
    job, (_, log_z, beliefs) = jobs.Job.read(process, folder / "beliefs.npy", None), model.truth(temperature)
    assert log_z <= job.done["log_z_bound"] + model.holes.size * model.error / temperature + 1e-13 * abs(log_z)
    if len(model.scores) == 1:
        assert np.abs(job.labels[0] - beliefs)[~model.holes[0]].max() <= 0.005
        assert job.done["log_z_bound"] <= log_z + 0.005 * model.holes.size


@pytest.mark.parametrize("batch", range(BATCHES))
@pytest.mark.parametrize("make", [random_raster, random_weights], ids=["rasters", "weights"])
def test_reports_and_beliefs_hold_for_the_model_as_given(tmp_path, make, batch):
    """M15, M21 to M25."""
    for case in range(CASES_IN_BATCH):
        rng, folder = np.random.default_rng([SEED, batch, case]), tmp_path / str(case)
        folder.mkdir()
        model = make(rng, folder)
        if rng.random() < 0.4:
            model.pin(rng, folder)
        model.punch_holes()
        tile = max(rng.choice([1, 16, 256]), 16 * (len(model.scores) == 1))
        check_labeling(model, tile, rng.choice([0, 0.001, 0.02]))
        check_marginals(model, tile, model.unit * rng.choice([0.25, 1, 1, 30, 100_000]), folder)
