"""What NumPy's arrays and xarrays say of their values, their axes and their place on Earth."""
from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np

from ._errors import BadInput

# The names that tell what an xarray's dimension is. Zarr stores are read by the same ones.
DIMENSION_NAMES = {
    "band": ("band", "bands", "class", "classes", "label", "labels", "channel", "channels"),
    "y": ("y", "northing", "lat", "latitude", "row", "rows", "height"),
    "x": ("x", "easting", "lon", "longitude", "col", "cols", "column", "columns", "width"),
}


def georeference(value: Any) -> tuple[str | None, list[float] | None]:
    """The CRS and the transform of an xarray that has a grid mapping, as rioxarray and CF attach one."""
    if not hasattr(value, "coords"):
        return None, None
    name = value.encoding.get("grid_mapping", value.attrs.get("grid_mapping", "spatial_ref"))
    mapping = value.coords[name].attrs if name in value.coords else {}
    crs = mapping.get("crs_wkt", mapping.get("spatial_ref"))
    stated = [float(number) for number in mapping.get("GeoTransform", "").split()] or None
    axes = [np.asarray(value.coords[dim]) if dim in value.coords else np.empty(0) for dim in value.dims[-2:]]
    if not mapping or any(axis.size < 2 or axis.dtype.kind not in "fiu" for axis in axes):
        return crs, stated
    y, x = (axis.astype(float) for axis in axes)
    down, across = ((axis[-1] - axis[0]) / (axis.size - 1) for axis in (y, x))
    if any(abs(np.diff(axis) - step).max() >= abs(step) / 2 for axis, step in ((y, down), (x, across))):
        return crs, None
    measured = [x[0] - across / 2, across, 0.0, y[0] - down / 2, 0.0, down]
    # The stated transform is exact, but it goes stale when an array is sliced.
    reach = np.array([1, x.size, y.size] * 2) / min(abs(across), abs(down))
    return crs, stated if stated and (abs(np.subtract(stated, measured)) * reach).max() < 0.01 else measured


def numbers(value: Any, name: str) -> np.ndarray[Any, Any]:
    """As an array of a type that the solver reads, without a copy where it is one already."""
    try:
        array = np.asarray(value)
    except (TypeError, ValueError) as error:
        raise BadInput(f"{name} is not an array: {error}") from None
    if array.dtype.kind not in "fiub":
        raise BadInput(f"{name} is a {type(value).__name__} of {array.dtype}; give an array of real numbers")
    if array.dtype == bool:
        return array.view(np.uint8)
    return array.astype(np.float64 if array.itemsize > 8 else array.dtype.newbyteorder("="), copy=False)


def first_bands(value: Any) -> Any:
    """Puts an xarray's axes in the order (bands, y, x). A Dataset gives its one variable, or has one for each band."""
    if hasattr(value, "data_vars"):
        bands = [name for name, band in value.data_vars.items() if band.ndim >= 2]
        value = value[bands[0]] if len(bands) == 1 else value[bands].to_array("band")
    dimensions = getattr(value, "dims", ())
    is_unnamed = all(name == f"dim_{axis}" for axis, name in enumerate(dimensions))
    if is_unnamed or len(dimensions) not in (2, 3):
        return value
    return value.transpose(*order_by_name(dimensions))


def order_by_name(dimensions: Sequence[Any]) -> list[Any]:
    """Two or three dimensions in the order (bands, y, x). All but one of them must have a name that tells its role."""
    roles = list(DIMENSION_NAMES.values())[-len(dimensions) :]
    found = [[name for name in dimensions if str(name).lower() in names] for names in roles]
    unknown = [name for name in dimensions if not any(name in names for names in found)]
    if len(unknown) > 1 or any(len(names) > 1 for names in found):
        raise BadInput(
            f"the dimensions {tuple(dimensions)} do not say which are the rows and the columns; "
            "rename those to 'y' and 'x'"
        )
    return [(names or unknown)[0] for names in found]
