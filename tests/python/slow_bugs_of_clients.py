"""Open bugs that take minutes or a steady machine to show, so `make test` leaves this file out: signals."""

import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np
import pytest
import rasterio

import seamline

pytestmark = pytest.mark.usefixtures("in_a_new_folder")
UTM = rasterio.Affine(10, 0, 500_000, 0, -10, 5_000_000)


def write(path, values, transform=UTM, tags=None, **options):
    values = values[None] if values.ndim == 2 else values
    shape = dict(zip(("count", "height", "width"), values.shape))
    how = dict(dtype=values.dtype, crs="EPSG:32633", transform=transform, tiled=True, compress="deflate")
    with rasterio.open(path, "w", "GTiff", **shape, **how, **options) as file:
        file.write(values)
        file.update_tags(**tags or {})
    return str(path)


def fields(side, classes, size=20, seed=0):
    return np.kron(np.random.default_rng(seed).integers(0, classes, (side // size,) * 2), np.ones((size, size))).astype(
        "u1"
    )


def command(*words, **how):
    how = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) | how
    return subprocess.run([sys.executable, "-m", "seamline", *map(str, words)], **how)


def seconds_until_ctrl_c_works(call):
    """The call's own seconds, and those that it goes on for after a Ctrl-C in its first tenth."""
    began = time.monotonic()
    call()
    whole = time.monotonic() - began
    timer = threading.Timer(whole / 10, os.kill, (os.getpid(), signal.SIGINT))
    began = time.monotonic()
    with pytest.raises(KeyboardInterrupt):
        timer.start()
        call()
        time.sleep(whole)
    return whole, time.monotonic() - began - whole / 10


def two_large_maps():
    codes = np.tile(fields(2000, 5, 4), (5, 5))
    return write("a.tif", codes), write("b.tif", np.roll(codes, 3, 0))


@pytest.mark.known_bug("CL11", fails_with="late < whole / 3")
def test_ctrl_c_ends_evaluate():
    maps = two_large_maps()
    whole, late = seconds_until_ctrl_c_works(lambda: seamline.evaluate(*maps, threads=1))
    assert late < whole / 3


def killed_and_repeated(bucket, between):
    """Its polygons take three files."""
    write(
        "map.tif",
        np.tile(np.random.default_rng(0).integers(0, 6, (2048, 2048), "u1"), (4, 2)),
        UTM @ rasterio.Affine.scale(0.03000001),
    )
    words, env = ("polygons", "map.tif", "-o", f"{bucket.url}/map.parquet", "--threads", "3"), os.environ | bucket.env()
    env |= {"TMPDIR": os.getcwd()}
    process = subprocess.Popen([sys.executable, "-m", "seamline", *words], env=env)
    while not bucket.keys() and process.poll() is None:
        time.sleep(0.01)
    process.kill()
    assert process.wait() == -signal.SIGKILL
    between("map.tif")
    done = command(*words, env=env)
    assert done.returncode == 0, done.stderr


@pytest.mark.known_bug("CL12", fails_with="done.returncode == 0")
def test_killed_polygons_are_finished_after_a_backup_by_links(real_s3):
    killed_and_repeated(real_s3, lambda name: os.link(name, "backup.tif"))


def bytes_left_by_ctrl_c(output):
    write("map.tif", np.random.default_rng(0).integers(0, 4, (1100, 1100), "u1"))
    write("small.tif", fields(100, 4))
    os.mkdir("out")

    def hidden_bytes():
        files = (it for it in Path("out").glob(".seamline-*/**/*") if it.suffix in (".gpkg", ".parquet"))
        return sum(it.stat().st_size for it in files)

    process = subprocess.Popen(
        [sys.executable, "-m", "seamline", "polygons", "map.tif", "-o", output, "--threads", "1"]
    )
    while process.poll() is None and not hidden_bytes():
        time.sleep(0.005)
    process.send_signal(signal.SIGINT)
    process.wait()
    assert command("polygons", "small.tif", "-o", output, "--overwrite").returncode == 0
    return hidden_bytes()


@pytest.mark.known_bug("CL19", fails_with='bytes_left_by_ctrl_c("out/map.gpkg") == 0')
def test_the_next_writer_removes_the_draft_of_a_geopackage():
    assert bytes_left_by_ctrl_c("out/map.gpkg") == 0
