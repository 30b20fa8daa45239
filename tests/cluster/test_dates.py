"""A series of dates gives one process's maps on a cluster, through lost machines."""

import json
from pathlib import Path

import numpy as np
import pytest

import jobs
import rasters
import rig

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

YEARS = [2021, 2022, 2023]


def write_order(height, width):
    rules = [{"never_becomes": ["1", "2"]}, {}, {"never_becomes": "3", "bias": 0.3}, {}]
    Path("legend.json").write_text(json.dumps({"classes": [{"name": str(at)} | it for at, it in enumerate(rules)]}))
    inputs = []
    for year in YEARS:
        logits = rasters.speckled(year // 2, height, width, classes=4, parcel=23)[1]
        logits[:, : year % 10 * 40, 50:150] = np.nan
        inputs.append(rasters.write(f"{year}.tif", logits, photometric="minisblack"))
    pins = rasters.write("pins.tif", np.uint8(255 - 254 * np.eye(height, width)))
    return (
        *inputs,
        "--scores",
        "logits",
        "--legend",
        "legend.json",
        "--pins",
        f"2022={pins}",
        "--tile",
        32,
        "--min-area",
        60,
    )


def maps(pattern):
    return np.stack([rasters.read(pattern.format(date=year)) for year in YEARS])


def test_a_job_with_a_store_has_one_process_s_digest_through_lost_workers_and_a_killed_leader(up, real_s3, monkeypatch):
    for name, value in real_s3.env().items():
        monkeypatch.setenv(name, value)
    order = write_order(300, 400)
    expected = rasters.run("label", *order, "-o", "alone-{date}.tif", "--change", "alone.tif")
    cluster = up(3, "--workers", 2, "--store", f"{real_s3.url}/cluster")
    client = rig.Client(Path("map-{date}.vrt"), *order, "--change", "change.tif", "--cluster", cluster.folder)
    workers = [name for name, node in cluster.nodes().items() if node["role"] == "worker"]
    for event, lost in (("round", workers), ("merging", [cluster.leader()])):
        client.wait_for(event)
        cluster.kill(*lost)
        cluster.wipe(*(name for name in lost if name in workers))
        cluster.start(*lost)
    code, message = client.end()
    assert code == 0, message
    done = client.events[-1]
    assert done | {"stats": None} == expected | {"stats": None}
    assert (maps("map-{date}.vrt") == maps("alone-{date}.tif")).all()
    np.testing.assert_array_equal(rasters.read("change.tif"), rasters.read("alone.tif"))


def test_an_upload_a_detached_job_and_a_fetched_window_give_the_same_maps(up):
    order = write_order(130, 200)
    expected, cluster = rasters.run("label", *order, "-o", "alone-{date}.tif"), up(3, "--allow-write", Path.cwd())
    on = "--cluster", cluster.folder
    assert rasters.run("label", *order, *on, "--dry-run")["refusal"] is None
    assert rasters.run("label", *order, *on, "--upload", "-o", "sent-{date}.tif")["digest"] == expected["digest"]
    job = rasters.run("label", *order, *on, "--detach", "-o", "left-{date}.tif", "--change", "left.tif")["job"]
    assert rasters.run("watch", job, *on)["written_digest"] == expected["written_digest"]
    rasters.run("fetch", job, *on, "-o", "part-{date}.tif", "--change", "part.tif", "--window", "20,30,70x90")
    alone = maps("alone-{date}.tif")
    assert (maps("sent-{date}.tif") == alone).all() and (maps("left-{date}.tif") == alone).all()
    assert (maps("part-{date}.tif") == alone[:, 20:90, 30:120]).all()
    np.testing.assert_array_equal(rasters.read("part.tif"), rasters.read("left.tif")[:, 20:90, 30:120])
    assert "{date}" in rasters.refusal("fetch", job, *on, "-o", "one.tif")


def test_an_update_is_the_same_alone_uploaded_and_detached_and_can_be_repeated(up):
    order, on = write_order(70, 500), ("--cluster", up(1, "--allow-write", Path.cwd()).folder)
    for name in "alone", "sent", "left":
        rasters.run("label", *order, "-o", f"{name}-{{date}}.vrt")
    rasters.write("pins.tif", np.uint8(255 - 253 * np.eye(70, 500)))
    expected = rasters.run("label", *order, "--update", "-o", "alone-{date}.vrt")
    assert 0 < expected["update"]["changed_tiles"] < expected["update"]["woken_tiles"]
    for _ in range(2):
        sent = rasters.run("label", *order, *on, "--update", "--upload", "--key", "sent", "-o", "sent-{date}.vrt")
        left = rasters.run("label", *order, *on, "--update", "--detach", "--key", "left", "-o", "left-{date}.vrt")
        for done in sent, rasters.run("watch", left["job"], *on):
            assert [done[key] == expected[key] for key in ("update", "written_digest", "bound")] == [True] * 3
    for name in "sent", "left":
        assert (maps(f"{name}-{{date}}.vrt") == maps("alone-{date}.vrt")).all()
        assert rasters.run("versions", f"{name}-2022.vrt")["version"] == "2"
    assert rasters.run("label", *order, "--update", "-o", "left-{date}.vrt")["update"]["changed_tiles"] == 0
    assert "update began" in jobs.run("fetch", left["job"], *on, "-o", "left-{date}.vrt").stderr


def test_python_submits_arrays_and_fetches_their_dates(up):
    import seamline

    logits = np.stack([rasters.speckled(year // 2, 40, 50, classes=3, parcel=13)[1] for year in YEARS])
    options = {"time": 0, "dates": YEARS, "scores": "logits", "trust_input": True}
    job = seamline.Client(up(1).folder).submit(logits, **options)
    assert (job.result().labels == seamline.label(logits, **options).labels).all()
    assert job.fetch("map-{date}.tif", change="change.tif").dates == ["2021", "2022", "2023"]
    assert (maps("map-{date}.tif") == job.fetch().labels).all()
