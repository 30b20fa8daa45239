"""What an xarray has lost of the file that it was opened from."""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Iterator
from typing import Any

import numpy as np

from . import _native
from ._chunks import Array, Window, windows
from ._errors import BadInput, Error
from ._metadata import Coding, metadata_of

# So many of an xarray's values are looked up in its file, to see that they have not been scaled.
LOOKUPS = 8
# A file's alpha band is read in squares of this side.
PART_SIDE = 2048


@contextlib.contextmanager
def its_file(value: Any) -> Iterator[Any]:
    """The rasterio dataset that rioxarray has read it from, or None."""
    encoding, rasterio, file = getattr(value, "encoding", {}), sys.modules.get("rasterio"), None
    if rasterio and {"source", "rasterio_dtype"} <= encoding.keys():
        with contextlib.suppress(rasterio.RasterioIOError):
            file = rasterio.open(encoding["source"])
    with file or contextlib.nullcontext():
        yield file


def unread_attributes(file: Any, name: str) -> dict[str, Any]:
    """GDAL makes nothing of a Zarr array's attributes `nodata` and `GeoTransform`, which `predict` writes."""
    tags = file.tags() if file.driver == "Zarr" else {}
    if "GeoTransform" in tags and file.transform.is_identity:
        raise BadInput(f"GDAL has not found the place of {name}; give the store's path instead")
    if "nodata" not in tags or file.nodata is not None:
        return {}
    # GDAL spells a list as {1,2} or [ 1, null ].
    return {"nodata": [text.strip() for text in tags["nodata"].strip("{}[]").split(",")]}


def with_its_nodata(value: Any, name: str) -> Any:
    with its_file(value if ".zarr" in str(value.encoding.get("source")) else None) as file:
        unread = unread_attributes(file, name) if file else {}
    if unread and (value.encoding.get("scale_factor", 1), value.encoding.get("add_offset", 0)) != (1, 0):
        raise BadInput(f"{name} was scaled without regard to its file's nodata value; give the file's path instead")
    return value.assign_attrs(unread | value.attrs) if unread else value


def check_has_its_mask(value: Any, name: str) -> None:
    """By default rioxarray leaves a file's mask behind, and gives its alpha band as one more band."""
    with its_file(value) as file:
        flags = {flag.name for flag in file.mask_flag_enums[0]} if file else set()
        if "alpha" in flags:
            # GDAL calls the fourth of four bytes alpha whatever it holds.
            is_true_alpha = (file.count, file.dtypes[0]) != (4, "uint8")
            has_lost_it = is_true_alpha and (len(value) == file.count or "dtype" not in value.encoding)
            if not is_true_alpha and "dtype" not in value.encoding and has_clear_pixels(value, file):
                fix = "give the file's path instead, or open it with masked=True"
                raise BadInput(f"{name} has lost the holes that its file's alpha band marks; {fix}")
        else:
            has_lost_it = "per_dataset" in flags and "dtype" not in value.encoding
    if has_lost_it:
        raise BadInput(f"{name} comes from a file with a mask or an alpha band; give the file's path instead")


def has_clear_pixels(value: Any, file: Any) -> bool:
    """Whether the engine takes the fourth band of its file for a mask, which hides some of the part that it shows."""
    # In a format that the engine does not read, GDAL's word counts.
    with contextlib.suppress(Error):
        if not _native.Reader(file.name).alpha_is_a_mask():
            return False
    (top, left), (bottom, right) = (0, 0), file.shape
    if {"x", "y"} <= set(value.dims) & set(value.coords) and value.size:
        places = np.transpose([file.index(value["x"].values[end], value["y"].values[end]) for end in (0, -1)])
        (top, left), (bottom, right) = np.clip([places.min(1), places.max(1) + 1], 0, file.shape).astype(int)
    parts = windows(bottom - top, right - left, PART_SIDE, PART_SIDE)
    moved = (Window(top + it.top, left + it.left, it.height, it.width).slices for it in parts)
    return not all(file.read(4, window=tuple((it.start, it.stop) for it in part)).all() for part in moved)


