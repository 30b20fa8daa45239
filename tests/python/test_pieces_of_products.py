"""Polygons, areas by zone and changes, which the engine makes piece by piece. GEOS, GDAL and SciPy check them."""

import json
import os
import signal
import subprocess
import sys
from collections import Counter
from pathlib import Path

import numpy as np
import pyarrow.parquet
import pyogrio.raw
import pyproj
import pytest
import rasterio
import rasterio.features
import shapely
from scipy import ndimage

import rasters
import seamline

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

TRANSFORMS = [
    rasters.TRANSFORM,
    rasterio.Affine(2, 0, 5e5, 0, 3, 4e6),
    rasterio.Affine(2, 0, 5e5, 0, -1, 4e6) @ rasterio.Affine.rotation(30),
]


def random_codes(random, shape, codes=(3, 7, 300, 255)):
    """Noise of two classes is full of saddles, and of patches that wind through many pieces. 255 is no data."""
    blur, count = random.choice([0, 0, 0.7, 3]), random.integers(2, len(codes) + 1)
    fields = ndimage.gaussian_filter(random.normal(size=(count, *shape)), (0, blur, blur))
    fields[0] += fields.std() * random.choice([0, 0.5])
    return np.uint16(random.permutation(codes))[fields.argmax(0)]


def rows_of(path):
    """The shapes and the other columns."""
    if path.endswith(".gpkg"):
        about, _, shapes, columns = pyogrio.raw.read(path)
        return shapely.from_wkb(shapes), dict(zip(about["fields"], map(np.ndarray.tolist, columns), strict=True))
    columns = pyarrow.parquet.read_table(path).to_pydict()
    return shapely.from_wkb(np.array(columns.pop("geometry"), object)), columns


def burnt(shapes, values, shape, transform):
    pairs = list(zip(shapes, values, strict=True))
    return rasterio.features.rasterize(pairs, shape, 255, transform=transform, dtype="int32") if pairs else 255


def content(folder):
    return {file.name: file.read_bytes() for file in Path(folder).iterdir()}


def run(*words):
    return subprocess.run([sys.executable, "-m", "seamline", *words], capture_output=True, text=True)


@pytest.mark.parametrize("seed", range(4))
def test_polygons_are_valid_give_the_map_back_and_are_the_same_for_any_split(monkeypatch, seed):
    random = np.random.default_rng(seed)
    for _ in range(10):
        codes, transform = random_codes(random, random.integers(1, 60, 2)), TRANSFORMS[random.integers(3)]
        rasters.write("map.tif", codes, nodata=255, transform=transform)

        def traced(side, most=1 << 20, threads=3, name="out.parquet", codes=codes, transform=transform):
            monkeypatch.setattr("seamline._maps.WINDOW_SIDE", int(side))
            monkeypatch.setattr("seamline._outlines.VERTICES_MAX", int(most))
            shapes, columns = rows_of(seamline.polygons("map.tif", name, threads=threads, overwrite=True))
            assert shapely.is_valid(shapes).all() and shapely.is_ccw(shapely.get_exterior_ring(shapes)).all()
            assert shapely.equals_exact(shapely.orient_polygons(shapes), shapes).all()
            assert (burnt(shapes, columns["value"], codes.shape, transform) == codes).all()
            assert sum(columns["pixels"]) == (codes != 255).sum()
            assert shapely.area(shapes) / abs(transform.determinant) == pytest.approx(columns["pixels"])
            assert shapely.area(shapes) / 10_000 == pytest.approx(columns["hectares"])
            if "bbox" in columns:
                assert [[*box.values()] for box in columns["bbox"]] == shapely.bounds(shapes).tolist()
            return sorted(zip(shapely.to_wkb(shapes), columns["class"], columns["hectares"], strict=True))

        whole = traced(64)
        assert len(whole) == sum(ndimage.label(codes == code)[1] for code in (3, 7, 300))
        assert traced(random.integers(1, 20)) == whole == traced(random.integers(1, 20), name="out.gpkg")
        # So low a limit cuts patches, and sends the unfinished ones to the disk.
        side, most = random.integers(1, 12), random.integers(8, 80)
        traced(side, most, threads=1)
        alone = content("out.parquet")
        assert len(traced(side, most, threads=5)) >= len(whole) and content("out.parquet") == alone


