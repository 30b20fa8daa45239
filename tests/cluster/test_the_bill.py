"""A user caps a job's cores, sees what it took, and lets idle workers go."""

import subprocess

import numpy as np
import zarr

import jobs
import network
import rig


def test_a_job_that_is_capped_at_one_core_runs_on_one_node_and_tells_its_work(up, tmp_path):
    cluster, model = up(3), "mosaic:1024x1024,seed=2"
    done = cluster.ask("label", model, "-o", tmp_path / "map.npy", "--max-cores", 1)[-1]
    assert done["digest"] == jobs.label(model).done["digest"]
    assert 0 < done["stats"]["core_seconds"] <= done["stats"]["seconds"]
    assert "--max-cores is for a job on a cluster" in jobs.run("label", model, "--max-cores", 1, "--dry-run").stderr


def test_a_job_tells_its_requests_for_its_input_and_its_logs(up, real_s3, monkeypatch, tmp_path):
    for name, value in real_s3.env().items():
        monkeypatch.setenv(name, value)
    logits = np.random.default_rng(1).normal(size=(5, 256, 256)).astype(np.float32)
    zarr.create_array(tmp_path / "in/a.zarr", data=logits, chunks=(5, 32, 32), dimension_names=["band", "y", "x"])
    real_s3.upload(tmp_path / "in")
    cluster = up(1, "--store", f"{real_s3.url}/cluster", "--allow-read", f"{real_s3.url}/a.zarr")
    words = (
        "--scores",
        "logits",
        "--trust-input",
        "--tile",
        32,
        "--tolerance",
        0,
        "--max-rounds",
        8,
        "--rounds-ahead",
        1,
    )
    done = cluster.ask("label", f"{real_s3.url}/a.zarr", *words, "-o", tmp_path / "map.npy")[-1]
    # A node tells its counts after each saved round at the latest, so only those of the last rounds may be missing.
    assert done["round"] == 8
    assert done["stats"]["requests"]["reads"] >= 32 and done["stats"]["requests"]["writes"] >= 4


def test_an_idle_worker_exits_by_itself(up, tmp_path):
    cluster = up(1)
    options = {
        "data": tmp_path / "worker",
        "credentials": cluster.credentials,
        "listen": f"{network.loopback_address()}:9000",
        "join": cluster.addresses()[0],
        "cluster-id": cluster.get("node")["cluster"],
        "threads": 1,
        "exit-when-idle": "2s",
    }
    command = jobs.command("node", "--worker", *(f"--{key}={value}" for key, value in options.items()))
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as worker:
        try:
            rig.until(lambda: worker.poll() is not None, "the worker to exit")
        finally:
            worker.kill()
        assert worker.returncode == 0 and "it has been idle" in worker.stderr.read()
