"""A recovery without a store lets no token work whose revocation the survivors may have missed."""

import json

import rig
import users
from vouching import call


def session(cluster, name, token):
    return rig.until(lambda: call(cluster, name, "GET", "session", token=token)[0], "an answer")


def test_a_user_who_was_revoked_only_on_the_missing_machines_does_not_come_back(up):
    cluster = up(3)
    ada, eve = (users.add(cluster, name) for name in ("ada", "eve"))
    rig.until(lambda: cluster.has_written("n3", b'"eve"'), "n3's copy")
    cluster.kill("n3")
    users.revoke(cluster, "eve")
    cluster.kill("n1", "n2")
    cluster.start("n3")
    outcome = json.loads(rig.succeed("cluster", "recover", cluster.folder, "--json"))
    assert session(cluster, "n3", eve) == 503 and outcome["suspended_users"] == ["ada", "eve"]

    bob = users.add(cluster, "bob")
    rig.until(lambda: session(cluster, "n3", bob) == 200, "a new token to work")
    assert "user confirm" in call(cluster, "n3", "GET", "jobs", token=ada, seconds=60)[1]["message"]
    users.revoke(cluster, "eve")
    cluster.ask("user", "confirm")
    assert [session(cluster, "n3", token) for token in (ada, eve)] == [200, 401]
