"""Gathers an array's dimensions, attributes and coordinates. The engine reads them, by its rules for a Zarr store."""

from __future__ import annotations

import contextlib
import importlib
import json
import math
import re
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from typing import Any, TypeVar

import numpy as np

from . import _native
from ._calls import log
from ._chunks import Array, Coordinate
from ._errors import BadInput

T = TypeVar("T")

# The attribute with the names of the bands of an array that has no coordinate for them.
BAND_NAMES = "seamline:band_names"
# The attribute with the type of integers that have become floats only so that NaN could mark their holes.
UNMASKED_TYPE = "seamline:unmasked_type"
# The key under which a stack of variables keeps its Dataset's attributes in its `encoding`.
OF_THE_DATASET = "seamline:dataset"
RANGE_NAMES = ("valid_range", "valid_min", "valid_max")
# The coordinates that may give the place of each pixel.
PLACES_OF_PIXELS = ("xc", "yc", "lon", "lat", "longitude", "latitude")
# A longer attribute is none that the engine reads.
ENTRIES_MAX = 4096


@dataclass(frozen=True)
class Coding:
    """How the numbers in an array stand for values."""

    nodata: float | None = None
    valid_range: tuple[float, float] | None = None
    scale_factor: float = 1.0
    add_offset: float = 0.0
    has_other_sign: bool = False
    """Whether signed numbers stand for unsigned ones, or the reverse."""

    @property
    def is_scaled(self) -> bool:
        return (self.scale_factor, self.add_offset) != (1, 0)


@dataclass(frozen=True)
class Metadata:
    """All that is said about the argument `name`, besides its values."""

    name: str
    kind: np.dtype[Any]
    shape: tuple[int, ...]
    dimensions: tuple[str, ...] = ()
    attributes: dict[str, Any] = field(default_factory=dict)
    fill_value: Any = None
    group_attributes: dict[str, Any] = field(default_factory=dict)
    coordinates: dict[str, Coordinate] = field(default_factory=dict)

    def to_json(self) -> str:
        own = {key: getattr(self, key) for key in ("shape", "dimensions", "attributes", "fill_value")}
        coordinates = {
            name: {"shape": it.values.shape, "attributes": it.attributes, "values": telling_values(it.values)}
            for name, it in self.coordinates.items()
        }
        return json.dumps(own | {"group_attributes": [self.group_attributes], "coordinates": coordinates})

    def _ask(self, question: Callable[..., T], *more: str) -> T:
        try:
            return question(self.to_json(), *more)
        except ValueError as error:
            raise BadInput(f"the {self.name} array: {error}") from None

    def axes(self) -> tuple[int | None, int, int]:
        """Those of the bands, if there are several, of the rows and of the columns. Any other has one entry."""
        axes = self._ask(_native.array_axes)
        # Arithmetic reorders an xarray's dimensions, so the answer must not rest on their order.
        turned = replace(self, shape=self.shape[::-1], dimensions=self.dimensions[::-1])
        if self.dimensions and [len(self.shape) - 1 - it for it in turned._ask(_native.array_axes)[1:]] != [*axes[1:]]:
            fix = "rename those to 'y' and 'x'"
            raise BadInput(f"the dimensions {self.dimensions} do not say which are the rows and the columns; {fix}")
        return axes

    def masked_from(self, kind: np.dtype[Any] | None) -> Metadata:
        """The same for floats that were integers of this type before they were masked, if they were."""
        return self if kind is None else replace(self, attributes=self.attributes | {UNMASKED_TYPE: kind.name})

    def coding(self) -> Coding:
        return Coding(*replace(self, coordinates={})._ask(_native.array_coding, self.kind.name))

    def georeference(self) -> tuple[str | None, list[float] | None]:
        return self._ask(_native.array_georeference, self.kind.name)


