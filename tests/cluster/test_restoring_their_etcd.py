"""The user's own etcd is backed up and restored, by its keys or by a snapshot, and may have a login."""

import contextlib
import http.server
import json
import shutil
import subprocess
import threading

import pytest

import network
import rig
import users
from test_damage_in_their_etcd import ask, values
from vouching import Plain, all_serve, call, finish, wait


class LoneEtcd:
    def __init__(self, folder):
        ip = network.loopback_address()
        self.data, self.urls, peer = folder / "etcd", [f"http://{ip}:9000"], f"http://{ip}:9010"
        self.member = [f"--data-dir={self.data}", f"--initial-cluster=default={peer}"]
        self.member.append(f"--initial-advertise-peer-urls={peer}")
        self.ports = [f"--{kind}-client-urls={self.urls[0]}" for kind in ("listen", "advertise")]
        self.ports.append(f"--listen-peer-urls={peer}")
        self.login = []

    def attempt(self, *words, text=None):
        command = ["etcdctl", f"--endpoints={self.urls[0]}", "--command-timeout=60s", "--dial-timeout=60s"]
        return subprocess.run([*command, *self.login, *map(str, words)], input=text, capture_output=True, text=True)

    def control(self, *words):
        process = self.attempt(*words)
        assert process.returncode == 0, process.stderr
        return process.stdout

    @contextlib.contextmanager
    def running(self, *options):
        command = ["etcd", "--bcrypt-cost=4", *self.member, *self.ports, *options]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                rig.until(lambda: self.attempt("endpoint", "health").returncode == 0, "etcd")
                yield
            finally:
                process.kill()

    def require_login(self, monkeypatch):
        steps = "user add root:r", "user grant-role root root", "user add nodes:n", "role add nodes"
        steps += "user grant-role nodes nodes", "role grant-permission nodes --prefix readwrite seamline/"
        for step in *steps, "auth enable":
            self.control(*step.split())
        self.login = ["--user=root:r"]
        monkeypatch.setenv("SEAMLINE_ETCD_USER", "nodes:n")

    def put(self, pairs):
        for key, value in pairs:
            ask(self, "put", key=key, value=value)

    def age(self):
        self.put(200 * [(b"another program", b"x")])


@pytest.fixture
def etcd(tmp_path):
    return LoneEtcd(tmp_path)


def with_a_user_and_a_job(up, etcd):
    cluster = up(3, "--etcd", etcd.urls[0])
    users.add(cluster, "bob")
    job = finish(cluster, "n1", "precious")
    rig.until(lambda: cluster.count_in_logs(f"job {job} is archived"), "the job to be archived")
    all_serve(cluster, job)
    return cluster, job


def check_recovery(cluster, job):
    rig.until(lambda: cluster.recover()["recovered"], "etcd to be halted")
    all_serve(cluster, job)
    assert {user["name"] for user in cluster.ask("user", "list")} == {"bob", "operator"}


def test_a_cluster_whose_keys_are_copied_into_a_younger_etcd_is_recovered(etcd, up):
    with etcd.running():
        etcd.age()
        cluster, job = with_a_user_and_a_job(up, etcd)
        cluster.down()
        backup = values(etcd)
    shutil.rmtree(etcd.data)
    with etcd.running():
        etcd.put(backup.items())
        cluster.start(*cluster.pids)
        check_recovery(cluster, job)


def test_running_nodes_log_in_to_an_etcd_that_is_restored_from_a_snapshot(etcd, up, tmp_path, monkeypatch):
    with etcd.running():
        etcd.age()
        etcd.require_login(monkeypatch)
        cluster, job = with_a_user_and_a_job(up, etcd)
        etcd.control("snapshot", "save", tmp_path / "snapshot")
        # A call that is cut off would cost a node its token.
        cluster.freeze(*cluster.pids)
    shutil.rmtree(etcd.data)
    etcd.control("snapshot", "restore", tmp_path / "snapshot", *etcd.member)
    with etcd.running():
        cluster.thaw(*cluster.pids)
        check_recovery(cluster, job)


def test_nodes_that_may_not_defragment_a_full_etcd_say_how_its_root_can(etcd, up, monkeypatch):
    with etcd.running(f"--quota-backend-bytes={8 << 20}"):
        etcd.require_login(monkeypatch)
        cluster = up(1, "--etcd", etcd.urls[0])
        with cluster.held():
            refusals = (etcd.attempt("put", f"other/{key}", text="x" * 1_000_000).stderr for key in range(100))
            assert any("space exceeded" in it for it in refusals)
            deleted = json.loads(etcd.control("del", "--prefix", "other/", "-w", "json"))
            etcd.control("compact", deleted["header"]["revision"], "--physical")
        request = {"key": "after", "model": "mosaic:64x64"}
        rig.until(lambda: "etcdctl defrag" in str(call(cluster, "n1", "POST", "jobs", request, seconds=20)), "advice")
        etcd.control("defrag")
        etcd.control("alarm", "disarm")
        finish(cluster, "n1", "after")


