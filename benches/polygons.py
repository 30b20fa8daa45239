"""The time and the memory of `polygons`, `areas`, `diff` and `sample`, beside GDAL's tools. It needs SEAMLINE_TEST_DATA.

A map is the output of Dubai's network on one scene, mirrored again and again. Its scores are first blurred over so many
pixels, which stands in for smoothing: 3 is about what `label` leaves, and 0 is the network's own speckle. Subclasses
split the five classes along a smooth random field.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import rasterio
from scipy import ndimage

from learning_places import scene

# isort: split
import rasters

BLOCK = 512
TILED = {"tiled": True, "blockxsize": BLOCK, "blockysize": BLOCK, "compress": "deflate", "zlevel": 1}
LAYOUTS: dict[str, dict[str, Any]] = {
    "tiles": TILED,
    "strips": {"compress": "lzw"},
    "uint16": TILED | {"dtype": "uint16", "nodata": 0xFFFF},
    "degrees": TILED | {"crs": "EPSG:4326", "transform": rasterio.Affine(1e-4, 0, 10, 0, -1e-4, 55)},
}
OURS = f"{sys.executable} -m seamline"
COMMANDS = {
    "parquet": f"{OURS} polygons map.tif -o out/map.parquet --threads {{}}",
    "gpkg": f"{OURS} polygons map.tif -o out/map.gpkg --threads {{}}",
    "areas": f"{OURS} areas map.tif --threads {{}}",
    "diff": f"{OURS} diff map.tif later.tif -o out/changes.parquet --threads {{}}",
    "sample": f"{OURS} sample map.tif -o out/points.gpkg --threads {{}}",
    "gdal_polygonize": "gdal_polygonize.py -q map.tif out/map.gpkg",
    "gdalinfo": "gdalinfo -hist map.tif --config GDAL_PAM_ENABLED NO",
}

# A child's peak includes that of the process which forked it, so a small one stands between.
MEASURE = """import resource, subprocess, sys, time
start = time.monotonic()
subprocess.run(sys.argv[1:], check=True, stdout=subprocess.DEVNULL)
used = resource.getrusage(resource.RUSAGE_CHILDREN)
print(f"{time.monotonic() - start:7.2f} s {used.ru_utime + used.ru_stime:7.2f} CPU s {used.ru_maxrss >> 10:5} MiB")"""


def write_map(path: Path, side: int, blur: float, subclasses: int, layout: str) -> None:
    codes = ndimage.gaussian_filter(scene("4", "2")[0], (blur, blur, 0)).argmax(-1)
    field = ndimage.gaussian_filter(np.random.default_rng(0).normal(size=codes.shape), 60)
    shares = np.linspace(0, 1, subclasses + 1)[1:-1]
    codes = np.uint8(codes * subclasses + np.searchsorted(np.quantile(field, shares), field))
    rows, columns = (np.pad(np.arange(length), (0, side), "symmetric")[:side] for length in codes.shape)
    wide = codes[:, columns]
    profile = {"crs": rasters.UTM, "transform": rasters.TRANSFORM, "dtype": "uint8"} | LAYOUTS[layout]
    with rasterio.open(path, "w", "GTiff", side, side, 1, bigtiff="yes", num_threads=4, **profile) as file:
        for top in range(0, side, BLOCK):
            strip = wide[rows[top : top + BLOCK]]
            file.write(strip, 1, window=((top, top + len(strip)), (0, side)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("commands", nargs="+", choices=COMMANDS)
    parser.add_argument("--megapixels", nargs="+", type=float, default=[16, 160])
    parser.add_argument("--threads", nargs="+", type=int, default=[1, 8])
    parser.add_argument("--blur", type=float, default=3)
    parser.add_argument("--subclasses", type=int, default=1, help="of each class, up to 36")
    parser.add_argument("--layout", choices=LAYOUTS, default="tiles")
    options = parser.parse_args()
    for megapixels in options.megapixels:
        with tempfile.TemporaryDirectory() as name:
            folder, side = Path(name), int(1000 * megapixels**0.5)
            write_map(folder / "map.tif", side, options.blur, options.subclasses, options.layout)
            if "diff" in options.commands:
                write_map(folder / "later.tif", side, options.blur + 1, options.subclasses, options.layout)
            for command in options.commands:
                for threads in options.threads if "{}" in COMMANDS[command] else [1]:
                    (folder / "out").mkdir()
                    words = [sys.executable, "-c", MEASURE, *COMMANDS[command].format(threads).split()]
                    used = subprocess.check_output(words, cwd=folder, text=True).rstrip()
                    size = sum(file.stat().st_size for file in folder.glob("out/**/*")) / 1e6
                    print(
                        f"{megapixels:6} megapixels  {command:15} {threads:2} threads {used} {size:7.1f} MB", flush=True
                    )
                    shutil.rmtree(folder / "out")


if __name__ == "__main__":
    main()
