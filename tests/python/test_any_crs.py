"""Shapes and hectares on grids of many CRSs, up to the edge of each one's world, against GDAL and geodesic areas."""

import subprocess
import sys
from random import getrandbits

import numpy as np
import pyogrio.raw
import pyproj
import pytest
import rasterio
import rasterio.features
import shapely
from rasterio.transform import from_origin

import rasters
import seamline

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

SIDE = 120
# A CRS, the longitude and the latitude of a grid's middle, and its width in the units of that CRS.
GRIDS = {
    "UTM": ("EPSG:32617", -80, 36, 1200),
    "UTM over the date line": ("EPSG:32760", 179.9, -16, 120e3),
    "feet": ("EPSG:2263", -74, 40.7, 5000),
    "Europe": ("EPSG:3035", 15, 55, 4e6),
    "a cone": ("EPSG:3347", -95, 62, 5e6),
    "degrees": ("EPSG:4326", 10, 55, 40),
    "degrees over the date line": ("EPSG:4326", 179, 62, 20),
    "grads": ("EPSG:4807", 2, 47, 8),
    "a rotated pole": ("+proj=ob_tran +o_proj=longlat +o_lat_p=39.25 +lon_0=18 +datum=WGS84", 10, 50, 30),
    "the south pole": ("EPSG:3031", 30, -88, 3e6),
    "Mercator's world": ("EPSG:3857", 0, 0, 4e7),
    "Mollweide's edge": ("ESRI:54009", 176, -39, 1e6),
    "Mollweide's world": ("ESRI:54009", 0, 0, 3.7e7),
    "Robinson's world": ("ESRI:54030", 0, 0, 3.5e7),
    "the sinusoidal world": ("+proj=sinu +R=6371007.181", 0, 0, 4.1e7),
    "the world around the Pacific": ("EPSG:8859", 150, 0, 3.5e7),
    "Goode's interrupted world": ("ESRI:54052", 0, 0, 4.1e7),
}


class Grid:
    def __init__(self, name):
        self.crs, longitude, latitude, self.size = GRIDS[name]
        there = pyproj.Transformer.from_crs("EPSG:4326", self.crs, always_xy=True)
        (x, y), pitch = there.transform(longitude, latitude), self.size / SIDE
        self.transform = from_origin(x - self.size / 2, y + self.size / 2, pitch, pitch)
        self.degrees, self.is_ground = self.places(*np.mgrid[:SIDE, :SIDE][::-1] + 0.5)

    def places(self, columns, rows):
        """Their longitudes and latitudes, and whether the grid has that ground there."""
        there = pyproj.Transformer.from_crs("EPSG:4326", self.crs, always_xy=True)
        x, y = self.transform @ (columns, rows)
        longitudes, latitudes = there.transform(x, y, direction="INVERSE")
        miss = np.hypot(*(np.array(there.transform(longitudes, latitudes)) - (x, y)))
        is_ground = (miss < self.size * 1e-5) | pyproj.CRS(self.crs).is_geographic
        return np.array([(longitudes + 180) % 360 - 180, latitudes]), is_ground

    def write(self, name, values, **more):
        rasters.write(f"plain-{name}.tif", values, transform=self.transform, crs=None, **more)
        with rasterio.open(rasters.build_vrt(f"{name}.vrt", [f"plain-{name}.tif"]), "r+") as file:
            file.crs = self.crs
        return f"{name}.vrt"


def draw(name, shapes, crs):
    codes = np.ones(len(shapes), int)
    pyogrio.raw.write(name, shapely.to_wkb(shapes), [codes], ["class"], geometry_type="Unknown", crs=crs)
    return name


def is_within(ring, x, y):
    """By the rule of GDAL: a ray from the place crosses the ring an odd number of times."""
    crossings = np.zeros(np.shape(x), int)
    for (x0, y0), (x1, y1) in zip(ring, np.roll(ring, -1, axis=0), strict=True):
        crossings += ((y0 > y) != (y1 > y)) & (x < x0 + (y - y0) * (x1 - x0) / (y1 - y0))
    return crossings % 2 == 1


