"""Open bugs that take minutes or a steady machine to show, so `make test` leaves this file out: disks that are full."""

import shutil
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest

import jobs
import rasters
import rig
import users
from bucket import error

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]
SMALL = "--threads", 1, "--memory", "1GiB"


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


def ended(cluster, job, seconds=20):
    users.within(seconds, lambda: users.state(cluster, job) in ("done", "failed", "cancelled"))
    return users.state(cluster, job)


def after_filling_the_output_disk(folders, disk, height):
    """With 4 rows each file takes one block, so the last one that fits leaves none. Gives the state, and whether the room is back."""
    remount(disk, "size=60k")
    cluster = folders().up("--nodes", 1, *SMALL, "--allow-write", disk)
    job = cluster.ask("label", *noise(height, 32 * 1024 if height == 4 else 2048), "-o", disk / "map.zarr", "--detach")[
        0
    ]["job"]
    if ended(cluster, job) == "publishing":
        cluster.ask("cancel", job)
    return ended(cluster, job, 10), used(disk) < 30 << 10


@pytest.mark.known_bug("TO2", fails_with='after_filling_the_output_disk(folders, disk, height=4) == ("')
def test_a_job_that_fills_its_outputs_disk_ends_and_gives_the_room_back(folders, disk):
    assert after_filling_the_output_disk(folders, disk, height=4) == ("failed", True)


def exits_after_a_killed_writer(disk, is_killed):
    """The disk has room for three and a quarter maps."""
    command = "label", *noise(256, 16384), "--threads", 1, "-o", disk / "map.zarr"
    jobs.succeed(*command)
    one = used(disk)
    jobs.succeed(*command)
    remount(disk, f"size={one * 13 // 4}")
    if is_killed:
        writer = subprocess.Popen(jobs.command(*command), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while used(disk) < 2.4 * one and writer.poll() is None:
            time.sleep(0.0005)
        writer.kill()
        assert writer.wait() == -9
    return [jobs.run(*command).returncode for _ in range(2)]


@pytest.mark.known_bug("TO3", fails_with="exits_after_a_killed_writer(disk, is_killed=True)[-1] == 0")
def test_what_a_killed_writer_has_left_does_not_keep_later_ones_from_a_disk_with_room_for_three(disk):
    assert exits_after_a_killed_writer(disk, is_killed=True)[-1] == 0


def state_after_the_right_to_write_has_gone(folders, is_still_readable):
    """The operator withdraws `--allow-write` while a job is being solved."""
    (out := Path("out").absolute()).mkdir()
    (model := Path("model").absolute()).mkdir()
    roots = [model, *[out] * is_still_readable]
    cluster = folders().up("--nodes", 1, *SMALL, "--allow-write", out, roots=roots)
    work = (
        rig.write_frustrated(model, 128, seed=2),
        "--tile",
        32,
        "--tolerance",
        0,
        "--patience",
        10**6,
        "--max-rounds",
        300,
    )
    job = cluster.ask("label", *work, "-o", out / "map.tif", "--detach")[0]["job"]
    cluster.up("--reset-roots", roots=roots)
    rig.until(lambda: cluster.status(job)["saved_round"] == 300, "the last round")
    if ended(cluster, job) == "publishing":
        cluster.ask("cancel", job)
    return ended(cluster, job, 10)


@pytest.mark.known_bug("TO4", fails_with="state_after_the_right_to_write_has_gone(folders, is_still_re")
def test_a_job_ends_whose_output_may_no_longer_be_written(folders):
    assert state_after_the_right_to_write_has_gone(folders, is_still_readable=True) in ("failed", "cancelled")


def reason_when_the_store_refuses_chunks(folders, bucket, refusal, words):
    """The job's reason, as soon as it has one of these words, or else after 35 s."""
    cluster = folders().up("--nodes", 1, *SMALL, "--allow-write", "s3://bucket/out")
    bucket.meddle = lambda request: request.command == "PUT" and "/labels/0" in request.key and refusal
    job = cluster.ask("label", *noise(32, 4096), "-o", "s3://bucket/out/map.zarr", "--detach")[0]["job"]
    reason = lambda: (cluster.status(job).get("reason") or "").lower()
    return users.within(35, lambda: any(word in reason() for word in words)), reason()


@pytest.mark.known_bug("TO12", fails_with="is_told")
def test_a_job_says_that_its_outputs_store_is_full(folders, bucket):
    is_told, reason = reason_when_the_store_refuses_chunks(
        folders, bucket, error(507, "StorageFull"), ["full", "room", "507"]
    )
    assert is_told, reason


def is_forgotten_on_the_nodes_disk(disk, is_filled):
    """Another program takes all that is left of the disk, for some seconds."""
    remount(disk, "size=200m")
    cluster = rig.Cluster(disk / "cluster")
    try:
        cluster.up("--nodes", 1, *SMALL, "--disk", "50MiB", roots=[])
        job = cluster.ask("label", *noise(512, 1024), "-o", "labels.npy")[0]["job"]
        time.sleep(3)
        if is_filled:
            subprocess.run(f"cat /dev/zero > {disk}/others", shell=True, check=False)
        jobs.run("label", "mosaic:64x64", "--detach", "--cluster", cluster.folder, timeout=20)
        time.sleep(15)
        return jobs.run("forget", job, "--cluster", cluster.folder, timeout=20).returncode == 0
    except subprocess.TimeoutExpired:
        return False
    finally:
        (disk / "others").unlink(missing_ok=True)
        cluster.close(quietly=True)


@pytest.mark.known_bug("TO13", fails_with="is_forgotten_on_the_nodes_disk(disk, is_filled=True)")
def test_a_job_can_be_forgotten_when_the_nodes_disk_is_full(disk):
    assert is_forgotten_on_the_nodes_disk(disk, is_filled=True)
