"""The wall time of each feature through the command, Python and a local cluster. It needs SEAMLINE_TEST_DATA.

The input is the network's output on a scene of Dubai, which the seed draws, mirrored again and again. A usual job has
8 megapixels. The command's time includes the start of Python, and the call's does not. Every way has the same number of
threads, and must write the same maps. A dash means that the feature has no such way.
"""

import argparse
import hashlib
import json
import random
import shlex
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

import bench  # puts tools/ on the path

# isort: split
import numpy as np
import pyogrio.raw
import rasterio
import rasterio.warp
import shapely

import check
import rasters
from learning_places import NETWORK, PLACES, scene

NODES, THREADS, ITEM_SIDE, SHEETS_A_SIDE = 3, 6, 512, 4
WAYS = ("command", "python", "cluster")
TILED = {"tiled": True, "compress": "zstd", "zstd_level": 1}
TIMED_CALL = """import sys, time, seamline
began = time.perf_counter()
getattr(seamline, sys.argv[1])(*eval(sys.argv[2]), **eval(sys.argv[3]))
print(time.perf_counter() - began)"""

Options = dict[str, object]


class Feature(NamedTuple):
    command: str
    operands: list[object]
    options: Options
    ways: tuple[str, ...] = WAYS


READING: Options = {"scores": "probabilities", "guide": "../image.tif"}
NIGHT: Options = READING | {"mosaic": "../2.tif", "legend": "../legend.json", "held_out": "../held-out.gpkg"}
LOCAL, NOT_PYTHON = ("command", "python"), ("command", "cluster")
# Later features read the maps of earlier ones.
FEATURES = {
    "label": Feature("label", ["../1.tif"], READING | {"output": "map.tif"}),
    "dry run": Feature("label", ["../1.tif"], READING | {"dry_run": True}, NOT_PYTHON),
    "update": Feature("label", ["../1.tif"], READING | {"output": "map.tif", "pins": "../pin.gpkg", "update": True}),
    "series": Feature("label", [["../1.tif", "../2.tif", "../3.tif"]], READING | {"output": "date-{date}.tif"}),
    "crs": Feature("label", ["../1.tif"], READING | {"output": "crs.tif", "crs": "EPSG:3035", "resolution": 0.5}),
    "stac": Feature(
        "label", ["../items.json"], READING | {"output": "stac.tif", "asset": "scores", "like": "../image.tif"}
    ),
    "polygons": Feature("polygons", ["map.tif"], {"output": "map.parquet"}),
    "areas": Feature("areas", ["map.tif"], {}, LOCAL),
    "zones": Feature("areas", ["map.tif"], {"zones": "../sheets.gpkg", "zone_field": "name"}, LOCAL),
    "diff": Feature("diff", ["date-1.tif", "date-3.tif"], {"output": "changes.parquet"}, LOCAL),
    "sheets": Feature("sheets", ["map.tif", "../sheets.gpkg"], {"output": "sheet-{name}.tif"}, LOCAL),
    "predict": Feature("predict", [f"{NETWORK.resolve()}/unet.onnx", "../image.tif"], {"output": "p.zarr"}, LOCAL),
    "first night": Feature("nightly", ["nights"], NIGHT | {"train": "../drawn.gpkg"}, NOT_PYTHON),
    "second night": Feature("nightly", ["nights"], NIGHT | {"train": "../more.gpkg"}, NOT_PYTHON),
}


def write_shapes(path: Path, shapes: object, field: str, values: np.ndarray) -> None:
    pyogrio.raw.write(path, shapely.to_wkb(shapes), [values], [field], geometry_type="Polygon", crs="EPSG:32633")


def write_catalogue(folder: Path, scores: np.ndarray) -> None:
    """STAC items with every second pixel of the scores."""
    coarse, items = scores[:, ::2, ::2], []
    for top in range(0, coarse.shape[1], ITEM_SIDE):
        for left in range(0, coarse.shape[2], ITEM_SIDE):
            name, part = f"item-{top}-{left}.tif", coarse[:, top : top + ITEM_SIDE, left : left + ITEM_SIDE]
            place = rasters.TRANSFORM @ rasterio.Affine.scale(2) @ rasterio.Affine.translation(left, top)
            with rasterio.open(rasters.write(folder / name, part, transform=place, **TILED)) as file:
                box = rasterio.warp.transform_bounds(file.crs, "EPSG:4326", *file.bounds)
            item = {"type": "Feature", "stac_version": "1.0.0", "id": name, "bbox": box, "links": []}
            item |= {"geometry": shapely.box(*box).__geo_interface__, "assets": {"scores": {"href": name}}}
            items.append(item | {"properties": {"datetime": "2024-06-01T00:00:00Z"}})
    (folder / "items.json").write_text(json.dumps({"type": "FeatureCollection", "features": items}))


