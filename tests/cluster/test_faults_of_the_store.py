"""A store that is damaged, slow, away or the wrong one costs a cluster nothing that it has confirmed."""

import itertools

import pytest

import jobs
import rig
import stores
import users
from bucket import Bucket, error
from vouching import Plain, all_serve, call, finish, put_back, wait

STORE = "s3://bucket/cluster"
ID = "cluster/seamline-state/id"


def keys(bucket, folder):
    with bucket.lock:
        return sorted(key for key in bucket.objects if f"seamline-state/{folder}/" in key)


def arbiter(bucket):
    [key] = [key for key in keys(bucket, "arbiters") if bucket.objects[key][0]]
    return key


def await_refusal(cluster, name, words):
    ask = lambda: str(call(cluster, name, "POST", "jobs", {"key": "refused", "model": "mosaic:16x16"})[1])
    rig.until(lambda: words in ask(), f"{name} to say: {words}")


def order_recovery(cluster, name):
    """Unlike the command, it does not go on asking for a minute after a refusal."""
    rig.until(lambda: call(cluster, name, "GET", "node")[0] == 200, name)
    return call(cluster, name, "POST", "recovery", {"nodes": []}, seconds=120)


def restart(cluster, **options):
    cluster.kill(*cluster.pids)
    for name in cluster.at:
        cluster.run(name, cluster.at, **options)


def by_hand(folders, count, **options):
    restart(cluster := folders(Plain).plan(count), **options)
    cluster.create("n1")
    return cluster.ready()


def upload(folder):
    (folder / "model").mkdir()
    return rig.write_frustrated(folder / "model", 64, seed=1), "--tile", 32, "--max-rounds", 3, "--upload"


def has_every_upload(bucket, cluster):
    on_disks = {path.name.removeprefix("blob-") for path in cluster.folder.glob("n*/files/blob-*")}
    return on_disks and on_disks == {key.rsplit("/", 1)[1] for key in keys(bucket, "uploads")}


def test_no_recovery_begins_from_a_garbled_arbiter(bucket, up):
    cluster = up(3, "--store", STORE)
    finish(cluster, "n3", "first")
    key = arbiter(bucket)
    cluster.kill(*cluster.pids)
    bucket.meddle = lambda request: request.command == "PUT" and request.key == key and error(403, "AccessDenied")
    body = bytearray(bucket.objects[key][0])
    body[body.index(b"watermark") + 17] ^= 1
    bucket.put(key, body)
    cluster.start("n3")
    status, answer = order_recovery(cluster, "n3")
    assert status != 200 and "is damaged" in answer["message"]


@pytest.mark.parametrize("damage", ["garbled chunk", "lost chunk", "lost arbiter"])
def test_a_recovery_passes_over_a_damaged_backup_only_when_told_to(bucket, up, damage):
    cluster = up(3, "--store", STORE)
    token = users.add(cluster, "ada")
    all_serve(cluster, finish(cluster, "n3", "first"))
    cluster.kill("n3")
    users.revoke(cluster, "ada")
    numbers = itertools.count()
    rig.until(lambda: finish(cluster, "n1", str(next(numbers))) and keys(bucket, "backups"), "a chunk")
    is_named = lambda key: bytes.fromhex(key[-16:]) in bucket.objects[arbiter(bucket)][0]
    named = lambda: finish(cluster, "n1", str(next(numbers))) and list(filter(is_named, keys(bucket, "backups")))
    key = rig.until(named, "the arbiter to name a chunk")[0]
    cluster.kill("n1", "n2")
    cluster.start("n3")
    body, _ = bucket.objects.pop(arbiter(bucket) if damage == "lost arbiter" else key)
    if damage == "garbled chunk":
        bucket.put(key, body[:-1] + bytes([body[-1] ^ 1]))

    assert order_recovery(cluster, "n3")[0] == 200
    words = "finds no arbiter" if damage == "lost arbiter" else key.split("seamline-state/")[1]
    rig.until(lambda: words in str(call(cluster, "n3", "GET", "recovery")), "the recovery to name the damage")
    assert call(cluster, "n3", "GET", "session", token=token)[0] != 200
    ran = jobs.run("cluster", "recover", cluster.folder, "--skip-unreadable")
    assert ran.returncode == 0, ran.stderr


def test_a_submission_is_confirmed_only_once_its_upload_is_in_the_store(bucket, up, endless):
    cluster, puts = up(3, "--store", STORE), itertools.count()
    is_early = lambda request: request.command == "PUT" and "/uploads/" in request.key and next(puts) < 6
    bucket.meddle = lambda request: is_early(request) and error(403, "AccessDenied")
    cluster.ask("label", *endless, "--upload", "--detach")
    assert has_every_upload(bucket, cluster)


