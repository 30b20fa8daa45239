"""A series as Python gives it: a list of paths, or an array with the time axis that its user names."""

from __future__ import annotations

import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from . import _native
from ._errors import BadInput

# The keywords that may differ by date, with the axes of one date's array.
AXES_OF_A_DATE = {"guide": 3, "pins": 2}
# The last word of a dimension's name that says that it has dates.
WORDS_FOR_DATES = ("t", "time", "timestamp", "timestep", "date", "datetime", "year")
# These may also name the bands of a composite.
WORDS_FOR_PERIODS = ("day", "week", "month", "season")


@dataclass(frozen=True)
class Dated:
    """A keyword's values for some dates, by their names."""

    values: dict[str, Any]


@dataclass(frozen=True)
class Stack:
    """The model of each date, oldest first."""

    models: list[Any]
    names: list[str]
    held: int
    """So many of the first keep the maps that they have."""
    time: Any = None
    """The coordinate of the dates, or the name of their dimension, if the input was an xarray."""

    @property
    def written(self) -> list[tuple[int, str]]:
        return list(enumerate(self.names))[self.held :]


def written_dates(model: Any) -> list[tuple[int, str]]:
    return model.written if isinstance(model, Stack) else []


def is_path(value: Any) -> bool:
    return isinstance(value, (str, os.PathLike))


def as_series(model: Any, options: dict[str, Any]) -> tuple[Any, dict[str, Any]]:
    """A `Stack` in the place of a model of several dates, and its options without `time`. It computes no array."""
    options = dict(options)
    time = options.pop("time", None)
    is_list_of_paths = isinstance(model, (list, tuple)) and len(model) > 1 and all(map(is_path, model))
    if time is None and not is_list_of_paths:
        if options.get("dates") is not None:
            raise BadInput(
                "dates= names the dates of a series; give a list of paths, or name the array's time axis with time="
            )
        return model, options
    models, coordinate = along(model, time or 0, "the model"), coordinate_of(model, time)
    if len(models) < 2:
        raise BadInput(f"a series has at least 2 dates, and the model has {len(models)}; leave out time= for one")
    given = options.get("dates")
    if given is None and not is_list_of_paths:
        given = range(len(models)) if coordinate is None else coordinate.values
    inputs = [os.fspath(it) if is_path(it) else "" for it in models]
    hold = None if options.get("hold") is None else as_names([options["hold"]])[0]
    names = [name for _, name in _native.written_dates(inputs, [] if given is None else as_names(given), None)]
    held = len(names) - len(_native.written_dates(inputs, names, hold))
    for key, axes in AXES_OF_A_DATE.items():
        if options.get(key) is not None:
            options[key] = by_date(options[key], key, names, time, coordinate, axes)
    dimension = time if isinstance(time, str) else None
    return Stack(models, names, held, dimension if coordinate is None else coordinate), options | {
        "dates": names,
        "hold": hold,
    }


def as_names(dates: Any) -> list[str]:
    if isinstance(dates, str):
        return dates.split(",")
    values = np.asarray(dates.values if hasattr(dates, "dims") else list(dates))
    if values.dtype.kind == "M":
        # A colon is unfit for a file's name.
        return [str(name).replace(":", "") for name in np.datetime_as_string(values, unit="auto")]
    return [str(value) for value in values.tolist()]


def along(value: Any, time: str | int, what: str) -> list[Any]:
    """Its part for each date."""
    if isinstance(value, (list, tuple)) and time == 0:
        return list(value)
    if isinstance(time, str):
        if time not in getattr(value, "dims", ()):
            raise BadInput(
                f"{what} has no dimension {time!r}; give time= an xarray's dimension, or the number of an axis"
            )
        return [value.isel({time: date}, drop=True) for date in range(value.sizes[time])]
    if hasattr(value, "dims"):
        raise BadInput(f"{what} has named dimensions, so give time= one of {tuple(value.dims)}")
    if time not in (0, 1) or len(getattr(value, "shape", ())) != 4:
        raise BadInput(f"{what} has no time axis {time!r}; give (dates, classes, y, x) with time=0, or a list of dates")
    return [value[(slice(None),) * time + (date,)] for date in range(value.shape[time])]


def coordinate_of(model: Any, time: Any) -> Any:
    if not isinstance(time, str) or time not in model.coords:
        return None
    values = model[time].values
    if values.dtype.kind in "iufM" and not (values[1:] > values[:-1]).all():
        raise BadInput(f"the model's {time} does not rise, and a series is given oldest first; use sortby({time!r})")
    return model[time].variable


