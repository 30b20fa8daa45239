"""Open bugs that take minutes or a steady machine to show, so `make test` leaves this file out: many jobs, and long waits."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import jobs
import rig
import users


def submit_many(cluster, tmp_path, numbers):
    """Jobs of four small tiles that outlast any test."""
    if not (model := tmp_path / "tiny").exists():
        model.mkdir()
        rig.write_frustrated(model, 32, seed=1)
    config, addresses = {"tile": 16, "tolerance": 0, "patience": 10**5, "max_rounds": 10**5}, cluster.addresses()

    def submit(number):
        return cluster.call(
            addresses[number % len(addresses)],
            "POST",
            "jobs",
            {"key": str(number), "model": str(model), "config": config},
        )[0].status

    with ThreadPoolExecutor(16) as pool:
        assert set(pool.map(submit, numbers)) == {200}


def rounds_beside_many_jobs(up, tmp_path, count):
    """How fast Bob's job goes beside `count` jobs of another user, as a part of how fast it goes beside eight."""
    cluster = up(3, "--memory", "512MiB")
    token = users.add(cluster, "bob")
    (tmp_path / "bobs").mkdir()
    model = (
        rig.write_frustrated(tmp_path / "bobs", 192, seed=2),
        "--tile",
        32,
        "--tolerance",
        0,
        "--patience",
        10**5,
        "--max-rounds",
        10**5,
    )
    job = jobs.succeed("label", *model, "--detach", "--cluster", cluster.folder, env={"SEAMLINE_TOKEN": token}).strip()

    def rounds():
        time.sleep(2)
        first = cluster.status(job)["saved_round"]
        time.sleep(8)
        return cluster.status(job)["saved_round"] - first

    submit_many(cluster, tmp_path, range(8))
    before = rounds()
    if count > 8:
        submit_many(cluster, tmp_path, range(8, count))
    after = rounds()
    assert 3 * after >= before, f"{after} rounds beside {count} jobs of one user, and {before} beside eight"


@pytest.mark.known_bug("TC3", fails_with="3 * after >= before")
def test_a_users_many_jobs_take_no_more_from_another_user_than_a_few(up, tmp_path):
    rounds_beside_many_jobs(up, tmp_path, 990)


def restart_a_node_among_jobs(up, tmp_path, count):
    limit = 192 * users.MIB
    cluster = up(3, "--memory", limit)
    submit_many(cluster, tmp_path, range(count))
    cluster.kill(node := cluster.workers()[0])
    cluster.start(node)
    most, deadline = 0, time.monotonic() + 12
    while time.monotonic() < deadline and most <= 2 * limit:
        most = max(most, users.held_by(cluster.pids[node]))
        time.sleep(0.05)
    assert most <= limit, f"a node and its children hold {most // users.MIB} MiB"


@pytest.mark.known_bug("TC4", fails_with="most <= limit")
def test_a_node_that_restarts_among_many_jobs_keeps_to_its_memory(up, tmp_path):
    restart_a_node_among_jobs(up, tmp_path, 990)


def fetch_while_the_rounds_are_made_again(up, tmp_path, is_cancelled):
    """As in test_remaking.py: the only copies are lost, and the machine is so slow that making them again takes over a minute."""

    def signal_children(number):
        children = rig.processes_running("quarantine", cluster.pids["n1"])
        for pid in children:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        return bool(children)

    cluster = up(1)
    (tmp_path / "model").mkdir()
    model = (
        rig.write_frustrated(tmp_path / "model", 128, seed=1),
        "--tile",
        32,
        "--tolerance",
        0,
        "--patience",
        10**5,
        "--max-rounds",
        10**5,
    )
    job = cluster.ask("label", *model, "--detach")[0]["job"]
    rig.until(lambda: cluster.status(job)["saved_round"] > 400, "enough rounds")
    if is_cancelled:
        cluster.ask("cancel", job)
    cluster.kill("n1")
    for segment in cluster.disk("n1").glob("files/*.log"):
        segment.unlink()
    cluster.start("n1")
    with ThreadPoolExecutor() as pool:
        fetch, end = pool.submit(cluster.fetch, job), time.monotonic() + 72
        while time.monotonic() < end and not fetch.done():
            time.sleep(2 * signal_children(signal.SIGSTOP))
            signal_children(signal.SIGCONT)
            time.sleep(0.01)
        was_slow = not fetch.done()
    fetch.result()
    assert was_slow, "the rounds were made again too quickly to show anything"


@pytest.mark.known_bug("TC7", fails_with="fetch.result(")
def test_a_fetch_of_a_running_job_waits_while_its_rounds_are_made_again(up, tmp_path):
    fetch_while_the_rounds_are_made_again(up, tmp_path, is_cancelled=False)
