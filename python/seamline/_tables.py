"""Tables of points or shapes. GDAL does not read them for us, since it drops the rows after a stray quotation mark."""

from __future__ import annotations

import csv
import math
import unicodedata
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from ._chunks import Array
from ._errors import BadInput
from ._ground import library

COORDINATES = [("longitude", "latitude"), ("lon", "lat"), ("long", "lat"), ("lng", "lat"), ("x", "y")]
DELIMITERS = ",;\t| "
# The outline of a county takes more than the module allows by default.
CELL_LENGTH_MAX = 2**31 - 1
# So many quotation marks of a line are tried as the stray one.
MARKS_MAX = 32


def plain(name: Any) -> str:
    return " ".join(unicodedata.normalize("NFKC", str(name)).casefold().split())


def column_called(wanted: str, heads: Sequence[str], name: str) -> int | None:
    """The one with that very name, or else with it in another spelling: a Shapefile's fields are often in capitals."""
    found = [at for at, head in enumerate(heads) if head == wanted]
    found = found or [at for at, head in enumerate(heads) if plain(head) == plain(wanted)]
    if len(found) > 1:
        raise BadInput(f"{name} has {len(found)} columns called {wanted!r}; rename all but one")
    return found[0] if found else None


def number_in(cell: Any) -> float:
    try:
        return float(cell)
    except (ValueError, TypeError):
        return math.nan


class Geometry:
    """The columns of a table that say where its rows lie."""

    def __init__(self, heads: Sequence[str], name: str) -> None:
        names = [plain(head) for head in heads]
        self.name, self.heads = name, heads
        self.pair = next((pair for pair in COORDINATES if set(pair) <= set(names)), ())
        self.axes = [at for axis in self.pair if (at := column_called(axis, heads, name)) is not None]
        self.wkt = next((at for at, head in enumerate(names) if head == "wkt" or head.startswith("_wkt")), None)

    def __bool__(self) -> bool:
        return bool(self.axes) or self.wkt is not None

    def is_in(self, cells: Sequence[str]) -> bool:
        """Whether these cells have a place, as those of a row do."""
        cells = [*cells, *[""] * len(self.heads)]
        has_shape = self.wkt is not None and library("shapely").from_wkt(cells[self.wkt], "ignore") is not None
        return has_shape or bool(self.axes) and all(math.isfinite(number_in(cells[at])) for at in self.axes)

    def shapes(self, columns: Sequence[Array], rows: Sequence[str], crs: str | None) -> tuple[Array, str | None]:
        """Those of the named rows, and their CRS. `crs` is the one that the file states."""
        shapely, is_in_degrees = library("shapely"), self.pair not in ((), ("x", "y"))
        if not self:
            fix = "give it the columns longitude and latitude, or x and y"
            raise BadInput(f"{self.name} is a table without shapes, whose first line has {list(self.heads)}; {fix}")
        if self.wkt is not None:
            shapes = shapely.from_wkt(columns[self.wkt].astype(object), on_invalid="ignore")
            # A longitude says which CRS it is in, and WKT does not.
            if crs or not is_in_degrees or (shapely.get_type_id(shapes) > shapely.GeometryType.POINT).any():
                return shapes, crs
        places = np.array([[number_in(cell) for cell in columns[at]] for at in self.axes]).T
        for row, axis in np.argwhere(~np.isfinite(places))[:1]:
            fault = f"has the {self.pair[axis]} {columns[self.axes[axis]][row]!r}"
            raise BadInput(f"{self.name}: {rows[row]} {fault}; write a plain number, with a decimal point")
        if is_in_degrees and not (crs and library("pyproj").CRS(crs).is_geographic):
            crs = "EPSG:4326"
        return shapely.points(places), crs


def rows_of(lines: list[str], delimiter: str) -> Iterator[tuple[int, int, list[str]]]:
    """The first and the last line of each row that is not blank, counted from 1, and its cells."""
    reader, first = csv.reader(lines, delimiter=delimiter, skipinitialspace=True), 1
    for cells in reader:
        if any(cell.strip() for cell in cells):
            yield first, reader.line_num, cells
        first = reader.line_num + 1


def has_place(line: str, delimiter: str, geometry: Geometry) -> bool:
    """Whether a line would be a row but for stray quotation marks. Sound ones beside them may hold a delimiter."""
    marks = [at for at, letter in enumerate(line) if letter == '"'][:MARKS_MAX]
    readings = [line, line.replace('"', ""), *(line[:at] + line[at + 1 :] for at in marks)]
    return any(geometry.is_in(cells) for text in readings for *_, cells in rows_of([text], delimiter))


def read_table(path: Path, name: str) -> tuple[list[int], list[str], list[Array]]:
    """The line of each row of a CSV file, the names of its columns, and their cells."""
    csv.field_size_limit(CELL_LENGTH_MAX)
    with path.open(encoding="utf-8-sig", newline="") as file:
        lines = file.readlines()
    if any("\0" in line for line in lines):
        raise BadInput(f"{name} is not in UTF-8; save it so")
    top = [line for line in lines if line.strip(DELIMITERS + "\r\n")][:1]
    heads_by = {delimiter: next(rows_of(top, delimiter), (0, 0, []))[2] for delimiter in DELIMITERS}
    delimiter = next((it for it, heads in heads_by.items() if len(heads) > 1 and Geometry(heads, name)), ",")
    rows = rows_of(lines, delimiter)
    _, _, heads = header = next(rows, (0, 0, []))
    geometry, rows_below = Geometry(heads, name), list(rows)
    for first, last, cells in [header, *rows_below] if geometry else ():
        # A sound row has its place in only one of its lines, and a header in none.
        places = (has_place(line, delimiter, geometry) for line in lines[first - 1 : last])
        if last > first and sum(places) > (0 if cells is heads else 1):
            fault = f"opens a quotation mark that takes in the rows up to line {last}"
            raise BadInput(f"{name}: line {first} {fault}; close it, or take it out")
        if any(cell.strip() for cell in cells[len(heads) :]):
            fix = f"write numbers with a decimal point, and put quotation marks around a text with {delimiter!r}"
            raise BadInput(f"{name}: line {first} has {len(cells)} cells for {len(heads)} columns; {fix}")
    columns = [[cells[at] if at < len(cells) else "" for *_, cells in rows_below] for at in range(len(heads))]
    return [first for first, *_ in rows_below], heads, [np.array(column, object) for column in columns]
