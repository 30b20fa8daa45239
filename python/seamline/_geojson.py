"""Counts the points that a GeoJSON file has, since GDAL passes over a malformed feature, part or hole in silence."""

import json
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from ._errors import BadInput

HOLDERS = ("features", "geometry", "geometries")
BETWEEN_DOCUMENTS = re.compile(r"[\s\x1e]*")


class Points(int):
    """Stands for an object, so that a large file's coordinates are never all in memory."""


def positions(coordinates: Any) -> int:
    if not isinstance(coordinates, list) or not coordinates:
        return 0
    return sum(map(positions, coordinates)) if isinstance(coordinates[0], list) else 1


def held(value: Any) -> int:
    return sum(map(held, value)) if isinstance(value, list) else value if isinstance(value, Points) else 0


def counted(members: list[tuple[str, Any]]) -> Points:
    own = sum(positions(value) for key, value in members if key.lower() == "coordinates")
    return Points(sum(held(value) for key, value in members if key.lower() in HOLDERS) or own)


def documents(path: Path, name: str, decoder: json.JSONDecoder) -> Iterator[Any]:
    """The one that a file has, or each of a sequence."""
    text, end = path.read_text("utf-8-sig", "replace"), 0
    try:
        while (gap := BETWEEN_DOCUMENTS.match(text, end)) and gap.end() < len(text):
            document, end = decoder.raw_decode(text, gap.end())
            yield document
    except ValueError as error:
        raise BadInput(f"{name} is not valid JSON ({error}); mend it") from None


def as_collection(path: Path, name: str) -> Path:
    """A copy of a sequence of features, as one FeatureCollection."""
    features = [*documents(path, name, json.JSONDecoder(strict=False))]
    copy = path.with_name(f"{path.stem}-collection.geojson")
    copy.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return copy


def check_all_was_read(path: Path, name: str, points: int) -> None:
    """Refuses a GeoJSON file that has more than so many points."""
    written = sum(map(held, documents(path, name, json.JSONDecoder(object_pairs_hook=counted, strict=False))))
    if written > points:
        raise BadInput(
            f"{name} has {written} points, but only {points} in valid GeoJSON; check that it is one FeatureCollection, "
            'that each feature has "type": "Feature", and the brackets and numbers of their coordinates'
        )
