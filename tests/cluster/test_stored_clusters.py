"""The clusters of earlier releases start with this build, and have lost nothing. tests/corpus has them."""

import base64
import contextlib
import fcntl
import http.server
import itertools
import json
import shutil
import subprocess
import threading
import urllib.request
from pathlib import Path

import pytest
import rasterio

import corpus
import jobs
import rig
import stores

every_release = pytest.mark.parametrize("release", corpus.RELEASES)
converted = pytest.mark.parametrize("release", corpus.CONVERTED)

# What a status says of a job however it has ended.
LASTING = "job name key user priority goal settings model submitted saved_round report forget_after_seconds".split()


class OldCluster(rig.Cluster):
    def __init__(self, release, part, folder):
        super().__init__(folder / part / "cluster")
        self.release, self.expected = release, corpus.unpack(release, part, folder)

    def run_as(self, user, *words):
        token = self.folder.parent / f"{user}.token"
        return jobs.run(*words, "--cluster", self.folder, "--token-file", token, "--json", timeout=rig.HANG_SECONDS)

    def check_result(self, job, expected):
        path = self.folder.parent / ("fetched.json" if "weights" in expected else "fetched.npy")
        path.unlink(missing_ok=True)
        assert self.ask("fetch", job, "-o", path) == [expected["report"]]
        if "weights" in expected:
            assert corpus.includes(json.loads(path.read_text()), expected["weights"])
        else:
            assert corpus.digest_of_file(path) == expected["digest"]

    def check_job(self, expected):
        before = expected["status"]
        if before["state"] == "paused" and self.release in corpus.TAGGED:
            return self.check_unfinished(before)
        status = self.status(before["job"])
        assert {key: status[key] for key in LASTING} == {key: before[key] for key in LASTING}
        if before["state"] == "paused":
            assert status["state"] == "failed"
            assert all(words in status["reason"] for words in (self.release, "seamline fetch", "submit it again"))
        else:
            assert corpus.includes(status, {key: before.get(key) for key in ("state", "reason", "done", "output")})
        if "digest" in expected:
            self.check_result(before["job"], expected)
        if "events" in expected:
            events = [it for it in self.ask("watch", before["job"]) if it["event"] != "progress"]
            assert events == expected["events"]

    def check_unfinished(self, before):
        """Within one format a job waits for its engine. If that is this one, it has gone on."""
        self.ask("cancel", before["job"])
        assert self.status(before["job"])["saved_round"] >= before["saved_round"]
        self.ask(
            "fetch",
            before["job"],
            "-o",
            self.folder.parent / f"so-far.{'json' if before['goal'] == 'learn' else 'npy'}",
        )

    def check_all(self):
        assert corpus.includes(self.ask("user", "list"), self.expected["users"])
        assert "was revoked" in self.run_as("revoked", "jobs").stderr
        own = {it["status"]["job"] for it in self.expected["jobs"].values() if it["status"]["user"] == "user"}
        assert own <= {it["job"] for it in jobs.events_of(jobs.output_of(self.run_as("user", "jobs")))}
        assert {it["name"] for it in self.jobs()} == self.expected["jobs"].keys()
        for expected in self.expected["jobs"].values():
            self.check_job(expected)
        again = jobs.run("label", "mosaic:8x8", "--key", "key-forgotten-0", "--detach", "--cluster", self.folder)
        assert again.returncode == 2 and "forgotten" in again.stderr

    def check_new_work(self):
        jobs.output_of(self.run_as("user", "label", "mosaic:64x64", "-o", self.folder.parent / "new.npy"))
        assert (jobs.load(self.folder.parent / "new.npy") == jobs.label("mosaic:64x64").labels).all()


