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
@pytest.mark.parametrize(
    "is_a_link",
    [pytest.param(True, marks=pytest.mark.known_bug("X441", certain=False)), pytest.param(False, id="control")],
)
def test_a_job_waits_for_the_share_behind_its_link(faults, up, tmp_path, is_a_link, name):
    (point := tmp_path / "root/share").mkdir(parents=True)
    (share := tmp_path / "server").joinpath("2027").mkdir(parents=True)
    (link := point.with_name("latest.tif")).symlink_to(point / name)
    cluster = up(1, "--allow-write", point.parent)
    [node] = cluster.pids
    cluster.kill(node)
    script = 'mount --bind "$1" "$2" && shift 2 && exec "$@"'
    with_the_share = "unshare", "--mount", "sh", "-c", script, "sh", share, point
    subprocess.run([*with_the_share, *jobs.command("cluster", "start", cluster.folder, node)], check=True)
    rig.until(lambda: cluster.having("up"), "the node to be back")
    faults.add("hang", "00000002.json")
    to = "-o", link if is_a_link else point / name, "--cluster", cluster.folder, "--detach"
    subprocess.run([*with_the_share, *jobs.command("label", LATER, *to)], check=True)
    [job] = [it["job"] for it in cluster.jobs()]
    cluster.kill(node)
    faults.mend()
    cluster.start(node)

    def outcome():
        status = cluster.status(job)
        return (status["state"] in ("done", "failed") or "mounted?" in (status["reason"] or "")) and status["state"]

    assert (rig.until(outcome, "an end or a reason"), os.listdir(point)) == ("publishing", [])
