"""A network's speckled output as the files that a mapping team has, written by their own tools. For tests/ and benches/."""
import ctypes
import warnings
from pathlib import Path

import numpy as np
import rasterio
import rasterio.shutil
from rasterio.crs import CRS
from rasterio.transform import Affine

import check
import jobs

warnings.filterwarnings("ignore", category=rasterio.errors.NotGeoreferencedWarning)

UTM = CRS.from_epsg(32633)
TRANSFORM = Affine(0.3, 0, 500000.1, 0, -0.3, 4100000.7)
LOGITS = ("--scores", "logits", "--smoothing", 1.5)


def speckled(seed, height, width, classes=5, parcel=40, noise=1.3):
    """Rectangular parcels, and float32 logits in (classes, y, x) order that are wrong in about one pixel of four."""
    rng = np.random.default_rng(seed)
    truth = rng.integers(classes, size=(height // parcel + 1, width // parcel + 1), dtype=np.uint8)
    truth = truth.repeat(parcel, 0).repeat(parcel, 1)[:height, :width]
    logits = noise * rng.standard_normal((classes, height, width), dtype=np.float32)
    logits += np.float32(2.5) * (truth == np.arange(classes)[:, None, None])
    return truth, logits


def softmax(logits):
    odds = np.exp(logits - logits.max(0))
    return odds / odds.sum(0)


def write(path, bands, driver="GTiff", mask=None, **options):
    """Through GDAL. Options are those of rasterio.open, and by default put the raster in UTM."""
    bands = bands[None] if bands.ndim == 2 else bands
    shape = dict(zip(("count", "height", "width"), bands.shape))
    with rasterio.open(path, "w", driver, dtype=bands.dtype, **shape, **{"crs": UTM, "transform": TRANSFORM} | options) as out:
        out.write(bands)
        if mask is not None:
            out.write_mask(mask)
    return path


def read(path):
    with rasterio.open(path) as raster:
        return raster.read(1) if raster.count == 1 else raster.read()


def build_vrt(path, files, *options):
    """gdalbuildvrt, from the GDAL that rasterio has loaded."""
    gdal, pointer = ctypes.CDLL(rasterio._base.__file__), ctypes.c_void_p
    strings = lambda all: (ctypes.c_char_p * (len(all) + 1))(*(str(one).encode() for one in all))
    gdal.GDALBuildVRTOptionsNew.restype = gdal.GDALBuildVRT.restype = pointer
    with rasterio.Env():
        settings = pointer(gdal.GDALBuildVRTOptionsNew(strings(options), None))
        gdal.GDALClose(pointer(gdal.GDALBuildVRT(str(path).encode(), len(files), None, strings(files), settings, None)))
    return path


def write_mosaic(path, bands, rows, columns, leave_out=(), **options):
    """GeoTIFFs cut at these rows and columns, under a VRT."""
    folder, rows, columns = Path(path).parent / "parts", [0, *rows, bands.shape[1]], [0, *columns, bands.shape[2]]
    folder.mkdir(exist_ok=True)
    windows = [(y, x, bottom, right) for y, bottom in zip(rows, rows[1:]) for x, right in zip(columns, columns[1:])]
    files = [
        write(folder / f"{y} {x}.tif", bands[:, y:bottom, x:right], transform=TRANSFORM @ Affine.translation(x, y), **options)
        for i, (y, x, bottom, right) in enumerate(windows)
        if i not in leave_out
    ]
    return build_vrt(path, files)


def as_xarray(bands, name="logits"):
    """With coordinates, CRS and transform as rioxarray attaches them."""
    import rioxarray  # noqa: F401
    import xarray

    y, x = (np.arange(side) + 0.5 for side in bands.shape[1:])
    coordinates = {"y": TRANSFORM.f + TRANSFORM.e * y, "x": TRANSFORM.c + TRANSFORM.a * x}
    array = xarray.DataArray(bands, coordinates, ("class", "y", "x"), name)
    return array.rio.write_crs(UTM).rio.write_transform(TRANSFORM).to_dataset()


def run(*arguments, env=None):
    """A command that must succeed. Returns its last event."""
    return jobs.events_of(jobs.succeed(*arguments, "--json", env=env))[-1]


def assert_as_gdal_reads(path, folder, name=None, env=None):
    """Labels a raster, by another `name` if need be, and a plain twin of what GDAL reads. Returns the result's CRS and transform."""
    with rasterio.open(path) as raster:
        values, where = raster.read(masked=True), {"crs": raster.crs, "transform": raster.transform}
        # Where there is a mask, rasterio forgets the nodata value. We heed both, as gdalwarp does.
        values = np.ma.masked_where(values.data == raster.nodata, values).astype(np.float32)
        values = values * np.float32(raster.scales)[:, None, None] + np.float32(raster.offsets)[:, None, None]
        if raster.colorinterp[-1].name == "alpha":
            values = np.ma.masked_where(np.broadcast_to(values[-1] == 0, values.shape), values)[:-1]
    expected = jobs.label(write(folder / "twin.tif", values.filled(np.nan), **where), *LOGITS)
    done = run("label", name or path, *LOGITS, "-o", folder / "out.tif", env=env)
    with rasterio.open(folder / "out.tif") as out:
        assert (out.read(1) == expected.labels).all() and done["score"] == expected.done["score"]
        assert out.crs == where["crs"] and out.transform.almost_equals(where["transform"], 1e-9)
        return out.crs, out.transform


def refusal(*arguments, env=None, code=2):
    """A command that must fail in an orderly way. Returns the reason."""
    process = jobs.run(*arguments, env=env)
    check.require(process.returncode == code and "panicked" not in process.stderr, f"exit {process.returncode}: {process.stderr}")
    return process.stderr
