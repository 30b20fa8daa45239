"""With a store, no old disk and no recovery makes a cluster confirm two histories."""

import pytest

import jobs
import rig
import stores
import users
from vouching import TEMPTATION_SECONDS, all_serve, call, denial, finish, identities, put_back, submit, wait


def use(bucket, monkeypatch):
    for name, value in bucket.env().items():
        monkeypatch.setenv(name, value)
    return f"{bucket.url}/cluster"


@pytest.fixture
def store(real_s3, monkeypatch):
    return use(real_s3, monkeypatch)


def await_refusal(cluster, name, words):
    ask = lambda: str(call(cluster, name, "POST", "jobs", {"key": "refused", "model": "mosaic:16x16"})[1])  # noqa: E731
    rig.until(lambda: words in ask(), f"{name} to say: {words}")


def test_a_majority_on_old_disks_is_halted_though_no_node_knows_better(up, store, tmp_path):
    cluster = up(3, "--store", store)
    before = finish(cluster, "n1", "before")
    with cluster.held():
        for name in ("n1", "n2"):
            cluster.copy_disk(name, tmp_path / name)
        cluster.kill("n3")
    job = rig.until(lambda: submit(cluster, "n1", "precious"), "two voters to confirm a job")["job"]
    cluster.kill("n1", "n2")
    for name in ("n1", "n2"):
        put_back(cluster, name, tmp_path / name)
    cluster.start(*cluster.pids)
    assert not denial(cluster, cluster.pids, job, 2 * TEMPTATION_SECONDS)
    await_refusal(cluster, "n1", "etcd has gone backwards: the store has seen it commit")

    assert cluster.recover()["recovered"]
    all_serve(cluster, before, job)


def test_a_quorum_that_is_cut_off_confirms_nothing_once_the_others_are_recovered(relayed, store):
    cluster = relayed("abcdef", store=store)
    before = finish(cluster, "n1", "before")
    quorum = cluster.voters()[:3]
    others = [name for name in cluster.pids if name not in quorum]
    cluster.partition(*quorum)
    apart = rig.until(lambda: submit(cluster, quorum[0], "apart"), "the quorum to go on")["job"]

    assert cluster.recover(at=others[0])["recovered"]
    job = rig.until(lambda: submit(cluster, others[0], "one key", "mosaic:16x16"), "a job")["job"]
    assert not wait(lambda: submit(cluster, quorum[0], "one key", "mosaic:32x32"), TEMPTATION_SECONDS)
    await_refusal(cluster, quorum[0], "has been recovered elsewhere")

    cluster.heal()
    all_serve(cluster, before, apart, job)
    assert len(identities(cluster)) == 1


def test_a_recovered_side_starts_with_all_that_the_other_has_confirmed(relayed, store):
    cluster = relayed("abcdef", store=store)
    token = users.add(cluster, "ada")
    quorum = cluster.voters()[:3]
    other = next(name for name in cluster.pids if name not in quorum)
    cluster.partition(*quorum)
    apart = finish(cluster, quorum[0], "apart")
    rig.until(lambda: call(cluster, quorum[0], "DELETE", "users/ada")[0] == 200, "the revocation")

    assert cluster.recover(at=other)["recovered"]
    code, status = call(cluster, other, "GET", f"jobs/{apart}")
    assert code == 200 and status["state"] == "done"
    assert call(cluster, other, "GET", "session", token=token)[0] == 401
    later = rig.until(lambda: submit(cluster, other, "later"), "a job")["job"]
    assert not denial(cluster, quorum, later, 1)


def test_a_cluster_gets_a_store_when_all_its_nodes_start_with_one_and_then_keeps_it(up, store):
    cluster = up(3)
    before = finish(cluster, "n1", "before")
    labels = cluster.fetch(before)
    cluster.up("--store", store)
    all_serve(cluster, before, finish(cluster, "n1", "after"))
    assert (cluster.fetch(before) == labels).all()

    ran = jobs.run("cluster", "up", cluster.folder, "--store", f"{store}-other")
    assert ran.returncode == 2 and f"saved work is in {store};" in ran.stderr


def test_a_node_without_the_clusters_store_takes_no_part(relayed, store):
    cluster = relayed("abc", store=store)
    cluster.kill("n3")
    cluster.commands["n3"].remove(f"--store={store}")
    cluster.start("n3")
    await_refusal(cluster, "n3", f"start this node with --store {store}")


def test_a_store_that_ignores_conditions_is_refused(folders, monkeypatch):
    with stores.s3("careless", heeds_conditions=False) as bucket:
        ran = jobs.run("cluster", "up", folders().folder, "--nodes", 1, "--store", use(bucket, monkeypatch))
    assert ran.returncode != 0 and "ignores" in ran.stderr
