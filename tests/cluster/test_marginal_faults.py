"""Marginals through faults. Their tiles keep dense state and send only changes, so a border that is read twice, or not
at all, would show in every later round."""
import numpy as np
import pytest

import jobs
import rig

ROUNDS = 150


@pytest.fixture(scope="module")
def soft(tmp_path_factory):
    """The arguments of a job in which no tile settles, and the answer that one process gives."""
    model = rig.write_frustrated(tmp_path_factory.mktemp("model"), 144, seed=3)
    arguments = (model, "--temperature", 10, "--tile", 24, "--tolerance", 0, "--max-rounds", ROUNDS)
    expected = jobs.marginals(*arguments)
    assert len(expected.rounds) == ROUNDS, "the job has become too easy to have faults in"
    return arguments, expected


def test_a_worker_is_killed_the_leader_freezes_and_a_disk_is_wiped(up, soft):
    cluster, (arguments, expected) = up(4), soft
    leader, (first, second, *_) = cluster.leader(), cluster.workers()
    client = cluster.follow(*arguments, goal="marginals")
    client.advance(10)
    cluster.kill(first)
    client.advance(rig.BEYOND_THE_WINDOW)
    cluster.wipe(first)
    cluster.start(first)
    client.advance(5)
    cluster.freeze(leader)
    client.advance(rig.BEYOND_THE_WINDOW)
    cluster.thaw(leader)
    cluster.kill(second)
    cluster.start(second)
    cluster.finish(client, expected)


def test_every_machine_dies_at_once_and_a_checkpoint_can_still_be_fetched(up, soft):
    cluster, (arguments, expected) = up(3), soft
    client = cluster.follow(*arguments, goal="marginals")
    client.wait_for("round", 20)
    names = sorted(cluster.pids)
    cluster.kill(*names)
    cluster.start(*names)
    client.advance(1)
    report = cluster.ask("fetch", client.id(), "-o", cluster.folder / "fetched.npy")[-1]
    cluster.finish(client, expected)
    alone = jobs.marginals(*arguments[:-1], report["round"])
    assert report["digest"] == alone.done["digest"]
    assert np.array_equal(np.load(cluster.folder / "fetched.npy"), alone.labels)


def test_tiles_that_sleep_give_their_beliefs_at_the_end(calm):
    arguments = ("mosaic:96x128,seed=2", "--temperature", 40, "--tile", 32)
    expected = jobs.marginals(*arguments)
    assert expected.done["status"] == "converged"
    assert calm.follow(*arguments, goal="marginals").job().answer == expected.answer


def test_tiles_with_a_margin_that_go_on_iterating_outlive_a_wiped_machine(up, tmp_path):
    """Evidence crosses a blank strip from afar, so the tiles there keep a state, and the others have ended in round 0."""
    scores = np.random.default_rng(1).integers(-150, 150, (70, 400, 3), np.int16)
    edges = np.full((70, 400), 40, np.int16)
    scores[:, 10:260], edges[:, 9:260] = 0, 200
    for name, array in dict(scores=scores, right=edges[:, 1:], down=edges[1:]).items():
        np.save(tmp_path / f"{name}.npy", array)
    arguments = (tmp_path, "--temperature", 50, "--tile", 64, "--max-rounds", 200)
    expected, cluster = jobs.marginals(*arguments), up(3)
    assert len(expected.rounds) > 40, "the job has become too easy to have faults in"
    victim, client = cluster.workers()[-1], cluster.follow(*arguments, "--upload", goal="marginals")
    client.advance(5)
    cluster.kill(victim)
    cluster.wipe(victim)
    cluster.start(victim)
    cluster.finish(client, expected)
