"""A run that fails or is killed leaves each map its own confidence."""

import itertools
import shutil
import subprocess

import pytest
import rasterio

import jobs
from bucket import as_minio, error
from outputs import write_number
from writers import needs_strace, traced

pytestmark = pytest.mark.filterwarnings("ignore")

NAMES = "map.tif", "sure.tif"
CUT_SHORT = "--max-rounds", 1, "--tile", 32, "--tolerance", 0


def to(folder, names=NAMES):
    return "-o", folder.url(names[0]), "--confidence", folder.url(names[1])


def is_record(name, number):
    """Each run adds three to a log: its claim, its commit and its install. A confidence's second has a fourth."""
    return lambda request: request.command == "PUT" and request.key == f".seamline/{name}/log/{number:08}.json"


def refuse(store, name, number):
    store.bucket.once(is_record(name, number), lambda _: error(403, "AccessDenied"))


def nights_of(folder, names=NAMES):
    files = folder.files()
    return [number for name in names for number in range(4) if f"night{number}".encode() in files[name]]


@pytest.mark.parametrize(
    ("name", "record", "night"),
    [("map.tif", 8, 1), ("sure.tif", 9, 2), ("sure.tif", 10, 2), ("map.tif", 9, 2)],
    ids=["the map's commit", "the confidence's commit", "the confidence's install", "the map's install"],
)
def test_a_run_that_is_refused_one_record_publishes_both_or_neither_and_costs_no_version(
    store, nights, name, record, night
):
    jobs.output_of(store.run(*nights[0].command, *to(store)))
    first = store.files()
    jobs.output_of(store.run(*nights[1].command, *to(store)))
    refuse(store, name, record)
    failed = store.run(*nights[2].command, *to(store))
    assert failed.returncode == 1
    assert (f"`seamline versions {store.url('map.tif')}` puts it in place" in failed.stderr) == (night == 2)
    assert night == 2 or nights_of(store) == [1, 1]
    kept = store.kept("map.tif")
    assert nights_of(store) == [night, night] and store.kept("sure.tif") == kept and len(kept) == night + 1
    assert all(first[name] in store.files().values() for name in NAMES)


@pytest.mark.parametrize("log", [".seamline/sure.tif/log/", ".seamline/"], ids=["for the confidence", "for both"])
def test_versions_mends_a_run_whose_storage_has_failed_to_its_end(store, nights, log):
    jobs.output_of(store.run(*nights[0].command, *to(store)))
    failures = []

    def meddle(request):
        if request.command == "PUT" and request.key.startswith(log):
            if failures or is_record("sure.tif", 5)(request):
                return failures.append(request) or error(403, "AccessDenied")

    store.bucket.meddle = meddle
    assert "the new version is committed" in store.run(*nights[1].command, *to(store)).stderr
    assert store.run("versions", store.url("map.tif")).returncode == 1 and nights_of(store) == [0, 0]
    store.bucket.meddle = lambda _: None
    store.versions("map.tif")
    assert nights_of(store) == [1, 1]


@pytest.mark.parametrize("name", ["sure.tif", "sure.vrt", "sure.zarr"])
@pytest.mark.parametrize("where", ["in the store", "in one like MinIO", "on a disk"])
def test_a_map_without_a_confidence_gets_none_from_a_failed_run(store, nights, tmp_path, name, where):
    refuse(store, "map.tif", 5)
    if where == "in one like MinIO":
        once = store.bucket.meddle
        store.bucket.meddle = lambda request: as_minio(request) or once(request)
    store.publish("map.tif", nights[0])
    outputs = "-o", store.url("map.tif"), "--confidence", tmp_path / name if where == "on a disk" else store.url(name)
    for code in 1, 0:
        assert store.run(*nights[1].command, *outputs).returncode == code
        folder = tmp_path if where == "on a disk" else store.now()
        assert ((folder / name).exists() or any(folder.glob(f"{name}.pieces/*"))) == (code == 0)


