"""What the package's `seamline` command can do with vector files, beyond the program that cargo builds."""

from __future__ import annotations

import argparse
import functools
import io
import json
import re
import sys
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from . import _native, _nightly
from ._drawn import Drawing, Outline, area_in, check_area_options
from ._errors import BadInput, Error
from ._legends import Codebook
from ._maps import Map
from ._min_area import min_area_options
from ._placement import Placement, readable
from ._polygons import is_polygons, rasterize
from ._predict import predict
from ._product_commands import run_areas, run_diff, run_polygons, run_sample, run_sheets
from ._series import files_by_date

# The program has these flags too, but takes no vector files for them.
DRAWN = {"learn": ["guide", "annotations", "validate"], "evaluate": []}
EXTENDED = ("label", "marginals", "export", "learn", "evaluate")
MAP_FLAGS = ["guide", "pins", "aoi", "previous", "min-area"]
DATED = ("guide", "pins")


class Parser(argparse.ArgumentParser):
    """Refuses a flag that is given twice, as the program does. argparse would drop its first value."""

    def __init__(self, *arguments: Any, **keywords: Any) -> None:
        super().__init__(*arguments, **keywords)
        self.register("action", None, StoreOnce)


class StoreOnce(argparse.Action):
    is_given = False

    def __call__(
        self, parser: argparse.ArgumentParser, given: argparse.Namespace, value: Any, flag: str | None = None
    ) -> None:
        if self.is_given:
            raise BadInput(f"{flag} cannot be used multiple times; give it once")
        self.is_given = True
        setattr(given, self.dest, value)


def run_rasterize(parser: argparse.ArgumentParser, words: Sequence[str]) -> None:
    """Turn polygons into a raster of annotations or pins"""
    parser.add_argument("polygons", help="a GeoJSON file, a GeoPackage or a Shapefile")
    parser.add_argument("--like", required=True, help="the raster whose grid to take")
    parser.add_argument("-o", "--output", required=True, help="the GeoTIFF to write")
    parser.add_argument("--legend", help="the classes and groups")
    Drawing.add_flags(parser)
    parser.add_argument("--trust-input", action="store_true", help="let features be hidden, or all lie outside")
    parser.add_argument("--overwrite", action="store_true", help="replace a file that is no raster of one band")
    print("wrote", rasterize(**vars(parser.parse_args(words))))


def run_predict(parser: argparse.ArgumentParser, words: Sequence[str]) -> None:
    """Run an ONNX network over an image, and store its probabilities"""
    parser.add_argument("network", metavar="NETWORK.onnx", help="from (1, bands, y, x) to (1, classes, y, x)")
    parser.add_argument("image", metavar="IMAGE")
    parser.add_argument("-o", "--output", required=True, metavar="OUT.zarr")
    parser.add_argument("--window", type=int, default=512, help="the side of a chunk [default: 512]")
    parser.add_argument("--halo", type=int, default=64, help="what the network sees beyond it [default: 64]")
    parser.add_argument("--scores", default="logits", help="what it returns: logits or probabilities [default: logits]")
    parser.add_argument("--network-output", metavar="NAME", help="the output with the scores, if it has several")
    parser.add_argument("--threads", type=int, help="the cores for the network [default: all that it may use]")
    parser.add_argument("--like", metavar="RASTER", help="resample the image to the grid of this raster")
    parser.add_argument("--crs", help="resample it to a grid in this CRS")
    parser.add_argument("--resolution", metavar="SIZE", type=float, help="the side of that grid's pixels")
    parser.add_argument("--asset", metavar="KEY", help="the image's key, if IMAGE is STAC items")
    parser.add_argument("--aoi", help="a vector file with the polygons to cover")
    parser.add_argument("--aoi-layer", help="the layer, if that file has several")
    parser.add_argument("--shards", action=argparse.BooleanOptionalAction, help="[default: over 268 megapixels]")
    parser.add_argument("--update", action="store_true", help="make only the windows whose image has changed")
    parser.add_argument("--trust-input", action="store_true", help="take an image or logits that look like a mistake")
    print("wrote", predict(**vars(parser.parse_args(words))))


COMMANDS: dict[str, Callable[[argparse.ArgumentParser, Sequence[str]], None]] = {
    "predict": run_predict,
    "rasterize": run_rasterize,
    "polygons": run_polygons,
    "areas": run_areas,
    "diff": run_diff,
    "sample": run_sample,
    "sheets": run_sheets,
    "nightly": _nightly.run,
}


def own_flags(command: str) -> argparse.ArgumentParser:
    """Those that this package adds to one of the program's commands."""
    ours = Parser(f"seamline {command}", argparse.SUPPRESS, add_help=False, allow_abbrev=False)
    group = ours.add_argument_group("Vector files")
    Drawing.add_flags(group)
    for flag in DRAWN.get(command, MAP_FLAGS):
        # A series takes these for each date, and the program says when they cannot be repeated.
        repeats: dict[str, Any] = {"action": "append"} if flag in DATED else {}
        group.add_argument(f"--{flag}", *["--pin"] * (flag == "pins"), help=argparse.SUPPRESS, **repeats)
    if command not in DRAWN:
        group.add_argument("--aoi-layer", metavar="LAYER", help="the layer with the area of interest")
        group.add_argument("--aoi-margin", metavar="PIXELS", type=int, help="also solve so far around that area")
    return ours