@pytest.fixture
def only_centres(monkeypatch):
    """Slivers get further pixels on purpose."""
    monkeypatch.setattr("seamline._polygons.thin_tails", lambda *_: {})
    monkeypatch.setattr("seamline._polygons.are_slivers", lambda shapes, *_: np.zeros(len(shapes), bool))


@pytest.mark.parametrize("name", GRIDS)
def test_a_polygon_that_may_cross_itself_gets_the_pixels_that_it_covers_in_its_own_crs(name, only_centres):
    grid, random = Grid(name), np.random.default_rng(getrandbits(32))
    like = grid.write("like", np.zeros((SIDE, SIDE), np.uint8))
    # A pixel counts if the places this near to its centre agree.
    nudges = np.reshape([(0.5, 0.48, 0.52, 0.48, 0.52), (0.5, 0.48, 0.48, 0.52, 0.52)], (2, -1, 1, 1))
    degrees, is_ground = grid.places(*np.mgrid[:SIDE, :SIDE][::-1, None] + nudges)
    is_at_an_edge = ~np.pad(grid.is_ground, ((0, 0), (1, 0)))[:, :-1]
    reach = min(grid.size * (1 if pyproj.CRS(grid.crs).is_geographic else 1e-5) / 3, 35)
    for case in range(8):
        choices = grid.is_ground & (abs(grid.degrees[1]) < 80) & (is_at_an_edge | (case >= 4))
        longitude, latitude = random.choice(grid.degrees[:, choices].T)
        ring = reach * random.uniform(-1, 1, (random.integers(4, 8), 2))
        if case % 2:
            crs, ring = f"+proj=stere +lon_0={longitude} +lat_0={latitude} +datum=WGS84", ring * 1e5
            places = pyproj.Transformer.from_crs("EPSG:4326", crs, always_xy=True).transform(*degrees)
        else:
            crs, ring = "EPSG:4326", np.clip(ring + (longitude, latitude), (-360, -84), (360, 84))
            places = (degrees[0] - longitude + 180) % 360 - 180 + longitude, degrees[1]
        drawn = draw(f"{case}.gpkg", [shapely.Polygon(ring)], crs)
        burnt = rasters.read(seamline.rasterize(drawn, like, f"{case}.tif", trust_input=True)) == 1
        wanted = is_within(ring, *places) & is_ground
        # A polygon that covers no centre gets the pixels that it touches.
        if wanted.all(axis=0).any():
            assert not ((wanted != burnt) & is_ground).all(axis=0).any(), (crs, ring.tolist())


def test_in_the_grids_own_crs_those_are_gdals_pixels(only_centres):
    grid, random = Grid("UTM"), np.random.default_rng(1)
    like = grid.write("like", np.zeros((SIDE, SIDE), np.uint8))
    rings = [np.column_stack(grid.transform @ random.uniform(-20, SIDE + 20, (2, 7))) for _ in range(12)]
    bow_tie = [grid.transform @ corner for corner in [(10.2, 10), (90.2, 90), (90.2, 10), (10.2, 90)]]
    retraced = [
        grid.transform @ it
        for it in [(20, 9), (80, 9), (10, 9), (10, 70), (50, 70), (50, 9), (90, 9), (90, 99), (20, 99)]
    ]
    for case, shape in enumerate(
        [shapely.Polygon(bow_tie), shapely.Polygon(retraced), *map(shapely.Polygon, rings[:6], zip(rings[6:]))]
    ):
        burnt = rasters.read(seamline.rasterize(draw(f"{case}.gpkg", [shape], grid.crs), like, "out.tif"))
        assert (burnt == rasterio.features.rasterize([shape], (SIDE, SIDE), 255, transform=grid.transform)).all()


