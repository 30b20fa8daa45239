"""Machines die and freeze while weights are being learned. Every report, and the file, must be the single process's."""
import time
from pathlib import Path

import pytest

import annotated
import jobs
import rig

ROUNDS, LAG = 90, 4


@pytest.fixture(scope="module")
def lesson(tmp_path_factory):
    """The arguments of a job whose weights move in every round, and what one process makes of it."""
    labels, scenes, _ = annotated.synthetic(seed=2, labels=12, bands=3, size=100, noise=2.0, drawn="patches")
    folder = annotated.write(scenes, tmp_path_factory.mktemp("scenes"))
    arguments = (folder, "--labels", labels, "--tile", 40, "--lag", LAG, "--tolerance", 2e-5, "--max-rounds", ROUNDS)
    expected = jobs.learn(*arguments)
    assert len({event["weights_digest"] for event in expected.rounds}) == ROUNDS - LAG + 2
    return arguments, expected


@pytest.mark.parametrize("role", ["worker", "leader"])
def test_a_machine_is_killed_for_good(up, lesson, role):
    cluster = up(4)
    victim = cluster.leader() if role == "leader" else cluster.workers()[-1]
    client = cluster.follow(*lesson[0], goal="learn")
    client.advance(7)
    cluster.kill(victim)
    cluster.finish(client, lesson[1])


def test_tiles_that_take_turns_outlive_a_lost_machine_and_a_crash_of_all(up):
    """They have no state, so all that a sleeping tile has learned is in its last record."""
    arguments = ("scenes:3x200x200,labels=40", "--labels", 40, "--turns", 8, "--tolerance", 0, "--max-rounds", 140)
    expected, cluster = jobs.learn(*arguments), up(4)
    client = cluster.follow(*arguments, goal="learn")
    client.advance(7)
    lost = cluster.workers()[-1]
    cluster.kill(lost)
    client.advance(30)
    names = sorted(set(cluster.pids) - {lost})
    cluster.kill(*names)
    cluster.start(*names)
    cluster.finish(client, expected)


def test_the_leader_crashes_when_half_the_shards_have_the_new_weights(up, lesson):
    """Two of four machines freeze. The others use up the weights that are on their way, and so are `LAG` steps ahead."""
    cluster = up(4)
    leader, workers = cluster.leader(), cluster.workers()
    frozen = workers[:2]
    client = cluster.follow(*lesson[0], "--shards", 8, goal="learn")
    client.advance(7)
    cluster.freeze(*frozen)
    rig.until(lambda: is_idle(cluster.pids[leader]), "the other half to run out of weights")
    cluster.kill(leader)
    cluster.thaw(*frozen)
    cluster.finish(client, lesson[1])


def is_idle(pid):
    """Whether a process uses less than a tenth of a core for a while."""

    def ticks():
        return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))

    before = ticks()
    time.sleep(0.3)
    return ticks() - before < 3


def test_every_machine_is_killed_and_the_scenes_were_uploaded(up, lesson):
    cluster = up(3)
    client = cluster.follow(*lesson[0], "--upload", goal="learn")
    client.advance(25)
    cluster.kill(*cluster.pids)
    cluster.start(*cluster.pids)
    cluster.finish(client, lesson[1])
    cluster.ask("fetch", client.id(), "-o", cluster.folder / "fetched.json")
    assert (cluster.folder / "fetched.json").read_bytes() == lesson[1].labels.tobytes()


@pytest.mark.parametrize("scenes", ["scenes:2x40x40,labels=5", "regions:600,labels=5"])
def test_fetched_weights_are_those_that_the_job_would_have_written(up, scenes, tmp_path):
    """N43. The second job starts from the weights that were fetched of the first."""
    on = "--cluster", up(1).folder
    fetched = tmp_path / "fetched.json"
    for start in [(), ("--weights", fetched)]:
        expected = jobs.learn(scenes, "--labels", 5, *start)
        assert expected.done["status"] == "converged"
        job = jobs.succeed("learn", scenes, "--labels", 5, *start, "--detach", *on).strip()
        jobs.succeed("watch", job, *on)
        jobs.succeed("fetch", job, *on, "-o", fetched)
        assert fetched.read_bytes() == expected.labels.tobytes()
