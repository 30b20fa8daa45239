"""`label --update` from rasters to rasters. Scores are recomputed here from the files' values."""

import json
import os
import shutil
import zlib
from pathlib import Path

import numpy as np
import pytest
import rasterio
import xarray
import zarr

import jobs
import rasters

pytestmark = pytest.mark.usefixtures("in_a_new_folder")
SIZE, TILE = (600, 1300), 128
LOGITS = ("--scores", "logits", "--smoothing", 1.5, "--tile", TILE, "--threads", 2)


def read(path, level=None):
    if path.endswith(".zarr"):
        return next(iter(xarray.open_zarr(path, mask_and_scale=False).data_vars.values())).values
    with rasterio.open(path, **{} if level is None else {"overview_level": level}) as raster:
        return raster.read(1)


def score_of(logits, labels):
    has_data = labels != 255
    assert (has_data == ~np.isnan(logits).any(0)).all()
    cuts = sum(
        ((x[1:] != x[:-1]) & valid[1:] & valid[:-1]).sum() for x, valid in [(labels, has_data), (labels.T, has_data.T)]
    )
    return np.take_along_axis(logits, labels[None] * has_data, 0)[0][has_data].sum(dtype=float) - 1.5 * cuts


def update(model, output, logits, *options):
    """Holds the update against the new logits, and returns what it says of itself."""
    before = read(output)
    done = rasters.run("label", model, "-o", output, "--update", *options)
    labels, may_change = read(output), np.zeros(before.shape, bool)
    for it in done["update"]["woken"]:
        may_change[it["top"] : it["top"] + it["height"], it["left"] : it["left"] + it["width"]] = True
    assert (labels == before)[~may_change].all() and (labels != before).sum() == done["update"]["changed_pixels"]
    assert done["status"] == "converged" and done["gap"] <= 0.001
    if logits is not None:
        assert done["score"] == pytest.approx(score_of(logits, labels), abs=0.5)
    return done["update"] | done


def write_zarr(logits):
    array = zarr.create_array(
        "logits.zarr",
        shape=logits.shape,
        chunks=(5, 256, 256),
        dtype="f4",
        fill_value=np.nan,
        dimension_names=["band", "y", "x"],
    )
    array[:] = logits
    return array


@pytest.mark.parametrize("ending", ["tif", "vrt", "zarr"])
def test_chunks_that_change_come_and_go(ending):
    logits, other, output = rasters.speckled(1, *SIZE)[1], rasters.speckled(2, *SIZE)[1], f"map.{ending}"
    logits[:, :, 1024:] = np.nan
    array, options = write_zarr(logits), (*LOGITS, "--confidence", f"sure.{ending}")
    rasters.run("label", "logits.zarr", "-o", output, *LOGITS)
    edits = [
        (np.s_[:, 140:200, 140:300], other, 2),
        (np.s_[:, 256:512, 1024:1280], other, 6),
        (np.s_[:, 256:512, 256:512], np.nan * other, 12),
    ]
    for window, source, changed in edits:
        array[window] = logits[window] = source[window]
        done = update("logits.zarr", output, logits, *options)
        assert done["changed_tiles"] == changed
    assert (
        done["bound"] >= rasters.run("label", "logits.zarr", "-o", "fresh.npy", *LOGITS, "--tolerance", 0.0002)["score"]
    )
    labels = read(output)
    expected = np.take_along_axis(rasters.softmax(logits), labels[None] % 5, 0)[0]
    np.testing.assert_allclose(read(f"sure.{ending}"), expected, atol=0.002)
    if ending == "tif":
        four = np.stack([labels[y::2, x::2] for y in (0, 1) for x in (0, 1)])
        assert (four == read(output, 0)).any(0).all()
        assert (read(output, 1)[64:128, 256:320] != 255).all() and (read(output, 1)[64:128, 64:128] == 255).all()


