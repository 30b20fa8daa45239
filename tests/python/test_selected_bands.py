"""`--bands` reads a raster as if it had only those bands, and a raster that needs the flag is refused without it."""

import json
import re
import shutil
from pathlib import Path

import numpy as np
import pytest
import rasterio
import rioxarray
import xarray
import zarr

import rasters
import seamline
from rasters import refusal, run, write

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

TRUTH, LOGITS = rasters.speckled(0, 70, 90, parcel=20)
CHANCES = rasters.softmax(LOGITS)
PERCENT = np.uint8(np.round(100 * CHANCES))
CLASSES = ["water", "trees", "crops", "town", "sand"]
HOW = {"scores": "probabilities", "threads": 1}
TILES = {"tiled": True, "blockxsize": 32, "blockysize": 32, "compress": "zstd"}


def product(chances):
    """The layout of WorldCereal: a label and its confidence before the probabilities."""
    return np.concatenate([[chances.argmax(0), chances.max(0)], chances]).astype(chances.dtype)


def named(path, values, names, **options):
    with rasterio.open(write(path, values, **options), "r+") as file:
        file.descriptions = names
    return path


def as_zarr(values, nodata, **options):
    zarr.create_array("a.zarr", data=values, attributes={"nodata": nodata}, **options)
    return "a.zarr"


def as_variables(values, nodata):
    bands = {f"Band{number}": (("y", "x"), band, {"nodata": nodata}) for number, band in enumerate(values, 1)}
    xarray.Dataset(bands).to_zarr("a.zarr", zarr_format=2, encoding={name: {"_FillValue": None} for name in bands})
    return "a.zarr"


def as_stack(values, nodata):
    files = [write(f"{place}.tif", band, nodata=nodata) for place, band in enumerate(values)]
    return rasters.build_vrt("a.vrt", files, "-separate")


def as_pattern(values, nodata):
    rasters.write_mosaic("a.vrt", values, [30], [50], nodata=nodata, interleave="band", **TILES)
    return "parts/*.tif"


def as_xarray(values, nodata):
    return xarray.DataArray(values, dims=["band", "y", "x"], attrs={"nodata": nodata})


DOORS = {
    "plain strips": lambda values, nodata: write("a.tif", values, nodata=nodata),
    "tiles": lambda values, nodata: write("a.tif", values, nodata=nodata, **TILES),
    "planes": lambda values, nodata: write("a.tif", values, nodata=nodata, interleave="band", **TILES),
    "lerc": lambda values, nodata: write("a.tif", values, nodata=nodata, interleave="band", compress="lerc"),
    "zarr": lambda values, nodata: as_zarr(values, nodata, chunks=(2, 32, 32)),
    "shards": lambda values, nodata: as_zarr(values, nodata, chunks=(1, 32, 32), shards=(4, 64, 64)),
    "variables": as_variables,
    "vrt": lambda values, nodata: rasters.write_mosaic("a.vrt", values, [30], [50], nodata=nodata),
    "stack": as_stack,
    "pattern": as_pattern,
    "array": as_xarray,
    "bands last": lambda values, nodata: as_xarray(values, nodata).transpose("y", "x", "band").copy(),
    "lazy": lambda values, nodata: as_xarray(values, nodata).chunk(32),
}


@pytest.mark.parametrize("door", DOORS)
@pytest.mark.parametrize("chances, nodata", [(PERCENT, 255), (CHANCES, -9999)], ids=["bytes", "floats"])
def test_listed_bands_give_the_map_of_a_file_that_has_only_those(door, chances, nodata):
    values = product(chances)
    values[:2, 5:15] = nodata
    values[2:, 40:50, 40:60] = nodata
    source = DOORS[door](values, nodata)
    for bands, places in [("3-7", [2, 3, 4, 5, 6]), ([7, 3, 4], [6, 2, 3])]:
        expected = seamline.label(write("only.tif", values[places], nodata=nodata), **HOW)
        found = seamline.label(source, bands=bands, **HOW)
        assert np.array_equal(found.labels, expected.labels) and found.score == expected.score
    assert (np.asarray(seamline.label(source, bands=range(3, 8), **HOW).labels) == 255).sum() == 200


def test_marginals_and_a_single_band_take_the_list_too():
    source = write("a.tif", product(CHANCES))
    for bands, places in [("3-7", slice(2, 7)), (4, slice(3, 4))]:
        expected = seamline.marginals(write("only.tif", product(CHANCES)[places]), **HOW)
        assert seamline.marginals(source, bands=bands, **HOW).digest == expected.digest


def damage_first_plane(path):
    with rasterio.open(path) as file:
        start, size = (int(file.get_tag_item(f"BLOCK_{it}_0_0", "TIFF", bidx=1)) for it in ("OFFSET", "SIZE"))
    with open(path, "r+b") as file:
        file.seek(start)
        file.write(bytes(size))


