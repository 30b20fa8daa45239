"""Labels rasters in many dialects, and compares each map with that of what GDAL or xarray reads there.

    python tools/dialect_sweep.py [WORD]     only the dialects whose names contain WORD

It prints those that are refused or misread, and fails if any is misread. We differ from GDAL on purpose in two things: a gap
between files is a hole, and so is a file's own hole, even if a VRT overrules its nodata value or its mask.
"""
import collections
import ctypes
import itertools
import sys
import tempfile
import warnings
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import rasterio
import xarray
from rasterio.enums import MaskFlags
from rasterio.transform import Affine
from rio_cogeo import cog_profiles, cog_translate

import jobs
import rasters
from rasters import LOGITS, TRANSFORM, build_vrt, write

warnings.simplefilter("ignore")
HEIGHT, WIDTH = 40, 56
DIALECTS = {}
OVERRULING = ("nodata", "-mask", "-addalpha", "-b ", "float -9999", "-9999 float", "rgb zero")

# Each kind of file: its type, its bands, and how it marks the pixels that have no data.
KINDS = {
    "float": ("float32", 5, None), "nan": ("float32", 5, np.nan), "-9999": ("float32", 5, -9999), "int16": ("int16", 5, -32768),
    "zero": ("uint8", 3, 0), "255": ("uint8", 3, 255), "rgb": ("uint8", 3, None), "mask": ("uint8", 3, "mask"),
    "floatmask": ("float32", 5, "mask"), "rgba": ("uint8", 3, "alpha"), "rgba16": ("uint16", 3, "alpha"),
}  # fmt: skip


def holes_of(seed):
    return rasters.speckled(seed + 50, HEIGHT, WIDTH, 4, parcel=7)[0] == 0


def transform_of(seed):
    return TRANSFORM @ Affine.translation(17 * seed, 5 * seed)


def scene(folder, kind, seed=0):
    dtype, bands, hole = KINDS[kind]
    scores = rasters.speckled(seed, HEIGHT, WIDTH, bands, parcel=9)[1]
    values = (scores if dtype == "float32" else scores * 4 + 100).astype(dtype)
    holes, options = holes_of(seed), {"transform": transform_of(seed)}
    if hole == "mask":
        options["mask"] = ~holes
    elif hole == "alpha":
        values = np.concatenate([values * ~holes, np.iinfo(dtype).max * ~holes[None]]).astype(dtype)
        options |= {"photometric": "RGB", "alpha": "YES"}
    elif hole is not None:
        values[:, holes] = options["nodata"] = hole
    return write(folder / f"{kind}{seed}.tif", values, **options)


def translate(source, name, *options):
    """gdal_translate, from the GDAL that rasterio has loaded."""
    gdal, pointer, path = ctypes.CDLL(rasterio._base.__file__), ctypes.c_void_p, source.with_name(name)
    gdal.GDALTranslateOptionsNew.restype = gdal.GDALTranslate.restype = gdal.GDALOpen.restype = pointer
    with rasterio.Env():
        settings = pointer(gdal.GDALTranslateOptionsNew((ctypes.c_char_p * (len(options) + 1))(*map(str.encode, options)), None))
        opened = pointer(gdal.GDALOpen(bytes(source), 0))
        gdal.GDALClose(pointer(gdal.GDALTranslate(bytes(path), opened, settings, None)))
        gdal.GDALClose(opened)
    return path


def mosaic(folder, kinds, options="", first=0):
    files = [scene(folder, kind, seed) for seed, kind in enumerate(kinds.split(), first)]
    return build_vrt(folder / f"from{first}.vrt", files, *options.split())


def nested(folder, lower, upper, inner, outer):
    return build_vrt(folder / "outer.vrt", [mosaic(folder, lower, inner), mosaic(folder, upper, inner, 2)], *outer.split())


def translated(folder, kinds, name, options):
    return translate(mosaic(folder, kinds) if " " in kinds else scene(folder, kinds), name, *options.split())