@pytest.mark.parametrize("ending", ["vrt", "zarr"])
def test_only_the_pieces_with_new_pins_are_written(ending):
    logits, output, pins = rasters.speckled(3, *SIZE)[1], f"map.{ending}", np.full(SIZE, 255, np.uint8)
    rasters.write("logits.tif", logits)
    rasters.run("label", "logits.tif", "-o", output, *LOGITS)

    def pieces():
        if ending == "zarr":
            return list(Path(output).glob("labels/[0-9]*"))
        with rasterio.open(output) as index:
            return [Path(it) for it in index.files[1:]]

    # No reader heeds gzip's time, and a chunk that is encoded again loses it.
    for chunk in pieces() * (ending == "zarr"):
        chunk.write_bytes(chunk.read_bytes()[:4] + b"mark" + chunk.read_bytes()[8:])
    old = {it.read_bytes() for it in pieces()}
    pins[200:300, 200:250] = 4
    rasters.write("pins.tif", pins)
    assert update("logits.tif", output, logits, *LOGITS, "--pins", "pins.tif")["changed_tiles"] == 2
    assert (read(output)[200:300, 200:250] == 4).all()
    assert len(old) > 1 and sum(it.read_bytes() not in old for it in pieces()) == 1


@pytest.mark.parametrize("ending", ["tif", "vrt"])
def test_overviews_that_another_program_has_rewritten_are_not_kept(ending):
    logits, output = rasters.speckled(3, *SIZE)[1], f"map.{ending}"
    rasters.write("logits.tif", logits)
    for name in output, f"control.{ending}":
        rasters.run("label", "logits.tif", "-o", name, *LOGITS)
    edited = next(Path().glob("map.vrt.pieces/*/0-1024.tif"), Path(output))
    with rasterio.open(edited) as raster:
        block, side = "0_0" if ending == "vrt" else "1_0", raster.block_shapes[0][0]
        start = int(raster.get_tag_item(f"BLOCK_OFFSET_{block}", "TIFF", bidx=1, ovr=0))
    with edited.open("r+b") as file:
        file.seek(start), file.write(zlib.compress(bytes(side * side)))

    def overview(name):
        with rasterio.open(name) as raster:
            return read(raster.files[-1] if ending == "vrt" else name, 0)

    assert (overview(output) != overview(f"control.{ending}")).any()
    pins = rasters.write("pins.tif", np.full((9, 9), 4, np.uint8))
    for name in output, f"control.{ending}":
        update("logits.tif", name, logits, *LOGITS, "--pins", pins)
    assert (overview(output) == overview(f"control.{ending}")).all()


def test_pins_that_are_undone_are_named():
    logits, pins = rasters.speckled(4, 300, 400)[1], np.full((2, 300, 400), 255, np.uint8)
    rasters.write("logits.tif", logits)
    pins[0, 10:30, 20:40] = pins[1, 200:230, 300:330] = 2
    for name, values in [("first.tif", pins[0]), ("both.tif", pins.min(0)), ("second.tif", pins[1])]:
        rasters.write(name, values)
    command = "label", "logits.tif", "-o", "map.tif", *LOGITS
    jobs.succeed(*command, "--pins", "first.tif")
    assert "undoes" not in jobs.run(*command, "--pins", "both.tif", "--update").stderr
    assert "row 10 and column 20" in jobs.run(*command, "--pins", "second.tif", "--update").stderr
    for window, value, undone in [(np.s_[205:225, 280:350], 2, 0), (np.s_[215, 310], 255, 1), (np.s_[216, 311], 1, 1)]:
        pins[1][window], pins[1, 140 + value % 9, 260:380], pins[1, 240 + value % 9, 260:380] = value, 0, 0
        rasters.write("more.tif", pins[1])
        assert update("logits.tif", "map.tif", logits, *LOGITS, "--pins", "more.tif")["undone_tiles"] == undone
    assert update("logits.tif", "map.tif", logits, *LOGITS)["undone_tiles"] == 1


def test_one_undone_pin_among_many_is_named():
    logits, rng = rasters.speckled(10, 256, 384)[1], np.random.default_rng(10)
    pins = np.where(rng.random((256, 384)) < 0.3, rng.integers(0, 5, (256, 384)), 255).astype(np.uint8)
    options = *LOGITS, "--pins", "pins.tif", "--window", "3,5,250x370"
    rasters.write("logits.tif", logits)
    rasters.write("pins.tif", pins)
    rasters.run("label", "logits.tif", "-o", "map.tif", *options)
    inner = pins[3:253, 5:375]
    for is_gone in (True, False, True, False):
        y, x = rng.choice(np.argwhere(inner != 255))
        inner[(inner == 255) & (rng.random(inner.shape) < 0.02)] = 1
        inner[y, x] = 255 if is_gone else (inner[y, x] + 1) % 5
        rasters.write("pins.tif", pins)
        done = update("logits.tif", "map.tif", None, *options)
        assert done["undone_tiles"] == 1 and done["first_undone"] == {"top": y, "left": x, "height": 1, "width": 1}


