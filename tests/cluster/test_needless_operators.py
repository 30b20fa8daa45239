"""Faults after which the nodes have all that they need to go on by themselves."""

import pytest

import rig
from test_cold_start import archived_job, cut_the_power_between_commits, etcd_that_n3_waits_for
from test_faults_of_the_store import STORE
from vouching import all_serve, call, confirmed_jobs, etcd, finish, wait

VOTERS = ["n1", "n2", "n3"]


@pytest.mark.known_bug("X224", certain=False)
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


@pytest.mark.known_bug("X225", certain=False)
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
