"""What people are told while a cluster cannot serve them."""
import contextlib
import http.client
import itertools
import json
import os
import select
import shutil
import socket
import ssl
import subprocess
import sys
import threading
import time

import pytest

import jobs
import network
import rig
import users
from staging import ENDLESS, PAUSE_SECONDS, longest_silence

# A client that must wait is told why within this time.
TOLD_WITHIN_SECONDS = 30

# Long enough for the nodes to try an input several times over.
RETRYING_SECONDS = 25


def test_without_a_quorum_a_submission_is_told_why_and_the_dead_are_not_listed_as_up(up, work):
    cluster = up(3)
    survivor, *dead = cluster.pids
    cluster.kill(*dead)
    client = cluster.follow(*work.arguments)
    has_spoken, _, _ = select.select([client.process.stderr], [], [], TOLD_WITHIN_SECONDS)
    assert has_spoken and "waiting for the cluster" in client.process.stderr.readline()
    assert not client.events, "`submitted` must be the first event"
    assert [node["name"] for node in cluster.ask("nodes", at=survivor) if node["up"]] == [survivor]
    cluster.start(*dead)
    cluster.finish(client, work.expected)


def test_a_job_whose_upload_is_lost_pauses_once_and_resumes_when_the_upload_is_back(up, long_work, tmp_path):
    cluster = up(3)
    client = cluster.follow(*long_work.arguments, "--upload")
    client.advance(2)
    cluster.kill(*cluster.pids)
    blobs = {path: path.read_bytes() for path in cluster.folder.glob("n*/files/blob-*")}
    assert blobs
    for path in blobs:
        path.unlink()
    cluster.start(*cluster.pids)

    rig.until(lambda: any("cannot be read" in event["reason"] for event in client.seen("paused")), "a pause for the input")
    resumptions = len(client.seen("resumed"))
    time.sleep(RETRYING_SECONDS)
    assert len(client.seen("resumed")) == resumptions
    assert cluster.status(client.id())["state"] == "paused"

    cluster.kill(*cluster.pids)
    for path, content in blobs.items():
        path.write_bytes(content)
    cluster.start(*cluster.pids)
    cluster.finish(client, long_work.expected)


def test_a_job_whose_upload_is_lost_does_not_resume_when_nodes_restart(up, long_work):
    """J3. A node that restarts has forgotten its errors, and the leader is among them."""
    cluster = up(3)
    client = cluster.follow(*long_work.arguments, "--upload")
    client.advance(2)
    cluster.kill(*cluster.pids)
    blobs = {path: path.read_bytes() for path in cluster.folder.glob("n*/files/blob-*")}
    assert blobs
    for path in blobs:
        path.unlink()
    cluster.start(*cluster.pids)

    def waits_for_its_input():
        status = cluster.status(client.id())
        assert status["state"] == "paused"
        return "cannot be read" in status["reason"]

    rig.until(lambda: any("cannot be read" in event["reason"] for event in client.seen("paused")), "a pause for the input")
    resumptions = len(client.seen("resumed"))
    for name in list(cluster.pids):
        cluster.kill(name)
        rig.until(lambda: not waits_for_its_input(), "a pause for the machine")
        cluster.start(name)
        rig.until(waits_for_its_input, "the job to have been tried again")
    cluster.kill(*cluster.pids)
    cluster.start(*cluster.pids)
    rig.until(waits_for_its_input, "the job to have been tried again")
    assert len(client.seen("resumed")) == resumptions

    cluster.kill(*cluster.pids)
    for path, content in blobs.items():
        path.write_bytes(content)
    cluster.start(*cluster.pids)
    cluster.finish(client, long_work.expected)
    assert len(client.seen("resumed")) > resumptions


