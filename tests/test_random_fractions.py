"""A fuzzer: float grids, rasters and graphs at any temperature, against exact answers for the model as it was given.

It looks for a false bound, gap, belief or status. For a longer hunt set SEAMLINE_TEST_BATCHES, and for other cases
SEAMLINE_TEST_SEED.
"""
import os

import numpy as np
import pytest

import check
import jobs
from small_models import Graph, chain_truth, grid_as_graph, grid_score, write_grid, write_tif

BATCHES, CASES_IN_BATCH = int(os.environ.get("SEAMLINE_TEST_BATCHES", 2)), 25
SEED = int(os.environ.get("SEAMLINE_TEST_SEED", 0))


def cases(batch):
    return (np.random.default_rng([SEED, batch, case]) for case in range(CASES_IN_BATCH))


def solve(goal, model, folder, *options):
    """The job, or None if its model cannot be rounded finely enough and is refused for that."""
    output, proof = folder / "answer.npy", folder / "proof.npz" if goal == "label" and (model / "scores.npy").exists() else None
    process = jobs.run(goal, model, "-o", output, "--json", "--threads", 1, *options, *(("--certificate", proof) if proof else ()))
    if process.returncode == 2 and ("no scale" in process.stderr or "cannot be rounded" in process.stderr):
        return None
    return jobs.Job.read(process, output, proof)


def assert_bounds(bound, truth):
    assert bound >= truth - 1e-11 * (1 + abs(truth))


