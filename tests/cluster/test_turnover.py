"""Machines fall silent, as rented ones do when they are taken back, and others keep coming. No operator helps."""

import ctypes
import errno
import random
import struct
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import jobs
import rig


def test_a_silent_voter_is_removed_after_about_three_seconds(up):
    cluster, waits = up(8), []
    keeper, *victims = cluster.voters()[:4]
    cluster.let_lead_etcd(keeper)
    for victim in victims:
        removal = f"remove the member on {victim}"
        removed, promoted = cluster.count_in_logs(removal), cluster.count_in_logs("promote the learner")
        cluster.freeze(victim)
        rig.until(lambda removal=removal, removed=removed: cluster.count_in_logs(removal) > removed, "its removal")
        waits.append(time.time() - cluster.last_fault)
        rig.until(lambda promoted=promoted: cluster.count_in_logs("promote the learner") > promoted, "its successor")
    assert 2.5 < sorted(waits)[1] < 5, waits


def test_a_voters_silence_counts_while_etcds_leader_is_busy_with_another(up):
    """If it counted only after the first voter's removal, it would last 5.5 seconds at least."""
    cluster = up(6)
    keeper, first, second = cluster.voters()[:3]
    cluster.let_lead_etcd(keeper)
    removed = cluster.count_in_logs(f"remove the member on {second}")
    cluster.freeze(first)
    time.sleep(0.5)
    cluster.freeze(second)
    rig.until(lambda: cluster.count_in_logs(f"remove the member on {second}") > removed, "its removal")
    assert time.time() - cluster.last_fault < 5


def test_a_voters_silence_counts_across_a_change_of_etcds_leader(up):
    """If the new leader began to count, it would last 5.5 seconds at least."""
    cluster = up(5)
    keeper, victim = cluster.voters()[:2]
    cluster.let_lead_etcd(keeper)
    removed = cluster.count_in_logs(f"remove the member on {victim}")
    cluster.freeze(victim)
    frozen = time.time()
    time.sleep(2)
    cluster.kill(keeper)
    rig.until(lambda: cluster.count_in_logs(f"remove the member on {victim}") > removed, "its removal")
    assert time.time() - frozen < 5.3


def keeps_its_term(cluster):
    keeper, victim, witness = cluster.voters()[:3]
    cluster.let_lead_etcd(keeper)
    call = cluster.call_etcd
    term = call(keeper, "maintenance/status", {})["raftTerm"]
    cluster.freeze(victim)
    for _ in range(8):
        call(keeper, "kv/put", {"key": "AAAA", "value": "A" * (1 << 20)})
    rig.until(lambda: len(call(witness, "cluster/member/list", {})["members"]) == 3, "its removal")
    return call(keeper, "kv/put", {"key": "AAAA"}).get("header", {}).get("raft_term") == term


def test_etcds_leader_outlasts_the_removal_of_a_voter_that_has_let_its_stream_fill(up):
    """A leader that waits for that stream is deposed every time. A busy machine can depose one too, so there are three trials."""
    assert any(keeps_its_term(up(4)) for _ in range(3))


def forbid_pidfd_getfd():
    """As a container's filter may. It holds for this thread and its children."""
    no_new_privileges, set_seccomp, pidfd_getfd, deny, allow = 38, 22, 438, 0x50000 | errno.EPERM, 0x7FFF0000
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, pidfd_getfd), (0x06, 0, 0, deny), (0x06, 0, 0, allow)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    prctl, program = ctypes.CDLL(None).prctl, struct.pack("HP", len(steps), ctypes.addressof(code))
    assert prctl(no_new_privileges, 1, 0, 0, 0) == prctl(set_seccomp, 2, program) == 0


@pytest.mark.known_bug("T4", fails_with="AssertionError: etcd's leader was deposed")
def test_etcds_leader_outlasts_that_removal_where_a_node_may_not_reach_its_members_sockets(up):
    """On a busy machine the removal can come too late for the leader to stall, so it must outlast five."""
    with ThreadPoolExecutor(1, initializer=forbid_pidfd_getfd) as confined:
        for _ in range(5):
            cluster = confined.submit(up, 4).result()
            assert keeps_its_term(cluster), "etcd's leader was deposed"
            cluster.kill(*cluster.pids)


def test_a_cluster_outlasts_a_voter_falling_silent_every_five_seconds(up, long_work):
    cluster = up(10)
    identities, victims = cluster.identities(), cluster.voters()
    random.shuffle(victims)
    client = cluster.follow(*long_work.arguments, "--rounds-ahead", 2)
    client.advance(2)
    for victim in victims:
        cluster.freeze(victim)
        time.sleep(5)
    assert client.job().answer == long_work.expected.answer
    assert cluster.follow("mosaic:64x64,seed=1").job().answer == jobs.label("mosaic:64x64,seed=1").answer
    assert cluster.identities() == identities


def test_a_lost_result_is_made_again_while_a_node_keeps_restarting(up):
    cluster, model = up(8, "--replicas", 1), ("mosaic:1024x1024,seed=1", "--tile", 64)
    client = cluster.follow(*model, "--shards", 64)
    labels = client.job().labels
    cluster.await_decision(client.id(), "is archived")
    victims = sorted(set(cluster.workers()) - set(cluster.voters()))
    cluster.kill(*victims)
    cluster.wipe(*victims)
    cluster.start(*victims)
    with ThreadPoolExecutor() as pool:
        fetched = pool.submit(cluster.fetch, client.id())
        while not wait([fetched], timeout=3).done:
            cluster.kill(victims[0])
            cluster.start(victims[0])
    assert (fetched.result() == labels).all() and cluster.count_in_logs("rewinding")


def test_fetches_of_a_lost_result_do_not_hold_up_those_of_another(up):
    cluster, model = up(8, "--replicas", 1), ("mosaic:512x512,seed=1", "--tile", 64, "--shards", 64)
    lost = cluster.follow(*model)
    lost.job()
    rig.until(lambda: cluster.count_in_logs("is archived"), "the job to be archived")
    victims = sorted(set(cluster.workers()) - set(cluster.voters()))
    cluster.kill(*victims)
    intact = cluster.follow("mosaic:64x64,seed=2")
    intact.job()
    address = cluster.nodes()[cluster.leader()]["address"]
    with ThreadPoolExecutor() as pool:
        for _ in range(4):
            pool.submit(cluster.call, address, "GET", f"jobs/{lost.id()}/labels")
        time.sleep(0.5)
        assert cluster.call(address, "GET", f"jobs/{intact.id()}/labels")[0].status == 200
        assert not cluster.count_in_logs("rewinding"), "it has waited for the lost result to be given up"
