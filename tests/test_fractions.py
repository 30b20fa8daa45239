"""Rounding is the engine's affair: bounds, gaps and beliefs hold for a grid with fractions as it was given."""
import json
import subprocess
import sys

import numpy as np
import pytest

import check
import jobs
import rasters
from small_models import chain_truth, grid_score, weights_by_hand, write_grid, write_tif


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
        assert done["bound"] >= chain_truth(logits, np.full(299, smoothing))[0]


def test_a_raster_in_small_units_is_labeled_as_well_as_in_nats(tmp_path):
    """M1."""
    logits, strengths = (log_probabilities(1) / 1000).astype("float32"), np.full(1999, 0.001)
    labels = jobs.label(write_tif(tmp_path / "logits.tif", logits), "--scores", "logits", "--smoothing", 0.001).labels
    best, score = chain_truth(logits, strengths)[0], grid_score(logits[None], strengths[None], np.zeros((0, 2000)), labels)
    assert best - score <= 0.001 * (logits.max(1).sum() - best)


def test_a_temperature_below_the_rounding_is_refused(tmp_path):
    """M5."""
    assert attempt("marginals", write_row(tmp_path / "model", *float_row("control")), tmp_path, "--temperature", 1e-5) is None


def logits_beyond_the_range(case):
    logits = log_probabilities(1)
    logits[{"all": slice(None), "one": 1300}[case.split()[0]]] += float(case.split()[-1])
    return logits.astype("float32")


@pytest.mark.parametrize("case", ["all by 200", "all by -500", "one by 1e6", "one by -300"])
@pytest.mark.parametrize("start", [0, 700], ids=["whole", "window"])
def test_the_bounds_and_the_score_of_a_raster_hold_for_logits_of_any_size(tmp_path, case, start):
    """M15. The score is the least that the labeling can have."""
    logits = logits_beyond_the_range(case)
    model, options = write_tif(tmp_path / "logits.tif", logits), ("--scores", "logits", "--window", f"0,{start},1x{2000 - start}", "--tile", 100)
    logits, strengths = logits[start:], np.ones(1999 - start)
    (best, log_z, _), job = chain_truth(logits, strengths), jobs.label(model, *options)
    score, rounding = grid_score(logits[None], strengths[None], np.zeros((0, len(logits))), job.labels), len(logits) / 2048
    assert best <= job.done["bound"] and score - rounding <= job.done["score"] <= score
    assert log_z <= jobs.marginals(model, *options).done["log_z_bound"] <= log_z + rounding


def test_whole_logits_beyond_16_bits_have_their_exact_score(tmp_path):
    """M15."""
    logits = np.rint(100 * log_probabilities(1) + 100_000).astype("int32")
    done = jobs.label(write_tif(tmp_path / "logits.tif", logits), "--scores", "logits", "--smoothing", 100, "--tolerance", 0).done
    assert done["bound"] == done["score"] == chain_truth(logits, np.full(1999, 100))[0]


def test_a_logit_that_no_bound_can_hold_is_refused(tmp_path):
    """M15."""
    assert attempt("label", write_tif(tmp_path / "logits.tif", logits_beyond_the_range("one by 1e30")), tmp_path, "--scores", "logits") is None


def test_an_infinite_logit_makes_its_class_certain(tmp_path):
    """M15."""
    logits = np.float32([[-5], [np.inf], [-5]])
    assert jobs.label(write_tif(tmp_path / "logits.tif", logits), "--scores", "logits").labels.tolist() == [[0, 1, 0]]


@pytest.mark.parametrize("kind", ["logits", "whole logits", "probabilities", "bytes"])
def test_a_raster_has_marginals_at_a_low_temperature(tmp_path, kind):
    """M18."""
    logits, smoothing = 8 * log_probabilities(1, 300), 100.5 if kind == "whole logits" else 1
    values = {"whole logits": np.int16(20 * logits), "probabilities": np.float32(np.exp(logits)), "bytes": np.uint8(1 + 254 * np.exp(logits / 8))}.get(kind, np.float32(logits))
    is_logits = kind.endswith("logits")
    options = "--scores", "logits" if is_logits else "probabilities", "--smoothing", smoothing, "--temperature", 0.01
    job = jobs.marginals(write_tif(tmp_path / "scores.tif", values), *options)
    _, log_z, beliefs = chain_truth(values if is_logits else np.log(values.astype(float)), np.full(299, smoothing), None, 0.01)
    assert job.done["log_z_bound"] >= log_z and np.abs(job.labels[0] - beliefs).max() <= 0.01


