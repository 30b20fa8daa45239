"""Region graphs through faults: each goal, and each way in which a graph reaches the nodes.

One client follows throughout. Its reports and its file must be those of one process, byte for byte.
"""
import shutil

import numpy as np
import pytest

import jobs
import rig

ROUNDS = 80
TO_THE_END = ("--tolerance", 0, "--max-rounds", ROUNDS)


def write_frustrated_uai(path, side=40, labels=4):
    """A lattice of random tables, with a hub and with triples that have forbidden entries. Its gap never closes."""
    draw, at = np.random.default_rng(1), np.arange(side * side).reshape(side, side)
    pairs = [*zip(at[:, :-1].flat, at[:, 1:].flat), *zip(at[:-1].flat, at[1:].flat), *((0, far) for far in at.flat[7::13])]
    triples = list(zip(at[:-1:3, :-1].flat, at[1::3, :-1].flat, at[1::3, 1:].flat))
    tables = [np.exp(2 * draw.normal(size=labels**2)) for _ in pairs] + [draw.integers(0, 20, labels**3) for _ in triples]
    lines = [["MARKOV", at.size], [labels] * at.size, [len(tables)], *([len(row), *row] for row in (*pairs, *triples, *tables))]
    path.write_text("\n".join(" ".join(map(str, line)) for line in lines))
    return path


def answer(events, output):
    *rounds, done = (event for event in events if event["event"] in ("round", "done"))
    return rounds, done | {"stats": {key: done["stats"][key] for key in ("cut_edges", "border_bytes")}}, output.read_bytes()


@pytest.fixture(params=["label uai", "label chunks", "label map", "marginals map", "learn chunks"])
def graph_work(request, tmp_path):
    """A goal, its arguments, and the answer of one process."""
    goal, source = request.param.split()
    model, options = "regions:2500,seed=4,labels=6,noise=300", ["--tile", 100]
    if goal == "label":
        # This map's relaxation is loose, so that even a faster solver does not close its gap.
        model = "regions:3600,seed=4,labels=16,noise=250" if source == "map" else write_frustrated_uai(tmp_path / "model.uai")
        options += ["--patience", ROUNDS]
    if source == "chunks":
        rig.succeed("export", f"{model},features" if goal == "learn" else model, "--tile", 100, "-o", tmp_path / "chunks")
        model, options = tmp_path / "chunks", options[2:] + (["--labels", 6] if goal == "learn" else [])
    arguments = (model, *options, *TO_THE_END)
    events = jobs.events_of(rig.succeed(goal, *arguments, "-o", tmp_path / "alone.npy", "--json", "--threads", 2))
    assert events[-1]["round"] == ROUNDS, "the job has become too easy to have faults in"
    return goal, arguments, answer(events, tmp_path / "alone.npy")


def finish(cluster, client, expected):
    code, message = client.end()
    assert code == 0, message
    assert answer(client.events, client.output) == expected
    status = cluster.status(client.id())
    assert status["submitted"] + status["seconds"] > cluster.last_fault, "the job was over before the fault"


@pytest.mark.parametrize("is_voter", [True, False], ids=["own etcd", "the user's etcd"])
def test_a_frozen_worker_a_dead_leader_a_wiped_disk_and_a_power_cut(request, up, graph_work, tmp_path, is_voter):
    """Only a power cut that takes a voter's disk needs the operator, who is told so."""
    goal, arguments, expected = graph_work
    cluster = up(5) if is_voter else up(5, "--etcd", ",".join(request.getfixturevalue("their_etcd").urls))
    leader, (frozen, wiped, *_) = cluster.leader(), cluster.workers()
    client = cluster.follow(*arguments, "--rounds-ahead", 4, goal=goal)
    client.advance(3)
    cluster.freeze(frozen)
    # An uploaded model outlives its source.
    (tmp_path / "model.uai").unlink(missing_ok=True)
    client.advance(6)
    with cluster.held():
        cluster.kill(leader)
    client.advance(6)
    cluster.kill(*(name for name in cluster.pids if name != leader))
    cluster.wipe(wiped)
    cluster.start(*cluster.pids)
    if is_voter:
        is_advised = lambda event: f"gone from {wiped}" in event["reason"] and "cluster recover" in event["reason"]
        rig.until(lambda: any(map(is_advised, client.seen("paused"))), "a pause that names the machine and the command")
        assert cluster.recover()["recovered"]
    finish(cluster, client, expected)

    # A result needs none of its input.
    shutil.rmtree(tmp_path / "chunks", ignore_errors=True)
    cluster.ask("fetch", client.id(), "-o", tmp_path / "fetched.npy")
    assert (tmp_path / "fetched.npy").read_bytes() == expected[-1]


@pytest.mark.parametrize("graph_work", ["label chunks"], indirect=True)
def test_chunks_that_the_nodes_may_not_read_are_uploaded(folders, graph_work, tmp_path):
    _, arguments, expected = graph_work
    cluster = folders().up("--nodes", 4, "--threads", 1, roots=())
    victim, client = cluster.workers()[0], cluster.follow(*arguments, "--rounds-ahead", 4)
    client.advance(2)
    shutil.rmtree(tmp_path / "chunks")
    cluster.kill(victim)
    finish(cluster, client, expected)
