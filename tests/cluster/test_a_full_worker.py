"""A small worker whose memory is taken by running jobs."""

import subprocess

import jobs
import network
import rig


def test_a_busy_small_worker_has_no_job_refused_that_the_idle_cluster_takes(up, tmp_path):
    cluster = up(1, "--memory", "2GiB", "--disk", "100GiB")
    options = {
        "data": tmp_path / "worker",
        "credentials": cluster.credentials,
        "listen": f"{network.loopback_address()}:9000",
        "join": cluster.addresses()[0],
        "cluster-id": cluster.get("node")["cluster"],
        "threads": 8,
        "memory": "128MiB",
        "disk": "100GiB",
    }
    command = jobs.command("node", "--worker", *(f"--{key}={value}" for key, value in options.items()))
    dry_run = "label", "mosaic:4096x4096", "--tile", 16, "--shards", 40_000, "--dry-run"
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as worker:
        try:
            rig.until(lambda: len(cluster.get("usage")) == 2, "the worker")
            assert jobs.run(*dry_run, "--cluster", cluster.folder).returncode == 0, "the idle cluster lacks the room"
            endless = "label", "mosaic:4096x4096,noise=200", "--tile", 32, "--tolerance", 0, "--detach"
            job = cluster.ask(*endless)[0]["job"]
            rig.until(lambda: cluster.status(job)["progress"] > 0, "the job to run")
            cluster.ask(*dry_run)
        finally:
            worker.kill()
