"""A file of a mosaic hides nothing where it rules out every class, and no advice throws resolution away."""

import shutil
import subprocess

import numpy as np
import pytest
import rasterio
from rasterio.transform import Affine

import rasters
from rasters import TRANSFORM, refusal, run, write

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

LAYERS = [rasters.speckled(seed, 300, 90, 4, parcel=20)[1] for seed in range(3)]
FORMS = {
    "floats": ("probabilities", rasters.softmax, 0),
    "bytes": ("probabilities", lambda logits: np.uint8(np.round(255 * rasters.softmax(logits))), 0),
    "logits": ("logits", np.copy, -np.inf),
}


def stack_of_mosaics(layers):
    """Each class has files of its own."""
    of_class = [[write(f"c{band}-{at}.tif", it[band]) for at, it in enumerate(layers)] for band in range(4)]
    mosaics = [rasters.build_vrt(f"c{band}.vrt", files) for band, files in enumerate(of_class)]
    return rasters.build_vrt("stack.vrt", mosaics, "-separate")


@pytest.mark.parametrize("form", FORMS)
def test_a_collar_hides_no_file_beneath_it(form):
    kind, convert, blank = FORMS[form]
    layers = [convert(it) for it in LAYERS]
    for layer, collar in zip(layers, [10, 30, 60], strict=True):
        layer[:, :, :collar] = blank
    shown = np.concatenate([layers[0][..., :30], layers[1][..., 30:60], layers[2][..., 60:]], axis=2)
    job = "--scores", kind, "-o", "map.npy", "--overwrite", "--threads", 1
    expected = run("label", write("shown.tif", shown), *job)["digest"]
    assert (np.load("map.npy") == 255).sum() == 3000
    files = [write(f"layer-{at}.tif", layer, tiled=True) for at, layer in enumerate(layers)]
    for mosaic in "layer-*.tif", rasters.build_vrt("a.vrt", files), stack_of_mosaics(layers):
        assert run("label", mosaic, *job)["digest"] == expected, mosaic


COARSE = rasters.softmax(LAYERS[0][:, :20, :24])
GUIDE = np.random.default_rng(0).integers(255, size=(3, 160, 192), dtype=np.uint8)
LABEL = "--scores", "probabilities", "-o", "map.tif", "--threads", 1
needs_gdal = pytest.mark.skipif(not shutil.which("gdalwarp"), reason="the advice is a command of GDAL")


def follow(advice, output):
    subprocess.run(advice.split("with: ")[-1].strip().replace("OUT.tif", output), shell=True, check=True)
    return output


@needs_gdal
@pytest.mark.parametrize("rows", [160, 80], ids=["the same ground", "a smaller guide"])
@pytest.mark.parametrize("name", ["coarse.tif", "coarse*.tif"])
def test_coarse_scores_are_to_be_enlarged_to_their_guide(name, rows):
    write("coarse.tif", COARSE, transform=TRANSFORM @ Affine.scale(8))
    guide = write("guide.tif", GUIDE[:, :rows])
    scores = follow(refusal("label", name, "--guide", guide, *LABEL), "fine.tif")
    run("label", scores, "--guide", guide, *LABEL)
    assert rasters.read("map.tif").shape == (160, 192) and (rasters.read("map.tif") != 255).all()


@pytest.mark.parametrize("degrees, is_finer", [(3e-6, True), (3e-4, False)])
def test_pixels_are_compared_on_the_ground(degrees, is_finer):
    scores = write("coarse.tif", COARSE, transform=TRANSFORM @ Affine.scale(8))
    where = {"crs": "EPSG:4326", "transform": Affine(degrees, 0, 15, 0, -degrees, 37)}
    for flag, values in ("--guide", GUIDE), ("--pins", GUIDE[0] % 4):
        assert ("enlarge" in refusal("label", scores, flag, write("other.tif", values, **where), *LABEL)) == is_finer


@needs_gdal
@pytest.mark.parametrize("scales", [(1, 4), (4, 1)])
def test_files_of_two_resolutions_are_to_be_joined_at_the_finer(scales):
    for place, scale in enumerate(scales):
        write(f"part-{place}.tif", COARSE, transform=TRANSFORM @ Affine.scale(scale))
    with rasterio.open(follow(refusal("label", "part-*.tif", *LABEL), "joined.tif")) as joined:
        assert joined.res == pytest.approx((0.3, 0.3))
