"""An image's places in a palette are never taken for its colours."""

import subprocess

import numpy as np
import pytest
import rasterio
import rasterio.shutil

import jobs
from lands import land, run, write

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

LABEL = ("label", "logits.tif", "--scores", "logits", "-o", "map.npy", "--overwrite", "--guide")
COLOURS = np.random.default_rng(0).integers(0, 256, (256, 3)).tolist()


def write_inputs(palette):
    truth, logits, image = land(side=32)
    write("logits.tif", logits)
    write("truth.tif", truth)
    write("plain.tif", image[0])
    with rasterio.open(write("photo.tif", image[0]), "r+") as file:
        file.write_colormap(1, dict(enumerate(map(tuple, palette))))
    for driver in "VRT", "PNG":
        rasterio.shutil.copy("photo.tif", f"photo.{driver.lower()}", driver=driver)


@pytest.mark.parametrize("photo", ["photo.tif", "photo.png", "photo.vrt", "pho*.tif"])
def test_a_photograph_with_a_palette_is_refused_as_a_guide_and_as_features(photo):
    write_inputs(COLOURS)
    for words in (*LABEL, photo), ("learn", photo, "--annotations", "truth.tif", "--labels", 3, "-o", "w.json"):
        done = subprocess.run(jobs.command(*words), capture_output=True, text=True)
        assert done.returncode == 2 and "-expand rgb" in done.stderr
    assert run(*LABEL, photo, "--trust-input")["digest"] == run(*LABEL, "plain.tif")["digest"]


@pytest.mark.parametrize(
    "palette",
    [[(i, i, i) for i in range(256)], [(i, 255 - i, abs(2 * i - 255)) for i in range(200)], COLOURS[:6]],
    ids=["greys", "a ramp", "a few classes"],
)
def test_a_palette_that_only_shows_the_values_does_not_count(palette):
    write_inputs(palette)
    assert len({run(*LABEL, it)["digest"] for it in ("plain.tif", "photo.tif", "photo.png", "photo.vrt")}) == 1
