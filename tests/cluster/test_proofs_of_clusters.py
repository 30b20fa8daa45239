"""The proof of a map serves its updates, however a cluster has made that map."""

import threading
from pathlib import Path

import numpy as np
import pytest

import jobs
import rasters
import rig
import stores
from bucket import Bucket, error

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]


def test_an_upload_leaves_each_tile_its_own_terms(up):
    cluster, scores = up(1), rasters.speckled(1, 130, 700, 5)[1]
    for tile in 20, 100:
        command = "label", rasters.write("scores.tif", scores), *rasters.LOGITS, "--tile", tile, "-o", f"{tile}.tif"
        first = rasters.run(*command, "--upload", "--cluster", cluster.folder)
        rasters.write("scores.tif", scores, compress="deflate")
        update = rasters.run(*command, "--update", "--threads", 2)
        assert update["update"]["changed_tiles"] == 0 and np.isclose(update["score"], first["score"], 0, 0.1)


@pytest.fixture
def bucket(tmp_path, monkeypatch):
    with stores.serving(server := Bucket(tmp_path)):
        for variable, value in server.env.items():
            monkeypatch.setenv(variable, value)
        yield server


def test_a_map_keeps_its_proof_when_another_node_finishes_it(bucket, up):
    cluster, pins = up(3, "--allow-write", "s3://bucket"), Path("pins.tif").absolute()
    scores = rasters.write(pins.with_name("scores.tif"), rasters.speckled(1, 100, 600)[1])
    command = "label", scores, "--pins", pins, *rasters.LOGITS, "--tile", 128, "-o", "s3://bucket/map.tif"
    has_tried, may_commit = threading.Event(), threading.Event()

    def hold_the_commit_back(request):
        is_commit = request.command == "PUT" and "/log/" in request.key and b'"commit"' in request.body
        if is_commit and not may_commit.is_set():
            has_tried.set()
            return error(503, "SlowDown")

    bucket.meddle = hold_the_commit_back
    rasters.write(pins, np.ones((9, 9), np.uint8))
    job = jobs.succeed(*command, "--cluster", cluster.folder, "--detach").split()[-1]
    rig.until(has_tried.is_set, "the commit")
    cluster.kill(*cluster.publishers())
    rasters.write(pins, np.ones((20, 20), np.uint8))
    may_commit.set()
    rig.until(lambda: cluster.status(job)["state"] == "done", "the job's end")
    assert rasters.run(*command, "--update", "--threads", 2)["update"]["changed_tiles"] == 1
