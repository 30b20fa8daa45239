"""A node that is asked to leave hands everything over, and goes only if the cluster can spare it."""
import contextlib
import fcntl
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import jobs
import network
import rig
import users
from staging import ENDLESS


@pytest.mark.parametrize("replicas", [3, 1])
def test_a_node_can_leave_while_a_job_has_its_logs_there(up, endless, replicas):
    """R7 and K7. A single replica needs a successor beside it for a while."""
    cluster = up(4, "--replicas", replicas)
    client = cluster.follow(*endless, "--max-rounds", 10**6, "--patience", 10**6)
    client.advance(3)
    cluster.leave(cluster.workers()[-1])
    client.advance(2)
    assert not client.seen("recomputed")


@pytest.mark.parametrize("replicas, is_busy", [(3, True), (3, False), (1, False)])
def test_of_three_nodes_that_are_asked_to_leave_at_once_only_those_go_that_can_be_spared(up, tmp_path, replicas, is_busy):
    """R22. Four nodes can spare one. An idle node has nothing to hand over, and must stay all the same."""
    cluster = up(4, "--replicas", replicas)
    (tmp_path / "model").mkdir()
    model = rig.write_frustrated(tmp_path / "model", 96, seed=1)
    if is_busy:
        busy = cluster.follow(model, "--tile", 16, *ENDLESS)
        busy.advance(2)
    asked = [cluster.pids[name] for name in (cluster.leader(), *cluster.workers()[:2])]
    gone = lambda: sum(not rig.processes_in(pid) for pid in asked)
    with cluster.held():
        for pid in asked:
            os.kill(pid, signal.SIGUSR1)
    rig.until(gone, "a node to leave")
    assert not users.within(5, lambda: gone() > 1)
    cluster.follow(model, "--tile", 16, "--max-rounds", 3, "--upload").job()
    if is_busy:
        busy.advance(rig.BEYOND_THE_WINDOW)
    assert gone() == 1

    cluster.add()
    rig.until(lambda: gone() == 2, "the next node to leave, now that it can be spared")


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_drain_succeeds_only_if_the_node_has_handed_everything_over(up, fault):
    """K61. A node that dies or freezes falls silent, just as one does that has left."""
    cluster = up(4)
    cluster.ask("label", "mosaic:256x256", "--tile", 32, "-o", cluster.folder / "x.npy")
    name = cluster.workers()[-1]
    drain = subprocess.Popen(jobs.command("drain", name, "--cluster", cluster.folder), stderr=subprocess.PIPE, text=True)
    rig.until(lambda: cluster.count_in_logs("asked to drain"), "the node to be asked")
    with contextlib.suppress(ProcessLookupError):
        getattr(cluster, fault)(name)
    _, said = drain.communicate(timeout=rig.HANG_SECONDS)
    if drain.returncode == 0:
        assert (cluster.disk(name) / "handed-over").exists()
    else:
        assert drain.returncode == 1 and "Keep its disk" in said


def test_a_voter_stays_until_another_node_can_take_its_vote(folders):
    """A87. Only the three seeds have etcd."""
    cluster, host = folders(network.ByHand), network.loopback_address()
    addresses = {f"n{number}": f"{host}:{network.FIRST_PORT + network.PORTS_PER_NODE * number}" for number in range(1, 6)}
    cluster.describe(addresses)
    seeds = ",".join(list(addresses.values())[:3])
    launch = lambda name, *prefix: cluster.launch(name, dict(listen=addresses[name], join=seeds, machine=name), prefix)
    for name in ("n1", "n2", "n3"):
        launch(name)
    launch("n4", "env", "PATH=/nonexistent")
    cluster.create("n1")
    rig.until(lambda: len(cluster.having("voter")) == 3 and cluster.nodes()["n4"]["nodes_up"] == 4, "the cluster")

    leaver = cluster.pids["n3"]
    os.kill(leaver, signal.SIGUSR1)
    rig.until(lambda: cluster.count_in_logs("stays until its vote has moved") or not rig.processes_in(leaver), "its patience to end")
    assert rig.processes_in(leaver) and not (cluster.disk("n3") / "handed-over").exists()
    cluster.kill("n4")
    cluster.ask("label", "mosaic:64x64", "-o", cluster.folder / "x.npy")

    launch("n5")
    cluster.start("n4")
    rig.until(lambda: not rig.processes_in(leaver), "the node to leave")
    assert (cluster.disk("n3") / "handed-over").exists()
    rig.until(lambda: cluster.having("voter") == ["n1", "n2", "n5"], "the vote to have moved")
    cluster.ask("label", "mosaic:64x64", "-o", cluster.folder / "x.npy")


def test_leave_keeps_the_disk_of_a_node_that_has_been_started_again(up):
    """K69. The test holds the folder's lock, as `cluster up` would, and the new process has not yet removed its mark."""
    cluster = up(4)
    name = cluster.workers()[-1]
    command = Path(f"/proc/{cluster.pids[name]}/cmdline").read_text().split("\0")[:-1]
    lock = os.open(cluster.folder, os.O_RDONLY)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX)
        leave = subprocess.Popen(jobs.command("cluster", "leave", cluster.folder, name), stderr=subprocess.PIPE, text=True)
        rig.until(lambda: not rig.processes_in(cluster.pids[name]), "the node to leave")
        starting = subprocess.Popen([sys.executable, "-c", "input()", *command], stdin=subprocess.PIPE, start_new_session=True)
        (cluster.folder / "pids" / name).write_text(str(starting.pid))
    finally:
        os.close(lock)
    _, said = leave.communicate(timeout=rig.HANG_SECONDS)
    starting.communicate(b"\n")
    assert leave.returncode == 1 and "started again" in said and cluster.disk(name).is_dir()


def test_a_node_that_may_not_leave_goes_on_voting(up):
    """A87. Its member is replaced as any other's, so the cluster outlasts the loss of one machine."""
    cluster = up(3, "--replicas", 2)
    os.kill(cluster.pids["n3"], signal.SIGUSR1)
    rig.until(lambda: cluster.count_in_logs("leaving"), "the node to be asked")
    [member] = rig.processes_running("etcd", cluster.pids["n3"])
    os.kill(member, signal.SIGKILL)
    rig.until(lambda: set(rig.processes_running("etcd", cluster.pids["n3"])) - {member}, "a new member")
    cluster.voters()
    cluster.kill("n1")
    cluster.ask("label", "mosaic:64x64", "-o", cluster.folder / "x.npy")
