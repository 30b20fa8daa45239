"""Compares an xarray with the file that it was opened from, where its attributes or its encoding may be out of date."""

from __future__ import annotations

from typing import Any

import numpy as np

from ._ancestry import roots
from ._chunks import Array
from ._look import Look
from ._sources import its_file

# So many rows and columns from its middle are compared.
SIDE = 64


def beside_its_file(value: Any) -> list[tuple[int, Array, Array]]:
    """For each band, its number, some of its values and those that its file has there. It is empty if that is not known."""
    if (
        getattr(value, "dims", ()) != ("band", "y", "x")
        or not set(value.dims) <= set(getattr(value, "coords", ()))
        or not value.size
    ):
        return []
    with its_file(value) as file:
        numbers = value["band"].values.tolist()
        if file is None or not set(numbers) <= set(file.indexes):
            return []
        top, left = (max(0, (side - SIDE) // 2) for side in value.shape[1:])
        part = value[:, top : top + SIDE, left : left + SIDE]
        columns, rows = np.floor(~file.transform @ tuple(np.meshgrid(part["x"], part["y"]))).astype(int)
        window = tuple((it.min(), it.max() + 1) for it in (rows, columns))
        if any(
            start < 0 or end > min(side, start + SIDE) for (start, end), side in zip(window, file.shape, strict=True)
        ):
            return []
        stored = file.read(list(map(int, numbers)), window=window)[:, rows - rows.min(), columns - columns.min()]
    shown = np.asarray(part)
    has_data = np.isfinite(shown) & np.isfinite(stored) & (stored != file.nodata)
    return [(int(number), shown[at][has_data[at]], stored[at][has_data[at]]) for at, number in enumerate(numbers)]


def has_its_files_values(value: Any) -> bool:
    """Whether floats show that they were only masked, and not scaled as well."""
    bands = beside_its_file(value)
    return any(stored.any() for *_, stored in bands) and all((shown == stored).all() for _, shown, stored in bands)


def without_stale_names(value: Any) -> Any:
    """rioxarray's `long_name` outlasts arithmetic, after which a single band may stand for another class."""
    if (
        "long_name" not in value.attrs
        or "band" not in getattr(value, "coords", ())
        or value["band"].dtype.kind not in "iu"
    ):
        return value
    names = np.atleast_1d(value.attrs["long_name"]).tolist()
    if len(names) == 1 and value["band"].size == 1 and not value.encoding:
        # It may be `1 - p`. Without its number the name gives no class its own, but a legend must still agree with it.
        return value.drop_vars("band")
    return value


def check_computes_with_its_mask(value: Any, look: Look) -> None:
    """A lazy computation has dropped the encoding that names its files, but still reads them. If it is made of one
    unmasked file by arithmetic alone, nothing can have put that file's holes back.
    """
    if look.is_trusted or value.encoding or not hasattr(value, "coords") or value.chunks is None:
        return
    arrays, steps = [array for _, array in roots(value)], getattr(getattr(value.data, "dask", None), "layers", ())
    if len(arrays) != 1 or any(str(step).startswith("where") for step in steps):
        return
    array = arrays[0]
    if type(array).__name__ != "RasterioArrayWrapper" or array.masked or array.vrt_params:
        return
    flags = {flag.name for flag in array.manager.acquire().mask_flag_enums[0]}
    if flags == {"per_dataset"} and not {"_FillValue", "nodata"} & value.attrs.keys():
        raise look.refusal("is computed from a file without that file's mask", "open it with masked=True")
