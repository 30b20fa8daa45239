"""A recovery without a store lets no token work whose revocation the survivors may have missed."""

import json
import shutil

import pytest

import jobs
import rig
import users
from test_restoring_their_etcd import LoneEtcd
from vouching import call, etcd


def await_copy(cluster, name, user):
    rig.until(lambda: cluster.has_written(name, f'"{user}"'.encode()), f"{name}'s copy of {user}")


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


def recover_alone(cluster, name):
    """Gives the suspended users. The node has been down, and no other is up."""
    cluster.start(name)
    return json.loads(rig.succeed("cluster", "recover", cluster.folder, "--json"))["suspended_users"]


def test_a_revocation_outlasts_an_earlier_token_from_a_branch_with_more_recoveries(up):
    cluster = up(3)
    cluster.voters()
    users.add(cluster, "ada")
    await_copy(cluster, "n3", "ada")
    cluster.kill(*cluster.pids)
    recover_alone(cluster, "n1")
    cluster.kill("n1")
    recover_alone(cluster, "n1")
    eve = users.add(cluster, "eve")
    cluster.kill("n1")

    assert recover_alone(cluster, "n3") == ["ada"]
    refusal = jobs.run("user", "revoke", "eve", "--cluster", cluster.folder, timeout=rig.HANG_SECONDS)
    users.add(cluster, "eve")
    users.revoke(cluster, "eve")
    bob = users.add(cluster, "bob")
    cluster.start("n1", "n2")
    rig.until(lambda: "'bob'" in str(call(cluster, "n1", "GET", "users")[1]), "the import")
    cluster.ask("user", "confirm", at="n1")
    rig.until(lambda: session(cluster, "n1", bob) == 200, "the confirmation")
    assert rig.until(lambda: (status := session(cluster, "n1", eve)) != 503 and status, "a verdict") == 401
    assert refusal.returncode and "add the name and then revoke it" in refusal.stderr


def test_a_token_that_a_stale_machine_brings_later_waits_for_the_operator(up):
    def lose(name, voters_left):
        cluster.kill(name)
        rig.until(lambda: len(etcd(cluster, "n1").get("voters", ())) == voters_left, "its vote to go")

    cluster = up(5)
    cluster.voters()
    ada = users.add(cluster, "ada")
    await_copy(cluster, "n5", "ada")
    lose("n5", 4)
    bob, eve = (users.add(cluster, name) for name in ("bob", "eve"))
    await_copy(cluster, "n4", "eve")
    lose("n4", 3)
    users.revoke(cluster, "eve")
    cluster.kill("n1", "n2", "n3")
    assert recover_alone(cluster, "n5") == ["ada"]
    cluster.ask("user", "confirm")

    statuses = lambda: [session(cluster, "n5", token) for token in (ada, bob, eve)]
    cluster.start("n4")
    rig.until(lambda: "eve" in [it["name"] for it in cluster.ask("user", "list", at="n5")], "the import")
    assert statuses() == [200, 503, 503]
    cluster.start("n1", "n2")
    assert rig.until(lambda: (now := statuses())[2] != 503 and now, "the imports") == [200, 503, 401]
    cluster.ask("user", "confirm")
    assert rig.until(lambda: 503 not in (now := statuses()) and now, "the confirmation") == [200, 200, 401]


def test_no_token_is_suspended_if_half_of_the_voters_have_their_logs(up):
    cluster = up(3)
    cluster.voters()
    ada = users.add(cluster, "ada")
    cluster.kill(*cluster.pids)
    cluster.start("n1", "n2")
    assert cluster.recover(may_suspend=False)["recovered"]
    rig.until(lambda: session(cluster, "n1", ada) == 200, "her token to work")


@pytest.mark.parametrize("emptied", [0, 2, 3])
def test_with_the_users_own_etcd_only_nodes_with_their_disks_rule_out_a_lost_revocation(up, tmp_path, emptied):
    theirs = LoneEtcd(tmp_path)
    with theirs.running():
        cluster = up(3, "--etcd", theirs.urls[0])
        ada, eve = (users.add(cluster, name) for name in ("ada", "eve"))
        await_copy(cluster, "n3", "eve")
        rig.until(lambda: len(list(cluster.folder.glob("n*/etcd/nodes"))) == 3, "each node to note the others")
        theirs.control("snapshot", "save", tmp_path / "snapshot")
        cluster.kill("n3")
        users.revoke(cluster, "eve")
        cluster.kill("n1", "n2")
    cluster.wipe(*list(cluster.pids)[:emptied])
    shutil.rmtree(theirs.data)
    theirs.control("snapshot", "restore", tmp_path / "snapshot", *theirs.member)
    with theirs.running():
        cluster.start(*cluster.pids)
        # Until a node has noticed the restore, there is nothing to recover.
        recover = lambda: json.loads(rig.succeed("cluster", "recover", cluster.folder, "--json"))
        outcome = rig.until(lambda: (it := recover())["recovered"] and it, "the recovery")
        assert outcome["suspended_users"] == (["ada", "eve"] if emptied else [])
        wanted = [503, 503] if emptied else [200, 401]
        rig.until(lambda: [session(cluster, "n3", token) for token in (ada, eve)] == wanted, f"the answers {wanted}")


def test_the_logs_of_a_recovery_that_was_cut_short_vouch_for_no_token(up):
    cluster = up(3)
    cluster.voters()
    eve = users.add(cluster, "eve")
    await_copy(cluster, "n3", "eve")
    cluster.kill("n3")
    users.revoke(cluster, "eve")
    cluster.kill("n1", "n2")
    cluster.start("n2", "n3")
    rig.until(lambda: cluster.log_of("n2").count("the cluster's identity is") == 2, "n2 to have read its disk")
    # A former log that gives errors keeps n2 from importing anything.
    (loop := cluster.disk("n2") / "etcd/0123456789abcdef/data").parent.mkdir()
    loop.symlink_to(loop)
    first = jobs.run("cluster", "recover", cluster.folder, timeout=rig.HANG_SECONDS)
    assert first.returncode == 1 and "cannot be read" in first.stderr
    cluster.kill("n2")
    outcome = json.loads(rig.succeed("cluster", "recover", cluster.folder, "--json"))
    assert session(cluster, "n3", eve) == 503 and outcome["suspended_users"] == ["eve"]
