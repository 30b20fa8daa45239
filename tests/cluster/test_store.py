"""With a store, records and results are saved there, and no machine has the only copy of anything."""

import shutil

import pytest

import rig


def use(bucket, monkeypatch):
    for name, value in bucket.env().items():
        monkeypatch.setenv(name, value)
    return f"{bucket.url}/cluster"


def objects(bucket, folder):
    return [key for key in bucket.keys() if f"/seamline-state/{folder}/" in key]


def workers_of(cluster):
    return [name for name, node in cluster.nodes().items() if node["role"] == "worker"]


@pytest.mark.parametrize("has_store", [True, False])
def test_a_job_outlasts_all_its_workers_and_its_leader_and_loses_no_saved_round(
    up, long_work, request, monkeypatch, has_store
):
    options = ("--store", use(request.getfixturevalue("real_s3"), monkeypatch)) if has_store else ()
    cluster = up(3, "--workers", 3, *options)
    workers, client = workers_of(cluster), cluster.follow(*long_work.arguments)
    for lost in (workers, [*workers, cluster.leader()]):
        client.advance(10)
        cluster.kill(*lost)
        cluster.wipe(*workers)
        cluster.start(*lost)
    cluster.finish(client, long_work.expected)
    assert not client.seen("recomputed")
    assert not cluster.count_in_logs("every copy of")


def test_a_job_ends_while_one_of_three_core_nodes_stays_away(up, work, real_s3, monkeypatch):
    cluster = up(3, "--workers", 1, "--store", use(real_s3, monkeypatch))
    client = cluster.follow(*work.arguments)
    client.advance(10)
    cluster.kill(cluster.leader())
    cluster.finish(client, work.expected)


def test_a_result_is_in_the_store_alone_until_it_is_forgotten(up, work, real_s3, monkeypatch):
    cluster = up(3, "--workers", 1, "--store", use(real_s3, monkeypatch))
    client = cluster.follow(*work.arguments)
    assert client.job().answer == work.expected.answer
    assert objects(real_s3, "logs")
    rig.until(lambda: not objects(real_s3, "logs"), "the logs to give way to the results")
    assert len(objects(real_s3, "results")) == cluster.status(client.id())["shards"]

    cluster.kill(*cluster.pids)
    for name in cluster.pids:
        shutil.rmtree(cluster.disk(name) / "files")
    cluster.start(*cluster.pids)
    assert cluster.fetch(client.id()).tobytes() == work.expected.labels.tobytes()
    events = cluster.ask("watch", client.id())
    assert [event for event in events if event["event"] in ("round", "recomputed")] == client.seen("round")

    cluster.ask("forget", client.id())
    rig.until(lambda: not objects(real_s3, "results"), "the results to be deleted")
