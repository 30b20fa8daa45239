"""Known issues of inputs and of learning. Each test says what should happen."""

import json
import resource
import subprocess
from pathlib import Path

import numpy as np
import pytest
import rasterio

import jobs
from lands import land, run, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")


@pytest.mark.known_bug("N80", fails_with="assert (0 == 2 or 0.0 is None)")
def test_a_pin_on_a_class_of_probability_0_has_no_finite_score():
    scores, pins = write("a.tif", np.zeros((1, 8, 8), np.float32)), write("pins.tif", np.ones((8, 8), np.uint8))
    command = jobs.command("label", scores, "--scores", "probabilities", "--pins", pins, "-o", "map.npy", "--json")
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 2 or json.loads(done.stdout.splitlines()[-1])["score"] is None


@pytest.mark.known_bug("Z14", fails_with="stays below 101")
def test_a_rare_class_is_found_in_a_huge_band_of_bytes():
    noise = np.uint8(60 * np.random.default_rng(0).random((1, 256, 256)) ** 30)
    write("tiles/ground.tif", np.tile(noise, (1, 20, 20)), (20_000, 20_000), tiled=True, compress="zstd")
    write("tiles/building.tif", np.full((1, 40, 40), 230, np.uint8), tiled=True)
    run("label", "tiles/*.tif", "--scores", "probabilities", "--dry-run")


@pytest.mark.known_bug("Y5", fails_with="a strip of it is damaged")
def test_a_window_does_not_read_the_blank_blocks_of_a_whole_frame():
    """A far block that the first sample misses is damaged, which shows whether it is read."""
    _, logits, image = land(side=64)
    frame, layout = [(0, 0), (0, 4032), (0, 4032)], {"tiled": True, "compress": "deflate"}
    scores = write("logits.tif", np.pad(logits, frame, constant_values=np.nan), **layout)
    guide = write("guide.tif", np.pad(image, frame), nodata=0, **layout)
    with rasterio.open(guide) as file:
        offset = int(file.get_tag_item("BLOCK_OFFSET_14_14", "TIFF", 1))
    with Path(guide).open("r+b") as file:
        file.seek(offset)
        file.write(bytes(8))
    run("label", scores, "--scores", "logits", "--guide", guide, "--window", "0,0,64x64", "-o", "map.npy")


@pytest.mark.known_bug("N81", fails_with="much too dark")
def test_weights_from_one_place_take_a_sound_image_of_another():
    (truth, _, image), (other_truth, _, other) = (land(seed, side=256, classes=2) for seed in (0, 1))
    run("learn", write("a.tif", image), "--annotations", write("truth.tif", truth), "--labels", 2, "-o", "w.json")
    command = "label", write("b.tif", np.uint8(49 + other / 4)), "--weights", "w.json"
    run(*command, "--trust-input", "-o", "trusted.npy")
    assert (np.load("trusted.npy") == other_truth).mean() > 0.95
    run(*command, "-o", "map.npy")


def processor_seconds(*command):
    before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    run(*command)
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before


@pytest.mark.known_bug("N82", fails_with="assert seconds[1] <")
def test_scattered_annotations_cost_about_as_much_as_the_same_pixels_in_one_area():
    truth, _, image = land(side=1024)
    mosaic, (rows, columns), seconds = write("a.tif", image), np.indices(truth.shape), []
    for is_drawn in np.maximum(rows, columns) < 64, np.maximum(rows % 64, columns % 64) < 4:
        drawn = write(f"{len(seconds)}.tif", np.where(is_drawn, truth, np.uint8(255)))
        command = "learn", mosaic, "--annotations", drawn, "--labels", 3, "--max-rounds", 10
        # A busy machine only adds to the processor time.
        seconds.append(min(processor_seconds(*command, "-o", f"{len(seconds)}-{trial}.json") for trial in range(3)))
    assert seconds[1] < 2 * seconds[0]
