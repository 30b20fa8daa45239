"""Which of a night's flags reach which of its steps."""

from __future__ import annotations

import argparse
import json
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

from . import _native
from ._drawn import Drawing, Outline
from ._errors import BadInput
from ._placement import readable
from ._polygons import is_polygons

# A night has the time, and learning that ends at its limit is not published.
LEARNING_ROUNDS = 600

GRID = ("--like", "--crs", "--resolution")
# These say what an input is. Scenes have their guides with them, and are no catalogues.
OF_SCENES = ("--scores", "--bands", *GRID)
GUIDE = ("--guide", "--guide-asset")
READING = (*OF_SCENES, *GUIDE, "--asset")
# These say which part of the mosaic is labeled.
EXTENT = ("--aoi", "--aoi-layer", "--aoi-margin", "--window", "--bbox")
# These name files or limits of the one job that makes the night's map.
OF_ONE_JOB = ("--trust-map", "--certificate", "--state", "--key", "--name", "--shards", "--max-rounds")
# These say how far that job is proven. A small trial may stall on what suits a mosaic.
PROOF = ("--tolerance", "--tile")
# These put known labels into the map. Those may be the held-out ones, so no trial takes them.
OVERLAYS = ("--pins", "--pin", "--previous", "--change-cost")

TRUST = "--trust-input"

Values = dict[str, str]


@dataclass(frozen=True)
class Flags:
    """The mosaic has one description, wherever its parts were typed. Every step that reads it gets that."""

    legend: str
    mosaic: Values
    scenes: Values
    """How held-out scenes are read, which is as those to learn from are."""
    bands_of_the_mosaic: Values
    """With no scenes to learn from, a held-out scene takes these too if it has all of the mosaic's bands."""
    learning: list[str]
    """What to learn from, and all flags but the legend."""
    labeling: list[str]
    """All that the night's map takes besides the mosaic's description."""
    confidence: str | None
    drawing: Drawing

    @staticmethod
    def of(options: argparse.Namespace) -> Flags:
        of_learn, learning = taken([*options.vector_flags, *options.learn_flags], READING)
        of_label, labeling = taken(options.label_flags, [*READING, "--confidence"])
        confidence = of_label.pop("--confidence", None)
        own = {name: value for name, value in (("--scores", options.scores), ("--guide", options.guide)) if value}
        if lies_on_the_mosaic(options.train):
            mosaic = agreed(own, of_learn, of_label)
            scenes, bands = only(mosaic, ["--scores"]), only(mosaic, ["--bands"])
            source = [options.mosaic, "--annotations", options.train, *words_of(mosaic)]
        else:
            mosaic = agreed(own, only(of_learn, ["--scores"]), of_label)
            scenes, bands = only(of_learn, OF_SCENES) | only(mosaic, ["--scores"]), {}
            source = [options.train, *words_of(of_learn | scenes)]
        if not taken(learning, ["--max-rounds"])[0]:
            learning += ["--max-rounds", str(LEARNING_ROUNDS)]
        parser = argparse.ArgumentParser("--vector-flags", add_help=False, allow_abbrev=False)
        Drawing.add_flags(parser)
        drawing = Drawing.of_flags(parser.parse_known_args(options.vector_flags)[0], TRUST in options.vector_flags)
        return Flags(options.legend, mosaic, scenes, bands, [*source, *learning], labeling, confidence, drawing)

    @property
    def trust(self) -> list[str]:
        return [TRUST] if TRUST in self.labeling else []

    def outline(self, model: str, reading: Values) -> Outline:
        """What the engine makes of an input with one of these descriptions."""
        words = [
            "label",
            "--dry-run",
            f"--legend={self.legend}",
            *words_of(for_the_engine(reading)),
            *self.trust,
            "MODEL",
        ]
        return Outline([readable(model)], json.loads(_native.reading_in(words)))


def lies_on_the_mosaic(annotations: str) -> bool:
    """Otherwise they are a folder of scenes."""
    return is_polygons(annotations) or _native.is_one_image(annotations)


def taken(words: Sequence[str], names: Collection[str]) -> tuple[Values, list[str]]:
    """The values of the flags with these names, and all other words."""
    values: Values = {}
    rest, unread = [], iter(words)
    for word in unread:
        name, sign, attached = word.partition("=")
        if name not in names:
            rest.append(word)
        elif (value := attached if sign else next(unread, None)) is None:
            raise BadInput(f"{name} needs a value")
        else:
            values = agreed(values, {name: value})
    return values, rest


def agreed(*parts: Values) -> Values:
    """All of them together."""
    values: Values = {}
    for name, value in (entry for part in parts for entry in part.items()):
        if values.setdefault(name, value) != value:
            raise BadInput(f"{name} is both {values[name]} and {value}; give it once, for all of a night's steps")
    return values


def only(values: Mapping[str, str], names: Collection[str]) -> Values:
    return {name: value for name, value in values.items() if name in names}


def for_the_engine(values: Values) -> Values:
    """The same, in which the grid is no tile index that only this package reads."""
    return {name: readable(value) if name == "--like" else value for name, value in values.items()}


def words_of(values: Mapping[str, str]) -> list[str]:
    return [f"{name}={value}" for name, value in values.items()]