def lay_out(folder: Path, side: int, seed: int) -> None:
    dice = random.Random(seed)
    place, part = dice.choice(PLACES), dice.choice("14569")

    def mirrored(array: np.ndarray) -> np.ndarray:
        return np.pad(array[:, :side, :side], [(0, 0), *((0, max(side - n, 0)) for n in array.shape[1:])], "symmetric")

    for date, brightness in ((3, 0.8), (2, 0.9), (1, 1)):
        logits, truth, image = scene(place, part, brightness)
        scores = mirrored(np.uint8(255 * rasters.softmax(logits.transpose(2, 0, 1)) + 0.5))
        rasters.write(folder / f"{date}.tif", scores, **TILED)
    rasters.write(folder / "image.tif", mirrored(image.transpose(2, 0, 1)), **TILED)
    write_catalogue(folder, scores)

    rows, columns = np.random.default_rng(seed).integers(side, size=(2, 200 + side**2 // 40_000))
    classes = mirrored(truth[None])[0, rows, columns]
    discs = shapely.buffer(shapely.points(*(rasters.TRANSFORM @ (columns, rows))), 8 * rasters.TRANSFORM.a)
    discs, classes = discs[classes != 255], classes[classes != 255]
    half = len(discs) // 2
    shares = {"pin": slice(1), "drawn": slice(half * 99 // 100), "more": slice(half), "held-out": slice(half, None)}
    for name, share in shares.items():
        write_shapes(folder / f"{name}.gpkg", discs[share], "class", classes[share])
    rows, columns = np.divmod(np.arange(SHEETS_A_SIDE**2), SHEETS_A_SIDE)
    step = side / SHEETS_A_SIDE
    corners = [rasters.TRANSFORM @ (step * (columns + far), step * (rows + far)) for far in (0, 1)]
    write_shapes(folder / "sheets.gpkg", shapely.box(*corners[0], *corners[1]), "name", np.arange(len(rows)))
    (folder / "legend.json").write_text(json.dumps({"classes": [{"name": f"c{code}"} for code in range(5)]}))


def python(folder: Path, *words: object) -> str:
    process = subprocess.run([sys.executable, *map(str, words)], cwd=folder, capture_output=True, text=True)
    check.require(process.returncode == 0, f"{shlex.join(process.args)}: {process.stderr}")
    return process.stdout


def seconds_of(feature: Feature, way: str, folder: Path) -> float:
    options = dict(feature.options)
    if way == "cluster":
        options["cluster"] = "../nodes"
    elif feature.command == "nightly":
        options |= dict.fromkeys(["learn_flags", "label_flags"], f"--threads {THREADS}")
    else:
        options["threads"] = THREADS
    if way == "python":
        return float(python(folder, "-c", TIMED_CALL, feature.command, feature.operands, options))
    flags = [f"--{key.replace('_', '-')}" + ("" if value is True else f"={value}") for key, value in options.items()]
    began = time.perf_counter()
    python(folder, "-m", "seamline", feature.command, *np.ravel(feature.operands), *flags)
    return time.perf_counter() - began


def digests(folder: Path) -> dict[str, str]:
    """Of the maps that every way writes."""
    found = {}
    for name in ("map", "date-1", "date-2", "date-3", "crs", "stac"):
        with rasterio.open(folder / f"{name}.tif") as file:
            found[name] = hashlib.sha256(file.read()).hexdigest()
    return found


def time_features(folder: Path, title: str, given: argparse.Namespace) -> None:
    for way in WAYS:
        (folder / way).mkdir()
    sizes = [f"--nodes={NODES}", f"--threads={THREADS // NODES}", "--memory=4GiB"]
    roots = [] if given.upload else [f"--allow-read={folder}"]
    python(folder, "-m", "seamline", "cluster", "up", "nodes", *sizes, *roots)
    try:
        bench.header(title, *WAYS)
        for name, feature in FEATURES.items():
            if feature.command == "nightly" and given.no_nights:
                continue
            times = (f"{seconds_of(feature, way, folder / way):.2f}" if way in feature.ways else "-" for way in WAYS)
            bench.row(name, *times)
    finally:
        python(folder, "-m", "seamline", "cluster", "down", "nodes")
    first, *others = (digests(folder / way) for way in WAYS)
    check.require(all(other == first for other in others), "the ways have written different maps")


def main() -> None:
    cli = bench.parser(__doc__, runs=1)
    cli.add_argument("--megapixels", nargs="+", type=float, default=[0.8, 80])
    cli.add_argument("--upload", action="store_true", help="the nodes may not read the input, so it is sent to them")
    cli.add_argument("--no-nights", action="store_true", help="leave out the nightly runs, which take longest")
    given = cli.parse_args()
    for seed in bench.seeds(given):
        for megapixels in given.megapixels:
            with bench.scratch() as folder:
                lay_out(Path(folder), int(1000 * megapixels**0.5), seed)
                time_features(Path(folder), f"{megapixels:g} megapixels", given)


if __name__ == "__main__":
    main()
