"""Pyramids in Erdas's format, which go by the stem of a map's name."""

import pytest
import rasterio

pytestmark = pytest.mark.filterwarnings("ignore")


def test_no_map_is_published_under_the_pyramids_of_the_old_one(disk, nights):
    disk.publish("map.vrt", nights[0])
    with rasterio.Env(USE_RRD=True), rasterio.open(disk.url("map.vrt"), "r+") as raster:
        raster.build_overviews([2, 4])
    refused = disk.run(*nights[1].command, "-o", disk.url("map.vrt"))
    assert refused.returncode == 2 and "map.aux; remove that first" in refused.stderr
    disk.publish("map.tif", nights[1])
    disk.remove("map.aux")
    disk.publish("map.vrt", nights[1])