def own_metadata(value: Any, name: str) -> Metadata:
    """What any array says of itself, without its coordinates."""
    dimensions = getattr(value, "dims", ())
    if not isinstance(dimensions, tuple):
        raise BadInput(f"{name} is a {type(value).__name__} that cannot be read as it is; open its file with xarray")
    is_boolean = str(getattr(value, "dtype", None)) == "bool"
    if not hasattr(value, "dtype") or not (hasattr(value, "attrs") or hasattr(value, "chunks")):
        value = numbers(value, name)
    attributes, fill_value = plain(dict(getattr(value, "attrs", {}))), None
    if hasattr(value, "dims"):
        attributes = decoded(attributes, value.encoding)
    elif hasattr(value, "attrs") and hasattr(value, "fill_value"):
        stated = getattr(getattr(value, "metadata", None), "dimension_names", None)
        dimensions, fill_value = stated or attributes.get("_ARRAY_DIMENSIONS", ()), plain(value.fill_value)
    # The engine takes xarray's mark for booleans that are stored as numbers. On an xarray itself, that would be stale.
    if is_boolean:
        attributes["dtype"] = "bool"
    elif hasattr(value, "dims") and value.dtype != np.int8:
        attributes.pop("dtype", None)
    is_unnamed = all(it in (None, f"dim_{axis}") for axis, it in enumerate(dimensions))
    names = () if is_unnamed else tuple(map(as_key, dimensions))
    return Metadata(
        name, numbers(np.empty(0, value.dtype), name).dtype, tuple(map(int, value.shape)), names, attributes, fill_value
    )


def metadata_of(value: Any, name: str) -> Metadata:
    """An xarray must have its axes in the order (bands, y, x) already."""
    own = own_metadata(value, name)
    if not hasattr(value, "coords"):
        return with_a_known_crs(with_its_group(own, value) if type(value).__module__.startswith("zarr.") else own)
    mapping, dimensions = grid_mapping(value), tuple(map(as_key, value.dims))
    of_pixels = [key for key in PLACES_OF_PIXELS if key in value.coords and value[key].ndim == 2]
    coordinates = {
        as_key(key): coordinate_of(value[key]) for key in (*value.dims, mapping, *of_pixels) if key in value.coords
    }
    if value.ndim == 2 and "band" in value.coords and value["band"].ndim == 0:
        coordinates["band"] = coordinate_of(value["band"].expand_dims("band"))
    attributes = own.attributes | {
        "grid_mapping": as_key(mapping),
        "coordinates": " ".join(of_pixels),
    }
    is_named = own.dimensions or coordinates.keys() & set(dimensions)
    shared = plain(value.encoding.get(OF_THE_DATASET, {}))
    about = with_a_known_crs(
        Metadata(name, own.kind, own.shape, dimensions if is_named else (), attributes, None, shared, coordinates)
    )
    has_lines, keys = coordinates.keys() >= set(dimensions[-2:]), [*attributes, *shared]
    if "transform" in keys and not (
        has_lines or any(key.endswith(":shape") for key in keys) or about.georeference()[0]
    ):
        # With no CRS, and nothing to check it against, so plain a word is not taken for a place.
        attributes.pop("transform", None)
        shared.pop("transform", None)
    return about


def with_its_group(own: Metadata, array: Any) -> Metadata:
    """A Zarr array's coordinates and CRS are other arrays, beside it or in a group further up."""
    groups = list(groups_around(array))
    mapping = str(own.attributes.get("grid_mapping", "spatial_ref")).split(":")[0].split("/")[-1]
    of_pixels = [it for it in str(own.attributes.get("coordinates")).split() if it in PLACES_OF_PIXELS]
    coordinates = {}
    for key in (*own.dimensions, mapping, *of_pixels):
        found = next((group[key] for group in groups if key in group and hasattr(group[key], "dtype")), None)
        if found is not None:
            values = np.asarray(found[...]) if found.ndim else np.zeros(())
            coordinates[key] = plain_coordinate([key] * values.ndim, values, plain(dict(found.attrs)))
    # A group further up may hold the same place at several resolutions.
    shared = {
        key: plain(entry)
        for group in groups[::-1]
        for key, entry in group.attrs.items()
        if group is groups[0] or "transform" not in key.lower()
    }
    placed = replace(own, coordinates=coordinates, group_attributes=shared)
    if "grid_mapping" in own.attributes and not groups and None in placed.georeference():
        raise BadInput(f"{own.name} is a Zarr array without the group that has its place; give the group's path")
    return placed


