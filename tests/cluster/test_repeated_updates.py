"""An update that has published can be asked for again, as any other job can."""

import numpy as np
import pytest

import jobs
import rasters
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
    assert disk.run(*update, *identity).returncode == 2


@pytest.mark.parametrize(
    "flags", [pytest.param(["--upload"], marks=pytest.mark.known_bug("X246")), pytest.param([], id="control")]
)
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
