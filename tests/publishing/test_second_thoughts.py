"""What follows a killed writer, a trial on a small area, or a late request."""

import shutil
import uuid

import numpy as np
import pytest
import rasterio

import jobs
import rasters
import seamline
import stores
import writers
from outputs import nights_shown, write_number
from writers import holds

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("moment", ["sure.tif", ".seamline/sure.tif/drafts"], ids=["between the commits", "control"])
def test_a_restore_after_a_killed_run_brings_back_the_version_that_was_listed(store, nights, moment):
    to = "-o", store.url("map.tif"), "--confidence", store.url("sure.tif")
    for night in nights[:2]:
        jobs.output_of(store.run(*night.command, *to))
    assert store.kept("map.tif") == {"1": "previous", "2": "current"}
    assert store.kill_at(write_number(0, moment), *nights[2].command, *to)
    jobs.output_of(store.restore("map.tif", 1))
    assert holds(store.now() / "map.tif", nights[0].labels)


@pytest.mark.parametrize("moment", ["sure.tif", "map.tif"], ids=["as the confidence is installed", "control"])
def test_versions_of_a_map_leaves_it_beside_its_own_confidence(store, nights, moment):
    to = "-o", store.url("map.tif"), "--confidence", store.url("sure.tif")
    jobs.output_of(store.run(*nights[0].command, *to))
    assert store.kill_at(write_number(0, moment), *nights[1].command, *to)
    store.versions("map.tif")
    folder = store.now()
    with rasterio.open(folder / "map.tif") as labels, rasterio.open(folder / "sure.tif") as confidence:
        assert labels.tags()["SEAMLINE_DIGEST"] == confidence.tags()["SEAMLINE_DIGEST"]


@pytest.mark.parametrize(
    "case",
    [
        "of a window",
        "without its log",
        "control",
    ],
)
def test_a_small_area_replaces_no_map_that_contains_it(disk, nights, tmp_path, case):
    job = *nights[0].command, "-o", disk.url("map.tif")
    jobs.output_of(disk.run(*job, *(("--window", "0,0,12x500") if case == "of a window" else ())))
    if case == "without its log":
        shutil.rmtree(disk.path / ".seamline")
    trial = disk.run(*job, "--aoi", rasters.write(tmp_path / "field.tif", np.ones((5, 5), np.uint8)))
    assert trial.returncode == 2 and "--overwrite" in trial.stderr


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr"])
def test_an_areas_map_without_its_log_gives_way_to_that_area_but_not_to_a_smaller_one(disk, nights, tmp_path, name):
    def label(width):
        area = rasters.write(tmp_path / "area.tif", np.ones((9, width), np.uint8))
        return disk.run(*nights[0].command, "--aoi", area, "-o", disk.url(name))

    jobs.output_of(label(400))
    shutil.rmtree(disk.path / ".seamline")
    assert "--aoi leaves only 45" in label(5).stderr
    jobs.output_of(label(400))


@pytest.mark.parametrize("name", ["map.zarr", "map.npy"])
def test_a_window_gives_way_only_to_an_area_that_is_as_large(disk, nights, tmp_path, name):
    job = *nights[0].command, "-o", disk.url(name)
    jobs.output_of(disk.run(*job, "--window", "0,0,12x100"))
    for width, code in (5, 2), (400, 0):
        area = rasters.write(tmp_path / "area.tif", np.ones((9, width), np.uint8))
        assert disk.run(*job, "--aoi", area).returncode == code


def write(how, night, path, **options):
    options |= {"scores": "logits", "smoothing": 1.5, "threads": 1}
    result = seamline.label(str(night.plain[1]), output=path if how == "output" else None, **options)
    if how == "save":
        result.save(path)
    return result


@pytest.mark.parametrize("how", ["save", "output"])
def test_a_small_area_does_not_replace_a_whole_array(disk, nights, tmp_path, how):
    write("output", nights[0], disk.url("map.npy"))
    field = rasters.write(tmp_path / "field.tif", np.ones((5, 5), np.uint8))
    with pytest.raises(seamline.BadInput, match="overwrite"):
        write(how, nights[0], disk.url("map.npy"), aoi=str(field))


def test_a_saved_array_gives_way_to_a_part_of_itself_only_if_that_is_asked_for(disk, nights, tmp_path):
    write("save", nights[0], out := disk.url("map.npy"))
    field = rasters.write(tmp_path / "field.tif", np.ones((5, 5), np.uint8))
    part = write("in memory", nights[0], None, aoi=str(field))
    with pytest.raises(seamline.BadInput, match="overwrite"):
        part.save(out)
    part.save(out, overwrite=True)
    assert np.array_equal(np.load(out), part)


@pytest.mark.parametrize("name", ["copy.npy", "copy.tif"])
def test_an_updated_array_can_be_saved_elsewhere(disk, nights, name):
    write("output", nights[0], disk.url("map.npy"))
    updated = write("output", nights[1], disk.url("map.npy"), update=True)
    updated.save(disk.url(name))
    assert holds(disk.path / name, updated.labels)


