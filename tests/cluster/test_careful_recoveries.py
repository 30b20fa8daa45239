"""A recovery does not take what it cannot read, or cannot understand, for absent."""

import contextlib
import http.server
import itertools
import json
import shutil
import ssl
import threading

import pytest

import jobs
import rig
import users
from test_recoveries import session
from vouching import address, all_serve, call, confirmed_jobs, finish, identities


def attempt_recovery(cluster, *options):
    return jobs.run("cluster", "recover", cluster.folder, "--json", *options, timeout=rig.HANG_SECONDS)


def with_a_job_only_in_the_log_of_n1(up, faults):
    """Gives the cluster, the job and a revoked token. The log gives errors, and the other nodes are down."""
    cluster = up(3)
    cluster.voters()
    token, job = users.add(cluster, "eve"), finish(cluster, "n1", "precious")
    # Every commit now needs n1.
    cluster.kill("n3")
    users.revoke(cluster, "eve")
    cluster.kill("n1", "n2")
    for segment in cluster.disk("n1").glob("files/*.log"):
        segment.unlink()
    (data,) = cluster.disk("n1").glob("etcd/*/data")
    faults.add("fail", f"{data.parent.name}/data")
    cluster.start("n1")
    return cluster, job, token


def test_a_recovery_waits_for_a_survivors_log_that_gives_errors(faults, up):
    cluster, job, token = with_a_job_only_in_the_log_of_n1(up, faults)
    refused = attempt_recovery(cluster)
    assert (
        refused.returncode == 1 and address(cluster, "n1") in refused.stderr and "--skip-unreadable" in refused.stderr
    )
    assert confirmed_jobs(cluster, "n1") is None
    faults.mend()
    all_serve(cluster, job, names=["n1"])
    assert rig.until(lambda: (it := session(cluster, "n1", token)) in (200, 401) and it, "an answer") == 401


@pytest.mark.parametrize("restarts", [False, True])
def test_a_log_that_the_operator_has_skipped_is_imported_once_it_can_be_read(faults, up, restarts):
    cluster, job, _ = with_a_job_only_in_the_log_of_n1(up, faults)
    assert json.loads(jobs.output_of(attempt_recovery(cluster, "--skip-unreadable")))["unread"]
    assert not cluster.jobs() and not cluster.count_in_logs("is left to import")
    if restarts:
        cluster.kill("n1")
    faults.mend()
    cluster.wipe("n2", "n3")
    cluster.start(*cluster.pids)
    all_serve(cluster, job, names=["n1"])
    rig.until(lambda: not list(cluster.disk("n1").glob("unread-etcd-*")), "the log to be deleted")


def test_a_recovery_lets_nobody_in_whose_revocation_is_in_a_file_that_gives_errors(faults, up):
    cluster = up(3)
    cluster.voters()
    token = users.add(cluster, "eve")

    def has_saved(name, text):
        with contextlib.suppress(FileNotFoundError):
            return any(text in path.read_bytes() for path in cluster.disk(name).glob("files/*.log"))

    rig.until(lambda: has_saved("n1", b'"eve"'), "n1 to save the user")
    cluster.kill("n1")
    users.revoke(cluster, "eve")
    users.add(cluster, "latest")
    rig.until(lambda: has_saved("n2", b'"latest"'), "n2 to save the revocation")
    cluster.kill("n2", "n3")
    shutil.rmtree(cluster.disk("n3") / "files")
    for data in cluster.folder.glob("n*/etcd/*/data"):
        shutil.rmtree(data)
    faults.disk("fail", cluster, "n2")
    cluster.start(*cluster.pids)
    rig.until(lambda: None not in identities(cluster), "the nodes")
    refused = attempt_recovery(cluster)
    assert refused.returncode == 1 and f"on {address(cluster, 'n2')}" in refused.stderr
    assert call(cluster, "n1", "POST", "jobs", {"key": "late", "model": "mosaic:16x16"}, token)[0] != 200
    faults.mend()
    all_serve(cluster)
    rig.until(lambda: session(cluster, "n1", token) == 401, "the revocation")
    assert not cluster.jobs()


def test_an_automatic_recovery_does_not_wait_for_a_member_that_never_had_a_log(up):
    cluster = up(4)
    cluster.voters()
    job = finish(cluster, "n1", "precious")
    cluster.kill(*cluster.pids)
    cluster.wipe("n4")
    cluster.start("n1", "n2", "n3")
    # By then each has looked for former members once. The recovery waits for n4.
    rig.until(lambda: all(cluster.log_of(f"n{i}").count("the cluster's identity is") > 1 for i in (1, 2, 3)), "a start")
    for name in "n1", "n2", "n3":
        (cluster.disk(name) / "etcd/0123456789abcdef/data/member/wal.tmp").mkdir(parents=True)
    cluster.start("n4")
    all_serve(cluster, job)


def test_a_node_that_was_never_upgraded_recovers_nothing_beside_one_of_an_earlier_release(up):
    """The stand-in answers as 0.3.0 does: it cannot read a greeting of today's, and has no route for its format."""

    class OlderNode(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_error(422 if self.path.endswith("/greet") else 404)

    cluster = up(3)
    cluster.voters()
    before, (host, port) = identities(cluster), address(cluster, "n3").split(":")
    cluster.kill("n2", "n3")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(cluster.disk("n3") / "etcd/member.pem")
    with http.server.ThreadingHTTPServer((host, int(port)), OlderNode) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        status, body = call(cluster, "n1", "POST", "recovery", {}, seconds=rig.HANG_SECONDS)
        server.shutdown()
    assert status != 200 and f"an earlier release of Seamline still runs on {host}:{port}" in body["message"]
    assert identities(cluster) - {None} == before


def test_a_node_that_hears_of_a_recovery_and_cannot_save_it_confirms_nothing_more(up):
    cluster = up(2, "--replicas", 1)
    cluster.voters()
    cluster.kill("n1")
    assert cluster.recover()["recovered"]
    cluster.kill("n2")
    cluster.start("n1")
    assert cluster.recover()["recovered"]
    cluster.kill("n1")
    nonce = lambda name: json.loads((cluster.disk(name) / "identity").read_text().split("\n", 1)[1])["nonce"]
    loser, winner = sorted(cluster.pids, key=nonce)
    cluster.start(loser)
    job = finish(cluster, loser, "apart")
    # No file can be renamed to a folder's name.
    (blocked := cluster.disk(loser) / "identity").unlink()
    blocked.mkdir()
    cluster.start(winner)
    keys = map(str, itertools.count())
    submit = lambda: call(cluster, loser, "POST", "jobs", {"key": next(keys), "model": "mosaic:16x16"}, seconds=30)
    rig.until(lambda: "cannot write that to its disk" in str(submit()), "the refusal")
    blocked.rmdir()
    all_serve(cluster, job)
