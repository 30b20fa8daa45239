"""The commands that make something of a finished map, and the tables that they print."""

from __future__ import annotations

import argparse
import json
import warnings
from collections.abc import Callable, Sequence
from typing import Any
from unicodedata import normalize

from ._areas import areas, sample
from ._diff import diff
from ._outlines import polygons
from ._sheets import sheets


def add_map_flags(parser: argparse.ArgumentParser, **maps: str) -> None:
    for name, shown in maps.items():
        parser.add_argument(name, metavar=shown)
    parser.add_argument("--legend", help="the classes' names [default: those in the map]")
    parser.add_argument("--threads", type=int, metavar="N", help="threads to use [default: all cores]")


def add_output_flags(parser: argparse.ArgumentParser, shown: str, about: str, is_required: bool = True) -> None:
    parser.add_argument("-o", "--output", required=is_required, metavar=shown, help=about)
    parser.add_argument("--overwrite", action="store_true", help="replace that output if it exists")


def add_polygon_flags(parser: argparse.ArgumentParser, about: str, is_required: bool) -> None:
    add_output_flags(
        parser, "OUT.gpkg|OUT.parquet", f"{about}a GeoPackage, or a folder of GeoParquet files", is_required
    )
    parser.add_argument("--simplify", metavar="LENGTH", help="how far borders may move: pixels, or metres as in 2m")


def report(
    parser: argparse.ArgumentParser,
    words: Sequence[str],
    find: Callable[..., dict[str, Any]],
    table_of: Callable[[dict[str, Any]], str],
) -> None:
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    given = vars(parser.parse_args(words))
    show = json.dumps if given.pop("json") else table_of
    print(show(find(**given)))


def run_polygons(parser: argparse.ArgumentParser, words: Sequence[str]) -> None:
    """Write a polygon for each patch of a map"""
    add_map_flags(parser, labels="MAP")
    add_polygon_flags(parser, "", is_required=True)
    parser.add_argument("--cluster", metavar="DIR_OR_URL", help="have this cluster's nodes outline the map")
    parser.add_argument("--token-file", metavar="FILE", help="a file with your token for that")
    warnings.formatwarning = lambda message, *_: f"warning: {message}\n"
    print("wrote", polygons(**vars(parser.parse_args(words))))


def run_sample(parser: argparse.ArgumentParser, words: Sequence[str]) -> None:
    """Draw reference points at random within each class of a map"""
    add_map_flags(parser, labels="MAP")
    add_output_flags(parser, "OUT.gpkg", "the GeoPackage to write")
    parser.add_argument("-n", "--points", type=int, default=500, help="how many [default: 500]")
    parser.add_argument("--seed", type=int, default=0, help="another one draws other points")
    print("wrote", sample(**vars(parser.parse_args(words))))


def run_sheets(parser: argparse.ArgumentParser, words: Sequence[str]) -> None:
    """Cut a map into named sheets"""
    add_map_flags(parser, labels="MAP", index="INDEX.gpkg")
    add_output_flags(parser, "FOLDER/{name}.tif", "where the sheets go")
    parser.add_argument("--field", default="name", help="the field with each sheet's name [default: name]")
    parser.add_argument("--layer", help="the layer, if the index has several")
    parser.add_argument("--trust-input", action="store_true", help="take an index that seems to lie elsewhere")
    print("wrote", len(sheets(**vars(parser.parse_args(words)))), "sheets")


def run_areas(parser: argparse.ArgumentParser, words: Sequence[str]) -> None:
    """Give the area of each class of a map, in all or by zone"""
    add_map_flags(parser, labels="MAP")
    parser.add_argument("--zones", help="polygons, such as districts, to count within")
    parser.add_argument("--zone-field", metavar="NAME", help="the field that names them")
    parser.add_argument("--trust-input", action="store_true", help="let all of them lie outside the map")
    parser.add_argument(
        "--reference", metavar="POINTS", help="points with their true class, to estimate the areas from"
    )
    parser.add_argument("--field", default="class", help="the field with that class")
    parser.add_argument("--layer", help="the layer, if the file of zones or points has several")
    report(parser, words, areas, lambda found: table_of_zones(found) if "zones" in found else table_of_areas(found))


def run_diff(parser: argparse.ArgumentParser, words: Sequence[str]) -> None:
    """Give what has changed from one map to another"""
    add_map_flags(parser, earlier="A", later="B")
    add_polygon_flags(parser, "also write the changes as polygons: ", is_required=False)
    report(parser, words, diff, table_of_changes)


def unit_of(entries: list[dict[str, Any]]) -> str:
    return "pixels" if any(entry["hectares"] is None for entry in entries) else "hectares"


def amount(value: float, unit: str) -> str:
    return f"{value:,.{0 if unit == 'pixels' else 2}f}"


def printable(name: object) -> str:
    return "".join(letter if letter.isprintable() else "?" for letter in normalize("NFC", str(name)))


def aligned(rows: list[list[str]], names: int) -> list[str]:
    """The first columns hold names, and the others numbers."""
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return [
        "  ".join([*map(str.ljust, row[:names], widths), *map(str.rjust, row[names:], widths[names:])]) for row in rows
    ]


def rows_of_classes(classes: list[dict[str, Any]], unit: str) -> list[list[str]]:
    whole = sum(it[unit] for it in classes) or 1
    return [
        [printable(it["name"]), str(it["value"]), amount(it[unit], unit), f"{it[unit] / whole:.1%}"] for it in classes
    ]


def table_of_areas(found: dict[str, Any]) -> str:
    unit = unit_of(found["classes"])
    heads, rows = ["class", "value", unit, "share"], rows_of_classes(found["classes"], unit)
    if "accuracy" not in found:
        return "\n".join(aligned([heads, *rows], 1))
    for row, it in zip(rows, found["classes"], strict=True):
        row += [amount(it[f"estimated_{unit}"], unit), f"+/- {amount(it[f'margin_{unit}'], unit)}"]
    summary = f"Accuracy {found['accuracy']:.1%} +/- {found['margin_accuracy']:.1%}, from {found['points']} points."
    return "\n".join([*aligned([[*heads, "estimated", "95% interval"], *rows], 1), summary])


def table_of_zones(found: dict[str, Any]) -> str:
    unit = unit_of([it for zone in found["zones"] for it in zone["classes"]])
    rows = [["zone", "class", "value", unit, "share"]]
    for zone in found["zones"]:
        own = rows_of_classes([it for it in zone["classes"] if it["pixels"]], unit)
        rows += [[printable(zone["zone"]), *row] for row in own or [["-", "-", amount(0, unit), "-"]]]
    return "\n".join(aligned(rows, 2))


def table_of_changes(found: dict[str, Any]) -> str:
    unit = "pixels" if found["changed_hectares"] is None else "hectares"
    changed, compared = found[f"changed_{unit}"], sum(it[unit] for it in found["transitions"] + found["unchanged"])
    rows = [
        [printable(it["from_name"]), printable(it["to_name"]), amount(it[unit], unit)]
        for it in sorted(found["transitions"], key=lambda it: -it[unit])
    ]
    lines = aligned([["from", "to", unit], *rows], 2) if rows else []
    lines.append(f"{amount(changed, unit)} {unit} have changed, or {changed / (compared or 1):.2%}.")
    for which in ("earlier", "later"):
        if alone := found[f"only_{which}"]:
            lines.append(f"{amount(sum(it[unit] for it in alone), unit)} {unit} have a class only in the {which} map.")
    return "\n".join(lines)