@pytest.mark.parametrize("how", ["save", "output"])
def test_hurried_results_leave_the_last_converged_array(disk, nights, how):
    assert write("output", nights[0], disk.url("map.npy")).converged
    for night in nights[1:3]:
        assert not write(how, night, disk.url("map.npy"), tile=64, max_rounds=1, tolerance=1e-9).converged
    assert disk.kept("map.npy") == {"1": "set_aside", "2": "previous", "3": "current"}


@pytest.mark.parametrize("removed", [".seamline/", "nothing"])
def test_a_killed_writers_zarr_can_be_read_after_the_hidden_folder_is_cleared(store, nights, removed):
    store.publish("map.zarr", nights[0])
    assert store.kill_at(write_number(0, "map.zarr/.zattrs"), *nights[0].command, "-o", store.url("map.zarr"))
    for name in store.files():
        if name.startswith(removed):
            store.remove(name)
    assert "current" in store.kept("map.zarr").values()
    assert set(nights_shown(store.now() / "map.zarr", nights, is_cut_short=True)) == {"night0"}


@pytest.mark.parametrize("heeds", ["of puts", "of puts and uploads"])
def test_a_late_request_gives_a_later_map_no_earlier_class_names(nights, tmp_path, heeds):
    with stores.s3(uuid.uuid4().hex, heeds) as s3:
        to = "-o", f"{s3.url}/map.tif"
        late = writers.writes_of(s3, *nights[0].command, *to)
        for key in "map.tif", "map.tif.aux.xml":
            s3.client.delete_object(Bucket=s3.bucket, Key=key)
        writers.succeed(*nights[1].plain, *to, env=s3.env())
        names = writers.first_category(s3.download(tmp_path / "before") / "map.tif")
        for request in late:
            writers.send(s3.port, *request)
        assert writers.first_category(s3.download(tmp_path / "after") / "map.tif") == names


@pytest.mark.parametrize("heeds", ["of puts", False])
@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr"])
def test_no_late_request_harms_a_map_in_a_store_that_replaces_nothing(nights, tmp_path, heeds, name):
    with stores.s3(uuid.uuid4().hex, heeds) as s3:
        to = "-o", f"{s3.url}/{name}"
        late = writers.writes_of(s3, *nights[0].command, *to)
        s3.client.put_object(Bucket=s3.bucket, Key=f"{name}.msk", Body=b"painted by hand")
        before = s3.keys()
        assert "ignores the conditions" in rasters.refusal(*nights[1].command, *to, "--overwrite", env=s3.env())
        assert s3.keys() == before
        for key in filter(lambda key: key.startswith(name), before):
            s3.client.delete_object(Bucket=s3.bucket, Key=key)
        if name == "map.zarr":
            assert "only once" in rasters.refusal(*nights[1].command, *to, env=s3.env())
            return
        writers.succeed(*nights[1].command, *to, env=s3.env())
        for step, request in enumerate(late):
            writers.send(s3.port, *request)
            assert nights_shown(s3.download(tmp_path / str(step)) / name, nights) == ["night1"]


def test_a_notebook_shows_no_later_map_of_a_store_as_a_results_picture(store, nights, monkeypatch):
    for name, value in store.env.items():
        monkeypatch.setenv(name, value)
    result = write("output", nights[0], store.url("map.tif"))
    assert result._repr_png_()
    store.publish("map.tif", nights[1])
    assert result._repr_png_() is None


@pytest.mark.parametrize("name", ["map.npy", "map.png", pytest.param("map.tif", id="control")])
def test_a_small_window_replaces_no_larger_one(disk, nights, name):
    job = *nights[0].plain, "-o", disk.url(name), "--window"
    jobs.output_of(disk.run(*job, "0,0,12x500"))
    trial = disk.run(*job, "0,0,5x5")
    assert trial.returncode == 2 and "--overwrite" in trial.stderr


@pytest.mark.parametrize("width", [400, pytest.param(2, id="control")])
def test_an_area_counts_only_within_the_window(disk, nights, tmp_path, width):
    def area(left, width):
        transform = rasters.TRANSFORM * rasters.Affine.translation(left, 0)
        return rasters.write(tmp_path / f"{left}.tif", np.ones((12, width), np.uint8), transform=transform)

    job = *nights[0].plain, "-o", disk.url("map.tif"), "--window", "0,0,12x200", "--aoi"
    jobs.output_of(disk.run(*job, area(10, 190)))
    # Either leaves 24 of those 2,280 pixels.
    trial = disk.run(*job, area(198, width))
    assert trial.returncode == 2, f"{(rasters.read(disk.path / 'map.tif') != 255).sum()} pixels are left"


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr", "map.npy"])
def test_a_saved_map_has_no_proof_to_be_updated_from(disk, nights, name):
    write("save", nights[0], disk.url(name))
    assert "no proof" in rasters.refusal(*nights[1].plain, "--update", "-o", disk.url(name))