@pytest.mark.parametrize("one_fails", [True, pytest.param(False, id="control")])
def test_the_last_converged_map_keeps_its_confidence(store, nights, one_fails):
    jobs.output_of(store.run(*nights[0].command, *to(store)))
    first = store.files()
    jobs.output_of(store.run(*nights[1].command, *to(store), *CUT_SHORT))
    if one_fails:
        refuse(store, "map.tif", 8)
        assert store.run(*nights[2].command, *to(store)).returncode == 1
    jobs.output_of(store.run(*nights[3].command, *to(store), *CUT_SHORT))
    assert all(first[name] in store.files().values() for name in NAMES)


@pytest.mark.parametrize("is_viewed", [True, pytest.param(False, id="control")])
def test_statistics_do_not_cost_a_killed_writers_map_its_confidence(disk, nights, is_viewed):
    """The last record is removed, as if the kill had come between the map's install and that."""
    names = "map.vrt", "sure.tif"
    for night in nights[:2]:
        jobs.output_of(disk.run(*night.command, *to(disk, names)))
    disk.remove(".seamline/map.vrt/log/00000006.json")
    if is_viewed:
        with rasterio.open(disk.path / "map.vrt", "r+") as raster:
            raster.update_stats()
    for name in names:
        disk.versions(name)
    assert nights_of(disk, names) == [1, 1]


def test_a_killed_run_does_not_take_a_shared_confidence_from_a_later_one(store, nights):
    jobs.output_of(store.run(*nights[0].command, *to(store)))
    assert store.kill_at(is_record("sure.tif", 5), *nights[1].command, *to(store))
    jobs.output_of(store.run(*nights[2].command, *to(store, ("other.tif", "sure.tif"))))
    store.versions("map.tif")
    assert nights_of(store, ("map.tif", "other.tif", "sure.tif")) == [1, 2, 2]


def test_a_confidence_that_is_out_of_reach_holds_no_map_up_and_comes_once_it_is_back(store, nights, tmp_path):
    (share := tmp_path / "share").mkdir()
    outputs = "-o", store.url("map.tif"), "--confidence", share / "sure.tif"
    jobs.output_of(store.run(*nights[0].command, *outputs))

    def unmount(request):
        share.rename(tmp_path / "away")
        return store.bucket.answer(request)

    store.bucket.once(is_record("map.tif", 5), unmount)
    assert store.run(*nights[1].command, *outputs).returncode == 1 and nights_of(store, ["map.tif"]) == [0]
    listed = store.run("versions", store.url("map.tif"))
    assert listed.returncode == 0 and f"the claim on {share / 'sure.tif'} is not there" in listed.stderr
    (tmp_path / "away").rename(share)
    assert store.run("versions", store.url("map.tif")).stderr == ""
    assert nights_of(store, ["map.tif"]) == [1] and b"night1" in (share / "sure.tif").read_bytes()


@needs_strace
def test_a_copy_of_a_killed_runs_folder_finishes_its_own_confidence(disk, nights):
    jobs.output_of(disk.run(*nights[0].command, *to(disk)))
    command = traced("renameat2", "signal=KILL", *nights[1].command, *to(disk))
    subprocess.run([command[0], "-P", disk.url("sure.tif"), *command[1:]], capture_output=True)
    shutil.copytree(disk.path, disk.path.parent / "copy").rename(disk.path / "copy")
    disk.versions("copy/map.tif")
    assert nights_of(disk, (*NAMES, "copy/map.tif", "copy/sure.tif")) == [0, 0, 1, 1]


def test_no_kill_in_a_store_parts_a_map_from_its_confidence(store, nights):
    jobs.output_of(store.run(*nights[0].command, *to(store)))
    before, seen = dict(store.bucket.objects), set()
    for number in itertools.count():
        store.bucket.objects = dict(before)
        if not store.kill_at(write_number(number), *nights[1].command, *to(store)):
            break
        assert nights_of(store) != [1, 0], "the map has come before its confidence"
        store.versions("map.tif")
        seen.add(tuple(nights_of(store)))
    assert seen == {(0, 0), (1, 1)}