def test_a_patch_may_be_very_wide_and_a_mosaic_mostly_empty():
    codes = np.uint8(np.random.default_rng(0).random((4, 70_000)) < 0.01)
    codes[1] = 0
    rasters.write("part.tif", codes, nodata=255)
    Path("map.vrt").write_text(
        """<VRTDataset rasterXSize="75000" rasterYSize="5000"><VRTRasterBand dataType="Byte" band="1">
        <NoDataValue>255</NoDataValue><SimpleSource><SourceFilename relativeToVRT="1">part.tif</SourceFilename>
        <SourceBand>1</SourceBand><SrcRect xOff="0" yOff="0" xSize="70000" ySize="4"/>
        <DstRect xOff="2048" yOff="2044" xSize="70000" ySize="4"/></SimpleSource></VRTRasterBand></VRTDataset>"""
    )
    shapes, columns = rows_of(seamline.polygons("map.vrt", "out.parquet"))
    assert shapely.is_valid(shapes).all() and len(shapes) == sum(ndimage.label(codes == it)[1] for it in (0, 1))
    assert (burnt(shapes, columns["value"], codes.shape, rasterio.Affine.translation(2048, 2044)) == codes).all()
    assert set(columns["hectares"]) == {None}


@pytest.mark.parametrize("crs", ["EPSG:32633", None])
def test_the_files_say_what_geoparquet_asks_even_without_a_polygon(crs):
    rasters.write("map.tif", np.full((5, 5), 255, np.uint8), nodata=255, crs=crs)
    assert run("polygons", "map.tif", "-o", "new/out.parquet/", "--threads", "2").returncode == 0
    table = pyarrow.parquet.read_table("new/out.parquet")
    assert not len(table) and table.column_names == ["value", "class", "pixels", "hectares", "geometry", "bbox"]
    about = json.loads(table.schema.metadata[b"geo"])
    geometry = about["columns"][about["primary_column"]]
    assert (about["version"], geometry["encoding"], geometry["geometry_types"]) == ("1.1.0", "WKB", ["Polygon"])
    assert pyproj.CRS.from_json_dict(geometry["crs"]) == crs if crs else geometry["crs"] is None


def test_a_folder_is_replaced_only_when_asked_and_never_with_other_files_in_it():
    rasters.write("map.tif", np.uint8([[1, 2]]))
    rasters.write("other.tif", np.uint8([[3, 4]]))
    rasters.write("bad.tif", np.float32([[1, 2.5]]))
    first = content(seamline.polygons("map.tif", "out.parquet"))
    assert "--overwrite" in run("polygons", "other.tif", "-o", "out.parquet").stderr
    with pytest.raises(seamline.BadInput, match="holds 2.5"):
        seamline.polygons("bad.tif", "out.parquet", overwrite=True)
    for mine in (Path("out.parquet/style.qml"), Path("mine.parquet")):
        mine.write_text("mine")
        with pytest.raises(seamline.BadInput, match="name another"):
            seamline.polygons("other.tif", mine.parts[0], overwrite=True)
        assert mine.read_text() == "mine"
        mine.unlink()
    assert content("out.parquet") == first

    Path("out.parquet").chmod(0o700)
    Path("link.parquet").symlink_to("out.parquet")
    seamline.polygons("other.tif", "link.parquet", overwrite=True)
    assert rows_of("out.parquet")[1]["value"] == [3, 4] and Path("out.parquet").stat().st_mode & 0o777 == 0o700
    assert not list(Path().glob(".seamline-*"))


