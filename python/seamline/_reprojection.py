"""Shapes of one CRS on a grid of another.

An edge is straight in the CRS that it was drawn in, so it gets further vertices until its image is true to a fraction
of a pixel. Where the grid's CRS cuts the globe open, an edge is *torn*, and its shape is first cut along that meridian.
Those vertices depend on the edge alone, and polygons first take over each other's, so a shared border has one image.
Each shape is a valid polygon, a line or a point, or several of one kind, and stays one shape.
"""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

import numpy as np

from ._chunks import Array
from ._edges import evenly_split, inserted, noded
from ._errors import BadInput
from ._fork_safety import without_forks
from ._ground import LATTICE, Ground, base_of, library, metres_in, turn_of
from ._shapes import cut, repaired, single_parts, with_paths, wrapped

# Every edge gets a vertex every so many pixels, so that no bend can hide between two.
VERTEX_PITCH = 64
# However small the pixels, that cuts no edge into more than so many parts.
EVEN_PARTS_MAX = 1024
ERROR_PIXELS = 0.01
# A vertex that is within both of these of an edge lies on it, but for rounding. The sides of a seam are further apart.
ON_EDGE_PIXELS, ON_EDGE_METRES = 0.001, 0.01
# A projection may stretch a metre so many times over.
STRETCH_MAX = 16
# An edge that is no longer than this is torn if its middle is still so far off.
SHORT_METRES, TEAR_METRES = 250, 50_000
# An interrupted projection has other seams in the north than in the south. In turns, as is the next.
SEAM_LATITUDES = (-1 / 8, 0, 1 / 8)
# What is left out on either side of a seam: about a centimetre.
SEAM_MARGIN = 2.5e-10


@without_forks()
def brought(shapes: Array, crs: str | None, ground: Ground, metres: float = 0, pixels: float = 0) -> Array:
    """What lies more than so many metres and pixels outside the grid may be cut off, or become None."""
    pyproj = library("pyproj")
    if not (crs and ground.crs and len(shapes)):
        return shapes
    source, own = pyproj.CRS(crs), pyproj.CRS(ground.crs)
    spare = metres + pixels * ground.pixel_side() * metres_in(own)
    is_same = source.equals(own, ignore_axis_order=True)
    try:
        moved = shapes if is_same else projected(shapes, source, ground, spare)
    except pyproj.exceptions.ProjError:
        raise BadInput(f"nothing leads from {source.name} to the CRS of {ground.name}; draw in that") from None
    if own.is_geographic:
        moved = wrapped(moved, ground.outline().buffer(spare / metres_in(own)), turn_of(own))
    if not is_same:
        check_nothing_is_lost(shapes, moved, source, ground)
    return moved


def transformer(source: Any, target: Any, runs_on: bool) -> Any:
    """If it `runs_on`, longitudes continue past the date line, where they would begin anew."""
    return library("pyproj").Transformer.from_crs(source, target, always_xy=True, force_over=runs_on)


def projected(shapes: Array, source: Any, ground: Ground, spare_metres: float) -> Array:
    """Far from its middle a projection folds over or ends, so the shapes are cut to the grid's surroundings first."""
    own = library("pyproj").CRS(ground.crs)
    plain, over = (transformer(source, own, runs_on) for runs_on in (False, True))
    places = lattice(ground, over if source.is_geographic else plain)
    there = next((it for it in (over, plain) if returns(ground, it, places).all()), None)
    if there:
        near = surroundings(places, source, spare_metres)
        if source.is_geographic:
            turn = turn_of(source)
            if returns(ground, there, places + np.reshape((turn, 0), (2, 1, 1))).all():
                # Longitudes that are a turn apart meet on the grid, so only one of them is kept.
                near = within_a_turn(near, turn)
            shapes = wrapped(shapes, near, turn)
        shapes = cut(shapes, near)
    way = Way(source, there or (over if own.is_geographic else plain), own, ground)
    if source.is_geographic and not own.is_geographic and there is not over:
        shapes = way.cut_at_seams(shapes)
    moved, is_torn = way.moved(shapes)
    if is_torn.any():
        degrees = own if own.is_geographic else base_of(own)
        in_degrees = Way(source, transformer(source, degrees, False), degrees, ground).unwound(shapes[is_torn])
        if own.is_geographic:
            moved[is_torn] = in_degrees
        else:
            onwards = Way(degrees, transformer(degrees, own, False), own, ground)
            moved[is_torn], is_torn = onwards.moved(onwards.cut_at_seams(in_degrees))
            if is_torn.any():
                raise beyond_the_world(ground)
    return repaired(moved)


def beyond_the_world(ground: Ground) -> BadInput:
    return BadInput(f"a feature reaches beyond what the CRS of {ground.name} can show; clip it to that raster")


