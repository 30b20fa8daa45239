"""Open bugs, which docs/known-issues.md or the README lists: disks that fill up."""

import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest

import jobs
import rasters

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]


@pytest.fixture(autouse=True)
def own_surroundings(monkeypatch, tmp_path):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("TMPDIR", str(tmp_path))


@pytest.fixture
def disk(tmp_path):
    """A small file system of the test's own."""
    (path := tmp_path / "disk").mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", path], check=False).returncode:
        pytest.skip("it cannot mount a tmpfs")
    yield path
    subprocess.run(["umount", "-l", path], check=True)


def remount(disk, option):
    subprocess.run(["mount", "-o", f"remount,{option}", disk], check=True)


def used(disk):
    return shutil.disk_usage(disk).used


def noise(height, width):
    """The arguments of a job whose map does not compress."""
    rasters.write("scores.tif", np.random.default_rng(1).integers(0, 200, (4, height, width)).astype("i2"), tiled=True)
    return Path("scores.tif").absolute(), "--scores", "logits", "--smoothing", 0, "--trust-input"


def exit_with_room_for_three_and_a_half(disk, name):
    command = "label", *noise(1024, 4096), "--threads", 1, "-o", disk / name
    jobs.succeed(*command)
    one = used(disk)
    jobs.succeed(*command)
    remount(disk, f"size={one * 7 // 2}")
    return jobs.run(*command).returncode


@pytest.mark.known_bug("TO5", fails_with="exit_with_room_for_three_and_a_half(disk")
def test_a_tif_takes_the_room_of_three_while_it_is_written(disk):
    assert exit_with_room_for_three_and_a_half(disk, "map.tif") == 0


def error_of_a_series_on_a_full_disk(disk, *options):
    shutil.copy(noise(256, 1024)[0], "later.tif")
    pins = np.full((256, 1024), 255, "u1")
    pins[4:20, 4:20] = 1
    command = "label", "later.tif", *noise(256, 1024), "--threads", 1, "-o", disk / "{date}.tif"
    jobs.succeed(*command)
    remount(disk, f"size={used(disk) + (40 << 10)}")
    ran = jobs.run(*command, "--pins", rasters.write("pins.tif", pins, nodata=255), *options)
    assert ran.returncode == 1
    return ran.stderr


@pytest.mark.known_bug("TO9", fails_with='"the answer is saved" in error_of_a_series_on_a_full_disk(di')
def test_an_update_that_cannot_be_written_saves_its_answer(disk):
    assert "the answer is saved" in error_of_a_series_on_a_full_disk(disk, "--update")
