"""Files that are easily taken for something else. Each must give the map that it means, or be refused as bad input."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
import rasterio
import rasterio.shutil
from PIL import Image
from rasterio.control import GroundControlPoint
from rasterio.rpc import RPC
from rasterio.transform import Affine

from specimens import (
    CODES,
    COLLAR,
    HEIGHT,
    HOLE,
    LOGITS,
    NAMES,
    PROBABILITIES,
    TRANSFORM,
    TRUTH,
    WIDTH,
    WITH_COLLAR,
    Specimen,
    as_bytes,
    gdal,
    logits_of,
    refusal_by_the_program,
    run,
    softmax,
    write,
    write_legend,
)  # fmt: skip

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("in_a_new_folder")]
FILES = []
TREES, THREE = TRUTH == 1, softmax(logits_of(TRUTH % 3, 3))
PERCENT = np.uint8(np.where(TREES, 85, 10) + np.random.default_rng(2).integers(-10, 16, TRUTH.shape))
SCALES = (0.1, 0.2, 0.05, 0.4, 0.025)


def deceptive(*variants):
    def note(make):
        FILES.extend(pytest.param(make, it, id=f"{make.__name__}{list(it) or ''}") for it in variants or [()])

    return note


def with_a_sorted_legend(model):
    return Specimen(model, labels=CODES[TRUTH], options={"legend": write_legend()})


def as_vrt(path):
    rasterio.shutil.copy(path, path.with_suffix(".vrt"), driver="VRT")
    return path.with_suffix(".vrt")


@deceptive(("Water",), ("WATER",), ("water ",), ("prob_water",))
def bands_named_nearly_as_in_a_sorted_legend(water):
    spell = {"Water": str.title, "WATER": str.upper, "water ": "{} ".format, "prob_water": "prob_{}".format}[water]
    return with_a_sorted_legend(write("a.tif", LOGITS, list(map(spell, NAMES))))


@deceptive()
def bands_of_which_one_has_another_name_than_in_a_sorted_legend():
    return with_a_sorted_legend(write("a.tif", LOGITS, [*NAMES[:4], "urban"]))


@deceptive()
def bands_named_in_a_sidecar_and_a_sorted_legend():
    return with_a_sorted_legend(write("a.tif", LOGITS, NAMES, profile="GeoTIFF"))


@deceptive()
def bands_named_in_a_vrt_and_a_sorted_legend():
    return with_a_sorted_legend(as_vrt(write("a.tif", LOGITS, NAMES)))


@deceptive(("*.tif",), ("all.vrt",))
def a_mosaic_of_named_bands_and_a_sorted_legend(model):
    write("a.tif", LOGITS[:, :48], NAMES)
    write("b.tif", LOGITS[:, 48:], NAMES, transform=TRANSFORM * Affine.translation(0, 48))
    if model == "all.vrt":
        gdal("gdalbuildvrt", model, "a.tif", "b.tif")
    return with_a_sorted_legend(model)


@deceptive()
def a_stack_of_files_with_one_named_band_each_and_a_sorted_legend():
    files = [write(f"{number}.tif", LOGITS[number], [name]) for number, name in enumerate(NAMES)]
    gdal("gdalbuildvrt", "-separate", "all.vrt", *files)
    return with_a_sorted_legend("all.vrt")


@deceptive(("uint16", 1), ("uint16", 100), ("int16", 10), ("float32", 1), ("int8", 1))
def one_band_of_percent_or_their_fractions(kind, steps):
    return Specimen(write("a.tif", PERCENT.astype(kind) * steps), "probabilities", TREES)


@deceptive((255, None), (254, 255), (200, 200))
def one_band_of_percent_with_a_flag_in_its_collar(flag, nodata):
    model = write("a.tif", np.where(COLLAR, np.uint8(flag), PERCENT), nodata=nodata)
    return Specimen(model, "probabilities", np.where(COLLAR, HOLE, TREES))


def island(values, fill, **how):
    """The scene in a large raster that has nothing else, away from its middle and its corners."""
    values = values.reshape(-1, HEIGHT, WIDTH)
    whole = np.full((len(values), 3000, 3000), fill, values.dtype)
    whole[:, 300 : 300 + HEIGHT, 2100 : 2100 + WIDTH] = values
    return whole if not how else write("a.tif", whole, tiled=True, compress="zstd", **how)


@deceptive()
def one_band_of_percent_on_a_small_island():
    return Specimen(island(PERCENT, 255, nodata=255), "probabilities", island(np.uint8(TREES), HOLE)[0])


@deceptive()
def a_sigmoid_on_a_small_island_that_is_called_logits():
    return Specimen(island(PROBABILITIES[1], np.nan, nodata=np.nan), labels=None)


@deceptive()
def a_window_of_one_band_of_percent():
    return Specimen(as_vrt(write("a.tif", PERCENT)), "probabilities", TREES, {"window": "8,16,40x40"})


@deceptive((1,), (4,), (7,))
def one_band_of_few_bits(bits):
    return Specimen(write("a.tif", np.uint8(TREES * (2**bits - 1)), nbits=bits), "probabilities", TREES)


@deceptive(("probabilities",), ("logits",))
def a_finished_map_in_place_of_scores(scores):
    assert run("label", write("a.tif", LOGITS), "--scores=logits", "-o", "finished.tif").returncode == 0
    return Specimen("finished.tif", scores, None)


@deceptive((1,), (5,))
def bytes_of_probability_that_are_called_logits(bands):
    return Specimen(write("a.tif", as_bytes(PROBABILITIES[:bands])), labels=None)


@deceptive()
def half_precision_probabilities_that_are_called_logits():
    return Specimen(write("a.tif", PROBABILITIES, nbits=16), labels=None)


@deceptive()
def scaled_bytes_of_probability_that_are_called_logits():
    return Specimen(write("a.tif", as_bytes(PROBABILITIES), scales=[1 / 255] * 5), labels=None)


@deceptive()
def probabilities_with_a_collar_of_zeros_that_are_called_logits():
    return Specimen(write("a.tif", PROBABILITIES * ~COLLAR), labels=None)


def with_alpha(classes, opaque=255, **how):
    bands = np.concatenate([classes, [opaque * ~COLLAR]]).astype(classes.dtype)
    model = write("a.tif", bands, photometric="RGB", alpha="YES", **how)
    return Specimen(model, "probabilities", np.where(COLLAR, HOLE, TRUTH % 3))


@deceptive((100,), (200,), (250,), (254,))
def three_classes_with_alpha_that_add_up_to(one):
    return with_alpha(as_bytes(THREE * ~COLLAR, one))


@deceptive()
def three_classes_that_keep_their_values_under_a_clear_alpha():
    return with_alpha(as_bytes(THREE))


@deceptive()
def three_sigmoids_with_alpha():
    return with_alpha(as_bytes(~COLLAR / (1 + np.exp(1 - logits_of(TRUTH % 3, 3)))))


@deceptive()
def three_classes_of_sixteen_bits_with_alpha():
    return with_alpha(np.uint16(10_000 * THREE * ~COLLAR), 65_535)


@deceptive(("gdalwarp", "-dstalpha", "a.tif", "b.tif"), ("gdalbuildvrt", "-addalpha", "b.vrt", "a.tif"))
def three_classes_with_the_alpha_of(tool, *words):
    write("a.tif", as_bytes(THREE)[:, 16:], transform=TRANSFORM * Affine.translation(0, 16))
    gdal(tool, "-te", *(TRANSFORM * (0, HEIGHT)), *(TRANSFORM * (WIDTH, 0)), *words)
    return Specimen(next(Path().glob("b.*")), "probabilities", np.where(COLLAR, HOLE, TRUTH % 3))


@deceptive()
def three_classes_with_alpha_on_a_small_island():
    bands = np.concatenate([as_bytes(THREE), np.full((1, HEIGHT, WIDTH), 255, np.uint8)])
    model = island(bands, 0, photometric="RGB", alpha="YES")
    return Specimen(model, "probabilities", island(np.uint8(TRUTH % 3), HOLE)[0])


@deceptive((2, "a.tif"), (5, "files.txt"))
def a_page_for_each_class(classes, model):
    first, *others = map(Image.fromarray, as_bytes(softmax(logits_of(TRUTH % classes, classes))))
    first.save("a.tif", save_all=True, append_images=others, compression="tiff_lzw")
    Path("a.tfw").write_text("10\n0\n0\n-10\n500005\n3999995\n")
    Path("files.txt").write_text("a.tif\n")
    return Specimen(model, "probabilities", TRUTH % classes, crs=None)


@deceptive()
def a_subdataset_for_each_class():
    for number, band in enumerate(PROBABILITIES):
        write("a.tif", band, bigtiff="yes", **{"append_subdataset": "yes"} if number else {})
    return Specimen("a.tif", "probabilities")


def by_control_points(name, values, east=15, **how):
    corners = [(row, column) for row in (0, HEIGHT) for column in (0, WIDTH)]
    points = [GroundControlPoint(row, column, east + column / 1e4, 45 - row / 1e4) for row, column in corners]
    return write(name, values, crs="EPSG:4326", transform=None, gcps=points, **how)


@deceptive()
def control_points_in_a_vrt():
    return Specimen(as_vrt(by_control_points("a.tif", LOGITS)), transform=None)


@deceptive()
def control_points_in_a_sidecar():
    return Specimen(by_control_points("a.tif", LOGITS, profile="BASELINE"), transform=None)


@deceptive()
def a_guide_whose_control_points_are_on_another_continent():
    return Specimen(write("a.tif", LOGITS), labels=None, options={"guide": by_control_points("b.tif", LOGITS, -70)})


@deceptive(("GDALGeoTIFF",), ("BASELINE",))
def a_satellites_polynomials(profile):
    term = lambda place: [float(at == place) for at in range(20)]  # noqa: E731
    rpcs = RPC(0, 500, 45, 0.01, term(0), term(2), 48, 48, 15, 0.01, term(0), term(1), 64, 64)
    return Specimen(write("a.tif", LOGITS, crs=None, transform=None, rpcs=rpcs, profile=profile), transform=None)


@deceptive((-9999,), (-32767,), (-999.9,), (65535,), (-3.4028234663852886e38,))
def half_precision_with_a_nodata_value_that_it_cannot_hold(nodata):
    return Specimen(
        write("a.tif", np.where(COLLAR, np.float32(nodata), LOGITS), nbits=16, nodata=nodata), labels=WITH_COLLAR
    )


@deceptive()
def a_vrt_over_half_precision_with_such_a_nodata_value():
    model = write("a.tif", np.where(COLLAR, np.float32(-9999), LOGITS), nbits=16, nodata=-9999)
    return Specimen(as_vrt(model), labels=WITH_COLLAR)


def write_sidecar(for_each_band, encoding="utf-8"):
    bands = "".join(f'<PAMRasterBand band="{band + 1}">{for_each_band(band)}</PAMRasterBand>' for band in range(5))
    Path("a.tif.aux.xml").write_text(f"<PAMDataset>{bands}</PAMDataset>", encoding)


@deceptive(("-3.40282e+38",), ("-3.402823e+38",))
def the_least_float_as_nodata_with_few_digits(text):
    model = write("a.tif", np.where(COLLAR, np.finfo("float32").min, LOGITS))
    write_sidecar(lambda _: f"<NoDataValue>{text}</NoDataValue>")
    with rasterio.open(model) as file:
        assert np.array_equal(file.read_masks(1) == 0, COLLAR)
    return Specimen(model, labels=WITH_COLLAR)


@deceptive(("probabilities", 0), ("logits", -np.inf), ("logits", -9999))
def a_collar_without_a_nodata_value(scores, fill):
    values = as_bytes(PROBABILITIES) if scores == "probabilities" else LOGITS
    return Specimen(write("a.tif", np.where(COLLAR, fill, values).astype(values.dtype)), scores, WITH_COLLAR)


@deceptive()
def blocks_of_probabilities_that_were_never_written():
    model = write("a.tif", as_bytes(PROBABILITIES * ~COLLAR), tiled=True, blockxsize=16, blockysize=16, sparse_ok=True)
    return Specimen(model, "probabilities", WITH_COLLAR)


@deceptive()
def three_vrts_within_each_other_with_a_nodata_value_each():
    values = LOGITS.copy()
    values[:, :4], values[:, 4:8], values[:, 8:16] = -9999, -8888, -7777
    model = write("a.tif", values)
    for nodata in (-9999, -8888, -7777):
        gdal("gdalbuildvrt", "-srcnodata", nodata, "-vrtnodata", -9999, f"over{nodata}.vrt", model)
        model = f"over{nodata}.vrt"
    with rasterio.open(model) as file:
        assert np.array_equal(file.read_masks(1) == 0, COLLAR)
    return Specimen(model, labels=WITH_COLLAR)


def scaled(**how):
    return write("a.tif", np.int16(LOGITS / np.reshape(SCALES, (5, 1, 1))), **how)


def scaled_as_gdal_sees_it():
    with rasterio.open("a.tif") as file:
        assert file.scales == SCALES
    return Specimen("a.tif")


@deceptive((b"for\xeat!",), (b"&nbsp;",), (b"a\x01b\x02cd",), (b"a ]]> ",))
def scales_beside_a_name_that_is_no_strict_xml(name):
    model = scaled(names=["123456", *NAMES[1:]], scales=SCALES)
    model.write_bytes(model.read_bytes().replace(b"123456", name))
    return scaled_as_gdal_sees_it()


@deceptive(("sand & rock", "utf-8"), ("for\xeat", "latin-1"), ("sand", "utf-8-sig"))
def scales_in_a_sidecar_that_was_edited(name, encoding):
    scaled()
    write_sidecar(lambda band: f"<Description>{name} {band}</Description><Scale>{SCALES[band]}</Scale>", encoding)
    return scaled_as_gdal_sees_it()


def pinned(top, left, pins):
    """The scene's map with these pins, which may reach beyond it."""
    canvas = np.full((3 * HEIGHT, 3 * WIDTH), HOLE)
    canvas[HEIGHT + top :, WIDTH + left :][: len(pins), : pins.shape[1]] = pins
    inside = canvas[HEIGHT:-HEIGHT, WIDTH:-WIDTH]
    return np.where(inside == HOLE, TRUTH, inside)


