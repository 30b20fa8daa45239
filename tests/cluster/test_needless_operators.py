"""Faults after which the nodes have all that they need to go on by themselves."""

import os
import signal

import rig
import users
from test_cold_start import archived_job, cut_the_power_between_commits, etcd_that_n3_waits_for
from test_faults_of_the_store import STORE
from test_users_after_a_recovery import session
from vouching import address, all_serve, call, confirmed_jobs, etcd, finish, wait

VOTERS = ["n1", "n2", "n3"]


def test_a_disk_that_has_missed_a_recovery_is_enough_for_the_next(bucket, up):
    cluster = up(4, "--store", STORE)
    cluster.voters()
    cluster.kill("n4")
    knows = lambda name: len(etcd(cluster, name).get("voters", ())) == 3
    rig.until(lambda: all(map(knows, VOTERS)), "all to know that n4 has no vote")
    job = finish(cluster, "n1", "precious")
    cluster.kill(*VOTERS)
    cluster.wipe("n1", "n2")
    cluster.start(*VOTERS)
    all_serve(cluster, job, names=VOTERS)
    cluster.kill(*VOTERS)
    cluster.wipe(*VOTERS)
    cluster.start(*cluster.pids)
    refusals = lambda: cluster.count_in_logs("it has been recovered elsewhere")
    assert wait(lambda: job in (confirmed_jobs(cluster, "n1") or ()), 45), (refusals(), cluster.recover()["recovered"])


def test_one_voters_lost_key_needs_no_operator_though_another_is_away(up, tmp_path):
    cluster = up(3, "--etcd-program", etcd_that_n3_waits_for(tmp_path))
    job, _ = archived_job(cluster)
    cut_the_power_between_commits(cluster)
    (database,) = cluster.disk("n1").glob("etcd/*/data/member/snap/db")
    database.write_bytes(database.read_bytes().replace(b"/state/job/", b"/ztate/job/"))
    (tmp_path / "hold").touch()
    cluster.start(*cluster.pids)
    rig.until(lambda: all(etcd(cluster, name).get("is_voter") for name in ("n1", "n2")), "two members")
    cluster.kill("n3")
    (tmp_path / "hold").unlink()
    ask = lambda: str(call(cluster, "n2", "POST", "jobs", {"key": "later", "model": "mosaic:16x16"}))
    wait(lambda: "gone backwards" in ask(), 60)
    cluster.start("n3")
    assert wait(lambda: job in (confirmed_jobs(cluster, "n2") or ()), 40), ask()


def test_a_power_cut_just_after_a_voters_removal_needs_no_operator(bucket, up):
    cluster = up(4, "--store", STORE)
    cluster.let_lead_etcd("n1")
    job = finish(cluster, "n1", "precious")
    # Its member goes on, and has the removal in its log. The node's own list of the voters stays as it is.
    os.kill(cluster.pids["n3"], signal.SIGSTOP)
    cluster.kill("n4")
    host, port = address(cluster, "n4").split(":")
    members = lambda: str(cluster.call_etcd("n3", "cluster/member/list", {}).get("members", ""))
    rig.until(lambda: (listed := members()) and f"{host}:{int(port) + 1}" not in listed, "the removal")
    cluster.kill(*VOTERS)
    cluster.wipe("n1", "n2")
    cluster.start(*VOTERS)
    all_serve(cluster, job, names=VOTERS)


def test_one_machine_from_an_abandoned_recovery_halts_no_cluster(up):
    cluster = up(4)
    cluster.voters()
    cluster.kill(*cluster.pids)
    # Two recoveries make sure that this side has the greater identity.
    cluster.start("n3")
    assert cluster.recover()["recovered"]
    cluster.kill("n3")
    cluster.start("n3", "n4")
    assert cluster.recover()["recovered"]
    ada = users.add(cluster, "ada")
    cluster.kill("n3", "n4")

    cluster.start("n1", "n2")
    assert cluster.recover()["recovered"]
    bob = users.add(cluster, "bob")
    rig.until(lambda: session(cluster, "n2", bob) == 200, "that side to work")
    cluster.start("n3")
    answers = lambda: {session(cluster, name, token) for name in VOTERS for token in (ada, bob)}
    listed = lambda: str(call(cluster, "n3", "GET", "users")[1])
    rig.until(lambda: "'ada'" in (now := listed()) and "'bob'" in now, "the nodes to recover by themselves")
    cluster.ask("user", "confirm")
    rig.until(lambda: answers() == {200}, "the users of both sides")
    finish(cluster, "n3", "later")