def groups_around(array: Any) -> Iterator[Any]:
    """From the nearest up. A store may hold an array at a path without any group."""
    zarr, store, path = importlib.import_module("zarr"), array.store, array.path
    # It may have been opened by its own path.
    root, ending, within = str(getattr(store, "root", "")).rpartition(".zarr/")
    if ending and within:
        store, path = root + ending, f"{within}/{path}".rstrip("/")
    while path:
        path = path.rpartition("/")[0]
        with contextlib.suppress(FileNotFoundError, zarr.errors.GroupNotFoundError):
            yield zarr.open_group(store, path=path, mode="r")


def numbers(value: Any, name: str) -> Array:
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


def with_its_type(array: Array, value: Any) -> Array:
    """The `numbers` of a value, as booleans again if they were."""
    return array.view(bool) if array.dtype == np.uint8 and np.asarray(value).dtype == bool else array


def plain(attribute: Any) -> Any:
    """As JSON can hold it."""
    if hasattr(attribute, "to_wkt"):
        return attribute.to_wkt()
    if hasattr(attribute, "to_gdal"):
        return [float(number) for number in attribute][:6]
    if isinstance(attribute, (np.ndarray, np.generic)) and attribute.size <= ENTRIES_MAX:
        attribute = attribute.tolist()
    if isinstance(attribute, Mapping):
        return {str(key): plain(entry) for key, entry in attribute.items()}
    if isinstance(attribute, (list, tuple)) and len(attribute) <= ENTRIES_MAX:
        return [plain(entry) for entry in attribute]
    if isinstance(attribute, (float, np.floating)):
        return float(attribute) if math.isfinite(attribute) else repr(float(attribute))
    if isinstance(attribute, (str, bytes)):
        return (attribute.encode(errors="replace") if isinstance(attribute, str) else attribute).decode(
            errors="replace"
        )
    return attribute if attribute is None or isinstance(attribute, int) else f"a {type(attribute).__name__}"


def as_key(name: Any) -> str:
    """A dimension's name, as a Zarr group can have it."""
    return re.sub(r"\W", "_", str(name))


def decoded(attributes: dict[str, Any], encoding: Mapping[str, Any]) -> dict[str, Any]:
    """xarray unpacks the values, and leaves their valid range as it was stored."""
    stated = {key: attributes[key] for key in RANGE_NAMES if key in attributes}
    packing = {key: plain(encoding[key]) for key in ("scale_factor", "add_offset", "_Unsigned") if key in encoding}
    if not stated or not packing or "scale_factor" in attributes:
        return attributes
    coding = Metadata("decoded", np.dtype(encoding.get("dtype", float)), (), attributes=stated | packing).coding()
    # A little wider, for the rounding of the scale.
    ends = sorted(end * coding.scale_factor + coding.add_offset for end in coding.valid_range or ())
    ends = [end + sign * 1e-6 * (abs(end) + abs(coding.add_offset)) for end, sign in zip(ends, (-1, 1), strict=False)]
    return {key: it for key, it in attributes.items() if key not in stated} | {"valid_range": ends}


def grid_mapping(array: Any) -> str:
    """The name of the coordinate that holds an xarray's CRS."""
    name = str(array.encoding.get("grid_mapping", array.attrs.get("grid_mapping", "spatial_ref")))
    # CF's long form is `NAME: COORDINATE ...`.
    return name.split(":")[0]


