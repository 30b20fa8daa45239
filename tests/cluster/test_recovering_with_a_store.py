"""A recovery keeps to the cluster's store."""

import itertools
import subprocess

import pytest

import jobs
import rig
import stores
import users
from bucket import Bucket, error
from test_arbiter import use
from test_faults_of_the_store import STORE, arbiter, await_refusal, by_hand, keys, order_recovery
from test_restoring_their_etcd import LoneEtcd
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


def test_a_cluster_without_any_disk_is_recovered_from_its_store(up, real_s3, monkeypatch):
    cluster = up(3, "--store", use(real_s3, monkeypatch))
    job = finish(cluster, "n1", "precious")
    cluster.kill(*cluster.pids)
    cluster.wipe(*cluster.pids)
    cluster.start(*cluster.pids)
    rig.until(lambda: call(cluster, "n1", "GET", "node")[0] == 200, "n1")
    assert call(cluster, "n1", "POST", "recovery", {}, seconds=rig.HANG_SECONDS)[0] == 200
    all_serve(cluster, job)


def lose_every_disk(cluster):
    cluster.kill(*cluster.pids)
    cluster.wipe(*cluster.pids)
    cluster.start(*cluster.pids)


def test_nodes_without_disks_recover_their_own_cluster_from_a_shared_store_and_no_other(bucket, up):
    cluster = up(1, "--store", STORE)
    tokens = [users.add(cluster, name) for name in ("ada", "eve")]
    users.revoke(cluster, "eve")
    labels = cluster.fetch(job := finish(cluster, "n1", "precious"))
    own = arbiter(bucket)
    neighbour = up(1, "--store", STORE)
    lose_every_disk(cluster)

    hidden = bucket.objects.pop(own)
    assert "has none with this node's credentials" in order_recovery(cluster, "n1")[1]["message"]
    bucket.objects[own] = hidden
    ran = jobs.run("cluster", "recover", cluster.folder)
    assert ran.returncode == 0 and "store has all" in ran.stderr and "is lost" not in ran.stderr
    assert (cluster.fetch(job) == labels).all()
    assert [call(cluster, "n1", "GET", "session", token=token)[0] for token in tokens] == [200, 401]
    finish(neighbour, "n1", "undisturbed")


def test_a_power_cut_that_empties_two_disks_of_three_needs_no_operator(bucket, up):
    cluster = up(3, "--store", STORE)
    job = finish(cluster, "n1", "precious")
    cluster.kill(*cluster.pids)
    cluster.wipe("n1", "n2")
    cluster.start(*cluster.pids)
    all_serve(cluster, job)


def named_chunk(bucket, cluster):
    """Runs jobs until the arbiter names a chunk of its backup."""
    is_named, numbers = lambda key: bytes.fromhex(key[-16:]) in bucket.objects[arbiter(bucket)][0], itertools.count()
    look = lambda: finish(cluster, "n1", str(next(numbers))) and list(filter(is_named, keys(bucket, "backups")))
    return rig.until(look, "the arbiter to name a chunk")[0]


def test_an_automatic_recovery_waits_for_a_damaged_backup(bucket, up):
    cluster = up(4, "--store", STORE)
    job, chunk = finish(cluster, "n1", "precious"), named_chunk(bucket, cluster)
    cluster.kill(*cluster.pids)
    cluster.wipe("n4")
    hidden = bucket.objects.pop(chunk)
    cluster.start(*cluster.pids)
    await_refusal(cluster, "n1", chunk.split("seamline-state/")[1])
    bucket.objects[chunk] = hidden
    all_serve(cluster, job)


@pytest.mark.parametrize("misled", [["n4"], ["n1", "n2", "n3", "n4"]], ids=["one node", "all nodes"])
def test_an_automatic_recovery_binds_the_cluster_to_no_other_store(bucket, folders, tmp_path, monkeypatch, misled):
    cluster = by_hand(folders, 4, store=STORE)
    labels = cluster.fetch(job := finish(cluster, "n1", "precious"))
    cluster.kill(*cluster.pids)
    cluster.wipe("n4")
    # The others fail their probes, so that only a misled node could lead.
    bucket.meddle = lambda request: request.key.endswith("/id") and error(403, "AccessDenied")
    cluster.start(*(name for name in cluster.at if name not in misled))
    with stores.serving(other := Bucket(tmp_path)), monkeypatch.context() as patch:
        patch.setenv("AWS_ENDPOINT_URL", other.url)
        cluster.start(*misled)
        if len(misled) == 1:
            await_refusal(cluster, "n4", "no longer has the objects of this cluster")
        else:
            rig.until(lambda: cluster.count_in_logs("finds no arbiter"), "the nodes to refuse")
        assert not any(other.objects[key][0] for key in keys(other, "arbiters"))
        cluster.kill(*misled)
    bucket.meddle = lambda request: None
    cluster.start(*misled)
    all_serve(cluster, job)
    assert (cluster.fetch(job) == labels).all()


def test_a_stray_flag_on_the_first_node_that_is_back_gives_the_cluster_no_store(bucket, folders, tmp_path):
    etcd, cluster = LoneEtcd(tmp_path), folders(Plain).plan(3)
    with etcd.running():
        for name in cluster.at:
            cluster.run(name, etcd=etcd.urls[0])
        cluster.create("n1")
        all_serve(cluster, job := finish(cluster, "n1", "precious"))
        cluster.kill(*cluster.pids)
        cluster.run("n1", etcd=etcd.urls[0], store=STORE)
        await_refusal(cluster, "n1", "too few of them answer")
        cluster.start("n2", "n3")
        all_serve(cluster, job, names=["n2", "n3"])


def test_a_withdrawal_that_was_never_confirmed_does_not_undo_a_later_share(bucket, up):
    cluster = up(3, "--store", STORE)
    token, job = users.add(cluster, "ada"), finish(cluster, "n1", "shared")
    rig.until(lambda: keys(bucket, "results") and not keys(bucket, "logs"), "the job's last change")
    cluster.ask("share", job, "ada")
    refused = []
    is_attestation = lambda request: request.command == "PUT" and "/arbiters/" in request.key
    bucket.meddle = lambda request: is_attestation(request) and (refused.append(1) or error(403, "AccessDenied"))
    with subprocess.Popen(jobs.command("unshare", job, "ada", "--cluster", cluster.folder)) as unshare:
        rig.until(lambda: refused, "etcd to commit the withdrawal")
        unshare.kill()
    cluster.kill(*cluster.pids)
    old_logs = [log for name in ("n1", "n2") for log in cluster.disk(name).glob("etcd/*/data")]
    bucket.meddle = lambda request: None
    cluster.wipe("n3")
    cluster.start("n3")
    assert cluster.recover()["recovered"]
    cluster.ask("share", job, "ada")
    cluster.start("n1", "n2")
    rig.until(lambda: not any(log.exists() for log in old_logs), "the import")
    assert rig.until(lambda: call(cluster, "n3", "GET", f"jobs/{job}", token=token)[0], "an answer") == 200
