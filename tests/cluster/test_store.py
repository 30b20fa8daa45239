"""etcd's members move, are lost and are cut off, under a job."""
import shutil
import subprocess

import pytest

import network
import rig


def stores(cluster):
    """The numbers of the stores that the answering nodes know."""
    return {node["store"] for node in cluster.nodes().values() if node["up"]}


def test_every_seat_moves_and_the_cluster_restarts_without_its_first_machines(up, long_work):
    cluster = up(6)
    first, client = cluster.seats(), cluster.follow(*long_work.arguments, "--rounds-ahead", 2)
    for victim in first:
        client.advance(2)
        cluster.kill(victim)
        assert victim not in cluster.seats()
    survivors = cluster.seats()
    cluster.kill(*survivors)
    cluster.start(*survivors)
    cluster.finish(client, long_work.expected)
    assert stores(cluster) == {1}


def test_a_quorum_that_is_gone_for_good_is_replaced(up, work):
    cluster = up(5)
    seats, client = cluster.seats(), cluster.follow(*work.arguments)
    client.advance(5)
    cluster.kill(*seats[:2])
    cluster.finish(client, work.expected)
    assert stores(cluster) == {2}

    # Between them the two have a quorum of the old store.
    cluster.start(*seats[:2])
    rig.until(lambda: stores(cluster) == {2}, "the old members to follow the new store")
    assert cluster.status(client.id(), at=seats[0])["state"] == "done"


@pytest.mark.parametrize("lost", ["etcd/seat-*", "etcd"])
def test_the_whole_store_is_lost_and_rebuilt_from_the_replicas(up, work, lost):
    """Either the members' data is gone, or with it every trace that there has been a store."""
    cluster = up(4)
    earlier = cluster.follow("mosaic:96x96,seed=1", "--tile", 32)
    labels = earlier.job().labels
    client = cluster.follow(*work.arguments)
    client.advance(5)
    cluster.kill(*cluster.pids)
    reported, folders = client.round(), list(cluster.folder.glob(f"n*/{lost}"))
    assert len(folders) >= 3
    for folder in folders:
        shutil.rmtree(folder)
    cluster.start(*cluster.pids)
    assert cluster.status(client.id())["saved_round"] >= reported
    cluster.finish(client, work.expected)
    assert not client.seen("recomputed")
    assert cluster.fetch(earlier.id()).tobytes() == labels.tobytes()


def test_the_small_side_of_a_partition_stops_though_it_has_the_leader_a_quorum_and_three_machines(relayed, long_work):
    cluster = relayed("abcdefg")
    leader = cluster.leader()
    small = [leader, *[name for name in cluster.seats() if name != leader][:2]]
    large = [name for name in cluster.pids if name not in small]
    client = cluster.follow(*long_work.arguments, "--rounds-ahead", 2)
    client.advance(3)
    cluster.partition(*small)
    rig.until(lambda: all(cluster.nodes()[name]["store"] == 2 for name in large), "the large side to found a store")
    assert all("3 of the 7 machines" in cluster.nodes()[name]["trouble"] for name in small)
    client.advance(rig.BEYOND_THE_WINDOW)
    with cluster.held():
        cluster.heal()
    cluster.finish(client, long_work.expected)
    rig.until(lambda: stores(cluster) == {2}, "the small side to follow the new store")


@pytest.mark.parametrize("direction", ["mute", "deaf"])
def test_the_leader_is_cut_off_in_one_direction(relayed, long_work, direction):
    cluster = relayed("abcd")
    leader, workers = cluster.leader(), cluster.workers()
    client = cluster.follow(*long_work.arguments)
    client.advance(5)
    cluster.cut(*(([leader], workers) if direction == "mute" else (workers, [leader])))
    client.advance(rig.BEYOND_THE_WINDOW)
    with cluster.held():
        cluster.heal()
    cluster.finish(client, long_work.expected)


class TheirEtcd:
    """Three members that the test looks after."""

    def __init__(self, folder):
        self.folder, self.ip, self.members = folder, network.loopback_address(), {}
        self.urls = [f"http://{self.ip}:{9000 + i}" for i in range(3)]

    def start(self, *members):
        peer = lambda i: f"http://{self.ip}:{9010 + i}"
        for i in members:
            options = {"name": i, "data-dir": self.folder / str(i), "initial-cluster": ",".join(f"{j}={peer(j)}" for j in range(3))}
            options |= {"listen-client-urls": self.urls[i], "advertise-client-urls": self.urls[i]}
            options |= {"listen-peer-urls": peer(i), "initial-advertise-peer-urls": peer(i)}
            self.members[i] = subprocess.Popen(["etcd", *(f"--{k}={v}" for k, v in options.items())], stderr=subprocess.DEVNULL)

    def kill(self, *members):
        for i in members:
            self.members[i].kill()
            self.members[i].wait()


@pytest.fixture
def their_etcd(tmp_path):
    etcd = TheirEtcd(tmp_path / "etcd")
    etcd.start(0, 1, 2)
    yield etcd
    etcd.kill(0, 1, 2)
    shutil.rmtree(etcd.folder)


def test_two_clusters_share_the_users_own_etcd_through_its_failures(their_etcd, up, work):
    cluster, other = (up(nodes, "--etcd", ",".join(their_etcd.urls)) for nodes in (4, 1))
    assert all(len(rig.processes_in(pid)) == 1 for pid in cluster.pids.values()), "a node has started an etcd"
    leader, client = cluster.leader(), cluster.follow(*work.arguments)
    client.advance(3)
    their_etcd.kill(0)
    cluster.kill(leader)
    client.advance(rig.BEYOND_THE_WINDOW)
    with cluster.held():
        their_etcd.kill(1)
    assert "etcd" in client.wait_for("paused", len(client.seen("paused")) + 1)["reason"]
    their_etcd.start(0)
    cluster.finish(client, work.expected)
    assert other.jobs() == []
