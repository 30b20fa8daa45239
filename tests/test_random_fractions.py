"""A fuzzer: float grids, rasters and graphs at any temperature, against exact answers for the model as it was given.

It looks for a false bound, gap, belief or status. For a longer hunt set SEAMLINE_TEST_BATCHES, and for other cases
SEAMLINE_TEST_SEED.
"""
import itertools
import json
import os

import numpy as np
import pytest

import check
import jobs
import rasters
from small_models import Graph, chain_scopes, chain_truth, grid_as_graph, grid_score, write_chunk, write_grid, write_tif

BATCHES, CASES_IN_BATCH = int(os.environ.get("SEAMLINE_TEST_BATCHES", 2)), 25
SEED = int(os.environ.get("SEAMLINE_TEST_SEED", 0))


def cases(batch):
    return (np.random.default_rng([SEED, batch, case]) for case in range(CASES_IN_BATCH))


def solve(goal, model, folder, *options):
    """The job, or None if its model cannot be rounded finely enough and is refused for that."""
    output, proof = folder / "answer.npy", folder / "proof.npz" if goal == "label" and (model / "scores.npy").exists() else None
    process = jobs.run(goal, model, "-o", output, "--overwrite", "--json", "--threads", 1, *options, *(("--certificate", proof) if proof else ()))
    if process.returncode == 2 and any(why in process.stderr for why in ("no scale", "cannot be rounded", "cannot hold pixels")):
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