def by_their_numbers(names: list[Any]) -> list[str] | None:
    """The names in order, if they are those that GDAL or rioxarray gives to bands that have none."""
    numbered = ([f"{prefix}{number + 1}" for number in range(len(names))] for prefix in ("Band", "band_"))
    return next((order for order in numbered if set(order) == set(names)), None)


def coordinate_of(coordinate: Any) -> Coordinate:
    return plain_coordinate(list(map(as_key, coordinate.dims)), coordinate.variable, plain(coordinate.attrs))


def plain_coordinate(dimensions: list[str], values: Any, attributes: dict[str, Any]) -> Coordinate:
    """With numbers or words as its values."""
    if values.ndim == 0:
        values = np.zeros(())
    elif values.dtype.kind not in "fiu":
        entries = np.asarray(values).ravel().tolist()
        if values.dtype.kind in "Mm" or any(hasattr(entry, "year") for entry in entries):
            attributes["axis"] = "T"
        are_names = all(isinstance(entry, (str, bytes)) for entry in entries) and entries != by_their_numbers(entries)
        values = np.array([plain(entry) if are_names else "" for entry in entries], str).reshape(values.shape)
    return Coordinate(dimensions, values, attributes)


def telling_values(values: Any) -> Any:
    """As the engine wants those of a coordinate: all, or the first column and then the first row."""
    if values.dtype.kind == "U":
        return {"texts": values.ravel().tolist()}
    lines = np.concatenate([values[:, 0], values[0]]) if values.ndim == 2 else np.asarray(values).ravel()
    return (
        {"float32" if values.dtype == np.float32 else "numbers": lines.tolist()}
        if np.isfinite(lines).all()
        else "other"
    )


def with_a_known_crs(metadata: Metadata) -> Metadata:
    """The engine knows EPSG codes and WKT. Here pyproj or rasterio may be at hand, to translate any other spelling."""
    if not metadata.attributes:
        return metadata
    mapping = metadata.coordinates.get(metadata.attributes.get("grid_mapping", ""))
    holders = [*([mapping.attributes] if mapping else []), metadata.attributes, metadata.group_attributes]
    parameters = [dict(holder) for holder in holders if "grid_mapping_name" in holder]
    for holder in holders:
        holder.pop("grid_mapping_name", None)
    if crs := metadata.georeference()[0]:
        holders[0]["crs_wkt"] = as_code_or_wkt(crs)
    elif parameters:
        holders[0]["crs_wkt"] = crs_by_parameters(parameters[0])
    return metadata


def as_code_or_wkt(text: str) -> str:
    """Only these can the engine compare with a file's CRS. Other spellings need pyproj or rasterio, or stay as they are."""
    if code := re.fullmatch(r"(?:.*EPSG(?:/0/|:[\d.]*:|:))?(\d+)", text.strip(), re.IGNORECASE):
        return f"EPSG:{code[1]}" if "," not in text else text
    if re.fullmatch(r"WGS ?84|(.*OGC.*[:/])?CRS:?84", text.strip(), re.IGNORECASE):
        return "EPSG:4326"
    for library, wkt_version in () if "[" in text else (("pyproj", ["WKT1_GDAL"]), ("rasterio", [])):
        with contextlib.suppress(ImportError, RuntimeError, ValueError):
            crs = importlib.import_module(library).CRS.from_user_input(text)
            wkt = str(crs.to_wkt(*wkt_version) or text)
            # The engine compares only projections by their parameters. Without a datum, a code would be a guess.
            number = wkt.startswith("GEOGCS") and 'datum["unknown' not in wkt.lower() and crs.to_epsg()
            return f"EPSG:{number}" if number else wkt
    return text


def crs_by_parameters(attributes: Any) -> str | None:
    """From those of CF's conventions, as rioxarray makes it."""
    with contextlib.suppress(ImportError, KeyError, RuntimeError, TypeError, ValueError):
        crs = importlib.import_module("pyproj").CRS.from_cf(dict(attributes))
        return str(crs.to_wkt())
    log.warning("the map gets no CRS, since the array has only CF's parameters; add one with rio.write_crs")
    return None
