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
