"""What a killed command leaves of its outputs."""

import itertools
import os
import signal
import subprocess

import pytest
import rasterio

import corpus
import jobs
from bucket import error
from outputs import nights_shown, write_number
from writers import needs_strace, started, traced

pytestmark = pytest.mark.filterwarnings("ignore")


def with_confidence(folder, night, name):
    return *night.command, "-o", folder.url(name), "--confidence", folder.url("sure.tif")


def assert_they_belong_together(folder, nights, name):
    folder.versions(name)
    now = folder.now()
    [night] = set(nights_shown(now / name, nights))
    with rasterio.open(now / "sure.tif") as confidence:
        assert night in confidence.tags()["SEAMLINE_INPUT"]
    return night


@needs_strace
def test_a_map_and_its_confidence_belong_together_once_both_are_finished(disk, nights):
    for step in itertools.count(1):
        jobs.output_of(disk.run(*with_confidence(disk, nights[0], "map.tif")))
        command = traced("renameat2", f"signal=KILL:when={step}", *with_confidence(disk, nights[1], "map.tif"))
        if subprocess.run(command, capture_output=True).returncode == 0:
            break
        assert_they_belong_together(disk, nights, "map.tif")
    assert step > 8


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr"])
@pytest.mark.parametrize("is_committed", [False, True], ids=["before its commit", "after it"])
def test_in_a_store_the_commit_of_the_map_decides_for_both(store, nights, name, is_committed):
    log, night = ("sure.tif", "night1") if is_committed else (name, "night0")
    jobs.output_of(store.run(*with_confidence(store, nights[0], name)))
    is_fatal = lambda it: it.command == "PUT" and it.key == f".seamline/{log}/log/00000005.json"
    assert store.kill_at(is_fatal, *with_confidence(store, nights[1], name))
    assert assert_they_belong_together(store, nights, name) == night


@needs_strace
def test_a_map_that_is_made_private_before_an_install_is_finished_stays_so(disk, nights):
    disk.publish("map.tif", nights[0])
    (out := disk.path / "map.tif").chmod(0o644)
    subprocess.run(meddling(disk, nights[1], renameat2="signal=KILL"), capture_output=True)
    assert nights_shown(out, nights) == ["night0"]
    out.chmod(0o600), disk.versions("map.tif")
    assert nights_shown(out, nights) == ["night1"] and out.stat().st_mode & 0o777 == 0o600


def meddling(disk, night, **calls):
    """A command whose calls on OUT's own name go otherwise."""
    injections = (f"--inject={call}:{how}" for call, how in calls.items())
    strace = "strace", "-f", "-qq", "-P", disk.url("map.tif"), "--trace=" + ",".join(calls), *injections
    return [*strace, *jobs.command(*night.command, "-o", disk.url("map.tif"))]


@needs_strace
@pytest.mark.known_bug("Q39", fails_with="where False = exists()")
def test_a_killed_writer_leaves_a_map_where_names_cannot_be_exchanged(disk, nights):
    disk.publish("map.tif", nights[0])
    subprocess.run(
        meddling(disk, nights[1], renameat2="error=EINVAL", linkat="signal=KILL:when=2"), capture_output=True
    )
    assert (disk.path / "map.tif").exists()


@needs_strace
def test_a_map_that_a_killed_writer_has_left_absent_is_refused_or_put_in_place(disk, nights):
    disk.publish("map.tif", nights[0])
    subprocess.run(
        meddling(disk, nights[1], renameat2="error=EINVAL", linkat="signal=KILL:when=2"), capture_output=True
    )
    reader = disk.run(*nights[0].command, "--previous", disk.url("map.tif"), "-o", disk.url("other.tif"))
    assert reader.returncode == 2 and "map.tif" in reader.stderr
    jobs.output_of(disk.run(*nights[1].command, "--update", "-o", disk.url("map.tif")))
    assert nights_shown(disk.path / "map.tif", nights) == ["night1"]


def kill_between_the_confidence_and_the_map(store, nights):
    jobs.output_of(store.run(*with_confidence(store, nights[0], "map.tif")))
    is_fatal = lambda it: it.command == "PUT" and it.key == ".seamline/sure.tif/log/00000006.json"
    assert store.kill_at(is_fatal, *with_confidence(store, nights[1], "map.tif"))


def digests(store):
    now, found = store.now(), []
    for name in "map.tif", "sure.tif":
        with rasterio.open(now / name) as raster:
            found.append(raster.tags()["SEAMLINE_DIGEST"])
    return found


@pytest.mark.known_bug("X750", fails_with="assert of_map == of_confidence")
def test_a_killed_writer_leaves_a_map_and_a_confidence_of_one_run(store, nights):
    kill_between_the_confidence_and_the_map(store, nights)
    of_map, of_confidence = digests(store)
    assert of_map == of_confidence


def test_an_update_starts_from_the_map_that_belongs_to_its_confidence(store, nights):
    kill_between_the_confidence_and_the_map(store, nights)
    _, committed = digests(store)
    jobs.output_of(store.run(*with_confidence(store, nights[1], "map.tif"), "--update"))
    assert digests(store) == [committed, committed]


def test_a_killed_writer_leaves_a_zarr_in_a_store_that_all_can_read(store, nights):
    store.publish("map.zarr", nights[0])
    is_fatal = lambda it: it.command == "PUT" and it.key == "map.zarr/.zattrs"
    store.kill_at(is_fatal, *nights[1].command, "-o", store.url("map.zarr"))
    assert all(nights_shown(store.now() / "map.zarr", nights, is_cut_short=True))


@needs_strace
@pytest.mark.known_bug("Q38", fails_with="assert {b'mine'} <=")
def test_a_file_that_takes_the_name_at_the_last_moment_is_kept_with_only_plain_renames(disk, nights):
    disk.publish("map.tif", nights[0])
    command = meddling(disk, nights[1], renameat2="error=EINVAL", linkat="error=EPERM", statx="signal=STOP")
    written = []
    with started(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as writer:
        for thread in (line.partition("---")[0] for line in writer.stderr if "--- SIGSTOP" in line):
            next(line for line in writer.stderr if f"{thread}--- stopped" in line or line.startswith("--- stopped"))
            if not (disk.path / "map.tif").exists():
                disk.write("map.tif", b"mine"), written.append(b"mine")
            os.killpg(writer.pid, signal.SIGCONT)
    assert set(written) <= set(disk.files().values())


def test_the_old_confidence_stays_if_the_new_map_is_refused(store, nights):
    jobs.output_of(store.run(*with_confidence(store, nights[0], "map.tif")))
    is_its_commit = lambda it: it.command == "PUT" and it.key == ".seamline/map.tif/log/00000005.json"
    store.bucket.once(is_its_commit, lambda _: error(403, "AccessDenied"))
    assert store.run(*with_confidence(store, nights[1], "map.tif")).returncode == 1
    assert assert_they_belong_together(store, nights, "map.tif") == "night0"


def test_a_map_is_finished_with_its_confidence_and_its_trust_map(store, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for part in "inputs", "weights":
        corpus.unpack("0.4.0", part, tmp_path)
    names = {"-o": "map.tif", "--confidence": "sure.tif", "--trust-map": "trust.tif"}
    command = ["label", "inputs/scenes/a/features.tif", "--weights", "weights/grid.json"]
    command += [word for flag, name in names.items() for word in (flag, store.url(name))]
    assert store.kill_at(write_number(0, "trust.tif"), *command)
    store.versions("map.tif")
    assert set(names.values()) <= store.files().keys()
