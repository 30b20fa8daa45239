"""What learning has to beat: a linear classifier of single pixels, then Potts smoothing tuned on the test scenes."""
import tempfile
from pathlib import Path

import numpy as np
from scipy.optimize import minimize
from scipy.special import log_softmax

import jobs
from annotated import UNLABELED

STEPS = 64  # in a nat


def logistic_regression(scenes, labels, pixels):
    """Gives a function from features to log probabilities."""
    x = np.concatenate([features[annotations != UNLABELED] for features, annotations in scenes]).astype(np.float32)
    y = np.concatenate([annotations[annotations != UNLABELED] for _, annotations in scenes])
    chosen = np.random.default_rng(0).permutation(len(y))[:pixels]
    mean, deviation = x.mean(0), x.std(0) + 1e-9

    def design(features):
        return np.concatenate([(features - mean) / deviation, np.ones((*features.shape[:-1], 1), np.float32)], -1)

    x, truth = design(x[chosen]), (np.arange(len(chosen)), y[chosen])

    def loss(flat):
        logs = log_softmax(x @ flat.reshape(-1, labels).astype(np.float32), 1)
        errors = np.exp(logs)
        errors[truth] -= 1
        return flat @ flat / 2 - logs[truth].sum(dtype=float), (x.T @ errors).ravel() + flat

    best = minimize(loss, np.zeros(x.shape[1] * labels), jac=True, method="L-BFGS-B", options={"maxiter": 80})
    return lambda features: log_softmax(design(features) @ best.x.reshape(-1, labels), -1)


def accuracy(scenes, labelings):
    right = sum(((labels == annotations) & (annotations != UNLABELED)).sum() for (_, annotations), labels in zip(scenes, labelings))
    return right / sum((annotations != UNLABELED).sum() for _, annotations in scenes)


def smooth(logs, nats):
    height, width, _ = logs.shape
    with tempfile.TemporaryDirectory(prefix="seamline-") as folder:
        np.save(Path(folder, "scores.npy"), np.maximum(logs * STEPS, -32000).round().astype(np.int16))
        np.save(Path(folder, "right.npy"), np.full((height, width - 1), nats * STEPS, np.int16))
        np.save(Path(folder, "down.npy"), np.full((height - 1, width), nats * STEPS, np.int16))
        return jobs.label(folder, "--threads", 1, "--max-rounds", 10).labels


def tuned_potts(train, test, labels, strengths=(0.5, 0.75, 1, 1.5, 2, 3, 5, 8, 12), pixels=60_000):
    """The best accuracy that any of the strengths gets on the test scenes, and that strength."""
    classify = logistic_regression(train, labels, pixels)
    logs = [classify(features) for features, _ in test]
    return max((accuracy(test, [smooth(scene, nats) for scene in logs]), nats) for nats in strengths)