def test_the_bound_of_probabilities_holds_at_a_very_low_temperature(tmp_path):
    """M26. The logarithm of each of these is off by its own rounding, 300 times over."""
    for chance in np.linspace(0.51, 0.69, 10):
        values = np.float32([[chance, 1 - chance]] * 300)
        options = "--scores", "probabilities", "--smoothing", 0.01, "--temperature", 0.001
        log_z = chain_truth(np.log(values.astype(float)), np.full(299, 0.01), None, 0.001)[1]
        assert log_z <= jobs.marginals(write_tif(tmp_path / "scores.tif", values), *options).done["log_z_bound"] <= log_z + 0.2


def test_the_gap_of_a_raster_is_that_of_its_own_numbers(tmp_path):
    """M15."""
    logits, strengths = log_probabilities(1).astype("float32"), np.ones(1999)
    job = jobs.label(write_tif(tmp_path / "logits.tif", logits), "--scores", "logits", "--tolerance", 0)
    best, score = chain_truth(logits, strengths)[0], grid_score(logits[None], strengths[None], np.zeros((0, 2000)), job.labels)
    assert job.done["bound"] >= best and job.done["gap"] >= (best - score) / (logits.max(1).sum(dtype=float) - best) - 1e-12


def row_with_weights(tmp_path, has_penalty):
    """The arguments of a job whose weights are set by hand, and its truth. A pixel's best class scores 0."""
    rng = np.random.default_rng(0)
    # The draws of the scene that the recipe is made from.
    rng.normal(size=(20, 20, 3)), rng.integers(0, 3, (20, 20), "uint8")
    matrix, penalty = 2 * rng.normal(size=(3, 3)), 2 * rng.random((3, 3)) * (1 - np.eye(3)) if has_penalty else None
    (tmp_path / "weights.json").write_text(json.dumps(weights_by_hand(matrix, 1.3, penalty)))
    features = rng.normal(size=(500, 3)).astype("float32")
    np.save(tmp_path / "features.npy", features[None])
    scores = features @ matrix.T
    return (tmp_path, "--weights", tmp_path / "weights.json"), chain_truth(scores - scores.max(1, keepdims=True), np.full(499, 1.3), penalty)


@pytest.mark.parametrize("has_penalty", [False, True], ids=["Potts", "table"])
def test_the_bounds_of_learned_weights_are_bounds(tmp_path, has_penalty):
    """M2."""
    arguments, (best, log_z, _) = row_with_weights(tmp_path, has_penalty)
    assert best <= jobs.label(*arguments).done["bound"] <= 0.9 * best
    assert log_z <= jobs.marginals(*arguments).done["log_z_bound"]


@pytest.mark.parametrize("has_penalty", [False, True], ids=["Potts", "table"])
def test_the_marginals_of_learned_weights_are_exact_on_a_row(tmp_path, has_penalty):
    """M21."""
    arguments, (*_, beliefs) = row_with_weights(tmp_path, has_penalty)
    assert np.abs(jobs.marginals(*arguments).labels[0] - beliefs).max() <= 0.01


@pytest.mark.parametrize("temperature", [100, 100_000])
def test_pixels_without_data_add_nothing_to_log_z(tmp_path, temperature):
    """M22."""
    logits = np.r_[np.rint(100 * log_probabilities(1, 200)), np.full((100, 4), np.nan)].astype("float32")
    done = jobs.marginals(write_tif(tmp_path / "logits.tif", logits), "--scores", "logits", "--temperature", temperature).done
    assert done["log_z_bound"] == pytest.approx(chain_truth(logits[:200], np.ones(199), None, temperature)[1], abs=0.1)


def test_whole_logits_without_data_add_nothing_to_log_z_at_any_temperature(tmp_path):
    """M22."""
    logits = np.int16(np.r_[100 * log_probabilities(1, 200), np.full((100, 4), -9999)])
    model = rasters.write(tmp_path / "logits.tif", logits.T[:, None], nodata=-9999)
    done = jobs.marginals(model, "--scores", "logits", "--temperature", 100_000).done
    assert done["log_z_bound"] == pytest.approx(chain_truth(logits[:200], np.ones(199), None, 100_000)[1], abs=0.001)


