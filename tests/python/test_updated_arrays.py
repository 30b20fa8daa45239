"""`label(update=True)` on arrays, which have no files whose times could tell what has changed."""

import numpy as np

import rasters
import seamline


def test_only_the_tiles_whose_values_have_changed_wake(tmp_path):
    logits, pins = rasters.speckled(1, 256, 384)[1], np.full((256, 384), 255, np.uint8)
    options = {"output": tmp_path / "map.tif", "scores": "logits", "smoothing": 1, "tile": 64}
    seamline.label(logits, **options)
    logits[2, 10:40, 10:40] += 20
    pins[200:220, 270:300] = 4
    assert seamline.label(logits, pins=pins, update=True, **options).report["update"]["changed_tiles"] == 2
    labels = rasters.read(tmp_path / "map.tif")
    assert (labels[10:40, 10:40] == 2).all() and (labels[200:220, 270:300] == 4).all()
