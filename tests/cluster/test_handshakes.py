"""A flood of TLS handshakes, from this machine's loopback to the test's own nodes, keeps out nobody else."""

import collections
import contextlib
import multiprocessing
import socket
import struct
import time

import pytest

import rig
import users
from staging import PAUSE_SECONDS
from test_waiting import client_hello

# More than a node's socket queues, so that a node which stopped accepting would keep everybody waiting.
OPEN_AT_ONCE = 6000
FLOOD_SECONDS_MAX = 60


def flood(address, source, sent):
    host, port = address.rsplit(":", 1)
    hello, held, end = client_hello(), collections.deque(), time.monotonic() + FLOOD_SECONDS_MAX
    while time.monotonic() < end:
        with contextlib.suppress(OSError):
            held.append(connection := socket.socket())
            # A reset leaves no port waiting.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.setsockopt(socket.IPPROTO_IP, getattr(socket, "IP_BIND_ADDRESS_NO_PORT", 24), 1)
            connection.settimeout(0.01)
            connection.bind((source, 0))
            connection.connect((host, int(port)))
            connection.send(hello)
            sent.value += 1
        if len(held) > OPEN_AT_ONCE:
            held.popleft().close()


@contextlib.contextmanager
def flooded(addresses, source):
    counts = [multiprocessing.RawValue("q") for _ in addresses]
    senders = [
        multiprocessing.Process(target=flood, args=(node, source, sent))
        for node, sent in zip(addresses, counts, strict=True)
    ]
    for sender in senders:
        sender.start()
    try:
        rig.until(lambda: all(sent.value > OPEN_AT_ONCE for sent in counts), "the flood to build up")
        yield
    finally:
        for sender in senders:
            sender.kill()
            sender.join()


@pytest.mark.parametrize("source", ["127.0.0.1", "127.0.0.9"], ids=["the nodes' own address", "another"])
def test_a_dead_leader_is_replaced_during_a_flood(up, source):
    cluster = up(4, "--memory", "512MiB")
    leader, survivors = cluster.leader(), [list(cluster.pids).index(name) for name in cluster.workers()]
    with flooded([cluster.addresses()[node] for node in survivors], source):
        cluster.kill(leader)
        began = time.monotonic()
        assert users.small_job_ends(cluster, cluster.token(), PAUSE_SECONDS, survivors[0])
        print(f"a job ended {time.monotonic() - began:.1f} s after the leader")


def test_a_client_at_another_address_is_served_during_a_flood(up):
    cluster = up(1, "--memory", "512MiB")

    def seconds_of_a_command():
        began = time.monotonic()
        cluster.ask("nodes")
        return time.monotonic() - began

    with flooded(cluster.addresses(), "127.0.0.9"):
        waits = sorted(seconds_of_a_command() for _ in range(9))
    print(f"a command took {waits[4]:.2f} s")
    assert waits[4] < 1, waits
