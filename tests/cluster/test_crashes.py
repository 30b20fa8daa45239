"""Machines die and freeze under a job. One client follows throughout, and must get the single process's answer.

`cluster.finish` also demands that the job's last round was saved after the last fault, by the leader's own record.
"""
import random
import re
import time

import pytest

import rig


def victim_of(cluster, role):
    return cluster.leader() if role == "leader" else cluster.workers()[-1]


@pytest.mark.parametrize("role", ["worker", "leader"])
def test_a_machine_is_killed_for_good(up, work, role):
    cluster = up(4)
    victim, client = victim_of(cluster, role), cluster.follow(*work.arguments)
    client.advance(5)
    cluster.kill(victim)
    cluster.finish(client, work.expected)
    assert not client.seen("recomputed")


@pytest.mark.parametrize("role", ["worker", "leader"])
def test_a_machine_freezes_until_it_has_been_replaced_and_then_wakes(up, work, role):
    cluster = up(4)
    victim, client = victim_of(cluster, role), cluster.follow(*work.arguments)
    client.advance(5)
    cluster.freeze(victim)
    client.advance(rig.BEYOND_THE_WINDOW)
    cluster.thaw(victim)
    cluster.finish(client, work.expected)


def test_machines_freeze_in_turn_for_about_as_long_as_it_takes_to_suspect_them(up, work):
    cluster = up(4)
    victims, client = [cluster.leader(), *cluster.workers()], cluster.follow(*work.arguments, "--rounds-ahead", 4)
    for victim, seconds in zip(victims, [3.5, 1, 4.2, 2]):
        client.advance(2)
        cluster.freeze(victim)
        time.sleep(seconds)
        cluster.thaw(victim)
    cluster.finish(client, work.expected)


def test_machines_are_killed_and_restarted_before_the_last_has_recovered(up, long_work):
    cluster, draw = up(5), random.Random(1)
    client = cluster.follow(*long_work.arguments, "--rounds-ahead", 4)
    for _ in range(3):
        client.advance(2)
        first, second = draw.sample(sorted(cluster.pids), 2)
        cluster.kill(first)
        cluster.start(first)
        cluster.kill(second)
        cluster.start(second)
    cluster.finish(client, long_work.expected)


def test_a_shard_dies_when_half_of_its_neighbours_have_its_record(relayed, work):
    cluster = relayed("abcde")
    victim, *others = cluster.workers()
    deaf, hearing = others[:2], [others[2], cluster.leader()]
    # With a shard for each tile, every node has seams with the others, and holds replicas for them.
    client = cluster.follow(*work.arguments, "--shards", 36)
    client.advance(5)
    with cluster.held():
        before = cluster.passed.copy()
        cluster.cut([victim], deaf)
    # Greetings and heartbeats are far smaller than the records of a round.
    heard = lambda: sum((cluster.passed - before)[victim, name] for name in hearing)
    missed = lambda: sum(cluster.lost[victim, name] for name in deaf)
    rig.until(lambda: min(heard(), missed()) > 10_000, "records that only some neighbours get")
    cluster.kill(victim)
    cluster.finish(client, work.expected)


def test_everything_is_killed_at_once_twice(up, work):
    cluster = up(4)
    client = cluster.follow(*work.arguments)
    for _ in range(2):
        client.advance(5)
        cluster.kill(*cluster.pids)
        reported = client.round()
        cluster.start(*cluster.pids)
        assert cluster.status(client.id())["saved_round"] >= reported
    cluster.finish(client, work.expected)
    assert not client.seen("recomputed")


@pytest.mark.parametrize("lacking, reason", [("replicas", r"\b2 machines"), ("quorum", r"\b2 of its 4 voters")])
def test_with_too_few_machines_the_job_pauses_says_why_and_resumes(up, work, lacking, reason):
    """Two of four machines die, in turn or at once. In turn, etcd lets the first go and so keeps its quorum."""
    cluster = up(4)
    victims, client = cluster.voters()[:2], cluster.follow(*work.arguments)
    if lacking == "replicas":
        client.id()
        cluster.kill(victims.pop())
        rig.until(lambda: cluster.count_in_logs("remove the member"), "the dead voter to be removed")
    client.advance(5)
    cluster.kill(*victims)
    client.wait_for("paused")
    rig.until(lambda: re.search(reason, client.seen("paused")[-1]["reason"]), "the count of machines")
    paused, reported = cluster.status(client.id()), client.round()
    assert paused["state"] == "paused" and re.search(reason, paused["reason"])
    time.sleep(2)
    assert client.round() == reported and not client.output.exists()

    cluster.start(victims[0])
    client.wait_for("resumed")
    cluster.finish(client, work.expected)


def test_the_nodes_of_one_machine_fail_together_and_nothing_is_lost(relayed, work):
    cluster = relayed("abcaad")
    client = cluster.follow(*work.arguments, "--shards", 36)
    client.advance(5)
    cluster.kill("n1", "n4", "n5")
    cluster.finish(client, work.expected)
    assert not client.seen("recomputed")


def test_a_job_that_is_too_large_is_refused_and_harms_no_other(up, work):
    cluster = up(3, "--memory", "256MiB", "--disk", "1GiB")
    client = cluster.follow(*work.arguments)
    client.advance(2)
    with cluster.held():
        huge = cluster.follow("mosaic:200000x200000,seed=1", "--detach", output=False)
    code, message = huge.end()
    assert code == 3 and "memory" in message and "disk" in message and "available" in message, message
    assert not huge.events
    cluster.finish(client, work.expected)
    assert [job["job"] for job in cluster.jobs()] == [client.id()]
