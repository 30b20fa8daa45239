"""Whoever reads a `.zarr` in a store gets one whole version or an error."""

import contextlib
import itertools
import shutil
import uuid

import numpy as np
import pytest
import rasterio
import xarray
import zarr

import jobs
import rasters
from bucket import as_minio, as_seaweedfs
from outputs import WITHHELD, nights_shown, write_number
from writers import holds

pytestmark = pytest.mark.filterwarnings("ignore")
OUT = "map.zarr"


def edit(store, change):
    """Changes a copy of the map, and gives the store the same files."""
    change((folder := store.now()) / OUT)
    for name in store.files():
        if not (folder / name).exists():
            store.remove(name)
    store.bucket.upload(folder / OUT)
    return folder / OUT


@pytest.mark.parametrize("successor", ["labels", "marginals", "another grid"])
def test_a_reader_that_has_the_old_map_open_gets_an_error_and_no_nodata(store, nights, successor, tmp_path):
    store.publish(OUT, nights[0])
    wider = rasters.write(tmp_path / "wider.tif", rasters.speckled(9, 12, 700)[1])
    command = {
        "labels": nights[1].command,
        "marginals": ("marginals", *nights[1].command[1:], "--max-rounds", 1),
        "another grid": ("label", wider, *rasters.LOGITS, "--overwrite"),
    }[successor]
    view = store.now()
    with rasterio.open(view / OUT) as raster:
        lazy = xarray.open_zarr(view / OUT, chunks=None)
        jobs.output_of(store.run(*command, "-o", store.url(OUT)))
        shutil.rmtree(view), store.now().rename(view)
        with pytest.raises(rasterio.RasterioIOError):
            raster.read(1)
        with pytest.raises(OSError, match="gzip"):
            lazy.labels.load()


@pytest.mark.parametrize("habit", [as_minio, as_seaweedfs])
def test_a_killed_writer_leaves_no_mixture_and_its_install_can_be_finished(store, nights, habit):
    store.bucket.meddle = habit
    store.publish(OUT, nights[0])
    before = dict(store.bucket.objects)
    for number in itertools.count():
        store.bucket.objects = dict(before)
        if not store.kill_at(write_number(number, OUT), *nights[1].command, "-o", store.url(OUT)):
            break
        assert all(nights_shown(store.now() / OUT, nights, is_cut_short=True))
        assert store.kept(OUT) == {"1": "previous", "2": "current"}
        assert set(nights_shown(store.now() / OUT, nights)) == {"night1"} and not is_anything_withheld(store)
    assert number > 10


def is_anything_withheld(folder):
    return any(WITHHELD.encode() in content for name, content in folder.files().items() if name.startswith(OUT))


@pytest.mark.parametrize("removed", [".seamline/", f".seamline/{OUT}/drafts/"])
@pytest.mark.parametrize("file", ["labels/.zarray", ".zmetadata"])
def test_an_install_that_can_never_be_finished_leaves_a_map_that_all_can_read_and_replace(store, nights, removed, file):
    store.publish(OUT, nights[0])
    assert store.kill_at(write_number(0, f"{OUT}/{file}"), *nights[1].command, "-o", store.url(OUT))
    for name in store.files():
        if name.startswith(removed):
            store.remove(name)
    assert all(nights_shown(store.now() / OUT, nights, is_cut_short=True))
    assert store.kill_at(write_number(1, f"{OUT}/labels/0"), *nights[2].command, "-o", store.url(OUT))
    assert any(nights_shown(store.now() / OUT, nights, is_cut_short=True))
    store.publish(OUT, nights[3])
    assert set(nights_shown(store.now() / OUT, nights)) == {"night3"} and not is_anything_withheld(store)


@pytest.mark.parametrize("successor", ["other classes", "marginals", "another grid", "a restore"])
def test_a_reader_that_has_a_map_on_a_disk_open_gets_no_pixels_of_another_meaning(disk, nights, successor, tmp_path):
    disk.publish(OUT, *nights[: 1 + (successor == "a restore")])
    wider = rasters.write(tmp_path / "wider.tif", rasters.speckled(9, 12, 700)[1])
    commands = {
        "other classes": [(*nights[1].command, "-o")] * 3 + [(*nights[1].command, "--update", "-o")],
        "marginals": [("marginals", *nights[0].command[1:], "--max-rounds", 1, "-o")],
        "another grid": [("label", wider, *nights[0].command[2:], "-o")],
        "a restore": [("versions", "--restore", 1)],
    }[successor]
    with rasterio.open(disk.path / OUT) as raster:
        lazy = xarray.open_zarr(disk.path / OUT, chunks=None)
        for command in commands:
            jobs.output_of(disk.run(*command, disk.url(OUT)))
            with pytest.raises(OSError, match="gzip"):
                lazy.labels.load()
        with pytest.raises(rasterio.RasterioIOError):
            raster.read(1)
    assert sorted(disk.kept(OUT).values()) == ["current", "previous"]
    if night := {"other classes": "night1", "a restore": "night0"}.get(successor):
        assert set(nights_shown(disk.path / OUT, nights)) == {night}


