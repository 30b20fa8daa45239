"""Polygons that could not be burnt whole are neither published nor used."""

import contextlib
import json

import numpy as np
import pytest

import seamline

rasterio = pytest.importorskip("rasterio")
pytest.importorskip("pyogrio")

import rasters  # noqa: E402


@pytest.mark.parametrize("damage", ["its blocks are lost", "it is cut short"])
def test_a_write_that_fails_unnoticed_drops_no_pin(tmp_path, monkeypatch, damage):
    monkeypatch.chdir(tmp_path)
    rasters.write("scores.tif", np.broadcast_to(np.int8([5, -5])[:, None, None], (2, 40, 40)))
    ring = [rasters.TRANSFORM * it for it in [(2, 2), (11, 2), (11, 11), (2, 11), (2, 2)]]
    feature = {"type": "Feature", "properties": {"class": 1}, "geometry": {"type": "Polygon", "coordinates": [ring]}}
    crs = {"type": "name", "properties": {"name": "EPSG:32633"}}
    (tmp_path / "pins.geojson").write_text(json.dumps({"type": "FeatureCollection", "crs": crs, "features": [feature]}))
    rasterize = lambda: seamline.rasterize("pins.geojson", like="scores.tif", output="pins.tif")
    label = lambda: seamline.label("scores.tif", "map.tif", scores="logits", pins="pins.geojson", trust_input=True)
    rasterize()
    sound_open = rasterio.open

    @contextlib.contextmanager
    def open_on_a_full_disk(path, mode="r", *arguments, **profile):
        with sound_open(path, mode, *arguments, **profile) as file:
            yield file
        if mode == "w" and damage == "its blocks are lost":
            sound_open(path, mode, *arguments, **profile).close()
        elif mode == "w":
            path.write_bytes(path.read_bytes()[:-50])

    with monkeypatch.context() as patch:
        patch.setattr(rasterio, "open", open_on_a_full_disk)
        for call in rasterize, label:
            with pytest.raises(seamline.Failed, match="is its disk full"):
                call()
    label()
    assert [(rasters.read(name) == 1).sum() for name in ("pins.tif", "map.tif")] == [81, 81]
