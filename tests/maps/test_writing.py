"""Our results, as GDAL, rasterio and xarray read them."""
import json
import signal
import subprocess
import time

import numpy as np
import pytest
import rasterio
import rioxarray  # noqa: F401
import xarray
from rasterio.crs import CRS
from rasterio.transform import Affine
from rio_cogeo.cogeo import cog_validate

import jobs
import rasters
from rasters import LOGITS
from writers import leftovers

pytestmark = pytest.mark.filterwarnings("ignore")

NAMES = ["water", "oak & <ash>", "forêt", "roof", "road"]
ALBERS = CRS.from_string("+proj=aea +lat_0=23 +lon_0=-96.5 +lat_1=29.5 +lat_2=45.5 +datum=WGS84")


@pytest.fixture(scope="module")
def scene(tmp_path_factory):
    """Large enough for pieces and two overviews. Classes 1 and 3 never win, so an average would show."""
    folder, (truth, scores) = tmp_path_factory.mktemp("scene"), rasters.speckled(5, 1101, 1300, parcel=37)
    scores[[1, 3]] = -20
    holes = np.hypot(*np.mgrid[-500:601, -1000:300]) < 200
    model = rasters.write(folder / "a.tif", np.where(holes, np.float32(-9999), scores), nodata=-9999)
    classes = [{"name": name, "color": f"#10{i}0ff"} for i, name in enumerate(NAMES)]
    (folder / "legend.json").write_text(json.dumps({"classes": classes}))
    arguments = (model, *LOGITS, "--legend", folder / "legend.json", "--tile", 200, "--max-rounds", 2)
    job = jobs.label(*arguments)
    assert ((job.labels == 255) == holes).all() and (job.labels == truth)[~holes & (truth % 2 == 0)].mean() > 0.97
    return arguments, job


def assert_map(path, job):
    with rasterio.open(path) as raster:
        assert (raster.crs, raster.transform, raster.nodata) == (rasters.UTM, rasters.TRANSFORM, 255)
        assert (raster.read(1) == job.labels).all()
        assert [raster.colormap(1)[i] for i in range(5)] == [(16, 16 * i, 255, 255) for i in range(5)]
        tags = raster.tags()
    assert [tags[f"CLASS_{i}"] for i in range(5)] == NAMES
    assert [float(tags[f"SEAMLINE_{key.upper()}"]) for key in ("bound", "score", "gap")] == [job.done[key] for key in ("bound", "score", "gap")]
    assert tags["SEAMLINE_INPUT"].endswith("a.tif") and tags["SEAMLINE_SMOOTHING"] == "1.5" and '"tile":200' in tags["SEAMLINE_CONFIG"]
    with rasterio.MemoryFile(ext="vrt") as described:
        rasterio.shutil.copy(path, described.name, driver="VRT")
        assert "<Category>oak &amp; &lt;ash&gt;</Category>" in described.read().decode()


def assert_cog(path):
    is_valid, errors, warnings = cog_validate(path, quiet=True)
    assert is_valid and not errors and not warnings
    with rasterio.open(path) as raster:
        assert raster.tags(ns="IMAGE_STRUCTURE")["LAYOUT"] == "COG"


def test_a_cog_whose_overviews_invent_nothing(tmp_path, scene):
    (arguments, job), out = scene, tmp_path / "b.tif"
    rasters.run("label", *arguments, "-o", out)
    assert_map(out, job)
    assert_cog(out)
    finer = job.labels
    for level in range(2):
        with rasterio.open(out, overview_level=level) as overview:
            coarser = overview.read(1)
        finer = np.pad(finer, [(0, side % 2) for side in finer.shape], "edge")
        four = np.stack([finer[y::2, x::2] for y in (0, 1) for x in (0, 1)])
        votes = lambda label: ((four == label) & (four != 255)).sum(0)
        assert (four == coarser).any(0).all() and (votes(coarser) == np.max([votes(label) for label in four], 0)).all()
        finer = coarser


def test_the_file_is_the_same_however_the_job_ran(tmp_path, scene):
    for threads in (1, 3):
        rasters.run("label", *scene[0], "-o", tmp_path / f"{threads}.tif", "--threads", threads, "--shards", threads)
    assert (tmp_path / "1.tif").read_bytes() == (tmp_path / "3.tif").read_bytes()