def by_date(value: Any, key: str, names: list[str], time: Any, coordinate: Any, axes: int) -> Any:
    """The value as it is if it holds for all dates, and else a `Dated`."""
    if is_path(value):
        files = files_by_date(key, [value], names)
        return value if [*files.values()] == [os.fspath(value)] * len(names) else Dated(files)
    if isinstance(value, Mapping) and not hasattr(value, "dims"):
        keys = as_names(value)
        if unknown := [name for name in keys if name not in names]:
            raise BadInput(f"{key}= names {unknown[0]!r}, and the dates are {names}")
        return filled_in(dict(zip(keys, value.values(), strict=True)), key, names)
    if hasattr(value, "dims"):
        if time not in value.dims:
            return by_own_dates(value, key, names)
        if (
            coordinate is not None
            and time in value.coords
            and not np.array_equal(value[time].values, coordinate.values)
        ):
            raise BadInput(f"{key} has another {time} than the model; align them, or give a dict by the dates' names")
        parts = along(value, time, key)
    elif isinstance(value, (list, tuple)):
        parts = list(value)
    elif len(getattr(value, "shape", ())) == axes + 1 and (key, value.shape[0]) != ("pins", 1):
        parts = along(value, time, key) if axes == 3 and time == 1 else [value[date] for date in range(value.shape[0])]
    else:
        return value
    if len(parts) != len(names):
        raise BadInput(f"{key} has {len(parts)} dates, and the model {len(names)}; give one for all, or one for each")
    return filled_in({name: part for name, part in zip(names, parts, strict=True) if part is not None}, key, names)


def by_own_dates(value: Any, key: str, names: list[str]) -> Any:
    """An xarray that lacks the model's time axis may have one of its own, whose coordinate then names its dates."""
    time = next((dimension for dimension in value.dims if has_dates(value, key, dimension, names)), None)
    if time is None or (key == "guide" and value.sizes[time] == 1):
        return value
    parts = [value.isel({time: date}, drop=True) for date in range(value.sizes[time])]
    if time not in value.coords:
        return by_date(parts, key, names, None, None, AXES_OF_A_DATE[key])
    own = value[time].values
    found = [date_called(date, name, names) for date, name in zip(own, as_names(own), strict=True)]
    dates = [name for name in found if name is not None]
    if len(set(dates)) < len(parts):
        fix = "name them alike with dates=, give a list or a dict, or call that dimension band if it has no dates"
        raise BadInput(f"the {time} of {key} has {as_names(own)}, and the series has the dates {names}; {fix}")
    return Dated(dict(zip(dates, parts, strict=True)))


def has_dates(value: Any, key: str, dimension: Any, names: list[str]) -> bool:
    word, own = str(dimension).lower().rpartition("_")[2].removesuffix("s"), value[dimension].values
    may_be_bands = key == "guide" and len(value.dims) <= AXES_OF_A_DATE[key]
    names_dates = dimension in value.coords and set(as_names(own)) <= set(names)
    if word in WORDS_FOR_DATES or (word in WORDS_FOR_PERIODS and (names_dates or not may_be_bands)):
        return True
    # Bands, rows and columns count from 0 or 1, as dates without names do.
    return bool(own.dtype.kind == "M" or (as_names(own[:1]) not in (["0"], ["1"]) and as_names(own) == names))


def date_called(date: Any, spelt: str, names: list[str]) -> str | None:
    """The name of a series that stands for this date. 2020 and 2020-06 stand for any time within them."""
    if spelt in names:
        return spelt
    if not isinstance(date, np.datetime64):
        return None
    periods = {str(date.astype(f"datetime64[{unit}]")) for unit in "YMD"}
    matches = [name for name in names if name in periods or name in {it.replace("-", "") for it in periods}]
    return matches[0] if len(matches) == 1 else None


def filled_in(values: dict[str, Any], key: str, names: list[str]) -> Dated:
    """These values by date, in which each path has its date's name in the place of {date}."""
    paths = [f"{name}={os.fspath(value)}" for name, value in values.items() if is_path(value)]
    return Dated(values | files_by_date(key, paths, names))


def files_by_date(flag: str, values: Sequence[Any], names: list[str]) -> dict[str, str]:
    """The file that the engine takes from the values of a flag, for each date that has one."""
    files = _native.files_by_date(flag, [os.fspath(value) for value in values], names)
    return {name: file for name, file in zip(names, files, strict=True) if file is not None}
