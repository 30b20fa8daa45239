"""A table of penalties may have fractions. The answers are held against enumeration and dynamic programming."""

import itertools

import numpy as np
import pytest
from scipy.special import softmax

import jobs

TABLES = {
    "whole floats": lambda rng: 2.0 * (1 - np.eye(3)),
    "halves": lambda rng: 0.5 * (1 - np.eye(3)),
    "tenths": lambda rng: np.float32(0.1 * abs(np.arange(3) - np.arange(3)[:, None])),
    "any": lambda rng: rng.random((3, 3)),
    "tiny": lambda rng: 1e-5 * rng.random((3, 3)),
    "large": lambda rng: 300 * rng.random((3, 3)),
}


def write(folder, table, height, width, is_whole):
    rng = np.random.default_rng(0)
    penalty = TABLES[table](rng)
    shapes = {"right": (height, width - 1), "down": (height - 1, width)}
    arrays = {name: 8 * rng.random(shape) / penalty.max() for name, shape in shapes.items()}
    arrays["scores"] = rng.normal(0, 4, (height, width, 3))
    if is_whole:
        arrays = {name: np.ceil(array).astype("i2" if name == "scores" else "i4") for name, array in arrays.items()}
    for name, array in (arrays | {"penalty": penalty}).items():
        np.save(folder / f"{name}.npy", array)
    return arrays | {"penalty": np.float64(penalty)}


def score_of(labels, scores, right, down, penalty):
    edges = (right * penalty[labels[:, :-1], labels[:, 1:]]).sum() + (down * penalty[labels[:-1], labels[1:]]).sum()
    return np.take_along_axis(scores, labels[..., None], 2).sum() - edges


@pytest.mark.parametrize("is_whole", [False, True])
@pytest.mark.parametrize("table", TABLES)
def test_the_score_and_the_bound_enclose_the_optimum_of_a_row(tmp_path, table, is_whole):
    model = write(tmp_path, table, 1, 200, is_whole)
    best = np.float64(model["scores"][0, 0])
    for scores, strength in zip(model["scores"][0, 1:], model["right"][0], strict=True):
        best = scores + (best[:, None] - strength * model["penalty"]).max(0)
    job = jobs.solve("label", tmp_path, "--tile", 64)
    assert job.done["status"] == "converged"
    assert job.done["score"] - 1e-9 <= score_of(job.labels, **model) <= best.max() + 1e-9 <= job.done["bound"] + 2e-9


@pytest.mark.parametrize("table", TABLES)
def test_the_score_of_a_grid_is_never_too_high_and_hardly_too_low(tmp_path, table):
    model = write(tmp_path, table, 40, 50, is_whole=False)
    job = jobs.solve("label", tmp_path, "--tile", 16)
    true = score_of(job.labels, **model)
    assert job.done["score"] - 1e-8 <= true <= job.done["bound"] + 1e-8 and true - job.done["score"] < 0.002 * 40 * 50


@pytest.mark.parametrize("is_whole", [False, True])
@pytest.mark.parametrize("table", TABLES)
def test_the_marginals_of_a_row_are_exact(tmp_path, table, is_whole):
    model = write(tmp_path, table, 1, 5, is_whole)
    labelings = np.array(list(itertools.product(range(3), repeat=5)))
    chances = softmax([score_of(labels[None], **model) for labels in labelings])
    exact = np.tensordot(chances, np.eye(3)[labelings], 1)
    assert abs(jobs.marginals(tmp_path).labels[0] - exact).max() < 0.005


def test_fractions_that_a_huge_penalty_would_wipe_out_are_refused(tmp_path):
    write(tmp_path, "large", 4, 4, is_whole=False)
    np.save(tmp_path / "penalty.npy", [[0, 0.3, 0.3], [0.3, 0, 1e5], [0.3, 0.3, 0]])
    done = jobs.run("label", tmp_path, "-o", tmp_path / "labels.npy")
    assert done.returncode == 2 and "scale it up to whole numbers" in done.stderr
