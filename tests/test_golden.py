"""The answers of all six programs are pinned, so that no bit changes unannounced.

To announce a change, describe it in changes/+NAME.answers.md, and record the new answers:

    SEAMLINE_ANNOUNCE=1 .venv/bin/python -m pytest tests/test_golden.py

The inputs are made by integer arithmetic alone, so that no release of NumPy changes them.
"""
import hashlib
import json
import os
from pathlib import Path

import numpy as np
import pytest

import jobs

GOLDEN = Path(__file__).parent / "golden" / "answers"
GRAPH = "regions:900,seed=4,labels=6,noise=300"


def noise(shape, below, seed):
    """Integers from 0 up to `below`, which follow from the seed."""
    stream = hashlib.shake_128(str(seed).encode()).digest(2 * int(np.prod(shape)))
    return (np.frombuffer(stream, "<u2") % below).reshape(shape).astype(np.int16)


def fields(side, labels, seed):
    """A map of square fields, and scores that favour it under noise."""
    truth = np.kron(noise((side // 12, side // 12), labels, seed), np.ones((12, 12), np.int16))
    return truth, 40 * (truth[..., None] == np.arange(labels)) + noise((side, side, labels), 90, seed + 1)


def save(folder, **arrays):
    folder.mkdir(parents=True)
    for name, values in arrays.items():
        np.save(folder / f"{name}.npy", values)
    return folder


def grid(folder, table=False):
    """Fields with a blank across several tiles, so that the job takes more than one round."""
    side, labels = 144, 7
    scores = fields(side, labels, seed=1)[1].astype(np.int16)
    scores[30:120, 20:110] = noise((90, 90, labels), 2, seed=3)
    edges = {"right": 8 + noise((side, side - 1), 8, seed=4), "down": 8 + noise((side - 1, side), 8, seed=5)}
    penalty = np.minimum(abs(np.arange(labels) - np.arange(labels)[:, None]), 3).astype(np.int16)
    return save(folder, scores=scores, **edges, **({"penalty": penalty} if table else {}))


def scenes(folder):
    for number in range(2):
        truth, scores = fields(60, 4, seed=10 * number)
        save(folder / str(number), features=(scores / 64).astype(np.float32), annotations=truth.astype(np.uint8))
    return folder


def annotated_graph(folder):
    jobs.succeed("export", f"{GRAPH},features", "--tile", 100, "-o", folder)
    return folder


JOBS = {
    "label-mosaic": lambda _: jobs.label("mosaic:600x500,seed=1"),
    "label-potts": lambda at: jobs.label(grid(at), "--tile", 48, "--tolerance", 0, "--max-rounds", 24),
    "label-table": lambda at: jobs.label(grid(at, table=True), "--tile", 48, "--max-rounds", 24),
    "marginals-grid": lambda at: jobs.marginals(grid(at), "--tile", 48, "--temperature", 16, "--max-rounds", 12),
    "learn-grid": lambda at: jobs.learn(scenes(at), "--labels", 4, "--tile", 32, "--tolerance", 0, "--max-rounds", 24),
    "label-graph": lambda _: jobs.label(GRAPH, "--tile", 100, "--max-rounds", 24),
    "marginals-graph": lambda _: jobs.marginals(GRAPH, "--tile", 100, "--max-rounds", 12),
    "learn-graph": lambda at: jobs.learn(annotated_graph(at), "--labels", 6, "--max-rounds", 24),
}


@pytest.mark.parametrize("name", JOBS)
def test_the_answer_is_the_announced_one(name, tmp_path):
    job = JOBS[name](tmp_path / "input")
    # Statistics count compressed bytes and seconds, and the fingerprint changes with every edit. Neither is an answer.
    reports = [{key: value for key, value in event.items() if key not in ("stats", "engine")} for event in job.events]
    found = {
        "status": job.done["status"],
        "round": job.done["round"],
        "digest": job.done["digest"],
        "reports": hashlib.sha256(json.dumps(reports, sort_keys=True).encode()).hexdigest(),
    }
    golden = GOLDEN / f"{name}.json"
    # Off by default, since it rewrites what the test compares with. Set it only for a change that is meant. See
    # journal/the-engines-fingerprint.md.
    if os.environ.get("SEAMLINE_ANNOUNCE"):
        golden.write_text(json.dumps(found, indent=2) + "\n")
    assert found == json.loads(golden.read_text()), f"an answer has changed; {Path(__file__).name} says how to announce that"
