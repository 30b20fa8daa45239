"""A Dataset's variables as the bands of one array."""

from __future__ import annotations

import re
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

from ._ancestry import has_a_stores_order, is_from_zarr
from ._errors import BadInput
from ._metadata import BAND_NAMES, OF_THE_DATASET, RANGE_NAMES, by_their_numbers, grid_mapping, own_metadata

CODING_NAMES = {
    "_FillValue",
    "missing_value",
    "nodata",
    "nodatavals",
    "scale_factor",
    "add_offset",
    "scales",
    "offsets",
    "_Unsigned",
    *RANGE_NAMES,
}

# Unlike `to_dataarray`, this keeps the variables' nodata value and scale.
HOW_TO_STACK = (
    'stack them in the order that you mean, with xarray.concat([dataset["first"], dataset["second"], ...], "band")'
)


def rasters_in(dataset: Any) -> list[Any]:
    """Its variables that have rows and columns, but for the bounds of its coordinates."""
    bounds = {coordinate.attrs.get("bounds") for coordinate in dataset.coords.values() if coordinate.ndim}
    return [band for band in dataset.data_vars.values() if band.ndim >= 2 and band.name not in bounds]


def stacked_variables(dataset: Any, name: str, classes: Sequence[str] = ()) -> Any:
    bands = rasters_in(dataset)
    if not bands:
        raise BadInput(f"{name} is a Dataset without a variable that has rows and columns")
    if len(bands) > 1 and any(sum(side > 1 for side in band.shape) > 2 for band in bands):
        shapes = {band.name: dict(band.sizes) for band in bands}
        raise BadInput(f"{name} has the variables {shapes}; give one of them, or only such as have one band each")
    bands = [with_coding_of(dataset, band, name) for band in in_order(bands, name, classes)]
    codings = [own_metadata(band, name).coding() for band in bands]
    if len({replace(coding, valid_range=None) for coding in codings}) > 1:
        raise BadInput(f"the variables of {name} differ in fill value or scale; open them with mask_and_scale=True")
    # Unless it was opened with decode_coords="all", a Dataset has its grid mapping among its variables.
    mapping, names = grid_mapping(bands[0]), [band.name for band in bands]
    dataset = dataset.set_coords(mapping) if mapping in dataset.data_vars else dataset
    if len(bands) == 1:
        stacked = dataset[names[0]].copy(deep=False)
    else:
        stacked = dataset[names].isel(band=0, missing_dims="ignore").drop_vars("band", errors="ignore").to_array("band")
    stacked.attrs = dict(bands[0].attrs)
    descriptions = [str(band.attrs.get("long_name", "")) for band in bands]
    # GDAL describes a band without a name by its number.
    if by_their_numbers(names) and len(set(descriptions)) == len(bands) and "GDAL Band Number 1" not in descriptions:
        stacked.attrs[BAND_NAMES] = descriptions
    stacked.encoding = bands[0].encoding | {OF_THE_DATASET: dict(dataset.attrs)}
    if len(set(codings)) > 1:
        # An array has one valid range, which must then hold those of all its bands.
        stacked.attrs = {key: it for key, it in stacked.attrs.items() if key not in RANGE_NAMES}
        stacked.encoding = {key: it for key, it in stacked.encoding.items() if key not in CODING_NAMES}
        if all(coding.valid_range for coding in codings):
            ends = [
                end if stacked.dtype.kind == "f" else int(end) for coding in codings for end in coding.valid_range or ()
            ]
            stacked.attrs["valid_range"] = [min(ends), max(ends)]
    if len({repr([band.encoding.get(key) for key in sorted(CODING_NAMES)]) for band in bands}) > 1:
        stacked.encoding.pop("_FillValue", None)
    return stacked


def with_coding_of(dataset: Any, band: Any, name: str) -> Any:
    """`to_dataset("band")` moves an array's attributes to the Dataset, and leaves its variables none."""
    if band.attrs.keys() & CODING_NAMES or "scale_factor" in band.encoding:
        return band
    coded = band.assign_attrs({key: it for key, it in dataset.attrs.items() if key in CODING_NAMES})
    if band.attrs and own_metadata(coded, name).coding().is_scaled:
        fix = "move it to the variables' attrs, or delete it"
        raise BadInput(f"{name} states a scale, and its variable {band.name} does not; {fix}")
    return coded


def in_order(bands: list[Any], name: str, classes: Sequence[str]) -> list[Any]:
    """By the names of the classes or of GDAL's bands, if the variables have those, and otherwise as they are listed."""
    by_name = {str(band.name): band for band in bands}
    if sorted(classes) == sorted(by_name):
        return [by_name[it] for it in classes]
    if order := by_their_numbers(list(by_name)):
        if list(by_name) not in (order, sorted(order)):
            fix = f"give their store's path, or {HOW_TO_STACK}"
            raise BadInput(f"{name} lists the variables {list(by_name)} out of the order of their numbers; {fix}")
        return [by_name[it] for it in order]
    if len(bands) > 1 and all(map(is_from_zarr, bands)):
        raise BadInput(
            f"{name} has the variables {list(by_name)} from a Zarr store, which keeps no order; {HOW_TO_STACK}"
        )
    return bands


def check_order_is_chosen(value: Any, name: str, known: Sequence[Sequence[str]] = ()) -> None:
    """Refuses a Dataset that was computed from a store, and has its order, unless a `known` list has the same names."""
    bands = rasters_in(value) if hasattr(value, "data_vars") else []
    names = [str(band.name) for band in bands]
    if len(names) < 2 or sorted(names) in map(sorted, known) or by_their_numbers(names):
        return
    # Such as class_11, class_21 and class_22.
    counts = [[int(digits) for digits in re.findall(r"\d+", it)] for it in names]
    are_counted = all(counts) and counts == sorted(counts) and counts[0] != counts[-1]
    if not are_counted and has_a_stores_order(value, bands):
        fix = f"{HOW_TO_STACK}, or if it is right, say trust_input=True"
        raise BadInput(f"{name} has the variables {names} in an order that a Zarr store may have given them; {fix}")
