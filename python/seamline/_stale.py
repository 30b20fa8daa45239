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


def beside_its_file(value: Any) -> tuple[Array, Array, list[str]] | None:
    """Some pixels of its bands, the same of all its file's bands with NaN for no data, and the names of those, if known."""
    dimensions, coordinates = list(getattr(value, "dims", ())), getattr(value, "coords", ())
    if len(dimensions) != 3 or dimensions[0] != "band" or not value.size:
        return None
    if not all(it in coordinates and value[it].dtype.kind in "iuf" for it in dimensions):
        return None
    with its_file(value) as file:
        if file is None or not set(value["band"].values.tolist()) <= set(file.indexes) or len(set(file.dtypes)) > 1:
            return None
        top, left = (max(0, (side - SIDE) // 2) for side in value.shape[1:])
        part = value[:, top : top + SIDE, left : left + SIDE]
        columns, rows = np.floor(~file.transform @ tuple(np.meshgrid(part[dimensions[2]], part[dimensions[1]])))
        if not ((rows >= 0) & (rows < file.height) & (columns >= 0) & (columns < file.width)).all():
            return None
        is_near = np.maximum(abs(rows - rows[0, 0]), abs(columns - columns[0, 0])) < SIDE
        rows, columns = rows[is_near].astype(int), columns[is_near].astype(int)
        window = tuple((it.min(), it.max() + 1) for it in (rows, columns))
        stored = file.read(window=window)[:, rows - rows.min(), columns - columns.min()]
        return np.asarray(part)[:, is_near], np.where(stored == file.nodata, np.nan, stored), list(file.descriptions)


def has_its_files_values(value: Any) -> bool:
    """Whether floats show that they were only masked, and not scaled as well."""
    if (found := beside_its_file(value)) is None:
        return False
    shown, stored = found[0], found[1][value["band"].values.astype(int) - 1]
    has_data = np.isfinite(shown) & np.isfinite(stored)
    return bool(stored[has_data].any() and (shown == stored)[has_data].all())


def with_its_files_numbers(value: Any, names: list[str]) -> Any:
    """If each band has exactly the values of one band of the file with these names, the array with those bands' numbers.
    Otherwise None.
    """
    try:
        found = beside_its_file(value)
    except OSError:
        # An array in memory does not need its file any more, and any other fails when it is read.
        return None
    if found is None or found[2] != names:
        return None
    shown, stored, _ = found
    has_data = np.isfinite(shown).all(0) & np.isfinite(stored).all(0)
    shown, stored = shown[:, has_data], stored[:, has_data]
    if (shown == stored[value["band"].values - 1]).all():
        return value
    numbers = [np.flatnonzero((stored == band).all(1)) + 1 for band in shown]
    # Flat bands can be equal by chance.
    if (
        (shown == shown[:, :1]).all(1).any()
        or any(len(it) != 1 for it in numbers)
        or len(np.unique(numbers)) < len(numbers)
    ):
        return None
    return value.assign_coords(band=np.concatenate(numbers))


def without_stale_names(value: Any) -> Any:
    """rioxarray's `long_name` outlasts renumbering, and arithmetic, after which a single band may stand for another class."""
    if (
        "long_name" not in value.attrs
        or "band" not in getattr(value, "coords", ())
        or value["band"].dtype.kind not in "iu"
    ):
        return value
    names = np.atleast_1d(value.attrs["long_name"]).tolist()
    if len(names) == 1 and value["band"].size == 1 and not {"source", "dtype"} & value.encoding.keys():
        # It may be `1 - p`. Without its number the name gives no class its own, but a legend must still agree with it.
        return value.drop_vars("band")
    if len(names) == 1:
        return value
    if (confirmed := with_its_files_numbers(value, names)) is not None:
        return confirmed
    numbers = np.atleast_1d(value["band"].values).tolist()
    if len(set(numbers)) == len(numbers) < len(names) and set(numbers) <= set(range(1, len(names) + 1)):
        # Some bands of a file look like any that were renumbered or joined. Only a legend must agree with their names.
        return value.drop_vars("band").assign_attrs(long_name=[names[number - 1] for number in numbers])
    return value


def check_computes_with_its_mask(value: Any, look: Look) -> None:
    """A lazy computation has dropped the encoding that names its files, but still reads them. If it is made of one
    unmasked file by arithmetic alone, nothing can have put that file's holes back.
    """
    if look.is_trusted or value.encoding or not hasattr(value, "coords") or value.chunks is None:
        return
    arrays, steps = list(roots(value)), getattr(getattr(value.data, "dask", None), "layers", ())
    if len(arrays) != 1 or any(str(step).startswith("where") for step in steps):
        return
    array = arrays[0]
    if type(array).__name__ != "RasterioArrayWrapper" or array.masked or array.vrt_params:
        return
    flags = {flag.name for flag in array.manager.acquire().mask_flag_enums[0]}
    if flags == {"per_dataset"} and not {"_FillValue", "nodata"} & value.attrs.keys():
        raise look.refusal("is computed from a file without that file's mask", "open it with masked=True")
