"""A warm start may change how soon a job ends, but not how good its weights are. test_next_night.py has small changes."""
import json

import numpy as np
import pytest

import annotated
import jobs
from annotated import write
from test_graphs import annotated_map
from test_graphs import write as write_graph


def learn(scenes, weights, *options):
    """The job's rounds, and its last report."""
    events = jobs.events_of(jobs.succeed("learn", scenes, "-o", weights, "--json", "--threads", 2, *options))
    return [event for event in events if event["event"] == "round"], events[-1]


def accuracy(done):
    return done["validation"]["accuracy"]


def mostly_another(annotations):
    drawn = np.where(annotations == 1, 0, annotations).astype(annotations.dtype)
    drawn.flat[:16] = 1
    return drawn


FAULTS = {
    "a class was mostly drawn as another": lambda features, annotations: (features, mostly_another(annotations)),
    "two classes were swapped": lambda features, annotations: (features, np.where(annotations < 2, 1 - annotations, annotations)),
    "the features had other units": lambda features, annotations: (features * np.float32(1e-4), annotations),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_warm_start_learns_from_corrected_scenes(fault, tmp_path):
    """N3."""
    labels, train, test = annotated.synthetic(seed=0, labels=3, bands=3, size=48, noise=0.5, wrong=0)
    learn(write([FAULTS[fault](*scene) for scene in train[:4]], tmp_path / "earlier"), tmp_path / "earlier.json", "--labels", labels)
    job = write(train[:4], tmp_path / "train"), tmp_path / "w.json", "--labels", labels, "--validate", write(test, tmp_path / "test")
    (_, fresh), (_, warm) = learn(*job), learn(*job, "--weights", tmp_path / "earlier.json")
    assert accuracy(warm) > accuracy(fresh) - 0.02


@pytest.mark.parametrize("kinds, earlier, corrected", [
    pytest.param([1, 1, 1151, 1151], [1, 0, 2, 3], [0, 1, 2, 3], id="two rare classes were swapped"),
    pytest.param([80, 1024, 1200], [1, 0, 1], [0, 0, 1], id="a small part of a class was drawn as another"),
    pytest.param([6, 1098, 1200], [1, 0, 1], [0, 0, 1], id="so was a four-hundredth of the annotations"),
    pytest.param([2, 1102, 1200], [1, 0, 1], [0, 0, 1], id="so was under a thousandth"),
])
def test_a_warm_start_learns_from_a_small_correction_to_large_scenes(kinds, earlier, corrected, tmp_path):
    """N27, N30. There are so many fields of each kind of ground, and last night some kinds were drawn as other classes."""
    draw = np.random.default_rng(7)

    def scene(fields):
        ground = np.kron(draw.permutation(fields).reshape(-1, 48), np.ones((16, 16), int))
        return np.float32(3 * np.eye(len(kinds))[ground] + 1.5 * draw.normal(size=(*ground.shape, len(kinds)))), ground

    features, ground = scene(np.repeat(range(len(kinds)), kinds))
    test_features, test_ground = scene(np.arange(48) % len(kinds))
    options = "--labels", max(corrected) + 1, "--max-rounds", 10
    learn(write([(features, np.uint8(earlier)[ground])], tmp_path / "earlier"), tmp_path / "w.json", *options)
    train = write([(features, np.uint8(corrected)[ground])], tmp_path / "train")
    test = write([(test_features, np.uint8(corrected)[test_ground])], tmp_path / "test")
    _, warm = learn(train, tmp_path / "w.json", *options, "--validate", test, "--weights", tmp_path / "w.json")
    assert accuracy(warm) > 0.95


def started_warm(weights):
    return json.loads(weights.read_text())["made_from"]["data"]["warm_start"] is not None


def test_a_warm_start_is_made_only_for_the_problem_that_its_weights_were_learned_for(tmp_path):
    """N30. After the least change, the weights are those of a fresh start. The order of the classes is no change."""
    _, train, _ = annotated.synthetic(seed=0, labels=3, bands=3, size=160, noise=0.5, wrong=0)
    features, annotations = train[0]
    annotations[:, 48:] = annotated.UNLABELED
    row, column = np.argwhere(annotations == 1)[0]

    def changed(array, place, value):
        array = array.copy()
        array[place] = value
        return array

    def night(scenes, *options, order=(0, 1, 2)):
        (tmp_path / "legend.json").write_text(json.dumps({"classes": [{"name": "abc"[code], "value": code} for code in order]}))
        folder = write(scenes, tmp_path / f"{len(scenes)}-scenes")
        return learn(folder, tmp_path / "w.json", "--legend", tmp_path / "legend.json", "--max-rounds", 3, *options)[1]["digest"]

    night([(features, annotations)])
    warm = "--weights", (tmp_path / "w.json").rename(tmp_path / "earlier.json")
    for scenes, options in [
        ([(features, changed(annotations, (row, column), 2))], ()),
        ([(features, changed(annotations, (row, column), annotated.UNLABELED))], ()),
        ([(changed(features, (row, 50), features[row, 51]), annotations)], ()),
        ([(features, annotations), (features[:20, :20], annotations[:20, :20])], ()),
        ([(features, annotations)], ("--class-weights", "1,1,1.01")),
        ([(features, annotations)], ("--regularisation", 1.01)),
    ]:
        assert night(scenes, *options) == night(scenes, *options, *warm) and not started_warm(tmp_path / "w.json")
    night([(features, annotations)], *warm, "--tile", 40, "--tolerance", 0.005, order=(2, 0, 1))
    assert started_warm(tmp_path / "w.json")


def test_so_it_is_on_a_graph(tmp_path):
    """N30."""
    (chunk,) = annotated_map(tmp_path / "train", 1, 1600)
    job = tmp_path / "w.json", "--labels", 5, "--max-rounds", 3
    learn(tmp_path / "train", *job)
    warm = "--weights", (tmp_path / "w.json").rename(tmp_path / "earlier.json")
    learn(tmp_path / "train", *job, *warm)
    assert started_warm(tmp_path / "w.json")
    learn(tmp_path / "train", *job, *warm, "--regularisation", 1.01)
    assert not started_warm(tmp_path / "w.json")
    chunk["annotations"][7] = (chunk["annotations"][7] + 1) % 5
    corrected = write_graph(tmp_path / "corrected", chunk)
    assert learn(corrected, *job, *warm)[1]["digest"] == learn(corrected, *job)[1]["digest"]


@pytest.mark.parametrize("objective", ["likelihood", "errors"])
@pytest.mark.parametrize("fault", [*FAULTS, None])
def test_a_warm_start_learns_from_corrected_graphs(fault, objective, tmp_path):
    """N3. Without a fault, the earlier weights must be of use."""
    (chunk,) = annotated_map(tmp_path / "train", 1, 1600)
    annotated_map(tmp_path / "test", 2, 1600)
    if fault:
        chunk["features"], chunk["annotations"] = FAULTS[fault](chunk["features"], chunk["annotations"])
    options = "--labels", 5, "--objective", objective, "--max-rounds", 40
    learn(write_graph(tmp_path / "earlier", chunk), tmp_path / "earlier.json", *options)
    options += "--validate", tmp_path / "test"
    fresh_rounds, fresh = learn(tmp_path / "train", tmp_path / "fresh.json", *options)
    warm_rounds, warm = learn(tmp_path / "train", tmp_path / "warm.json", *options, "--weights", tmp_path / "earlier.json")
    assert accuracy(warm) > accuracy(fresh) - 0.02 and warm["objective"] < fresh["objective"] + 0.01
    assert len({str(json.loads((tmp_path / name).read_text())["standardise"]) for name in ("fresh.json", "warm.json")}) == 1
    assert fault or warm_rounds[4]["objective"] < fresh_rounds[4]["objective"]


@pytest.mark.parametrize("objective", ["likelihood", "errors"])
@pytest.mark.parametrize("scenes", ["scenes:2x40x40,labels=5,noise=200", "regions:600,labels=5,noise=200"])
def test_a_warm_start_that_a_stronger_prior_rules_out_is_set_aside(scenes, objective, tmp_path):
    """N5."""
    job = scenes, tmp_path / "w.json", "--labels", 5, "--objective", objective, "--max-rounds", 20
    _, fresh = learn(*job, "--regularisation", 1e6)
    learn(*job)
    assert learn(*job, "--regularisation", 1e6, "--weights", tmp_path / "w.json")[1]["digest"] == fresh["digest"]


@pytest.fixture
def crops(test_data, tmp_path):
    """The words of a job on a real network's logits, for which hidden units are chosen."""
    labels, scenes, _ = annotated.dubai_network()
    train = write([[array[300:364, 300:364] for array in scene] for scene in scenes], tmp_path / "train")
    held_out = write([[array[100:260, 100:260] for array in scene] for scene in scenes], tmp_path / "held-out")
    return train, tmp_path / "w.json", "--labels", labels, "--validate", held_out


def test_night_after_night_on_the_same_scenes_the_weights_stay_as_good(crops):
    """N4."""
    _, fresh = learn(*crops)
    for _ in range(7):
        _, warm = learn(*crops, "--weights", crops[1])
        assert accuracy(warm) > accuracy(fresh) - 0.02 and warm["objective"] < fresh["objective"] + 0.01
        assert json.loads(crops[1].read_text())["made_from"]["data"]["warm_start"]


@pytest.mark.parametrize("objective", ["likelihood", "errors"])
@pytest.mark.parametrize("scenes", ["scenes:2x40x40,labels=5,noise=200", "regions:600,labels=5,noise=200"])
def test_weights_that_have_converged_are_not_trained_further(scenes, objective, tmp_path):
    """N40. Unless the tolerance is smaller, or the earlier job was cut short."""
    job = scenes, tmp_path / "w.json", "--labels", 5, "--objective", objective
    warm = "--weights", tmp_path / "w.json"

    def outcome(*options):
        """How it ended, and whether the weights moved."""
        rounds, done = learn(*job, *options)
        return done["status"], len({event["weights_digest"] for event in rounds}) > 1

    def differences():
        classes = json.loads((tmp_path / "w.json").read_text())["classes"]
        weights = np.array([[*each["weights"], each["bias"]] for each in classes if each["bias"] > -1e6])
        return weights - weights[0]

    assert outcome() == ("converged", True)
    first = differences()
    for _ in range(3):
        assert outcome(*warm) == ("converged", False)
    assert differences() == pytest.approx(first, abs=1e-4)
    assert outcome(*warm, "--tolerance", 0, "--max-rounds", 8) == ("round_limit", True)
    assert outcome(*warm, "--max-rounds", 8)[1]


def test_a_class_without_annotations_still_counts_for_the_objective(tmp_path):
    """N41. The prior follows the number of classes, and the weight of each counts against the mean of all."""
    _, train, _ = annotated.synthetic(seed=0, labels=3, bands=3, size=48, noise=1.5)
    scenes = write(train[:2], tmp_path / "train")

    def is_kept(classes, *options):
        (tmp_path / "legend.json").write_text(json.dumps({"classes": [{"name": f"c{code}", "value": code} for code in range(classes)]}))
        rounds, _ = learn(scenes, tmp_path / "w.json", "--legend", tmp_path / "legend.json", *options)
        return len({event["weights_digest"] for event in rounds}) == 1

    assert not is_kept(4)
    warm = "--weights", (tmp_path / "w.json").rename(tmp_path / "earlier.json")
    assert [is_kept(4, *warm, "--class-weights", weights) for weights in ("1,1,1,100", "2,2,2,2")] == [False, True]
    for classes in (3, 5):
        assert not is_kept(classes, *warm) and started_warm(tmp_path / "w.json")


def test_a_graphs_weights_whose_terms_were_edited_are_not_kept(tmp_path):
    """N41. Their digest covers only what is learned."""
    job = "regions:600,labels=5,noise=200", tmp_path / "w.json", "--labels", 5
    learn(*job)
    edited = json.loads((tmp_path / "w.json").read_text())
    units = [term["unit"] for term in edited["terms"]]
    edited["terms"] = [term | {"unit": 0} for term in edited["terms"]]
    (tmp_path / "edited.json").write_text(json.dumps(edited))
    learn(*job, "--weights", tmp_path / "edited.json")
    assert [term["unit"] for term in json.loads((tmp_path / "w.json").read_text())["terms"]] == units


@pytest.mark.parametrize("scenes", ["scenes:2x40x40,labels=5", "regions:600,labels=5"])
def test_the_command_says_when_it_sets_earlier_weights_aside(scenes, tmp_path):
    """N42."""
    def warns(*options):
        process = jobs.run("learn", scenes, "-o", tmp_path / "w.json", "--labels", 5, "--max-rounds", 2, *options)
        assert process.returncode == 0, process.stderr
        return "warning: training starts afresh" in process.stderr

    warm = "--weights", tmp_path / "w.json"
    assert [warns(), warns(*warm), warns(*warm, "--regularisation", 2)] == [False, False, True]


def test_weights_whose_edges_are_at_their_limit_keep_their_objective(tmp_path):
    """N40. Their file has them divided by their size, and there the prior would charge far more."""
    labels, train, _ = annotated.synthetic(seed=3, labels=3, bands=3, size=24, noise=0.5, wrong=0)
    job = write(train[:2], tmp_path / "train"), tmp_path / "w.json", "--labels", labels, "--objective", "likelihood", "--learn-penalty"
    (_, fresh), (_, warm) = learn(*job), learn(*job, "--weights", tmp_path / "w.json")
    assert fresh["weights_at_limit"] and started_warm(tmp_path / "w.json") and warm["objective"] < fresh["objective"] + 0.01


def test_training_for_longer_does_not_spoil_the_maps(crops):
    """N19."""
    (_, usual), (_, longer) = learn(*crops), learn(*crops, "--tolerance", 0.002)
    assert longer["round"] > usual["round"] and accuracy(longer) > accuracy(usual) - 0.02


@pytest.mark.parametrize("scenes, how", [
    (3, dict(seed=52, labels=40, bands=6, size=24, noise=2.0, cell=10, drawn="patches", wrong=0.2, drift=0.0)),
    (1, dict(seed=115, labels=8, bands=6, size=24, noise=2.0, cell=5, drawn="patches", wrong=0.05, drift=0.6)),
    (3, dict(seed=19, labels=8, bands=3, size=40, noise=3.0, cell=10, drawn="interiors", wrong=0.2, drift=0.0)),
])
def test_a_warm_start_from_a_jobs_own_weights_reaches_the_same_objective(scenes, how, tmp_path):
    """N5."""
    labels, train, _ = annotated.synthetic(**how)
    job = write(train[:scenes], tmp_path / "train"), tmp_path / "w.json", "--labels", labels
    (_, fresh), (_, warm) = learn(*job), learn(*job, "--weights", tmp_path / "w.json")
    assert fresh["status"] == "converged" and warm["objective"] < fresh["objective"] + 0.01


@pytest.mark.parametrize("how", [
    dict(seed=109, labels=8, bands=3, size=24, noise=3.0, cell=10, drawn="points", wrong=0.0, drift=0.0),
    dict(seed=7, labels=40, bands=6, size=64, noise=3.0, cell=10, drawn="points", wrong=0.2, drift=0.0),
])
def test_learning_does_not_end_with_worse_weights_than_it_has_reported(how, tmp_path):
    """N6."""
    labels, train, _ = annotated.synthetic(**how)
    rounds, done = learn(write(train[:1], tmp_path / "train"), tmp_path / "w.json", "--labels", labels)
    assert done["objective"] == min(event["objective"] for event in rounds)


def test_recovering_from_a_bad_step_is_not_convergence(tmp_path):
    """N29. A bad step costs this job several rounds, and it is then back at 0.69, with much still to gain."""
    labels, train, _ = annotated.synthetic(seed=46, labels=4, bands=3, size=32, noise=3.0, cell=10, wrong=0.05)
    _, done = learn(write(train[:2], tmp_path / "train"), tmp_path / "w.json", "--labels", labels, "--lag", 2)
    assert done["status"] == "converged" and done["objective"] < 0.6
