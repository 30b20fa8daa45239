"""A core node that comes back as a worker hands on the logs that it has."""

import shutil

import pytest

import rig
from vouching import Plain, call


@pytest.mark.parametrize("has_ended", [False, True], ids=["running", "cancelled"])
def test_a_job_outlasts_its_replicas_becoming_workers(folders, tmp_path, has_ended):
    cluster = folders(Plain).plan(8)
    names = list(cluster.at)
    cluster.create("n1")
    for name in names:
        cluster.run(name, names[:3])
    cluster.ready()
    (model := tmp_path / "model").mkdir()
    rig.write_frustrated(model, 256, seed=1)
    endless = "--tile", 16, "--shards", 256, "--tolerance", 0, "--max-rounds", 10**5, "--patience", 10**5
    job = rig.succeed("label", model, *endless, "--detach", "--cluster", cluster.folder).strip()
    status = lambda: call(cluster, "n1", "GET", f"jobs/{job}")[1] or {}
    saved = lambda: status().get("saved_round") or 0
    rig.until(lambda: saved() > 3, "some rounds")
    if has_ended:
        rig.succeed("cancel", job, "--cluster", cluster.folder)
        labels = cluster.fetch(job)

    cluster.kill(*names)
    for name in names[3:]:
        cluster.commands[name] += ["--worker"]
    if has_ended:
        shutil.rmtree(model)
    cluster.start(*names)
    rig.until(lambda: status().get("confirmed"), "a leader")
    if has_ended:
        assert (cluster.fetch(job) == labels).all()
    else:
        before = saved()
        rig.until(lambda: saved() > before + 20, "more rounds")