@deceptive((24, 40), (-10, -7), (80, 110), (0, 0))
def pins_on_a_part_of_the_grid(top, left):
    pins = np.uint8(np.where(TRUTH[:30, :40] < 2, HOLE, TRUTH[3:33, 5:45]))
    path = write("pins.tif", pins, transform=TRANSFORM * Affine.translation(left, top))
    return Specimen(write("a.tif", LOGITS), labels=pinned(top, left, pins), options={"pins": path})


@deceptive()
def pins_of_the_same_size_that_lie_further_east():
    path = write("pins.tif", np.uint8(TRUTH), transform=TRANSFORM * Affine.translation(20, 0))
    options = {"pins": path, "window": "8,8,60x60"}
    return Specimen(write("a.tif", LOGITS), labels=pinned(0, 20, TRUTH), options=options)


@deceptive()
def small_pins_without_a_place():
    Image.fromarray(np.uint8(TRUTH[20:50, 30:70])).save("pins.png")
    return Specimen(write("a.tif", LOGITS), labels=None, options={"pins": "pins.png"})


@deceptive()
def pins_that_lie_wholly_beside_the_grid():
    path = write("pins.tif", np.uint8(TRUTH), transform=TRANSFORM * Affine.translation(5000, 0))
    return Specimen(write("a.tif", LOGITS), labels=None, options={"pins": path})