@pytest.mark.parametrize("name", ["degrees", "Mollweide's world", "the world around the Pacific"])
def test_a_polygon_around_a_pole_keeps_its_inside(name):
    grid, ring = Grid(name), np.array([(-4e6, -5e6), (5e6, -4e6), (3e6, 4e6), (-4e6, 2e6)])
    drawn = draw("cap.gpkg", [shapely.Polygon(ring, [ring / 3])], "EPSG:3995")
    burnt = seamline.rasterize(drawn, grid.write("like", np.zeros((SIDE, SIDE), np.uint8)), "out.tif")
    places = pyproj.Transformer.from_crs("EPSG:4326", "EPSG:3995", always_xy=True).transform(*grid.degrees)
    wanted = is_within(ring, *places) & ~is_within(ring / 3, *places)
    assert (((rasters.read(burnt) == 1) != wanted) & grid.is_ground).sum() <= 3 < wanted.sum()


def geodesic_hectares(grid, row, column, height=1, width=1):
    """Those of some pixels, or None if some of them are off the globe."""
    outline = shapely.get_coordinates(shapely.box(column, row, column + width, row + height).segmentize(0.05))
    degrees, is_ground = grid.places(*outline.T)
    return abs(pyproj.Geod(ellps="WGS84").polygon_area_perimeter(*degrees)[0]) / 1e4 if is_ground.all() else None


@pytest.mark.parametrize("name", GRIDS)
def test_the_hectares_of_pixels_and_of_polygons_are_geodesic(name, monkeypatch):
    monkeypatch.setattr("seamline._maps.WINDOW_SIDE", 100)
    grid, random = Grid(name), np.random.default_rng(getrandbits(32))
    codes, wanted = np.where(grid.is_ground, 0, 255).astype(np.uint8), {}
    is_near_edge = grid.is_ground & ~(np.roll(grid.is_ground, 2, 1) & np.roll(grid.is_ground, -2, 1))
    for choices in (grid.is_ground, is_near_edge):
        for row, column in random.permutation(np.argwhere(choices))[:40]:
            if not codes[row, column] and (hectares := geodesic_hectares(grid, row, column)):
                codes[row, column] = len(wanted) + 1
                wanted[len(wanted) + 1] = hectares
    map_ = grid.write("map", codes, nodata=255)
    found = {it["value"]: it["hectares"] for it in seamline.areas(map_)["classes"]}
    assert len(wanted) > 25 and {code: found[code] for code in wanted} == pytest.approx(wanted, rel=0.01)
    about, _, _, columns = pyogrio.raw.read(seamline.polygons(map_, "map.gpkg"))
    fields = dict(zip(about["fields"], columns, strict=True))
    assert np.bincount(fields["value"], fields["hectares"]) == pytest.approx([*found.values()], rel=1e-6)


@pytest.mark.parametrize("name", [name for name in GRIDS if "world" in name and "Mercator" not in name])
def test_a_map_that_fills_its_corners_has_the_area_of_the_earth(name):
    (whole,) = seamline.areas(Grid(name).write("map", np.zeros((SIDE, SIDE), np.uint8)))["classes"]
    assert whole["hectares"] == pytest.approx(51_006_562_172, rel=0.01)


def test_a_map_in_metres_that_claims_to_be_in_degrees_has_no_hectares():
    with pytest.raises(seamline.BadInput, match="beyond the world of WGS 84"):
        seamline.areas(rasters.write("map.tif", np.zeros((9, 9), np.uint8), crs="EPSG:4326"))


@pytest.mark.parametrize("across, down, turn", [(3, 1, 0), (1, 4, 0), (2, 1, 30)])
def test_a_margin_has_as_many_rows_as_columns(across, down, turn):
    transform = rasterio.Affine(across, 0, 5e5, 0, -down, 4e6) @ rasterio.Affine.rotation(turn)
    scores = rasters.write("scores.tif", rasters.speckled(1, 100, 100, 3)[1], transform=transform)
    square = shapely.Polygon([transform @ corner for corner in [(40, 40), (60, 40), (60, 60), (40, 60)]])
    labels = seamline.label(scores, scores="logits", aoi=draw("a.gpkg", [square], "EPSG:32633"), aoi_margin=10).labels
    places = np.argwhere(labels != 255)
    assert [*places.min(axis=0), *places.max(axis=0)] == [30, 30, 69, 69]


