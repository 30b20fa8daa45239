"""Open bugs that take minutes or a steady machine to show, so `make test` leaves this file out: nodes that leave."""

import os
import shutil
import signal
import time

import pytest

from vouching import call, submit, wait


def lose_a_voter_every(seconds, up, tmp_path):
    """Four of seven machines fall silent in turn. A new member of etcd takes two seconds to start, as on a busy machine."""
    program = tmp_path / "etcd"
    program.write_text(
        f'#!/bin/sh\n[ -e "{tmp_path}/busy" ] && [ "$1" != --version ] && sleep 2\nexec {shutil.which("etcd")} "$@"\n'
    )
    program.chmod(0o755)
    cluster = up(7, "--etcd-program", program)
    *victims, keeper = cluster.voters()
    cluster.let_lead_etcd(keeper)
    time.sleep(3)
    (tmp_path / "busy").touch()
    began = time.monotonic()
    try:
        for turn, victim in enumerate(victims):
            time.sleep(max(0, began + seconds * turn - time.monotonic()))
            cluster.freeze(victim)
        is_served = wait(lambda: (job := submit(cluster, keeper, "later")) and job["done"], 60)
        assert is_served, call(cluster, keeper, "GET", "etcd")[1]["trouble"]
    finally:
        cluster.thaw(*victims)


@pytest.mark.known_bug("CK2", fails_with="is_served")
def test_one_machine_may_fall_silent_every_five_seconds(up, tmp_path):
    lose_a_voter_every(5, up, tmp_path)


def give_notice_after(rounds, up):
    """A round takes about four seconds. Nothing else runs, and the one worker hands back its work."""
    cluster = up(3, "--workers", 1)
    lesson = (
        "scenes:2x400x400,labels=120",
        "--labels",
        120,
        "--tile",
        200,
        "--sweeps",
        64,
        "--tolerance",
        0,
        "--max-rounds",
        300,
    )
    client = cluster.follow(*lesson, goal="learn")
    for count in range(rounds + 4):
        if count == rounds:
            os.kill(cluster.pids["n4"], signal.SIGTERM)
        began = time.monotonic()
        client.wait_for("round", count + 1)
        seconds = time.monotonic() - began
        assert seconds < 30, f"no round for {seconds:.0f} s after round {count}: {client.seen('paused')}"


@pytest.mark.known_bug("CK4", fails_with="seconds < 30")
def test_a_job_goes_on_when_a_worker_hands_back_its_work(up):
    give_notice_after(28, up)
