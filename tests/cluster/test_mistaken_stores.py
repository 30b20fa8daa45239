"""A recovery in which some node has been given the wrong `--store`."""

import corpus
import rig
import stores
import users
from test_faults_of_the_store import STORE, await_refusal, by_hand, keys, order_recovery, restart
from test_users_after_a_recovery import session
from vouching import all_serve, confirmed_jobs, finish, wait


def test_a_recovery_without_disks_takes_no_cluster_whose_owner_is_unknown(folders, tmp_path, monkeypatch):
    corpus.unpack("0.5.0-early", "store", tmp_path)
    with stores.s3(corpus.BUCKET) as bucket:
        bucket.upload(tmp_path / "store/bucket")
        for name, value in bucket.env().items():
            monkeypatch.setenv(name, value)
        cluster = by_hand(folders, 1, replicas=1)
        cluster.kill("n1")
        cluster.wipe("n1")
        cluster.run("n1", cluster.at, store=f"{bucket.url}/cluster", replicas=1)
        status, body = order_recovery(cluster, "n1")
        cluster.kill("n1")
    assert status != 200 and "none with this node's credentials" in body["message"]


def test_a_stray_flag_on_a_replaced_machine_holds_up_no_automatic_recovery(bucket, folders):
    cluster = by_hand(folders, 4)
    rig.until(lambda: cluster.has_voters(cluster.at), "four voters")
    all_serve(cluster, job := finish(cluster, "n1", "precious"))
    cluster.kill(*cluster.pids)
    cluster.wipe("n4")
    cluster.start("n1", "n2", "n3")
    cluster.run("n4", cluster.at, store=STORE)
    rig.until(lambda: cluster.count_in_logs("recovering the cluster"), "the recovery")
    assert wait(lambda: job in (confirmed_jobs(cluster, "n2") or ()), 25)


def test_a_stray_flag_on_a_survivor_is_named_and_binds_the_cluster_to_no_store(bucket, folders):
    cluster = by_hand(folders, 3)
    rig.until(lambda: cluster.has_voters(cluster.at), "three voters")
    all_serve(cluster, job := finish(cluster, "n1", "precious"))
    cluster.kill(*cluster.pids)
    cluster.run("n1", cluster.at, store=STORE)
    status, body = order_recovery(cluster, "n1")
    assert status != 200 and "start this node without that flag" in body["message"]
    cluster.start("n2")
    status, body = order_recovery(cluster, "n2")
    assert status != 200 and f"{cluster.at['n1']} has another store" in body["message"]
    restart(cluster)
    all_serve(cluster, job)


def test_what_the_store_has_outlasts_a_recovery_on_a_machine_that_never_knew_of_it(bucket, folders):
    cluster, three = by_hand(folders, 4), ["n1", "n2", "n3"]
    eve = users.add(cluster, "eve")
    all_serve(cluster, before := finish(cluster, "n1", "before"))
    rig.until(lambda: cluster.has_voters(cluster.at), "four voters")
    cluster.kill("n4")
    rig.until(lambda: cluster.has_voters(three), "three voters")
    finish(cluster, "n1", "after the removal")
    cluster.kill(*three)
    for name in three:
        cluster.run(name, cluster.at, store=STORE)
    stored = finish(cluster, "n1", "stored")
    users.revoke(cluster, "eve")
    cluster.kill(*three)
    cluster.wipe(*three)

    cluster.start("n4")
    assert cluster.recover()["recovered"]
    bob = users.add(cluster, "bob")
    restart(cluster, store=STORE)
    await_refusal(cluster, "n4", "the store has a backup that the last recovery went on without")
    rig.succeed("cluster", "recover", cluster.folder)
    cluster.ask("user", "confirm")
    all_serve(cluster, before, stored)
    rig.until(lambda: [session(cluster, "n4", token) for token in (bob, eve)] == [200, 401], "the users of both")


def test_a_voter_may_be_lost_in_the_restart_that_adds_a_store(bucket, folders):
    cluster, three = by_hand(folders, 4), ["n1", "n2", "n3"]
    rig.until(lambda: cluster.has_voters(cluster.at), "four voters")
    all_serve(cluster, job := finish(cluster, "n1", "before"))
    rig.until((cluster.disk("n1") / "etcd/nodes").exists, "n1 to note the others")
    cluster.kill(*cluster.pids)
    for name in three:
        cluster.run(name, cluster.at, store=STORE)
    assert cluster.recover()["recovered"]
    all_serve(cluster, job, names=three)
    rig.until(lambda: len(keys(bucket, "arbiters")) > 1, "the cluster's arbiter beside the trial one")