def test_pieces_under_a_vrt_replace_earlier_ones(tmp_path, scene):
    rasters.run("label", "mosaic:20x20,seed=1", "-o", tmp_path / "b.vrt")
    for _ in range(2):
        rasters.run("label", *scene[0], "-o", tmp_path / "b.vrt")
    assert_map(tmp_path / "b.vrt", scene[1])
    pieces = [path for path in (tmp_path / "b.vrt.pieces").rglob("*") if path.is_file()]
    assert len(pieces) == 2 * 4
    for piece in pieces:
        assert_cog(piece)
        with rasterio.open(piece) as raster:
            top, left = map(int, piece.stem.split("-"))
            assert raster.crs == rasters.UTM and raster.transform.almost_equals(rasters.TRANSFORM @ Affine.translation(left, top))


def test_zarr_for_xarray_and_gdal(tmp_path, scene):
    (arguments, job), out = scene, tmp_path / "b.zarr"
    rasters.run("label", "mosaic:20x20,seed=1", "-o", out)
    assert xarray.open_zarr(out, chunks=None).labels.dtype == np.uint8
    rasters.run("label", *arguments, "-o", out)
    assert sorted(path.name for path in tmp_path.iterdir()) == [".seamline", "b.zarr"] and not leftovers(tmp_path)
    data = xarray.open_zarr(out, chunks=None, consolidated=True)
    assert (data.labels.fillna(255) == job.labels).all() and data.labels.isnull().sum() == (job.labels == 255).sum()
    assert data.labels.rio.crs == rasters.UTM and data.labels.rio.transform() == rasters.TRANSFORM
    assert data.labels.attrs["class_names"] == NAMES and data.attrs["seamline"]["gap"] == job.done["gap"]
    with rasterio.open(f'ZARR:"{out}":/labels') as raster:
        assert (raster.read(1) == job.labels).all() and raster.crs == rasters.UTM and raster.nodata == 255
        assert raster.transform.almost_equals(rasters.TRANSFORM)


def test_a_store_of_somebody_elses_is_never_replaced(tmp_path):
    rasters.as_xarray(np.zeros((2, 3, 3))).to_zarr(tmp_path / "theirs.zarr", zarr_format=2)
    assert "no result of ours" in rasters.refusal("label", "mosaic:9x9,seed=1", "-o", tmp_path / "theirs.zarr")
    for out in ("absent/b.tif", "absent/b.vrt", "absent/b.zarr"):
        assert "cannot be written" in rasters.refusal("label", "mosaic:9x9,seed=1", "-o", tmp_path / out)


@pytest.mark.parametrize("ending", ["tif", "vrt", "zarr"])
def test_we_read_what_we_write(tmp_path, scene, ending):
    rasters.run("label", *scene[0], "-o", tmp_path / f"b.{ending}")
    again = jobs.label(scene[0][0], "--scores", "logits", "--smoothing", 0, "--pins", tmp_path / f"b.{ending}")
    assert (again.labels == scene[1].labels).all()


@pytest.mark.parametrize("ending", ["tif", "vrt", "zarr", "npy"])
def test_codes_above_254_make_a_map_of_16_bits(tmp_path, scene, ending):
    (arguments, job), out = scene, tmp_path / f"b.{ending}"
    codes = np.array([111, 211, 255, 312, 523] + [65535] * 251, np.uint16)
    classes = [{"name": name, "value": int(codes[i]), "color": f"#10{i}0ff"} for i, name in enumerate(NAMES)]
    (legend := tmp_path / "legend.json").write_text(json.dumps({"classes": classes}))
    rasters.run("label", *(legend if str(it).endswith("legend.json") else it for it in arguments), "-o", out)
    if ending == "npy":
        assert np.load(out).dtype == np.uint16 and (np.load(out) == codes[job.labels]).all()
        return
    with rasterio.open(f'ZARR:"{out}":/labels' if ending == "zarr" else out) as raster:
        assert raster.dtypes == ("uint16",) and raster.nodata == 65535 and (raster.read(1) == codes[job.labels]).all()
        assert ending == "zarr" or (raster.colormap(1)[523] == (16, 64, 255, 255) and raster.tags()["CLASS_523"] == "road")
    if ending == "tif":
        assert cog_validate(out, quiet=True)[0] and set(np.unique(rasterio.open(out, overview_level=1).read())) == {111, 255, 523, 65535}
    again = jobs.label(arguments[0], "--scores", "logits", "--smoothing", 0, "--legend", legend, "--pins", out)
    assert (again.labels == codes[job.labels]).all()


