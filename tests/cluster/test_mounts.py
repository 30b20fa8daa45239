"""A machine whose share is not mounted sees an empty folder. No job is done because of what it wrote there."""

import os
import shutil
import subprocess

import pytest

import jobs
import rig
import users
from staging import PAUSE_SECONDS
from writers import EARLIER, LATER, holds

pytestmark = [
    pytest.mark.filterwarnings("ignore"),
    pytest.mark.skipif(
        subprocess.run("unshare --mount true", shell=True).returncode != 0, reason="it needs a mount namespace"
    ),
]

# With no log before it, a job's claim is the first record, and its publisher first of all looks for this one.
SECOND_RECORD = "00000002.json"


@pytest.fixture
def share(tmp_path):
    (tmp_path / "share").mkdir()
    return tmp_path / "share"


def restart_without(share, cluster, *names):
    """Gives the folders that these nodes see in its place."""
    cluster.kill(*names)
    for name in names:
        (bare := share.with_name(f"bare-{name}")).mkdir()
        script = 'mount --bind "$1" "$2" && shift 2 && exec "$@"'
        start = jobs.command("cluster", "start", cluster.folder, name)
        subprocess.run(["unshare", "--mount", "sh", "-c", script, "sh", bare, share, *start], check=True)
    rig.until(lambda: len(cluster.having("up")) == len(cluster.pids), "the nodes to be back")
    rig.until(lambda: all(node["up"] for node in cluster.ask("nodes")), "the leader to know that")
    return [share.with_name(f"bare-{name}") for name in names]


def detach(cluster, model, out, at=None):
    return cluster.ask("label", model, "--detach", "-o", out, at=at)[0]["job"]


def assert_ends_with_its_map(cluster, job, model, out):
    assert cluster.ask("watch", job)[-1]["event"] == "done" and holds(out, jobs.label(model).labels)


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr", "map.npy", "sub/map.zarr"])
def test_a_node_without_the_share_leaves_the_claim_and_the_writing_to_others(up, share, name):
    (out := share / name).parent.mkdir(exist_ok=True)
    cluster = up(4, "--allow-write", share)
    [bare] = restart_without(share, cluster, blind := cluster.next_publisher())
    for model in (EARLIER, LATER):
        assert_ends_with_its_map(cluster, detach(cluster, model, out, at=blind), model, out)
    assert os.listdir(bare) == [] and "is its share mounted?" in cluster.log_of(blind)


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_job_says_why_it_waits_while_no_machine_has_the_share(faults, up, share, nodes):
    cluster = up(nodes, "--allow-write", share)
    faults.add("hang", SECOND_RECORD)
    job, unwanted = (detach(cluster, LATER, share / name) for name in ("map.tif", "unwanted.tif"))
    bare = restart_without(share, cluster, *cluster.pids)
    faults.mend()
    assert users.within(PAUSE_SECONDS, lambda: "is its share mounted?" in (cluster.status(job)["reason"] or ""))
    cluster.ask("cancel", unwanted)
    rig.until(lambda: users.state(cluster, unwanted) == "cancelled", "the cancel")
    assert users.state(cluster, job) == "publishing" and users.within(5, lambda: not any(map(os.listdir, bare)))
    cluster.kill(*cluster.pids)
    cluster.start(*cluster.pids)
    assert_ends_with_its_map(cluster, job, LATER, share / "map.tif")
    assert not (share / "unwanted.tif").exists()


def test_an_output_in_a_folder_that_each_machine_has_for_itself_is_refused(up, share):
    cluster = up(3, "--allow-write", share)
    bare = restart_without(share, cluster, *cluster.pids)
    refused = jobs.run("label", LATER, "--detach", "-o", share / "map.tif", "--cluster", cluster.folder)
    assert refused.returncode == 2 and "no two machines see the same folder" in refused.stderr, refused.stderr
    assert cluster.jobs() == [] and not any(map(os.listdir, bare))


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_job_publishes_into_a_folder_that_was_replaced_while_it_ran(faults, up, share, nodes):
    (folder := share / "maps").mkdir()
    cluster = up(nodes, "--allow-write", share)
    faults.add("hang", SECOND_RECORD)
    job = detach(cluster, LATER, folder / "map.zarr")
    shutil.rmtree(folder)
    folder.mkdir()
    faults.mend()
    assert_ends_with_its_map(cluster, job, LATER, folder / "map.zarr")


def test_a_job_is_not_done_while_the_other_machines_see_its_claim_but_not_its_commit(faults, up, share):
    """So it is behind a cache. The others are given a copy of the share, which is brought up to date later."""
    cluster = up(3, "--allow-write", share)
    faults.add("hang", SECOND_RECORD)
    job = detach(cluster, LATER, share / "map.tif")
    [publisher] = rig.until(cluster.publishers, "a publisher")
    copies = [restart_without(share, cluster, name)[0] for name in list(cluster.pids) if name != publisher]

    def bring_up_to_date():
        for copy in copies:
            shutil.copytree(share, copy, dirs_exist_ok=True)

    bring_up_to_date()
    # Should the lease come to one of the others, it can read but not write.
    faults.rules.clear()
    for name in set(cluster.pids) - {publisher}:
        faults.add("hang", "/drafts", group=cluster.pids[name])
    rig.until(lambda: "no other machine sees its commit" in (cluster.status(job)["reason"] or ""), "the reason")
    assert (share / "map.tif").exists() and users.state(cluster, job) == "publishing"
    bring_up_to_date()
    assert_ends_with_its_map(cluster, job, LATER, share / "map.tif")