@pytest.mark.parametrize(
    "door, damage",
    [
        ("planes", lambda: damage_first_plane("a.tif")),
        ("pattern", lambda: damage_first_plane("parts/0 0.tif")),
        ("zarr", lambda: Path("a.zarr/c/0/0/0").write_bytes(b"damaged")),
        ("variables", lambda: Path("a.zarr/Band1/0.0").write_bytes(b"damaged")),
    ],
)
def test_bands_that_are_stored_apart_and_left_out_are_not_read(door, damage):
    source = DOORS[door](product(PERCENT), 255)
    expected = seamline.label(source, bands="3-7", **HOW).labels
    damage()
    assert np.array_equal(seamline.label(source, bands="3-7", **HOW).labels, expected)
    with pytest.raises(seamline.BadInput):
        seamline.label(source, bands="1-7", trust_input=True, **HOW)


@pytest.mark.parametrize("is_mosaic", [False, True])
def test_listed_bands_name_the_classes_and_a_legend_must_agree_with_them(is_mosaic):
    source = named("a.tif", product(PERCENT), ["", "confidence", *CLASSES])
    source = "a*.tif" if is_mosaic else source
    seamline.label(source, "map.tif", bands=[7, 3, 4, 5, 6], **HOW)
    assert [it["name"] for it in seamline.areas("map.tif")["classes"]] == [CLASSES[4], *CLASSES[:4]]
    legend = {"classes": [{"name": name} for name in CLASSES]}
    seamline.label(source, bands="3-7", legend=legend, **HOW)
    with pytest.raises(seamline.BadInput, match="order"):
        seamline.label(source, bands=[7, 3, 4, 5, 6], legend=legend, **HOW)


@pytest.mark.parametrize("is_mosaic", [False, True])
@pytest.mark.parametrize("classes", [3, 5])
def test_an_alpha_band_that_is_left_out_still_masks(classes, is_mosaic):
    chances = np.uint8(np.round(255 * rasters.softmax(LOGITS[:classes])))
    is_opaque = np.tile(np.arange(90) >= 10, (70, 1))
    with rasterio.open(write("a.tif", np.concatenate([chances, [np.uint8(255 * is_opaque)]])), "r+") as file:
        file.colorinterp = [*file.colorinterp[:-1], rasterio.enums.ColorInterp.alpha]
    found = seamline.label("a*.tif" if is_mosaic else "a.tif", bands=range(classes, 0, -1), **HOW)
    assert np.array_equal(found.labels, seamline.label(write("only.tif", chances[::-1], mask=is_opaque), **HOW).labels)


def test_weights_are_learned_from_listed_bands_and_score_them():
    truth, source, only = write("truth.tif", TRUTH), write("a.tif", product(PERCENT)), write("only.tif", PERCENT)
    learning = "--annotations", truth, "--scores", "probabilities", "--threads", 1, "--max-rounds", 5
    assert "--bands 3-7" in refusal("learn", source, *learning, "-o", "w.json")
    run("learn", source, "--bands", "3-7", *learning, "-o", "w.json")
    run("learn", only, *learning, "-o", "only.json")
    expected = run("label", only, "--weights", "only.json", "-o", "only.npy")["digest"]
    labeling = "label", source, "--weights", "w.json", "-o", "map.tif"
    assert run(*labeling, "--bands", "3-7")["digest"] == expected
    assert "made with --bands 3-7" in refusal(*labeling, "--bands", "4,3,5-7", "--update")


def test_an_update_and_a_state_keep_to_their_bands():
    values = product(PERCENT)
    job = "label", write("a.tif", values), "--scores", "probabilities", "--tile", 32, "--threads", 1
    first = run(*job, "--bands", "3-7", "-o", "map.tif", "--state", "state")["digest"]
    assert run(*job, "--bands", "3,4,5,6,7", "-o", "map.tif", "--state", "state")["digest"] == first
    refusal(*job, "--bands", "4,3,5-7", "-o", "other.tif", "--state", "state")
    assert "made with --bands 3-7" in refusal(*job, "--bands", "4,3,5-7", "-o", "map.tif", "--update")
    values[2:, :20, :20] = np.uint8([0, 0, 0, 0, 100])[:, None, None]
    shutil.move(write("b.tif", values), "a.tif")
    run(*job, "--bands", "3-7", "-o", "map.tif", "--update")
    assert (rasters.read("map.tif")[:20, :20] == 4).all()


