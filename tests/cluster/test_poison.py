"""Input that kills the process which reads it fails its own job and costs no node, and ordinary crashes fail no job.

The poison is planted from outside. A preloaded library makes the process misbehave when it reads one byte of a model.
"""
import os
import re
import signal
import subprocess
import time

import pytest

import jobs
import rig
import users
from staging import ENDLESS

SIDE, TILE, LABELS = 192, 32, 4

# Takes 512 MiB, at a rate that a loaded machine can follow, and keeps them.
HOARD = "for (int i = 0; i < 128; i++) memset(malloc(1 << 22), 1, 1 << 22), usleep(5000); pause()"

VENOM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_solver(void) {
    char name[16];
    prctl(PR_GET_NAME, name);
    return !strcmp(name, "solver");
}

static void bite(int file, off_t offset, size_t length) {
    char link[64], path[4096] = "";
    if (offset > BYTE || offset + length <= BYTE) return;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "poisoned/scores.npy") || access(ARMED, F_OK)) return;
    MISBEHAVE;
}

ssize_t pread64(int file, void *into, size_t length, off_t offset) {
    bite(file, offset, length);
    return syscall(SYS_pread64, file, into, length, offset);
}

/* The program first tries preadv2, without the C library. Make that fail. */
__attribute__((constructor)) static void refuse_preadv2(void) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_preadv2, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, steps});
}
"""


def plant(folder, monkeypatch, misbehave, everywhere=False):
    """Returns a model whose pixel (80, 112), in the middle of a tile, is poison to the processes started from now on. Or all its pixels are."""
    (model := folder / "poisoned").mkdir()
    rig.write_frustrated(model, SIDE, seed=3)
    header = (model / "scores.npy").stat().st_size - SIDE * SIDE * LABELS * 2
    (folder / "venom.c").write_text(VENOM)
    # No tile's read begins in the header. That with which a submission hashes the file does.
    byte = f"(offset<{header}?-1:{'offset' if everywhere else header + (80 * SIDE + 112) * LABELS * 2})"
    defines = {"BYTE": byte, "MISBEHAVE": misbehave, "ARMED": f'"{folder}/armed"'}
    flags = [f"-D{name}={value}" for name, value in defines.items()]
    subprocess.run(["cc", "-shared", "-fPIC", *flags, "-o", folder / "venom.so", folder / "venom.c"], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(folder / "venom.so"))
    return model


def living(cluster):
    return [name for name, pid in cluster.pids.items() if pid in rig.processes_in(pid)]


@pytest.mark.parametrize(
    "misbehave, everywhere, cause",
    [("abort()", False, "SIGABRT"), ("raise(SIGKILL)", False, "SIGKILL"), ("abort()", True, "SIGABRT"), (HOARD, False, "memory")],
    ids=["abort", "kill", "every tile", "memory"],
)
def test_a_tile_that_kills_its_process_fails_its_own_job_and_is_named(up, long_work, tmp_path, monkeypatch, misbehave, everywhere, cause):
    """J2. With poison in every tile, all nodes meet theirs in the same round, and so does one that only then opens the file."""
    model = plant(tmp_path, monkeypatch, misbehave, everywhere)
    cluster = up(7, "--memory", "256MiB")
    monkeypatch.delenv("LD_PRELOAD")
    bystander = cluster.follow(*long_work.arguments)
    victim = cluster.follow(model, "--tile", TILE, *ENDLESS)
    victim.advance(2)
    (tmp_path / "armed").touch()
    rig.until(lambda: victim.process.poll() is not None or len(living(cluster)) < 7, "the job to fail")
    assert len(living(cluster)) == 7, "the tile has killed a node"
    code, message = victim.end()
    culprit = r"(tile \d+|opening the input)" if everywhere else r"tile \d+"
    assert code != 0 and re.search(rf"{culprit} kills the process that runs it \([^;]*{cause}", message), message
    assert bystander.job().answer == long_work.expected.answer


def test_a_tile_that_kills_its_process_on_the_leader_costs_no_node(up, tmp_path, monkeypatch):
    """H9. The only node leads and runs every tile."""
    model = plant(tmp_path, monkeypatch, "abort()")
    cluster = up(1)
    monkeypatch.delenv("LD_PRELOAD")
    victim = cluster.follow(model, "--tile", TILE, *ENDLESS)
    victim.advance(2)
    (tmp_path / "armed").touch()
    rig.until(lambda: victim.process.poll() is not None or not living(cluster), "the job to fail")
    assert living(cluster) and "kills the process" in victim.end()[1]
    assert users.small_job_ends(cluster, cluster.token(), rig.HANG_SECONDS)


def test_input_that_kills_whoever_opens_it_is_refused(up, tmp_path, monkeypatch):
    """J2. To pin a file is to read a sample of it."""
    model = plant(tmp_path, monkeypatch, "abort()", everywhere=True)
    cluster = up(1)
    monkeypatch.delenv("LD_PRELOAD")
    (tmp_path / "armed").touch()
    status, text = users.ask(cluster.addresses()[0], cluster.token(), "POST", "jobs", {"key": "k", "model": str(model)})
    assert status == 400 and b"opening the input kills the process" in text
    assert living(cluster)


def test_a_tile_that_kills_its_process_while_the_confidence_is_fetched_costs_no_node(up, tmp_path, monkeypatch):
    """H4. The poison is armed once the labels are saved."""
    model = plant(tmp_path, monkeypatch, "abort()")
    cluster = up(3)
    monkeypatch.delenv("LD_PRELOAD")
    client = cluster.follow(model, "--tile", TILE, "--max-rounds", 3)
    client.job()
    (tmp_path / "armed").touch()
    command = jobs.command("fetch", client.id(), "--cluster", cluster.folder, "-o", tmp_path / "map.tif", "--confidence", tmp_path / "sure.tif")
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as fetch:
        rig.until(lambda: fetch.poll() is not None or len(living(cluster)) < 3, "the fetch to fail")
        fetch.kill()
        assert len(living(cluster)) == 3
        assert re.search("confidence.*kills the process", fetch.stderr.read())


def test_a_job_that_publishes_such_a_confidence_fails_and_costs_no_node(up, tmp_path, monkeypatch):
    """H4. The poison spares the solver's threads."""
    model = plant(tmp_path, monkeypatch, 'char name[16]; prctl(PR_GET_NAME, name); if (strcmp(name, "solver")) abort()')
    (out := tmp_path / "out").mkdir()
    cluster = up(3, "--allow-write", out)
    monkeypatch.delenv("LD_PRELOAD")
    (tmp_path / "armed").touch()
    job = cluster.ask("label", model, "--tile", TILE, "--max-rounds", 3, "--detach", "-o", out / "map.tif", "--confidence", out / "sure.tif")[0]["job"]
    rig.until(lambda: len(living(cluster)) < 3 or users.state(cluster, job) == "failed", "the job to fail")
    assert len(living(cluster)) == 3
    assert re.search("not published.*confidence.*kills the process", cluster.status(job)["reason"])


