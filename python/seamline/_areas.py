"""The area of each class of a map: by counting its pixels, and by a stratified sample of reference points.

The estimators are the stratified ones that Olofsson and others (2014) recommend, with the map's classes as strata. Each
point counts with its own pixel's area, so they hold where pixels differ in size too.
"""

from __future__ import annotations

import math
import os
from collections import Counter
from collections.abc import Iterable
from typing import Any

import numpy as np

from . import _native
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


def draw_ranks(source: Map, counts: Array, points: int, random: np.random.Generator) -> dict[int, Array]:
    """Which of each class's pixels are drawn. A row of `counts` has a square's top and left, a code, and its pixels there."""
    pixels = np.bincount(counts[:, 2], counts[:, 3], CODES).astype(np.int64)
    strata = np.flatnonzero(pixels)
    if not len(strata):
        raise BadInput(f"{source.name} has no pixel with a class")
    if points < (least := POINTS_MIN * len(strata)):
        raise BadInput(f"{source.name} has {len(strata)} classes, which need at least {least} points")
    drawn = zip(strata.tolist(), allocate(pixels[strata], points), strict=True)
    return {code: random.choice(pixels[code], count, replace=False) for code, count in drawn}


def placed(ranks: dict[int, Array], counts: Array) -> list[tuple[int, int, int, int]]:
    """The square of each drawn pixel, its code, and its rank there. The squares are in Z-order, so any may stand for its parts."""
    order = np.zeros(len(counts), np.uint64)
    for bit in range(31):
        order |= (counts[:, 0] >> bit & 1).astype(np.uint64) << np.uint64(2 * bit + 1)
        order |= (counts[:, 1] >> bit & 1).astype(np.uint64) << np.uint64(2 * bit)
    wanted: list[tuple[int, int, int, int]] = []
    for code, drawn in ranks.items():
        own = np.flatnonzero(counts[:, 2] == code)
        tops, lefts, _, pixels = counts[own[np.argsort(order[own])]].astype(np.int64).T
        ends = np.cumsum(pixels)
        places = np.searchsorted(ends, drawn, side="right")
        within = drawn - ends[places] + pixels[places]
        wanted += zip(tops[places].tolist(), lefts[places].tolist(), [code] * len(drawn), within.tolist(), strict=True)
    return wanted


def from_the_record(pieces: Pieces, points: int, random: np.random.Generator) -> list[tuple[int, int, int, int]] | None:
    """The pixels that a count of the whole map would give. It reads only the squares in which its record puts them."""
    source, side = pieces.maps[0], pieces.side
    record = np.frombuffer(_native.class_pixels(source.reader.name) or b"", np.uint32).reshape(-1, 6)
    record = record[(record[:, 4] != 255) | source.is_255_a_class]
    if not len(record) or (record[:, :2] % side).any():
        return None
    coarse = record[:, [0, 1, 4, 5]]
    ranks = draw_ranks(source, coarse, points, random)
    corners = np.uint64(record[:, 0]) << np.uint64(32) | record[:, 1]
    is_drawn = np.isin(corners, np.array([top << 32 | left for top, left, _, _ in placed(ranks, coarse)], np.uint64))
    parts = [
        (row, column, top, left)
        for top, left, height, width in np.unique(record[is_drawn, :4], axis=0).tolist()
        for row in range(top, top + height, side)
        for column in range(left, left + width, side)
    ]
    ring = np.array([(0, 0), (1, 0), (1, 1), (0, 1), (0, 0)], float) * side
    zones = [(number, [(ring + (column, row)).tobytes()]) for number, (row, column, _, _) in enumerate(parts)]
    fine, sums = [], Counter[tuple[int, ...]]()
    for number, code, pixels, _ in pieces.engine.totals(None, zones):
        fine.append((*parts[number][:2], code, pixels))
        sums[(*parts[number][2:], code)] += pixels
    # A tile is recorded in the square in which it begins, so tiles that straddle the squares may give other counts.
    if sums != {(top, left, code): pixels for top, left, code, pixels in coarse[is_drawn].tolist()}:
        return None
    return placed(ranks, np.concatenate([coarse[~is_drawn], np.array(fine, np.uint32)]))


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
        wanted = from_the_record(pieces, points, random)
        if wanted is None:
            random, counts = (
                np.random.default_rng(seed),
                np.frombuffer(pieces.engine.counts(), np.uint32).reshape(-1, 4),
            )
            wanted = placed(draw_ranks(source, counts, points, random), counts)
        centres = np.array(pieces.engine.locate(sorted(wanted)))[:, ::-1] + 0.5
        x, y = source.ground.transform @ random.permutation(centres).T
        add(shapely.to_wkb(shapely.points(x, y)), {"class": np.full(len(x), None, object)})
    return os.fspath(output)
