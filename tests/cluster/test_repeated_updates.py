"""An update that has published can be asked for again, as any other job can."""

import numpy as np
import pytest
import rasterio

import jobs
import rasters
import writers
from outputs import Folder, Night

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(params=["state", "key"])
def identity(request, folders, tmp_path):
    if request.param == "state":
        return "--state", tmp_path / "state"
    return "--key", "monday", "--cluster", folders().up("--nodes", 3, "--threads", 1).folder


def test_an_update_is_repeated_only_while_its_own_files_are_in_place(identity, tmp_path):
    disk, night = Folder(tmp_path), Night(tmp_path, 0)
    to = "-o", disk.url("map.vrt"), "--confidence", disk.url("sure.tif")
    jobs.output_of(disk.run(*night.command, *to))
    pins = rasters.write(tmp_path / "pins.tif", np.uint8(night.labels[:9, :9] + 1) % 5)
    update = *night.command, *to, "--pins", pins, "--update", "--json"
    first, second = (jobs.events_of(jobs.output_of(disk.run(*update, *identity)))[-1] for _ in range(2))
    assert first["update"]["changed_pixels"] > 0 and first | {"stats": 0} == second | {"stats": 0}
    job = identity if identity[0] == "--state" else identity[1:]
    jobs.output_of(disk.run("fetch", *job, *to))
    assert disk.kept("map.vrt") == disk.kept("sure.tif") == {"1": "previous", "2": "current"}
    assert disk.run(*update, *identity, "--tolerance", 0.5).returncode == 2
    jobs.output_of(disk.run(*update))
    jobs.output_of(disk.run(*update, *identity))
    assert disk.kept("map.vrt") == disk.kept("sure.tif") == {"2": "previous", "3": "current"}
    jobs.output_of(disk.run(*night.command, *to))
    assert disk.run(*update, *identity).returncode == 2


@pytest.mark.parametrize("flags", [["--upload"], pytest.param([], id="control")])
def test_a_detached_update_of_an_upload_can_be_repeated(folders, tmp_path, flags):
    (root := tmp_path / "root").mkdir()
    on = "--cluster", folders().up("--nodes", 1, "--threads", 1, "--allow-write", root, roots=[]).folder, "--json"
    scores = rasters.write(root / "scores.tif", rasters.speckled(1, 40, 40)[1])
    jobs.succeed(*(label := ("label", scores, *rasters.LOGITS, "-o", root / "map.tif")))
    pins = rasters.write(root / "pins.tif", np.ones((9, 9), np.uint8))
    update = *label, "--update", "--pins", pins, "--key", "monday", "--detach", *flags, *on
    job = jobs.events_of(jobs.succeed(*update))[-1]["job"]
    jobs.succeed("watch", job, *on)
    assert jobs.events_of(jobs.succeed(*update))[-1]["job"] == job
    rasters.write(pins, np.ones((30, 30), np.uint8))
    assert "another model" in writers.run(*update).stderr


def updated(disk, night, name, tmp_path):
    """Publishes a map and an update of it, and gives the update's command."""
    command = *night.command, "--tile", 64, "-o", disk.url(name)
    jobs.output_of(disk.run(*command))
    pins = rasters.write(tmp_path / "pins.tif", np.uint8(night.labels[:9, :9] + 1) % 5)
    jobs.output_of(disk.run(*(update := (*command, "--pins", pins, "--update", "--state", tmp_path / "state"))))
    return update


def test_an_update_can_be_repeated_after_a_viewer_has_added_statistics(tmp_path):
    update = updated(disk := Folder(tmp_path), Night(tmp_path, 0), "map.vrt", tmp_path)
    with rasterio.open(disk.url("map.vrt"), "r+") as raster:
        raster.update_stats()
    files = disk.files()
    jobs.output_of(disk.run(*update))
    assert b"STATISTICS" in files["map.vrt"] and disk.files() == files


def test_a_fetch_adds_a_confidence_to_an_update(tmp_path):
    update = updated(disk := Folder(tmp_path), Night(tmp_path, 0), "map.tif", tmp_path)
    fetch = disk.run("fetch", *update[-2:], "-o", disk.url("map.tif"), "--confidence", disk.url("sure.tif"))
    assert fetch.returncode == 0


def test_a_fetched_confidence_is_the_one_that_the_update_would_have_written(identity, tmp_path):
    label = "label", rasters.write(tmp_path / "scores.tif", rasters.speckled(1, 70, 600)[1]), *rasters.LOGITS
    update = *label, "--update", "--pins", rasters.write(tmp_path / "pins.tif", np.ones((9, 9), np.uint8))
    own, fetched = (("-o", tmp_path / f"{name}.tif") for name in ("own", "fetched"))
    for output in own, fetched:
        jobs.succeed(*label, *output)
    jobs.succeed(*update, *own, "--confidence", tmp_path / "expected.tif")
    jobs.succeed(*update, *fetched, *identity)
    job, before = identity if identity[0] == "--state" else identity[1:], fetched[1].stat()
    for _ in range(2):
        jobs.succeed("fetch", *job, *fetched, "--confidence", tmp_path / "sure.tif")
    np.testing.assert_array_equal(rasters.read(tmp_path / "sure.tif"), rasters.read(tmp_path / "expected.tif"))
    assert fetched[1].stat().st_ino == before.st_ino
    assert len(jobs.succeed("versions", tmp_path / "sure.tif", "--json").splitlines()) == 1
