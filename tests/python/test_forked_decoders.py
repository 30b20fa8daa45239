"""A forked worker reads every format that its parent has read."""

import subprocess
import sys

import numpy as np
import pytest
import zarr
from PIL import Image

import rasters

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

FORKING = """
import os, signal, sys, seamline
def call():
    return seamline.label(sys.argv[1], guide=sys.argv[2], scores="logits", threads=1, max_rounds=1).digest
digest = call()
for generation in range(2):
    if child := os.fork():
        os._exit(bool(os.waitpid(child, 0)[1]))
    signal.alarm(60)
    assert call() == digest
"""


@pytest.mark.parametrize("inputs", [("scores.zarr", "plain.tif"), ("scores.tif", "a.jpg"), ("scores.tif", "jpeg.tif")])
def test_a_forked_worker_decodes_what_takes_a_pool_of_threads(inputs):
    logits = rasters.speckled(1, 300, 300, 3)[1].astype(np.float32)
    image = np.random.default_rng(0).integers(0, 256, logits.shape, np.uint8)
    rasters.write("scores.tif", logits)
    zarr.open_array("scores.zarr", mode="w", shape=logits.shape, chunks=(1, 64, 64), dtype="f4")[:] = logits
    rasters.write("plain.tif", image)
    rasters.write("jpeg.tif", image, compress="jpeg", tiled=True)
    Image.fromarray(image.transpose(1, 2, 0)).save("a.jpg")
    subprocess.run([sys.executable, "-W", "ignore", "-c", FORKING, *inputs], check=True)