def test_a_killed_run_leaves_the_old_folder_and_the_next_one_clears_up():
    """On a grid of degrees, the engine asks Python for the pixels' areas once it is under way."""
    rasters.write("map.tif", np.uint8([[1, 2]]), crs="EPSG:4326", transform=rasterio.Affine(1, 0, 0, 0, -1, 50))
    first = content(seamline.polygons("map.tif", "out.parquet"))
    script = f"""import os, seamline
seamline._surveyor.Surveyor.lattice = lambda *_: os.kill(os.getpid(), {signal.SIGKILL})
seamline.polygons("map.tif", "out.parquet", overwrite=True)"""
    assert subprocess.run([sys.executable, "-c", script]).returncode == -signal.SIGKILL
    assert content("out.parquet") == first and list(Path().glob(".seamline-*"))
    seamline.polygons("map.tif", "next.parquet")
    assert sorted(os.listdir()) == ["map.tif", "next.parquet", "out.parquet"]


def write_zones(shapes, names, crs="EPSG:32633"):
    Path("zones.gpkg").unlink(missing_ok=True)
    pyogrio.raw.write(
        "zones.gpkg", shapely.to_wkb(shapes), [np.array(names)], ["Name"], geometry_type="Unknown", crs=crs
    )
    return "zones.gpkg"


def pixels_of(classes):
    return {it["value"]: it["pixels"] for it in classes if it["pixels"]}


def counted(codes):
    return Counter(codes[codes != 255].tolist())


@pytest.mark.parametrize("seed", range(3))
def test_a_zone_has_the_pixels_whose_centres_it_covers(monkeypatch, seed):
    random, transform = np.random.default_rng(seed), TRANSFORMS[seed]
    monkeypatch.setattr("seamline._maps.WINDOW_SIDE", int(random.integers(5, 20)))
    codes = random_codes(random, (70, 90))
    rasters.write("map.tif", codes, nodata=255, transform=transform)
    centres = np.array(transform @ np.meshgrid(np.arange(90) + 0.5, np.arange(70) + 0.5))

    # They overlap, have holes and several parts, share names, and reach outside.
    tangles = shapely.polygons(np.stack(transform @ tuple(random.uniform(-30, 120, (2, 12, 7))), axis=-1))
    shapes = [*shapely.make_valid(tangles, method="structure"), shapely.box(0, 0, 1, 1)]
    names = [*random.integers(8, size=12).tolist(), 99]
    found = seamline.areas("map.tif", zones=write_zones(shapes, names), zone_field="name")["zones"]
    assert [zone["zone"] for zone in found] == list(dict.fromkeys(names))
    for zone in found:
        own = shapely.union_all([shape for shape, name in zip(shapes, names, strict=True) if name == zone["zone"]])
        assert pixels_of(zone["classes"]) == counted(codes[shapely.contains_xy(own, *centres)])
        hectares = [it["pixels"] * abs(transform.determinant) / 10_000 for it in zone["classes"]]
        assert [it["hectares"] for it in zone["classes"]] == pytest.approx(hectares)

    # The borders of these pass through centres.
    corners = shapely.multipoints([*random.integers(70, size=(20, 2)) + 0.5, (-9, -9), (-9, 99), (99, -9), (99, 99)])
    shapes = shapely.get_parts(shapely.delaunay_triangles(corners))
    shapes = shapely.transform(shapes, lambda points: np.column_stack(transform @ tuple(points.T)))
    found = seamline.areas("map.tif", zones=write_zones(shapes, range(len(shapes))), zone_field="Name")["zones"]
    assert sum((Counter(pixels_of(zone["classes"])) for zone in found), Counter()) == counted(codes)


