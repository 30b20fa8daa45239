"""A recovery keeps to the cluster's store."""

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
