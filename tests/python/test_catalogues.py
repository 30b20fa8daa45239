"""STAC items, static catalogues and tile indexes are mosaics, which may mix CRSs and pixel sizes."""

import json
import random
import subprocess
import sys
from datetime import datetime, timedelta, timezone
from pathlib import Path

import numpy as np
import pyogrio
import pytest
import rasterio
import shapely
from rasterio.transform import Affine
from rasterio.warp import transform_bounds

import rasters
import seamline
import stores
from rasters import refusal, run, write

pystac = pytest.importorskip("pystac")
pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

JOB = "--scores", "probabilities", "--threads", 2, "--overwrite", "-o", "map.tif"
GRID = "--crs", "EPSG:3035", "--resolution", 10
BORDER = {32632: (714_900, 5_540_000), 32633: (283_900, 5_540_000)}
"""Corners in two zones, from which 100 pixels of 10 m overlap."""


def tile(name, label, code=32632, east=0, size=10):
    """Sure of one class."""
    x, y = BORDER[code]
    values = np.full((3, 1000 // size, 1000 // size), 5, np.uint8)
    values[label] = 245
    where = {"crs": f"EPSG:{code}", "transform": Affine(size, 0, x + east, 0, -size, y)}
    return str(Path(write(name, values, **where)).absolute())


def item_of(file, day=0, guide=None):
    with rasterio.open(file) as raster:
        box = list(transform_bounds(raster.crs, 4326, *raster.bounds))
        stated = {"proj:code": str(raster.crs), "proj:transform": raster.transform[:6], "proj:shape": raster.shape}
    time = datetime(2026, 5, 1, tzinfo=timezone(timedelta(hours=day))) + timedelta(day)
    item = pystac.Item(Path(file).stem, shapely.box(*box).__geo_interface__, box, time, stated)
    item.add_asset("scores", pystac.Asset(file))
    item.add_asset("image", pystac.Asset(guide or file))
    return item


def save(items, name="items.json"):
    pystac.ItemCollection(items).save_object(name)
    return name


def listed(files):
    Path("files.txt").write_text("\n".join(files))
    return "files.txt"


@pytest.fixture
def files():
    """From the lowest up, which is not the order of their names."""
    return [tile("c.tif", 0, east=-600), tile("b b.tif", 1), tile("a.tif", 2, 32633, east=1500, size=20)]


def test_every_form_of_catalogue_gives_the_map_of_its_files_in_the_order_of_their_times(files):
    assert "--like" in refusal("label", listed(files), *JOB)
    expected = run("label", "files.txt", "--guide", "files.txt", *JOB, *GRID)["digest"]
    counts = np.bincount(rasters.read("map.tif").ravel())
    assert 5900 < counts[0] < 6100 and 2000 < counts[1] < 9000 and 9900 < counts[2] < 10100
    items = [item_of(file, day) for day, file in enumerate(files)]
    random.Random(0).shuffle(items)
    Path("lines.ndjson").write_text("\n".join(json.dumps(item.to_dict()) for item in items))
    names = [save(items), "lines.ndjson"]
    for kind in pystac.CatalogType:
        root, child = pystac.Catalog("root", "all"), pystac.Collection("child", "some", pystac.Extent.from_items(items))
        root.add_item(items[0].clone())
        child.add_items(item.clone() for item in items[1:])
        root.add_child(child)
        root.normalize_hrefs(kind.value)
        if kind != pystac.CatalogType.ABSOLUTE_PUBLISHED:
            root.make_all_asset_hrefs_relative()
        root.save(kind)
        names.append(f"{kind.value}/catalog.json")
    names.append(save(pystac.Catalog.from_file(names[-1]).get_items(recursive=True), "gathered.json"))
    for name in names:
        assert run("label", name, "--asset", "scores", "--guide-asset", "image", *JOB, *GRID)["digest"] == expected, (
            name
        )
    assert "--like" in refusal("label", "items.json", "--asset", "scores", *JOB)
    how = {"asset": "scores", "guide_asset": "image", "crs": 3035, "resolution": 10}
    assert seamline.label("items.json", scores="probabilities", **how).report["digest"] == expected


@pytest.mark.parametrize("ending", ["geojson", "gpkg", "shp"])
def test_a_tile_index_gives_the_map_of_its_files_in_the_order_of_their_names(files, ending):
    expected = run("label", "*.tif", *JOB, *GRID)["digest"]
    shapes = shapely.to_wkb([shapely.box(*item_of(file).bbox) for file in files])
    names = np.array([Path(file).name for file in files], object)
    pyogrio.raw.write(f"index.{ending}", shapes, [names], ["location"], geometry_type="Polygon", crs="EPSG:4326")
    command = [sys.executable, "-m", "seamline", "label", f"index.{ending}", *map(str, JOB + GRID), "--json"]
    done = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()[-1]
    assert json.loads(done)["digest"] == expected


@pytest.mark.parametrize("flags", [(), GRID, ("--like", "whole.tif")], ids=["one grid", "a CRS", "another raster's"])
def test_a_window_opens_only_its_own_files(flags):
    files = [tile(f"{at}.tif", at % 3, east=east) for at, east in enumerate([0, 700, 20_000])]
    job = "label", save([item_of(file, day) for day, file in enumerate(files)]), "--asset", "scores", *JOB[:-1]
    run(*job, "whole.tif", *flags * (flags == GRID))
    Path(files[2]).unlink()
    assert "2.tif" in refusal(*job, "map.tif", *flags)
    whole = rasters.read("whole.tif")
    run(*job, "map.tif", *flags, "--window", f"0,0,{len(whole)}x200")
    assert (rasters.read("map.tif") == whole[:, :200]).all() and {0, 1} <= set(whole[:, :200].ravel())


def test_a_scale_and_a_nodata_value_count_if_only_the_catalogue_states_them():
    logits = np.int16(100 * rasters.speckled(0, 60, 60)[1])
    logits[:, :9] = -32000
    item = item_of(str(Path(write("bare.tif", logits)).absolute()))
    item.assets["scores"].extra_fields["raster:bands"] = [{"scale": 0.01, "nodata": -32000}] * 5
    with rasterio.open(write("full.tif", logits, nodata=-32000), "r+") as raster:
        raster.scales = [0.01] * 5
    job = "--scores", "logits", *JOB[2:]
    done = [run("label", save([item]), "--asset", "scores", *job), run("label", "full.tif", *job)]
    assert len({(it["digest"], it["score"]) for it in done}) == 1


def test_a_far_catalogue_names_its_neighbours_and_no_file_on_this_machine(files, tmp_path):
    expected = run("label", files[0], *JOB)["digest"]
    item = item_of(files[0]).to_dict()
    with stores.plain_web(tmp_path) as port:
        for href in "c.tif", files[0], Path(files[0]).as_uri():
            item["assets"]["scores"]["href"] = href
            Path("item").write_text(json.dumps(item))
            job = "label", f"http://127.0.0.1:{port}/item", "--asset", "scores", *JOB
            assert run(*job)["digest"] == expected if href == "c.tif" else "not a URL" in refusal(*job)


def page(item, href):
    return {"type": "FeatureCollection", "features": [item], "links": [{"rel": "next", "href": href}]}


MISTAKES = {
    "not JSON": lambda item: json.dumps(item)[:-9],
    "no STAC item": lambda item: {"classes": []},
    "no items": lambda item: {"type": "Catalog", "links": [{"rel": "child", "href": "sub/../bad.json"}]},
    "mend that link": lambda item: {"type": "Catalog", "links": [{"rel": "item", "href": "gone.json"}]},
    'no asset "scores", but ["image"]': lambda item: item | {"assets": {"image": item["assets"]["image"]}},
    "without an href": lambda item: item | {"assets": {"scores": {}}},
    "gone.tif": lambda item: item | {"assets": {"scores": {"href": "gone.tif"}}},
    "datetime": lambda item: item | {"properties": {"datetime": "1 May"}},
    "one page": lambda item: page(item, "search?token=2"),
}


@pytest.mark.parametrize("words", MISTAKES)
def test_a_bad_catalogue_is_refused(words):
    content = MISTAKES[words](item_of(tile("a.tif", 0)).to_dict())
    Path("bad.json").write_text(content if isinstance(content, str) else json.dumps(content))
    assert words in refusal("label", "bad.json", "--asset", "scores", *JOB)
