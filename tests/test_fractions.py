"""Rounding is the engine's affair: bounds, gaps and beliefs hold for a grid with fractions as it was given."""
import subprocess
import sys

import numpy as np
import pytest

import check
import jobs
from small_models import chain_truth, grid_score, write_grid, write_tif


def attempt(goal, model, tmp_path, *options):
    """A job's events and its result, or None if the model is refused as bad input, with a reason."""
    output = tmp_path / f"{goal}.npy"
    process = jobs.run(goal, model, "-o", output, "--json", *options)
    if process.returncode == 2 and process.stderr.strip():
        return None
    return jobs.events_of(jobs.output_of(process)), np.load(output)


def log_probabilities(seed, pixels=2000, labels=4):
    logits = np.random.default_rng(seed).normal(size=(pixels, labels))
    return logits - np.log(np.exp(logits).sum(1, keepdims=True))


def write_row(folder, scores, strengths):
    """A grid of one row, of which dynamic programming knows the truth."""
    return write_grid(folder, scores[None], strengths[None], np.zeros((0, len(scores))))


def float_row(case):
    scores, strengths = log_probabilities(1), np.ones(1999)
    if case == "one score of -300":
        scores[0, 0] = -300
    elif case == "one score of -10000":
        scores[0, 0] = -10000
    elif case == "every score less 500":
        scores -= 500
    elif case.startswith("one strength"):
        scores, strengths = np.rint(2 * scores), np.r_[int(case.split()[-1]), np.full(1998, 0.4)]
    return scores, strengths


OUTLIERS = ["one score of -300", "one score of -10000", "every score less 500", "one strength of 1000", "one strength of 1000000"]


@pytest.mark.parametrize("case", ["control", *OUTLIERS])
def test_a_converged_labeling_of_a_float_folder_is_within_its_gap(tmp_path, case):
    """M1. The gap is that of the model as it was given."""
    scores, strengths = float_row(case)
    job = attempt("label", write_row(tmp_path / "model", scores, strengths), tmp_path)
    if job is None:
        assert case.startswith("one strength"), "only the strengths can ask for more than the solver's range"
        return
    (*_, done), labels = job
    best, score = chain_truth(scores, strengths)[0], grid_score(scores[None], strengths[None], np.zeros((0, 2000)), labels)
    gap = (best - score) / (scores.max(1).sum() - best)
    assert done["status"] == "converged"
    assert gap <= done["gap"] + 1e-12, f"the job reports a gap of {done['gap']}, but its labels are {gap:.1%} from the best"


@pytest.mark.parametrize("case", ["control", *OUTLIERS])
def test_the_marginals_of_a_float_chain_are_those_of_the_model_given(tmp_path, case):
    """M1. The documents say "exactly". This allows 0.01."""
    scores, strengths = float_row(case)
    job = attempt("marginals", write_row(tmp_path / "model", scores, strengths), tmp_path)
    if job is None:
        assert case.startswith("one strength"), "only the strengths can ask for more than the solver's range"
        return
    error = float(np.abs(job[1][0] - chain_truth(scores, strengths)[2]).max())
    assert error <= 0.01


@pytest.mark.parametrize("goal", ["label", "marginals"])
def test_the_bound_of_a_float_folder_is_a_bound(tmp_path, goal):
    """M2. Ordinary log-probabilities, with no outlier."""
    below = []
    for seed in range(20):
        scores, strengths = log_probabilities(seed, 500), np.ones(499)
        (*_, done), result = attempt(goal, write_row(tmp_path / "model", scores, strengths), tmp_path)
        if goal == "label":
            bound, truth = done["bound"], grid_score(scores[None], strengths[None], np.zeros((0, 500)), result)
        else:
            bound, truth = done["log_z_bound"], chain_truth(scores, strengths)[1]
        below += [(seed, bound, truth)] * bool(bound < truth - 1e-9)
    assert not below, f"{len(below)} of 20 bounds are below {'the score of their own labels' if goal == 'label' else 'log Z'}: {below[:3]}"


def test_the_checker_checks_a_float_job(tmp_path):
    """M2. docs/grids.md offers tools/check.py for any folder."""
    scores = np.random.default_rng(0).normal(size=(9, 9, 3))
    model = write_grid(tmp_path / "model", scores, np.full((9, 8), 0.7), np.full((8, 9), 0.7))
    labels, reports, proof = tmp_path / "labels.npy", tmp_path / "reports.jsonl", tmp_path / "proof.npz"
    reports.write_text(jobs.succeed("label", model, "-o", labels, "--json", "--certificate", proof))
    line = [sys.executable, check.__file__, model, labels, reports, "--certificate", proof]
    checker = subprocess.run(line, capture_output=True, text=True)
    assert checker.stdout.startswith("holds"), checker.stderr


