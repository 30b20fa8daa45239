"""A command does not end well on what the cluster cannot yet vouch for."""

import subprocess

import pytest

import jobs
import rasters
import rig
import users
from bucket import error

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]


def test_a_job_that_is_done_is_confirmed_only_once_the_store_has_its_upload(bucket, folders):
    cluster = folders().up("--nodes", 1, "--threads", 1, "--store", "s3://bucket/state", roots=())
    bucket.meddle = lambda request: request.command == "PUT" and "/uploads/" in request.key and error(503, "SlowDown")
    scores = rasters.write("scores.tif", rasters.speckled(1, 32, 32, 3)[1])
    on_the_cluster = "--upload", "--detach", "--key", "once", "--cluster", cluster.folder
    command = jobs.command("label", scores, *rasters.LOGITS, *on_the_cluster)
    with subprocess.Popen(command) as first:
        try:
            rig.until(lambda: [job["state"] for job in cluster.jobs()] == ["done"], "the job to end")
        finally:
            first.kill()
    with subprocess.Popen(command) as repeat:
        has_ended_early = users.within(5, lambda: repeat.poll() is not None)
        bucket.meddle = lambda request: None
    assert not has_ended_early and repeat.returncode == 0
    assert any("/uploads/" in key for key in list(bucket.objects))


def test_a_filter_does_not_turn_an_unconfirmed_list_into_no_jobs(up, endless):
    """The only node that answers has missed the job. An unconfirmed list comes after 12 s."""
    cluster = up(4)
    cluster.ask("label", "mosaic:32x32,seed=1", "-o", "labels.npy")
    lone = cluster.workers()[0]
    others = [name for name in cluster.pids if name != lone]
    cluster.freeze(lone)
    rig.until(lambda: cluster.count_in_logs(f"{lone} is down"), "the node to be given up")
    job = cluster.ask("label", *endless, "--patience", 10**6, "--max-rounds", 10**6, "--detach")[0]["job"]
    cluster.freeze(*others)
    cluster.thaw(lone)
    command = jobs.command("jobs", "--state", "queued,running,paused", "--cluster", cluster.folder, "--json")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as listing:
        users.within(18, lambda: listing.poll() is not None)
        cluster.thaw(*others)
        assert job in listing.communicate()[0] or listing.returncode == 1
