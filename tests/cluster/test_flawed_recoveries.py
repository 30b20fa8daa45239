"""Recoveries that bring back a revoked user, lose a backup, or end in a standstill."""

import json
import shutil
import subprocess
import time

import pytest

import jobs
import rig
import users
from test_faults_of_the_store import STORE
from test_restoring_their_etcd import LoneEtcd
from vouching import Plain, all_serve, call, confirmed_jobs, etcd, finish, wait


def lose(cluster, name, voters_left):
    cluster.kill(name)
    rig.until(lambda: len(etcd(cluster, "n1").get("voters", ())) == voters_left, "its vote to go")


@pytest.mark.known_bug("O401", certain=False)
@pytest.mark.parametrize("wiped, started", [("n1 n2", "n1 n2 n3")])
def test_a_revoked_token_does_not_work_after_an_old_snapshot(up, tmp_path, wiped, started):
    etcd = LoneEtcd(tmp_path)
    with etcd.running():
        cluster = up(3, "--etcd", etcd.urls[0])
        eve = users.add(cluster, "eve", "--role", "operator")
        rig.until(lambda: any(b'"eve"' in it.read_bytes() for it in cluster.disk("n3").glob("files/*")), "n3's copy")
        etcd.control("snapshot", "save", tmp_path / "snapshot")
        cluster.kill("n3")
        users.revoke(cluster, "eve")
        cluster.kill("n1", "n2")
    cluster.wipe(*wiped.split())
    shutil.rmtree(etcd.data)
    etcd.control("snapshot", "restore", tmp_path / "snapshot", *etcd.member)
    with etcd.running():
        cluster.start(*started.split())
        outcome = json.loads(rig.succeed("cluster", "recover", cluster.folder, "--json"))
        status = rig.until(lambda: call(cluster, "n3", "GET", "jobs", token=eve, seconds=30)[0], "an answer")
    shutil.rmtree(etcd.data)
    assert (status, outcome["suspended_users"]) == (503, ["eve"])


@pytest.mark.known_bug("O402", certain=False)
@pytest.mark.parametrize("case", ["ada-is-confirmed"])
def test_a_stale_machine_brings_back_no_revoked_user(up, case):
    cluster = up(5)
    cluster.voters()
    has = lambda name, user: any(user in it.read_bytes() for it in cluster.disk(name).glob("files/*"))
    if case == "ada-is-confirmed":
        users.add(cluster, "ada")
        rig.until(lambda: has("n5", b'"ada"'), "n5's copy")
    lose(cluster, "n5", 4)
    eve = users.add(cluster, "eve", "--role", "operator")
    rig.until(lambda: has("n4", b'"eve"'), "n4's copy")
    lose(cluster, "n4", 3)
    users.revoke(cluster, "eve")
    cluster.kill("n1", "n2", "n3")
    cluster.start("n5", *["n4"] * case.startswith("control"))
    rig.succeed("cluster", "recover", cluster.folder)
    if case == "ada-is-confirmed":
        assert "eve" not in rig.succeed("user", "list", "--cluster", cluster.folder)
        cluster.ask("user", "confirm")
    cluster.start("n4")
    rig.until(lambda: "eve" in rig.succeed("user", "list", "--cluster", cluster.folder), "the import")
    assert not wait(lambda: call(cluster, "n5", "GET", "jobs", token=eve)[0] == 200, 6), "the revoked token works"


