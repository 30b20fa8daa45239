"""Nodes come and go, and jobs share them."""
from concurrent.futures import ThreadPoolExecutor

import pytest

import jobs
import rig


@pytest.mark.parametrize("at_once", [3, 1], ids=["together", "in turn"])
def test_nodes_join_and_the_first_ones_leave_during_a_job(up, long_work, at_once):
    cluster = up(3)
    identities = cluster.identities()
    first, client = [cluster.leader(), *cluster.workers()], cluster.follow(*long_work.arguments, "--rounds-ahead", 2)
    client.advance(2)
    assert jobs.run("cluster", "leave", cluster.folder, first[0]).returncode == 1, "two nodes cannot hold three replicas"
    joined = [cluster.add() for _ in first]
    with ThreadPoolExecutor(at_once) as pool:
        list(pool.map(cluster.leave, first))
    assert not any(cluster.disk(name).exists() for name in first)
    cluster.finish(client, long_work.expected)
    assert not client.seen("paused") and not client.seen("recomputed")
    assert cluster.voters() == joined and cluster.identities() == identities


def test_several_jobs_run_at_once_through_a_crash(up, work):
    cluster = up(4)
    small = [(f"mosaic:200x300,seed={seed}", "--tile", 64) for seed in range(3)]
    expected = [jobs.label(*arguments) for arguments in small]
    leader, clients = cluster.leader(), [cluster.follow(*work.arguments, "--shards", shards) for shards in (5, 36)]
    for client in clients:
        client.wait_for("round", 2)
    with cluster.held():
        cluster.kill(leader)
        latecomers = [cluster.follow(*arguments) for arguments in small]
    for client in clients:
        cluster.finish(client, work.expected)
    assert [client.job().answer for client in latecomers] == [job.answer for job in expected]
    assert len(cluster.jobs()) == 5


def test_a_job_that_fits_only_later_waits_says_why_and_keeps_its_place_through_a_crash(up, work):
    cluster = up(3)
    needed = cluster.ask("label", *work.arguments, "--dry-run")[0]["disk_needed_bytes"]
    cluster.down()
    cluster.up("--disk", needed // 2)  # A job and a half, on the three together.

    leader, first = cluster.leader(), cluster.follow(*work.arguments)
    first.id()
    second = cluster.follow(*work.arguments)
    assert "disk" in second.wait_for("queued")["reason"]
    assert not second.seen("round")
    cluster.kill(leader)
    cluster.start(leader)
    cluster.finish(first, work.expected)
    cluster.finish(second, work.expected)


def test_a_huge_job_lets_small_ones_in_and_gives_way_to_the_nightly_run(up):
    cluster = up(3, "--memory", "1GiB", "--disk", "1TiB")
    fits, too_large = 1024, 65536
    while too_large - fits > 256:
        side = (fits + too_large) // 2
        is_admitted = jobs.run("label", f"mosaic:{side}x{side}", "--dry-run", "--cluster", cluster.folder).returncode == 0
        fits, too_large = (side, too_large) if is_admitted else (fits, side)
    endless = (f"mosaic:{fits}x{fits}", "--tolerance", 0, "--patience", 1000)
    huge, twin = (cluster.ask("label", *endless, "--detach")[0]["job"] for _ in range(2))
    states = lambda *wanted: rig.until(lambda: all(cluster.status(job)["state"] == state for job, state in wanted), wanted)
    states((huge, "running"), (twin, "queued"))

    small = cluster.follow("mosaic:512x512,seed=3")
    assert small.job().answer == jobs.label("mosaic:512x512,seed=3").answer and not small.seen("queued")

    nightly = cluster.ask("label", *endless, "--detach", "--priority", "high")[0]["job"]
    states((nightly, "running"), (huge, "paused"), (twin, "queued"))
    reason = cluster.status(huge)["reason"]
    assert "it gave way to a job of a higher priority" in reason and nightly not in reason
    cluster.ask("cancel", nightly)
    states((huge, "running"), (twin, "queued"))
