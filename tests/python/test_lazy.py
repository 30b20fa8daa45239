"""Lazy arrays give the bits of the same values in a file, and are never held whole."""
import json
import subprocess
import sys

import dask.array
import numpy as np
import pytest
import rasterio
import xarray
import zarr

import jobs
import rasters
import seamline

READ = dict(scores="logits", smoothing=1.5)


def zarr_with_bands_last(values, folder):
    return zarr.create_array(folder / "in.zarr", data=values.transpose(1, 2, 0), dimension_names=("lat", "lon", "band"))


def xarray_over_a_file(values, folder):
    rasters.as_xarray(values).to_zarr(folder / "in.zarr", consolidated=False)
    return xarray.open_zarr(folder / "in.zarr", chunks=None, consolidated=False, decode_coords="all").logits


def zarr_by_xarray(values, folder, version):
    data = rasters.as_xarray(values)
    data.logits.encoding["_FillValue"] = -9999.0
    data.to_zarr(folder / "in.zarr", zarr_format=version, consolidated=False)
    return zarr.open(folder / "in.zarr/logits")


KINDS = {
    "dask with a mask": lambda values, _: dask.array.ma.masked_equal(dask.array.from_array(np.nan_to_num(values, nan=99)), 99),
    "zarr 2 with nodata": lambda values, folder: zarr_by_xarray(values, folder, 2),
    "zarr 3 with nodata": lambda values, folder: zarr_by_xarray(values, folder, 3),
    "dask": lambda values, _: dask.array.from_array(values, chunks=(2, 100, 170)),
    "xarray over dask": lambda values, _: rasters.as_xarray(values).logits.chunk(x=300).transpose("x", "y", ...),
    "xarray over a file": xarray_over_a_file,
    "zarr": zarr_with_bands_last,
    "rasterio": lambda values, folder: rasterio.open(rasters.write(folder / "in.tif", values)),
}


@pytest.mark.parametrize("kind", KINDS)
def test_the_bits_are_those_of_a_file(kind, tmp_path):
    values = rasters.speckled(3, 300, 530)[1]
    values[:, 250:270, 100:300] = np.nan
    expected = jobs.label(rasters.write(tmp_path / "same.tif", values), *rasters.LOGITS)
    result = seamline.label(KINDS[kind](values, tmp_path), tmp_path / "map.tif", **READ)
    assert result.rounds == expected.rounds and result.digest == expected.done["digest"]
    if not kind.startswith(("dask", "zarr")):
        with rasterio.open(tmp_path / "map.tif") as labels:
            assert labels.crs == rasters.UTM and labels.transform.almost_equals(rasters.TRANSFORM, 1e-8)


@pytest.mark.parametrize("keeps_coordinates", [False, True])
def test_ten_times_the_memory(tmp_path, keeps_coordinates):
    """At 9374bb4 a lazy array was loaded whole, and then copied. The peak is the kernel's figure for the process."""
    script = f"""if True:
        import json, sys, dask.array, numpy as np, seamline, xarray
        def status(key):
            return next(int(line.split()[1]) << 10 for line in open("/proc/self/status") if line.startswith(key))
        def peak():
            return status("VmHWM") - status("RssFile")
        def block(block_id):
            values = np.zeros((40, 256, 256), np.float32)
            values[sum(block_id) % 40] = 3
            return values
        scores = dask.array.map_blocks(block, chunks=((40,), (256,) * 12, (256,) * 11), dtype=np.float32, meta=np.empty((0, 0, 0)))
        scores[:, :1, :1].compute()
        before = peak()
        model = xarray.DataArray(scores, dims=("class", "y", "x")) if {keeps_coordinates} else scores
        labels = seamline.label(model, scores="logits", smoothing=1, memory="128MiB", threads=2).labels
        print(json.dumps([scores.nbytes, peak() - before, int(labels[300, 600])]))
    """
    ended = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr
    size, growth, label = json.loads(ended.stdout)
    assert size >= 10 * (128 << 20) and growth <= 128 << 20 and label == 3
