"""A recovery keeps to the cluster's store."""

import pytest

import rig
from test_arbiter import use
from vouching import Plain, all_serve, call, finish


def test_no_survivor_gives_up_the_store_for_want_of_its_flag(folders, real_s3, monkeypatch):
    store, cluster = use(real_s3, monkeypatch), folders(Plain).plan(3)
    for name in cluster.at:
        cluster.run(name, seeds=cluster.at, store=store)
    cluster.create("n1")
    finish(cluster.ready(), "n3", "before")
    cluster.kill("n3")
    job = finish(cluster, "n1", "precious")
    cluster.kill("n1", "n2")
    cluster.run("n3", seeds=cluster.at)
    rig.until(lambda: call(cluster, "n3", "GET", "node")[0] == 200, "n3")
    status, body = call(cluster, "n3", "POST", "recovery", {}, seconds=rig.HANG_SECONDS)
    assert status != 200 and f"--store {store}" in body["message"]
    cluster.kill("n3")
    cluster.run("n3", seeds=cluster.at, store=store)
    assert cluster.recover()["recovered"]
    all_serve(cluster, job, names=["n3"])


@pytest.mark.known_bug("K5")
def test_a_cluster_without_any_disk_is_recovered_from_its_store(up, real_s3, monkeypatch):
    cluster = up(3, "--store", use(real_s3, monkeypatch))
    job = finish(cluster, "n1", "precious")
    cluster.kill(*cluster.pids)
    cluster.wipe(*cluster.pids)
    cluster.start(*cluster.pids)
    rig.until(lambda: call(cluster, "n1", "GET", "node")[0] == 200, "n1")
    assert call(cluster, "n1", "POST", "recovery", {}, seconds=rig.HANG_SECONDS)[0] == 200
    all_serve(cluster, job)
