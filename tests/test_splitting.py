"""Splitting costs nothing: small tiles reach a tight gap, and the seams leave no trace in the labels."""
import numpy as np
import pytest

import jobs
import rasters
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


def seams_stand_out(split, exact, tile=TILE, tolerance=GAP, times=1.5):
    """Compares a split and an unsplit run with a nearly exact one, on the same lines, so hard places count for both."""
    beside = np.isin(np.arange(SIZE) % tile, (0, tile - 1))
    beside[[0, -1]] = False
    beside = beside[:, None] | beside
    unsplit = solve("--tile", SIZE + 1, tolerance=tolerance, mosaics=len(split))
    with_seams, without = (sum((a.labels != b.labels)[beside].sum() for a, b in zip(run, exact)) for run in (split, unsplit))
    print(f"{with_seams} wrong pixels beside the seams, and {without} there without seams")
    return with_seams > times * without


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


@pytest.mark.parametrize("name", ["strait-180-t64", "strait-table-t64"])
def test_a_small_grid_goes_on_from_the_messages_of_its_lifts(tmp_path, name):
    done = jobs.label(scenes.make(name, 1).write(tmp_path), *scenes.options(name), "--max-rounds", 12).done
    assert done["status"] == "converged", done["gap"]


@pytest.mark.parametrize("tile", [1000, 64], ids=["control", "tiles of 64"])
def test_a_grid_that_is_proven_in_one_tile_is_proven_in_several(tmp_path, tile):
    """M12. docs/guarantees.md: "Splitting a grid into tiles costs nothing". The scene is one of the project's own."""
    done = jobs.label(scenes.make("strait-t64", 1).write(tmp_path), "--tile", tile).done
    assert done["status"] == "converged", f"{done['status']} with a gap of {done['gap']}"


def test_a_wide_area_in_which_two_labels_nearly_tie_is_proven_by_its_lifts(tmp_path):
    """What rounding takes off the loser's costs adds up to more than the winner's lead."""
    logits = np.random.default_rng(1).normal(0, 0.02, (2, 256, 256))
    model = rasters.write(tmp_path / "logits.tif", (logits - logits.mean((1, 2), keepdims=True)).astype("float32"))
    done = jobs.label(model, "--scores", "logits", "--smoothing", 2, "--tile", 128, "--trust-input", "--max-rounds", 6).done
    assert done["status"] == "converged", done["gap"]


def test_a_label_that_is_seldom_the_best_gains_nothing_by_rounding(tmp_path):
    """It has more costs above 0 than its rival, and so more to lose by rounding down."""
    lead = 0.1 - np.random.default_rng(1).gamma(0.3, 0.1 / 0.3, (256, 256))
    model = rasters.write(tmp_path / "logits.tif", np.stack([lead - lead.mean() + 0.0002, 0 * lead]).astype("float32"))
    job = jobs.label(model, "--scores", "logits", "--smoothing", 5, "--tile", 128, "--trust-input", "--max-rounds", 6)
    assert job.done["status"] == "converged", job.done["gap"]
    assert not job.labels.any()


@pytest.mark.known_bug("W13", fails_with="where np.True_ = seams_stand_out")
def test_seams_leave_no_trace_in_small_tiles_at_a_tight_tolerance(exact):
    assert not seams_stand_out(solve("--tile", TILE, tolerance=0.0001), exact, tolerance=0.0001, times=1.2)
