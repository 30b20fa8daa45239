"""A restored Zarr can be read as before, whatever its attributes hold."""

import numpy as np
import pytest
import xarray

import jobs

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("nodata", [np.nan, -np.inf])
def test_a_zarr_with_a_variable_of_the_users_is_restored_readable(disk, nights, nodata):
    disk.publish("map.zarr", nights[0])
    out, ndvi = disk.url("map.zarr"), np.ones(nights[0].labels.shape, np.float32)
    attributes = {"nodata": nodata, "note": "8NaN0 or Infinity", "id": 800_000_000_000_000_001}
    xarray.Dataset({"ndvi": (("y", "x"), ndvi, attributes)}).to_zarr(out, mode="a", zarr_format=2)
    for night in nights[1:3]:
        jobs.output_of(disk.run(*night.command, "-o", out, "--overwrite"))
    jobs.output_of(disk.restore("map.zarr", 1))
    restored = xarray.open_zarr(out, chunks=None)
    assert np.array_equal(restored.labels.values, nights[0].labels)
    np.testing.assert_equal(restored.ndvi.attrs, attributes)
