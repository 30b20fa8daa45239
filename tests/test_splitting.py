"""Splitting costs nothing: small tiles reach a tight gap, and the seams leave no trace in the labels."""
import numpy as np
import pytest

import jobs

SIZE, TILE, GAP = 512, 64, 0.0003
MODELS = [f"mosaic:{SIZE}x{SIZE},seed={seed},noise=14" for seed in (11, 12, 13)]


def solve(*options):
    return [jobs.label(model, "--tolerance", GAP, "--max-rounds", 100, *options) for model in MODELS]


@pytest.fixture(scope="module")
def unsplit():
    return solve("--tile", SIZE + 1)


def reach_the_gap(split):
    return all(job.done["status"] == "converged" and job.done["gap"] <= GAP for job in split)


def seams_stand_out(split, unsplit):
    """Counts differing pixels beside the seams, and beside the same lines shifted by 2, 4, ... pixels.

    Differences come in clumps, so the spread among the shifted lines is what tells chance from a trace.
    """
    differences = sum((a.labels != b.labels).astype(int) for a, b in zip(split, unsplit))
    by_line = (differences.sum(0) + differences.sum(1))[TILE - 1 : -1]
    seams, *elsewhere = by_line.reshape(-1, TILE // 2, 2).sum((0, 2))
    print(f"{seams} differences beside seams; elsewhere {np.mean(elsewhere):.1f} +- {np.std(elsewhere):.1f}")
    return seams > np.mean(elsewhere) + 3 * np.std(elsewhere)


def test_splitting_costs_nothing(unsplit):
    split = solve("--tile", TILE)
    assert reach_the_gap(split)
    assert not seams_stand_out(split, unsplit)


def test_without_multipliers_both_checks_fail(unsplit):
    split = solve("--tile", TILE, "--no-multipliers")
    assert not any(reach_the_gap([job]) for job in split)
    assert seams_stand_out(split, unsplit)