@dataclass
class Way:
    """From one CRS to another, as exactly as the pixels of a grid need."""

    source: Any
    there: Any
    target: Any
    ground: Ground

    def __post_init__(self) -> None:
        own = library("pyproj").CRS(self.ground.crs)
        self.pixel_metres = self.ground.pixel_side() * metres_in(own) / (1 if self.target == own else STRETCH_MAX)
        self.rows = (-np.inf, np.inf)
        """Beyond these values of y no detail matters, and Mercator's poles are infinitely far."""
        if self.target == own and not own.is_geographic:
            self.rows = padded(np.array(self.ground.outline().bounds[1::2]), 0)

    def image(self, points: Array) -> Array:
        return np.column_stack(self.there.transform(*points.T))

    def strays(self, first: Array, middle: Array, last: Array) -> Array:
        """The metres by which the image of an edge's middle misses the middle of the image of its ends."""
        low, high = self.rows
        first, middle, last = (np.clip(it, (-np.inf, low), (np.inf, high)) for it in (first, middle, last))
        with np.errstate(invalid="ignore"):
            found: Array = np.hypot(*(middle - (first + last) / 2).T) * metres_in(self.target)
        return np.where(np.isfinite(found), found, 0)

    def followed(self, paths: Array) -> tuple[Array, Array, Array]:
        """The vertices of the images of some lines and rings, the path of each, and the paths that are torn."""
        shapely, unit = library("shapely"), metres_in(self.source)
        pitch = self.pixel_metres / unit * min(VERTEX_PITCH, max(self.ground.height, self.ground.width) / LATTICE)
        points, owners = shapely.get_coordinates(paths, return_index=True)
        if len(paths) > 1 and isinstance(paths[0], shapely.LinearRing):
            tolerance = min(ON_EDGE_PIXELS * self.pixel_metres, ON_EDGE_METRES)
            points, owners = noded(points, owners, tolerance / unit, self.pixel_metres / 4 / unit)
        points, owners = evenly_split(points, owners, pitch, EVEN_PARTS_MAX)
        images, shortest = self.image(points), min(self.pixel_metres / 4, SHORT_METRES) / unit
        edges, torn = np.flatnonzero(owners[1:] == owners[:-1]), [owners[:0]]
        while len(edges):
            middles = (points[edges] + points[edges + 1]) / 2
            bends = self.image(middles)
            strays = self.strays(images[edges], bends, images[edges + 1])
            is_short = np.hypot(*(points[edges + 1] - points[edges]).T) <= shortest
            torn.append(owners[edges[is_short & (strays > TEAR_METRES)]])
            is_halved = ~is_short & (strays > min(ERROR_PIXELS * self.pixel_metres, TEAR_METRES))
            edges = edges[is_halved]
            points, owners = inserted(points, owners, edges, middles[is_halved])
            images = np.insert(images, edges + 1, bends[is_halved], axis=0)
            edges = ((edges + np.arange(len(edges)))[:, None] + [0, 1]).ravel()
        return images, owners, np.concatenate(torn)

    def moved(self, shapes: Array) -> tuple[Array, Array]:
        """The images of some shapes, and whether each is torn. One of which the target shows nothing becomes None."""
        is_torn, is_shown, is_beyond = np.zeros((3, len(shapes)), bool)

        def follow(paths: Array, shape_of: Array) -> tuple[Array, Array]:
            images, owners, torn = self.followed(paths)
            is_finite = np.isfinite(images[:, 0]) & np.isfinite(images[:, 1])
            is_torn[shape_of[torn]] = True
            is_shown[shape_of[owners[is_finite]]] = is_beyond[shape_of[owners[~is_finite]]] = True
            return np.where(is_finite[:, None], images, 0), owners

        moved = with_paths(shapes, follow)
        if (is_shown & is_beyond).any():
            raise beyond_the_world(self.ground)
        moved[is_beyond] = None
        return moved, is_torn

    def unwound(self, shapes: Array) -> Array:
        """The images of torn shapes in a geographic CRS, within one turn of longitudes."""
        shapely, turn = library("shapely"), turn_of(self.target)

        def unwind(path: Any, is_ring: bool) -> Any:
            points, _, _ = self.followed(np.array([path]))
            points[:, 0] = np.unwrap(points[:, 0], period=turn)
            if is_ring and abs(points[-1, 0] - points[0, 0]) > turn / 2:
                # It goes around a pole.
                pole = np.array([(0, turn / 4), (0, -turn / 4)])
                inner = np.column_stack(self.there.transform(*pole.T, direction="INVERSE"))
                is_northern = shapely.contains_xy(shapely.Polygon(path), *inner[0])
                points = np.vstack([points, [(end[0], pole[0 if is_northern else 1, 1]) for end in points[[-1, 0]]]])
            (shape,) = repaired(np.array([shapely.Polygon(points) if is_ring else shapely.LineString(points)]))
            return within_a_turn(shape, turn)

        def image_of(part: Any) -> Any:
            if not isinstance(part, shapely.Polygon):
                return unwind(part, False)
            shell, *holes = (unwind(ring, True) for ring in shapely.get_rings(part))
            return shapely.difference(shell, shapely.union_all(holes)) if holes else shell

        images = [shapely.union_all([*map(image_of, single_parts([shape])[0])]) for shape in shapes]
        return np.array(images, object)

    def seams(self) -> list[float]:
        """The longitudes at which the target cuts the globe open. The source is geographic."""
        turn, found = turn_of(self.source), set()
        for latitude in SEAM_LATITUDES:
            # No projection has its seam at these.
            ends = (np.arange(360) + 0.123) / 360 * turn
            spans = np.column_stack([ends, ends + turn / 360])
            while spans[0, 1] - spans[0, 0] > SEAM_MARGIN * turn / 4:
                longitudes = np.column_stack([spans[:, 0], spans.mean(axis=1), spans[:, 1]])
                images = np.dstack(self.there.transform(longitudes, np.full_like(longitudes, latitude * turn)))
                with np.errstate(invalid="ignore"):
                    steps = np.linalg.norm(np.diff(images, axis=1), axis=-1) * metres_in(self.target)
                spans = np.where((steps[:, 0] > steps[:, 1])[:, None], longitudes[:, :2], longitudes[:, 1:])
            found |= set(spans.mean(axis=1)[np.isfinite(steps.sum(axis=1)) & (steps.max(axis=1) > TEAR_METRES)])
        return sorted(found)

    def cut_at_seams(self, shapes: Array) -> Array:
        shapely, turn = library("shapely"), turn_of(self.source)
        meridians = np.unique(np.add.outer(self.seams(), turn * np.arange(-2, 2)))
        if not len(meridians):
            return shapes
        gaps = shapely.box(meridians - SEAM_MARGIN * turn, -turn, meridians + SEAM_MARGIN * turn, turn)
        land = shapely.difference(shapely.box(-3 * turn, -turn, 3 * turn, turn), shapely.union_all(gaps))
        return np.where(shapely.get_dimensions(shapes) == 0, shapes, cut(shapes, land))


