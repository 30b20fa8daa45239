"""Where a raster's pixels lie on the ground, and how large they are there."""

from __future__ import annotations

import importlib
from dataclasses import dataclass
from typing import Any

import numpy as np

from . import _native
from ._chunks import Array, Window, windows
from ._errors import BadInput
from ._fork_safety import remembered, without_forks

# A projection's own areas are used if they are this close to those on the ground, as UTM's are and Mercator's are not.
AREA_TOLERANCE = 0.01
# The areas of a window's pixels are interpolated between so many places each way, if every other one of those gives
# the rest to within this share. The error is then a quarter of that.
LATTICE = 33
LATTICE_TOLERANCE = 2e-4
# A pixel's shape is that of the ground so many pixels from its centre, or a metre if that is more.
PROBE_PIXELS = 1 / 32
# Within a larger pixel than this the scale varies, so it is taken at several places.
COARSE_METRES = 100_000
EARTH_RADIUS = 6_371_000
# A line is widened in pieces, along each of which the map's scale changes by no more than this share.
SCALE_TOLERANCE = 0.01


@without_forks()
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
        affine, (crs, stated), (_, height, width) = library("affine").Affine, reader.georeference, reader.shape
        transform = affine.from_gdal(*stated) if stated else affine.identity()
        return Ground(reader.name, height, width, crs if stated else None, transform, bool(stated))

    def outline(self) -> Any:
        corners = [(0, 0), (self.width, 0), (self.width, self.height), (0, self.height)]
        return library("shapely").Polygon([self.transform @ corner for corner in corners])

    def pixel_side(self) -> float:
        return float(abs(self.transform.determinant) ** 0.5)

    @remembered
    def globe(self) -> Globe:
        return Globe(self.crs)

    def sides(self, columns: Any, rows: Any) -> tuple[Array, Array]:
        """The steps to the next column and to the next row at these places, as vectors in space, in metres."""
        probe = min(0.5, max(PROBE_PIXELS, 1 / (self.pixel_side() * metres_in(self.globe.crs))))

        def at(across: float, down: float) -> Array:
            return self.globe.in_space(*self.transform @ (np.asarray(columns) + across, np.asarray(rows) + down))

        def side(across: float, down: float) -> Array:
            before, after = at(-across, -down), at(across, down)
            if not np.isnan(step := after - before).any():
                return np.asarray(step / (2 * probe))
            # At the edge of the world, only one of the two is on the ground.
            here = at(0, 0)
            half = np.where(np.isnan(after), here - before, after - here)
            return np.where(np.isnan(step), half, step / 2) / probe

        return side(probe, 0), side(0, probe)

    def is_ground(self, columns: Array, rows: Array) -> Array:
        """Beyond the edge of its world a projection shows nothing, or ground that the grid may have elsewhere too."""
        x, y = self.transform @ (columns, rows)
        if not self.globe.crs.is_projected:
            return np.asarray(np.isfinite(self.globe.in_space(x, y)).all(axis=-1))
        with np.errstate(invalid="ignore"):
            twin = np.array(~self.transform @ self.globe.returned(x, y, runs_on=False))
            found: Array = np.hypot(*(twin - (columns, rows))) < 0.5
            is_new = ~found & ~((twin >= 0).all(axis=0) & (twin[0] <= self.width) & (twin[1] <= self.height))
            is_new &= np.isfinite(twin).all(axis=0)
            further = np.array(self.globe.returned(x[is_new], y[is_new], runs_on=True))
            found[is_new] = np.hypot(*(further - (x[is_new], y[is_new]))) < self.pixel_side() / 2
        return found

    def areas_at(self, columns: Array, rows: Array) -> Array:
        """Of pixels with these centres, in square metres. One that is not on the ground has none."""
        areas, is_ground = np.zeros(np.shape(columns)), self.is_ground(columns, rows)
        is_coarse = self.pixel_side() * metres_in(self.globe.crs) > COARSE_METRES
        offsets = (np.arange(4) - 1.5) / 4 if is_coarse else np.zeros(1)
        x, y = (it.ravel() for it in np.meshgrid(offsets, offsets))
        samples = np.linalg.norm(
            np.cross(*self.sides(columns[is_ground, None] + x, rows[is_ground, None] + y)), axis=-1
        )
        areas[is_ground] = np.nansum(samples, axis=-1) / np.maximum(1, np.isfinite(samples).sum(axis=-1))
        return areas

    def lattice_areas(self, part: Window) -> Array:
        columns = np.linspace(part.left + 0.5, part.left + part.width - 0.5, LATTICE)
        rows = np.linspace(part.top + 0.5, part.top + part.height - 0.5, LATTICE)
        return self.areas_at(*np.meshgrid(columns, rows))

    def own_area(self, real: Array) -> float | None:
        """A pixel's square metres in its projection, if those are about each of these `real` ones."""
        if self.globe.crs.is_geographic:
            return None
        area = float(abs(self.transform.determinant) * metres_in(self.globe.crs) ** 2)
        return area if (abs(real / area - 1) <= AREA_TOLERANCE).all() else None

    @remembered
    def pixel_area(self) -> float | None:
        """In square metres, if all pixels have about the same."""
        return self.own_area(self.overall_areas())

    def overall_areas(self) -> Array:
        """Those of some pixels all over the grid."""
        areas = self.lattice_areas(Window(0, 0, self.height, self.width))
        if not areas.any():
            raise BadInput(f"{self.name} lies beyond the world of {self.globe.crs.name}; give it its true CRS")
        return areas

    def areas(self, part: Window, is_wanted: Array) -> Array:
        """Of each wanted pixel of a window, in square metres. The grid must have a CRS."""
        if self.pixel_area is not None:
            return np.broadcast_to(self.pixel_area, is_wanted.shape)
        areas = np.zeros(is_wanted.shape)
        if np.count_nonzero(is_wanted) <= 4 * LATTICE**2:
            rows, columns = np.nonzero(is_wanted)
            areas[rows, columns] = self.areas_at(part.left + columns + 0.5, part.top + rows + 0.5)
            return areas
        known = self.lattice_areas(part)
        if (abs(spread(known[::2, ::2], known.shape) - known) < LATTICE_TOLERANCE * known).all():
            return spread(known, is_wanted.shape)
        for quarter in windows(part.height, part.width, -(-part.height // 2), -(-part.width // 2)):
            placed = Window(part.top + quarter.top, part.left + quarter.left, quarter.height, quarter.width)
            areas[quarter.slices] = self.areas(placed, is_wanted[quarter.slices])
        return areas

    @without_forks()
    def check_can_place(self, name: str, shapes: Array, crs: str | None, is_crs_chosen: bool) -> None:
        """Refuses to take places on the ground for the columns and rows of a grid without a georeference."""
        if self.is_placed or not crs or not len(shapes):
            return
        shapely, theirs = library("shapely"), library("pyproj").CRS(crs)
        if theirs.is_engineering or theirs.name.startswith("Undefined"):
            return
        # A plain GeoJSON file claims degrees, which only numbers beyond their range disprove.
        if is_crs_chosen or (abs(shapely.get_coordinates(shapes)) <= (360, 90)).all():
            fix = "give a file or an xarray that has one, or if it is drawn in pixels, say trust_input=True"
            raise BadInput(f"{name} is in {theirs.name}, and {self.name} has no georeference; {fix}")

    def widened(self, shape: Any, width: float) -> Any:
        """Lines or points with a width in metres, or without a CRS in the grid's own units."""
        shapely = library("shapely")
        if not self.crs:
            return shape.buffer(width / 2, cap_style="flat" if shape.length else "round")
        if shapely.get_type_id(shape) >= shapely.GeometryType.MULTIPOINT:
            return shapely.union_all([self.widened(part, width) for part in shape.geoms])
        middle = shape.interpolate(0.5, normalized=True) if shape.length else shape.centroid
        columns, rows = ~self.transform @ tuple(shapely.get_coordinates([middle, shape]).T)
        sides = np.stack(self.sides(columns, rows), axis=-1)
        sides = sides[np.isfinite(sides).all(axis=(1, 2))]
        if not len(sides):
            return shape
        # In this frame a step of 1 is a metre, in any direction.
        to_metres = np.linalg.qr(sides[0], "r") @ np.reshape(~self.transform, (3, 3))[:2, :2]
        level = shapely.transform(shape, lambda points: points @ to_metres.T)
        scales = np.linalg.svd(sides @ np.linalg.pinv(np.linalg.qr(sides[0], "r")), compute_uv=False)
        if (abs(scales - 1) > SCALE_TOLERANCE).any() and level.length > 2 * width and shape.length > self.pixel_side():
            halves = [library("shapely.ops").substring(shape, at, at + 0.5, normalized=True) for at in (0, 0.5)]
            return shapely.union_all([self.widened(piece, width) for piece in (*halves, middle)])
        wide = level.buffer(width / 2, cap_style="flat" if shape.length else "round")
        return shapely.transform(wide, lambda points: points @ np.linalg.pinv(to_metres).T)


class Globe:
    """The way from a CRS onto its ellipsoid. It has no change of datum, which would jump from country to country."""

    @without_forks()
    def __init__(self, crs: str | None) -> None:
        pyproj = library("pyproj")
        self.crs = pyproj.CRS(crs)
        self.base = base_of(self.crs)
        if self.base:
            self.ways = [
                pyproj.Transformer.from_crs(self.crs, self.base, always_xy=True, force_over=it) for it in (False, True)
            ]
            ellipsoid = self.base.ellipsoid
            # Latitudes on a sphere of the Earth's size are in fact those of WGS 84, as in MODIS and in weather models.
            if not ellipsoid.inverse_flattening and abs(ellipsoid.semi_major_metre / EARTH_RADIUS - 1) < 0.01:
                ellipsoid = pyproj.CRS("EPSG:4326").ellipsoid
            self.radius = ellipsoid.semi_major_metre
            self.squash = (ellipsoid.semi_minor_metre / self.radius) ** 2

    @without_forks()
    def returned(self, x: Array, y: Array, runs_on: bool) -> Any:
        """Where places come back to from the globe. If it `runs_on`, longitudes continue past the date line."""
        way = self.ways[runs_on]
        return way.transform(*way.transform(x, y), direction="INVERSE")

    @without_forks()
    def in_space(self, x: Array, y: Array) -> Array:
        """Geocentric coordinates in metres, which are NaN where there is no ground. A local CRS is a plane."""
        if not self.base:
            return np.stack([it * metres_in(self.crs) for it in (x, y, np.zeros_like(x))], axis=-1)
        longitude, latitude = np.array(self.ways[False].transform(x, y)) * (2 * np.pi / turn_of(self.base))
        with np.errstate(invalid="ignore"):
            latitude = np.where(abs(latitude) <= np.pi / 2 + 1e-12, latitude + 0 * longitude, np.nan)
            normal = self.radius / np.sqrt(1 - (1 - self.squash) * np.sin(latitude) ** 2)
            ring = normal * np.cos(latitude)
            axes = ring * np.cos(longitude), ring * np.sin(longitude), self.squash * normal * np.sin(latitude)
        return np.stack(axes, axis=-1)


def base_of(crs: Any) -> Any:
    """The CRS of true longitudes and latitudes that another rests on, if there is one."""
    base = crs.geodetic_crs
    while base and base.is_derived:
        base = base.source_crs
    return base


def turn_of(crs: Any) -> float:
    """A full circle in the units of a geographic CRS."""
    return float(round(2 * np.pi / crs.axis_info[0].unit_conversion_factor, 9))


def metres_in(crs: Any) -> float:
    """Those in one of its units. An angle counts as along the equator."""
    return float(crs.axis_info[0].unit_conversion_factor * (EARTH_RADIUS if crs.is_geographic else 1))


def spread(known: Array, shape: tuple[int, ...]) -> Array:
    """Values on an even lattice, interpolated onto another with the same corners."""
    down, across = (
        np.maximum(0, 1 - abs(np.linspace(0, knots - 1, count)[:, None] - np.arange(knots)))
        for knots, count in zip(known.shape, shape, strict=True)
    )
    values: Array = down @ known @ across.T
    return values