@pytest.mark.parametrize("delay", [0.2, 0.3, 0.6])
def test_a_long_round_trip_between_nodes_costs_only_time(folders, tmp_path, delay):
    """R11. From 0.25 s each way, a node's next report is due before its last has been acknowledged."""
    (tmp_path / "model").mkdir()
    arguments = (rig.write_frustrated(tmp_path / "model", 128, seed=3), "--tile", 32, "--tolerance", 0, "--max-rounds", 5)
    cluster = folders(network.Distant).up("abcde")
    cluster.delay = delay
    client = cluster.follow(*arguments)
    client.wait_for("round", 5)
    assert users.within(60, lambda: not client.reader.is_alive()), "the job has ended, and its labels do not come"
    assert client.job().answer == jobs.label(*arguments).answer


def test_a_node_that_is_cut_off_does_not_pass_on_a_repeated_forget(folders, tmp_path):
    """H76. If the cut ends in those seconds, the leader says yes, and the client gets 200."""
    cluster = folders(network.Relayed).up("abcd")
    job = cluster.ask("label", "mosaic:8x8", "-o", tmp_path / "labels.npy")[0]["job"]
    nodes, leader, apart = cluster.nodes(), cluster.leader(), cluster.workers()[0]
    address = dict(zip(sorted(nodes), cluster.addresses()))
    ask = lambda name, method: cluster.call(address[name], method, f"jobs/{job}")[0].status
    cluster.partition(apart)
    rig.until(lambda: ask(apart, "GET") == 200, "the node to answer from its own disk")
    rig.until(lambda: ask(leader, "DELETE") in (200, 404), "the job to be forgotten")
    asked = cluster.count_in_logs("asked to forget")
    status = ask(apart, "DELETE")
    assert status == 404 or cluster.count_in_logs("asked to forget") == asked, "it tried to pass the repeat on"


def test_a_long_round_trip_to_the_client_costs_only_time(folders):
    """H85. Through this relay, a new connection's first answer takes two round trips, and so twice the 3 s allowed."""
    cluster = folders(network.Distant).up("abc")
    cluster.delay = 1.5
    address = f"https://{cluster.outer}:{network.FIRST_PORT}"
    rig.succeed("jobs", "--cluster", address, "--token-file", cluster.credentials / "operator.token")


def test_a_client_that_is_far_away_fetches_a_confidence(folders, tmp_path):
    """H85. Each node paints, and each needs 3.6 s to answer on a new connection."""
    cluster = folders(network.Remote).up("abc")
    job = cluster.ask("label", "mosaic:64x64,seed=1", "-o", tmp_path / "labels.npy")[0]["job"]
    fetch = lambda name, *login: rig.succeed("fetch", job, *login, "-o", tmp_path / "map.npy", "--confidence", tmp_path / name)
    fetch("near.tif", "--cluster", cluster.folder)
    cluster.delay = 0.6
    fetch("far.tif", "--cluster", f"https://{cluster.outer}:{network.FIRST_PORT}", "--token-file", cluster.credentials / "operator.token")
    assert (tmp_path / "far.tif").read_bytes() == (tmp_path / "near.tif").read_bytes()


def test_a_client_that_is_far_away_learns_of_the_other_nodes(folders, tmp_path):
    """H93. It was given one node, which dies. That node's list of the others takes 0.6 s to come."""
    cluster = folders(network.Remote).up("abcd")
    (tmp_path / "model").mkdir()
    job = cluster.ask("label", rig.write_frustrated(tmp_path / "model", 96, seed=1), "--tile", 16, *ENDLESS, "--detach")[0]["job"]
    cluster.delay = 0.3
    login = ("--cluster", f"https://{cluster.outer}:{network.FIRST_PORT}", "--token-file", cluster.credentials / "operator.token")
    cluster.clients.append(client := rig.Client(None, job, *login, goal="watch"))

    def follows():
        saved = cluster.status(job)["saved_round"] + rig.BEYOND_THE_WINDOW
        client.wait_for("round", saved)

    # It asks for the list before it asks for the events, and again while it follows them.
    for _ in range(3):
        follows()
    cluster.kill("n1")
    follows()