def odd_row(rng):
    """A row of any types and of up to 256 labels, in which each array may be whole, and a table may be steep."""
    labels, unit = rng.choice([2, 3, 5, 16, 17, 33, 65, 256]), rng.choice([1e-6, 0.01, 1, 1, 1, 30, 2000])
    width = rng.integers(2, 30 if labels > 100 else 150)
    scores = unit * rng.normal(size=(width, labels)) * rng.choice([0.01, 1, 4])
    scores += unit * rng.choice([0, 3]) * np.eye(labels)[rng.integers(labels, size=width // 8 + 1).repeat(8)[:width]]
    scores[rng.random(scores.shape) < rng.choice([0, 0, 0.3, 0.9])] = rng.choice([0, -300, -32768, 32767])
    strengths = unit * rng.choice([0, 0.01, 1, 1, 20]) * rng.random(width - 1) ** rng.choice([0, 1, 20])
    penalty = rng.integers(0, rng.choice([2, 5, 300]), (labels, labels)) + rng.choice([0, 0, 7]) if rng.random() < 0.4 else None
    strengths = strengths.clip(0, min(60_000, 2**19 // (1 if penalty is None else max(penalty.max(), 1))))
    kinds = rng.choice(["f2", "f4", "f8", ">f4", "i2", "i8"]), rng.choice(["f2", "f4", "f8", "u2"], p=[0.2, 0.4, 0.3, 0.1])
    return scores.clip(-32768, 32752).astype(kinds[0]), strengths.astype(kinds[1]), penalty, unit


@pytest.mark.parametrize("batch", range(BATCHES))
def test_odd_rows_and_columns_with_pins_and_windows(tmp_path, batch):
    for rng in cases(batch):
        (scores, strengths, penalty, unit), is_column = odd_row(rng), rng.random() < 0.5
        turned = (lambda array: array[:, None]) if is_column else (lambda array: array[None])
        edges = turned(strengths), np.zeros((len(scores), 0) if is_column else (0, len(scores)), strengths.dtype)
        model = write_grid(tmp_path / "model", turned(scores), *(edges[::-1] if is_column else edges), penalty)
        scores, strengths, options = scores.astype(float), strengths.astype(float), ["--tile", rng.choice([16, 64, 256])]
        if rng.random() < 0.3 and scores.shape[1] < 256:
            pins = np.uint8(np.where(rng.random(len(scores)) < 0.1, rng.integers(0, scores.shape[1], len(scores)), 255))
            scores[(pins[:, None] != 255) & (pins[:, None] != np.arange(scores.shape[1]))] = -np.inf
            options += "--pins", rasters.write(tmp_path / "pins.tif", turned(pins))
        if rng.random() < 0.3:
            first = rng.integers(len(scores) - 1)
            scores, strengths = scores[first:], strengths[first:]
            options += "--window", f"{first},0,{len(scores)}x1" if is_column else f"0,{first},1x{len(scores)}"
        temperature, tolerance = unit * rng.choice([0.1, 1, 50]), rng.choice([0, 0.001, 0.02])
        best, log_z, beliefs = chain_truth(scores, strengths, penalty, temperature)
        ceiling = scores.max(1).sum() - (0 if penalty is None else penalty.min() * strengths.sum())
        error = 1e-14 * (np.abs(scores.max(1)).sum() + abs(ceiling) + abs(best))
        if job := solve("label", model, tmp_path, *options, "--tolerance", tolerance):
            done, score = job.done, grid_score(scores[None], strengths[None], np.zeros((0, len(scores))), job.labels.reshape(1, -1), penalty)
            error += 1e-7 * len(scores) * done.get("quantum", 0)
            assert done["score"] - error <= score and best <= done["bound"] + error
            assert done["gap"] is None or best - score <= done["gap"] * (ceiling - best) + error
            assert (done["status"] == "converged") == (done["gap"] is not None and done["gap"] <= tolerance)
        if job := solve("marginals", model, tmp_path, *options, "--temperature", temperature):
            assert_bounds(job.done["log_z_bound"], log_z)
            assert job.done["status"] != "converged" or np.abs(job.labels.reshape(beliefs.shape) - beliefs).max() <= 0.02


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


@pytest.mark.parametrize("batch", range(BATCHES))
def test_long_chains_with_huge_entries(tmp_path, batch):
    """M38, M52. They may rule labels out or in, be unavoidable, and have several sizes. None may be refused."""
    for rng in itertools.islice(cases(batch), 5):
        variables, temperature, sizes = rng.integers(1100, 1500), rng.choice([0.3, 1]), [[1e9], [1e9, 2e9], [1e8, 1e9], [2**30, 2**31]][rng.integers(4)]
        scores, penalty = rng.normal(size=(variables, 3)), 2 * rng.random((3, 3))
        if is_local := rng.random() < 0.3:
            sizes = 10 ** rng.uniform(2, 9.5, 9)
        else:
            penalty += rng.choice(sizes, (3, 3)) * (rng.random((3, 3)) < rng.choice([0, 0.2]))
        is_huge = rng.random(scores.shape) < rng.choice([0.002, 0.2])
        is_huge[np.arange(variables), rng.integers(3, size=variables)] &= not is_local
        scores -= rng.choice(sizes, scores.shape) * is_huge * (1 if is_local else rng.choice([1, 1, -1]))
        model = write_chunk(tmp_path / "model", scores=scores, sides_scopes=chain_scopes(variables), sides_tables=[-penalty])
        job = jobs.marginals(model, "--threads", 1, "--temperature", temperature, "--tile", rng.choice([500, 8192]))
        best, log_z, beliefs = chain_truth(scores, np.ones(variables - 1), penalty, temperature)
        # Each factor may be rounded up by a unit, which is 2^-12 beside the largest entries.
        rounding = 2 * variables * 2.0**-12 / temperature
        assert -1e-15 * abs(log_z) <= job.done["log_z_bound"] - log_z <= rounding + 1e-14 * abs(log_z)
        assert job.done["status"] == "converged" and np.abs(job.labels - beliefs).max() <= 0.005
        job = jobs.label(model, "--threads", 1, "--tile", rng.choice([500, 8192]), "--max-rounds", 12)
        labels, error = job.labels.astype(int), 1e-14 * np.abs(scores.max(1)).sum() + 1e-14 * abs(best)
        score = scores[np.arange(variables), labels].sum() - penalty[labels[:-1], labels[1:]].sum()
        ceiling = scores.max(1).sum() - (variables - 1) * penalty.min()
        assert -error <= job.done["score"] - score <= 2 * variables * 2.0**-12 + error and best <= job.done["bound"] + error
        assert job.done["gap"] is None or best - score <= job.done["gap"] * (ceiling - best) + error


def test_a_log_z_near_a_trillion_is_bounded_within_its_rounding(tmp_path, monkeypatch):
    monkeypatch.setitem(globals(), "SEED", 615203)
    test_long_chains_with_huge_entries(tmp_path, 40)


@pytest.mark.parametrize("batch", range(BATCHES))
def test_weighted_chains_with_both_kinds_of_mask(tmp_path, batch):
    """M66, M71, M72. A job may fail only if the best labeling pays huge entries, and whatever it reports must be true."""
    for rng in itertools.islice(cases(batch), 10):
        variables, temperature, strength = rng.choice([5, 40, 600]), rng.choice([0.3, 1, 5]), rng.choice([0.25, 0.8125, 3])
        sizes = [[1e9], [1e8, 1e9], [1e6], [4e6, 3e5], 10 ** rng.uniform(2, 9.5, 9)][rng.integers(5)]
        scores, penalty = rng.normal(size=(variables, 3)), 2 * rng.random((3, 3))
        scores -= rng.choice(sizes, scores.shape) * (rng.random(scores.shape) < rng.choice([0.02, 0.3])) * [rng.random() < 0.2, 1, 1]
        is_off_diagonal = ~np.eye(3, dtype=bool)
        penalty += rng.choice(sizes) * is_off_diagonal * (rng.random((3, 3)) < rng.choice([0, 0.3]))
        penalty[is_off_diagonal & (rng.random((3, 3)) < rng.choice([0.2, 0.6, 1]))] = np.inf
        features, learned = rng.integers(-64, 65, (variables, 1)).astype("float32") / 32, rng.integers(-8, 9, 3) / 4
        classes, terms = [{"bias": 0, "weights": [one]} for one in learned], [{"kind": "dense", "ramp": None, "unit": 1, "weight": strength}]
        weights, output = tmp_path / "weights.json", tmp_path / "answer.npy"
        weights.write_text(json.dumps({"standardise": [[0, 1]], "classes": classes, "region_features": 0, "terms": terms}))
        model = write_chunk(tmp_path / "model", scores=scores, features=features, sides_scopes=chain_scopes(variables), sides_tables=[-penalty])
        scores, strengths = scores + features * learned, np.full(variables - 1, strength)
        best, log_z, beliefs = chain_truth(scores, strengths, penalty, temperature)
        ceiling, error = scores.max(1).sum() - strengths.sum() * penalty.min(), 1e-14 * (np.abs(scores.max(1)).sum() + abs(best))
        for goal, *options in (("marginals", "--temperature", temperature), ("label", "--max-rounds", 30)):
            process = jobs.run(goal, model, "--weights", weights, "-o", output, "--json", "--threads", 1, "--tile", rng.choice([32, 8192]), *options)
            if process.returncode and "write -inf" in process.stderr and max(ceiling - best, np.abs(scores.max(1)).max()) > 2**21:
                continue
            job = jobs.Job.read(process, output, None)
            if goal == "marginals":
                assert job.done["log_z_bound"] >= log_z - error / temperature
                assert job.done["status"] == "converged" and np.abs(job.labels - beliefs).max() <= 0.005
                continue
            labels = job.labels.astype(int)
            score = scores[np.arange(variables), labels].sum() - strengths @ penalty[labels[:-1], labels[1:]]
            assert -error <= job.done["score"] - score <= 4 * variables * 2.0**-20 + error and best <= job.done["bound"] + error
            assert job.done["gap"] is None or best - score <= job.done["gap"] * (ceiling - best) + error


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