def test_a_margin_reaches_in_from_a_polygon_that_lies_far_outside():
    scores = rasters.write("scores.tif", rasters.speckled(1, 40, 40, 3)[1])
    corners = np.array([rasters.TRANSFORM @ it for it in [(-90, -50), (-30, -50), (-30, 90), (-90, 90)]])
    degrees = np.column_stack(pyproj.Transformer.from_crs(32633, 4326, always_xy=True).transform(*corners.T))
    area = draw("a.gpkg", [shapely.Polygon(degrees)], "EPSG:4326")
    assert (seamline.label(scores, scores="logits", aoi=area, aoi_margin=35).labels != 255).sum() == 5 * 40


def test_a_long_line_has_its_width_at_every_latitude():
    transform = from_origin(-1, 70, 0.004, 0.25)
    like = rasters.write("like.tif", np.zeros((240, 500), np.uint8), crs="EPSG:4326", transform=transform)
    road = draw("road.gpkg", [shapely.LineString([(0, 5), (0, 75)])], "EPSG:4326")
    columns = (rasters.read(seamline.rasterize(road, like, "road.tif", line_width=60_000)) == 1).sum(axis=1)
    latitudes, west = 70 - 0.25 * (np.arange(240) + 0.5), np.zeros(240)
    metres = pyproj.Geod(ellps="WGS84").inv(west, latitudes, 0.004 * columns, latitudes)[2]
    assert metres == pytest.approx(60_000, rel=0.025)


@pytest.mark.parametrize("name", [name for name in GRIDS if GRIDS[name][3] > 1e5 or "degrees" in name])
def test_a_minimum_in_hectares_holds_all_over_the_map(name):
    """Patches of class 1 have 1 to 16 pixels, and so have those of class 2, whose minimum is in pixels."""
    grid, random = Grid(name), np.random.default_rng(getrandbits(32))
    labels, patches = np.zeros((SIDE, SIDE), int), []
    for top, left in random.permutation([(top, left) for top in range(1, SIDE, 6) for left in range(1, SIDE, 6)])[:150]:
        (height, width), label = random.integers(1, 5, 2), random.choice([1, 1, 2])
        if grid.is_ground[top - 1 : top + 6, left - 1 : left + 6].all():
            labels[top : top + height, left : left + width] = label
            patches.append((top, left, label, height * width, geodesic_hectares(grid, top, left, height, width)))
    logits = np.where(grid.is_ground, 9 * np.eye(3)[labels].transpose(2, 0, 1) - 1, np.nan).astype(np.float32)
    least = round(np.median([hectares for *_, hectares in patches if hectares]))
    how = {"scores": "logits", "smoothing": 0, "trust_input": True, "min_area": f"1={least}ha,2=6"}
    scores = grid.write("scores", logits)
    whole = seamline.label(scores, tile=16, **how).labels
    for top, left, label, pixels, hectares in patches:
        if label == 2:
            assert (whole[top, left] == 2) == (pixels >= 6)
        elif hectares and abs(hectares / least - 1) > 0.015:
            assert (whole[top, left] == 1) == (hectares > least), (top, left, hectares, least)
    assert (seamline.label(scores, window=(54, 24, 66, 60), tile=25, **how).labels == whole[54:, 24:84]).all()


def test_the_command_keeps_a_minimum_in_hectares_through_an_update():
    logits = np.zeros((2, 3300, 60), np.float32)
    command = "label scores.tif --scores logits --trust-input --min-area 1000ha --tile 64 -o map.tif".split()
    for rows, more in [((20, 3280), []), ((20, 120, 3180, 3280), ["--update"])]:
        logits[0] = 9
        for row in rows:
            logits[1, row : row + 3, 20:25] = 20
        rasters.write("scores.tif", logits, crs="EPSG:4326", transform=from_origin(5, 71, 0.01, 0.01))
        subprocess.run([sys.executable, "-m", "seamline", *command, *more], check=True)
        # Such a patch has about 600 hectares in the north, and 1,450 in the south.
        assert np.flatnonzero(rasters.read("map.tif")[:, 20])[::3].tolist() == [row for row in rows if row > 3000]
