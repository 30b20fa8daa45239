"""Clusters with different credentials on one etcd of the user's own."""
import shutil

import rig
from test_damage_in_their_etcd import PREFIX, ask, values
from vouching import *

REFUSAL = "a cluster with other credentials"


def one_node(folders, their_etcd):
    """A new cluster that has been ordered and started. It has a second address to spare."""
    cluster = folders(Plain).plan(2)
    cluster.create("n1")
    run(cluster, "n1", their_etcd)
    return cluster


def run(cluster, name, their_etcd, **options):
    cluster.run(name, etcd=",".join(their_etcd.urls), replicas=1, **options)


def is_refused(cluster, name):
    """Waits until a node either tells a client of the other credentials, or takes an identity."""
    says_so = lambda: REFUSAL in str(call(cluster, name, "GET", "jobs", seconds=20))
    rig.until(lambda: etcd(cluster, name).get("identity") or says_so(), f"{name} to look at etcd")
    return not (cluster.disk(name) / "identity").exists()


def recover_until(cluster, words):
    """Asks for a recovery until the answer has these words. No other answer may grant it."""

    def ask_once():
        status, body = call(cluster, "n1", "POST", "recovery", {"nodes": []}, seconds=90)
        assert words in str(body) or status != 200, body
        return words in str(body)

    rig.until(ask_once, f"a recovery to say {words}")


def replace_credentials(cluster):
    shutil.rmtree(cluster.credentials)
    rig.succeed("credentials", cluster.credentials)


def test_a_cluster_with_other_credentials_leaves_the_first_alone(their_etcd, folders):
    """A95."""
    first = one_node(folders, their_etcd)
    job = finish(first, "n1", "precious")
    first.kill("n1")

    second = one_node(folders, their_etcd)
    run(second, "n2", their_etcd)
    assert is_refused(second, "n1") and is_refused(second, "n2")
    rig.until(lambda: second.count_in_logs("not created yet: your etcd has " + REFUSAL), "the order to be refused")
    recover_until(second, "--cluster-id")

    second.kill("n1", "n2")
    run(second, "n1", their_etcd, **{"cluster-id": "second"})
    finish(second, "n1", "other")
    first.start("n1")
    assert rig.until(lambda: confirmed_jobs(first, "n1"), "the first cluster to serve") == {job}


def test_a_recovery_does_not_take_the_keys_that_another_cluster_has_got_meanwhile(their_etcd, folders):
    """A95."""
    first = one_node(folders, their_etcd)
    job = finish(first, "n1", "precious")
    first.kill("n1")
    ask(their_etcd, "deleterange", key=PREFIX, range_end=PREFIX + b"\xff")
    finish(one_node(folders, their_etcd), "n1", "other")

    first.start("n1")
    recover_until(first, REFUSAL)
    first.kill("n1")
    run(first, "n1", their_etcd, **{"cluster-id": "first"})
    recover_until(first, "'recovered'")
    all_serve(first, job)


def test_new_credentials_are_taken_from_a_node_with_a_disk_or_on_the_operators_word(their_etcd, folders):
    """A95."""
    cluster = one_node(folders, their_etcd)
    job = finish(cluster, "n1", "precious")
    cluster.kill("n1")
    replace_credentials(cluster)
    cluster.create("n2")
    run(cluster, "n2", their_etcd)
    assert is_refused(cluster, "n2")
    cluster.start("n1")
    all_serve(cluster, job)
    rig.until(lambda: cluster.count_in_logs("has joined it, and creates no other"), "the order to be answered")

    cluster.kill("n1", "n2")
    cluster.wipe("n1", "n2")
    replace_credentials(cluster)
    cluster.start("n1")
    assert is_refused(cluster, "n1")
    ask(their_etcd, "deleterange", key=PREFIX + b"leader-credentials")
    rig.until(lambda: PREFIX + b"leader-credentials" in values(their_etcd), "the node to take the lead")