@pytest.mark.parametrize("is_known", [True, False], ids=["a running job", "an unknown job"])
def test_a_stream_has_a_line_every_second_while_the_leader_is_frozen(up, tmp_path, is_known):
    """H6. The node that is asked is neither frozen nor cut off. Half a second is allowed for a busy machine."""
    cluster = up(5)
    headers = {"Authorization": f"Bearer {users.add(cluster, 'ada')}"}
    (tmp_path / "model").mkdir()
    client = cluster.follow(rig.write_frustrated(tmp_path / "model", 96, seed=1), "--tile", 16, *ENDLESS)
    client.advance(1)
    job = client.id() if is_known else "0" * 16
    address, leader = cluster.nodes()[cluster.workers()[0]]["address"], cluster.leader()
    assert cluster.call(address, "GET", "jobs", headers=headers)[0].status == 200
    time.sleep(2.1)  # So that the node has to ask the leader about the token again.

    cluster.freeze(leader)
    times, events = [time.monotonic()], []
    with contextlib.closing(http.client.HTTPConnection(address, timeout=20)) as connection:
        connection.request("GET", f"/v1/jobs/{job}/events", headers=headers)
        for line in connection.getresponse():
            times.append(time.monotonic())
            events.append(json.loads(line))
            if is_known and times[-1] > times[0] + 3:
                break
    cluster.thaw(leader)
    assert max(later - earlier for earlier, later in itertools.pairwise(times)) <= 1.5
    assert is_known or events[-1]["cause"]["error"] in ("not_found", "unavailable")


def test_a_users_stream_keeps_talking_while_its_node_waits_for_a_change_of_the_users(folders, tmp_path):
    """The node hears that there is a new user, but the table is too long to reach it."""
    cluster = folders(network.Choked).up("abc")
    token, *_ = rig.side_by_side(lambda number: users.add(cluster, f"{number:064}", "--role", "viewer"), range(25))
    job = cluster.ask("label", rig.write_frustrated(tmp_path, 96, seed=1), "--tile", 48, *ENDLESS, "--detach")[0]["job"]
    name = cluster.workers()[0]
    with contextlib.closing(http.client.HTTPConnection(cluster.nodes()[name]["address"], timeout=rig.HANG_SECONDS)) as connection:
        connection.request("GET", f"/v1/jobs/{job}/events", headers={"Authorization": f"Bearer {token}"})
        lines = connection.getresponse()
        cluster.choked = name
        (adding := threading.Thread(target=users.add, args=(cluster, "late"))).start()
        times = [time.monotonic()]
        while times[-1] < times[0] + 3:
            lines.readline()
            times.append(time.monotonic())
    cluster.choked = None
    adding.join()
    assert max(later - earlier for earlier, later in itertools.pairwise(times)) <= 1.5


def test_lost_copies_are_recomputed_without_a_long_silence(folders, their_etcd, tmp_path):
    """H8. Five of eight machines die, and with them every copy of some shards. Three are enough to make those again."""
    (tmp_path / "model").mkdir()
    cluster = folders().up("--nodes", 8, "--threads", 1, "--etcd", ",".join(their_etcd.urls))
    client = cluster.follow(rig.write_frustrated(tmp_path / "model", 128, seed=1), "--tile", 8, *ENDLESS)
    client.advance(80)
    victims, began = cluster.workers()[:5], time.time()
    cluster.kill(*victims)
    assert users.within(PAUSE_SECONDS, lambda: client.seen("recomputed") or cluster.count_in_logs("rewinding")), "it waits for the dead"
    client.wait_for("recomputed")
    client.advance(1)
    assert longest_silence(client, began) <= PAUSE_SECONDS


