"""A recovery in which some node has been given the wrong `--store`."""

import pytest

import corpus
import rig
import stores
from test_faults_of_the_store import STORE, by_hand, order_recovery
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


@pytest.mark.known_bug("X222", certain=False)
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
