"""An update keeps its parent's scale of contrast only while that fits the guide."""

import numpy as np
import pytest

import jobs
import rasters

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]
SIDE = 128


def write_inputs():
    """Gives the guide, which shows each field."""
    truth, logits = rasters.speckled(1, SIDE, SIDE, 3, 32)
    rasters.write("a.tif", logits)
    rasters.write("b.tif", logits[:, ::-1] / 4 + logits)
    guide = np.float32(30 + 60 * truth + np.random.default_rng(2).normal(0, 5, (3, SIDE, SIDE)))
    rasters.write("guide.tif", guide)
    return guide


def label(*words):
    options = "--scores", "logits", "--guide", "guide.tif", "--tile", 32, "--threads", 1, "--json"
    return jobs.events_of(jobs.succeed("label", *words, *options))[-1]


@pytest.mark.parametrize(
    ("inputs", "flags", "factor"),
    [
        (["a.tif"], [], 257),
        (["a.tif"], [], 1 / 255),
        (["a.tif"], ["--changed", f"0,0,{SIDE}x{SIDE}"], 257),
        (["a.tif", "--filter"], [], 257),
        (["a.tif", "b.tif"], [], 257),
    ],
    ids=["larger", "smaller", "named", "filter", "series"],
)
def test_a_guide_in_other_units_gives_the_model_of_a_fresh_run(inputs, flags, factor):
    guide, name = write_inputs(), "{date}" if "b.tif" in inputs else "a"
    label(*inputs, "-o", f"map-{name}.tif")
    rasters.write("guide.tif", guide * np.float32(factor))
    update, fresh = label(*inputs, "-o", f"map-{name}.tif", "--update", *flags), label(*inputs, "-o", f"new-{name}.tif")
    assert fresh["score"] <= update["bound"] and update["score"] <= fresh["bound"]
    assert (rasters.read("map-a.tif") != rasters.read("new-a.tif")).mean() < 0.01


def test_a_small_edit_keeps_the_scale_and_a_large_one_gives_every_tile_the_new_one():
    guide = write_inputs()
    label("a.tif", "-o", "map.tif")
    guide[:, 8:12, 8:12] += 20
    rasters.write("guide.tif", guide)
    assert label("a.tif", "-o", "map.tif", "--update")["update"]["changed_tiles"] == 1
    guide[:, :64] *= 8
    rasters.write("guide.tif", guide)
    update = label("a.tif", "-o", "map.tif", "--update", "--changed", f"0,0,65x{SIDE}")
    fresh = label("a.tif", "-o", "new.tif")
    assert update["update"]["changed_tiles"] == 16
    assert fresh["score"] <= update["bound"] and update["score"] <= fresh["bound"]