def cog(folder, kind, profile, add_mask):
    cog_translate(scene(folder, kind), folder / "a.tif", cog_profiles.get(profile), add_mask=add_mask, quiet=True)
    return folder / "a.tif"


CHANGES = {
    "plain": lambda data: data,
    "south-up": lambda data: data.isel(y=slice(None, None, -1)),
    "east-first": lambda data: data.isel(x=slice(None, None, -1)),
    "strided": lambda data: data.isel(x=slice(1, None, 2), y=slice(3, None, 3)),
    "classes-last": lambda data: data.transpose("y", "x", "band"),
    "x-first": lambda data: data.transpose("band", "x", "y"),
    "one-time": lambda data: data.expand_dims(time=[np.datetime64("2027-01-01")]),
    "chunked": lambda data: data.chunk(band=2, y=13, x=17),
    "coarsened": lambda data: data.coarsen(x=2, y=2).mean(),
}
ENCODINGS = {
    "float": {},
    "packed": {"dtype": "int16", "scale_factor": 0.25, "add_offset": 1.0, "_FillValue": -32768},
    "-9999": {"_FillValue": -9999.0},
    "double": {"dtype": "float64"},
}


def from_xarray(folder, change, encoding, version):
    data = CHANGES[change](xarray.open_dataset(scene(folder, "nan"), engine="rasterio"))
    data.band_data.encoding = {"grid_mapping": "spatial_ref"} | ENCODINGS[encoding]
    data.to_zarr(folder / "a.zarr", zarr_format=version)
    seen = xarray.open_zarr(folder / "a.zarr", chunks=None).band_data.squeeze().transpose("band", "y", "x")
    x, y = seen.x.values, seen.y.values
    transform = Affine.translation(x[0], y[0]) @ Affine.scale(np.diff(x).mean(), np.diff(y).mean()) @ Affine.translation(-0.5, -0.5)
    return folder / "a.zarr", write(folder / "seen.tif", np.float32(seen.values), transform=transform)


def add(make, *choices):
    for arguments in itertools.product(*choices):
        DIALECTS[f"{make.__name__}{arguments}"] = make, arguments


PAIRS = [f"{kind} {kind}" for kind in KINDS]
add(mosaic, PAIRS, ["", "-addalpha", "-hidenodata", "-b 3 -b 1", "-srcnodata 0", "-vrtnodata 7", "-srcnodata None", "-vrtnodata None"])
add(mosaic, ["nan -9999", "-9999 float", "float -9999", "zero 255", "rgb zero", "mask zero", "zero mask", "rgb mask", "floatmask -9999"], [""])
for pair in PAIRS:
    add(nested, [pair], [pair], ["", "-addalpha", "-vrtnodata 7", "-hidenodata"], ["", "-vrtnodata 9", "-srcnodata 250"])
add(nested, ["nan nan", "-9999 float", "floatmask floatmask"], ["-9999 -9999", "float float"], [""], [""])
add(translated, [*KINDS, *PAIRS], ["a.vrt"], ["", "-srcwin -3 4 50 50", "-b 2 -b 1", "-a_nodata none", "-a_nodata 250", "-ot Float32", "-mask none", "-b 1 -b 2 -b 3 -mask mask"])
add(translated, KINDS, ["a.tif"], ["", "-of COG", "-co INTERLEAVE=BAND -co COMPRESS=LZW -co TILED=YES -co SPARSE_OK=YES", "-co PROFILE=BASELINE", "-a_scale 0.5 -a_offset 2 -mo AREA_OR_POINT=Point"])
add(translated, ["float", "-9999", "int16", "zero"], ["a.zarr"], ["-of Zarr", "-of Zarr -co COMPRESS=ZLIB"])
add(cog, ["-9999", "zero", "mask", "rgba"], ["deflate", "zstd", "lerc"], [False, True])
add(from_xarray, CHANGES, ["float"], [2, 3])
add(from_xarray, ["plain"], ENCODINGS, [2, 3])


