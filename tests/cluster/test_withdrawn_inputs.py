"""A map that is unshared while somebody else's job reads it."""

from pathlib import Path

import pytest

import rasters
import rig
import users

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]
SMALL = "--nodes", 1, "--threads", 1, "--memory", "1GiB"


def new_folder(name):
    (folder := Path(name).absolute()).mkdir()
    return folder


def finish(cluster, token, request):
    job = users.submit(cluster, token, request | {"key": "k"})
    rig.until(lambda: users.state(cluster, job) == "done", "the job")
    return job


def a_map_that_ada_shares(folders, side):
    root = new_folder("root")
    cluster = folders().up(*SMALL, "--allow-write", root, roots=[])
    ada, bob = users.add(cluster, "ada"), users.add(cluster, "bob")
    scores, out = rasters.write(root / "scores.tif", rasters.speckled(1, side, side, 3, 16)[1]), root / "map.tif"
    request = {"goal": "marginals", "model": str(scores), "reading": {"scores": "logits"}, "output": {"path": str(out)}}
    return cluster, finish(cluster, ada, request | {"share": ["*"]}), out, bob


def has_published_confidence(folders, is_withdrawn):
    cluster, adas, out, bob = a_map_that_ada_shares(folders, 256)
    Path("token").write_text(bob)
    long = "--tile", 16, "--tolerance", 0, "--max-rounds", 400, "--patience", 400, "--smoothing", 9
    outputs = "-o", out.with_name("labels.tif"), "--confidence", (sure := out.with_name("sure.tif"))
    login = "--cluster", cluster.folder, "--token-file", "token"
    bobs = rig.succeed("label", out, "--scores", "probabilities", *long, *outputs, "--detach", *login).strip()
    if is_withdrawn:
        assert users.ask(cluster.addresses()[0], cluster.token(), "GET", f"jobs/{adas}")[0] == 200
        cluster.ask("unshare", adas)
        assert users.state(cluster, bobs) in ("queued", "running"), "the job has ended too soon for this test"
    rig.until(lambda: users.state(cluster, bobs) in ("done", "failed"), "the job's end")
    return sure.exists()


def test_a_detached_job_publishes_no_confidence_after_unshare(folders):
    assert not has_published_confidence(folders, is_withdrawn=True)
