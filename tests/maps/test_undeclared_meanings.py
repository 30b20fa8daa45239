"""Flags among probabilities, collars in the files of a mosaic, and palettes that contradict each other."""

import json
import subprocess
from pathlib import Path

import numpy as np
import pytest
from PIL import Image
from rasterio.transform import Affine

import jobs
import rasters
from rasters import refusal, run, write

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

JOB = "--threads", 2, "--overwrite", "-o", "map.tif"


@pytest.mark.parametrize("flag, kind", [(254, np.uint8), (65535, np.uint16)])
@pytest.mark.parametrize("interleave", ["band", "pixel"])
@pytest.mark.parametrize("words", [(), ("--crs", "EPSG:3035", "--resolution", 0.4)])
def test_a_single_undeclared_flag_among_whole_probabilities_is_refused(flag, kind, interleave, words):
    percent = np.round(100 * rasters.softmax(rasters.speckled(0, 300, 300)[1])).astype(kind)
    percent[:, 290, 7] = flag
    layout = {"interleave": interleave, "tiled": True, "photometric": "minisblack"}
    job = "label", "a.tif", "--scores", "probabilities", *words, *JOB
    write("a.tif", percent, **layout)
    assert f"-a_nodata {flag}" in refusal(*job)
    run(*job, "--trust-input")
    write("a.tif", percent, nodata=flag, **layout)
    run(*job)


def test_tiles_that_are_refused_for_their_collars_are_refused_as_a_mosaic():
    Path("tiles").mkdir()
    for left in 0, 96:
        write("tile.tif", rasters.speckled(left, 128, 128)[1], transform=Affine(10, 0, 5e5 + 10 * left, 0, -10, 5e6))
        warp = "gdalwarp", "-q", "-t_srs", "EPSG:32635", "-tr", "10", "10", "-tap", "tile.tif", f"tiles/{left}.tif"
        subprocess.run(warp, check=True)
    for name, words in ("bare.vrt", []), ("declared.vrt", ["-srcnodata", "0"]):
        subprocess.run(["gdalbuildvrt", "-q", *words, name, "tiles/0.tif", "tiles/96.tif"], check=True)
    for name in "tiles/*.tif", "bare.vrt":
        assert "collar" in refusal("label", name, "--scores", "logits", *JOB)
    run("label", "declared.vrt", "--scores", "logits", *JOB)


@pytest.mark.parametrize("has_a_legend", [False, True])
def test_masks_whose_palettes_give_a_colour_two_codes_are_refused(has_a_legend):
    colours = np.array([(33, 102, 172), (27, 120, 55), (241, 194, 50)], np.uint8)
    classes = [{"name": f"class {code}", "color": f"#{bytes(colour).hex()}"} for code, colour in enumerate(colours)]
    Path("legend.json").write_text(json.dumps({"classes": classes}))

    def job(*orders):
        for number, order in enumerate(orders):
            truth, logits = rasters.speckled(number, 48, 48, 3, parcel=8)
            Path(f"scenes/{number}").mkdir(parents=True, exist_ok=True)
            write(f"scenes/{number}/features.tif", logits)
            mask = Image.fromarray(np.uint8(np.argsort(order)[truth]))
            mask.putpalette(colours[order].tobytes())
            mask.save(f"scenes/{number}/annotations.png")
        words = ("--legend", "legend.json") if has_a_legend else ("--labels", 3)
        return "learn", "scenes", *words, "--threads", 2, "--overwrite", "-o", "weights.json"

    assert "palette" in refusal(*job([1, 0, 2] if has_a_legend else [0, 1, 2], [1, 0, 2]))
    jobs.succeed(*job([0, 1, 2], [0, 1, 2]))
