"""etcd's voters move, restart and are cut off, under a job. A quorum lives, or comes back by itself."""
import contextlib
import http.client
import json
import os
import signal
import ssl
import time

import pytest

import rig


def test_every_vote_moves_and_the_cluster_restarts_without_its_first_machines(up, long_work):
    cluster = up(8)
    identities, client = cluster.identities(), cluster.follow(*long_work.arguments, "--rounds-ahead", 2)
    for count, victim in enumerate(cluster.voters(), 1):
        client.advance(2)
        cluster.kill(victim)
        rig.until(lambda: cluster.count_in_logs(f"remove the member on {victim}"), f"{victim} to be removed")
        assert len(cluster.voters()) == min(5, 8 - count)
    survivors = cluster.voters()
    cluster.kill(*survivors)
    cluster.start(*survivors)
    cluster.finish(client, long_work.expected)
    assert cluster.identities() == identities


@pytest.mark.parametrize("what", ["node", "etcd"])
def test_a_voter_that_restarts_beside_a_quorum_is_replaced_and_never_votes_on_its_old_data(up, work, what):
    cluster = up(5)
    victim, client = cluster.workers()[0], cluster.follow(*work.arguments, "--rounds-ahead", 2)
    client.advance(2)
    promoted = cluster.count_in_logs(f"promote the learner on {victim}")
    if what == "node":
        cluster.kill(victim)
        cluster.start(victim)
    else:
        (member,) = rig.processes_running("etcd", cluster.pids[victim])
        os.kill(member, signal.SIGKILL)
    rig.until(lambda: cluster.count_in_logs(f"promote the learner on {victim}") > promoted, "a new member")
    assert client.job().answer == work.expected.answer
    assert victim in cluster.voters() and not cluster.count_in_logs("cold start")


def test_a_quorum_on_the_small_side_of_a_partition_goes_on_and_the_large_side_waits(relayed, long_work):
    cluster = relayed("abcdefg")
    identities, client = cluster.identities(), cluster.follow(*long_work.arguments, "--rounds-ahead", 2)
    client.advance(3)
    small = cluster.voters()[:3]
    large = [name for name in cluster.pids if name not in small]
    cluster.partition(*small)
    rig.until(lambda: all("no quorum" in str(cluster.nodes()[name]["trouble"]) for name in large), "the large side to wait")
    client.advance(rig.BEYOND_THE_WINDOW)
    with cluster.held():
        cluster.heal()
    cluster.finish(client, long_work.expected)
    assert cluster.ready().identities() == identities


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


def test_two_clusters_share_the_users_own_etcd_through_its_failures(their_etcd, up, long_work):
    cluster, other = (up(nodes, "--etcd", ",".join(their_etcd.urls)) for nodes in (4, 1))
    assert all(len(rig.processes_in(pid)) == 1 for pid in cluster.pids.values()), "a node has started an etcd"
    leader, client = cluster.leader(), cluster.follow(*long_work.arguments)
    client.advance(3)
    their_etcd.kill(0)
    cluster.kill(leader)
    client.advance(rig.BEYOND_THE_WINDOW)
    with cluster.held():
        their_etcd.kill(1)
    assert "etcd" in client.wait_for("paused", len(client.seen("paused")) + 1)["reason"]
    their_etcd.start(0)
    cluster.finish(client, long_work.expected)
    assert other.jobs() == []


def test_a_job_gets_past_each_member_that_is_frozen_while_its_node_runs(up, long_work):
    cluster = up(3)
    client = cluster.follow(*long_work.arguments, "--rounds-ahead", 2)
    for name in cluster.voters():
        (member,) = rig.processes_running("etcd", cluster.pids[name])
        os.kill(member, signal.SIGSTOP)
        assert all(cluster.status(client.id(), at=asked)["confirmed"] for asked in cluster.pids)
        os.kill(member, signal.SIGCONT)
        assert len(cluster.voters()) == 3
    assert client.job().answer == long_work.expected.answer


def test_etcd_compacts_its_history(up):
    """The leader writes every second, so without that etcd would reach its quota within days."""
    cluster = up(3)
    name = cluster.voters()[0]
    host, _, port = cluster.nodes()[name]["address"].rpartition(":")
    tls = ssl.create_default_context(cafile=cluster.disk(name) / "etcd/ca.pem")
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    tls.load_cert_chain(cluster.disk(name) / "etcd/member.pem")

    def read_the_past():
        with contextlib.closing(http.client.HTTPSConnection(host, int(port) + 1, context=tls)) as connection:
            connection.request("POST", "/v3/kv/range", json.dumps({"key": "AA==", "revision": "1"}))
            return connection.getresponse().read().decode()

    rig.until(lambda: "has been compacted" in read_the_past(), "the first revision to be compacted")
    assert cluster.jobs() == []


def test_a_leader_that_stutters_gives_up_the_lead_and_its_vote_and_gets_a_vote_back_when_it_is_well(up, long_work):
    cluster = up(5)
    cluster.voters()
    victim, client = cluster.leader(), cluster.follow(*long_work.arguments, "--rounds-ahead", 2)
    client.advance(2)

    def stutter():
        """One cycle. Says whether the victim has been relieved."""
        cluster.signal(signal.SIGSTOP, [victim])
        time.sleep(0.45)
        cluster.signal(signal.SIGCONT, [victim])
        time.sleep(0.05)
        has_handed_over = "it hands over to" in (cluster.folder / f"logs/{victim}.log").read_text()
        return has_handed_over and cluster.count_in_logs(f"remove the member on {victim}")

    cluster.last_fault = time.time()
    rig.until(stutter, f"{victim} to be relieved")
    rig.until(lambda: cluster.count_in_logs(f"promote the learner on {victim}"), f"{victim} to vote again")
    cluster.finish(client, long_work.expected)