def test_the_command_takes_zones_in_another_crs_on_a_grid_of_degrees():
    codes = np.repeat(np.uint8([[1, 2]]), 40, 1).repeat(60, 0)
    rasters.write("map.tif", codes, crs="EPSG:4326", transform=rasterio.Affine(0.01, 0, 10, 0, -0.01, 60))
    boxes = [shapely.box(10, 59.7, 10.8, 60), shapely.box(10, 59.4, 10.4, 59.7)]
    to_mercator = pyproj.Transformer.from_crs(4326, 3857, always_xy=True).transform
    write_zones(shapely.transform(boxes, to_mercator, interleaved=False), ["Nord", "Süd"], "EPSG:3857")
    words = "areas", "map.tif", "--zones", "zones.gpkg"
    found = json.loads(run(*words, "--zone-field", "Name", "--json").stdout)["zones"]
    assert {it["zone"]: pixels_of(it["classes"]) for it in found} == {"Nord": {1: 1200, 2: 1200}, "Süd": {1: 1200}}
    for zone, box in zip(found, boxes, strict=True):
        area, _ = pyproj.Geod(ellps="WGS84").geometry_area_perimeter(box.segmentize(0.001))
        assert sum(it["hectares"] for it in zone["classes"]) == pytest.approx(area / 10_000, rel=1e-5)
    assert run(*words, "--zone-field", "Name").stdout.splitlines()[-1].split()[:3] == ["Süd", "1", "1"]
    assert "has the fields ['Name']" in run(*words).stderr
    for shape, name, fault in [(boxes[0], "", "has no Name"), (boxes[0].exterior.centroid, "a", "is no polygon")]:
        with pytest.raises(seamline.BadInput, match=fault):
            seamline.areas("map.tif", zones=write_zones([shape], [name], "EPSG:4326"), zone_field="Name")


@pytest.mark.parametrize("seed, name", [(0, "out.parquet"), (1, "out.gpkg"), (2, "out.parquet")])
def test_a_diff_accounts_for_every_pixel_and_outlines_each_transition(monkeypatch, seed, name):
    random = np.random.default_rng(seed)
    monkeypatch.setattr("seamline._maps.WINDOW_SIDE", int(random.integers(5, 20)))
    earlier, later = (np.where(random.random((50, 60)) < 0.1, 255, random_codes(random, (50, 60))) for _ in "ab")
    maps = rasters.write("a.tif", earlier, nodata=255), rasters.write("b.tif", later, nodata=255)
    found, is_changed = seamline.diff(*maps, name), (earlier != later) & (earlier != 255) & (later != 255)
    wanted = Counter(zip(earlier[is_changed].tolist(), later[is_changed].tolist(), strict=True))
    assert {(it["from"], it["to"]): it["pixels"] for it in found["transitions"]} == wanted
    assert found["changed_pixels"] == is_changed.sum()
    assert found["changed_hectares"] == pytest.approx(is_changed.sum() * rasters.TRANSFORM.a**2 / 10_000)
    assert pixels_of(found["unchanged"]) == counted(earlier[earlier == later])
    assert pixels_of(found["only_earlier"]) == counted(earlier[later == 255])
    assert pixels_of(found["only_later"]) == counted(later[earlier == 255])

    shapes, columns = rows_of(name)
    assert len(shapes) == sum(ndimage.label((earlier == a) & (later == b))[1] for a, b in wanted)
    for side, codes in (("from", earlier), ("to", later)):
        painted = burnt(shapes, columns[f"{side}_value"], codes.shape, rasters.TRANSFORM)
        assert (painted == np.where(is_changed, codes, 255)).all()
        assert columns[f"{side}_class"] == [str(value) for value in columns[f"{side}_value"]]


def test_a_diff_names_classes_and_refuses_maps_that_cannot_be_compared():
    def named(name, codes, *classes, **how):
        with rasterio.open(rasters.write(name, np.uint8([codes]), **how), "r+") as file:
            file.update_tags(**{f"CLASS_{code}": it for code, it in enumerate(classes)})
        return name

    earlier = named("a.tif", [0, 1, 1], "oak", "lake")
    found = json.loads(run("diff", earlier, named("b.tif", [1, 1, 255]), "--json").stdout)
    assert [(it["from_name"], it["to_name"], it["pixels"]) for it in found["transitions"]] == [("oak", "lake", 1)]
    assert "have changed, or 50.00%" in run("diff", earlier, "b.tif").stdout
    moved = rasters.TRANSFORM @ rasterio.Affine.translation(1, 0)
    for later, fault in [
        (named("swapped.tif", [1, 0, 0], "lake", "oak"), "has the code"),
        (named("other.tif", [0, 1, 1], "oak", "town"), "'lake' in a.tif, and 'town'"),
        (named("moved.tif", [0, 1, 1], transform=moved), "is not on the grid"),
        (named("short.tif", [0, 1]), "it has 1 x 2 pixels"),
    ]:
        with pytest.raises(seamline.BadInput, match=fault):
            seamline.diff(earlier, later)


