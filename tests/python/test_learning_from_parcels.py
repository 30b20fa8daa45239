"""Graphs whose annotations or features have gaps."""

import numpy as np
import pytest

import seamline

RANDOM = np.random.default_rng(0)
TRUTH = RANDOM.integers(0, 4, 300).repeat(10)
FEATURES = np.float32(2 * np.eye(4)[TRUTH] + RANDOM.normal(size=(3000, 4)))
PAIRS = np.c_[np.arange(2999), np.arange(1, 3000)]


def parcels(features=FEATURES, annotations=None, lead=0.0):
    """A chain of parcels, whose own scores favour the true class by `lead` nats."""
    return seamline.Graph(lead * np.eye(4)[TRUTH], features=features, annotations=annotations).add_potts(PAIRS, 1.0)


def test_a_class_that_is_never_annotated_does_not_vanish_in_silence():
    weights = seamline.learn(parcels(annotations=np.where(TRUTH < 3, TRUTH, -1)), labels=4, threads=2)
    assert weights.report["never_predicted"] == [3]
    with pytest.raises(seamline.BadInput, match="label 3, which would vanish"):
        seamline.label(parcels(lead=8), weights=weights, threads=2)
    for lead, is_trusted in (0, False), (0.5, False), (8, True):
        labels = seamline.label(parcels(lead=lead), weights=weights, trust_input=is_trusted, threads=2).labels
        assert (labels == TRUTH)[TRUTH < 3].mean() > 0.9


def test_annotations_of_one_class_are_refused():
    graph = parcels(annotations=np.where(TRUTH == 0, 0, -1))
    with pytest.raises(seamline.BadInput, match="only one class is annotated"):
        seamline.learn(graph, labels=4, threads=2)
    assert seamline.learn(graph, labels=4, trust_input=True, threads=2).report["never_predicted"] == [1, 2, 3]


@pytest.mark.parametrize(
    "code, step, columns", [(-9999, 300, 4), (-3.4e38, 3000, 4), (65535, 300, 1), (-9999, 7, 1), (-9999, 13, 4)]
)
def test_a_code_for_missing_features_does_not_drown_the_others(code, step, columns):
    features = 100 + 10 * FEATURES
    features[::step, :columns] = code
    weights = seamline.learn(parcels(features, TRUTH), labels=4, threads=2)
    assert (seamline.label(parcels(features), weights=weights, threads=2).labels == TRUTH).mean() > 0.94


@pytest.mark.parametrize(
    "wild, step, columns", [(1e7, 3000, 4), (-8888, 7, 1), (np.geomspace(1e4, 1e12, 10)[:, None], 300, 4)]
)
def test_nor_do_wild_values_drown_them(wild, step, columns):
    features = 100 + 10 * FEATURES
    features[::step, :columns] = wild
    weights = seamline.learn(parcels(features, TRUTH), labels=4, threads=2)
    assert (seamline.label(parcels(features), weights=weights, threads=2).labels == TRUTH).mean() > 0.94
    with pytest.raises(seamline.BadInput, match="other units"):
        seamline.label(parcels(1000 * features), weights=weights, threads=2)


def test_a_rare_class_that_lies_far_out_is_not_wild():
    truth = np.where(np.arange(3000) // 10 == 7, 4, TRUTH)
    features = np.float32(np.c_[FEATURES, (truth == 4) + 1e-5 * np.exp(FEATURES[::-1, 0])])
    graph = seamline.Graph(np.zeros((3000, 5)), features=features, annotations=truth).add_potts(PAIRS, 1.0)
    weights = seamline.learn(graph, labels=5, threads=2)
    assert "wild_values" not in weights.weights["made_from"]["data"]
    assert ((seamline.label(graph, weights=weights, threads=2).labels == 4) == (truth == 4)).all()


def test_a_feature_that_is_either_0_or_like_a_code_is_still_learned_from():
    features = np.float32(65535 * np.eye(4)[TRUTH])
    weights = seamline.learn(parcels(features, TRUTH), labels=4, threads=2)
    assert (seamline.label(parcels(features), weights=weights, threads=2).labels == TRUTH).all()


@pytest.mark.parametrize("code", [-9999, 54321])
def test_a_code_among_the_features_of_regions_does_not_flatten_their_strengths(code):
    contrast = np.float32(np.diff(TRUTH) != 0)[:, None]
    contrast[4] = code

    def graph(annotations=None):
        unlinked = seamline.Graph(np.zeros((3000, 4)), features=FEATURES, annotations=annotations)
        return unlinked.add_potts(PAIRS, 1.0, features=contrast)

    weights = seamline.learn(graph(TRUTH), labels=4, threads=2)
    assert (seamline.label(graph(), weights=weights, threads=2).labels == TRUTH).mean() > 0.995