@pytest.mark.parametrize(
    ("units", "kind", "smoothing"), [(1, "float32", 1.5), (50, "int16", 1.5), (50, "float32", 1), (0.01, "float32", 0.015)],
    ids=["control", "int16 in fiftieths", "floats in fiftieths", "floats in hundreds"],
)
def test_the_marginals_of_a_raster_are_right_at_any_temperature(tmp_path, units, kind, smoothing):
    """M5. The logits have so many units to a nat, and that is the temperature, as docs/marginals.md advises."""
    logits = (np.random.default_rng(0).normal(size=(200, 4)) * 2 * units).astype(kind)
    options = "--scores", "logits", "--smoothing", smoothing, "--temperature", units
    job = attempt("marginals", write_tif(tmp_path / "logits.tif", logits), tmp_path, *options)
    error = float(np.abs(job[1][0] - chain_truth(logits, np.full(199, smoothing), None, units)[2]).max())
    assert error <= 0.01


@pytest.mark.parametrize("temperature", [1, 100], ids=["control", "100"])
def test_a_pin_holds_at_any_temperature(tmp_path, temperature):
    """M5."""
    logits, pins = np.random.default_rng(0).normal(size=(200, 4)).astype("float32"), np.full((200, 1), 255, "uint8")
    pins[::10] = 1
    options = "--scores", "logits", "--pins", write_tif(tmp_path / "pins.tif", pins), "--temperature", temperature
    job = attempt("marginals", write_tif(tmp_path / "logits.tif", logits), tmp_path, *options)
    belief = float(job[1][0, ::10, 1].min())
    assert belief > 0.999


def test_a_tolerance_that_rounding_rules_out_is_not_met(tmp_path):
    """M1."""
    done = jobs.label(write_row(tmp_path, *float_row("control")), "--tolerance", 1e-7).done
    assert done["status"] == "stalled" and "rounded" in done["hint"] and 1e-7 < done["gap"] < 0.001


def test_a_window_of_a_float_folder_has_its_own_score(tmp_path):
    """M2."""
    scores, strengths = float_row("every score less 500")
    done = jobs.solve("label", write_row(tmp_path, scores, strengths), "--window", "0,100,1x300").done
    assert done["score"] <= chain_truth(scores[100:400], strengths[100:399])[0] <= done["bound"] < done["score"] + 0.5


@pytest.mark.parametrize("smoothing", [0.7, 100])
def test_the_bound_of_a_raster_is_a_bound(tmp_path, smoothing):
    """M2."""
    for seed in range(10):
        logits = log_probabilities(seed, 300).astype("float32")
        done = jobs.label(write_tif(tmp_path / "logits.tif", logits), "--scores", "logits", "--smoothing", smoothing).done
        assert done["bound"] >= chain_truth(logits, np.full(299, smoothing))[0] and "rounded_within" in done


def test_a_raster_in_small_units_is_labeled_as_well_as_in_nats(tmp_path):
    """M1."""
    logits, strengths = (log_probabilities(1) / 1000).astype("float32"), np.full(1999, 0.001)
    labels = jobs.label(write_tif(tmp_path / "logits.tif", logits), "--scores", "logits", "--smoothing", 0.001).labels
    best, score = chain_truth(logits, strengths)[0], grid_score(logits[None], strengths[None], np.zeros((0, 2000)), labels)
    assert best - score <= 0.001 * (logits.max(1).sum() - best)


def test_a_temperature_below_the_rounding_is_refused(tmp_path):
    """M5."""
    assert attempt("marginals", write_row(tmp_path / "model", *float_row("control")), tmp_path, "--temperature", 1e-5) is None


@pytest.mark.known_bug("M15")
@pytest.mark.parametrize("offset", [0, 200], ids=["gap", "bound"])
def test_the_gap_and_the_bound_of_a_raster_are_those_of_its_own_numbers(tmp_path, offset):
    """M15. They are those of the raster as it is rounded and fitted into 16 bits."""
    logits, strengths = (log_probabilities(1) + offset).astype("float32"), np.ones(1999)
    job = jobs.label(write_tif(tmp_path / "logits.tif", logits), "--scores", "logits", "--tolerance", 0)
    best, score = chain_truth(logits, strengths)[0], grid_score(logits[None], strengths[None], np.zeros((0, 2000)), job.labels)
    assert job.done["bound"] >= best and job.done["gap"] >= (best - score) / (logits.max(1).sum(dtype=float) - best) - 1e-12