def on_one_node(folder):
    """Kills the reader only in the process group that has a file of its number in the folder, and notes that it has."""
    return f'sprintf(path, "{folder}/%d", getpgrp()); if (!access(path, F_OK)) mkdir("{folder}/struck", 0700), raise(SIGKILL)'


@pytest.mark.parametrize("who", ["worker", "leader"])
def test_one_machine_that_kills_its_processes_fails_no_job(up, tmp_path, monkeypatch, who):
    """H10. So it is where a neighbour has taken all the memory: the kernel takes a node's children first."""
    arguments = (plant(tmp_path, monkeypatch, on_one_node(tmp_path), everywhere=True), "--tile", TILE, "--tolerance", 0, "--max-rounds", 20)
    expected = jobs.label(*arguments)
    cluster = up(3)
    monkeypatch.delenv("LD_PRELOAD")
    (tmp_path / str(cluster.pids[cluster.leader() if who == "leader" else cluster.workers()[0]])).touch()
    client = cluster.follow(*arguments[:-2], *ENDLESS[2:])
    client.advance(1)
    (tmp_path / "armed").touch()
    rig.until(lambda: cluster.count_in_logs("kills the process"), "the node to give up")
    client.advance(rig.BEYOND_THE_WINDOW)
    assert client.seen("round")[:19] == expected.rounds[:19]


def test_two_sick_machines_of_five_fail_no_job_nor_do_those_that_have_recovered(up, tmp_path, monkeypatch):
    """H28. Two machines kill their processes for a while, and then two others."""
    arguments = (plant(tmp_path, monkeypatch, on_one_node(tmp_path), everywhere=True), "--tile", TILE)
    cluster = up(5)
    monkeypatch.delenv("LD_PRELOAD")
    client = cluster.follow(*arguments, *ENDLESS)
    client.advance(1)
    (tmp_path / "armed").touch()
    log = lambda name: (cluster.folder / "logs" / f"{name}.log").read_text()
    workers = cluster.workers()
    for sick in (workers[:2], workers[2:]):
        for name in sick:
            (tmp_path / str(cluster.pids[name])).touch()
        rig.until(lambda: all("kills the process" in log(name) for name in sick), "the nodes to give up")
        client.advance(rig.BEYOND_THE_WINDOW)
        for name in sick:
            (tmp_path / str(cluster.pids[name])).unlink()
        rig.until(lambda: all("can read its input again" in log(name) for name in sick), "the nodes to try again")


