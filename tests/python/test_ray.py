"""Seamline's nodes, launched on a real Ray cluster."""
import os
import signal
from pathlib import Path

import pytest
import ray

import rig
import seamline
import seamline.ray
from ray_cluster import live_processes

ROUNDS = 400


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
        return seamline.ray.start(tmp_path / "team", data=str(tmp_path / "disks"), workers="spot", threads=1, memory="512MiB", timeout=300)

    cloud.up(4)
    cluster = start()
    assert start().nodes() == cluster.nodes(), "a second call must find the same nodes"

    # A node that dies is started again, and a machine that joins gets one.
    victim = cluster.nodes()[0]
    os.kill(victim["pid"], signal.SIGKILL)
    cloud.join(4, '--resources={"spot": 1}')
    rig.until(lambda: any(node["restarted"] for node in cluster.nodes()), "a restart")
    rig.until(lambda: sum(node["up"] for node in cluster.client.nodes()) == 5, "five nodes")
    workers = [node["address"] for node in cluster.client.nodes() if node["role"] == "worker"]
    assert workers == [f"{cloud.hosts[4]}:7400"]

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


def test_the_head_in_these_tests_asks_no_metadata_service(cloud):
    cloud.up(1)
    log = Path(cloud.scratch.name, "session_latest/logs/dashboard.log")
    rig.until(lambda: "Usage reporting is disabled" in log.read_text(), "the head to have looked where it runs")
    assert not cloud.has_reached_out()
