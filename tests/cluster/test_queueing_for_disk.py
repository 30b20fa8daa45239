"""A job that needs most of the disks waits only for jobs that are really in its way."""

import rig
import users

ENDLESS = {"tile": 16, "tolerance": 0, "max_rounds": 100_000, "patience": 100_000}


def test_a_tiny_job_that_never_ends_keeps_no_large_one_waiting(up, tmp_path):
    cluster = up(3, "--memory", "1GiB", "--disk", "1GiB")
    model = rig.write_frustrated(tmp_path, 96, seed=1)
    tiny = users.submit(cluster, cluster.token(), {"key": "tiny", "model": str(model), "config": ENDLESS})
    rig.until(lambda: cluster.status(tiny)["saved_round"], "a round")
    large = users.submit(cluster, cluster.token(), {"key": "two thirds", "model": "mosaic:4000x4000"})
    assert users.within(10, lambda: users.state(cluster, large) in ("running", "done"))
    assert cluster.status(tiny)["state"] != "done"
