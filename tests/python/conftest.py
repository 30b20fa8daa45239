"""The Python package, as `pip install .` leaves it."""
import sys
from pathlib import Path

import numpy as np
import pytest

sys.path.append(str(Path(__file__).resolve().parent.parent / "cluster"))

import rig


@pytest.fixture(scope="session")
def logits():
    """Fields of six classes under speckle, as (classes, y, x). Every value is exact in half precision."""
    draw = np.random.default_rng(11)
    truth = np.kron(draw.integers(0, 6, (5, 7)), np.ones((19, 19), int))
    values = 2.0 * (np.arange(6)[:, None, None] == truth) + draw.normal(size=(6, *truth.shape))
    return np.round(16 * values).astype(np.float32) / 16


@pytest.fixture(scope="session")
def endless(tmp_path_factory):
    """The model and keywords of a job that outlasts any test."""
    model = rig.write_frustrated(tmp_path_factory.mktemp("endless"), 320, seed=2)
    return model, dict(tile=32, tolerance=0, max_rounds=10**6, patience=10**6)


@pytest.fixture
def cloud(monkeypatch):
    from ray_cluster import TOKEN, RayCluster

    monkeypatch.setenv("RAY_AUTH_MODE", "token")
    monkeypatch.setenv("RAY_AUTH_TOKEN", TOKEN)
    cluster = RayCluster()
    yield cluster
    cluster.down()
    cluster.scratch.cleanup()
    assert not cluster.has_reached_out(), "Ray has tried to send a request beyond this machine"