def unmasked_type(value: Any) -> np.dtype[Any] | None:
    """The type of the integers that a masked array has, or that xarray has made floats of to mask them."""
    if np.ma.is_masked(value):
        kind = value.dtype
    elif hasattr(value, "dims") and value.dtype.kind == "f":
        encoding = value.encoding
        if (encoding.get("scale_factor", 1), encoding.get("add_offset", 0)) != (1, 0) or "scales" in encoding:
            return None
        kind = np.dtype(encoding.get("rasterio_dtype", encoding.get("dtype")))
    else:
        return None
    return kind if kind.kind in "iu" else None


def if_it_holds(kind: np.dtype[Any] | None, values: Array) -> np.dtype[Any] | None:
    """That type, unless arithmetic has left other values than its own and NaN."""
    if kind is None:
        return None
    limits = np.iinfo(kind)
    is_held = ((np.clip(np.trunc(band), limits.min, limits.max) == band) | np.isnan(band) for band in values)
    return kind if all(map(np.all, is_held)) else None


def exceeds_one(values: Array) -> bool:
    """Floats from 0 to 1 may have been scaled since they were integers, which leaves their encoding as it was."""
    return any((band > 1).any() for band in values)


def overmasked_value(value: Any) -> float | None:
    """What NaN stands for in a pixel whose other bands have data, if anything.

    In a file, a nodata value of 0, of minus infinity or of bytes counts only in all bands. xarray masks it in each.
    """
    encoding = getattr(value, "encoding", {})
    fill, stored_type = encoding.get("_FillValue"), encoding.get("rasterio_dtype", encoding.get("dtype"))
    if fill is None or value.ndim < 3 or len(value) == 1 or value.dtype.kind != "f":
        return None
    if fill not in (0, -np.inf) and np.dtype(stored_type).itemsize > 1:
        return None
    if encoding.keys() & {"scales", "offsets", "_Unsigned"}:
        return None
    packing = {} if "scale_factor" in value.attrs else encoding
    return float(float(fill) * packing.get("scale_factor", 1) + packing.get("add_offset", 0))


def may_be_scaled(value: Any, values: Any, coding: Coding) -> bool:
    """Files with a scale nearly always store integers, and most scales make fractions of those. In other cases the file
    decides, if it is known. Arithmetic drops the `encoding` that names it, unless it is done in place.
    """
    stored_type = value.encoding.get("rasterio_dtype", value.encoding.get("dtype"))
    has_data = np.isfinite(values) & (values != (np.nan if coding.nodata is None else coding.nodata))
    data = values[has_data]
    if stored_type is None or np.dtype(stored_type).kind != "f":
        if values.dtype.kind == "f" and (np.trunc(data) != data).any():
            return True
        if coding.scale_factor % 1 != 0 or coding.add_offset % 1 != 0:
            return False
        if values.dtype.kind == "f" and stored_type is None:
            return True
        remainders = data % np.float64(coding.scale_factor)
        if remainders.any() and (remainders != coding.add_offset % coding.scale_factor).any():
            return False
    return bool(data.any()) and not is_as_in_its_file(value, values, np.flatnonzero(has_data & (values != 0)))


def is_as_in_its_file(value: Any, values: Any, places: Any) -> bool:
    """Whether a GeoTIFF, or another file that rioxarray has opened, holds a few of the values at these flat places."""
    transform = metadata_of(value, "scaled").georeference()[1]
    with its_file(value) as file:
        if file is None or transform is None:
            return False
        places = np.random.default_rng(0).choice(places, LOOKUPS)
        rows, columns = np.unravel_index(places, values.shape)[-2:]
        centres = np.reshape(transform, (2, 3)) @ [np.ones(LOOKUPS), columns + 0.5, rows + 0.5]
        return all(
            found in bands for found, bands in zip(values.flat[places], file.sample(centres.T.tolist()), strict=True)
        )
