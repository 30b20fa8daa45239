"""Open bugs that take minutes or a steady machine to show, so `make test` leaves this file out: a fleet at its limits."""

import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import threading
import time

import numpy as np
import pytest
import zarr

import footprint
import jobs
import network
import rig
from bucket import error

STORE, INPUT = "s3://bucket/cluster", "s3://bucket/in/scores.zarr"
READING = "--scores", "logits", "--trust-input"
ENDLESS = "--tolerance", 0, "--patience", 1000


class Fleet:
    """Three core nodes, and workers of any size. Each worker signs with its own name, so the store can tell them apart."""

    def __init__(self, up, folder, *flags, store=True):
        self.folder, self.workers, self.host = folder, {}, network.loopback_address()
        self.shared = ["--allow-read=s3://bucket/in", "--allow-write=s3://bucket/out", *[f"--store={STORE}"] * store]
        self.cluster = up(3, *self.shared, *flags)
        self.ports = iter(range(9000, 12000, 3))

    def add(self, count=1, memory="512MiB", disk="2GiB"):
        names = []
        for port in (next(self.ports) for _ in range(count)):
            name = f"worker{port}"
            options = {
                "name": name,
                "machine": name,
                "data": self.folder / name,
                "credentials": self.cluster.credentials,
                "listen": f"{self.host}:{port}",
                "join": ",".join(self.cluster.addresses()),
                "cluster-id": self.get("node")["cluster"],
                "threads": 1,
                "memory": memory,
                "disk": disk,
                "allow-read": "/",
            }
            command = jobs.command("node", "--worker", *self.shared, *(f"--{key}={it}" for key, it in options.items()))
            with open(self.folder / f"{name}.log", "w") as log:
                env = os.environ | {"AWS_ACCESS_KEY_ID": name}
                self.workers[name] = subprocess.Popen(command, stderr=log, env=env, start_new_session=True)
            names.append(name)
        rig.until(lambda: len(self.shards()) == 3 + len(self.workers), "the workers")
        return names

    def kill(self, *names):
        for name in names:
            worker = self.workers.pop(name)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(worker.pid, signal.SIGKILL)
            worker.wait()

    def get(self, path):
        """The first answer of a core node, if any has one."""
        for address in self.cluster.addresses():
            with contextlib.suppress(OSError):
                response, body = self.cluster.call(address, "GET", path)
                if response.status == 200:
                    return json.loads(body)
        return {}

    def shards(self):
        return [node["shards"] for node in self.get("usage")]

    def submit(self, *words, goal="label"):
        return next(
            event["job"] for event in self.cluster.ask(goal, *words, "--detach") if event["event"] == "submitted"
        )

    def status(self, job):
        return rig.until(lambda: self.get(f"jobs/{job}"), "a status")

    def wait(self, job, test, seconds=rig.HANG_SECONDS):
        """The job's status once it passes a test, or after so long."""
        within(seconds, lambda: test(self.status(job)))
        return self.status(job)