def test_an_earlier_jobs_upload_reaches_a_store_that_is_added(bucket, up, tmp_path):
    cluster = up(1)
    cluster.follow(*upload(tmp_path)).job()
    rig.until(lambda: cluster.count_in_logs("is archived"), "the archive")
    finish(cluster, "n1", "later")
    cluster.up("--store", STORE)
    rig.until(lambda: has_every_upload(bucket, cluster), "the copies")


def test_a_lost_id_is_put_back(bucket, up):
    cluster = up(1, "--store", STORE)
    labels = cluster.fetch(job := finish(cluster, "n1", "precious"))
    cluster.kill("n1")
    lost = bucket.objects.pop(ID)
    cluster.start("n1")
    assert rig.until(lambda: bucket.objects.get(ID), "an id") == lost
    assert (cluster.fetch(job) == labels).all()


def test_a_node_that_finds_another_store_leads_only_once_that_has_the_clusters_id(
    bucket, folders, tmp_path, monkeypatch
):
    cluster = by_hand(folders, 1, store=STORE, replicas=1)
    labels = cluster.fetch(job := finish(cluster, "n1", "precious"))
    own = bucket.objects[ID][0]
    with stores.serving(other := Bucket(tmp_path)):
        monkeypatch.setenv("AWS_ENDPOINT_URL", other.url)
        restart(cluster, store=STORE, replicas=1)
        await_refusal(cluster, "n1", f"write {own.decode()} into")
        assert not any(other.objects[key][0] for key in keys(other, "arbiters"))

        other.put(ID, own + b"\n")
        all_serve(cluster, job)
        assert (cluster.fetch(job) == labels).all()


def test_a_store_that_never_worked_can_be_corrected(bucket, folders):
    cluster = by_hand(folders, 1, replicas=1)
    job = finish(cluster, "n1", "before")
    bucket.meddle = lambda request: "typo" in request.path and error(404, "NoSuchBucket")
    terms = cluster.count_in_logs("this node leads")
    restart(cluster, store="s3://bucket/typo", replicas=1)
    await_refusal(cluster, "n1", "s3://bucket/typo")
    assert not wait(lambda: cluster.count_in_logs("this node leads") > terms, 3)
    restart(cluster, store=STORE, replicas=1)
    all_serve(cluster, job)


def test_cluster_up_takes_another_store_after_one_was_refused(up, monkeypatch):
    cluster = up(1)
    for name, is_fit in [("careless", False), ("careful", True)]:
        with stores.s3(name, heeds_conditions=is_fit) as store:
            for variable, value in store.env().items():
                monkeypatch.setenv(variable, value)
            ran = jobs.run("cluster", "up", cluster.folder, "--store", f"{store.url}/cluster")
            assert (ran.returncode == 0) == is_fit, ran.stderr


def test_no_node_shows_the_jobs_of_old_disks(bucket, up, tmp_path):
    cluster = up(3, "--store", STORE)
    all_serve(cluster, forgotten := finish(cluster, "n1", "forgotten"))
    with cluster.held():
        for name in cluster.pids:
            cluster.copy_disk(name, tmp_path / name)
    cluster.ask("forget", forgotten)
    cluster.kill(*cluster.pids)
    for name in cluster.pids:
        put_back(cluster, name, tmp_path / name)
    cluster.start(*cluster.pids)
    await_refusal(cluster, "n1", "etcd has gone backwards")
    assert not wait(lambda: any(call(cluster, name, "GET", "jobs")[0] == 200 for name in cluster.pids), 3)


def test_every_node_names_the_store_while_no_leader_can_write_there(bucket, up, endless):
    cluster = up(1, "--workers", 1, "--store", STORE)
    job = cluster.ask("label", *endless, "--detach")[-1]["job"]
    all_serve(cluster, job)
    bucket.meddle = lambda request: "/arbiters/" in request.key and error(403, "AccessDenied")
    names_it = lambda name: STORE in ((call(cluster, name, "GET", f"jobs/{job}")[1] or {}).get("reason") or "")
    rig.until(lambda: all(map(names_it, cluster.pids)), "every node to name the store")


def test_an_earlier_jobs_result_reaches_a_store_that_is_added(bucket, up):
    cluster = up(1)
    job = finish(cluster, "n1", "before")
    cluster.up("--store", STORE)
    all_serve(cluster, job)
    assert wait(lambda: keys(bucket, "results"), 5)


def test_forgetting_frees_a_full_store(bucket, up):
    cluster = up(1, "--store", STORE)
    job = finish(cluster, "n1", "old")
    rig.until(lambda: keys(bucket, "results"), "the archive")
    size = lambda: sum(len(body) for body, _ in list(bucket.objects.values()))
    rig.until(lambda: not keys(bucket, "logs"), "the logs to go")
    quota = size()
    bucket.meddle = lambda request: request.command == "PUT" and size() >= quota and error(507, "StorageFull")
    call(cluster, "n1", "DELETE", f"jobs/{job}")
    assert wait(lambda: not keys(bucket, "results"), 6)