PLACES = {
    "none": {"crs": None, "transform": None},
    "degrees": {"crs": CRS.from_epsg(4326), "transform": Affine(1e-4, 0, 15, 0, -1e-4, 47)},
    "custom": {"crs": ALBERS},
    "turned": {"transform": rasters.TRANSFORM @ Affine.rotation(20)},
    "south up": {"transform": rasters.TRANSFORM @ Affine.scale(1, -1)},
}


@pytest.mark.parametrize("place", [*PLACES, "points"])
def test_any_georeference_is_kept(tmp_path, place):
    model = rasters.write(tmp_path / "a.tif", rasters.speckled(6, 30, 40)[1], **PLACES.get(place, {}))
    if place == "points":
        with rasterio.open(model, "r+") as raster:
            raster.update_tags(AREA_OR_POINT="Point")
    rasterio.shutil.copy(model, tmp_path / "a.vrt", driver="VRT")
    for source, out in [("a.tif", "b.tif"), ("a.vrt", "c.tif"), ("a.vrt", "d.vrt"), ("a.tif", "e.vrt")]:
        rasters.run("label", tmp_path / source, *LOGITS, "-o", tmp_path / out)
        with rasterio.open(model) as theirs, rasterio.open(tmp_path / out) as ours:
            assert ours.crs == theirs.crs and ours.transform.almost_equals(theirs.transform, 1e-9), out


WITHOUT_A_CODE = [
    "ESRI:54009",
    "ESRI:102008",
    "+proj=sinu +R=6371007.181",
    "+proj=tmerc +lon_0=9.5 +k=0.9996 +x_0=500000 +ellps=bessel +units=us-ft +towgs84=1,2,3,4,5,6,7",
    "+proj=utm +zone=33 +south +ellps=WGS66",
    "+proj=stere +lat_0=90 +lat_ts=71.5 +lon_0=-44 +datum=WGS84",
    "+proj=stere +lat_0=-90 +k=0.99 +lon_0=-44 +datum=WGS84",
    "+proj=stere +lat_0=40 +k=0.99 +lon_0=-44 +datum=WGS84",
    "+proj=sterea +lat_0=52 +lon_0=5 +k=0.99 +ellps=bessel",
    "+proj=laea +lat_0=52 +lon_0=11 +datum=NAD83",
    "+proj=aeqd +lat_0=53 +lon_0=24 +x_0=5837287.8 +datum=WGS84",
    "+proj=eqdc +lat_0=30 +lon_0=10 +lat_1=43 +lat_2=62 +datum=NAD27",
    "+proj=merc +lat_ts=10 +datum=WGS84",
    "+proj=merc +k=0.9 +datum=WGS84",
    "+proj=lcc +lat_0=30 +lat_1=30 +k_0=0.99 +lon_0=3 +datum=WGS84",
    "+proj=lcc +lat_0=33 +lat_1=36 +lat_2=34 +lon_0=-79 +x_0=609601 +y_0=7 +ellps=GRS80 +units=ft",
    "+proj=eqc +lat_ts=3 +datum=WGS84",
    "+proj=cea +lat_ts=31 +datum=WGS84",
    "+proj=ortho +lat_0=31 +lon_0=4 +datum=WGS84",
    "+proj=robin +lon_0=3 +datum=WGS84",
    "+proj=longlat +ellps=intl +pm=paris",
    "+proj=longlat +R=3396190",
]


