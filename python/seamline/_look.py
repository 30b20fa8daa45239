"""Refuses an array whose values show that xarray has changed their meaning. The engine looks for all other mistakes."""

from __future__ import annotations

import math
from dataclasses import dataclass
from typing import Any

import numpy as np

from ._chunks import Array
from ._errors import BadInput
from ._metadata import Coding, Metadata, own_metadata
from ._sources import its_file, may_be_scaled

# The rows and the columns that are looked at.
SAMPLE_SIDE = 64
# A square of so many of those is an area, and no chance.
AREA_SIDE = 4
# The usual values for no data, besides 0 and the ends of an integer type. So is any number beyond HUGE.
USUAL_NODATA = (-999, -9999, -99999, -32767, -32768)
HUGE = 1e20
# Probabilities that were rounded to bytes still add up to this part of the whole.
ROUNDED_SUM = 0.95


@dataclass(frozen=True)
class Look:
    """How one argument is looked at."""

    name: str
    is_trusted: bool = False
    scores: str | None = None
    """What its values are said to be, if they are a network's output."""
    bands: list[int] | None = None
    """The places of the only bands that are read, if not all are."""

    @property
    def are_probabilities(self) -> bool:
        return self.scores == "probabilities"

    def refusal(self, fault: str, fix: str) -> BadInput:
        return BadInput(f"{self.name} {fault}; {fix}, or if it is right as it is, say trust_input=True")

    def check(self, value: Any, values: Array) -> None:
        """Looks at the values, as (bands, y, x), of an array or of a part of one."""
        coding = own_metadata(value, self.name).coding()
        self.check_is_unscaled(value, values, coding)
        if self.is_trusted or len(values) == 1 or not values.size:
            return
        sample = values[:, :: math.ceil(values.shape[1] / SAMPLE_SIDE), :: math.ceil(values.shape[2] / SAMPLE_SIDE)]
        if self.bands:
            if len(self.bands) == 1 or max(self.bands) >= len(sample):
                return
            sample = sample[self.bands]
        self.check_is_not_overmasked(sample.reshape(len(sample), -1))
        if coding.nodata is None and coding.valid_range is None and may_be_stacked(value):
            self.check_has_its_nodata(sample)
        if (
            self.scores == "logits"
            and not coding.is_scaled
            and may_be_stacked(value)
            and "scale_factor" not in value.attrs
        ):
            self.check_has_its_scale(sample.reshape(len(sample), -1).astype(float))

    def check_is_unscaled(self, value: Any, values: Array, coding: Coding) -> None:
        """Decoding moves an xarray's scale from its `attrs` to its `encoding`. Arithmetic leaves it where it is."""
        if not self.is_trusted and coding.is_scaled and hasattr(value, "dims") and may_be_scaled(value, values, coding):
            fix = "apply them if you have not, and delete them from its attrs"
            raise self.refusal("has a scale_factor or an add_offset, but may have been scaled already", fix)

    def check_is_not_overmasked(self, pixels: Array) -> None:
        """Masking a nodata value of 0 band by band makes a hole of each pixel in which some class has no chance."""
        is_nan = np.isnan(pixels)
        has_data = ~is_nan.all(axis=0)
        is_partial = is_nan.any(axis=0) & has_data
        if is_partial.sum() < AREA_SIDE:
            return
        is_mistaken = is_partial.sum() > has_data.sum() / 2
        is_scattered = (is_nan[:, is_partial] != is_nan[:, is_partial][:, :1]).any()
        if self.are_probabilities:
            sums = np.nansum(pixels, axis=0, dtype=float)
            lacks_nothing = (sums[is_partial] >= ROUNDED_SUM * sums.max()) | (sums[is_partial] == 0)
            is_mistaken = (is_mistaken or is_scattered) and lacks_nothing.mean() > 0.9
        else:
            is_mistaken &= is_scattered
        if is_mistaken:
            fault = (
                "has pixels that are masked in only some bands, as if its file's nodata value had been masked in each"
            )
            raise self.refusal(fault, "give the file's path, or open it without masking")

    def check_has_its_nodata(self, sample: Array) -> None:
        """`to_dataarray` drops the variables' attributes, and leaves areas that have the nodata value in every band."""
        first = sample[0].astype(float)
        is_usual = np.isin(first, USUAL_NODATA) | ((abs(first) >= HUGE) & np.isfinite(first))
        if sample.dtype.kind in "iu":
            limits = np.iinfo(sample.dtype)
            # In an image of bytes, 255 is white.
            is_usual |= np.isin(first, [0, limits.min, limits.max if limits.bits > 8 or self.are_probabilities else 0])
        if self.are_probabilities:
            # The engine knows that these have no data.
            is_usual &= first != 0
        is_blank = is_usual & (sample == sample[0]).all(axis=0)
        if min(is_blank.shape) < AREA_SIDE:
            return
        areas = np.argwhere(np.lib.stride_tricks.sliding_window_view(is_blank, (AREA_SIDE, AREA_SIDE)).all(axis=(2, 3)))
        for row, column in areas[:1]:
            found = sample[0, row, column].item()
            fault = f"has an area of {found} in every band, but no nodata value, which to_dataarray drops"
            raise self.refusal(fault, f"give the Dataset itself, or state it with .assign_attrs(nodata={found})")

    def check_has_its_scale(self, pixels: Array) -> None:
        """`to_dataarray` drops a scale too. A hard map, whose lead is the same everywhere, is as good at any scale."""
        pixels = np.sort(pixels[:, np.isfinite(pixels).all(axis=0)], axis=0)
        leads = (pixels[-1] - pixels[-2])[pixels[-1] > pixels[0]]
        if (np.trunc(pixels) == pixels).all() and len(np.unique(leads)) > 2:
            fault = "has whole logits but no scale, which to_dataarray drops"
            fix = "give the Dataset itself, or state the scale, even if it is 1, with .assign_attrs(scale_factor=...)"
            raise self.refusal(fault, fix)

    def check_is_no_slice(self, value: Any, about: Metadata) -> None:
        """Slicing keeps an xarray's transform. The engine checks that against its coordinates, or against a stated shape."""
        axes = [axis for axis in (-2, -1) if value.dims[axis] not in value.coords and "xc" not in value.coords]
        has_shape = any(key.endswith(":shape") for key in about.attributes | about.group_attributes)
        transform = axes and value.size and not (self.is_trusted or has_shape) and about.georeference()[1]
        if transform and not is_placed_by_its_file(value, axes, transform):
            fault = "may be a slice without coordinates, whose transform is that of the whole array"
            shape = f'.assign_attrs({{"proj:shape": {list(value.shape[-2:])}}})'
            raise self.refusal(fault, f"give it coordinates, or state that the transform is its own with {shape}")


def is_placed_by_its_file(value: Any, axes: list[int], transform: list[float]) -> bool:
    """Whether, along each of these axes, it is as long as the file that it was read from or has a transform of its own."""
    with its_file(value) as file:
        if file is None:
            return False
        is_moved = np.not_equal(transform, file.transform.to_gdal()).reshape(2, 3).any(axis=1)[::-1]
        return all(is_moved[axis] or value.shape[axis] == file.shape[axis] for axis in axes)


def may_be_stacked(value: Any) -> bool:
    """Whether it is like what `to_dataarray` gives, which has the variables' names as a coordinate."""
    is_named = hasattr(value, "coords") and value.ndim == 3 and value[value.dims[0]].dtype.kind in "OUT"
    return is_named and not value.encoding
