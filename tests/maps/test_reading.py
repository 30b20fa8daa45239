"""Files that GDAL and xarray wrote. `seamline export` shows the grid that we make of each, value for value."""
import json
import os
import shutil

import numpy as np
import pytest
import rasterio
import zarr
from rasterio.transform import Affine

import jobs
import rasters
from rasters import LOGITS

pytestmark = pytest.mark.filterwarnings("ignore")

HEIGHT, WIDTH = 150, 203
TRUTH, SCORES = rasters.speckled(1, HEIGHT, WIDTH)
TILES = {"tiled": True, "blockxsize": 64, "blockysize": 48}
HOLE = [0] + [-32768] * 4


def grid(tmp_path, model, *flags, env=None):
    """Scores as (classes, y, x), and the strengths to the right and downwards."""
    shutil.rmtree(tmp_path / "grid", ignore_errors=True)
    process = jobs.run("export", model, *(flags or LOGITS), "-o", tmp_path / "grid", env=env)
    assert process.returncode == 0, process.stderr
    scores, right, down = (np.load(tmp_path / f"grid/{name}.npy") for name in ("scores", "right", "down"))
    return scores.transpose(2, 0, 1), right, down


def steps(nats):
    return np.ceil(nats.astype(np.float32) * 256)


def assert_holes(found, holes, scores=SCORES):
    assert holes.any() and (found[0][:, holes].T == HOLE).all()
    assert (found[0][:, ~holes] == steps(scores)[:, ~holes]).all()
    assert (found[1] == 384 * ~(holes[:, 1:] | holes[:, :-1])).all() and (found[2] == 384 * ~(holes[1:] | holes[:-1])).all()


@pytest.mark.parametrize("interleave", ["pixel", "band"])
@pytest.mark.parametrize("layout", [{}, {"blockysize": 37}, TILES], ids=["rows", "strips", "tiles"])
@pytest.mark.parametrize("compress", ["none", "lzw", "deflate", "zstd", "packbits", "lzma", "lerc", "lerc_zstd"])
def test_every_layout_and_compression(tmp_path, compress, layout, interleave):
    path = rasters.write(tmp_path / "a.tif", SCORES, compress=compress, interleave=interleave, **layout)
    scores, right, down = grid(tmp_path, path)
    assert (scores == steps(SCORES)).all() and (right == 384).all() and (down == 384).all()


@pytest.mark.parametrize("order", ["little", "big"])
@pytest.mark.parametrize("kind", "uint8 int8 uint16 int16 uint32 int32 int64 float32 float64".split())
def test_every_type_with_its_predictors(tmp_path, kind, order):
    values = (SCORES * 5 + (0 if kind.startswith("int") else 50)).astype(kind)
    for predictor in (0, 1, 2, 3) if kind.startswith("float") else (0, 1, 2):
        packing = {"compress": "deflate", "predictor": predictor} if predictor else {}
        path = rasters.write(tmp_path / "a.tif", values, endianness=order, bigtiff="yes", **TILES, **packing)
        assert (grid(tmp_path, path)[0] == steps(values)).all(), predictor


@pytest.mark.parametrize("options", [{"nbits": 16}, {"nbits": 16, "compress": "deflate", "predictor": 3}, {"driver": "COG", "blocksize": 128}])
def test_half_floats_and_cogs(tmp_path, options):
    path = rasters.write(tmp_path / "a.tif", SCORES, **options)
    assert (grid(tmp_path, path)[0] == steps(rasters.read(path))).all()


