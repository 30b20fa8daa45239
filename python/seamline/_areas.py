"""The area of each class of a map: by counting its pixels, and by a stratified sample of reference points.

The estimators are the stratified ones that Olofsson and others (2014) recommend, with the map's classes as strata. Each
point counts with its own pixel's area, so they hold where pixels differ in size too.
"""

from __future__ import annotations

import math
import os
from collections.abc import Iterable
from typing import Any

import numpy as np

from ._chunks import Array, Window
from ._errors import BadInput
from ._ground import library
from ._legends import Legend
from ._maps import CODES, NO_DATA, SQUARE_METRES_PER_HECTARE, Amounts, Map, Pieces, check_threads, new_layer
from ._polygons import Features, Place
from ._recorded import recorded_amounts
from ._reprojection import brought
from ._zones import Zones

# A 95% interval is so many standard errors to either side.
ERRORS_95 = 1.96
# A rare class gets so many points, if there are enough for all.
RARE_POINTS = 50
# A stratum's variance needs so many.
POINTS_MIN = 2
# `sample` counts in squares of so many windows each way.
SAMPLE_SPAN = 2


def areas(
    labels: Place,
    *,
    reference: Place | None = None,
    field: str = "class",
    layer: str | None = None,
    legend: Legend | None = None,
    zones: Place | None = None,
    zone_field: str | None = None,
    trust_input: bool = False,
    threads: int | None = None,
) -> dict[str, Any]:
    """Gives `classes`: each one's `value`, `name`, `pixels` and `hectares`, which are None if the map has no CRS.

    `reference` is a file of points with their true class in `field`, drawn at random within each of the map's classes,
    as by `sample`. Each class then also gets `estimated_pixels` and `estimated_hectares`, which allow for the map's
    mistakes, with `margin_pixels` and `margin_hectares` to either side at 95%, and its `users_accuracy` and
    `producers_accuracy`. The whole gets `accuracy` and `margin_accuracy`.

    `zones` is a file of polygons, which the field `zone_field` names. The result then has only `zones`: each one's name
    as `zone`, and the `classes` of the pixels whose centres it covers. With `trust_input`, all may lie outside the map.
    """
    if zones is None and zone_field is not None:
        raise BadInput(f"there are no zones to have the field {zone_field!r}; give their file too")
    if zones is not None and reference:
        raise BadInput("reference points estimate the areas of a whole map, and not of zones; give only one of the two")
    check_threads(threads)
    if zones is not None:
        source = Map(labels, legend)
        districts = Zones(zones, zone_field, layer, source.ground, trust_input)
        amounts: list[Amounts] = [{} for _ in districts.names]
        for zone, code, pixels, hectares in Pieces([source], threads).totals(districts.polygons):
            amounts[zone][code] = pixels, hectares
        named = zip(districts.names, amounts, strict=True)
        return {"zones": [{"zone": name, "classes": classes_of(source, own)} for name, own in named]}

    source = Map(labels, legend, is_only_a_grid=not reference)
    points = Points(source, Features(reference, field, layer, source.codebook)) if reference else None
    if (whole := recorded_amounts(source)) is None:
        source = source if reference else Map(labels, legend)
        whole = {code: (pixels, hectares) for _, code, pixels, hectares in Pieces([source], threads).totals()}
    classes = classes_of(source, whole, points.true.tolist() if points else ())
    return {"classes": classes} | (points.estimate(classes) if points else {})


def classes_of(source: Map, amounts: Amounts, others: Iterable[int] = ()) -> list[dict[str, Any]]:
    """Those that have pixels or a name, and some others."""
    none = 0, 0.0 if source.ground.crs else None
    return [
        {"value": code, "name": source.name_of(code), "pixels": pixels, "hectares": hectares}
        for code in sorted({*source.names, *amounts, *others})
        for pixels, hectares in [amounts.get(code, none)]
    ]