def within_a_turn(shape: Any, turn: float) -> Any:
    """A shape of a geographic CRS, with its longitudes on either side of the prime meridian."""
    globe = library("shapely").box(-turn / 2, -turn / 4, turn / 2, turn / 4)
    return cut(wrapped(np.array([shape]), globe, turn), globe)[0]


def lattice(ground: Ground, there: Any = None) -> Array:
    """The x and y of some places all over a grid, in its own CRS or in that from which `there` leads to it."""
    places = np.meshgrid(*(np.linspace(0, count, LATTICE) for count in (ground.width, ground.height)))
    x, y = ground.transform @ tuple(places)
    return np.array(there.transform(x, y, direction="INVERSE") if there else (x, y))


def returns(ground: Ground, there: Any, places: Array) -> Any:
    """Whether each place of the lattice comes back to within a pixel of where it was."""
    with np.errstate(invalid="ignore"):
        return np.hypot(*(np.array(there.transform(*places)) - lattice(ground))) < ground.pixel_side()


def padded(values: Array, spare: float) -> tuple[float, float]:
    spare += np.ptp(values) / 8
    return values.min() - spare, values.max() + spare


def surroundings(places: Array, crs: Any, spare_metres: float) -> Any:
    """An area that holds these places with room to spare, and so many metres around them."""
    shapely, x = library("shapely"), np.sort(places[0], axis=None)
    spare, pole = STRETCH_MAX * spare_metres / metres_in(crs), turn_of(crs) / 4 if crs.is_geographic else np.inf
    south, north = np.clip(padded(places[1], spare), -pole, pole)
    # They may lie on both sides of the line at which the CRS cuts the globe.
    sides = [padded(side, spare) for side in np.split(x, np.flatnonzero(np.diff(x) > np.ptp(x) / 2) + 1)]
    return shapely.union_all([shapely.box(west, south, east, north) for west, east in sides])


def check_nothing_is_lost(shapes: Array, moved: Array, source: Any, ground: Ground) -> None:
    """Each place of the lattice that a polygon covers in its own CRS must still be covered."""
    shapely, there = library("shapely"), transformer(source, ground.crs, False)
    places = lattice(ground, there)
    theirs, ours = (shapely.points(*it[:, returns(ground, there, places)]) for it in (places, lattice(ground)))
    covering, covered = shapely.STRtree(theirs).query(shapes, "contains_properly")
    slack = ground.pixel_side() * (2 + max(ground.height, ground.width) / 1000)
    shapely.prepare(moved[covering])
    if not shapely.dwithin(moved[covering], ours[covered], slack).all():
        raise BadInput(f"a feature cannot be brought into the CRS of {ground.name}; reproject and clip it first")
