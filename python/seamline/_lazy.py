"""Arrays that are not in memory: Dask's, Zarr's, an xarray over a file, or an open rasterio dataset.

Each is computed once, a part at a time, into a temporary Zarr array. The solver reads a tile more than once, on any
thread, and must find the same values each time, which a lazy computation does not promise.
"""
from __future__ import annotations

import base64
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from ._arrays import georeference, numbers, order_by_name
from ._chunks import Array, ChunkedArray, Georeference, Window, windows
from ._errors import BadInput

CHUNK_SIDE = 256
PART_BYTES_MAX = 64 << 20


@dataclass(frozen=True)
class LazyArray:
    """What is needed of any kind of lazy array. `shape` and `chunk` are (bands, y, x)."""

    shape: Sequence[int]
    chunk: Sequence[int]
    kind: Any
    read: Callable[[Window], Any]
    georeference: Georeference = (None, None)
    nodata: Any = None
    scale: Any = None
    offset: Any = None

    def save(self, path: Path, name: str) -> None:
        store = ChunkedArray(str(path), CHUNK_SIDE)
        kind = numbers(np.empty(0, self.kind), name).dtype
        for part in windows(self.shape[1], self.shape[2], *self.part_size()):
            values = numbers(unmasked(self.read(part), name), name).astype(kind, copy=False).reshape(-1, part.height, part.width)
            for chunk in windows(part.height, part.width, CHUNK_SIDE, CHUNK_SIDE):
                store.put(part.top + chunk.top, part.left + chunk.left, values[(slice(None), *chunk.slices)])
        known = {"nodata": self.nodata, "scale_factor": self.scale, "add_offset": self.offset}
        attributes = {key: float(value) for key, value in known.items() if value is not None and not np.isnan(value)}
        store.finish(self.shape, kind, self.georeference, **attributes)

    def part_size(self) -> list[int]:
        """The rows and columns to compute at once: the array's own chunk, as far as memory allows."""
        chunk_bytes = self.shape[0] * CHUNK_SIDE**2 * np.dtype(self.kind).itemsize
        counts = [math.ceil(side / CHUNK_SIDE) for side in self.chunk[1:]]
        while max(counts) > 1 and math.prod(counts) * chunk_bytes > PART_BYTES_MAX:
            longer = counts.index(max(counts))
            counts[longer] = math.ceil(counts[longer] / 2)
        return [count * CHUNK_SIDE for count in counts]


def as_lazy(value: Any, name: str) -> LazyArray | None:
    """None for an array in memory. An xarray must have its axes in the order (bands, y, x) already."""
    if hasattr(value, "block_shapes"):
        return of_rasterio(value, name)
    is_lazy = not getattr(value, "_in_memory", True) if hasattr(value, "dims") else hasattr(value, "chunks")
    if not is_lazy:
        return None
    if value.ndim not in (2, 3):
        raise BadInput(f"{name} has shape {value.shape}; give it the axes (classes or bands, y, x)")
    return of_array(value)


def of_array(value: Any) -> LazyArray:
    attributes = dict(getattr(value, "attrs", {}))
    # A Zarr array may name its dimensions as an xarray does, but cannot be transposed without being read.
    names: Any = getattr(getattr(value, "metadata", None), "dimension_names", None) or attributes.get("_ARRAY_DIMENSIONS")
    is_named = names and not hasattr(value, "dims")
    axes = [list(names).index(name) for name in order_by_name(names)] if is_named else list(range(value.ndim))

    def read(window: Window) -> Array:
        index = [slice(None)] * value.ndim
        index[axes[-2]], index[axes[-1]] = window.slices
        return computed(value[tuple(index)]).transpose(axes)

    def in_order(sizes: Sequence[int]) -> list[int]:
        return [1, *(sizes[axis] for axis in axes)][-3:]

    chunk = [int(np.max(sizes)) for sizes in value.chunks] if value.chunks else value.shape
    nodata = nodata_of(value, attributes)
    scaling = [] if hasattr(value, "dims") else [attributes.get("scale_factor"), attributes.get("add_offset")]
    return LazyArray(in_order(value.shape), in_order(chunk), value.dtype, read, georeference(value), nodata, *scaling)


def computed(part: Any) -> Array:
    """Dask keeps a mask only if it is asked for its result directly."""
    part = part.compute() if hasattr(part, "compute") else part
    return np.asanyarray(part.data if hasattr(part, "dims") else part)


def unmasked(values: Array, name: str) -> Array:
    if not np.ma.is_masked(values):
        return values
    if values.dtype.kind != "f":
        raise BadInput(f"{name} is a lazy array of integers with a mask; convert it to float32")
    return np.ma.filled(values, np.nan)  # type: ignore[no-any-return]


def nodata_of(value: Any, attributes: dict[str, Any]) -> Any:
    """For a Zarr array, by the rules by which the engine reads its store: docs/rasters.md has them."""
    declared = attributes.get("_FillValue", attributes.get("missing_value", attributes.get("nodata")))
    if isinstance(declared, str):
        try:
            return float(declared)
        except ValueError:
            # This is how xarray writes a float in version 3.
            return np.frombuffer(base64.b64decode(declared), "<f8")[0]
    if declared is not None or not hasattr(value, "fill_value"):
        return declared
    return value.fill_value if value.fill_value != 0 or "_ARRAY_DIMENSIONS" in attributes else None


def of_rasterio(dataset: Any, name: str) -> LazyArray:
    if len({*zip(dataset.dtypes, dataset.scales, dataset.offsets)}) > 1:
        raise BadInput(f"the bands of {name} differ in type or scale; give the file's path instead of the open dataset")
    has_mask = any(flag.name == "per_dataset" for flag in dataset.mask_flag_enums[0])
    if has_mask:
        raise BadInput(f"{name} has a mask or an alpha band; give the file's path instead of the open dataset")

    def read(window: Window) -> Any:
        return dataset.read(window=tuple((part.start, part.stop) for part in window.slices))

    crs = dataset.crs.to_wkt() if dataset.crs else None
    transform = None if dataset.transform.is_identity else dataset.transform.to_gdal()
    return LazyArray(
        shape=(dataset.count, dataset.height, dataset.width),
        chunk=(1, *dataset.block_shapes[0]),
        kind=dataset.dtypes[0],
        read=read,
        georeference=(crs, transform),
        nodata=dataset.nodata,
        scale=dataset.scales[0],
        offset=dataset.offsets[0],
    )
