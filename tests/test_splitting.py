"""Splitting costs nothing: small tiles reach a tight gap, and the seams leave no trace in the labels."""
import numpy as np
import pytest

import jobs
import scenes

SIZE, TILE, GAP = 512, 64, 0.0003
SEEDS = range(101, 125)


def solve(*options, tolerance=GAP, mosaics=len(SEEDS)):
    models = (f"mosaic:{SIZE}x{SIZE},seed={seed},noise=14" for seed in SEEDS[:mosaics])
    return [jobs.label(model, "--tolerance", tolerance, "--max-rounds", 100, *options) for model in models]


@pytest.fixture(scope="module")
def exact():
    return solve("--tile", SIZE + 1, tolerance=0.00001)


def reach_the_gap(split):
    return all(job.done["status"] == "converged" and job.done["gap"] <= GAP for job in split)


def seams_stand_out(split, exact, tile=TILE, tolerance=GAP):
    """Compares a split and an unsplit run with a nearly exact one, on the same lines, so hard places count for both."""
    beside = np.isin(np.arange(SIZE) % tile, (0, tile - 1))
    beside[[0, -1]] = False
    beside = beside[:, None] | beside
    unsplit = solve("--tile", SIZE + 1, tolerance=tolerance, mosaics=len(split))
    with_seams, without = (sum((a.labels != b.labels)[beside].sum() for a, b in zip(run, exact)) for run in (split, unsplit))
    print(f"{with_seams} wrong pixels beside the seams, and {without} there without seams")
    return with_seams > 1.5 * without


def test_splitting_costs_nothing(exact):
    """J1."""
    split = solve("--tile", TILE)
    assert reach_the_gap(split)
    assert not seams_stand_out(split, exact)


def test_seams_leave_no_trace_at_the_default_settings(exact):
    """J1."""
    assert not seams_stand_out(solve(tolerance=0.001), exact, tile=256, tolerance=0.001)


def test_without_multipliers_both_checks_fail(exact):
    split = solve("--tile", TILE, "--no-multipliers", mosaics=3)
    assert not any(reach_the_gap([job]) for job in split)
    assert seams_stand_out(split, exact)


@pytest.mark.parametrize("tile", [1000, pytest.param(64, marks=pytest.mark.known_bug("M12"))], ids=["control", "tiles of 64"])
def test_a_grid_that_is_proven_in_one_tile_is_proven_in_several(tmp_path, tile):
    """M12. docs/guarantees.md: "Splitting a grid into tiles costs nothing". The scene is one of the project's own."""
    done = jobs.label(scenes.make("strait-t64", 1).write(tmp_path), "--tile", tile).done
    assert done["status"] == "converged", f"{done['status']} with a gap of {done['gap']}"
