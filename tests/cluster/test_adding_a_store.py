"""What a cluster had before it was given a store moves there."""

import shutil

import rig
from test_faults_of_the_store import STORE, keys
from vouching import finish


def await_move(cluster, job):
    rig.until(lambda: cluster.count_in_logs(f"job {job}: its results have moved"), "the move")


def test_an_earlier_result_outlasts_its_disks_and_its_input(bucket, up, tmp_path):
    cluster = up(3)
    (model := tmp_path / "model").mkdir()
    client = cluster.follow(rig.write_frustrated(model, 96, seed=1), "--tile", 16, "--max-rounds", 4, "--shards", 9)
    labels = client.job().labels
    repeatable = finish(cluster, "n1", "repeatable")
    expected = cluster.fetch(repeatable)
    cluster.up("--store", STORE)
    await_move(cluster, client.id())
    await_move(cluster, repeatable)

    cluster.kill(*cluster.pids)
    for folder in model, *(cluster.disk(name) / "files" for name in cluster.pids):
        shutil.rmtree(folder)
    cluster.start(*cluster.pids)
    assert (cluster.fetch(client.id()) == labels).all()
    events = cluster.ask("watch", client.id())
    assert [event for event in events if event["event"] in ("round", "recomputed")] == client.seen("round")

    lost = next(key for key in keys(bucket, "results") if repeatable in key)
    del bucket.objects[lost]
    assert (cluster.fetch(repeatable) == expected).all()
    assert lost in bucket.objects