@deceptive((2,), (4,))
def pins_in_a_grey_picture_of_few_bits(bits):
    path = write("pins.png", np.uint8(TRUTH % 4), driver="PNG", nbits=bits)
    return Specimen(write("a.tif", LOGITS), labels=TRUTH % 4, options={"pins": path})


@deceptive()
def pins_in_a_small_palette_whose_first_colour_is_clear():
    picture = Image.fromarray(np.uint8(3 * COLLAR))
    picture.putpalette(list(range(15)))
    picture.save("pins.png", transparency=0)
    return Specimen(write("a.tif", LOGITS), labels=np.where(COLLAR, 3, TRUTH), options={"pins": "pins.png"})


@pytest.mark.parametrize(("make", "variant"), FILES)
def test_a_deceptive_file_gives_its_own_map_or_is_refused(make, variant, record_property):
    record_property("refusal", refusal_by_the_program(make(*variant)))


@pytest.mark.parametrize(
    ("kind", "unknown", "nodata"), [("uint8", 255, None), ("int16", -1, None), ("int8", -1, None), ("uint8", 9, 9)]
)
def test_the_advice_for_pins_on_a_coarser_grid_pins_nothing_else(kind, unknown, nodata):
    pins = np.where(np.eye(10), 3, unknown).astype(kind)
    write("pins.tif", pins, transform=TRANSFORM * Affine.translation(20, 30) * Affine.scale(2), nodata=nodata)
    wanted = pinned(30, 20, np.kron(np.where(np.eye(10), 3, HOLE), np.ones((2, 2), int)))
    refusal = refusal_by_the_program(Specimen(write("a.tif", LOGITS), labels=None, options={"pins": "pins.tif"}))
    if not shutil.which("gdalwarp"):
        pytest.skip("this needs gdalwarp")
    before = set(Path().iterdir())
    subprocess.run(re.search(r"gdalwarp [^`\n]*", refusal)[0], shell=True, check=True)
    [warped] = set(Path().iterdir()) - before
    assert not refusal_by_the_program(Specimen("a.tif", labels=wanted, options={"pins": warped}))