def within(seconds, look):
    deadline = time.monotonic() + seconds
    while not (found := look()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return found


def signer(request):
    return re.search("Credential=([^/]+)/", request.headers["Authorization"])[1]


def has_ended(status):
    return status["state"] in ("done", "failed", "cancelled")


def put_scores(bucket, folder, chunks, side=256, name="scores"):
    """A Zarr of so many chunks each way, which all have the same random logits."""
    shape = 5, chunks * side, chunks * side
    how = {"dtype": "f4", "chunks": (5, side, side), "compressors": None, "dimension_names": ["band", "y", "x"]}
    zarr.create_array(folder / f"in/{name}.zarr", shape=shape, **how)
    bucket.upload(folder / "in")
    bucket.put("chunk", np.random.default_rng(1).normal(size=(5, side, side)).astype("f4").tobytes())
    chunk = bucket.objects.pop("chunk")
    bucket.objects.update({f"in/{name}.zarr/c/0/{y}/{x}": chunk for y in range(chunks) for x in range(chunks)})


def hard_model(folder, side):
    (folder / "model").mkdir()
    return rig.write_frustrated(folder / "model", side, seed=2)


@pytest.fixture
def fleet(bucket, up, tmp_path, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    made = []

    def make(*flags, **how):
        made.append(Fleet(up, tmp_path, *flags, **how))
        return made[-1]

    yield make
    bucket.meddle = lambda request: None
    for it in made:
        it.kill(*list(it.workers))


def throttle(bucket, rate):
    """Beyond so many requests a second, the store answers as S3 does."""
    lock, state = threading.Lock(), {"tokens": rate, "time": time.monotonic()}

    def meddle(request):
        with lock:
            now = time.monotonic()
            tokens = min(rate, state["tokens"] + (now - state["time"]) * rate)
            state.update(tokens=tokens - (tokens >= 1), time=now)
        return None if tokens >= 1 else error(503, "SlowDown")

    bucket.meddle = meddle


def small_job_during_an_archiving(fleet, bucket, tmp_path, are_workers_replaced):
    it = fleet("--memory", "256MiB")
    workers = it.add(24, memory="256MiB")
    job = it.submit(hard_model(tmp_path, 256), "--tile", 16, "--shards", 256, *ENDLESS, "--max-rounds", 30)
    it.wait(job, has_ended)
    throttle(bucket, rate=60)
    if are_workers_replaced:
        it.kill(*workers)
        it.add(24, memory="256MiB")
    rig.until(lambda: any("/results/" in key for key in list(bucket.objects)), "the archiving to begin")
    terms = it.cluster.unexplained_terms()
    for _ in range(4):
        time.sleep(8)
        try:
            jobs.succeed(
                "label", "mosaic:256x256", "-o", tmp_path / "map.npy", "--cluster", it.cluster.folder, timeout=45
            )
        except subprocess.TimeoutExpired as waited:
            pytest.fail(f"a job of 256 x 256 pixels has not ended after 45 s: {waited.stderr}")
    assert it.cluster.unexplained_terms() - terms < 2, "the leaders could not reach the store"


def test_archiving_under_a_rate_limit_leaves_the_cluster_at_work(fleet, bucket, tmp_path):
    small_job_during_an_archiving(fleet, bucket, tmp_path, are_workers_replaced=True)


def many_rounds_of_many_shards(fleet, tmp_path, shards):
    limit = 128 << 20
    it = fleet("--memory", limit)
    job = it.submit(hard_model(tmp_path, 512), "--tile", 8, "--shards", shards, *ENDLESS, "--max-rounds", 50)
    peaks = dict.fromkeys(it.cluster.pids, 0)

    def is_over():
        peaks.update({name: max(peaks[name], footprint.peak_bytes(pid)) for name, pid in it.cluster.pids.items()})
        return max(peaks.values()) > 1.25 * limit or has_ended(it.status(job))

    rig.until(is_over, "the job")
    assert max(peaks.values()) <= limit, (
        f"in round {it.status(job)['saved_round']}, MiB: {[it >> 20 for it in peaks.values()]}"
    )


@pytest.mark.known_bug("FL5", fails_with="max(peaks.values()) <= limit")
def test_the_leader_keeps_to_its_memory_with_the_index_of_a_long_job(fleet, tmp_path):
    many_rounds_of_many_shards(fleet, tmp_path, shards=4096)


def core_nodes_restart(fleet, bucket, tmp_path, is_input_denied_to_them):
    it = fleet("--memory", "512MiB")
    workers = it.add(2)
    put_scores(bucket, tmp_path, chunks=2)
    job = it.submit(INPUT, *READING, "--tile", 32, *ENDLESS)
    it.wait(job, lambda status: status["saved_round"] > 1)
    if is_input_denied_to_them:
        is_denied = lambda request: request.key.startswith("in/") and signer(request) not in workers
        bucket.meddle = lambda request: error(403, "AccessDenied") if is_denied(request) else None
    for name in list(it.cluster.pids):
        it.cluster.kill(name)
        it.cluster.start(name)
        it.cluster.voters()
    before, terms = it.status(job), it.cluster.unexplained_terms()
    status = it.wait(
        job, lambda status: has_ended(status) or status["saved_round"] > before["saved_round"] + 20, seconds=55
    )
    goes_on = has_ended(status) or status["saved_round"] > before["saved_round"] + 20
    # Either the workers run it, or it pauses for its input and leaves the cluster in peace.
    changes = it.cluster.unexplained_terms() - terms
    assert goes_on or ("scores.zarr" in status["reason"] and changes < 2), f"{changes} new leaders; {status['reason']}"


def test_a_job_that_only_workers_can_read_goes_on_or_names_its_input(fleet, bucket, tmp_path):
    core_nodes_restart(fleet, bucket, tmp_path, is_input_denied_to_them=True)


def one_answer_of_the_input(fleet, bucket, tmp_path, trickles):
    it = fleet("--memory", "512MiB")
    [worker] = it.add()
    put_scores(bucket, tmp_path, chunks=12)
    reads, is_over = itertools.count(), threading.Event()

    def meddle(request):
        if trickles and request.key.startswith("in/scores.zarr/c/") and signer(request) == worker and next(reads) == 5:
            status, headers, body = bucket.answer(request)
            request.send_response(status)
            for name, value in (headers | {"Content-Length": len(body)}).items():
                request.send_header(name, str(value))
            request.end_headers()
            for start in range(0, len(body), 1000):
                request.wfile.write(body[start : start + 1000])
                if is_over.wait(1):
                    break
            raise ConnectionError

    bucket.meddle = meddle
    job = it.submit(INPUT, *READING, "--tile", 256, "--max-rounds", 1)
    status = it.wait(job, has_ended, seconds=75)
    is_over.set()
    assert status["state"] == "done", status.get("reason")


def test_one_answer_that_trickles_does_not_hold_up_the_job(fleet, bucket, tmp_path):
    one_answer_of_the_input(fleet, bucket, tmp_path, trickles=True)
