"""A store that is full, slow, forgetful or unfit costs a cluster only time, or is refused at once."""

import time

import pytest

import jobs
import rig
import users
from bucket import error
from test_faults_of_the_store import STORE, await_refusal, keys
from test_recovering_with_a_store import lose_every_disk, named_chunk
from vouching import Plain, all_serve, finish


def fill(bucket, room):
    """Gives the bucket a quota that leaves so many bytes."""
    size = lambda: sum(len(body) for body, _ in list(bucket.objects.values()))
    rig.until(lambda: len(keys(bucket, "reserve")) >= 8, "the reserve")
    quota = size() + room
    is_too_much = lambda request: request.command == "PUT" and size() + len(request.body) > quota
    bucket.meddle = lambda request: is_too_much(request) and error(507, "StorageFull")


def test_a_full_store_pauses_jobs_and_all_else_works_even_after_a_restart(bucket, up, endless):
    cluster = up(3, "--store", STORE)
    users.add(cluster, "eve")
    labels = cluster.fetch(kept := finish(cluster, "n1", "kept"))
    client = cluster.follow(*endless)
    client.advance(2)
    fill(bucket, 0)
    rig.until(lambda: "full" in str(client.seen("paused")), "the job to say why it pauses")
    cluster.kill(*cluster.pids)
    cluster.start(*cluster.pids)
    assert (cluster.fetch(kept) == labels).all()
    users.revoke(cluster, "eve")
    cluster.ask("cancel", client.id())
    cluster.ask("forget", client.id())
    finish(cluster, "n1", "later")


def test_a_leader_replaces_a_backup_that_has_lost_a_chunk(bucket, up):
    cluster = up(1, "--store", STORE)
    job = finish(cluster, "n1", "precious")
    del bucket.objects[named_chunk(bucket, cluster)]
    rig.until(lambda: cluster.count_in_logs("so a new backup is made"), "the leader to notice")
    later = finish(cluster, "n1", "later")
    lose_every_disk(cluster)
    assert cluster.recover()["recovered"]
    all_serve(cluster, job, later)


def test_a_store_that_takes_longer_than_a_failure_timeout_still_serves(bucket, up):
    cluster = up(1, "--store", STORE)
    bucket.meddle = lambda request: time.sleep(4.5)
    arguments = "mosaic:32x32", "--max-rounds", 1
    assert cluster.follow(*arguments).job().answer == jobs.label(*arguments).answer


def deny_listings(request):
    return "list-type" in request.query and error(403, "AccessDenied")


@pytest.mark.parametrize(
    "meddle, cause", [(lambda request: error(404, "NoSuchBucket"), "NoSuchBucket"), (deny_listings, "AccessDenied")]
)
def test_cluster_up_refuses_a_store_that_cannot_be_used(bucket, tmp_path, meddle, cause):
    bucket.meddle = meddle
    ran = jobs.run("cluster", "up", tmp_path / "cluster", "--nodes", 1, "--store", STORE)
    assert ran.returncode == 2 and cause in ran.stderr


def test_a_node_whose_keys_may_not_list_takes_no_job(bucket, folders):
    cluster, bucket.meddle = folders(Plain).plan(1), deny_listings
    cluster.run("n1", cluster.at, store=STORE, replicas=1)
    cluster.create("n1")
    await_refusal(cluster, "n1", "AccessDenied")


@pytest.mark.parametrize("lost", ["results", "packs"])
def test_a_fetch_of_an_earlier_round_gets_an_answer_after_the_store_has_lost_its_objects(bucket, up, work, lost):
    cluster = up(1, "--store", STORE)
    is_held = lambda request: lost == "packs" and request.command == "PUT" and "/results/" in request.key
    bucket.meddle = lambda request: is_held(request) and error(403, "AccessDenied")
    client = cluster.follow(*work.arguments[:5], "--max-rounds", 20)
    labels = client.job().labels
    rig.until(lambda: lost == "packs" or not keys(bucket, "logs"), "the archive")
    cluster.kill("n1")
    for key in [key for key in list(bucket.objects) if f"/{lost}/" in key]:
        del bucket.objects[key]
    bucket.meddle = lambda request: None
    cluster.start("n1")
    all_serve(cluster, client.id())
    ask = lambda: cluster.call(cluster.addresses()[0], "POST", f"jobs/{client.id()}/rounds/1/tiles", [0])[0].status
    assert rig.until(lambda: (status := ask()) != 503 and status, "an answer") in (200, 410)
    assert (cluster.fetch(client.id()) == labels).all()