def files_of(command: str, own: argparse.Namespace) -> dict[str, list[str]]:
    """The values of those of the program's flags that may name vector files."""
    given = {flag: getattr(own, flag.replace("-", "_")) for flag in DRAWN.get(command, MAP_FLAGS)}
    return {flag: it if isinstance(it, list) else [it] for flag, it in given.items() if it is not None}


def with_rasters(command: str, own: argparse.Namespace, rest: list[str]) -> list[str]:
    """The arguments of one of the program's commands, with a raster in the place of each vector file."""
    drawing = Drawing.of_flags(own, "--trust-input" in rest)
    if command == "evaluate":
        return with_drawn_truths(rest, drawing)
    files = files_of(command, own)
    try:
        _native.reading_in([command, *rest, *as_flags(files)])
    except BadInput:
        # The program says what is wrong, and how the command is used.
        return [*rest, *as_flags(files)]
    operands, values = _native.arguments_of([command, *rest])
    spellings = {name: readable(name) for name in (*operands, values.get("like", ""))}
    spellings |= {f"--like={name}": f"--like={index}" for name, index in spellings.items()}
    rest, operands = ([spellings.get(word, word) for word in part] for part in (rest, operands))
    job = Outline(operands, json.loads(_native.reading_in([command, *rest])))

    if command == "learn":
        if not own.annotations:
            if is_polygons(own.validate):
                raise BadInput(f"{own.validate} needs a mosaic to lie on; give --annotations too, or held-out scenes")
            swap(rest, operands[0], drawing.scenes(operands[0], job.keywords))
        if own.validate and not is_polygons(own.validate):
            files["validate"] = [drawing.scenes(own.validate, job.keywords)]
    else:
        check_area_options(own.aoi, own.aoi_layer, own.aoi_margin)
        if is_polygons(own.aoi):
            files["aoi"] = [str(drawing.burnt(area_in(own.aoi, own.aoi_layer, own.aoi_margin), job.grid))]
        if own.min_area:
            files |= {key.replace("_", "-"): [value] for key, value in min_area_options(own.min_area, job).items()}

    @functools.cache
    def raster(flag: str, file: str) -> str:
        return readable(file) if flag == "guide" else str(drawing.raster(file, job)) if is_polygons(file) else file

    dates = [date for _, date in _native.written_dates(operands, job.keywords.get("dates", []), None)]
    for flag, names in files.items():
        if not (dates and flag in DATED):
            files[flag] = [raster(flag, name) for name in names]
            continue
        by_date = files_by_date(flag, names, dates)
        if any(raster(flag, name) != name for name in by_date.values()):
            files[flag] = [f"{date}={raster(flag, name)}" for date, name in by_date.items()]
    return [*rest, *as_flags(files)]


def with_drawn_truths(words: list[str], drawing: Drawing) -> list[str]:
    """The same for `evaluate`, where each truth is drawn on its own map."""
    operands, values = _native.arguments_of(["evaluate", *words])
    # From the last, as `swap` goes, since one file may be the truth of several maps.
    for labels, truth in reversed(list(zip(operands[::2], operands[1::2], strict=False))):
        if is_polygons(truth):
            features = drawing.features(truth, Codebook.of(values.get("legend")) or Map(labels).codebook)
            swap(words, truth, drawing.burnt(features, Placement.of(values).reader(labels, is_only_a_grid=True)))
    return words


def as_flags(values: Mapping[str, Sequence[str]]) -> list[str]:
    return [f"--{flag}={value}" for flag, several in values.items() for value in several]


def swap(words: list[str], old: str, new: object) -> None:
    words[len(words) - 1 - words[::-1].index(old)] = str(new)


def run(words: list[str], program: Callable[[list[str]], int]) -> int:
    """Runs a command line, with the `program` for all that it can do by itself. Gives the exit code."""
    command, rest = words[0] if words else "", words[1:]
    for stream in (sys.stdout, sys.stderr):
        if isinstance(stream, io.TextIOWrapper):
            # As the program does, whatever the locale.
            stream.reconfigure(encoding="utf-8", errors="surrogateescape")
    if command == "help" and rest[:1] and rest[0] in (*COMMANDS, *EXTENDED):
        return run([rest[0], "--help"], program)
    spoke_in_flags = _native.speak_in_flags(True)
    try:
        if own := COMMANDS.get(command):
            own(Parser(f"seamline {command}", description=own.__doc__), rest)
            return 0
        if command in EXTENDED:
            if "-h" in rest or "--help" in rest:
                code = program(words)
                print("\n" + own_flags(command).format_help(), end="")
                return code
            flags, rest = own_flags(command).parse_known_args(rest)
            # To read and draw may take long, and the result of a command that begins meanwhile must stay.
            if code := _native.begin([command, *rest, *as_flags(files_of(command, flags))]):
                return code
            words = [command, *with_rasters(command, flags, rest)]
    except Error as error:
        message = re.sub(r"(\w+)=True", lambda keyword: "--" + keyword[1].replace("_", "-"), str(error))
        print(f"error: {message}", file=sys.stderr)
        return 2 if isinstance(error, BadInput) else 1
    finally:
        _native.speak_in_flags(spoke_in_flags)
    return program(words)
