"""What an xarray still knows of the arrays that it was cut or computed from.

This looks into the wrappers of xarray and the graphs of Dask. Where those are of another kind, it finds nothing.
"""

from __future__ import annotations

import contextlib
import os
import posixpath
import sys
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from ._sources import its_file

# So many rows and columns of a slice are compared with its file's first.
CORNER_SIDE = 256


def roots(value: Any) -> Iterator[tuple[tuple[int, ...], Any]]:
    """The shape of each array that a lazy xarray reads, and that array if it is at hand."""
    data = value.variable._data
    graph = getattr(data, "dask", None)
    wrappers = [data] if graph is None and not value._in_memory else []
    for name, layer in getattr(graph, "layers", {}).items():
        if str(name).startswith("original-"):
            wrappers += layer.values()
        elif not data.dask.dependencies[name]:
            yield (layer.collection_annotations or {}).get("shape", ()), None
    for array in wrappers:
        while type(array).__module__.startswith("xarray") and hasattr(array, "array"):
            array = array.array
        yield getattr(array, "shape", ()), array


def is_cut(value: Any, axes: Sequence[int], transform: Sequence[float]) -> bool:
    """Whether it shows that it was cut along one of these axes, which are -2 or -1, and may not begin where its whole does."""
    with its_file(value) as file:
        if file:
            # `rio.isel_window` gives a slice a transform of its own.
            is_kept = np.equal(transform, file.transform.to_gdal()).reshape(2, 3).all(axis=1)[::-1]
            is_smaller = any(is_kept[axis] and value.shape[axis] != file.shape[axis] for axis in axes)
            return is_smaller and not begins_like(file, value)
    if value._in_memory:
        return any(is_shifted_view(value.data, axis) for axis in axes)
    shapes, own = [shape for shape, _ in roots(value) if len(shape) >= 2], sorted(value.shape[-2:])
    sides = [value.shape[axis] for axis in axes]
    is_whole = any(all(shape.count(side) >= sides.count(side) for side in sides) for shape in shapes)
    return not is_whole and any(np.greater_equal(sorted(shape)[-2:], own).all() for shape in shapes)


def begins_like(file: Any, value: Any) -> bool:
    """Whether a slice's first pixels are those of its file, and vary enough to tell."""
    corner = np.asarray(value[..., :CORNER_SIDE, :CORNER_SIDE])
    band = corner.reshape(-1, *corner.shape[-2:])[0]
    has_data = ~np.isnan(band)
    stored = file.read(window=((0, band.shape[0]), (0, band.shape[1])), boundless=True)
    return len(np.unique(band[has_data])) > 1 and bool((stored[:, has_data] == band[has_data]).all(axis=1).any())


def is_shifted_view(view: Any, axis: int) -> bool:
    whole = getattr(view, "base", None)
    if not isinstance(whole, np.ndarray) or whole.ndim < 2:
        return False
    step, offset = view.strides[axis], view.ctypes.data - whole.ctypes.data
    if step <= 0 or whole.size <= view.size:
        return bool(step < 0)
    lines = zip(whole.shape, whole.strides, strict=True)
    return not any(stride == step and offset // step % side == 0 for side, stride in lines)


def is_from_zarr(variable: Any) -> bool:
    """Arithmetic takes this mark off a Dataset's variables, and leaves it on their coordinates."""
    return bool(variable.encoding.keys() & {"compressor", "compressors"})


def has_a_stores_order(dataset: Any, bands: Sequence[Any]) -> bool:
    """Whether these variables of a Dataset may be in this order only because a Zarr store listed them so."""
    for (store, path), found in stores_of(dataset, bands):
        with contextlib.suppress(KeyError, OSError, ValueError):
            group = sys.modules["zarr"].open_group(store, path=path, mode="r")
            listed = [name for name in group.array_keys() if name in found]
            # Without consolidated metadata, each opening gives another order.
            is_arbitrary = hasattr(group, "metadata") and group.metadata.consolidated_metadata is None
            if len(listed) > 1:
                return is_arbitrary or listed == [name for name in dict.fromkeys(found) if name in listed]
    if any(map(zarr_arrays, bands)):
        return False
    names = [str(band.name) for band in bands]
    has_a_trace = ".zarr" in str(dataset.encoding.get("source")) or any(map(is_from_zarr, dataset.coords.values()))
    return has_a_trace and names == sorted(names)


def stores_of(dataset: Any, bands: Sequence[Any]) -> list[tuple[tuple[Any, str], list[str]]]:
    """The store and the path of each group that the variables may come from, with their names in it."""
    groups: dict[tuple[int, str], tuple[tuple[Any, str], list[str]]] = {}
    for band in bands:
        arrays = zarr_arrays(band)
        for array in arrays:
            path, name = posixpath.split(array.path)
            if len(arrays) == 1 or name == band.name:
                groups.setdefault((id(array.store), path), ((array.store, path), []))[1].append(name)
    # A URL is not opened again, since its keys are not known here.
    if not groups and os.path.isdir(source := str(dataset.encoding.get("source", ""))):
        return [((source, ""), [str(band.name) for band in bands])]
    return list(groups.values())


def zarr_arrays(value: Any) -> list[Any]:
    return [array.get_array() for _, array in roots(value) if type(array).__name__ == "ZarrArrayWrapper"]
