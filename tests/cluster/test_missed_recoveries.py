"""A stale machine of a recovery that the survivor had missed lifts no suspension."""

import json

import pytest

import rig
import users
from vouching import all_serve, call, etcd, finish, wait


def recover(cluster):
    return json.loads(rig.succeed("cluster", "recover", cluster.folder, "--json"))


def lose(cluster, name, voters_left):
    cluster.kill(name)
    rig.until(lambda: len(etcd(cluster, "n1").get("voters", ())) == voters_left, "its vote to go")


def has(cluster, name, user):
    return cluster.has_written(name, f'"{user}"'.encode())


@pytest.mark.parametrize("back", [["n4"]], ids=["stale"])
def test_a_machine_of_a_missed_recovery_lifts_no_suspension(up, back):
    cluster = up(5)
    cluster.voters()
    eve = users.add(cluster, "eve", "--role", "operator")
    rig.until(lambda: has(cluster, "n5", "eve"), "n5's copy")
    lose(cluster, "n5", 4)

    # n5 misses a recovery, which the others make by themselves.
    job = finish(cluster, "n1", "first")
    cluster.kill("n1", "n2", "n3", "n4")
    cluster.wipe("n3")
    cluster.start("n1", "n2", "n3", "n4")
    all_serve(cluster, job, names=["n1", "n2", "n3", "n4"])
    users.add(cluster, "ada")
    rig.until(lambda: has(cluster, "n4", "ada"), "n4's copy")
    lose(cluster, "n4", 3)
    users.revoke(cluster, "eve")
    cluster.kill("n1", "n2", "n3")
    cluster.wipe("n1", "n2", "n3")

    cluster.start("n5", "n1")
    assert recover(cluster)["suspended_users"] == ["eve"]
    # A second recovery only takes chance out of it: n5's identity must be the greater.
    cluster.kill("n5", "n1")
    cluster.start("n5")
    assert recover(cluster)["suspended_users"] == ["eve"]

    cluster.start(*back)
    rig.until(lambda: not back or "ada" in rig.succeed("user", "list", "--cluster", cluster.folder), "the import")
    assert not wait(lambda: call(cluster, "n5", "GET", "users", token=eve)[0] == 200, 6), "the revoked token works"


def await_notes(cluster, *names):
    """Waits until these nodes have noted that they serve, and with whom."""
    served = f"etcd/{etcd(cluster, names[0])['identity']}/served"
    notes = [cluster.disk(name) / note for name in names for note in (served, "etcd/nodes")]
    rig.until(lambda: all(note.exists() for note in notes), "the nodes' notes")


def test_a_suspension_outlasts_the_recovery_that_a_machine_of_another_branch_sets_off(up):
    cluster = up(3)
    cluster.voters()
    eve = users.add(cluster, "eve")
    rig.until(lambda: has(cluster, "n3", "eve"), "n3's copy")
    await_notes(cluster, "n1", "n2", "n3")
    cluster.kill(*cluster.pids)

    # Half of the logs take part in each, so neither is doubted. The second makes n1's identity the greater.
    cluster.start("n1", "n2")
    assert recover(cluster)["suspended_users"] == []
    await_notes(cluster, "n1", "n2")
    cluster.kill("n1", "n2")
    cluster.wipe("n2")
    cluster.start("n1", "n2")
    assert recover(cluster).get("suspended_users", []) == []
    await_notes(cluster, "n1", "n2")
    assert etcd(cluster, "n1")["recoveries"] == 2
    cluster.kill("n1", "n2")

    cluster.start("n3")
    assert recover(cluster)["suspended_users"] == ["eve"]
    cluster.start("n1")
    rig.until(lambda: etcd(cluster, "n3").get("recoveries") == 3, "the nodes to recover by themselves")
    rig.until(lambda: call(cluster, "n3", "GET", "users")[0] == 200, "the end of that recovery")
    assert call(cluster, "n3", "GET", "session", token=eve)[0] == 503
    cluster.ask("user", "confirm")
    rig.until(lambda: call(cluster, "n3", "GET", "session", token=eve)[0] == 200, "her token to work")


def test_a_suspension_outlasts_the_return_of_a_greater_branch_with_its_quorum(up):
    cluster = up(3)
    cluster.voters()
    eve = users.add(cluster, "eve")
    rig.until(lambda: has(cluster, "n3", "eve"), "n3's copy")
    await_notes(cluster, "n1", "n2", "n3")
    cluster.kill(*cluster.pids)

    # Neither recovery of n1 and n2 is doubted, and the second makes theirs the greater identity.
    for wiped in ((), ("n2",)):
        for name in wiped:
            cluster.wipe(name)
        cluster.start("n1", "n2")
        assert recover(cluster).get("suspended_users", []) == []
        await_notes(cluster, "n1", "n2")
        cluster.kill("n1", "n2")

    cluster.start("n3")
    assert recover(cluster)["suspended_users"] == ["eve"]
    cluster.kill("n3")
    cluster.start("n1", "n2")
    all_serve(cluster, names=["n1", "n2"])
    cluster.start("n3")
    rig.until(lambda: etcd(cluster, "n3").get("recoveries") == 2, "n3 to join the greater branch")
    all_serve(cluster)
    rig.until(
        lambda: all(call(cluster, name, "GET", "users")[0] == 200 for name in cluster.pids),
        "every node to have the users",
    )
    assert [call(cluster, name, "GET", "session", token=eve)[0] for name in cluster.pids] == [503] * 3
    cluster.ask("user", "confirm")
    rig.until(lambda: call(cluster, "n3", "GET", "session", token=eve)[0] == 200, "her token to work")
