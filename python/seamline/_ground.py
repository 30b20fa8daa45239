"""Where a raster's pixels lie on the ground, and how large they are there."""

from __future__ import annotations

import importlib
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np

from . import _native
from ._chunks import Array, Window
from ._errors import BadInput

# A projection's own areas are used if they are this close to those on the ground, as UTM's are and Mercator's are not.
AREA_TOLERANCE = 0.01
# The areas of a window's pixels are interpolated between so many places each way.
LATTICE = 33
# A straight edge is bent by a change of CRS. It gets a vertex every so many pixels first.
VERTEX_PITCH = 64
GEOCENTRIC = "EPSG:4978"
EARTH_RADIUS = 6_371_000


def library(name: str) -> Any:
    try:
        return importlib.import_module(name)
    except ImportError:
        raise BadInput(f"polygons need {name}; run `pip install 'seamline[polygons]'`") from None


@dataclass
class Ground:
    """A raster's grid. Without a georeference, its coordinates are columns and rows."""

    name: str
    height: int
    width: int
    crs: str | None
    transform: Any
    is_placed: bool

    @staticmethod
    def of(reader: _native.Reader) -> Ground:
        affine, (crs, stated), (_, height, width) = library("rasterio").Affine, reader.georeference, reader.shape
        transform = affine.from_gdal(*stated) if stated else affine.identity()
        return Ground(reader.name, height, width, crs if stated else None, transform, bool(stated))

    def outline(self) -> Any:
        corners = [(0, 0), (self.width, 0), (self.width, self.height), (0, self.height)]
        return library("shapely").Polygon([self.transform @ corner for corner in corners])

    def sides(self, columns: Any, rows: Any) -> tuple[Array, Array]:
        """The steps to the next column and to the next row at these places, as vectors in space, in metres."""
        to_space = library("pyproj").Transformer.from_crs(self.crs, GEOCENTRIC, always_xy=True)

        def at(across: float, down: float) -> Any:
            x, y = self.transform @ (np.asarray(columns) + across, np.asarray(rows) + down)
            return np.stack(to_space.transform(x, y, np.zeros_like(x)), -1)

        with np.errstate(invalid="ignore"):
            return at(0.5, 0) - at(-0.5, 0), at(0, 0.5) - at(0, -0.5)

    def _lattice_areas(self, part: Window) -> Array:
        columns = np.linspace(part.left + 0.5, part.left + part.width - 0.5, LATTICE)
        rows = np.linspace(part.top + 0.5, part.top + part.height - 0.5, LATTICE)
        across, down = self.sides(*np.meshgrid(columns, rows))
        with np.errstate(invalid="ignore"):
            areas: Array = np.nan_to_num(np.linalg.norm(np.cross(across, down), axis=-1), posinf=0)
        return areas

    @cached_property
    def pixel_area(self) -> float | None:
        """In square metres, if all pixels have about the same."""
        crs = library("pyproj").CRS(self.crs)
        if crs.is_geographic:
            return None
        area = float(abs(self.transform.determinant) * crs.axis_info[0].unit_conversion_factor ** 2)
        if crs.is_engineering:
            return area
        real = self._lattice_areas(Window(0, 0, self.height, self.width))
        return area if (abs(real / area - 1) <= AREA_TOLERANCE).all() else None

    def least_pixel_area(self) -> float:
        """In square metres, for a grid whose pixels do not differ too much."""
        if not self.crs:
            raise BadInput(f"{self.name} has no CRS, so the size of its pixels is not known; give the area in pixels")
        if self.pixel_area is not None:
            return self.pixel_area
        areas = self._lattice_areas(Window(0, 0, self.height, self.width))
        if not areas.max() < 2 * areas.min():
            raise BadInput(f"some pixels of {self.name} are over twice as large as others; give the area in pixels")
        return float(areas.min())

    def areas(self, part: Window) -> Array:
        """Of each pixel of a window, in square metres. The grid must have a CRS."""
        if self.pixel_area is not None:
            return np.broadcast_to(self.pixel_area, (part.height, part.width))

        def weights(count: int) -> Array:
            places = np.linspace(0, LATTICE - 1, count)
            spread: Array = np.maximum(0, 1 - abs(places[:, None] - np.arange(LATTICE)))
            return spread

        areas: Array = weights(part.height) @ self._lattice_areas(part) @ weights(part.width).T
        return areas

    def check_can_place(self, name: str, shapes: Array, crs: str | None, is_crs_chosen: bool) -> None:
        """Refuses to take places on the ground for the columns and rows of a grid without a georeference."""
        if self.is_placed or not crs or not len(shapes):
            return
        shapely, theirs = library("shapely"), library("pyproj").CRS(crs)
        if theirs.is_engineering or theirs.name.startswith("Undefined"):
            return
        points = shapely.get_coordinates(shapes)
        look_like_degrees = (abs(points) <= (360, 90)).all() and (points % 0.5).any()
        if is_crs_chosen or look_like_degrees:
            fix = "give a file or an xarray that has one, or if it is drawn in pixels, say trust_input=True"
            raise BadInput(f"{name} is in {theirs.name}, and {self.name} has no georeference; {fix}")

    def brought(self, shapes: Array, crs: str | None, margin: float = 0) -> Array:
        """Shapes of some CRS in this grid's. What lies over `margin` metres outside may be cut off, or become None."""
        pyproj = library("pyproj")
        if not (crs and self.crs and len(shapes)):
            return shapes
        source, own = pyproj.CRS(crs), pyproj.CRS(self.crs)
        is_same = source.equals(own, ignore_axis_order=True)
        try:
            moved = shapes if is_same else self._projected(shapes, source, own, margin)
        except pyproj.exceptions.ProjError:
            raise BadInput(f"nothing leads from {source.name} to the CRS of {self.name}; draw in that") from None
        moved = wrapped(moved, self.outline(), turn_of(own)) if own.is_geographic else moved
        if not is_same:
            self._check_nothing_is_lost(shapes, moved, source)
        return moved

    def _projected(self, shapes: Array, source: Any, own: Any, margin: float) -> Array:
        """Far from its middle a projection folds over or ends, so the shapes are cut to this grid's surroundings first."""
        shapely, transformer = library("shapely"), library("pyproj").Transformer.from_crs
        plain, over = (transformer(source, own, always_xy=True, force_over=it) for it in (False, True))
        # Longitudes may run on past the date line, where projected coordinates begin anew.
        places = self._lattice(over if source.is_geographic else plain)
        there = next((it for it in (over, plain) if self._returns(it, places).all()), None)
        if there:
            near = surroundings(places, source, margin)
            shapes = cut(wrapped(shapes, near, turn_of(source)) if source.is_geographic else shapes, near)
        there = there or (over if own.is_geographic else plain)
        with np.errstate(invalid="ignore"):
            steps = np.hypot(*np.diff(places)) * (LATTICE - 1) / self.width
        pitch = min(steps[np.isfinite(steps)], default=0) * min(VERTEX_PITCH, max(self.height, self.width) / LATTICE)
        # However small the pixels, no shape gets more than some thousand further vertices.
        pitches = np.fmax(pitch, shapely.length(shapes) / 4096)
        bent = shapely.segmentize(shapes, np.where(pitches > 0, pitches, 1))
        points, owners = shapely.get_coordinates(bent, return_index=True)
        points = np.column_stack(there.transform(*points.T))
        is_shown = np.isfinite(points).all(axis=1)
        if np.isin(owners[~is_shown], owners[is_shown]).any():
            raise BadInput(f"a feature reaches beyond what the CRS of {self.name} can show; clip it to that raster")
        moved: Array = shapely.set_coordinates(bent, np.where(is_shown[:, None], points, 0))
        moved[owners[~is_shown]] = None
        return moved

    def _lattice(self, there: Any = None) -> Array:
        """The x and y of some places all over this grid, in its own CRS or in that from which `there` leads to it."""
        x, y = self.transform @ tuple(np.meshgrid(*(np.linspace(0, it, LATTICE) for it in (self.width, self.height))))
        return np.array(there.transform(x, y, direction="INVERSE") if there else (x, y))

    def _returns(self, there: Any, places: Array) -> Any:
        """Whether each place of the lattice comes back to within a pixel of where it was."""
        with np.errstate(invalid="ignore"):
            return np.hypot(*(np.array(there.transform(*places)) - self._lattice())) < self.pixel_side()

    def pixel_side(self) -> float:
        return float(abs(self.transform.determinant) ** 0.5)

    def _check_nothing_is_lost(self, shapes: Array, moved: Array, source: Any) -> None:
        """Each place of the lattice that a polygon covers in its own CRS must still be covered."""
        shapely, there = library("shapely"), library("pyproj").Transformer.from_crs(source, self.crs, always_xy=True)
        places = self._lattice(there)
        theirs, ours = (shapely.points(*it[:, self._returns(there, places)]) for it in (places, self._lattice()))
        parts, owners = single_parts(shapes)
        covering, covered = shapely.STRtree(theirs).query(parts, "intersects")
        slack = self.pixel_side() * (2 + max(self.height, self.width) / 1000)
        shapely.prepare(moved[owners[covering]])
        if not shapely.dwithin(moved[owners[covering]], ours[covered], slack).all():
            raise BadInput(f"a feature cannot be brought into the CRS of {self.name}; reproject and clip it first")

    def widened(self, shape: Any, width: float) -> Any:
        """A line or a point with a width in metres, or without a CRS in the grid's own units."""
        if not self.crs:
            return shape.buffer(width / 2, cap_style="flat" if shape.length else "round")
        # In this frame a step of 1 is a metre, in any direction.
        across, down = self.sides(*(~self.transform @ shape.centroid.coords[0]))
        to_metres = np.linalg.qr(np.column_stack([across, down]), "r") @ np.reshape(~self.transform, (3, 3))[:2, :2]
        shapely = library("shapely")
        level = shapely.transform(shape, lambda points: points @ to_metres.T)
        wide = level.buffer(width / 2, cap_style="flat" if shape.length else "round")
        return shapely.transform(wide, lambda points: points @ np.linalg.inv(to_metres).T)


