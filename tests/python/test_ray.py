"""A real Ray cluster of several nodes, each at a loopback address of its own."""
import contextlib
import os
import random
import secrets
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
import ray

import rig
import seamline
import seamline.ray

ROUNDS = 400

# Ray reads its token once in a process.
TOKEN = secrets.token_hex()


class RayCluster:
    """Each node is a process group, so that it can be killed as a machine would be."""

    def __init__(self):
        self.hosts = [f"127.{random.randrange(1, 255)}.{random.randrange(256)}.{last}" for last in range(2, 7)]
        self.machines = {}
        # A socket's path must be short, and pytest's folders are not.
        self.scratch = tempfile.TemporaryDirectory(prefix="ray")

    def up(self, machines):
        self.port = random.randrange(10_000, 16_000)
        self.start(0, "--head", f"--port={self.port}", "--include-dashboard=false", f"--temp-dir={self.scratch.name}")
        for machine in range(1, machines):
            self.join(machine)

    def join(self, machine):
        self.start(machine, f"--address={self.hosts[0]}:{self.port}")

    def start(self, machine, *options):
        command = [Path(sys.executable).with_name("ray"), "start", "--block", f"--node-ip-address={self.hosts[machine]}"]
        command += ["--num-cpus=0", "--object-store-memory=80000000", "--disable-usage-stats"]
        # Workers take whatever ports are free, since these nodes share one host.
        command += ["--min-worker-port=0", "--max-worker-port=0", "--dashboard-agent-listen-port=0", *options]
        log = Path(self.scratch.name, f"{machine}.log")
        with log.open("w") as out:
            process = self.machines[machine] = subprocess.Popen(command, stdout=out, stderr=out, start_new_session=True)
        rig.until(lambda: process.poll() is not None or "--block" in log.read_text(), "a Ray node")
        assert process.poll() is None, log.read_text()
        if machine == 0:
            ray.init(address=f"{self.hosts[0]}:{self.port}", _node_ip_address=self.hosts[0], log_to_driver=False)

    def kill(self, *machines):
        """Ray gives its workers process groups of their own, but they stay in their machine's session."""
        sessions = [self.machines.pop(machine) for machine in machines]
        while victims := [pid for pid in live_processes() if session_of(pid) in [it.pid for it in sessions]]:
            for pid in victims:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            for process in sessions:
                process.poll()

    def down(self):
        ray.shutdown()
        self.kill(*self.machines)


def live_processes():
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            if (path / "stat").read_text().rpartition(")")[2].split()[0] != "Z":
                yield int(path.name)


def session_of(pid):
    with contextlib.suppress(ProcessLookupError):
        return os.getsid(pid)


@pytest.fixture
def cloud(monkeypatch):
    monkeypatch.setenv("RAY_AUTH_MODE", "token")
    monkeypatch.setenv("RAY_AUTH_TOKEN", TOKEN)
    cluster = RayCluster()
    yield cluster
    cluster.down()
    cluster.scratch.cleanup()


def advance(job):
    """Returns once every shard has worked again, while the job still has far to go."""
    wanted = job.status()["saved_round"] + rig.BEYOND_THE_WINDOW
    reached = next(event["round"] for event in job.watch(wanted) if event["event"] == "round")
    assert reached == wanted < ROUNDS


@pytest.mark.filterwarnings("ignore::seamline.NotConverged")
def test_a_job_outlasts_a_node_a_machine_and_the_head(cloud, tmp_path):
    model = rig.write_frustrated(tmp_path, 320, seed=4)
    settings = dict(tile=64, tolerance=0, max_rounds=ROUNDS, patience=ROUNDS)
    expected = seamline.label(model, threads=2, **settings)

    def start():
        return seamline.ray.start(tmp_path / "team", data=str(tmp_path / "disks"), threads=1, memory="512MiB", timeout=300)

    cloud.up(4)
    cluster = start()
    assert start().nodes() == cluster.nodes(), "a second call must find the same nodes"

    # A node that dies is started again, and a machine that joins gets one.
    victim = cluster.nodes()[0]
    os.kill(victim["pid"], signal.SIGKILL)
    cloud.join(4)
    rig.until(lambda: any(node["restarted"] for node in cluster.nodes()), "a restart")
    rig.until(lambda: sum(node["up"] for node in cluster.client.nodes()) == 5, "five nodes")

    job = cluster.client.submit(model, **settings)
    advance(job)
    cloud.kill(2)
    assert job.status()["state"] != "done", "the job was over before the fault"
    found = job.result()
    assert (found.digest, found.rounds) == (expected.digest, expected.rounds)

    job = cluster.client.submit(model, **settings)
    advance(job)
    saved = job.status()["saved_round"]
    cloud.down()
    cloud.up(5)
    job = start().client.job(job.name)
    assert saved <= job.status()["saved_round"] and saved < ROUNDS - rig.BEYOND_THE_WINDOW
    found = job.result()
    assert (found.digest, found.rounds) == (expected.digest, expected.rounds)
    assert (found.labels == expected.labels).all()

    cluster = start()
    pids = {node["pid"] for node in cluster.nodes()}
    cluster.stop()
    assert not pids & set(live_processes())


@pytest.mark.filterwarnings("ignore::seamline.NotConverged")
def test_ray_nodes_that_share_a_host_each_count_as_a_machine(cloud, tmp_path):
    model = rig.write_frustrated(tmp_path, 320, seed=5)
    settings = dict(tile=64, tolerance=0, max_rounds=ROUNDS // 4, patience=ROUNDS)
    cloud.hosts = cloud.hosts[:1] * 4
    cloud.up(4)
    with pytest.warns(UserWarning, match="fewer than 3 hosts"):
        cluster = seamline.ray.start(tmp_path / "team", data=str(tmp_path / "disks"), threads=1, memory="512MiB", timeout=300)
    assert len({node["machine"] for node in cluster.client.nodes()}) == 4
    job = cluster.client.submit(model, **settings)
    cloud.kill(2)
    assert job.result().digest == seamline.label(model, threads=2, **settings).digest


@pytest.mark.filterwarnings("ignore:Ray had fewer")
def test_a_node_that_cannot_start_says_why(cloud, tmp_path):
    cloud.up(1)
    with pytest.raises(seamline.Failed, match="cannot start.*no-such-etcd"):
        seamline.ray.start(tmp_path / "team", data=str(tmp_path / "disks"), etcd_program="no-such-etcd", timeout=300)
