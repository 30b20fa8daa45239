"""An area of interest, rules, an earlier map and a minimum area give one process's answer on a cluster."""

import json
from pathlib import Path

import numpy as np
import pytest

import jobs
import rasters

pytestmark = pytest.mark.usefixtures("in_a_new_folder")


def write_order(height, width):
    truth, logits = rasters.speckled(5, height, width, classes=4, parcel=23)
    rules = [{"never_beside": "2"}, {"smoothing": 0.5}, {"bias": 0.3}, {}]
    Path("legend.json").write_text(json.dumps({"classes": [{"name": str(at)} | it for at, it in enumerate(rules)]}))
    return (
        *(rasters.write("logits.tif", logits), "--scores", "logits", "--smoothing", 0.3, "--legend", "legend.json"),
        *("--aoi", rasters.write("aoi.tif", np.tri(height, width, 150, np.uint8)), "--min-area", 900, "--tile", 32),
        *("--previous", rasters.write("before.tif", truth), "--change-cost", 0.2, "--max-rounds", 4),
        *("--pins", rasters.write("pins.tif", np.uint8(255 - 254 * np.eye(height, width)))),
    )


def test_an_upload_and_a_detached_job_give_the_same_map(up):
    order = write_order(300, 400)
    expected, cluster = jobs.label(*order), up(3)
    assert cluster.follow(*order, "--upload").job().answer == expected.answer
    job = rasters.run("label", *order, "--cluster", cluster.folder, "--detach")["job"]
    assert rasters.run("watch", job, "--cluster", cluster.folder)["written_gap"] == expected.done["written_gap"]
    rasters.run("fetch", job, "--cluster", cluster.folder, "-o", "map.vrt")
    assert (rasters.read("map.vrt") == expected.labels).all()


def test_an_upload_prices_whole_logits_beyond_16_bits_as_one_process_does(up):
    logits = 100_000 * np.int32(rasters.speckled(5, 70, 90, classes=3, parcel=23)[1])
    order = rasters.write("logits.tif", logits, photometric="minisblack"), "--scores=logits", "--trust-input"
    order += "--min-area", 30, "--tile", 32
    expected, uploaded = jobs.label(*order), up(1).follow(*order, "--upload").job()
    assert uploaded.answer == expected.answer and uploaded.done["written_score"] == expected.done["written_score"]


def test_the_leader_dies_while_patches_are_merged(up):
    order = write_order(600, 800)
    expected, cluster = jobs.label(*order), up(4)
    leader, client = cluster.leader(), cluster.follow(*order)
    client.wait_for("merging", 20)
    cluster.kill(leader)
    cluster.finish(client, expected)
    assert client.seen("merging") == [event for event in expected.events if event["event"] == "merging"]
