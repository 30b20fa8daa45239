"""`seamline cluster` and `seamline node` themselves, as CONTRACT.md gives them."""
import contextlib
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import jobs
import network
import rig
import writers

SMALL = ("mosaic:100x150,seed=2", "--tile", 32)


def test_status_tells_the_dead_and_the_frozen_and_down_leaves_nothing(up):
    cluster = up(5)
    nodes = cluster.nodes()
    assert all(node["up"] and Path(node["data"]).is_dir() for node in nodes.values())
    assert [len(cluster.having(role)) for role in ("leader", "voter")] == [1, 5]
    for node in nodes.values():
        assert os.getpgid(node["pid"]) == node["pid"]
        assert len(rig.processes_in(node["pid"])) == 1 + node["voter"]
        assert int(node["address"].rpartition(":")[2]) + 2 < 16384

    cluster.kill("n1")
    cluster.freeze("n2")
    rig.until(lambda: cluster.having("up") == ["n3", "n4", "n5"], "the status to show who is up")
    assert cluster.having("running") == ["n2", "n3", "n4", "n5"]
    cluster.down()
    assert not any(rig.processes_in(node["pid"]) for node in nodes.values())
    assert not cluster.having("up")


@pytest.mark.parametrize("memory", ["256MiB", "512MiB"])
def test_three_small_nodes_take_ordinary_models_with_the_default_tile(up, memory):
    cluster = up(3, "--memory", memory)
    for shape in ("256x256", "512x512", "1024x1024", "1x300000", "300000x1"):
        model = f"mosaic:{shape},seed=1"
        assert cluster.follow(model).job().answer == jobs.label(model).answer


def test_etcd_does_not_outlive_its_node(up):
    cluster = up(3)
    os.kill(cluster.pids["n1"], signal.SIGKILL)
    rig.until(lambda: not rig.processes_in(cluster.pids["n1"]), "its etcd to end")


def test_clusters_started_at_the_same_moment_do_not_collide_even_while_down(folders):
    sleeper = folders().up("--nodes", 3)
    sleeper.down()
    clusters = [folders() for _ in range(3)]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda cluster: cluster.up("--nodes", 3, "--threads", 1), clusters))
    clusters.append(sleeper.up())
    clients = [cluster.follow(*SMALL) for cluster in clusters]
    expected = jobs.label(*SMALL)
    for cluster, client in zip(clusters, clients):
        assert client.job().answer == expected.answer
        assert [job["job"] for job in cluster.jobs()] == [client.id()]


@pytest.mark.parametrize("nodes", [1, 2, 3])
def test_up_goes_on_from_where_down_stopped(up, work, nodes):
    cluster = up(nodes)
    client = cluster.follow(*work.arguments)
    client.advance(3)
    with cluster.held():
        cluster.down()
    cluster.up()
    cluster.finish(client, work.expected)


def test_up_with_new_options_gives_them_to_the_nodes_that_are_running(folders, tmp_path):
    for name in ("withdrawn", "allowed"):
        (tmp_path / name).mkdir()
        rig.write_frustrated(tmp_path / name, 16, seed=1)
    cluster = folders().up("--nodes", 3, "--threads", 1, roots=[tmp_path / "withdrawn"])

    def may_read(name):
        request = {"key": "k", "model": str(tmp_path / name)}
        return {cluster.call(address, "POST", "check", request)[0].status == 200 for address in cluster.addresses()}

    before = dict(cluster.pids)
    assert cluster.up(roots=[tmp_path / "withdrawn"]).pids == before and may_read("withdrawn") == {True}
    cluster.up(roots=[tmp_path / "allowed"])
    assert (may_read("withdrawn"), may_read("allowed")) == ({False}, {True})


def test_no_other_account_can_read_what_nodes_keep(up):
    cluster = up(3)
    cluster.follow(*SMALL).job()
    private = [cluster.credentials, cluster.folder / "logs", *map(cluster.disk, cluster.pids)]
    assert [folder for folder in private if folder.stat().st_mode & 0o077] == []


def test_start_leaves_a_running_node_alone_and_a_disk_has_one_node(up):
    cluster = up(1)
    before = dict(cluster.pids)
    cluster.start("n1")
    assert cluster.pids == before
    second = jobs.run("node", "--data", cluster.disk("n1"), "--listen", f"{network.loopback_address()}:9000", "--credentials", cluster.credentials)
    assert second.returncode == 1 and str(cluster.disk("n1")) in second.stderr
    assert cluster.follow(*SMALL).job().answer == jobs.label(*SMALL).answer


@pytest.mark.parametrize(
    "arguments, complaint",
    [
        (("cluster", "status", "DIR"), "holds no cluster"),
        (("cluster", "down", "DIR"), "holds no cluster"),
        (("cluster", "up", "DIR", "--nodes", 0), "--nodes"),
        (("cluster", "up", "DIR", "--nodes", 2, "--replicas", 3), "3 replicas need 3 nodes"),
        (("cluster", "up", "DIR", "--etcd-program", "no-such-etcd"), "etcd-server"),
        (("node", "--data", "DIR", "--join", "a b"), "no address"),
        (("node", "--data", "DIR"), "seamline credentials"),
        (("node", "--data", "DIR", "--join", "a", "--etcd", "b:2379"), "--etcd"),
    ],
)
def test_bad_usage_is_named(tmp_path, arguments, complaint):
    process = jobs.run(*(tmp_path / "cluster" if word == "DIR" else word for word in arguments))
    assert process.returncode == 2 and complaint in process.stderr, process.stderr


