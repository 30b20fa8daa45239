"""A restore in a copy of a series touches nothing of the series that it was copied from."""

import shutil
from pathlib import Path

import pytest

import jobs
import rasters

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]
DATES = "y0", "y1", "y2"


def label_twice(output, change):
    """Gives the labels of the first run."""
    runs = []
    for night in range(2):
        inputs = [
            rasters.write(f"{it}.tif", rasters.speckled(9 * night + i, 40, 60, 3)[1]) for i, it in enumerate(DATES)
        ]
        rasters.run("label", *inputs, "--scores", "logits", "--threads", 2, "-o", output, "--change", change)
        runs.append(labels(output))
    assert runs[0] != runs[1]
    return runs[0]


def labels(output):
    return [rasters.read(output.format(date=date)).tobytes() for date in DATES]


@pytest.mark.parametrize("change", ["change.tif", "maps/change.tif"])
def test_all_dates_of_a_copied_folder_come_back_and_the_original_stays(change):
    first = label_twice("maps/{date}.tif", change)
    shutil.copytree("maps", "trial")
    before = labels("maps/{date}.tif"), Path(change).read_bytes()
    ran = jobs.run("versions", "trial/y0.tif", "--restore", 1)
    assert ran.returncode == 0 and labels("trial/{date}.tif") == first
    assert (labels("maps/{date}.tif"), Path(change).read_bytes()) == before
    assert ("change.tif stays" in ran.stderr) == (change == "change.tif")


@pytest.mark.parametrize(("written", "asked"), [("link", "real"), ("real", "link")])
def test_a_link_to_a_folder_is_no_copy(written, asked):
    Path("real").mkdir()
    Path("link").symlink_to("real")
    first = label_twice(written + "/{date}.tif", "change.tif")
    later = rasters.read("change.tif").tobytes()
    ran = jobs.run("versions", f"{asked}/y0.tif", "--restore", 1)
    assert ran.returncode == 0 and labels("real/{date}.tif") == first
    assert "stays" not in ran.stderr and rasters.read("change.tif").tobytes() != later


def test_a_date_that_was_copied_alone_brings_back_no_other():
    label_twice("{date}/map.tif", "change.tif")
    shutil.copytree("y1", "trial")
    before = labels("{date}/map.tif")
    assert "copied or renamed" in rasters.refusal("versions", "trial/map.tif", "--restore", 1)
    assert labels("{date}/map.tif") == before
