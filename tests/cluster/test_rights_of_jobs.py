"""A job keeps the rights with which it was submitted, and gains none."""

import shutil

import pytest

import jobs
import rig
import users


def end_of(cluster, job):
    return rig.until(lambda: (state := users.state(cluster, job)) in ("done", "failed") and state, "the job's end")


def test_a_revoked_operators_job_goes_on_to_publish(folders, tmp_path):
    (root := tmp_path / "root").mkdir()
    cluster = folders().up("--nodes", 1, "--threads", 1, "--allow-write", root)
    olga = users.add(cluster, "olga", "--role", "operator")
    (model := tmp_path / "model").mkdir()
    rig.write_frustrated(model, 256, seed=1)
    jobs.succeed("label", model, "--max-rounds", 1, "-o", root / "map.tif")
    config = {"tolerance": 0, "max_rounds": 60, "patience": 60, "tile": 64}
    output = {"path": str(root / "map.tif"), "overwrite": True}
    job = users.submit(cluster, olga, {"key": "k", "model": str(model), "config": config, "output": output})
    users.revoke(cluster, "olga")
    assert end_of(cluster, job) == "done", cluster.status(job)["reason"]


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr", "map.npy"])
def test_a_map_that_has_lost_its_log_goes_to_no_other_user(folders, tmp_path, name):
    (root := tmp_path / "root").mkdir()
    cluster = folders().up("--nodes", 1, "--threads", 1, "--allow-write", root)
    order = {"key": "k", "model": "mosaic:16x16", "output": {"path": str(root / name), "overwrite": True}}
    assert end_of(cluster, users.submit(cluster, users.add(cluster, "ada"), order)) == "done"
    shutil.rmtree(root / ".seamline")
    status, text = users.ask(cluster.addresses()[0], users.add(cluster, "bob"), "POST", "jobs", order)
    assert status == 422 and b"has not published it" in text
