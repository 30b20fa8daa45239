"""What the package's `seamline` command can do with vector files, beyond the program that cargo builds."""

from __future__ import annotations

import argparse
import io
import os
import re
import sys
from collections.abc import Callable, Sequence
from typing import Any

from . import _native, _nightly
from ._drawn import Drawing, area_in, check_area_options, readable
from ._errors import BadInput, Error
from ._legends import legend_in
from ._maps import Map
from ._min_area import min_area_options
from ._placement import Placement
from ._polygons import is_polygons, rasterize
from ._predict import predict
from ._product_commands import run_areas, run_diff, run_polygons, run_sample, run_sheets

# The program has these flags too, but takes no vector files for them.
DRAWN = {"learn": ["annotations", "validate"], "evaluate": []}
EXTENDED = ("label", "marginals", "export", "learn", "evaluate")
MAP_FLAGS = ["pins", "aoi", "previous", "min-area"]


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


def add_drawing_flags(parser: argparse._ActionsContainer) -> None:
    parser.add_argument(
        "--field", default="class", help="the field with each feature's code, or its name in the legend"
    )
    parser.add_argument("--layer", help="the layer, if the file has several")
    parser.add_argument("--line-width", help="of lines and points, in metres, or the field that has it")
    parser.add_argument("--smallest-on-top", action="store_true", help="draw larger features first")


def run_rasterize(parser: argparse.ArgumentParser, words: Sequence[str]) -> None:
    """Turn polygons into a raster of annotations or pins"""
    parser.add_argument("polygons", help="a GeoJSON file, a GeoPackage or a Shapefile")
    parser.add_argument("--like", required=True, help="the raster whose grid to take")
    parser.add_argument("-o", "--output", required=True, help="the GeoTIFF to write")
    parser.add_argument("--legend", help="the classes and groups")
    add_drawing_flags(parser)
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
    add_drawing_flags(group)
    for flag in DRAWN.get(command, MAP_FLAGS):
        # A series takes pins for each date.
        repeats: dict[str, Any] = {"action": "append"} if (command, flag) == ("label", "pins") else {}
        group.add_argument(f"--{flag}", help=argparse.SUPPRESS, **repeats)
    if command not in DRAWN:
        group.add_argument("--aoi-layer", metavar="LAYER", help="the layer with the area of interest")
        group.add_argument("--aoi-margin", metavar="PIXELS", type=int, help="also solve so far around that area")
    return ours


def with_rasters(command: str, words: list[str]) -> list[str]:
    """The arguments of one of the program's commands, with a raster in the place of each vector file."""
    own, rest = own_flags(command).parse_known_args(words)
    operands, values = _native.arguments_of([command, *rest])
    if not operands:
        return words
    for name in {*operands, values.get("guide", ""), values.get("like", "")} if command != "evaluate" else ():
        if (index := readable(name)) != name:
            spellings = {flag + name: flag + index for flag in ("", "--guide=", "--like=")}
            rest = [spellings.get(word, word) for word in rest]
            operands, values = _native.arguments_of([command, *rest])
    legend = values.get("legend") or legend_in(values.get("weights"))
    how = own.line_width, own.smallest_on_top, "--trust-input" in rest, "scores" in values, Placement.of(values)

    def swap(old: str, new: Any) -> None:
        rest[len(rest) - 1 - rest[::-1].index(old)] = str(new)

    drawing = Drawing(own.field, own.layer, legend, *how)
    if command == "evaluate":
        # From the last, as `swap` goes, since one file may be the truth of several maps.
        for labels, truth in reversed(list(zip(operands[::2], operands[1::2], strict=False))):
            if is_polygons(truth):
                swap(truth, Drawing(own.field, own.layer, legend or Map(labels).codebook, *how).raster(truth, labels))
    elif command == "learn":
        if not own.annotations:
            if is_polygons(own.validate):
                raise BadInput(f"{own.validate} needs a mosaic to lie on; give --annotations too, or held-out scenes")
            swap(operands[0], drawing.scenes(operands[0]))
        own.validate = own.validate and drawing.scenes(own.validate)
    else:
        check_area_options(own.aoi, own.aoi_layer, own.aoi_margin)
        if is_polygons(own.aoi):
            own.aoi = drawing.burnt(area_in(own.aoi, own.aoi_layer, own.aoi_margin), operands[0])
        if own.min_area:
            options = min_area_options(own.min_area, operands[0], drawing.placement)
            own.min_area = options.pop("min_area")
            rest += [f"--{key.replace('_', '-')}={value}" for key, value in options.items()]
    for flag in DRAWN.get(command, MAP_FLAGS):
        given = getattr(own, flag.replace("-", "_"))
        for value in given if isinstance(given, list) else [] if given is None else [given]:
            is_dated = (
                flag == "pins" and len(operands) > 1 and re.match(r"[^/=]+=", value) and not os.path.exists(value)
            )
            date, sign, file = value.partition("=") if is_dated else ("", "", value)
            rest.append(f"--{flag}={date}{sign}{drawing.raster(file, operands[0]) if is_polygons(file) else file}")
    return rest


def run(words: list[str], program: Callable[[list[str]], int]) -> int:
    """Runs a command line, with the `program` for all that it can do by itself. Gives the exit code."""
    command, rest = words[0] if words else "", words[1:]
    for stream in (sys.stdout, sys.stderr):
        if isinstance(stream, io.TextIOWrapper):
            # As the program does, whatever the locale.
            stream.reconfigure(encoding="utf-8", errors="surrogateescape")
    if command == "help" and rest[:1] and rest[0] in (*COMMANDS, *EXTENDED):
        return run([rest[0], "--help"], program)
    try:
        if own := COMMANDS.get(command):
            own(Parser(f"seamline {command}", description=own.__doc__), rest)
            return 0
        if command in EXTENDED:
            if "-h" in rest or "--help" in rest:
                code = program(words)
                print("\n" + own_flags(command).format_help(), end="")
                return code
            words = [command, *with_rasters(command, rest)]
    except Error as error:
        message = re.sub(r"(\w+)=True", lambda keyword: "--" + keyword[1].replace("_", "-"), str(error))
        print(f"error: {message}", file=sys.stderr)
        return 2 if isinstance(error, BadInput) else 1
    return program(words)
