"""A user caps a job's cores, sees what it took, and lets idle workers go."""

import subprocess

import jobs
import network
import rig


def test_a_job_that_is_capped_at_one_core_runs_on_one_node_and_tells_its_work(up, tmp_path):
    cluster, model = up(3), "mosaic:1024x1024,seed=2"
    done = cluster.ask("label", model, "-o", tmp_path / "map.npy", "--max-cores", 1)[-1]
    assert done["digest"] == jobs.label(model).done["digest"]
    assert 0 < done["stats"]["core_seconds"] <= done["stats"]["seconds"]
    assert "--max-cores is for a job on a cluster" in jobs.run("label", model, "--max-cores", 1, "--dry-run").stderr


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