@contextlib.contextmanager
def reserved(release, part):
    """A stored cluster has its addresses, so only one test on a machine can run it at a time, whatever its TMPDIR."""
    with Path("/tmp", f"seamline-{part}-{'all' if part == 'own_etcd' else release}.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


@pytest.fixture
def unpack(release, tmp_path):
    with contextlib.ExitStack() as stack:

        def unpack(part):
            stack.enter_context(reserved(release, part))
            cluster = OldCluster(release, part, tmp_path)
            if part == "own_etcd":
                command = ["etcd", f"--data-dir={tmp_path}/own_etcd/etcd", *cluster.expected["etcd"].split()]
                stack.callback(stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)
            stack.callback(cluster.close)
            return cluster

        yield unpack


@pytest.mark.parametrize(
    "release, part",
    [
        *itertools.product(corpus.RELEASES, ["cluster", "recovered"]),
        *itertools.product(corpus.having("own_etcd"), ["own_etcd"]),
    ],
)
def test_users_jobs_and_results_carry_over(unpack, part):
    cluster = unpack(part)
    for _ in range(2):
        cluster.down()
        cluster.up("--reset-roots").check_all()
    cluster.check_new_work()


@pytest.mark.parametrize("release", corpus.having("store"))
def test_a_cluster_with_a_store_serves_its_results_and_updates_its_map(unpack, tmp_path, monkeypatch):
    cluster = unpack("store")
    with stores.s3(corpus.BUCKET) as bucket:
        bucket.upload(tmp_path / "store/bucket")
        for name, value in bucket.env().items():
            monkeypatch.setenv(name, value)
        cluster.up().check_all()
        command = *cluster.expected["command"].split(), "--update"
        updates = [jobs.events_of(jobs.output_of(cluster.run_as("user", *command)))[-1] for _ in range(2)]
        cluster.down()
    before = cluster.expected["jobs"]["published"]["report"]
    # A proof of 0.4.0 does not say what its input's bytes stood for, so its nine tiles are solved once more.
    assert [done["update"]["changed_tiles"] for done in updates] == [9 if cluster.release == "0.4.0" else 0, 0]
    assert {done["score"] for done in updates} == {before["score"]}
    assert not any(done["update"]["changed_pixels"] for done in updates)


@pytest.mark.parametrize("release", corpus.having("manifests"))
def test_a_cluster_whose_jobs_have_manifests_serves_their_results_and_updates_their_maps(unpack, tmp_path, monkeypatch):
    cluster = unpack("manifests")
    with stores.s3("manifests") as bucket:
        bucket.upload(tmp_path / "manifests/bucket")
        for name, value in bucket.env().items():
            monkeypatch.setenv(name, value)
        cluster.up().check_all()
        for name, command in cluster.expected["commands"].items():
            done = jobs.events_of(jobs.output_of(cluster.run_as("user", *command.split(), "--update")))[-1]
            assert (done["update"]["parent"], done["update"]["changed_pixels"]) == (1, 0)
            assert done["update"]["parent_digest"] == cluster.expected["jobs"][name]["report"]["digest"]
        cluster.down()


@pytest.mark.parametrize("release", ["0.3.0"])
def test_the_rivals_and_the_spare_of_a_merged_cluster_keep_their_ids_and_results(unpack):
    cluster = unpack("merged").up("--reset-roots")
    cluster.check_all()
    cluster.check_result(cluster.expected["spare"]["job"], cluster.expected["spare"])
    cluster.check_new_work()


@every_release
def test_an_old_result_is_fetched_as_the_map_that_its_release_wrote(unpack, tmp_path):
    cluster = unpack("cluster").up("--reset-roots")
    for name in ("map.tif", "map.vrt", "map.zarr"):
        cluster.ask("fetch", "detached-tif", "-o", tmp_path / name)
        with rasterio.open(tmp_path / name) as new, rasterio.open(tmp_path / "cluster/maps" / name) as old:
            assert (new.read() == old.read()).all()
            assert (new.crs, new.transform, new.nodata) == (old.crs, old.transform, old.nodata)
            versionless = {
                key: value for key, value in old.tags().items() if corpus.version(cluster.release) not in value
            }
            assert new.tags().items() >= versionless.items()
    cluster.ask("fetch", "window", "-o", tmp_path / "window.tif")
    with rasterio.open(tmp_path / "window.tif") as window:
        assert tuple(window.bounds) == (500016, 4099960, 500056, 4099992)
        assert window.colormap(1)[1][:3] == (0x1B, 0x78, 0x37)


@converted
def test_old_results_outlast_every_node_that_had_them(unpack):
    cluster = unpack("cluster").up("--reset-roots")
    for _ in range(3):
        cluster.add()
    for name in ("n1", "n2", "n3"):
        cluster.leave(name)
    cluster.check_all()


@pytest.mark.parametrize("release", ["0.3.0"])
def test_a_lost_result_that_only_its_release_could_make_again_is_refused_for_good(unpack):
    cluster = unpack("recovered").up("--reset-roots")
    cluster.check_all()
    cluster.down()
    for segment in cluster.folder.glob("n[0-9]/files/*.log"):
        segment.unlink()
    path = f"jobs/{cluster.expected['jobs']['before']['status']['job']}/labels"
    address = cluster.up().addresses()[0]
    answer, body = rig.until(
        lambda: (it := cluster.call(address, "GET", path))[0].status != 503 and it, "a final answer"
    )
    assert answer.status == 409 and b"only Seamline 0.3.0" in body
    assert cluster.status("before")["state"] == "done" and not cluster.count_in_logs("rewinding")


@every_release
def test_an_old_cluster_that_has_lost_its_quorum_is_recovered(unpack):
    cluster = unpack("recovered")
    cluster.start("n1")
    assert cluster.recover()["recovered"]
    cluster.wipe("n2", "n3")
    cluster.start("n2", "n3", "n4", "n5")
    cluster.check_all()


@converted
@pytest.mark.parametrize("lost", ["state/users", "state/job-forgotten/"])
def test_an_etcd_that_is_behind_the_nodes_at_the_upgrade_is_not_believed(unpack, lost):
    cluster = unpack("own_etcd")
    key = f"seamline/{json.loads((cluster.folder / 'cluster.json').read_text())['id']}/{lost}".encode()
    body = json.dumps({"key": base64.b64encode(key).decode(), "range_end": base64.b64encode(key + b"~").decode()})
    url = cluster.expected["etcd"].split()[1] + "/v3/kv/deleterange"

    def delete():
        with contextlib.suppress(OSError), urllib.request.urlopen(url, body.encode()) as answer:
            return json.load(answer)

    assert int(rig.until(delete, "etcd")["deleted"])
    cluster.start(*(path.name for path in cluster.folder.glob("n[0-9]")))
    rig.until(lambda: cluster.count_in_logs("in etcd are converted"), "the conversion")
    rig.until(lambda: cluster.recover()["recovered"], "etcd to be halted")
    cluster.check_all()


@converted
@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace, to kill the program at a system call")
def test_a_node_that_is_killed_again_and_again_while_it_converts_loses_nothing(unpack):
    cluster = unpack("cluster")
    for name in ("n1", "n2", "n3"):
        node = "node", "--data", cluster.disk(name), "--credentials", cluster.credentials
        for call, count in [("fsync", 5), ("rename", 1), ("unlink", 2), ("rename", 1), ("rename", 3), ("rmdir", 1)]:
            assert corpus.kill_at(call, count, jobs.command(*node, "--listen", cluster.addresses()[0]))
            assert not (cluster.disk(name) / corpus.MARKER).exists()
    cluster.up("--reset-roots").check_all()


@contextlib.contextmanager
def counting_relay(target):
    """Passes calls on to etcd, but only as many transactions as its `allowed` says."""

    class Relay(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if self.path.endswith("kv/txn"):
                server.allowed -= 1
                if server.allowed < 0:
                    return self.send_error(503)
                server.is_converted = b"request_range" in body
            with contextlib.suppress(OSError), urllib.request.urlopen(target + self.path, body) as answer:
                self.send_response(200)
                self.end_headers()
                self.wfile.write(answer.read())

        def log_message(self, *_):
            pass

    with http.server.HTTPServer(("127.0.0.1", 0), Relay) as server:
        server.is_converted = False
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@converted
def test_the_conversion_of_etcd_loses_nothing_if_it_is_killed_ever_later(unpack):
    cluster = unpack("own_etcd")
    name = json.loads((cluster.folder / "cluster.json").read_text())["id"]
    node = "node", "--data", cluster.disk("n1"), "--credentials", cluster.credentials, "--cluster-id", name
    with counting_relay(cluster.expected["etcd"].split()[1]) as relay:
        where = "--listen", cluster.addresses()[0], "--etcd", f"http://127.0.0.1:{relay.server_port}"
        for allowed in itertools.count(1):
            relay.allowed = allowed
            with subprocess.Popen(jobs.command(*node, *where)) as process:
                try:
                    rig.until(lambda: relay.allowed < 0 or relay.is_converted, "the node to get so far")
                finally:
                    process.kill()
            if relay.is_converted:
                break
    assert allowed > 8
    cluster.up().check_all()


@pytest.mark.parametrize("release", ["0.3.0"])
@pytest.mark.parametrize(
    "is_old",
    [
        pytest.param(False, id="control"),
        pytest.param(True, marks=pytest.mark.known_bug("W7", fails_with="was started by engine")),
    ],
)
def test_an_old_result_is_fetched_with_its_confidence(unpack, tmp_path, is_old):
    cluster = unpack("recovered").up("--reset-roots")
    if not is_old:
        model = cluster.expected["jobs"]["before"]["status"]["model"]
        cluster.ask("label", model, "--name", "after", "-o", tmp_path / "after.npy")
    outputs = "-o", tmp_path / "map.tif", "--confidence", tmp_path / "confidence.tif"
    cluster.ask("fetch", "before" if is_old else "after", *outputs)
    assert (tmp_path / "confidence.tif").exists()
