"""OUT is a link into a share, which is not mounted when the job comes to publish. For tests/cluster."""

import os
import subprocess

import pytest

import jobs
import rig
from writers import LATER

pytestmark = pytest.mark.skipif(
    subprocess.run("unshare --mount true", shell=True).returncode != 0, reason="it needs a mount namespace"
)


@pytest.mark.parametrize("name", ["map.tif", "2027/map.tif"])
@pytest.mark.parametrize(("is_a_link", "nodes"), [(True, 1), (True, 3), pytest.param(False, 1, id="control")])
def test_a_job_waits_for_the_share_behind_its_link(faults, up, tmp_path, is_a_link, nodes, name):
    (point := tmp_path / "root/share").mkdir(parents=True)
    (share := tmp_path / "server").joinpath("2027").mkdir(parents=True)
    (link := point.with_name("latest.tif")).symlink_to(point / name)
    if is_a_link:
        jobs.succeed("label", LATER, "-o", share / name)
    cluster = up(nodes, "--allow-write", point.parent)
    cluster.kill(*(names := list(cluster.pids)))
    script = 'mount --bind "$1" "$2" && shift 2 && exec "$@"'
    with_the_share = "unshare", "--mount", "sh", "-c", script, "sh", share, point
    for node in names:
        subprocess.run([*with_the_share, *jobs.command("cluster", "start", cluster.folder, node)], check=True)
    rig.until(lambda: len(cluster.having("up")) == nodes, "the nodes to be back")
    rig.until(lambda: all(node["up"] for node in cluster.ask("nodes")), "the leader to know that")
    faults.add("hang", "00000002.json")
    to = "-o", link if is_a_link else point / name, "--cluster", cluster.folder, "--detach"
    subprocess.run([*with_the_share, *jobs.command("label", LATER, *to)], check=True)
    [job] = [it["job"] for it in cluster.jobs()]
    cluster.kill(*names)
    faults.mend()
    cluster.start(*names)

    def outcome():
        status = cluster.status(job)
        return (status["state"] in ("done", "failed") or "mounted?" in (status["reason"] or "")) and status["state"]

    assert (rig.until(outcome, "an end or a reason"), os.listdir(point)) == ("publishing", [])
