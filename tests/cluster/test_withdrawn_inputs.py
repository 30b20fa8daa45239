"""A map that is unshared while somebody else's job reads it."""

import threading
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
    cluster = folders().up(*SMALL, "--store", "s3://bucket/cluster", "--allow-write", root, roots=[])
    ada, bob = users.add(cluster, "ada"), users.add(cluster, "bob")
    scores, out = rasters.write(root / "scores.tif", rasters.speckled(1, side, side, 3, 16)[1]), root / "map.tif"
    request = {"goal": "marginals", "model": str(scores), "reading": {"scores": "logits"}, "output": {"path": str(out)}}
    return cluster, finish(cluster, ada, request | {"share": ["*"]}), out, bob


def test_a_detached_job_publishes_no_confidence_after_unshare(bucket, folders):
    """The store takes none of the job's rounds until the map is unshared, so the job cannot end before that."""
    cluster, adas, out, bob = a_map_that_ada_shares(folders, 256)
    Path("token").write_text(bob)
    is_held, is_unshared = threading.Event(), threading.Event()

    def hold_rounds(request):
        if request.command == "PUT" and "/logs/" in request.key and adas not in request.key:
            is_held.set()
            is_unshared.wait()

    bucket.meddle = hold_rounds
    solving = "--scores", "probabilities", "--tile", 16, "--max-rounds", 3, "--smoothing", 9
    outputs = "-o", out.with_name("labels.tif"), "--confidence", (sure := out.with_name("sure.tif"))
    login = "--cluster", cluster.folder, "--token-file", "token"
    try:
        bobs = rig.succeed("label", out, *solving, *outputs, "--detach", *login).strip()
        assert is_held.wait(rig.HANG_SECONDS)
        cluster.ask("unshare", adas)
        assert users.state(cluster, bobs) in ("queued", "running", "paused")
    finally:
        is_unshared.set()
    rig.until(lambda: users.state(cluster, bobs) in ("done", "failed"), "the job's end")
    assert not sure.exists() and "not shared" in str(cluster.status(bobs))
