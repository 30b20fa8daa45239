"""The number of replicas is the cluster's, whatever one node was told."""
import time

import rig
from vouching import Plain, call, finish


def copies(cluster):
    status, nodes = call(cluster, "n1", "GET", "usage")
    return sum(node["copies"] for node in nodes) if status == 200 else None


def test_a_node_with_another_number_of_replicas_deletes_no_copies_when_it_leads(folders, their_etcd):
    """R6. It is the first to come back after a power cut, so it leads."""
    cluster = folders(Plain).plan(4)
    cluster.create("n1")
    for name in cluster.at:
        cluster.run(name, etcd=",".join(their_etcd.urls))
    job = finish(cluster, "n1", "precious")
    rig.until(lambda: cluster.count_in_logs(f"job {job} is archived"), "the job to be archived")
    wanted = 3 * cluster.status(job)["shards"]
    rig.until(lambda: copies(cluster) == wanted, "three copies")

    cluster.kill(*cluster.pids)
    cluster.commands["n4"].append("--replicas=1")
    cluster.start("n4")
    assert cluster.leader() == "n4"
    cluster.start("n1", "n2", "n3")
    rig.until(lambda: copies(cluster) == wanted, "the others to show their copies")
    time.sleep(12)
    rig.until(lambda: copies(cluster), "an answer")
    assert copies(cluster) >= wanted


def test_a_first_node_with_one_replica_is_outvoted_by_those_that_join(folders):
    """R6. It has led alone, so its number is in etcd when they come."""
    cluster = folders(Plain).plan(3)
    cluster.create("n1")
    cluster.run("n1", replicas=1)
    job = finish(cluster, "n1", "precious")
    for name in ("n2", "n3"):
        cluster.run(name, seeds=["n1"])
    wanted = 3 * cluster.status(job, at="n1")["shards"]
    rig.until(lambda: copies(cluster) == wanted, "three copies")