@pytest.mark.known_bug("O403", certain=False)
@pytest.mark.parametrize("flag", [{}])
def test_what_the_store_has_outlasts_a_recovery_without_it(bucket, folders, flag):
    cluster, three = folders(Plain).plan(4), ["n1", "n2", "n3"]
    cluster.create("n1")
    for name in cluster.at:
        cluster.run(name, cluster.at)
    eve = users.add(cluster.ready(), "eve")
    all_serve(cluster, finish(cluster, "n1", "before"))
    rig.until(lambda: any(b'"eve"' in it.read_bytes() for it in cluster.disk("n4").glob("files/*")), "n4's copy")
    cluster.kill("n4")
    rig.until(lambda: cluster.has_voters(three), "three voters")
    time.sleep(2)
    cluster.kill(*three)
    for name in three:
        cluster.run(name, cluster.at, store=STORE)
    after = finish(cluster, "n1", "after")
    users.revoke(cluster, "eve")
    cluster.kill(*three)
    cluster.wipe(*three)

    cluster.run("n4", cluster.at, **flag)
    cluster.recover()
    cluster.kill("n4")
    for name in cluster.at:
        cluster.run(name, cluster.at, store=STORE)
    wait(lambda: confirmed_jobs(cluster, "n4"), 40)
    cluster.recover()
    listed = rig.until(lambda: confirmed_jobs(cluster, "n4"), "the jobs")
    assert (after in listed, call(cluster, "n4", "GET", "jobs", token=eve, seconds=30)[0]) == (True, 401)


@pytest.mark.known_bug("O404", certain=False)
@pytest.mark.parametrize("back", [["n3"]])
def test_a_returning_machine_halts_nothing(up, back):
    cluster = up(5)
    cluster.voters()
    all_serve(cluster, finish(cluster, "n1", "first"))
    cluster.kill("n1", "n2", "n5")
    cluster.recover()
    # A second recovery only takes chance out of it: after one, half of all runs fail.
    cluster.kill("n3", "n4")
    cluster.wipe("n4")
    cluster.start("n3", "n4")
    assert cluster.recover()["recovered"] or wait(lambda: confirmed_jobs(cluster, "n3"), 30)
    cluster.kill("n3", "n4")

    cluster.start("n1", "n2", "n5")
    cluster.recover()
    job = finish(cluster, "n1", "second")
    cluster.start(*back)
    rig.until(lambda: etcd(cluster, "n1").get("identity") == etcd(cluster, "n3").get("identity"), "them to meet")
    assert wait(lambda: job in (confirmed_jobs(cluster, "n3") or ()), 60), etcd(cluster, "n1").get("trouble")


@pytest.mark.known_bug("O406", certain=False)
@pytest.mark.parametrize("flag", [{"store": STORE}])
def test_a_voter_is_lost_in_the_restart_that_adds_a_store(bucket, folders, flag):
    cluster, three = folders(Plain).plan(4), ["n1", "n2", "n3"]
    cluster.create("n1")
    for name in cluster.at:
        cluster.run(name, cluster.at)
    all_serve(cluster, job := finish(cluster.ready(), "n1", "before"))
    cluster.kill(*cluster.at)
    for name in three:
        cluster.run(name, cluster.at, **flag)
    recovery = jobs.run("cluster", "recover", cluster.folder)
    assert recovery.returncode == 0, recovery.stderr
    all_serve(cluster, job, names=three)


@pytest.mark.known_bug("O407", certain=False)
@pytest.mark.parametrize("dies", ["during"])
def test_a_repeated_recovery_suspends_the_tokens(up, dies):
    cluster = up(3)
    eve = users.add(cluster, "eve")
    rig.until(lambda: any(b'"eve"' in it.read_bytes() for it in cluster.disk("n3").glob("files/*")), "n3's copy")
    first = etcd(cluster, "n3")["identity"]
    cluster.kill("n3")
    users.revoke(cluster, "eve")
    cluster.kill("n1", "n2")
    cluster.start("n3")
    if dies == "during":
        cluster.start("n2")
        with subprocess.Popen(jobs.command("cluster", "recover", cluster.folder)) as command:
            rig.until(lambda: etcd(cluster, "n3").get("identity", first) != first, "the new identity")
            cluster.kill("n2")
            command.kill()
    outcome = json.loads(rig.succeed("cluster", "recover", cluster.folder, "--json"))
    status = rig.until(lambda: call(cluster, "n3", "GET", "jobs", token=eve, seconds=30)[0], "an answer")
    assert status != 200, outcome