def turn_of(crs: Any) -> float:
    """A full circle in the units of a geographic CRS."""
    return float(round(2 * np.pi / crs.axis_info[0].unit_conversion_factor, 9))


def padded(values: Array, spare: float) -> tuple[float, float]:
    spare += np.ptp(values) / 8
    return values.min() - spare, values.max() + spare


def surroundings(places: Array, crs: Any, margin: float) -> Any:
    """An area that holds these places with room to spare, and `margin` metres around them."""
    shapely, x = library("shapely"), np.sort(places[0], axis=None)
    # A projection may stretch a metre several times over.
    metres = crs.axis_info[0].unit_conversion_factor * (EARTH_RADIUS if crs.is_geographic else 1)
    spare, pole = 16 * margin / metres, turn_of(crs) / 4 if crs.is_geographic else np.inf
    south, north = np.clip(padded(places[1], spare), -pole, pole)
    # They may lie on both sides of the line at which the CRS cuts the globe.
    sides = [padded(side, spare) for side in np.split(x, np.flatnonzero(np.diff(x) > np.ptp(x) / 2) + 1)]
    return shapely.union_all([shapely.box(west, south, east, north) for west, east in sides])


def single_parts(shapes: Any) -> tuple[Array, Array]:
    """The polygons, lines and points in some shapes, and the index of the shape that each is from."""
    shapely, owners = library("shapely"), np.arange(len(shapes))
    while (shapely.get_type_id(shapes) >= shapely.GeometryType.MULTIPOINT).any():
        shapes, wholes = shapely.get_parts(shapes, return_index=True)
        owners = owners[wholes]
    return np.asarray(shapes), owners


