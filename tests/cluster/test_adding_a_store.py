"""What a cluster had before it was given a store moves there."""

import shutil

import pytest

import rig
from bucket import error
from test_faults_of_the_store import STORE, keys
from vouching import finish


def await_move(cluster, job):
    cluster.await_decision(job, f"job {job}: its results have moved")


@pytest.mark.parametrize("is_recorded", [True, False], ids=["after the move", "before the move is recorded"])
def test_an_earlier_result_outlasts_its_disks_and_its_input(bucket, up, tmp_path, is_recorded):
    def hide_the_copy(request):
        if repeatable in request.query.get("prefix", "") and copies():
            return error(503, "SlowDown")

    copies = lambda: [key for key in keys(bucket, "results") if repeatable in key]
    cluster = up(3)
    (model := tmp_path / "model").mkdir()
    client = cluster.follow(rig.write_frustrated(model, 96, seed=1), "--tile", 16, "--max-rounds", 4, "--shards", 9)
    labels = client.job().labels
    repeatable = finish(cluster, "n1", "repeatable")
    expected = cluster.fetch(repeatable)
    if not is_recorded:
        bucket.meddle = hide_the_copy
    cluster.up("--store", STORE)
    await_move(cluster, client.id())
    await_move(cluster, repeatable) if is_recorded else rig.until(copies, "the copy")

    cluster.kill(*cluster.pids)
    for folder in model, *(cluster.disk(name) / "files" for name in cluster.pids):
        shutil.rmtree(folder)
    cluster.start(*cluster.pids)
    assert (cluster.fetch(client.id()) == labels).all()
    events = cluster.ask("watch", client.id())
    assert [event for event in events if event["event"] in ("round", "recomputed")] == client.seen("round")

    del bucket.objects[lost := copies()[0]]
    bucket.meddle = lambda request: None
    assert (cluster.fetch(repeatable) == expected).all()
    # Until its move is recorded, a result is made again on the disks, and served from them before it moves once more.
    rig.until(lambda: lost in bucket.objects, "the result to be in the store again")
