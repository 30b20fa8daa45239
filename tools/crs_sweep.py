#!/usr/bin/env python3
"""Sends EPSG codes through each kind of input and output, and compares each map's CRS with what GDAL makes of the input.

    tools/crs_sweep.py [--every N] [--input KIND] [--ending .tif] [--processes N]

It prints each map that lies elsewhere, and then how often each way was right, refused or wrong.
"""
import argparse
import collections
import functools
import json
import math
import multiprocessing
import re
import sys
import tempfile
import warnings
from pathlib import Path

import numpy as np
import pyproj
import rasterio
import rasterio.warp
import zarr
from rasterio.crs import CRS

import jobs
import rasters

SCORES = np.float32([[[0, 1]] * 2, [[1, 0]] * 2])
METRES_APART_MAX = 0.01


def geotiff(folder, crs):
    path = rasters.write(folder / "coded.tif", SCORES, crs=crs)
    return path, crs_of(path)


def geotiff_without_its_code(folder, crs):
    """It has another name, or GDAL would find the code again."""
    wkt = re.sub(r',AUTHORITY\["EPSG","\d+"\]\]$', "]", re.sub(r'^(\w+)\["[^"]*"', r'\1["ours"', crs.to_wkt()))
    path = rasters.write(folder / "spelt.tif", SCORES, crs=CRS.from_wkt(wkt))
    return path, crs_of(path)


def vrt(folder, crs):
    path = rasters.build_vrt(folder / "a.vrt", [rasters.write(folder / "part.tif", SCORES, crs=crs)])
    return path, crs_of(path)


def zarr_with_a_code(folder, crs):
    """As `predict` writes it."""
    attributes = {"proj:code": crs.to_string(), "spatial:transform": list(rasters.TRANSFORM)[:6]}
    zarr.create_array(folder / "a.zarr", data=SCORES, attributes=attributes)
    # rasterio gives the CRS of any file by way of this text.
    return folder / "a.zarr", CRS.from_wkt(crs.to_wkt())


INPUTS = (geotiff, geotiff_without_its_code, vrt, zarr_with_a_code)
ENDINGS = (".tif", ".vrt", ".zarr")


def crs_of(path):
    with rasterio.open(f'ZARR:"{path}":/labels' if path.suffix == ".zarr" else path) as raster:
        return raster.crs


def is_same_place(found, expected, code):
    """Whether the middle of the code's area has the same coordinates in both, whatever they are called."""
    if not found or found == expected:
        return found == expected
    west, south, east, north = pyproj.CRS.from_epsg(code).area_of_use.bounds
    middle = [(west + east + 360 * (east < west)) / 2], [(south + north) / 2]
    try:
        ours, theirs = (np.ravel(rasterio.warp.transform("EPSG:4326", crs, *middle)) for crs in (found, expected))
    except Exception:
        return False
    return math.dist(ours, theirs) * (111_000 if expected.is_geographic else 1) <= METRES_APART_MAX


def outcomes(code, inputs=INPUTS, endings=ENDINGS):
    """For each kind of input and of output: "right", "refused" or "wrong"."""
    found = {}
    with tempfile.TemporaryDirectory() as name, rasterio.Env(), warnings.catch_warnings(action="ignore"):
        for make in inputs:
            try:
                model, expected = make(Path(name), CRS.from_epsg(code))
            except rasterio.errors.CRSError:
                continue
            for ending in endings:
                out = Path(name, make.__name__ + ending)
                process = jobs.run("label", model, *rasters.LOGITS, "--threads", 1, "-o", out)
                is_right = process.returncode == 0 and is_same_place(crs_of(out), expected, code)
                found[f"{make.__name__} to {ending}"] = "refused" if process.returncode == 2 else "right" if is_right else "wrong"
    return code, found


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--every", type=int, default=1, metavar="N", help="take only every Nth code")
    parser.add_argument("--processes", type=int, default=4, metavar="N")
    parser.add_argument("--input", choices=[make.__name__ for make in INPUTS], help="take only this kind of input")
    parser.add_argument("--ending", choices=ENDINGS, help="write only this format")
    arguments = parser.parse_args()
    kinds = ("PROJECTED_CRS", "GEOGRAPHIC_2D_CRS", "GEOGRAPHIC_3D_CRS", "COMPOUND_CRS")
    codes = sorted({int(code) for kind in kinds for code in pyproj.get_codes("EPSG", kind)})[:: arguments.every]
    inputs = [make for make in INPUTS if arguments.input in (None, make.__name__)]
    endings = [ending for ending in ENDINGS if arguments.ending in (None, ending)]
    counts = collections.defaultdict(collections.Counter)
    with multiprocessing.get_context("spawn").Pool(arguments.processes) as pool:
        for code, found in pool.imap_unordered(functools.partial(outcomes, inputs=inputs, endings=endings), codes):
            for way, outcome in found.items():
                counts[way][outcome] += 1
                if outcome == "wrong":
                    print(f"EPSG:{code}, {way}", flush=True)
    print(json.dumps(counts, indent=1))
    return any(count["wrong"] for count in counts.values())


if __name__ == "__main__":
    sys.exit(main())