def together(parts: list[Any]) -> Any:
    return library("shapely").GeometryCollection(parts) if len(parts) > 1 else parts[0] if parts else None


def wrapped(shapes: Array, area: Any, turn: float) -> Array:
    """Shapes at those of their longitudes, a whole turn apart, at which they meet an area."""
    shapely, shapes = library("shapely"), shapes.copy()
    copies = np.array([shapely.transform(shapes, lambda it, east=east: it + (east, 0)) for east in (0, -turn, turn)])
    meets = shapely.intersects(shapely.envelope(copies), area)
    for index in np.flatnonzero(meets[1:].any(axis=0)):
        shapes[index] = together(copies[meets[:, index], index].tolist())
    return shapes


def cut(shapes: Array, area: Any) -> Array:
    """What lies within an area of each shape, or None."""
    shapely = library("shapely")
    boxes = shapely.envelope(shapes)
    inside: Array = np.where(shapely.intersects(area, boxes), shapes, np.array(None))
    for index in np.flatnonzero(shapely.intersects(area, boxes) & ~shapely.covers(area, boxes)):
        kept = []
        for part in single_parts([shapes[index]])[0]:
            pieces, _ = single_parts(shapely.intersection(single_parts([shapely.make_valid(part)])[0], area))
            kept += [
                it for it in pieces if shapely.get_dimensions(it) == shapely.get_dimensions(part) and not it.is_empty
            ]
        inside[index] = together(kept)
    return inside
