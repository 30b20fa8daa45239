"""A call of `predict` that works in one process works on Ray."""

import numpy as np
import pytest
import rasterio
import zarr

import rasters
import seamline

pytestmark = pytest.mark.usefixtures("in_a_new_folder")


def test_ray_takes_a_relative_grid_and_a_network_that_writes_to_its_window(cloud, monkeypatch, tmp_path):
    def network(window):
        window -= 128
        return window / 32

    cloud.cpus = 1
    cloud.up(1)
    (tmp_path / "elsewhere").mkdir()
    monkeypatch.chdir(tmp_path / "elsewhere")
    image = np.random.default_rng(0).integers(1, 256, (3, 64, 64), np.uint8)
    rasters.write("grid.tif", image[0, :32, :32], transform=rasters.TRANSFORM @ rasterio.Affine.scale(2))
    for number, (given, like) in enumerate([(image, None), (rasters.write("image.tif", image), "grid.tif")]):
        names = [
            seamline.predict(network, given, f"{number}{it}.zarr", 32, 4, ray=it, like=like) for it in (False, True)
        ]
        assert np.array_equal(*(zarr.open_array(name, mode="r")[:] for name in names))