@pytest.mark.parametrize(
    "bands, words",
    [("0-4", "from 1"), ("7-3", "3-7"), ("3,,4", "3,4,7"), ("3-5,4", "band 4 comes twice"), ("3-8", "has only 7")],
)
def test_a_wrong_list_is_refused(bands, words):
    source = write("a.tif", product(PERCENT))
    assert words in refusal("label", source, "--scores", "probabilities", "--bands", bands, "-o", "map.tif")


def test_a_model_that_is_no_raster_takes_no_list():
    with pytest.raises(seamline.BadInput, match="takes no bands="):
        seamline.label(seamline.Grid(LOGITS.transpose(1, 2, 0), 1, 1), bands="1-2")


OTHER = rasters.softmax(rasters.speckled(1, 70, 90, parcel=20)[1])
BYTES = np.uint8(np.round(255 * CHANCES))
PRODUCTS = {
    "label and confidence": (product(PERCENT), "3-7"),
    "the same in floats": (product(CHANCES), "3-7"),
    "codes": (np.concatenate([[np.uint8(10 * TRUTH + 10)], PERCENT]), "2-6"),
    "confidence last": (np.concatenate([BYTES, [BYTES.max(0)]]), "1-5"),
    "alpha": (np.concatenate([BYTES, [np.full_like(TRUTH, 255)]]), "1-5"),
    "two networks": (np.concatenate([CHANCES, OTHER]), "1-5"),
    "a rare last class": (product(np.concatenate([PERCENT, 0 * PERCENT[:1]])), "3-8"),
}


@pytest.mark.parametrize("kind", ["probabilities", "logits"])
@pytest.mark.parametrize("name", PRODUCTS)
def test_bands_beside_the_probabilities_are_refused_with_the_list_to_give(name, kind):
    values, bands = PRODUCTS[name]
    job = "label", write("a.tif", values), "-o", "map.npy", "--threads", 1
    assert re.search(r"--bands ([\d-]+)", refusal(*job, "--scores", kind))[1] == bands
    run(*job, "--scores", "probabilities", "--bands", bands)
    assert (np.load("map.npy") == TRUTH).mean() > 0.95


def test_the_advice_counts_the_bands_of_the_file():
    with pytest.raises(seamline.BadInput, match="bands 3-7 add up"):
        seamline.label(rioxarray.open_rasterio(write("a.tif", product(PERCENT))), bands="2-7", **HOW)


@pytest.mark.parametrize("seed", range(60))
def test_sound_scores_are_never_taken_for_a_product(seed):
    rng = np.random.default_rng(seed)
    classes, total = rng.choice([3, 4, 6, 20, 60]), rng.choice([100, 200, 255, 10_000])
    logits = rasters.speckled(seed, 40, 40, classes, parcel=10)[1] * np.float32(rng.choice([0.3, 1, 5]))
    logits -= np.float32(rng.choice([0, 4, 30], (classes, 1, 1)))
    chances = rasters.softmax(logits)
    rounded = [how(total * np.float64(chances)) for how in (np.round, np.floor, np.ceil)]
    forms = [chances, 1 / (1 + np.exp(3 - logits)), *map(np.uint16, [*rounded, rounded[0].clip(1)])]
    forms = [("probabilities", it) for it in forms] + [("logits", logits), ("logits", np.int16(logits + 50))]
    for kind, values in forms:
        try:
            seamline.label(values, scores=kind, threads=1, max_rounds=1)
        except seamline.BadInput as error:
            assert "bands=" not in str(error), (kind, values.dtype, json.dumps(values[:, 0, 0].tolist()))


@pytest.mark.parametrize("first", [0, 3])
@pytest.mark.parametrize("classes, floor", [(12, 0.01), (30, 0.002), (60, 0.001), (180, 0.001)])
@pytest.mark.parametrize("raise_to", [np.maximum, np.add])
def test_classes_that_stay_at_a_floor_are_still_classes(raise_to, classes, floor, first):
    chances = np.zeros((classes, *TRUTH.shape), np.float32)
    chances[first : first + len(CHANCES)] = CHANCES
    chances = raise_to(chances, np.float32(floor)).clip(0, 1)
    assert (seamline.label(chances, **HOW).labels == first + TRUTH).mean() > 0.95


@pytest.mark.parametrize("classes, floor", [(12, 0.002), (60, 0.001)])
def test_the_advice_for_a_product_keeps_the_classes_at_a_floor(classes, floor):
    chances = np.full((classes, *TRUTH.shape), floor, np.float32)
    chances[3:8] = CHANCES.clip(floor)
    with pytest.raises(seamline.BadInput, match=f"bands 3-{classes + 2} add up"):
        seamline.label(product(chances), **HOW)
    with pytest.raises(seamline.BadInput, match="bands="):
        seamline.label(np.concatenate([chances, OTHER.clip(floor)]), **HOW)