@pytest.mark.parametrize("options", [{"compress": "jpeg", "photometric": "ycbcr"}, {"compress": "jpeg"}, {"compress": "webp", "webp_lossless": True}, {"nbits": 7}])
def test_photographs(tmp_path, options):
    y, x = np.mgrid[:HEIGHT, :WIDTH]
    path = rasters.write(tmp_path / "a.tif", np.uint8([y // 2, x // 2, (x + y) // 3]), **TILES, **options)
    # Two decoders of JPEG may round differently.
    found = grid(tmp_path, path, "--scores", "logits", "--smoothing", 2)[0]
    assert abs(found - rasters.read(path)).max() <= (4 if options.get("compress") == "jpeg" else 0)


def test_a_scale_and_an_offset_are_applied(tmp_path):
    path = rasters.write(tmp_path / "a.tif", np.int16(SCORES * 64))
    with rasterio.open(path, "r+") as raster:
        raster.scales, raster.offsets = [1 / 64] * 5, range(5)
    assert (grid(tmp_path, path)[0] == 4 * np.int16(SCORES * 64) + 256 * np.arange(5)[:, None, None]).all()


def test_probabilities_become_their_logarithms(tmp_path):
    odds = rasters.softmax(SCORES)
    found = grid(tmp_path, rasters.write(tmp_path / "a.tif", odds), "--scores", "probabilities")[0]
    assert abs(found - 0.5 - 256 * np.log(odds)).max() < 0.51
    found = grid(tmp_path, rasters.write(tmp_path / "a.tif", np.uint8(odds * 255)), "--scores", "probabilities")[0]
    assert abs(found - 0.5 - 256 * np.log(np.maximum(np.uint8(odds * 255), 0.25))).max() < 0.51


def test_whole_numbers_give_the_same_bits_as_a_folder(tmp_path):
    scores = np.int16(SCORES * 20)
    np.save(tmp_path / "scores.npy", scores.transpose(1, 2, 0).copy())
    np.save(tmp_path / "right.npy", np.full((HEIGHT, WIDTH - 1), 30, np.int16))
    np.save(tmp_path / "down.npy", np.full((HEIGHT - 1, WIDTH), 30, np.int16))
    expected = jobs.label(tmp_path, "--tile", 64).answer
    for nodata in (None, -9999):
        path = rasters.write(tmp_path / "a.tif", scores, nodata=nodata)
        assert jobs.label(path, "--scores", "logits", "--smoothing", 30, "--tile", 64).answer == expected


@pytest.mark.parametrize("sign", ["nan", "value", "zero", "mask", "sparse"])
def test_each_sign_of_no_data_makes_a_hole(tmp_path, sign):
    holes, values = np.random.default_rng(2).random((HEIGHT, WIDTH)) < 0.05, SCORES.copy()
    holes[:48, 64:128], values[1, 100, 100], holes[100, 100] = True, 0, False
    nodata = {"value": -9999, "zero": 0, "sparse": -9999}.get(sign)
    marked = np.where(holes, np.float32(np.nan if nodata is None else nodata), values) if sign != "mask" else values
    options = {"nodata": nodata, "mask": ~holes if sign == "mask" else None, "sparse_ok": sign == "sparse"}
    assert_holes(grid(tmp_path, rasters.write(tmp_path / "a.tif", marked, **TILES, **options)), holes, values)


def test_a_mosaic_with_a_file_left_out_and_little_scratch_space(tmp_path):
    path = rasters.write_mosaic(tmp_path / "a.vrt", SCORES, range(13, HEIGHT, 17), range(20, WIDTH, 31), [9], compress="lzw", nodata=-9999)
    assert_holes(grid(tmp_path, path, env={"SEAMLINE_SCRATCH": "40KiB"}), rasters.read(path)[0] == -9999)


def test_a_vrt_that_picks_a_window_and_bands(tmp_path):
    rasters.write(tmp_path / "a.tif", SCORES)
    rasterio.shutil.copy(f"vrt://{tmp_path}/a.tif?bands=4,1,2&srcwin=7,5,100,60", tmp_path / "a.vrt", driver="VRT")
    assert (grid(tmp_path, tmp_path / "a.vrt")[0] == steps(SCORES[[3, 0, 1], 5:65, 7:107])).all()


def test_a_vrt_that_stacks_a_file_for_each_class(tmp_path):
    files = [rasters.write(tmp_path / f"{i}.tif", band) for i, band in enumerate(SCORES)]
    assert (grid(tmp_path, rasters.build_vrt(tmp_path / "a.vrt", files, "-separate"))[0] == steps(SCORES)).all()


def test_a_window_of_a_stack_of_mosaics(tmp_path):
    for i, band in enumerate(SCORES):
        (tmp_path / str(i)).mkdir()
        rasters.write_mosaic(tmp_path / f"{i}/a.vrt", band[None], [30 + i], [70 - i], [3] * (i == 1), nodata=-9999)
    stack = rasters.build_vrt(tmp_path / "stack.vrt", sorted(tmp_path.glob("*/a.vrt")), "-separate")
    (left, top), (right, bottom) = rasters.TRANSFORM @ (5, 7), rasters.TRANSFORM @ (105, 67)
    window = rasters.build_vrt(tmp_path / "window.vrt", [stack], "-te", left, bottom, right, top)
    assert_holes(grid(tmp_path, window), rasters.read(window)[1] == -9999, SCORES[:, 7:67, 5:105])
    window.write_text(window.read_text().replace("stack.vrt", "window.vrt"))
    assert "too deep" in rasters.refusal("label", window, *LOGITS, "--dry-run")


@pytest.mark.parametrize("kind, scale", [(np.uint8, 255), (np.float32, 1)])
def test_in_a_stack_of_files_a_probability_of_0_is_no_hole(tmp_path, kind, scale):
    values = kind(rasters.softmax(SCORES).round(1) * scale * (TRUTH != 2))
    files = [rasters.write(tmp_path / f"{i}.tif", band, nodata=0) for i, band in enumerate(values)]
    models = rasters.build_vrt(tmp_path / "a.vrt", files, "-separate"), rasters.write(tmp_path / "a.tif", values, nodata=0)
    stacked, single = (grid(tmp_path, model, "--scores", "probabilities")[0] for model in models)
    assert (stacked == single).all() and ((stacked[1] == HOLE[1]) == (TRUTH == 2)).all()


@pytest.mark.parametrize("name, bands, kind", [("a.png", 3, np.uint8), ("a.png", 1, np.uint16), ("a.jpg", 3, np.uint8)])
def test_a_photograph_guides_as_its_geotiff_does(tmp_path, name, bands, kind):
    values = kind(np.stack([TRUTH * (np.iinfo(kind).max / (5 + band)) for band in range(bands)]))
    picture = rasters.write(tmp_path / name, values, "PNG" if name == "a.png" else "JPEG")
    model, twin = rasters.write(tmp_path / "a.tif", SCORES), rasters.write(tmp_path / "b.tif", rasters.read(picture))
    found, expected = (grid(tmp_path, model, *LOGITS, "--guide", guide)[1] for guide in (picture, twin))
    # No two decoders of JPEG agree to the last bit.
    assert expected.min() < 50 and abs(found - expected).mean() <= (2 if name == "a.jpg" else 0)
    picture.write_bytes(picture.read_bytes()[:20])
    assert name in rasters.refusal("label", model, *LOGITS, "--guide", picture, "--dry-run")


@pytest.mark.parametrize("names", [("northing", "easting", "k"), ("i", "j", "band")])
def test_zarr_with_other_names_and_attributes_that_are_not_json(tmp_path, names):
    data = rasters.as_xarray(SCORES).transpose("y", "x", "class").rename(dict(zip(("y", "x", "class"), names)))
    data.logits.attrs |= {"range": [float("nan"), float("-inf")], "note": 'a "quoted: NaN" \\'}
    data.to_zarr(tmp_path / "a.zarr")
    assert (grid(tmp_path, tmp_path / "a.zarr")[0] == steps(SCORES)).all()


def test_where_files_overlap_the_last_with_data_counts(tmp_path):
    upper = np.where(TRUTH == 1, np.float32(-9999), SCORES + 1)[:, :, 50:]
    files = [rasters.write(tmp_path / "1.tif", SCORES[:, :, :120], nodata=-9999)]
    files += [rasters.write(tmp_path / "2.tif", upper, nodata=-9999, transform=rasters.TRANSFORM @ Affine.translation(50, 0))]
    expected = rasters.read(rasters.build_vrt(tmp_path / "a.vrt", files))
    assert_holes(grid(tmp_path, tmp_path / "a.vrt"), expected[0] == -9999, expected)


@pytest.mark.parametrize("move", [Affine.translation(203.4, 0), Affine.translation(204, 0) @ Affine.scale(2)])
def test_a_vrt_that_would_resample_is_refused(tmp_path, move):
    files = [rasters.write(tmp_path / "1.tif", SCORES), rasters.write(tmp_path / "2.tif", SCORES, transform=rasters.TRANSFORM @ move)]
    assert "different grid" in rasters.refusal("label", rasters.build_vrt(tmp_path / "a.vrt", files), *LOGITS, "--dry-run")


ZARRS = {
    "v2": (2, {"chunks": (5, 64, 50)}),
    "v2 by class": (2, {"chunks": (1, 100, 100), "compressors": None}),
    "v3": (3, {"chunks": (2, 64, 50)}),
    "v3 blosc": (3, {"compressors": [zarr.codecs.BloscCodec(shuffle="bitshuffle")]}),
    "v3 gzip": (3, {"compressors": [zarr.codecs.GzipCodec()]}),
    "v3 sharded": (3, {"chunks": (5, 32, 32), "shards": (5, 64, 128)}),
}


@pytest.mark.parametrize("version, encoding", ZARRS.values(), ids=ZARRS)
def test_zarr_as_xarray_writes_it(tmp_path, version, encoding):
    holes = TRUTH == 2
    data = rasters.as_xarray(np.where(holes, np.float32("nan"), SCORES))
    data.logits.encoding |= encoding | {"_FillValue": -9999.0}
    data.to_zarr(tmp_path / "a.zarr", zarr_format=version)
    assert_holes(grid(tmp_path, tmp_path / "a.zarr"), holes)


@pytest.mark.parametrize("names", [{"x": "easting", "y": "v", "class": "class"}, {"y": "lat", "x": "u", "class": "k"}])
def test_zarr_in_which_only_one_of_y_and_x_has_a_known_name(tmp_path, names):
    rasters.as_xarray(SCORES).transpose(*names).rename(names).to_zarr(tmp_path / "a.zarr")
    assert (grid(tmp_path, tmp_path / "a.zarr")[0] == steps(SCORES)).all()


@pytest.mark.parametrize("version", [2, 3])
def test_zarr_in_another_order_packed_and_among_other_variables(tmp_path, version):
    data = rasters.as_xarray(np.rint(SCORES * 64) / 64).transpose("x", "y", "class").expand_dims("time")
    data["other"] = data.logits + 1
    data.logits.encoding |= {"dtype": "int16", "scale_factor": 1 / 64, "add_offset": 3.0, "_FillValue": -32768}
    data.to_zarr(tmp_path / "a.zarr", zarr_format=version, consolidated=False)
    assert (grid(tmp_path, tmp_path / "a.zarr/logits")[0] == 4 * np.rint(SCORES * 64)).all()
    assert '["other", "logits"]' in rasters.refusal("label", tmp_path / "a.zarr", *LOGITS, "-o", tmp_path / "b.tif")


@pytest.mark.parametrize("version, order", [(2, "C"), (2, "F"), (3, "C")])
def test_a_bare_zarr_array(tmp_path, version, order):
    zarr.create_array(tmp_path / "a.zarr", shape=SCORES.shape, dtype=">f8", chunks=(3, 70, 70), zarr_format=version, order=order)[:] = SCORES
    assert (grid(tmp_path, tmp_path / "a.zarr")[0] == steps(SCORES)).all()


def test_a_guide_keeps_a_narrow_road_that_smoothing_would_erase(tmp_path):
    rng, road = np.random.default_rng(3), np.zeros((HEIGHT, WIDTH), bool)
    road[:, 64] = True
    scores = rasters.write(tmp_path / "a.tif", np.float32([~road, road]) + rng.normal(0, 0.4, (2, HEIGHT, WIDTH)))
    guide = rasters.write(tmp_path / "guide.tif", np.uint8(100 + 80 * road + rng.normal(0, 3, (3, HEIGHT, WIDTH))))
    assert not jobs.label(scores, *LOGITS, "--tile", 64).labels.any()
    assert (jobs.label(scores, *LOGITS, "--tile", 64, "--guide", guide).labels == road).mean() > 0.9995

    _, right, down = grid(tmp_path, scores, *LOGITS, "--guide", guide)
    squares = [(np.diff(np.float64(rasters.read(guide)), axis=axis) ** 2).sum(0) for axis in (2, 1)]
    # The mean comes from a sample, so it is found again from the strengths.
    fits = lambda mean: max(abs(found - 384 / (1 + d / (4 * mean)) ** 2).max() for found, d in zip((right, down), squares))
    assert min(map(fits, np.geomspace(20, 200, 600))) < 1


def test_a_hierarchy_makes_edges_between_kin_cheap(tmp_path):
    groups = ["plants/trees", "plants/trees", "plants", "built", "built"]
    (tmp_path / "legend.json").write_text(json.dumps({"classes": [{"name": "x", "group": group} for group in groups]}))
    _, right, _ = grid(tmp_path, rasters.write(tmp_path / "a.tif", SCORES), *LOGITS, "--legend", tmp_path / "legend.json")
    costs = right[0, 0] * np.load(tmp_path / "grid/penalty.npy") / 256
    assert costs[0].tolist() == [0, 0.5, 1, 1.5, 1.5] and costs[3].tolist() == [1.5, 1.5, 1.5, 0, 1]


@pytest.mark.parametrize("scale", [1, 1000])
def test_pins_hold_against_any_scores_and_pull_their_neighbours(tmp_path, scale):
    pins = np.where(np.random.default_rng(4).random(TRUTH.shape) < 0.01, (TRUTH + 1) % 5, 255).astype(np.uint8)
    pins[100:141:2, 100:141] = 3
    scores = SCORES * scale
    scores[:, 100:141, 100:141], scores[:, 0, 0], pins[0, 0] = 0, np.nan, 1
    model = rasters.write(tmp_path / "a.tif", scores)
    labels = jobs.label(model, *LOGITS, "--tile", 64, "--pins", rasters.write(tmp_path / "pins.tif", pins)).labels
    assert ((labels == pins) | (pins == 255)).all()
    assert (labels[100:141, 105:135] == 3).mean() > 0.98 and (labels == TRUTH)[:100].mean() > 0.7


def test_pins_work_on_any_grid(tmp_path):
    pins = np.full((40, 50), -1, np.int16)
    pins[7, 9] = 179
    assert jobs.label("mosaic:40x50,seed=1", "--pins", rasters.write(tmp_path / "pins.tif", pins)).labels[7, 9] == 179


OTHER_GRIDS = {
    "rows": {"bands": TRUTH[1:], "transform": None},
    "transform": {"transform": rasters.TRANSFORM @ Affine.translation(0.5, 0)},
    "transform is": {"transform": rasters.TRANSFORM @ Affine.scale(1.001)},
    "EPSG:32634": {"crs": "EPSG:32634"},
    "without an EPSG code": {"crs": "+proj=laea +lat_0=12 +lon_0=15"},
}


@pytest.mark.parametrize("flag", ["--guide", "--pins"])
@pytest.mark.parametrize("word", OTHER_GRIDS)
def test_rasters_on_different_grids_are_refused(tmp_path, flag, word):
    other = rasters.write(tmp_path / "other.tif", **{"bands": TRUTH} | OTHER_GRIDS[word])
    why = rasters.refusal("label", rasters.write(tmp_path / "a.tif", SCORES), *LOGITS, flag, other, "-o", tmp_path / "b.tif")
    assert "different grid" in why and word in why and not (tmp_path / "b.tif").exists()


@pytest.mark.parametrize("change", ["transform", "EPSG:32634"])
def test_a_mosaic_of_different_grids_is_refused(tmp_path, change):
    path = rasters.write_mosaic(tmp_path / "a.vrt", SCORES, [70], [])
    rasters.write(tmp_path / "parts/70 0.tif", SCORES[:, 70:], **OTHER_GRIDS[change])
    assert "different grid" in rasters.refusal("label", path, *LOGITS, "-o", tmp_path / "b.tif")


def test_one_grid_is_recognised_in_all_formats(tmp_path):
    rasters.as_xarray(SCORES).to_zarr(tmp_path / "a.zarr")
    guide, pins = rasters.write_mosaic(tmp_path / "a.vrt", SCORES, [70], [9]), rasters.write(tmp_path / "pins.tif", TRUTH)
    assert (jobs.label(tmp_path / "a.zarr", *LOGITS, "--guide", guide, "--pins", pins).labels == TRUTH).all()


def test_mistakes_are_named(tmp_path):
    model = rasters.write(tmp_path / "a.tif", SCORES)
    (tmp_path / "short.json").write_text('{"classes": [{"name": "water"}]}')
    (tmp_path / "pink.json").write_text('{"classes": [{"name": "water", "color": "pink"}]}')
    mistakes = {
        "never guessed": (model,),
        "no probability": (model, "--scores", "probabilities"),
        "smoothing is -1": (model, "--scores", "logits", "--smoothing", -1),
        "no such raster": (tmp_path / "absent.zarr", *LOGITS),
        "1 band": (rasters.write(tmp_path / "one.tif", TRUTH), *LOGITS),
        "compression": (rasters.write(tmp_path / "big.tif", SCORES, compress="lerc", endianness="big"), *LOGITS),
        "sample format": (rasters.write(tmp_path / "i.tif", np.complex64(SCORES)), *LOGITS),
        "has 1 classes": (model, *LOGITS, "--legend", tmp_path / "short.json"),
        "#RRGGBB": (model, *LOGITS, "--legend", tmp_path / "pink.json"),
        "a class below 5": (model, *LOGITS, "--pins", rasters.write(tmp_path / "pins.tif", TRUTH + 1)),
        "edges of its own": ("mosaic:9x9,seed=1", *LOGITS),
    }
    for words, arguments in mistakes.items():
        assert words in rasters.refusal("label", *arguments, "-o", tmp_path / "b.tif")
    assert "part of the model" in rasters.refusal("label", model, *LOGITS, "-o", model)
    assert not list(tmp_path.glob("b.*"))


@pytest.mark.parametrize("kind", ["raw", "deflate", "lzma", "jpeg", "lerc", "vrt", "v2", "v3"])
def test_damage_is_bad_input_and_never_a_crash(tmp_path, kind):
    small, seed = SCORES[:3, :40, :40], int(os.environ.get("SEAMLINE_TEST_SEED", 0))
    if kind in ("v2", "v3"):
        model = tmp_path / "a.zarr"
        rasters.as_xarray(small).to_zarr(model, zarr_format=int(kind[1]))
        victims = sorted(path for path in (model / "logits").rglob("*") if path.is_file())
    elif kind == "vrt":
        victims = [model := rasters.write_mosaic(tmp_path / "a.vrt", small, [20], [])]
    else:
        options = {} if kind == "raw" else {"compress": kind, "tiled": True, "blockxsize": 32, "blockysize": 32}
        victims = [model := rasters.write(tmp_path / "a.tif", np.uint8(abs(small)) if kind == "jpeg" else small, **options)]
    rng, refused = np.random.default_rng(seed), 0
    for trial in range(40):
        victim = victims[trial % len(victims)]
        whole = victim.read_bytes()
        damaged = np.frombuffer(whole, np.uint8).copy()
        digits = np.flatnonzero((damaged >= ord("0")) & (damaged <= ord("9")))
        if trial % 5 == 0:
            damaged = damaged[: rng.integers(len(whole))]
        elif whole[:1] in b"{<" and len(digits):
            damaged[rng.choice(digits, 2)] = rng.choice(list(b"0123456789-e"), 2)
        else:
            damaged[rng.integers(min(len(whole), 600 if trial % 2 else 1 << 30), size=3)] = rng.integers(256, size=3)
        victim.write_bytes(damaged.tobytes())
        # A damaged size may be a sound and huge one, and then a refusal for want of room is right.
        process = jobs.run("label", model, *LOGITS, "-o", tmp_path / "b.tif", "--threads", 1, "--memory", "256MiB", "--disk", "64MiB")
        assert process.returncode in (0, 2, 3) and "panicked" not in process.stderr, f"seed {seed}, trial {trial}: {process.stderr}"
        refused += process.returncode == 2
        victim.write_bytes(whole)
    assert refused >= 4, f"seed {seed}"
