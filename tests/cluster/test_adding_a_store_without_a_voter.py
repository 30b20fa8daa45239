"""A recovery must not wait for the backup of a store that the cluster has never had."""

import jobs
from test_faults_of_the_store import STORE
from vouching import Plain, all_serve, finish


def test_a_voter_is_lost_in_the_restart_that_adds_a_store(bucket, folders):
    cluster, three = folders(Plain).plan(4), ["n1", "n2", "n3"]
    cluster.create("n1")
    for name in cluster.at:
        cluster.run(name, cluster.at)
    all_serve(cluster, job := finish(cluster.ready(), "n1", "before"))
    cluster.kill(*cluster.at)
    for name in three:
        cluster.run(name, cluster.at, store=STORE)
    recovery = jobs.run("cluster", "recover", cluster.folder)
    assert recovery.returncode == 0, recovery.stderr
    all_serve(cluster, job, names=three)