# Stops the protocol's thread in the process group that has a file of its number in FOLDER, and leaves the other threads alone.
STUCK_PROTOCOL = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *into) {
    char name[16], path[4096];
    if (!prctl(PR_GET_NAME, name) && !strcmp(name, "protocol")) {
        snprintf(path, sizeof path, "%s/%d", FOLDER, getpgrp());
        if (!unlink(path)) for (;;) pause();
    }
    return syscall(SYS_clock_gettime, clock, into);
}
"""


def test_a_client_leaves_a_node_that_can_only_say_that_it_waits(up, tmp_path, monkeypatch):
    """H11. The node's protocol is stuck, as in a line of a log whose disk hangs, while its HTTP server runs."""
    (tmp_path / "stuck.c").write_text(STUCK_PROTOCOL)
    subprocess.run(["cc", "-shared", "-fPIC", f'-DFOLDER="{tmp_path}"', "-o", tmp_path / "stuck.so", tmp_path / "stuck.c"], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "stuck.so"))
    cluster = up(4)
    monkeypatch.delenv("LD_PRELOAD")
    victim = cluster.workers()[0]
    (tmp_path / "model").mkdir()
    job = cluster.ask("label", rig.write_frustrated(tmp_path / "model", 96, seed=1), "--tile", 16, *ENDLESS, "--detach")[0]["job"]
    login = ("--cluster", f"https://{cluster.nodes()[victim]['address']}", "--token-file", cluster.credentials / "operator.token")
    cluster.clients.append(client := rig.Client(None, job, *login, goal="watch"))
    client.advance(3)

    (order := tmp_path / str(cluster.pids[victim])).touch()
    rig.until(lambda: not order.exists(), "the protocol to stop")
    saved = cluster.status(job)["saved_round"] + rig.BEYOND_THE_WINDOW
    has_gone_on = users.within(PAUSE_SECONDS, lambda: client.seen("round")[-1]["round"] > saved)
    cluster.kill(victim)
    assert has_gone_on, client.events[-2:]


def test_a_request_waits_for_the_leader_once_however_many_are_before_it(up):
    """H20. A node that has restarted alone knows no token. It may wait 0.75 s, and half a second is allowed for a busy machine."""
    cluster = up(3)
    headers = {"Authorization": f"Bearer {users.add(cluster, 'ada')}"}
    cluster.kill(*cluster.pids)
    cluster.start("n1")

    def wait_of(delay):
        time.sleep(delay)
        began = time.monotonic()
        assert cluster.call(cluster.addresses()[0], "GET", f"jobs/{'0' * 16}/events", headers=headers)[0].status == 503
        return time.monotonic() - began

    assert max(rig.side_by_side(wait_of, [0, 0.05])) <= 1.25


def test_a_known_users_stream_begins_in_time_while_others_make_the_node_ask_for_its_leader(up, folders):
    """H35. It may wait 0.8 s, and the fault doubled that. The median of five streams counts, so that a busy machine does not."""
    cluster = up(3)
    node, known = cluster.nodes()["n1"]["address"], users.add(cluster, "ada")
    rig.until(lambda: users.ask(node, known, "GET", "session")[0] == 200, "the node to know the user")
    # To the node this token looks like that of a user who was added a moment ago.
    twin = folders()
    shutil.copytree(cluster.credentials, twin.credentials)
    unknown = users.add(twin.up("--nodes", 1), "ben")
    cluster.freeze("n2", "n3")
    is_over, answers = threading.Event(), set()

    def knock(pause):
        while not is_over.wait(pause):
            answers.add(users.ask(node, unknown, "GET", "session")[0])

    def first_line():
        began = time.monotonic()
        with contextlib.closing(http.client.HTTPConnection(node, timeout=rig.HANG_SECONDS)) as connection:
            connection.request("GET", f"/v1/jobs/{'0' * 16}/events", headers={"Authorization": f"Bearer {known}"})
            connection.getresponse().readline()
        return time.monotonic() - began

    knockers = [threading.Thread(target=knock, args=(0.03 * number,)) for number in range(12)]
    for knocker in knockers:
        knocker.start()
    try:
        waits = [first_line() for _ in range(7)][2:]
    finally:
        is_over.set()
        for knocker in knockers:
            knocker.join()
    assert 503 in answers, "the fault did not strike"
    assert sorted(waits)[2] <= 1.25, waits


