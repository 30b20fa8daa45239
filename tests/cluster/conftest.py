"""Clusters of real processes with real etcd. See rig.py for what can be done to them."""
import contextlib
import fcntl
import os
import pickle
import shutil
from dataclasses import dataclass

import pytest

import jobs
import network
import rig
import stores
from bucket import Bucket

ROUNDS = 100


@dataclass
class Work:
    """A job, and the answer that one process gives."""

    arguments: tuple
    expected: jobs.Job


def make_work(folder, rounds):
    """Thirty-six tiles, sized so that a hundred rounds take a few nodes some seconds on a small machine or a large."""
    tile = 56 if len(os.sched_getaffinity(0)) >= 8 else 32
    model = rig.write_frustrated(folder, 6 * tile, seed=1)
    arguments = (model, "--tile", tile, "--tolerance", 0, "--max-rounds", rounds, "--patience", rounds)
    expected = jobs.label(*arguments)
    assert len(expected.rounds) == rounds, "the job has become too easy to have faults in"
    return Work(arguments, expected)


def shared_work(tmp_path_factory, rounds):
    """Made once for all of pytest's workers, by the first that asks."""
    own = tmp_path_factory.getbasetemp()
    folder = (own.parent if "PYTEST_XDIST_WORKER" in os.environ else own) / f"work-{rounds}"
    (folder / "model").mkdir(parents=True, exist_ok=True)
    with open(folder / "made", "a+b") as made:
        fcntl.flock(made, fcntl.LOCK_EX)
        if not made.seek(0, os.SEEK_END):
            made.write(pickle.dumps(vars(make_work(folder / "model", rounds))))
        made.seek(0)
        return Work(**pickle.load(made))


@pytest.fixture(scope="session")
def work(tmp_path_factory):
    return shared_work(tmp_path_factory, ROUNDS)


@pytest.fixture(scope="session")
def long_work(tmp_path_factory):
    """For changes that take their time and do not hold the job up meanwhile."""
    return shared_work(tmp_path_factory, 4 * ROUNDS)


@pytest.fixture
def folders(tmp_path):
    """Makes clusters that are not yet up, and leaves nothing of them."""
    made = []

    def make(kind=rig.Cluster):
        made.append(kind(tmp_path / f"cluster{len(made)}"))
        return made[-1]

    yield make
    with contextlib.ExitStack() as stack:
        for cluster in made:
            stack.callback(cluster.close)


@pytest.fixture
def up(folders):
    """Starts a cluster of so many one-thread nodes."""
    return lambda nodes, *options: folders().up("--nodes", nodes, "--threads", 1, *options)


@pytest.fixture
def relayed(folders):
    """Starts a cluster whose network can be cut: one node for each letter, which names its machine."""
    return lambda machines, **options: folders(network.Relayed).up(machines, **options)


@pytest.fixture
def their_etcd(tmp_path):
    """An etcd of the user's own."""
    etcd = network.TheirEtcd(tmp_path / "etcd")
    etcd.start(0, 1, 2)
    yield etcd
    etcd.kill(0, 1, 2)
    shutil.rmtree(etcd.folder)


@pytest.fixture
def bucket(tmp_path, monkeypatch):
    with stores.serving(bucket := Bucket(tmp_path)):
        for name, value in bucket.env.items():
            monkeypatch.setenv(name, value)
        yield bucket


@pytest.fixture(scope="module")
def calm(tmp_path_factory):
    """One cluster for all the tests of a file."""
    cluster = rig.Cluster(tmp_path_factory.mktemp("calm") / "cluster")
    try:
        yield cluster.up("--nodes", 4, "--threads", 1, "--memory", "512MiB", "--disk", "4GiB")
    finally:
        cluster.close()


@pytest.fixture
def endless(tmp_path):
    """The arguments of a job that outlasts any test."""
    (tmp_path / "endless").mkdir()
    return rig.write_frustrated(tmp_path / "endless", 640, seed=2), "--tile", 32, "--tolerance", 0
