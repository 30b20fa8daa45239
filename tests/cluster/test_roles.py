"""Workers only compute. They never vote or lead, and the cluster does not wait for them."""

import contextlib
import os
import shutil
import signal
import subprocess
import time

import jobs
import rig
from vouching import address, all_serve, finish


def of_role(cluster, role):
    return [name for name, node in cluster.nodes().items() if node["role"] == role]


def test_only_core_nodes_vote_and_lead_whoever_dies(up):
    cluster = up(3, "--workers", 4)
    core, workers = of_role(cluster, "core"), of_role(cluster, "worker")
    assert (core, len(workers)) == (["n1", "n2", "n3"], 4)
    assert cluster.having("voter") == core
    job = finish(cluster, workers[0], "through a worker")

    for _ in range(2):
        leader = cluster.leader()
        cluster.kill(leader)
        assert cluster.leader() in core
        assert set(cluster.having("voter")) < set(core)
        cluster.start(leader)
        rig.until(lambda: cluster.having("voter") == core, "the vote to return")

    cluster.kill(*workers, cluster.leader())
    all_serve(cluster, job, names=cluster.having("up"))
    assert not any("this node leads" in cluster.log_of(name) for name in workers)


def test_a_worker_hands_back_its_work_on_sigterm_and_a_dead_one_is_forgotten(up, long_work):
    cluster = up(3, "--workers", 1)
    silent = rig.succeed("cluster", "add", cluster.folder, "--worker").strip()
    assert of_role(cluster, "worker") == ["n4", silent]
    client = cluster.follow(*long_work.arguments)
    client.advance(2)

    os.kill(cluster.pids["n4"], signal.SIGTERM)
    cluster.freeze(silent)
    rig.until(lambda: not rig.processes_in(cluster.pids["n4"]), "the worker to exit")
    assert "has handed back its work" in cluster.log_of("n4")
    cluster.finish(client, long_work.expected)
    rig.until(lambda: {node["role"] for node in cluster.get("nodes")} == {"core"}, "both to be forgotten")

    cluster.leave(silent)
    assert silent not in cluster.nodes() and not cluster.disk(silent).exists()


def test_workers_that_get_notice_while_they_paint_leave_without_a_panic(up, tmp_path):
    """Their pieces wait for outputs that only a frozen node has, and that the input can no longer give."""
    cluster = up(3, "--workers", 3, "--replicas", 1)
    jobs.write_mosaic(tmp_path / "model", 64, 4200, seed=1)
    job = cluster.ask("label", tmp_path / "model", "--max-rounds", 1, "--shards", 12, "--detach")[0]["job"]
    rig.until(lambda: cluster.count_in_logs(f"job {job} is archived"), "the job to be archived")
    shutil.rmtree(tmp_path / "model")
    workers = of_role(cluster, "worker")
    cluster.freeze(next(name for name in of_role(cluster, "core") if name != cluster.leader()))
    with contextlib.ExitStack() as stack:
        for name in workers:
            through = (
                "--cluster",
                f"https://{address(cluster, name)}",
                "--token-file",
                cluster.credentials / "operator.token",
            )
            fetch = stack.enter_context(
                subprocess.Popen(jobs.command("fetch", job, "-o", tmp_path / f"{name}.tif", *through))
            )
            stack.callback(fetch.kill)
        # Nothing shows that a piece has begun to wait. If none has, the test only shows less.
        time.sleep(2)
        for name in workers:
            os.kill(cluster.pids[name], signal.SIGTERM)
        rig.until(lambda: not any(rig.processes_in(cluster.pids[name]) for name in workers), "the workers to exit")
    assert not cluster.count_in_logs("panicked")


def test_a_recovery_does_not_wait_for_workers_and_they_follow_it(up):
    cluster = up(3, "--workers", 2)
    job = finish(cluster, "n1", "before")
    cluster.kill("n2", "n3")
    assert cluster.recover(at="n1")["recovered"]
    cluster.kill("n5")
    all_serve(cluster, job, names=["n1", "n4"])
    assert len(cluster.identities()) == 1 and cluster.having("voter") == ["n1"]


def test_a_worker_without_seeds_is_refused(tmp_path):
    rig.succeed("credentials", tmp_path / "keys")
    ran = jobs.run("node", "--worker", "--data", tmp_path / "data", "--credentials", tmp_path / "keys")
    assert ran.returncode == 2 and "a worker needs --join" in ran.stderr


def test_workers_do_not_count_among_the_machines_that_a_drain_needs(up):
    cluster = up(3, "--workers", 1)
    response, body = cluster.call(cluster.nodes()["n1"]["address"], "POST", "node/drain")
    assert response.status == 409 and b"2 machines would be up" in body


def test_a_worker_can_be_drained_however_few_core_nodes_there_are(up):
    cluster = up(1, "--workers", 1)
    jobs.succeed("drain", "n2", "--cluster", cluster.folder)
    assert "cannot be drained" in jobs.run("drain", "n1", "--cluster", cluster.folder).stderr