def test_an_area_of_interest_and_an_earlier_map_may_change():
    (previous, logits), area = rasters.speckled(9, 600, 700), np.zeros((600, 700), np.uint8)
    previous, options = previous.astype(np.uint8), (*LOGITS, "--aoi", "area.tif", "--previous", "previous.tif")
    area[:200, :300] = 1
    for name, values in [("logits", logits), ("area", area), ("previous", previous)]:
        rasters.write(f"{name}.tif", values)
    rasters.run("label", "logits.tif", "-o", "map.tif", *options)
    area[520:580, 520:600], area[:50, :50], previous[140:180, 140:180] = 1, 0, 3
    rasters.write("area.tif", area)
    rasters.write("previous.tif", previous)
    done, fresh = (
        update("logits.tif", "map.tif", None, *options),
        rasters.run("label", "logits.tif", "-o", "fresh.tif", *options),
    )
    assert done["changed_tiles"] == 3 and ((read("map.tif") == 255) == (area == 0)).all()
    assert max(done["score"], fresh["score"]) <= min(done["bound"], fresh["bound"])
    assert "no --aoi" in rasters.refusal("label", "logits.tif", "-o", "map.tif", "--update", *LOGITS, *options[-2:])
    assert "--min-area" in rasters.refusal(
        "label", "logits.tif", "-o", "map.tif", "--update", *options, "--min-area", 9
    )


@pytest.mark.parametrize("ending", ["vrt", "zarr"])
def test_a_patch_that_an_edit_has_left_too_small_is_merged_in_a_tile_that_sleeps(ending):
    truth, pins, output = np.zeros((100, 1300), np.uint8), np.full((100, 1300), 255, np.uint8), f"map.{ending}"
    truth[10:30, 1000:1026], truth[50:52, 1030:1032], pins[70, 1030] = 1, 1, 1
    options = *LOGITS, "--min-area", 100, "--pins", rasters.write("pins.tif", pins), "--confidence", "sure.tif"
    logits = np.float32(20 * (truth == np.arange(5)[:, None, None]) - 1)
    logits[:, 90:, 1000:1100] = np.nan
    array = write_zarr(logits)
    rasters.run("label", "logits.zarr", "-o", output, *options)
    assert (read(output) == 1).sum() == 20 * 26 + 1
    array[:, :40, 990:1023] = logits[:, :40, 990:1023] = logits[:, :40, :33]
    done = update("logits.zarr", output, None, *options)
    assert np.argwhere(read(output) == 1).tolist() == [[70, 1030]] and done["merged_pixels"] == 20 * 3 + 4
    assert done["written_score"] == pytest.approx(score_of(logits, read(output)), abs=0.5)
    assert done["changed_tiles"] == 1 and read("sure.tif")[20, 1025] < 0.01


def test_a_mosaics_files_and_their_order_count():
    layers = [rasters.speckled(seed, 256, 256)[1] for seed in range(3)]
    for name, layer, left in zip("abc", layers, (0, 128, 384)):
        rasters.write(f"{name}.tif", layer, transform=rasterio.Affine(1, 0, 5e5 + left, 0, -1, 4e6))
    for order in ("abc", "bac"):
        rasters.build_vrt("logits.vrt", [f"{name}.tif" for name in order])
        if order == "abc":
            rasters.run("label", "logits.vrt", "-o", "map.tif", *LOGITS)
    logits = np.concatenate([layers[0], layers[1][:, :, 128:], layers[2]], 2)
    assert update("logits.vrt", "map.tif", logits, *LOGITS)["changed_tiles"] == 2
    with rasterio.open("c.tif", "r+") as file:
        file.write(layers[0][:, :50, :50], window=((0, 50), (200, 250)))
    logits[:, :50, 584:634] = layers[0][:, :50, :50]
    assert update("logits.vrt", "map.tif", logits, *LOGITS)["changed_tiles"] == 1