def test_a_crowd_shares_one_session_so_that_its_solvers_give_way(up):
    cluster = up(33, "--memory", "512MiB")
    assert all(os.getpgid(pid) == pid for pid in cluster.pids.values())
    assert len(set(map(os.getsid, cluster.pids.values()))) == 1
    cluster.kill(cluster.leader())
    rig.until(lambda: sum(node["trouble"] is None for node in cluster.nodes().values()) == 32, "all to follow the next")
    assert cluster.follow(*SMALL).job().answer == jobs.label(*SMALL).answer


def test_a_node_that_started_on_a_full_disk_notices_when_it_is_freed(tmp_path):
    """In a mount namespace, where a small file system can be had."""
    script = """
        mount -t tmpfs -o size=800m none . && cd "$PWD" && fallocate -l 600m filler
        trap '"$0" cluster down c' EXIT
        "$0" cluster up c --nodes 1 --threads 1
        disk() { "$0" label mosaic:64x64 --cluster c --dry-run --json | grep -o '"disk_available_bytes":[0-9]*' | cut -d: -f2; }
        before=$(disk)
        rm filler
        until [ "$(disk)" -gt $((before + 400000000)) ]; do sleep 0.2; done
        "$0" label mosaic:64x64 --cluster c -o labels.npy
    """
    if subprocess.run(["unshare", "-m", "mount", "-t", "tmpfs", "none", tmp_path], capture_output=True).returncode:
        pytest.skip("this takes the right to mount")
    subprocess.run(["unshare", "-m", "timeout", str(rig.HANG_SECONDS), "bash", "-ec", script, jobs.binary()], cwd=tmp_path, check=True)


def test_nodes_whose_folder_was_moved_stop_once_another_cluster_takes_its_place(up, folders):
    """K60. Their paths would lead to the new cluster's disks."""
    cluster, moved = up(3), folders()
    cluster.ask("label", *SMALL, "--name", "old", "-o", cluster.folder / "x.npy")
    expected, old_nodes = cluster.fetch("old"), list(cluster.pids.values())
    cluster.folder.rename(moved.folder)
    cluster.up("--nodes", 3, "--threads", 1)
    rig.until(lambda: not rig.processes_in(*old_nodes), "the old nodes to stop")
    assert moved.count_in_logs("another is in its place") >= 3
    cluster.down()
    assert cluster.up().jobs() == []
    assert (moved.up().fetch("old") == expected).all()


def test_a_copy_of_a_clusters_folder_is_not_taken_for_the_original(up, folders):
    """K64. Both have the same id, addresses and credentials."""
    cluster, copy = up(3), folders()
    cluster.ask("label", *SMALL, "--name", "kept", "-o", cluster.folder / "x.npy")
    cluster.down()
    subprocess.run(["cp", "-a", "--sparse=always", cluster.folder, copy.folder], check=True)
    cluster.up()
    assert jobs.run("cluster", "up", copy.folder).returncode == 1
    assert copy.having("up") == []
    cluster.kill("n3")
    for words in (("up", copy.folder), ("start", copy.folder, "n3"), ("add", copy.folder)):
        refused = jobs.run("cluster", *words)
        assert refused.returncode == 1 and "copies of one cluster" in refused.stderr
    assert copy.having("running") == []
    refused = jobs.run("forget", "kept", "--cluster", copy.folder)
    assert refused.returncode == 2 and str(cluster.folder) in refused.stderr
    assert cluster.status("kept")["state"] == "done"

    cluster.down()
    copy.up().ask("forget", "kept")
    copy.down()
    assert cluster.up().status("kept")["state"] == "done"


def test_down_finds_every_node_of_an_interrupted_up(folders):
    """K65."""
    cluster = folders()

    def left():
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if f"\0--deny\0{cluster.folder}\0".encode() in (process / "cmdline").read_bytes():
                    found.append(int(process.name))
        return found

    starting = subprocess.Popen(jobs.command("cluster", "up", cluster.folder, "--nodes", 5, "--threads", 1))
    while starting.poll() is None and not any(cluster.folder.glob("pids/n2*")):
        pass
    starting.kill()
    starting.wait()
    cluster.down()
    strays = left()
    for pid in strays:
        os.killpg(pid, signal.SIGKILL)
    assert not strays


def test_remembered_roots_can_be_withdrawn(up, tmp_path):
    """S51."""
    (tmp_path / "out").mkdir()
    cluster = up(1, "--allow-write", tmp_path / "out")
    publish = lambda name: jobs.run("label", *SMALL, "--detach", "-o", tmp_path / "out" / name, "--cluster", cluster.folder)
    again = jobs.run("cluster", "up", cluster.folder, "--allow-read", "/")
    assert f"may still write under {tmp_path}/out" in again.stderr and publish("kept.npy").returncode == 0
    cluster.up("--reset-roots")
    refused = publish("withdrawn.npy")
    assert refused.returncode == 2 and "--allow-write" in refused.stderr


@writers.needs_strace
def test_starting_a_node_does_not_wait_for_the_memory_of_other_programs(up, tmp_path):
    """Reading a command line does, for as long as that process is starved."""
    cluster, trace = up(1), tmp_path / "trace"
    tracer = "strace", "-qq", "-o", trace, "--trace=%file"
    subprocess.run([*tracer, *jobs.command("cluster", "add", cluster.folder)], check=True, timeout=rig.HANG_SECONDS)
    assert f"/proc/{cluster.pids['n1']}/cmdline" in trace.read_text()
    assert f"/proc/{os.getpid()}/cmdline" not in trace.read_text()