@pytest.mark.parametrize("token", ["unknown", "known", "operator"])
def test_a_streams_first_line_leaves_time_for_a_node_that_is_held_up(up, token):
    """H60. No leader answers, and the node may still lose a third of a second before the promised one is over.

    A busy machine can only add to the time that the node chooses to wait, so the shortest of many tries shows that."""
    cluster = up(3)
    node = cluster.addresses()[0]
    secret = cluster.token() if token == "operator" else users.add(cluster, "ada")
    rig.until(lambda: users.ask(node, secret, "GET", "session")[0] == 200, "the node to know the user")
    cluster.kill("n2", "n3")
    if token == "unknown":
        cluster.kill("n1")
        cluster.start("n1")

    def first_line():
        began = time.monotonic()
        with contextlib.closing(http.client.HTTPConnection(node, timeout=rig.HANG_SECONDS)) as connection:
            connection.request("GET", f"/v1/jobs/{'0' * 16}/events", headers={"Authorization": f"Bearer {secret}"})
            line = connection.getresponse().readline()
        return time.monotonic() - began, line

    # An answer that the node can give at once, such as that it has long had no leader, shows nothing.
    waits = (first_line() for _ in range(40))
    has_waited = b"has not answered" if token == "unknown" else b"waiting"
    assert any(seconds < 0.66 for seconds, line in waits if has_waited in line)


def client_hello():
    """The bytes with which a handshake of TLS begins."""
    sent = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).wrap_bio(ssl.MemoryBIO(), sent, server_hostname="node").do_handshake()
    return sent.read()


@pytest.mark.parametrize("kind", ["requests", "handshakes"])
def test_a_streams_first_line_does_not_wait_for_the_backlog_of_a_thawed_node(up, kind):
    """H99. The node shares one core with eight busy processes, and is asked for a stream once it answers again."""
    cluster = up(3, "--memory", "1GiB")
    node = cluster.addresses()[0]
    host, port = node.rsplit(":", 1)
    secret = cluster.token()
    request = f"GET /v1/session HTTP/1.1\r\nHost: {node}\r\nAuthorization: Bearer {secret}\r\n\r\n".encode()
    question, answer = (request * 100, b"HTTP/1.1 200") if kind == "requests" else (client_hello(), b"\x16\x03\x03")
    core = max(os.sched_getaffinity(0))
    for thread in os.listdir(f"/proc/{cluster.pids['n1']}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), {core})
    spin = f"import os, time\nos.sched_setaffinity(0, [{core}])\nprint(flush=True)\nwhile time.process_time() < 2: pass"

    with contextlib.ExitStack() as stack:
        for _ in range(8):
            rival = stack.enter_context(subprocess.Popen([sys.executable, "-Sc", spin], stdout=subprocess.PIPE, start_new_session=True))
            stack.callback(rival.kill)
            rival.stdout.readline()
        cluster.kill("n2", "n3")
        cluster.freeze("n1")
        try:
            backlog = [stack.enter_context(socket.create_connection((host, port), timeout=10)) for _ in range(600)]
            for waiting in backlog:
                waiting.sendall(question)
        finally:
            cluster.thaw("n1")
        assert backlog[0].recv(len(answer)) == answer, "the node does not answer its backlog"

        connection = stack.enter_context(contextlib.closing(http.client.HTTPConnection(node, timeout=10)))
        connection.request("GET", f"/v1/jobs/{'0' * 16}/events", headers={"Authorization": f"Bearer {secret}"})
        began = time.monotonic()
        line = connection.getresponse().readline()
        seconds = time.monotonic() - began
    assert seconds <= 1, f"{line} took {seconds:.2f} s"