class Points:
    """Reference points, with the true and the mapped class of each."""

    def __init__(self, source: Map, features: Features) -> None:
        shapely, ground = library("shapely"), source.ground
        self.source, self.name = source, features.name
        self.true = np.array(features.codes(), np.int64)
        for index in np.flatnonzero(~np.isin(self.true, [*source.names]))[:1].tolist() if source.names else ():
            fix = "give it its likeliest class, since to leave it out would bias the estimate"
            raise features.error(index, f"has {features.values[index]!r}, which is a group of classes", fix)
        for index in np.flatnonzero(shapely.get_num_coordinates(features.shapes) != 1)[:1].tolist():
            raise features.error(index, "is not one point", "give points, such as `seamline sample` draws")
        points = shapely.points(shapely.get_coordinates(features.shapes))
        # On the date line, a point has two places.
        places, owners = shapely.get_coordinates(brought(points, features.crs, ground), return_index=True)
        pixels = np.floor(~ground.transform @ tuple(places.T)).T
        is_inside = ((pixels >= 0) & (pixels < (ground.width, ground.height))).all(axis=1)
        self.mapped, centres = np.full_like(self.true, NO_DATA), np.zeros((len(points), 2))
        for index, (column, row) in zip(owners[is_inside], pixels[is_inside].astype(int).tolist(), strict=True):
            self.mapped[index], centres[index] = (
                source.read(Window(row, column, 1, 1)).item(),
                (column + 0.5, row + 0.5),
            )
        for index in np.flatnonzero(self.mapped == NO_DATA)[:1].tolist():
            raise features.error(index, f"lies where {source.name} has no class", "draw the points on this map")
        self.hectares = np.ones(len(points))
        if ground.crs:
            self.hectares *= (ground.pixel_area or ground.areas_at(*centres.T)) / SQUARE_METRES_PER_HECTARE

    def estimate(self, classes: list[dict[str, Any]]) -> dict[str, Any]:
        """Adds to each class, and gives what holds for the whole."""
        pixels = np.zeros(CODES, np.int64)
        pixels[[it["value"] for it in classes]] = [it["pixels"] for it in classes]
        counts, strata = np.bincount(self.mapped, minlength=CODES), np.flatnonzero(pixels)
        for code in strata[counts[strata] < np.minimum(POINTS_MIN, pixels[strata])][:1].tolist():
            lack = f"has {counts[code]} points where the map says {self.source.names.get(code, code)}"
            raise BadInput(f"{self.name} {lack}; each class needs at least {POINTS_MIN}, as `seamline sample` gives")
        stratum, sizes, counts = np.searchsorted(strata, self.mapped), pixels[strata], counts[strata]

        def total(values: Array) -> tuple[float, float]:
            """Of some quantity over all pixels, and its margin."""
            means = np.bincount(stratum, values, len(strata)) / counts
            spread = np.bincount(stratum, (values - means[stratum]) ** 2, len(strata)) / np.maximum(counts - 1, 1)
            return float(sizes @ means), ERRORS_95 * math.sqrt(sizes.astype(float) ** 2 @ (spread / counts))

        def share(part: Array, whole: Array) -> float | None:
            of = total(self.hectares * whole)[0]
            return total(self.hectares * part)[0] / of if of else None

        is_right = self.true == self.mapped
        for it in classes:
            is_true, is_mapped = self.true == it["value"], self.mapped == it["value"]
            it["estimated_pixels"], it["margin_pixels"] = total(1.0 * is_true)
            in_hectares = total(self.hectares * is_true) if self.source.ground.crs else (None, None)
            it["estimated_hectares"], it["margin_hectares"] = in_hectares
            it["users_accuracy"] = share(is_true & is_right, is_mapped)
            it["producers_accuracy"] = share(is_true & is_right, is_true)
        (right, margin), whole = total(self.hectares * is_right), total(self.hectares)[0] or 1
        return {"points": len(self.true), "accuracy": right / whole, "margin_accuracy": margin / whole}


def allocate(sizes: Array, points: int) -> Array:
    """Points for strata of these sizes: some for each, and the rest in proportion."""
    counts: Array = np.minimum(sizes, min(RARE_POINTS, max(POINTS_MIN, points // (2 * len(sizes)))))
    room = sizes - counts
    ends = np.rint(np.cumsum(room) / max(room.sum(), 1) * min(points - counts.sum(), room.sum()))
    counts += np.diff(ends, prepend=0).astype(np.int64)
    return counts


def sample(
    labels: Place,
    output: Place,
    *,
    points: int = 500,
    seed: int = 0,
    legend: Legend | None = None,
    overwrite: bool = False,
    threads: int | None = None,
) -> str:
    """Writes a GeoPackage of points, drawn at random within each class of a map, for `areas(reference=...)`.

    Their field `class` is left for you to fill in. They come in random order, and do not show the map's class, which
    would sway whoever judges them. Returns the name of the output.
    """
    if seed < 0:
        raise BadInput(f"seed={seed} is negative; give 0 or more")
    source, random = Map(labels, legend), np.random.default_rng(seed)
    pieces, shapely = Pieces([source], threads, SAMPLE_SPAN), library("shapely")
    with new_layer(output, overwrite, source.ground.crs, "Point") as add:
        tops, lefts, codes, counts = np.frombuffer(pieces.engine.counts(), np.uint32).reshape(-1, 4).T
        pixels = np.bincount(codes, counts, CODES).astype(np.int64)
        strata = np.flatnonzero(pixels)
        if not len(strata):
            raise BadInput(f"{source.name} has no pixel with a class")
        if points < (least := POINTS_MIN * len(strata)):
            raise BadInput(f"{source.name} has {len(strata)} classes, which need at least {least} points")
        # A class's pixels are numbered piece by piece, and row by row within each.
        wanted: list[tuple[int, int, int, int]] = []
        for code, count in zip(strata.tolist(), allocate(pixels[strata], points), strict=True):
            own = np.flatnonzero(codes == code)
            own = own[np.lexsort([lefts[own], tops[own]])]
            ranks, ends = random.choice(pixels[code], count, replace=False), np.cumsum(counts[own], dtype=np.int64)
            places = np.searchsorted(ends, ranks, side="right")
            ranks, own = ranks - ends[places] + counts[own[places]], own[places]
            wanted += zip(tops[own].tolist(), lefts[own].tolist(), [code] * count, ranks.tolist(), strict=True)
        centres = np.array(pieces.engine.locate(sorted(wanted)))[:, ::-1] + 0.5
        x, y = source.ground.transform @ random.permutation(centres).T
        add(shapely.to_wkb(shapely.points(x, y)), {"class": np.full(len(x), None, object)})
    return os.fspath(output)