@pytest.mark.parametrize("kind", ["whole folder", "float folder", "whole raster", "float raster"])
def test_a_pin_on_a_class_without_a_chance_has_its_own_score(tmp_path, kind):
    """M23."""
    scores = np.int16(100 * log_probabilities(1, 200)) if kind.startswith("whole") else np.float32(log_probabilities(1, 200))
    pins, smoothing = np.full((200, 1), 255, "uint8"), 100 if kind.startswith("whole") else 1
    scores[::10, 1], pins[::10] = -32700, 1
    if kind.endswith("folder"):
        arguments = (write_row(tmp_path / "model", scores, np.full(199, smoothing)),)
    else:
        arguments = write_tif(tmp_path / "logits.tif", scores), "--scores", "logits", "--smoothing", smoothing
    arguments += "--pins", write_tif(tmp_path / "pins.tif", pins), "--tile", 64
    pinned = np.where((pins == 1) & (np.arange(4) != 1), -np.inf, scores)
    (best, log_z, _), done = chain_truth(pinned, np.full(199, smoothing)), jobs.solve("label", *arguments, "--tolerance", 0).done
    assert best - 0.1 <= done["score"] <= best <= done["bound"] <= best + 0.1
    assert log_z <= jobs.marginals(*arguments).done["log_z_bound"] <= log_z + 0.1


def test_a_pin_beside_a_near_tie_has_its_own_score(tmp_path):
    """M55. The second class is less than a quantum behind the first, and the pinned one between one and two."""
    logits = np.tile(np.float32([0, -1e-8, -1.5 * 2.0**-22]), (100, 1))
    pins = write_tif(tmp_path / "pins.tif", np.full((100, 1), 2, "uint8"))
    done = jobs.label(write_tif(tmp_path / "logits.tif", logits), "--scores", "logits", "--pins", pins).done
    assert done["quantum"] == 2.0**-22 and done["score"] <= logits[:, 2].sum(dtype=float) <= done["bound"]


@pytest.mark.parametrize(("kind", "value", "temperature"), [("logits", -np.inf, 100_000), ("logits", -1e6, 100_000), ("probabilities", 0, 100)])
def test_a_class_far_below_the_others_stays_there_at_a_high_temperature(tmp_path, kind, value, temperature):
    """M24."""
    values = np.float32([[0.5, 0.5, value]] * 3)
    beliefs = jobs.marginals(write_tif(tmp_path / "scores.tif", values), "--scores", kind, "--temperature", temperature).labels
    assert beliefs[..., 2].max() < 0.001


def test_whole_logits_that_16_bits_cannot_tell_apart_are_refused(tmp_path):
    """M24."""
    model = write_tif(tmp_path / "logits.tif", np.int32([[0, -200_000]] * 3))
    assert attempt("marginals", model, tmp_path, "--scores", "logits", "--temperature", 100_000) is None
    assert attempt("marginals", model, tmp_path, "--scores", "logits", "--temperature", 1000) is not None


@pytest.mark.parametrize("kind", ["folder", "doubles", "raster"])
def test_confidence_is_right_under_weak_edges(tmp_path, kind):
    """M25. A class that has no chance of being the label may still be likely enough to count."""
    scores, confidence = np.float32(3 * log_probabilities(1, 300)), tmp_path / "confidence.tif"
    if kind in ("folder", "doubles"):
        arguments = (write_row(tmp_path / "model", scores if kind == "folder" else np.float64(scores), np.full(299, 0.05)),)
    else:
        arguments = write_tif(tmp_path / "logits.tif", scores), "--scores", "logits", "--smoothing", 0.05
    labels = jobs.solve("label", *arguments, "--confidence", confidence).labels[0]
    assert np.abs(rasters.read(confidence)[0] - np.exp(scores[np.arange(300), labels]) / np.exp(scores).sum(1)).max() < 0.002


