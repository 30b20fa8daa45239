"""What an xarray still knows of the arrays that it was computed from.

This looks into the wrappers of xarray and the graphs of Dask. Where those are of another kind, it finds nothing.
"""

from __future__ import annotations

import contextlib
import os
import posixpath
import sys
from collections.abc import Iterator, Sequence
from typing import Any


def roots(value: Any) -> Iterator[Any]:
    """Each array that a lazy xarray reads, or None for one that is not at hand."""
    data = value.variable._data
    graph = getattr(data, "dask", None)
    wrappers = [data] if graph is None and not value._in_memory else []
    for name, layer in getattr(graph, "layers", {}).items():
        if str(name).startswith("original-"):
            wrappers += layer.values()
        elif not data.dask.dependencies[name]:
            yield None
    for array in wrappers:
        while type(array).__module__.startswith("xarray") and hasattr(array, "array"):
            array = array.array
        yield array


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
    return [array.get_array() for array in roots(value) if type(array).__name__ == "ZarrArrayWrapper"]