@pytest.mark.parametrize("more", [(), ("--filter",)])
def test_a_guide_keeps_its_scale_of_contrast(more):
    (truth, logits), rng = rasters.speckled(5, 384, 768), np.random.default_rng(5)
    image = (40 * truth + rng.integers(0, 20, (3, 384, 768))).astype(np.uint8)
    legend = {"classes": [{"name": f"class {i}", "value": 300 + i, "group": f"group {i // 2}"} for i in range(5)]}
    Path("legend.json").write_text(json.dumps(legend))
    rasters.write("logits.tif", logits)
    rasters.write("image.tif", image)
    options = (*LOGITS, "--guide", "image.tif", "--legend", "legend.json", *more)
    parent = rasters.run("label", "logits.tif", "-o", "map.tif", *options)
    image[:, :100, :128] = rng.integers(0, 255, (3, 100, 128))
    rasters.write("image.tif", image)
    done = update("logits.tif", "map.tif", None, *options)
    assert done["guide_mean_square"] == parent["guide_mean_square"]
    assert 2 <= done["changed_tiles"] <= (4 if more else 2)
    with rasterio.open("map.tif") as raster:
        assert json.loads(raster.tags()["SEAMLINE_UPDATE"])["parent_digest"] == parent["digest"]
    assert "--smoothing 1.5" in rasters.refusal(
        "label", "logits.tif", "-o", "map.tif", "--update", *options[:3], 2, *options[4:]
    )
    assert "no --guide" in rasters.refusal("label", "logits.tif", "-o", "map.tif", "--update", *LOGITS)


@pytest.mark.parametrize("ending", ["tif", "vrt", "zarr"])
def test_statistics_are_no_edit_but_a_pixel_is(ending):
    logits, output = rasters.speckled(6, 300, 400)[1], f"map.{ending}"
    logits[:, 100:180, 100:290] = np.nan
    array = write_zarr(logits)
    rasters.run("label", "logits.zarr", "-o", output, *LOGITS)
    array[:, :50, :50] = logits[:, :50, :50] = np.nan
    update("logits.zarr", output, logits, *LOGITS)
    if ending == "zarr":
        zarr.open_group(output, mode="r+", use_consolidated=False).attrs["mean"] = 2
    else:
        with rasterio.open(output, "r+", IGNORE_COG_LAYOUT_BREAK="YES") as raster:
            raster.update_stats()
    array[:, 250:, 300:] = logits[:, 250:, 300:] = logits[::-1, 250:, 300:].copy()
    update("logits.zarr", output, logits, *LOGITS)
    other = (read(output)[200:201, :1] + 1) % 5
    if ending == "zarr":
        zarr.open_array(f"{output}/labels", mode="r+")[200:201, :1] = other
    else:
        with rasterio.open(
            max(Path().glob("map.vrt.pieces/*/*.tif"), key=os.path.getmtime, default=output),
            "r+",
            IGNORE_COG_LAYOUT_BREAK="YES",
        ) as raster:
            raster.write(other[None], window=((200, 201), (0, 1)))
    assert "another program has edited" in rasters.refusal("label", "logits.zarr", "-o", output, "--update", *LOGITS)


def test_a_version_that_was_brought_back_can_be_updated():
    logits = rasters.speckled(7, 200, 1200)[1]
    array = write_zarr(logits)
    rasters.run("label", "logits.zarr", "-o", "map.vrt", *LOGITS)
    for left in (0, 1030, 140, 1160, 270, 400):
        array[:, :30, left : left + 30] = logits[:, :30, left : left + 30] = logits[::-1, :30, left : left + 30].copy()
        update("logits.zarr", "map.vrt", logits, *LOGITS)
    assert len(list(Path("map.vrt.pieces").glob("*/*.tif"))) == 2 * 2
    jobs.succeed("versions", "map.vrt", "--restore", 6)
    assert update("logits.zarr", "map.vrt", logits, *LOGITS)["changed_tiles"] == 1
    shutil.rmtree(".seamline/map.vrt/extras")
    assert "have been removed" in rasters.refusal("label", "logits.zarr", "-o", "map.vrt", "--update", *LOGITS)


@pytest.mark.parametrize("ending", ["tif", "vrt", "zarr"])
def test_a_map_in_a_store_is_updated_as_one_on_a_disk_is(real_s3, ending):
    logits = rasters.speckled(8, 200, 1200)[1]
    array, outputs = write_zarr(logits), [f"map.{ending}", f"{real_s3.url}/map.{ending}"]
    for more, left in [((), 0), (("--update",), 1000), (("--update",), 990), (("--update",), 100)]:
        array[:, :30, left : left + 30] = logits[:, :30, left : left + 30] = logits[::-1, :30, left : left + 30].copy()
        done = [
            rasters.run("label", "logits.zarr", "-o", it, *LOGITS, *more, env=real_s3.env()) | {"stats": None}
            for it in outputs
        ]
        assert done[0] == done[1]
    assert rasters.run("evaluate", outputs[1], outputs[0], env=real_s3.env())["accuracy"] == 1
