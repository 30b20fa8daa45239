"""A minimum mapping unit in square metres or hectares. The engine knows only pixels."""

from __future__ import annotations

import math
import re
from collections.abc import Mapping
from typing import Any

from . import _native
from ._errors import BadInput
from ._ground import Ground

SQUARE_METRES = {"m2": 1, "m²": 1, "ha": 10_000, "km2": 1_000_000, "km²": 1_000_000}
AMOUNT = re.compile(rf"(^|[,=])\s*(\d+\.?\d*|\.\d+)\s*({'|'.join(SQUARE_METRES)}|px)\s*(?=,|$)")
THOUSANDS = re.compile(r"(?:^|[,=])\s*([1-9]\d{0,2},\d{3})(?!\d)[^,=]*(?:,|$)")
DECIMAL_COMMA = re.compile(rf"(?:^|[,=])\s*([\d.]+,\d[\d.]*\s*(?:{'|'.join(SQUARE_METRES)}))\s*(?:,|$)")


def in_pixels(given: Any, like: str) -> str:
    """A number, a text such as `100m2,road=0` or a dictionary by class, as pixels of the raster `like`."""

    def entry(name: Any, amount: Any) -> str:
        return ("" if name is None else f"{name}=") + str(amount).removesuffix(".0")

    def pixels(found: re.Match[str]) -> str:
        before, amount, unit = found.groups()
        if unit == "px":
            return f"{before}{amount}"
        exact = float(amount) * SQUARE_METRES[unit] / Ground.of(_native.Reader(like)).least_pixel_area()
        return f"{before}{math.ceil(round(exact, 6))}"

    by_class = given if isinstance(given, Mapping) else {None: given}
    entries = [entry(name, amount) for name, amount in by_class.items()]
    for found in filter(None, map(THOUSANDS.search, entries)):
        fix = "write no commas in a number, and put the area for all classes first"
        raise BadInput(f"--min-area has {found[1]!r}; {fix}")
    for found in filter(None, map(DECIMAL_COMMA.search, entries)):
        fix = "write a number with a decimal point, and put the area for all classes first"
        raise BadInput(f"--min-area has {found[1]!r}; {fix}")
    # With a space, the engine cannot take the area for all classes for the end of the one before.
    return re.sub(r",(?=[1-9]\d\d(,|$))", ", ", AMOUNT.sub(pixels, ",".join(entries)))
