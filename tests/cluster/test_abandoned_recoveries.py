"""A machine of an abandoned recovery does not halt a cluster that restarts."""

import pytest

import rig
from vouching import all_serve, confirmed_jobs, etcd, finish, wait


def abandon_a_recovery(cluster):
    """n3 to n5 are recovered and fail. Then n1 and n2 are recovered."""
    all_serve(cluster, finish(cluster, "n1", "first"))
    cluster.kill(*cluster.pids)
    # The second recovery only takes chance out of it: n3's identity must be the greater.
    for _ in range(2):
        cluster.wipe("n4", "n5")
        cluster.start("n3", "n4", "n5")
        cluster.recover()
        all_serve(cluster, names=["n3", "n4", "n5"])
        cluster.kill("n3", "n4", "n5")
    cluster.start("n1", "n2")
    cluster.recover()


def meet(cluster):
    rig.until(lambda: etcd(cluster, "n1").get("recoveries", 0) > 1, "n1 to meet n3")


@pytest.mark.known_bug("X463", fails_with="etcd has no quorum")
def test_the_machine_returns_after_a_power_cut(up):
    cluster = up(5)
    cluster.voters()
    abandon_a_recovery(cluster)
    cluster.kill("n1", "n2")
    # If the other two elected a leader before they met n3, they would know which side works.
    cluster.start("n3")
    rig.until(lambda: etcd(cluster, "n3"), "n3 to answer")
    cluster.start("n1")
    meet(cluster)
    cluster.start("n2")
    assert wait(lambda: confirmed_jobs(cluster, "n1"), 65), etcd(cluster, "n1").get("trouble")
