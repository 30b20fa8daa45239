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


@pytest.mark.parametrize(
    "back", [pytest.param(["n4"], marks=pytest.mark.known_bug("X461", certain=False))], ids=["stale"]
)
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