@pytest.mark.parametrize("seed", range(4))
def test_simplified_polygons_keep_their_neighbours_and_stay_near_their_pixels(monkeypatch, seed):
    random, counts = np.random.default_rng(seed), []
    for _ in range(10):
        codes, tolerance = random_codes(random, random.integers(1, 50, 2)), random.choice([0, 0.6, 1, 1.5, 4, 100])
        rasters.write("map.tif", codes, nodata=255, crs=None, transform=None)
        monkeypatch.setattr("seamline._maps.WINDOW_SIDE", int(random.choice([3, 11, 20, 64])))
        (exact, fields), (simple, same) = (
            rows_of(seamline.polygons("map.tif", "out.parquet", simplify=it, overwrite=True))
            for it in (None, tolerance)
        )
        assert (fields["value"], fields["pixels"]) == (same["value"], same["pixels"])
        assert shapely.is_valid(simple).all() and shapely.coverage_is_valid(simple)
        assert (shapely.get_num_interior_rings(simple) == shapely.get_num_interior_rings(exact)).all()
        assert (shapely.hausdorff_distance(exact, simple) <= tolerance + 1e-9).all()
        exact_pairs, simple_pairs = (
            set(zip(*shapely.STRtree(it).query(it, "intersects"), strict=True)) for it in (exact, simple)
        )
        assert simple_pairs == exact_pairs
        if (codes != 255).all():
            assert shapely.area(simple).sum() == codes.size == shapely.union_all(simple).area
        counts.append([shapely.get_num_coordinates(it).sum() for it in (exact, simple)])
    assert min(after / before for before, after in counts if before) < 0.7


def test_the_command_simplifies_by_metres_also_across_the_cuts_of_a_huge_patch(monkeypatch):
    codes = np.uint8(np.add(*np.mgrid[:40, :40]) >= 40)
    rasters.write("map.tif", codes, transform=rasterio.Affine(10, 0, 5e5, 0, -10, 4e6))
    for length, vertices in (("9m", 10), ("5m", None)):
        assert run("polygons", "map.tif", "-o", f"{length}.gpkg", "--simplify", length).returncode == 0
        count = shapely.get_num_coordinates(rows_of(f"{length}.gpkg")[0]).sum()
        assert count <= 2 * vertices if vertices else count > 80
    for wrong in (-1, "1,5m", "1km", "nan"):
        with pytest.raises(seamline.BadInput, match="cannot be simplified"):
            seamline.polygons("map.tif", "out.gpkg", simplify=wrong)

    monkeypatch.setattr("seamline._maps.WINDOW_SIDE", 7)
    monkeypatch.setattr("seamline._outlines.VERTICES_MAX", 40)
    shapes, _ = rows_of(seamline.polygons("map.tif", "out.parquet", simplify=2))
    assert len(shapes) > 2 and shapely.is_valid(shapes).all()
    assert shapely.area(shapes).sum() == 400**2 == shapely.union_all(shapes).area


@pytest.mark.parametrize("seed, classes", [(0, (3, 7, 9, 255)), (1, (3, 7, 300, 255)), (2, (0, 255))])
def test_sheets_that_share_their_borders_add_up_to_the_map(monkeypatch, seed, classes):
    monkeypatch.setattr("seamline._sheets.BLOCK_SIDE", 16)
    random, transform = np.random.default_rng(seed), TRANSFORMS[seed]
    codes = random_codes(random, (70, 90), classes)
    with rasterio.open(rasters.write("map.tif", codes, nodata=255, transform=transform), "r+") as file:
        file.update_tags(**{f"CLASS_{code}": f"kind {code}" for code in classes[:-1]})
        file.write_colormap(1, {classes[0]: (1, 2, 3, 255)})
    corners = shapely.multipoints([*random.integers(70, size=(4, 2)) + 0.5, (-9, -9), (-9, 99), (99, -9), (99, 99)])
    shapes = [*shapely.get_parts(shapely.delaunay_triangles(corners)), shapely.box(200, 200, 300, 300)]
    shapes = shapely.transform(shapes, lambda points: np.column_stack(transform @ tuple(points.T)))
    index = write_zones(shapes, [f"Blatt {number}ä" for number in range(len(shapes))])

    whole, covers = np.full_like(codes, 255), np.zeros_like(codes)
    for name in seamline.sheets("map.tif", index, "out/{name}.tif", threads=3):
        with rasterio.open(name) as file:
            left, top = np.rint(~transform @ (file.transform @ (0, 0))).astype(int)
            assert file.transform.almost_equals(transform @ rasterio.Affine.translation(left, top))
            assert file.crs == rasters.UTM and file.colormap(1)[classes[0]] == (1, 2, 3, 255)
            values, place = file.read(1, masked=True), np.s_[top : top + file.height, left : left + file.width]
        whole[place], covers[place] = np.where(values.mask, whole[place], values), covers[place] + ~values.mask
    assert (whole == codes).all() and (covers == (codes != 255)).all()
    assert [it["name"] for it in seamline.areas(name)["classes"]] == [f"kind {code}" for code in classes[:-1]]


