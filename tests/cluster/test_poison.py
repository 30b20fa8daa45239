"""A tile that kills its process fails its own job, and ordinary crashes fail none.

The poison is planted from outside. A preloaded library makes the process misbehave when it reads one byte of a model.
"""
import os
import re
import signal
import subprocess

import pytest

import rig

SIDE, TILE, LABELS = 192, 32, 4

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
#include <sys/syscall.h>
#include <unistd.h>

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


def plant(folder, monkeypatch, misbehave):
    """Returns a model whose pixel (80, 112), in the middle of a tile, is poison to the processes started from now on."""
    (model := folder / "poisoned").mkdir()
    rig.write_frustrated(model, SIDE, seed=3)
    header = (model / "scores.npy").stat().st_size - SIDE * SIDE * LABELS * 2
    (folder / "venom.c").write_text(VENOM)
    defines = {"BYTE": header + (80 * SIDE + 112) * LABELS * 2, "MISBEHAVE": misbehave, "ARMED": f'"{folder}/armed"'}
    flags = [f"-D{name}={value}" for name, value in defines.items()]
    subprocess.run(["cc", "-shared", "-fPIC", *flags, "-o", folder / "venom.so", folder / "venom.c"], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(folder / "venom.so"))
    return model


def living(cluster):
    return [name for name, pid in cluster.pids.items() if pid in rig.processes_in(pid)]


@pytest.mark.parametrize("misbehave, status", [("abort()", "SIGABRT"), ("raise(SIGKILL)", "SIGKILL")])
def test_a_tile_that_kills_its_process_fails_its_own_job_and_is_named(up, long_work, tmp_path, monkeypatch, misbehave, status):
    model = plant(tmp_path, monkeypatch, misbehave)
    cluster = up(7)
    monkeypatch.delenv("LD_PRELOAD")
    bystander = cluster.follow(*long_work.arguments)
    victim = cluster.follow(model, "--tile", TILE, "--tolerance", 0, "--max-rounds", 100_000, "--patience", 100_000)
    victim.advance(2)
    (tmp_path / "armed").touch()
    rig.until(lambda: victim.process.poll() is not None or len(living(cluster)) < 5, "the job to fail")
    assert len(living(cluster)) >= 5, "the tile has killed more than its runner and a borrower"
    code, message = victim.end()
    assert code != 0 and re.search(rf"tile \d+ kills the process that runs it.*{status}", message), message
    assert bystander.job().answer == long_work.expected.answer


def children(cluster):
    """The processes in which the nodes run suspect tiles."""
    found = []
    for pid in rig.processes_in(*cluster.pids.values()):
        try:
            found += [pid] * (b"quarantine" in open(f"/proc/{pid}/cmdline", "rb").read().split(b"\0"))
        except OSError:
            pass
    return found


def test_crashes_of_nodes_and_of_their_children_fail_no_job_whose_input_was_uploaded(folders, long_work):
    cluster = folders().up("--nodes", 4, "--threads", 2, roots=())
    client = cluster.follow(*long_work.arguments)
    for name in list(cluster.pids):
        client.advance(3)
        cluster.kill(name)
        cluster.start(name)
        os.kill(rig.until(lambda: children(cluster), "a child")[0], signal.SIGKILL)
    cluster.finish(client, long_work.expected)
    rig.until(lambda: not children(cluster), "the children to end")
    assert not any("own process" in log.read_text() for log in cluster.folder.glob("logs/*.log"))