@pytest.mark.parametrize(
    "refusal, advice",
    [
        (
            "CommonName of client sending a request against gateway will be ignored and not used as expected\n",
            "common name",
        ),
        ('{"message": "etcdserver: permission denied"}', "needs `readwrite`"),
        ("the proxy is being moved", "the proxy is being moved"),
    ],
    ids=["common name", "no right", "other"],
)
def test_a_refusal_of_etcds_is_passed_on_with_its_remedy(folders, refusal, advice):
    class Refusing(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(400)
            self.end_headers()
            self.wfile.write(refusal.encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Refusing) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster = folders(Plain).plan(1)
        cluster.run("n1", etcd=f"http://127.0.0.1:{server.server_port}")
        rig.until(lambda: advice in str(call(cluster, "n1", "GET", "jobs", seconds=20)), "the advice")
        server.shutdown()


def await_halt(cluster):
    def is_halted():
        status, body = call(cluster, "n1", "GET", "users", seconds=20)
        assert status != 200
        return "etcd has gone backwards" in str(body)

    rig.until(is_halted, "etcd to be halted")


@pytest.mark.parametrize("how", ["one by one, the users last", "in batches, in order"])
def test_nobody_leads_from_a_backup_that_is_only_partly_restored(etcd, up, how):
    with etcd.running():
        cluster, job = with_a_user_and_a_job(up, etcd)
        cluster.down()
        backup = sorted(values(etcd).items())
        if how.startswith("one"):
            backup.sort(key=lambda pair: pair[0].endswith(b"/users"))
        cut = next(at for at, (key, _) in enumerate(backup) if key.endswith(b"/users"))
        # The keys of a first batch have one revision, as those that matter here have already.
        etcd.put(backup[:cut] if how.startswith("one") else [])
        for key, _ in backup[cut:]:
            ask(etcd, "deleterange", key=key)
        cluster.start(*cluster.pids)
        await_halt(cluster)
        etcd.put(backup[cut:])
        check_recovery(cluster, job)


def test_nobody_leads_from_an_etcd_that_has_lost_a_single_key(etcd, up):
    with etcd.running():
        cluster = up(3, "--etcd", etcd.urls[0])
        users.add(cluster, "bob")
        cluster.down()
        (key,) = (key for key in values(etcd) if key.endswith(b"/state/users"))
        ask(etcd, "deleterange", key=key)
        cluster.start(*cluster.pids)
        await_halt(cluster)


@pytest.mark.parametrize("meddling", ["old users", "a forgotten job", "no state", "no header"])
def test_single_keys_that_are_deleted_or_put_back_halt_etcd_and_a_recovery_undoes_that(etcd, up, meddling):
    with etcd.running():
        cluster = up(1, "--etcd", etcd.urls[0])
        token, forgotten = users.add(cluster, "ada"), finish(cluster, "n1", "forgotten")
        backup = values(etcd)
        job = finish(cluster, "n1", "precious")
        cluster.ask("forget", forgotten)
        users.revoke(cluster, "ada")
        labels = cluster.fetch(job)
        cluster.down()
        deleted, restored = {
            "old users": (None, "/users"),
            "a forgotten job": (f"-forgotten/{forgotten}", forgotten),
            "no state": (f"{job}/state", None),
            "no header": (f"{job}/header", None),
        }[meddling]
        if deleted:
            ask(etcd, "deleterange", key=next(key for key in values(etcd) if deleted in key.decode()))
        etcd.put(pair for pair in backup.items() if restored and restored in pair[0].decode())
        cluster.start("n1")
        rig.until(lambda: cluster.count_in_logs("other records than were committed"), "the leader to notice")
        rig.until(lambda: cluster.recover()["recovered"], "etcd to be halted")
        assert [(it["job"], it["state"]) for it in cluster.jobs()] == [(job, "done")]
        assert call(cluster, "n1", "GET", "session", token=token)[0] == 401
        assert (cluster.fetch(job) == labels).all()

        cluster.kill("n1")
        cluster.start("n1")
        all_serve(cluster, job)


def test_a_job_that_is_publishing_says_in_time_that_etcd_is_full(etcd, up, bucket):
    is_writing, may_write = threading.Event(), threading.Event()
    bucket.meddle = lambda request: request.body.startswith(b"II") and (is_writing.set() or not may_write.wait())
    with etcd.running(f"--quota-backend-bytes={8 << 20}"), contextlib.ExitStack() as stack:
        stack.callback(may_write.set)
        cluster = up(3, "--etcd", etcd.urls[0], "--allow-write=s3://bucket")
        job = cluster.ask("label", "mosaic:64x64", "-o", "s3://bucket/map.tif", "--detach")[0]["job"]
        rig.until(is_writing.is_set, "the publisher")
        refusals = (etcd.attempt("put", f"other/{key}", text="x" * 1_000_000).stderr for key in range(100))
        assert any("space exceeded" in it for it in refusals)
        reason = lambda name: (call(cluster, name, "GET", f"jobs/{job}")[1] or {}).get("reason")
        assert wait(lambda: all(rig.side_by_side(reason, list(cluster.pids))), 30)

        may_write.set()
        deleted = json.loads(etcd.control("del", "--prefix", "other/", "-w", "json"))
        etcd.control("compact", deleted["header"]["revision"], "--physical")
        rig.until(lambda: (call(cluster, "n1", "GET", f"jobs/{job}")[1] or {}).get("state") == "done", "the end")
