"""The bound is true: against brute force, an LP solver, and the certificate's checker. Tiles go down to one pixel."""
import math

import numpy as np
import pytest

import check
import exact
import jobs
import scenes
from small_models import write_grid

TINY = [((1, 1), 5), ((1, 8), 4), ((7, 1), 5), ((2, 2), 17), ((2, 3), 7), ((3, 3), 4), ((3, 4), 3), ((4, 4), 2)]

every_kind = pytest.mark.parametrize("table, values", [(table, values) for table in exact.TABLES for values in exact.RANGES])


def rng_for(table, values):
    return np.random.default_rng([exact.TABLES.index(table), exact.RANGES.index(values)])


@every_kind
@pytest.mark.parametrize("tile", [1, 2, 3, 256])
def test_tiny_grids_against_brute_force(tmp_path, table, values, tile):
    rng = rng_for(table, values)
    for shape, labels in TINY:
        folder = exact.random_scene(rng, shape, labels, table, values).write(tmp_path / f"{shape[0]}x{shape[1]}")
        done = jobs.label(folder, "--tile", tile, "--tolerance", 0, certify=True).done
        optimum = exact.brute_force(check.Grid(folder))
        assert done["score"] <= optimum <= done["bound"], folder
        assert done["status"] != "converged" or done["score"] == done["bound"], folder
        if 1 in shape:
            assert done["score"] == optimum, f"{folder} is a chain, where message passing is exact"


@every_kind
@pytest.mark.parametrize("tile", [1, 4, 256])
def test_small_grids_against_the_lp(tmp_path, table, values, tile):
    """The bound can never pass the LP's. Coordinate descent may stop short of it, but not by much."""
    rng = rng_for(table, values)
    for shape, labels in (((11, 13), 5), ((7, 9), 9)):
        folder = exact.random_scene(rng, shape, labels, table, values).write(tmp_path / f"{shape[0]}x{shape[1]}")
        grid, bound = check.Grid(folder), jobs.label(folder, "--tile", tile, "--tolerance", 0, certify=True).done["bound"]
        relaxed = exact.relaxation(grid)
        assert bound >= math.floor(relaxed - 1e-3), folder
        assert bound - relaxed <= 1 + 0.02 * (grid.ceiling() - relaxed), folder


@pytest.mark.parametrize("tile", [5, 32])
@pytest.mark.parametrize("strength", [10, 40, 150])
def test_two_labels_reach_the_minimum_cut(tmp_path, tile, strength):
    """With two labels and Potts the LP is tight, and coordinate descent has no false resting place."""
    scene = scenes.parcels(np.random.default_rng(strength), (83, 101), 2, signal=20, strength=(strength // 2, strength))
    grid, done = check.Grid(scene.write(tmp_path)), jobs.label(tmp_path, "--tile", tile, certify=True).done
    assert done["score"] <= grid.score(exact.minimum_cut(grid)) <= done["bound"]
    assert done["status"] == "converged" and done["gap"] <= 0.001


@pytest.mark.parametrize("rounds", [1, 2, 3, 7, 20])
@pytest.mark.parametrize("name", ["ties-t64", "non-metric-diagonal-t64", "lake-just-wins-t64"])
def test_a_job_cut_short_is_certified_too(tmp_path, name, rounds):
    job = jobs.label(scenes.make(name, 1).write(tmp_path), "--tile", 48, "--tolerance", 0, "--max-rounds", rounds, certify=True)
    assert job.done["round"] <= rounds
    assert job.done["status"] != "round_limit" or job.done["round"] == rounds


@pytest.mark.parametrize("name", ["hot", "hot-spot", "runner-up", "cloud-decoy", "logits", "two-scales", "tree", "full-table"])
def test_the_bound_holds_for_all_labels_when_few_are_in_play(tmp_path, name):
    jobs.label(scenes.SQUARES[name](np.random.default_rng(1), 71).write(tmp_path), "--tile", 32, certify=True)


def test_the_checker_rejects_a_bound_that_is_not_proved(tmp_path):
    job = jobs.label(scenes.make("primes", 1).write(tmp_path), certify=True)
    job.certificate["right"] = np.zeros_like(job.certificate["right"])
    with pytest.raises(check.Broken, match="proves only"):
        job.check(tmp_path)


@pytest.mark.parametrize("labels", [32, 33, 65], ids=["control", "33", "65"])
def test_a_certificate_proves_the_reported_bound(tmp_path, labels):
    """M9. The table is "asymmetric, non-metric and non-zero on its diagonal", as CONTRACT.md allows."""
    failures = []
    for seed in range(30):
        rng = np.random.default_rng(seed)
        scores, penalty = rng.integers(-3000, 3000, (2, 3, labels)).astype(np.int16), rng.integers(0, 40, (labels, labels))
        model = write_grid(tmp_path / "model", scores, np.full((2, 2), 5), np.full((1, 3), 5), penalty)
        try:
            jobs.label(model, certify=True)
        except check.Broken as broken:
            failures.append((seed, str(broken)))
    assert not failures, f"{len(failures)} of 30: {failures[:3]}"