def test_sheets_replace_nothing_unasked_and_never_their_map():
    rasters.write("map.tif", np.uint8([[1, 2]]))
    halves = [shapely.box(*rasters.TRANSFORM @ (left, 1), *rasters.TRANSFORM @ (left + 1, 0)) for left in (0, 1)]
    Path("east.tif").write_text("mine")
    words = "sheets", "map.tif", write_zones(halves, ["west", "east"]), "-o", "{name}.tif"
    assert "--overwrite" in run(*words).stderr and not Path("west.tif").exists()
    assert run(*words, "--overwrite").stdout == "wrote 2 sheets\n"
    assert [rasters.read(f"{name}.tif").ravel().tolist() for name in ("west", "east")] == [[1], [2]]
    for name, fault in (("map", "name another output"), ("../up", "no file can be")):
        with pytest.raises(seamline.BadInput, match=fault):
            seamline.sheets("map.tif", write_zones(halves[:1], [name]), "{name}.tif", overwrite=True)
    assert rasters.read("map.tif").ravel().tolist() == [1, 2]


@pytest.mark.parametrize(
    "ending, crs, pitch, is_recorded",
    [
        ("tif", "EPSG:32633", 1, True),
        ("vrt", "EPSG:4326", 1e-4, True),
        ("zarr", None, 1, True),
        ("tif", "EPSG:4326", 0.1, False),
    ],
)
def test_the_areas_of_an_unedited_map_are_those_of_its_pixels_without_a_read(
    monkeypatch, ending, crs, pitch, is_recorded
):
    logits, legend = (
        rasters.speckled(1, 300, 280, 3)[1],
        {"classes": [{"name": f"c{it}", "value": it} for it in (4, 255, 300)]},
    )
    logits[:, 50:90, :70] = np.nan
    corner = (5e5, 4e6) if crs == "EPSG:32633" else (10, 60)
    place = {"crs": crs, "transform": rasterio.Affine(pitch, 0, corner[0], 0, -pitch, corner[1])}
    name = f"map.{ending}"
    seamline.label(rasters.write("scores.tif", logits, **place), name, scores="logits", smoothing=0, legend=legend)
    codes = seamline._maps.Map(name).read(seamline._chunks.Window(0, 0, 300, 280))
    wanted = seamline.areas(rasters.write("copy.tif", codes, nodata=65535, **place), legend=legend)["classes"]
    assert sum(it["pixels"] for it in wanted) == 300 * 280 - 40 * 70
    with monkeypatch.context() as patch:
        if is_recorded:
            patch.delattr("seamline._maps.Pieces.totals")
        found = seamline.areas(name)["classes"]
    assert found == [it | {"hectares": crs and pytest.approx(it["hectares"], rel=1e-6)} for it in wanted]
    if ending == "tif":
        with rasterio.open(name, "r+", IGNORE_COG_LAYOUT_BREAK="YES") as file:
            file.write(np.full((300, 280), 4, np.uint16), 1)
        assert pixels_of(seamline.areas(name)["classes"]) == {4: 300 * 280}