def test_annotations_on_a_part_of_a_map_score_that_part():
    write("map.tif", np.uint8(np.where(COLLAR, (TRUTH + 1) % 5, TRUTH)))
    write("truth.tif", np.uint8(TRUTH[8:40, 24:]), transform=TRANSFORM * Affine.translation(24, 8))
    done = run("evaluate", "map.tif", "truth.tif", "--json")
    assert done.returncode == 0, done.stderr
    assert json.loads(done.stdout)["accuracy"] == 0.75


@pytest.mark.parametrize("mask", ["mask.png", "mask.tif"])
def test_an_empty_map_gets_no_perfect_score_against_a_mask_of_black_and_white(mask):
    Image.fromarray(np.uint8(255 * TREES)).save(mask)
    done = run("evaluate", write("map.tif", np.zeros_like(PERCENT)), mask, "--json")
    assert done.returncode == 2 or json.loads(done.stdout)["accuracy"] == pytest.approx(1 - TREES.mean())


@pytest.mark.parametrize("goal", ["label", "marginals"])
@pytest.mark.parametrize("table", ["0.5 0.1 0.3 0.2 0.2 0.7", "50 30 20 1 2 7"], ids=["child slowest", "counts"])
def test_a_bayesian_network_whose_rows_are_no_distributions_is_refused(goal, table):
    Path("net.uai").write_text(f"BAYES\r\n2\r\n2 3\r\n2\r\n1 0\r\n2 0 1\r\n\r\n2\r\n0.3 0.7\r\n6\r\n{table}\r\n")
    assert run(goal, "net.uai", "-o", "answer.npy").returncode == 2