def twin_of(path):
    """What GDAL reads, with NaN wherever docs/rasters.md says that there is no data."""
    with rasterio.open(path) as raster:
        stored = np.float32([raster.read(band) for band in raster.indexes])
        values = stored * np.float32(raster.scales)[:, None, None] + np.float32(raster.offsets)[:, None, None]
        is_byte, flags = set(raster.dtypes) == {"uint8"}, raster.mask_flag_enums[0]
        holes = (raster.read_masks(1) == 0) & (MaskFlags.per_dataset in flags and MaskFlags.alpha not in flags)
        # The fourth of four bytes is a class, unless a VRT has added it.
        is_a_class = is_byte and raster.count == 4 and any(path.parent.glob("rgba?.tif"))
        if raster.colorinterp[-1].name == "alpha" and not is_a_class:
            holes |= stored[-1] == 0
            stored, values = stored[:-1], values[:-1]
        is_nodata = stored == raster.nodata
        holes |= is_nodata.all(0) if is_byte or raster.nodata == 0 else is_nodata.any(0)
        # GDAL 3.10 does not find the CRS that it has given to a Zarr of many bands.
        crs = raster.crs or (rasters.UTM if path.suffix == ".zarr" else None)
        return write(path.with_name("twin.tif"), np.where(holes, np.nan, values), crs=crs, transform=raster.transform)


def gaps_and_holes(folder, raster):
    """The pixels of a raster that none of the folder's scenes covers, and those at which one has a hole."""
    gaps, holes = np.ones(raster.shape, bool), np.zeros(raster.shape, bool)
    for seed in {int(path.stem[-1]) for kind in KINDS for path in folder.glob(f"{kind}?.tif")}:
        left, top = map(round, ~raster.transform @ transform_of(seed) @ (0, 0))
        rows, columns = np.indices(raster.shape) - np.reshape([top, left], (2, 1, 1))
        inside = (0 <= rows) & (rows < HEIGHT) & (0 <= columns) & (columns < WIDTH)
        gaps &= ~inside
        holes |= inside & holes_of(seed)[rows % HEIGHT, columns % WIDTH]
    return gaps, holes


def verdict(name):
    make, arguments = DIALECTS[name]
    with tempfile.TemporaryDirectory() as folder:
        folder = Path(folder)
        made = make(folder, *arguments)
        path, twin = made if isinstance(made, tuple) else (made, twin_of(made))
        label = lambda model, out: jobs.run("label", model, *LOGITS[:2], "--smoothing", 0, "--threads", 1, "-o", folder / out)
        process = label(path, "map.tif")
        if process.returncode:
            return "refused" if process.returncode == 2 else "misread", process.stderr.strip().replace(str(folder), "")
        jobs.output_of(label(twin, "expected.tif"))
        with rasterio.open(folder / "map.tif") as ours, rasterio.open(folder / "expected.tif") as expected:
            if (ours.shape, ours.crs) != (expected.shape, expected.crs) or not ours.transform.almost_equals(expected.transform, 1e-6):
                return "misread", "it lies elsewhere"
            labels, (gaps, holes) = ours.read(1), gaps_and_holes(folder, ours)
            differs = (labels != expected.read(1)) & ~(gaps & (labels == 255))
        wrong = differs & ~(holes & any(word in name for word in OVERRULING))
        return ("misread", f"{wrong.sum()} pixels") if wrong.any() else ("keeps its files' holes" if differs.any() else "right", "")


if __name__ == "__main__":
    names = [name for name in DIALECTS if all(word in name for word in sys.argv[1:])]
    counts = collections.Counter()
    with ProcessPoolExecutor(3) as pool:
        for name, (kind, details) in zip(names, pool.map(verdict, names)):
            counts[kind] += 1
            if details:
                print(kind, name, details, flush=True)
    print(dict(counts))
    sys.exit(counts["misread"] > 0)