def test_tombstones_are_no_edits_where_tags_are_no_digests(store, nights):
    store.bucket.tag = lambda _: uuid.uuid4().hex
    store.publish(OUT, *nights)
    assert store.kept(OUT) == {"3": "previous", "4": "current"}
    jobs.output_of(store.run(*nights[3].command, "--update", "-o", store.url(OUT)))


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", OUT])
def test_a_mask_that_the_old_map_gets_after_the_commit_does_not_show_with_the_new_one(store, nights, name):
    store.publish(name, nights[0])
    assert store.kill_at(lambda it: it.source and "/kept/" in it.key, *nights[1].command, "-o", store.url(name))
    store.write(f"{name}.msk", b"painted by hand")
    store.versions(name)
    assert f"{name}.msk" not in store.files() and b"painted by hand" in store.files().values()


def save_again(path, labels=slice(0), **encoding):
    data = xarray.open_zarr(path, chunks=None, mask_and_scale=False).load()
    data.labels[:, labels] = 255
    data.labels.encoding |= encoding
    data.to_zarr(path, mode="w", zarr_format=2)


@pytest.mark.parametrize("habit", [None, as_minio])
@pytest.mark.parametrize("encoding", [{}, {"compressors": None}], ids=["gzip", "uncompressed"])
def test_a_map_that_was_saved_again_needs_no_flag_and_comes_back_with_its_gaps(store, nights, habit, encoding):
    store.bucket.meddle = habit or store.bucket.meddle
    store.publish(OUT, nights[0])
    edited = zarr.open_array(edit(store, lambda path: save_again(path, slice(512), **encoding)) / "labels")[:]
    assert f"{OUT}/labels/0.0" not in store.files()
    store.publish(OUT, *nights[1:3])
    restoring = store.restore(OUT, 1)
    if habit and encoding:
        assert "remove the map first" in restoring.stderr and holds(store.now() / OUT, nights[2].labels)
    else:
        jobs.output_of(restoring)
        assert np.array_equal(zarr.open_array(store.now() / OUT / "labels")[:], edited)


@pytest.mark.known_bug("P4", fails_with="where False = <function array_equal")
def test_a_reader_that_outlasts_two_replacements_gets_no_labels_under_other_names(store, nights):
    store.publish(OUT, nights[0])
    lazy = xarray.open_zarr((view := store.now()) / OUT, chunks=None)
    store.publish(OUT, *nights[1:3])
    shutil.rmtree(view), store.now().rename(view)
    with contextlib.suppress(OSError):
        assert np.array_equal(lazy.labels, nights[0].labels)


@pytest.mark.parametrize("habit", [None, as_minio])
def test_a_grid_that_differs_only_by_rounding_is_no_other_grid(store, tmp_path, habit):
    def label(scale, *flags):
        transform = rasters.TRANSFORM * rasters.Affine.scale(scale)
        scores = rasters.write(tmp_path / "scores.tif", rasters.speckled(1, 12, 600)[1], transform=transform)
        return store.run("label", scores, *rasters.LOGITS, "-o", store.url(OUT), *flags)

    bodies = []
    store.bucket.meddle = lambda request: bodies.append(request.body) or (habit and habit(request))
    for arguments in [1], [1 + 1e-12], [1, "--update"]:
        jobs.output_of(label(*arguments))
    assert not any(b"This map is being replaced" in body for body in bodies)
    assert label(1 + 1e-4).returncode == 2


def test_the_marker_of_a_folder_stops_no_restore(store, nights):
    store.publish(OUT, *nights[:2])
    [array] = [key for key in store.files() if "/kept/" in key and key.endswith("labels/.zarray")]
    listing, marker = store.bucket.listing, array.removesuffix(".zarray")

    def with_the_marker(query):
        status, headers, body = listing(query)
        return status, headers, body.replace(f"{marker}!".encode(), marker.encode())

    store.write(f"{marker}!", b"")
    store.bucket.listing = with_the_marker
    jobs.output_of(store.restore(OUT, 1))
    assert holds(store.now() / OUT, nights[0].labels)