@pytest.mark.parametrize("crs", WITHOUT_A_CODE)
def test_a_crs_without_a_code_is_spelt_out_and_recognised(tmp_path, crs):
    scores = rasters.speckled(6, 8, 9)[1]
    model, other = (rasters.write(tmp_path / name, scores, crs=it) for name, it in [("a.tif", crs), ("b.tif", ALBERS)])
    for out in ("c.vrt", "c.zarr"):
        rasters.run("label", model, *LOGITS, "-o", tmp_path / out)
    with rasterio.open(model) as theirs, rasterio.open(tmp_path / "c.vrt") as ours:
        assert ours.crs == theirs.crs == xarray.open_zarr(tmp_path / "c.zarr", chunks=None).labels.rio.crs
    mosaic = rasters.build_vrt(tmp_path / "a.vrt", [model])
    for source in (model, mosaic):
        rasters.run("label", source, *LOGITS, "--pins", tmp_path / "c.zarr", "-o", tmp_path / "d.tif")
    if crs.startswith("+") and "longlat" not in crs:
        assert "different grid" in rasters.refusal("label", other, *LOGITS, "--pins", tmp_path / "c.zarr", "--dry-run")


def test_a_crs_that_we_cannot_spell_is_refused_before_any_work(tmp_path):
    model = rasters.write(tmp_path / "a.tif", rasters.speckled(6, 8, 9)[1], crs="+proj=poly +lon_0=7 +datum=WGS84")
    assert "no EPSG code" in rasters.refusal("label", model, *LOGITS, "-o", tmp_path / "b.zarr")


@pytest.mark.parametrize("crs", [rasters.UTM, CRS.from_epsg(4326), ALBERS], ids=["UTM", "degrees", "custom"])
@pytest.mark.parametrize("version", [2, 3])
def test_a_zarrs_georeference_and_class_names_reach_the_cog(tmp_path, crs, version):
    data = rasters.as_xarray(rasters.speckled(7, 30, 40)[1]).rio.write_crs(crs).assign_coords({"class": NAMES})
    # Slicing leaves the stated transform behind.
    data.isel(y=slice(4, None)).to_zarr(tmp_path / "a.zarr", zarr_format=version)
    rasters.run("label", tmp_path / "a.zarr", *LOGITS, "-o", tmp_path / "b.tif")
    with rasterio.open(tmp_path / "b.tif") as ours:
        assert ours.crs == crs and ours.transform.almost_equals(rasters.TRANSFORM @ Affine.translation(0, 4), 1e-8)
        assert ours.tags()["CLASS_2"] == NAMES[2]


def test_confidence_is_a_pixels_own_probability_of_its_label(tmp_path, scene):
    arguments, job = scene
    rasters.run("label", *arguments, "-o", tmp_path / "b.npy", "--confidence", tmp_path / "sure.tif")
    assert_cog(tmp_path / "sure.tif")
    odds = rasters.softmax(rasters.read(arguments[0]))
    expected = np.where(job.labels == 255, np.nan, np.take_along_axis(odds, job.labels[None] % 5, 0)[0])
    np.testing.assert_allclose(rasters.read(tmp_path / "sure.tif"), expected, atol=0.002)


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGKILL])
def test_no_hidden_folder_outlives_the_next_writer(tmp_path, stop):
    rasters.run("label", "mosaic:20x20,seed=1", "-o", tmp_path / "b.zarr")
    command = jobs.command("label", "mosaic:2048x3072,seed=1", "--threads", 1, "-o", tmp_path / "b.zarr", "--confidence", tmp_path / "sure.zarr")
    process = subprocess.Popen(command, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    while not list(tmp_path.glob(".seamline/*/drafts/*/parts/map/confidence/[0-9]*")):
        assert process.poll() is None
        time.sleep(0.002)
    process.send_signal(stop)
    assert process.wait() == -stop and xarray.open_zarr(tmp_path / "b.zarr", chunks=None).labels.shape == (20, 20)
    assert not (tmp_path / "sure.zarr").exists() and (not leftovers(tmp_path)) == (stop == signal.SIGINT)
    rasters.run("label", "mosaic:9x9,seed=1", "-o", tmp_path / "b.zarr", "--confidence", tmp_path / "sure.zarr")
    assert sorted(path.name for path in tmp_path.iterdir()) == [".seamline", "b.zarr", "sure.zarr"] and not leftovers(tmp_path)