@pytest.mark.parametrize("source", ["smoothing", "guide", "weights"])
def test_scores_that_are_weak_beside_the_edges_still_converge(tmp_path, source):
    """M27. The labeling pays many small costs, and even steps lost more of them than the tolerance allows."""
    rng = np.random.default_rng(0)
    logits = np.float32(0.05 * rng.normal(size=(3, 60, 60)))
    logits[0, :, :30] += 0.1
    logits[1, :, 30:] += 0.1
    model = rasters.write(tmp_path / "logits.tif", logits)
    (tmp_path / "weights.json").write_text(json.dumps(weights_by_hand(np.eye(3), 8, None)))
    guide = rasters.write(tmp_path / "guide.tif", np.float32(rng.normal(size=(1, 60, 60)) + 9 * (np.arange(60) < 30)))
    options = {
        "smoothing": ("--scores", "logits", "--smoothing", 8),
        "guide": ("--scores", "logits", "--guide", guide),
        "weights": ("--weights", tmp_path / "weights.json"),
    }
    assert jobs.label(model, *options[source]).done["status"] == "converged"


def test_a_folder_whose_borders_lie_on_weak_edges_still_converges(tmp_path):
    """M51. The scores are sure of every pixel, and the strengths follow an image's contrast."""
    rng, classes = np.random.default_rng(0), np.arange(40) // 10
    scores = 8 * np.eye(4)[classes] + rng.normal(size=(40, 40, 4))
    right = np.where(np.diff(classes), 0.03, 2.5) * rng.random((40, 39))
    model = write_grid(tmp_path, scores, right, 2.5 * rng.random((39, 40)))
    assert jobs.label(model, "--tile", 16, certify=True).done["status"] == "converged"


def test_a_folder_whose_scores_are_weak_beside_its_strongest_edge_still_converges(tmp_path):
    """M51."""
    scores, strengths = log_probabilities(1), np.r_[300, np.full(1998, 0.4)]
    scores[0, 0] = -10_000
    assert jobs.label(write_row(tmp_path, scores, strengths), certify=True).done["status"] == "converged"


def steep_row(tmp_path, strongest, steepest):
    """A row in which a small strength times a large penalty decides each belief."""
    rng, penalty = np.random.default_rng(0), steepest * (1 - np.eye(3, dtype=int))
    scores, strengths = rng.normal(size=(200, 3)), np.r_[strongest, 3 * rng.random(198) / steepest]
    scores[0, 0] = -1000
    return write_grid(tmp_path / "model", scores[None], strengths[None], np.zeros((0, 200)), penalty), chain_truth(scores, strengths, penalty)


@pytest.mark.parametrize(("strongest", "steepest"), [(0.001, 3000), (0.1, 1000), (0.001, 100_000), (3, 10_000)])
def test_a_large_penalty_does_not_multiply_the_rounding_of_a_strength(tmp_path, strongest, steepest):
    """M53, M56."""
    model, (_, log_z, beliefs) = steep_row(tmp_path, strongest, steepest)
    job = jobs.marginals(model)
    assert log_z <= job.done["log_z_bound"] and np.abs(job.labels[0] - beliefs).max() <= 0.01


@pytest.mark.parametrize("is_pinned", [False, True])
def test_nor_does_it_for_a_costly_pair_that_the_scores_make_likely(tmp_path, is_pinned):
    """M56. The edge costs 1,000 nats if it is cut, and the second pixel loses as much if it is not."""
    strengths, penalty = np.array([0.01000588]), 100_000 * (1 - np.eye(2, dtype=int))
    scores = np.array([[1040, 0], [0, 1000.588]])
    model = write_grid(tmp_path / "model", scores[None], strengths[None], np.zeros((0, 2)), penalty)
    pins = ("--pins", write_tif(tmp_path / "pins.tif", np.uint8([[0], [255]]))) if is_pinned else ()
    job = jobs.marginals(model, "--temperature", 4 if is_pinned else 1, *pins)
    assert np.abs(job.labels[0] - [[1, 0], [0.5, 0.5]]).max() <= 0.01


