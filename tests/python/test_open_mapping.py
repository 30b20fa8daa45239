"""Open bugs, which docs/known-issues.md or the README lists: a mapping team's ordinary work."""

import functools
import http.server
import json
import os
import shlex
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest
import rasterio
import rasterio.features
import rasterio.warp
import shapely

pytestmark = pytest.mark.usefixtures("in_a_new_folder")
UTM = "EPSG:32633"
CORNER = rasterio.Affine(10, 0, 500_000, 0, -10, 5_000_000)
PROBABILITIES = "--scores", "probabilities"


def run(*words):
    return subprocess.run(
        [sys.executable, "-m", "seamline", *map(str, words)], capture_output=True, text=True, timeout=240
    )


def succeed(*words):
    done = run(*words)
    assert done.returncode == 0, done.stderr
    return done.stdout


def fields(height, width, side=8, seed=0):
    """Squares of random classes."""
    return np.random.default_rng(seed).integers(0, 3, (height // side, width // side)).repeat(side, 0).repeat(side, 1)


def sure(classes):
    return np.where(np.arange(3)[:, None, None] == classes, 0.9, 0.05).astype(np.float32)


def at(column, row=0, corner=CORNER):
    return corner @ rasterio.Affine.translation(column, row)


def write(path, bands, transform=CORNER, crs=UTM, nodata=None, names=None):
    bands = bands[None] if bands.ndim == 2 else bands
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    count, height, width = bands.shape
    with rasterio.open(path, "w", "GTiff", width, height, count, crs, transform, bands.dtype, nodata) as file:
        file.write(bands)
        if names:
            file.descriptions = names


def item(href, like=None, **asset):
    with rasterio.open(like or href) as file:
        bounds = rasterio.warp.transform_bounds(file.crs, "EPSG:4326", *file.bounds)
    return {
        "type": "Feature",
        "stac_version": "1.1.0",
        "id": href,
        "bbox": bounds,
        "geometry": shapely.geometry.mapping(shapely.box(*bounds)),
        "properties": {"datetime": "2024-06-01T00:00:00Z"},
        "links": [],
        "assets": {"scores": {"href": href, "roles": ["data"], **asset}},
    }


def write_items(*items, path="items.json"):
    Path(path).write_text(json.dumps({"type": "FeatureCollection", "features": items}))


def gdal(*words):
    subprocess.run([*map(str, words)], check=True, capture_output=True)


def label_an_index_at(path):
    write("tiles/a.tif", sure(fields(40, 56)))
    gdal("gdaltindex", "-f", "GPKG", path, "tiles/a.tif")
    succeed("label", path, *PROBABILITIES, "-o", "map.tif")


@pytest.mark.known_bug("US11", fails_with="there is no such raster")
def test_an_index_is_read_in_the_folder_in_which_gdaltindex_has_made_it():
    label_an_index_at("tiles/index.gpkg")


def follow_the_advice_for(name):
    stored = np.round(10_000 * sure(fields(40, 56))).astype(np.int16)
    stored[:, :16, :16] = -9999
    write("tiles/a.tif", stored)
    write_items(item("tiles/a.tif"))
    done = run("label", name, *PROBABILITIES, "-o", "map.tif")
    assert done.returncode == 2
    if "with: gdal" in done.stderr:
        for command in done.stderr.rpartition("with: ")[2].split("&&"):
            followed = subprocess.run(command, shell=True, capture_output=True, text=True)
            assert followed.returncode == 0, (shlex.split(command), followed.stderr)


@pytest.mark.known_bug("US12", fails_with="followed.returncode == 0")
@pytest.mark.parametrize("name", ["items.json", "tiles/*.tif"])
def test_the_gdal_command_in_a_refusal_works_for_a_catalogue_and_a_pattern(name):
    follow_the_advice_for(name)


def label_a_served_catalogue(href):
    write("data/a.tif", sure(fields(40, 56)))
    os.mkdir("stac")
    write_items(item(href, "data/a.tif"), path="stac/items.json")

    class Handler(http.server.SimpleHTTPRequestHandler):
        def do_GET(self):
            path, wanted = Path(self.translate_path(self.path)), self.headers.get("Range")
            if not (wanted and path.is_file()):
                return super().do_GET()
            content, (first, last) = path.read_bytes(), wanted.removeprefix("bytes=").split("-")
            first, last = int(first), min(int(last or len(content)), len(content) - 1)
            self.send_response(206)
            self.send_header("Content-Range", f"bytes {first}-{last}/{len(content)}")
            self.send_header("Content-Length", last + 1 - first)
            self.send_header("Last-Modified", self.date_time_string(path.stat().st_mtime))
            self.end_headers()
            self.wfile.write(content[first : last + 1])

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Handler, directory=os.getcwd())) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            succeed("label", f"http://127.0.0.1:{server.server_port}/stac/items.json", *PROBABILITIES, "-o", "map.tif")
        finally:
            server.shutdown()


@pytest.mark.known_bug("US19", fails_with="has an asset that cannot be read")
def test_an_href_may_begin_at_the_root_of_its_server():
    label_a_served_catalogue("/data/a.tif")


def label_bytes_with_a_bare_tile(left):
    """One class's probability out of 255. The class is common in the first tile, and absent from the second."""
    is_forest = np.pad(fields(64, 56) == 1, ((0, 0), (0, 56)))
    stored = np.uint8(200 * is_forest + np.random.default_rng(0).integers(0, 50, is_forest.shape))
    write("tiles/a.tif", stored[:, :56])
    write("tiles/b.tif", stored[:, 56:], at(left))
    succeed("label", "tiles/*.tif", *PROBABILITIES, "--crs", UTM, "--resolution", 10, "-o", "map.tif")


@pytest.mark.known_bug("US20", fails_with="done.returncode == 0")
def test_a_mosaic_is_not_refused_because_one_of_its_grids_lacks_the_class():
    label_bytes_with_a_bare_tile(left=56.3)
