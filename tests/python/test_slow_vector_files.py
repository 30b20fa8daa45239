"""What the package reads in the program's stead costs a command neither its place among the writers nor an input."""

import functools
import http.server
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pyogrio.raw
import pytest
import rasterio
import shapely

import rasters
import seamline

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("in_a_new_folder")]

UTM, CORNER = "EPSG:32633", rasterio.Affine(10, 0, 500_000, 0, -10, 4_100_000)
PROGRAM = sys.executable, "-m", "seamline"
LABEL = "label", "scores.tif", "--scores", "logits", "--threads", "1"


@pytest.fixture(autouse=True)
def inputs(in_a_new_folder):
    rasters.write("scores.tif", rasters.speckled(1, 32, 32, 3, 8)[1], crs=UTM, transform=CORNER)
    for name, side in ("old.json", 8), ("new.json", 16):
        boxes = [shapely.box(*CORNER @ (left, side), *CORNER @ (left + side, 0)) for left in (0, 16)]
        classes = [np.array(["0", "1"], object)], ["class"]
        pyogrio.raw.write(name, shapely.to_wkb(boxes), *classes, driver="GeoJSON", geometry_type="Polygon", crs=UTM)


@pytest.fixture
def slow_server():
    """Gives its URL, an event for its first request, and one that lets it answer."""
    asked, may_answer = threading.Event(), threading.Event()

    class Handler(http.server.SimpleHTTPRequestHandler):
        def send_head(self):
            asked.set()
            may_answer.wait()
            return super().send_head()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Handler, directory=Path.cwd())) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}", asked, may_answer
        server.shutdown()


def run(*words):
    return subprocess.run([*PROGRAM, *words], capture_output=True, text=True, check=False)


@pytest.mark.parametrize(
    "words",
    [
        (*LABEL, "-o", "out-0.tif", "--pins"),
        (*LABEL, "-o", "out-0.tif", "--update", "--pins"),
        ("rasterize", "--like", "scores.tif", "-o", "out-0.tif"),
        ("sheets", "--field", "class", "--overwrite", "-o", "out-{name}.tif", "map.tif"),
    ],
    ids=["label", "update", "rasterize", "sheets"],
)
def test_a_command_that_waits_for_a_vector_file_replaces_no_later_result(slow_server, words):
    url, asked, may_answer = slow_server
    seamline.label("scores.tif", scores="logits", threads=1, output="out-0.tif" if "label" in words else "map.tif")
    with subprocess.Popen([*PROGRAM, *words, f"{url}/old.json"]) as earlier:
        try:
            assert asked.wait(600)
            assert run(*words, "new.json").returncode == 0
            later = Path("out-0.tif").read_bytes()
        finally:
            may_answer.set()
    assert earlier.returncode == 1 and Path("out-0.tif").read_bytes() == later


def test_weights_do_not_replace_the_polygons_that_they_are_learned_from():
    drawn = Path("new.json").read_bytes()
    ran = run("learn", "scores.tif", "--labels", "2", "--annotations", "new.json", "-o", "./new.json")
    assert ran.returncode == 2 and "name another output" in ran.stderr
    with pytest.raises(seamline.BadInput, match="name another output"):
        seamline.learn("scores.tif", labels=2, annotations="new.json", output="new.json")
    assert Path("new.json").read_bytes() == drawn


def test_a_map_replaces_the_raster_whose_grid_it_takes_only_if_that_is_its_own_earlier_version():
    rasters.write("image.tif", np.zeros((1, 32, 32), np.uint8), crs=UTM, transform=CORNER)
    assert run(*LABEL, "--like", "image.tif", "-o", "image.tif", "--overwrite").returncode == 2
    for like in "image.tif", "map.tif":
        assert run(*LABEL, "--like", like, "-o", "map.tif").returncode == 0


def test_the_digest_of_a_result_is_that_of_its_merged_labels():
    first, second = (seamline.label("scores.tif", scores="logits", smoothing=0.3, min_area=area) for area in (2, 100))
    assert not np.array_equal(first.labels, second.labels) and first.digest != second.digest