def test_one_machine_that_kills_its_processes_fails_no_confidence(up, tmp_path, monkeypatch):
    """H10. Each node is the sick one in turn, and every fetch must succeed."""
    model = plant(tmp_path, monkeypatch, on_one_node(tmp_path), everywhere=True)
    cluster = up(3)
    monkeypatch.delenv("LD_PRELOAD")
    client = cluster.follow(model, "--tile", TILE, "--max-rounds", 3)
    client.job()
    (tmp_path / "armed").touch()

    def fetch_beside_each():
        for pid in cluster.pids.values():
            (tmp_path / str(pid)).touch()
            cluster.ask("fetch", client.id(), "-o", tmp_path / "map.tif", "--confidence", tmp_path / "sure.tif", at="n1")
            (tmp_path / str(pid)).unlink()
        return (tmp_path / "struck").exists()

    rig.until(fetch_beside_each, "the sick node to be dealt the map's only piece")


def test_a_node_whose_machine_kills_its_processes_refuses_no_good_submission(up, tmp_path, monkeypatch):
    """H25. Once the input is poison on the other machines too, it is refused."""
    model = plant(tmp_path, monkeypatch, on_one_node(tmp_path), everywhere=True)
    cluster = up(3)
    monkeypatch.delenv("LD_PRELOAD")
    (tmp_path / str(cluster.pids["n1"])).touch()
    (tmp_path / "armed").touch()
    request = {"key": "good", "model": str(model), "config": {"max_rounds": 2}}
    job = users.submit(cluster, cluster.token(), request)
    assert (tmp_path / "struck").exists()
    rig.until(lambda: users.state(cluster, job) == "done", "the job to end")
    for pid in cluster.pids.values():
        (tmp_path / str(pid)).touch()
    status, text = users.ask(cluster.addresses()[0], cluster.token(), "POST", "jobs", request | {"key": "bad"})
    assert status == 400 and b"opening the input kills the process" in text


def children(cluster):
    return [child for pid in cluster.pids.values() for child in rig.processes_running("quarantine", pid)]


def test_crashes_of_nodes_and_of_their_children_fail_no_job_whose_input_was_uploaded(folders, long_work):
    """The job has no last round, so it outlasts the crashes however long they take."""
    cluster = folders().up("--nodes", 4, "--threads", 2, roots=())
    model_and_tile, expected = long_work.arguments[:3], long_work.expected
    client = cluster.follow(*model_and_tile, *ENDLESS)

    def children_of_the_running_job():
        assert client.process.poll() is None, client.end()[1]
        return children(cluster)

    for name in list(cluster.pids):
        client.advance(3)
        cluster.kill(name)
        cluster.start(name)
        os.kill(rig.until(children_of_the_running_job, "a child")[0], signal.SIGKILL)
    rounds = max(len(expected.rounds), cluster.status(client.id())["saved_round"] + rig.BEYOND_THE_WINDOW)
    if rounds > len(expected.rounds):
        expected = jobs.label(*model_and_tile, "--tolerance", 0, "--max-rounds", rounds, "--patience", rounds)
    client.wait_for("round", rounds)
    assert client.seen("round")[:rounds] == expected.rounds

    cluster.ask("cancel", client.id())
    client.end()
    assert jobs.check.Grid(model_and_tile[0]).score(cluster.fetch(client.id())) == max(event["score"] for event in client.seen("round"))
    rig.until(lambda: not children(cluster), "the children to end")


def test_a_node_and_its_children_keep_to_its_memory_after_another_dies(up):
    """K13. There are more jobs than fit at once."""
    limit = 256 * users.MIB
    cluster = up(4, "--memory", limit)
    arguments = ("--labels", 180, "--tile", 64, "--tolerance", 0, "--max-rounds", 1000)
    clients = [cluster.follow(f"scenes:4x64x64,seed={seed}", *arguments, goal="learn") for seed in range(14)]
    rig.until(lambda: all(client.round() or client.seen("queued") for client in clients), "the jobs to start")
    cluster.kill(victim := cluster.workers()[0])
    # The victim's process id may soon be a stranger's.
    survivors = [pid for name, pid in cluster.pids.items() if name != victim]
    most, deadline = 0, time.monotonic() + 25
    while time.monotonic() < deadline:
        most = max(most, *map(users.held_by, survivors))
        time.sleep(0.05)
    assert most <= limit, f"a node and its children hold {most // users.MIB} MiB"
    assert not any(client.seen("failed") for client in clients)
