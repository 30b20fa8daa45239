"""A small chip of a network's output whose map is known, and ways to see what becomes of it. For tests/."""

import ctypes
import json
import re
import shlex
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import rasterio
import rioxarray  # noqa: F401
import xarray
import zarr
from rasterio.transform import Affine

import jobs
import rasters

UTM, TRANSFORM = "EPSG:32633", Affine(10, 0, 500_000, 0, -10, 4_000_000)
NAMES = ["water", "trees", "grass", "crops", "built"]
TRUTH = np.kron(np.random.default_rng(0).integers(0, 5, (5, 7)), np.ones((8, 8), int))
LOGITS = np.float32(4 * (np.arange(5)[:, None, None] == TRUTH) + np.random.default_rng(1).uniform(-1, 1, (5, 40, 56)))
PROBABILITIES = rasters.softmax(LOGITS)
HOLES = np.broadcast_to(np.arange(40)[:, None] < 8, TRUTH.shape)
WITH_HOLES = np.where(HOLES, 255, TRUTH)
X, Y = 500_005.0 + 10 * np.arange(56), 3_999_995.0 - 10 * np.arange(40)


class Map(NamedTuple):
    labels: np.ndarray
    crs: Any
    transform: Affine

    def shows(self, wanted: np.ndarray) -> bool:
        return np.array_equal(self.labels, wanted)


def write(path: Path, values: np.ndarray, names: Any = None, scales: Any = None, **options: Any) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    rasters.write(path, values, **{"crs": UTM, "transform": TRANSFORM} | options)
    if names or scales:
        with rasterio.open(path, "r+") as file:
            file.descriptions, file.scales = names or file.descriptions, scales or file.scales
    return path


def bare_zarr(path: Path, values: np.ndarray = LOGITS, **options: Any) -> Path:
    zarr.create_array(path, shape=values.shape, dtype=values.dtype, **options)[:] = values
    return path


def array(values: np.ndarray = LOGITS, **attributes: Any) -> xarray.DataArray:
    return xarray.DataArray(values, {"y": Y, "x": X}, ("band", "y", "x"), "scores", attributes)


def store(path: Path, data: Any, **options: Any) -> Path:
    data.to_zarr(path, **options)
    return path


FORMATS = ["tif", "vrt", "list", "zarr 2", "zarr 3"]


def in_format(form: str, folder: Path, values: np.ndarray, names: Any = None) -> Path:
    if form.startswith("zarr"):
        data = array(values).assign_coords({"band": names} if names else {})
        return store(folder / "a.zarr", data, zarr_format=int(form[-1]))
    if form == "tif":
        return write(folder / "a.tif", values, names)
    halves = [
        write(folder / f"{left}.tif", values[..., left : left + 28], names, transform=moved(0, left))
        for left in (0, 28)
    ]
    (folder / "files.txt").write_text("0.tif\n28.tif\n")
    return rasters.build_vrt(folder / "a.vrt", halves) if form == "vrt" else folder / "files.txt"


def moved(top: float, left: float) -> Affine:
    return TRANSFORM @ Affine.translation(left, top)


def legend(folder: Path, classes: list[Any], encoding: str = "utf-8") -> tuple[str, Path]:
    """The flag for a legend of these names or entries."""
    entries = [{"name": it} if isinstance(it, str) else it for it in classes]
    (folder / "legend.json").write_text(json.dumps({"classes": entries}, ensure_ascii=False), encoding)
    return "--legend", folder / "legend.json"


def label(folder: Path, model: Any, *flags: Any, scores: str = "logits") -> Map:
    """The map without smoothing."""
    out = folder / f"map{len(list(folder.glob('map*.tif')))}.tif"
    jobs.succeed("label", model, "--scores", scores, "--smoothing", 0, "--threads", 2, "-o", out, *flags)
    with rasterio.open(out) as file:
        return Map(file.read(1), file.crs, file.transform)


def refusal(folder: Path, model: Any, *flags: Any, scores: str = "logits") -> str:
    why = rasters.refusal("label", model, "--scores", scores, "--threads", 2, "-o", folder / "refused.tif", *flags)
    assert not (folder / "refused.tif").exists()
    return why


def follow(advice: str, out: Path) -> Path:
    """Runs the `gdalwarp` or `gdal_translate` in a message, with the GDAL that rasterio has loaded."""
    found = re.search(r"(gdalwarp|gdal_translate) (.*) OUT\.tif", advice)
    assert found, advice
    *options, source = shlex.split(found[2])
    gdal, pointer = ctypes.CDLL(rasterio._base.__file__), ctypes.c_void_p
    name = "GDALWarp" if found[1] == "gdalwarp" else "GDALTranslate"
    run, parse = getattr(gdal, name), getattr(gdal, name.replace("Warp", "WarpApp") + "OptionsNew")
    run.restype = parse.restype = gdal.GDALOpen.restype = pointer
    with rasterio.Env():
        settings = pointer(parse((ctypes.c_char_p * (len(options) + 1))(*map(str.encode, options)), None))
        opened = pointer(gdal.GDALOpen(source.encode(), 0))
        sources = (None, 1, ctypes.byref(opened)) if name == "GDALWarp" else (opened,)
        gdal.GDALClose(pointer(run(str(out).encode(), *sources, settings, None)))
        gdal.GDALClose(opened)
    return out