def random_grid(rng):
    """A row, or a grid that is small enough to enumerate. It may have outliers, an offset and ties."""
    is_row, unit = rng.random() < 0.6, rng.choice([0.001, 1, 1, 40])
    (height, width), labels = ((1, rng.integers(2, 200)), rng.integers(2, 20)) if is_row else (rng.integers(2, 4, 2), rng.integers(2, 4))
    scores = unit * rng.normal(size=(height, width, labels)) * rng.choice([0.1, 1, 5])
    right, down = (unit * rng.random(shape) ** rng.choice([0, 1, 8]) * 0.7 for shape in ((height, width - 1), (height - 1, width)))
    if rng.random() < 0.3:
        scores[rng.random(scores.shape) < 0.1] = -rng.choice([87, 10_000])
    if rng.random() < 0.2:
        scores[:, : width // 2] *= rng.choice([0, 1e-6])
    if rng.random() < 0.1:
        right[0, 0] = rng.choice([0, 30, 1000])
    penalty = rng.integers(0, 5, (labels, labels)) if rng.random() < 0.3 else None
    kind = rng.choice(["float32", "float64"])
    return [array.astype(kind) for array in (scores + rng.choice([0, 0, -500, 3000]), right, down)], penalty, unit


@pytest.mark.parametrize("batch", range(BATCHES))
def test_float_folders(tmp_path, batch):
    for rng in cases(batch):
        (scores, right, down), penalty, unit = random_grid(rng)
        model, is_row = write_grid(tmp_path / "model", scores, right, down, penalty), len(scores) == 1
        temperature, tolerance, tile = unit * rng.choice([0.05, 1, 1, 30]), rng.choice([0, 0.001, 0.02]), rng.choice([1, 16, 256])
        tile = max(tile, 16 * is_row)
        if is_row:
            best, log_z, beliefs = chain_truth(scores[0], right[0], penalty, temperature)
        else:
            best, log_z, beliefs = grid_as_graph(scores, right, down, penalty).truth(temperature)
        if job := solve("label", model, tmp_path, "--tile", tile, "--tolerance", tolerance):
            done, ceiling = job.check(model).done, check.Grid(model).ceiling()
            assert_bounds(done["bound"], best)
            if done["gap"] is not None:
                assert_bounds(grid_score(scores, right.astype(float), down.astype(float), job.labels, penalty) + done["gap"] * (ceiling - best), best)
            assert (done["status"] == "converged") == (done["gap"] is not None and done["gap"] <= tolerance)
        if job := solve("marginals", model, tmp_path, "--tile", tile, "--temperature", temperature):
            assert_bounds(job.done["log_z_bound"], log_z)
            assert not is_row or np.abs(job.labels[0] - beliefs).max() <= 0.02


@pytest.mark.parametrize("batch", range(BATCHES))
def test_rasters(tmp_path, batch):
    for rng in cases(batch):
        unit, pixels = rng.choice([0.001, 0.1, 1, 1, 8, 50]), rng.integers(2, 64)
        logits = (unit * 2 * rng.normal(size=(pixels, rng.integers(2, 6)))).astype("int16" if unit > 1 and rng.random() < 0.5 else "float32")
        smoothing, temperature = unit * rng.choice([0.3, 1, 1.7, 5]), unit * rng.choice([0.25, 1, 10])
        model, options = write_tif(tmp_path / "logits.tif", logits), ("--scores", "logits", "--smoothing", smoothing)
        best, log_z, beliefs = chain_truth(logits, np.full(pixels - 1, smoothing), None, temperature)
        for goal, key, truth, more in (("label", "bound", best, ()), ("marginals", "log_z_bound", log_z, ("--temperature", temperature))):
            job = solve(goal, model, tmp_path, *options, *more)
            assert_bounds(job.done[key], truth)
        assert np.abs(job.labels[0] - beliefs).max() <= 0.02


def random_graph(rng):
    """A tree or a graph with loops, of every kind of region, perhaps with forbidden entries."""
    sizes, unit, forbidden = rng.integers(2, 4, rng.integers(2, 9)), rng.choice([0.01, 1, 1, 300, 1e5]), rng.choice([0, 0.2])

    def table(shape):
        return np.where(rng.random(shape) < forbidden, -np.inf, unit * rng.normal(size=shape))

    scopes = [(int(rng.integers(0, variable)), variable) for variable in range(1, len(sizes))]
    is_tree = rng.random() < 0.5
    scopes += [tuple(rng.permutation(len(sizes))[: rng.integers(2, 4)]) for _ in range(0 if is_tree else rng.integers(1, 5))]
    regions = []
    for scope in scopes:
        kind = rng.choice(["dense", "robust", "potts"][: 3 if len(scope) == 2 else 2])
        regions.append((kind, scope, {"dense": table(sizes[list(scope)]), "robust": unit * rng.random(2), "potts": unit * rng.random()}[kind]))
    return Graph([unit * rng.normal(size=size) for size in sizes], regions), is_tree


@pytest.mark.parametrize("batch", range(BATCHES))
def test_graphs(tmp_path, batch):
    for rng in cases(batch):
        (graph, is_tree), tile, temperature = random_graph(rng), rng.choice([1, 3, 8192]), rng.choice([0.1, 1, 20])
        model, (best, log_z, beliefs) = graph.write(tmp_path / "model"), graph.truth(temperature)
        if best == -np.inf:
            assert all(jobs.run(goal, model, "-o", tmp_path / "none.npy", "--tile", tile).returncode == 1 for goal in ("label", "marginals"))
            continue
        job = solve("label", model, tmp_path, "--tile", tile, "--max-rounds", 60)
        assert_bounds(job.done["bound"], best)
        assert graph.score(job.labels) == pytest.approx(job.done["score"], rel=1e-9, abs=1e-4)
        job = solve("marginals", model, tmp_path, "--tile", tile, "--temperature", temperature, "--max-rounds", 200)
        assert_bounds(job.done["log_z_bound"], log_z)
        if is_tree:
            assert job.done["status"] == "converged" and np.abs(job.labels - beliefs).max() <= 0.002
            assert job.done["log_z_bound"] == pytest.approx(log_z, abs=0.01)


def extreme_graph(rng):
    """A tree or a graph with loops at any scale, perhaps with outliers and with robust regions too large to write out."""
    unit, is_wide = rng.choice([1e-10, 1e-6, 1e-3, 1, 1, 1e3, 1e6]), rng.random() < 0.5
    labels, most = [(2, 15), (3, 10), (6, 6), (17, 4)][rng.integers(4)] if is_wide else (3, 8)
    variables = most if is_wide else rng.integers(2, most)
    scores = unit * rng.normal(size=(variables, labels)) * rng.choice([0.01, 1, 5])
    if rng.random() < 0.3:
        scores[rng.integers(variables), rng.integers(labels)] = -rng.choice([1e4, 1e7, 1e9, np.inf])
    reached = variables - rng.integers(0, 2) if is_wide else 1
    regions = [("robust", tuple(rng.permutation(reached)), unit * rng.random(2) * [2, rng.choice([2, 8, 50])])] * int(is_wide)
    scopes, is_tree = [(int(rng.integers(variable)), variable) for variable in range(reached, variables)], rng.random() < 0.6
    for scope in scopes + [tuple(rng.permutation(variables)[:2]) for _ in range(0 if is_tree else rng.integers(1, 5))]:
        regions.append(("potts", scope, unit * rng.random()) if rng.random() < 0.5 else ("dense", scope, unit * rng.normal(size=(labels, labels))))
    return Graph(scores, regions), unit, is_tree


@pytest.mark.parametrize("batch", range(BATCHES))
def test_extreme_graphs(tmp_path, batch):
    for rng in cases(batch):
        (graph, unit, is_tree), tile, tolerance = extreme_graph(rng), rng.choice([2, 8192]), rng.choice([0, 0.001, 0.02])
        temperature = unit * rng.choice([0.003, 0.3, 1, 20])
        model, (best, log_z, beliefs) = graph.write(tmp_path / "model"), graph.truth(temperature)
        job = solve("label", model, tmp_path, "--tile", tile, "--max-rounds", 12, "--tolerance", tolerance)
        ceiling = sum(row.max() for row in graph.scores) + sum(table.max() for kind, _, table in graph.regions if kind == "dense")
        assert job.done["bound"] >= best - 1e-12 * abs(best)
        if job.done["gap"] is not None:
            assert job.done["gap"] * (ceiling - best) >= best - graph.score(job.labels) - 1e-12 * unit
        assert (job.done["status"] == "converged") == (job.done["gap"] is not None and job.done["gap"] <= tolerance)
        if job := solve("marginals", model, tmp_path, "--tile", tile, "--temperature", temperature, "--max-rounds", 12):
            assert_bounds(job.done["log_z_bound"], log_z)
            assert not is_tree or (job.done["status"] == "converged" and np.abs(job.labels - beliefs).max() <= 0.02)


@pytest.mark.parametrize("kind", ["folder", "logits", "probabilities"])
@pytest.mark.parametrize("pixels, smoothing, cost", [(1000, 100, 0.001), (3000, 8, 0.0007), (20_000, 30, 0.00004), (400, 12, 0.0049)])
def test_rounding_does_not_add_up_along_a_flat_row(tmp_path, kind, pixels, smoothing, cost):
    """M35. The pixels move as one, and each prefers the second class by a small part of the temperature."""
    values = np.tile(np.float32([0, cost]), (pixels, 1))
    if kind == "folder":
        model = [write_grid(tmp_path / "model", values[None], np.full((1, pixels - 1), float(smoothing)), np.zeros((0, pixels)))]
    else:
        values = np.exp(values) / 3 if kind == "probabilities" else values
        model = [write_tif(tmp_path / "scores.tif", values), "--scores", kind, "--smoothing", smoothing]
    job = jobs.marginals(*model)
    _, log_z, beliefs = chain_truth(np.log(values.astype(float)) if kind == "probabilities" else values, np.full(pixels - 1, smoothing))
    assert np.abs(job.labels[0] - beliefs).max() <= 0.02
    assert_bounds(job.done["log_z_bound"], log_z)


def test_pins_and_holes_keep_their_meaning_in_a_flat_row(tmp_path):
    """M35. One pin is on the class that its pixel likes less, by less than a step."""
    logits, pins = np.tile(np.float32([0, 0.003]), (1000, 1)), np.full((1000, 1), 255, np.uint8)
    logits[700], pins[[0, 699]] = np.nan, [[0], [1]]
    options = "--scores", "logits", "--smoothing", 9, "--pins", write_tif(tmp_path / "pins.tif", pins)
    job = jobs.marginals(write_tif(tmp_path / "logits.tif", logits), *options)
    logits[0, 1] = logits[699, 0] = -1e4
    (_, left, beliefs), (_, right, more) = (chain_truth(part, np.full(len(part) - 1, 9)) for part in (logits[:700], logits[701:]))
    assert np.abs(np.delete(job.labels[0], 700, 0) - np.concatenate([beliefs, more])).max() <= 0.002
    assert left + right - 1e-9 <= job.done["log_z_bound"] <= left + right + 0.01
