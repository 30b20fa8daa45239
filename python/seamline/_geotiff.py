"""Writes a GeoTIFF through GDAL, and reads it back, since rasterio raises nothing if a write fails as it closes a file."""

from __future__ import annotations

import zlib
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from ._chunks import Array, Window
from ._errors import Failed
from ._fork_safety import without_forks
from ._ground import library


@without_forks()
def write_verified(
    path: Path,
    profile: Mapping[str, Any],
    tags: Mapping[str, str],
    parts: Iterable[tuple[Window, Array]],
    palette: Mapping[int, Any] | None = None,
    is_edit: bool = False,
) -> None:
    """One band, from parts that do not overlap. An edit keeps the file's other pixels."""
    rasterio, sums = library("rasterio"), {}
    failure = f"a raster could not be written whole in {path.parent.parent}; is its disk full?"
    try:
        with rasterio.open(path, "r+") if is_edit else rasterio.open(path, "w", "GTiff", count=1, **profile) as file:
            if not is_edit:
                file.update_tags(**tags)
            if palette:
                file.write_colormap(1, palette)
            for part, values in parts:
                window = tuple((side.start, side.stop) for side in part.slices)
                file.write(values, 1, window=window)
                sums[window] = zlib.crc32(values.astype(profile["dtype"], copy=False).tobytes())
        with rasterio.open(path) as file:
            has_all = file.nodata == profile["nodata"] and (file.crs or not profile["crs"])
            if not has_all or any(zlib.crc32(file.read(1, window=it)) != sums[it] for it in sums):
                raise Failed(failure)
    except rasterio.errors.RasterioIOError as error:
        raise Failed(failure) from error