def test_a_fractional_strength_times_a_penalty_may_reach_the_limit(tmp_path):
    """M61. The limit on a strength is 104.86 here."""
    scores, penalty = np.int16([[[900, 0], [0, 500], [0, 300]]]), np.array([[0, 1], [10_000, 0]])
    model = write_grid(tmp_path, scores, np.array([[104.5, 104.5]]), np.zeros((0, 3)), penalty)
    assert jobs.label(model, certify=True).done["score"] == 1595.5
    assert np.abs(jobs.marginals(model, "--temperature", 500).labels[0] - chain_truth(scores[0], [104.5] * 2, penalty, 500)[2]).max() <= 1e-4


@pytest.mark.parametrize("least_penalty", [0, 1])
def test_the_checker_accepts_a_folder_of_tiny_scores(tmp_path, least_penalty):
    """M58."""
    rng = np.random.default_rng(0)
    scores, right, down = (1e-10 * array for array in (rng.normal(size=(30, 30, 3)), rng.random((30, 29)), rng.random((29, 30))))
    model = write_grid(tmp_path, scores, right, down, 1 - np.eye(3, dtype=int) + least_penalty)
    jobs.label(model, certify=True).check(model)


def test_and_one_whose_ceiling_is_mostly_what_every_edge_must_pay(tmp_path):
    """M64."""
    rng = np.random.default_rng(5)
    scores, right = 1e-5 * rng.normal(size=(1, 29, 2)), 1e-4 * (1 + rng.random((1, 28)))
    model = write_grid(tmp_path, scores, right, np.zeros((0, 29)), np.array([[7001, 7000], [7000, 7000]]))
    jobs.label(model, certify=True).check(model)


@pytest.mark.parametrize("goal", [jobs.label, jobs.marginals])
@pytest.mark.parametrize("kind", ["float64", "int32"])
def test_the_reports_say_that_a_raster_is_read_as_float32(tmp_path, goal, kind):
    """M59. A float32 rounds these doubles, though too little for a refusal."""
    logits = (1e4 + 5 * np.random.default_rng(0).normal(size=(50, 3))).astype(kind)
    assert goal(write_tif(tmp_path / "logits.tif", logits), "--scores", "logits").done["read_as"] == "float32"
    assert "read_as" not in goal(write_row(tmp_path / "folder", logits - 1e4, np.ones(49))).done


@pytest.mark.parametrize("cheap", [0.06, pytest.param(0.006, marks=pytest.mark.known_bug("M29", fails_with="'stalled' == 'converged'"))])
def test_a_border_that_a_learned_table_makes_cheap_still_converges(tmp_path, cheap):
    """M29. The only cost is that of a border between two classes whose penalty is a small part of the others'."""
    features = np.zeros((3, 40, 40), "float32")
    features[0, :, :20] = features[1, :, 20:] = 5
    penalty = np.float32([[0, cheap, 1.2], [cheap, 0, 1.2], [1.2, 1.2, 0]])
    (tmp_path / "weights.json").write_text(json.dumps(weights_by_hand(np.eye(3), 1.3, penalty)))
    model = rasters.write(tmp_path / "features.tif", features)
    assert jobs.label(model, "--weights", tmp_path / "weights.json").done["status"] == "converged"


@pytest.mark.parametrize("smoothing", [0.3, 1, 4])
def test_the_certificate_of_a_raster_proves_the_bound_for_its_own_values(tmp_path, smoothing):
    """W38. Nothing is exported or rounded here."""
    logits = np.random.default_rng(1).normal(size=(3, 32, 32)).astype("float32")
    model = rasters.write(tmp_path / "logits.tif", logits), "--scores", "logits", "--smoothing", smoothing, "--tile", 16
    *_, done = jobs.events_of(jobs.succeed("label", *model, "-o", tmp_path / "map.npy", "--json", "--certificate", tmp_path / "proof.npz"))
    proof, pixels, edges = np.load(tmp_path / "proof.npz"), logits.transpose(1, 2, 0).astype(float), 0
    for name, first, second in [("right", pixels[:, :-1], pixels[:, 1:]), ("down", pixels[:-1], pixels[1:])]:
        to_first, to_second = np.moveaxis(proof[name] / 2.0 ** int(proof["shift"]), 2, 0)
        first += to_first
        second += to_second
        edges += (smoothing * (np.eye(3) - 1) - to_first[..., None] - to_second[..., None, :]).max((2, 3)).sum()
    assert done["score"] <= pixels.max(2).sum() + edges <= done["bound"] + 1e-9
