"""The processor time and the memory of each command from scores to hectares, at two sizes. It needs SEAMLINE_TEST_DATA.

The mosaic is one scene of Dubai, mirrored again and again. The county is a disc, and each copy has 20 small polygons.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pyogrio.raw
import shapely

from learning_places import scene

# isort: split
import rasters

LABEL = "label p.tif --scores probabilities --guide image.tif --threads 4 --memory 1GiB --json"
COMMANDS = {
    "label": f"{LABEL} -o plain.tif",
    "--aoi": f"{LABEL} --aoi county.gpkg -o aoi.tif",
    "--pins": f"{LABEL} --pins drawn.gpkg --trust-input -o pins.tif",
    "--min-area 100": f"{LABEL} --min-area 100 -o map.tif",
    "--min-area 20000": f"{LABEL} --min-area 20000 -o coarse.tif",
    "--previous": f"{LABEL} --previous coarse.tif -o later.tif",
    **{rule: f"{LABEL} --legend {rule}.json -o {rule}.tif" for rule in ("bias", "smoothing", "never_beside")},
    "polygons": "polygons map.tif -o map.gpkg",
    "areas": "areas map.tif",
    "sample": "sample map.tif -o points.gpkg",
    "evaluate": "evaluate map.tif drawn.gpkg --trust-input --threads 4",
    "learn": LABEL.replace("label", "learn") + " --annotations drawn.gpkg --trust-input -o weights.json",
}
RULES = {"bias": 0.5, "smoothing": 0.3, "never_beside": ["4"]}

# A child's peak includes that of the process which forked it, so a small one stands between.
MEASURE = """import resource, subprocess, sys
subprocess.run([sys.executable, "-m", "seamline", *sys.argv[1:]], check=True)
used = resource.getrusage(resource.RUSAGE_CHILDREN)
print(f"{used.ru_utime + used.ru_stime:7.1f} s {used.ru_maxrss >> 10:5} MiB")"""


def lay_out(folder: Path, side: int) -> None:
    logits, truth, image = scene("4", "2")
    layers = {"p": np.uint8(255 * rasters.softmax(logits.transpose(2, 0, 1)) + 0.5), "image": image.transpose(2, 0, 1)}
    padding = [(0, side - length) for length in truth.shape]
    for name, bands in layers.items():
        rasters.write(
            folder / f"{name}.tif",
            np.pad(bands, [(0, 0), *padding], "symmetric"),
            tiled=True,
            compress="zstd",
            zstd_level=1,
        )
    rows, columns = np.random.default_rng(0).integers(side, size=(2, 20 * side**2 // truth.size))
    classes, pitch = np.pad(truth, padding, "symmetric")[rows, columns], rasters.TRANSFORM.a
    drawn = shapely.buffer(shapely.points(*(rasters.TRANSFORM @ (columns, rows))), 8 * pitch)[classes != 255]
    county = shapely.Point(rasters.TRANSFORM @ (side / 2, side / 2)).buffer(side * pitch / 4, 5000)
    for name, shapes, codes in (("drawn", drawn, classes[classes != 255]), ("county", [county], np.ones(1))):
        pyogrio.raw.write(
            folder / f"{name}.gpkg",
            shapely.to_wkb(shapes),
            [codes],
            ["class"],
            geometry_type="Polygon",
            crs="EPSG:32633",
        )
    for rule, value in RULES.items():
        entries = [{"name": str(code)} | ({rule: value} if code == 2 else {}) for code in range(5)]
        (folder / f"{rule}.json").write_text(json.dumps({"classes": entries}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megapixels", nargs="+", type=float, default=[8.4, 84])
    parser.add_argument("--without", nargs="+", default=[], help="the commands to leave out")
    options = parser.parse_args()
    for megapixels in options.megapixels:
        with tempfile.TemporaryDirectory() as folder:
            lay_out(Path(folder), int(1000 * megapixels**0.5))
            for name in (name for name in COMMANDS if name not in options.without):
                words = [sys.executable, "-c", MEASURE, *COMMANDS[name].split()]
                *said, used = subprocess.check_output(words, cwd=folder, text=True).splitlines()
                done = json.loads(said[-1]) if "--json" in words else {}
                ending = [done[key] for key in ("status", "round", "gap") if key in done]
                print(f"{megapixels:5} megapixels  {name:17}{used}", *ending, flush=True)


if __name__ == "__main__":
    main()
