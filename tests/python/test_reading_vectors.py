"""A vector file or a legend is read as it is now and whole, whatever its name and wherever it lies, or it is refused."""

import contextlib
import json
import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import uuid
import zipfile
from pathlib import Path

import numpy as np
import pyogrio.raw
import pyproj
import pytest
import shapely

import rasters
import seamline
import stores

pytestmark = [pytest.mark.usefixtures("in_a_new_folder", "map_of_ones"), pytest.mark.filterwarnings("ignore")]

CLASSES = [{"name": "town"}, {"name": "forêt", "group": "plants"}]


@pytest.fixture
def map_of_ones(in_a_new_folder):
    rasters.write("map.tif", np.ones((40, 56), np.uint8))


def in_degrees(shapes):
    there = pyproj.Transformer.from_crs(32633, 4326, always_xy=True)
    return shapely.transform(shapes, lambda points: np.column_stack(there.transform(*points.T)))


def square(side, left=2):
    return shapely.box(*rasters.TRANSFORM @ (left, 2 + side), *rasters.TRANSFORM @ (left + side, 2))


def draw(name, *shapes):
    """In degrees, so that a Shapefile needs its .prj."""
    content, how = shapely.to_wkb(in_degrees(shapes)), {"geometry_type": "Polygon", "crs": "EPSG:4326"}
    Path(name).unlink(missing_ok=True)
    pyogrio.raw.write(
        name,
        content,
        [np.ones(len(shapes), np.int32)],
        ["class"],
        driver="KML" if name.endswith("kml") else None,
        **how,
    )
    return name


def pixels(name, **options):
    return (rasters.read(seamline.rasterize(name, "map.tif", "burnt.tif", **options)) == 1).sum()


def run(*words, **variables):
    command = [sys.executable, "-m", "seamline", *words]
    return subprocess.run(command, capture_output=True, text=True, env=os.environ | variables)


@pytest.mark.parametrize(
    "key, legend",
    [
        ("never_beside", {"classes": CLASSES, "never_beside": [["town", "forêt"]]}),
        ("Groups", {"classes": CLASSES, "Groups": []}),
        ("Value", {"classes": [{"name": "town", "Value": 1}, {"name": "oak", "Value": 0}]}),
        ("code", {"classes": CLASSES, "groups": [{"name": "plants", "code": 9}]}),
        ("both have the value", {"classes": [{"name": "town", "value": 1}, {"name": "oak"}]}),
        ("needs a name", {"classes": [{"name": ""}, {"name": "oak"}]}),
    ],
)
def test_every_command_refuses_the_same_legends(key, legend):
    Path("legend.json").write_text(json.dumps(legend))
    scores, drawn = rasters.write("scores.tif", rasters.speckled(1, 40, 56, 2)[1]), draw("a.gpkg", square(8))
    for given in (legend, "legend.json"):
        for call, arguments, options in [
            (seamline.label, [scores], {"scores": "logits"}),
            (seamline.areas, ["map.tif"], {}),
            (seamline.polygons, ["map.tif", "out.gpkg"], {}),
            (seamline.sample, ["map.tif", "out.gpkg"], {}),
            (seamline.rasterize, [drawn, "map.tif", "out.tif"], {}),
            (seamline.evaluate, ["map.tif", drawn], {}),
        ]:
            with pytest.raises(seamline.BadInput, match=key):
                call(*arguments, legend=given, **options)


@pytest.mark.parametrize("ending", ["gpkg", "shp", "geojson", "fgb"])
def test_an_edit_of_a_file_on_a_server_is_seen_by_the_next_call(ending):
    with stores.web(Path.cwd()) as port:
        for side in (8, 18):
            assert pixels(f"http://127.0.0.1:{port}/{draw(f'area.{ending}', square(side))}") == side**2
        with pytest.raises(seamline.BadInput, match="no such file"):
            pixels(f"http://127.0.0.1:{port}/absent.{ending}")


def test_a_shapefile_in_a_store_is_fetched_with_our_settings_and_as_one_version(monkeypatch):
    def upload(side):
        draw("area.shp", square(side))
        for file in Path().glob("area.*"):
            bucket.client.put_object(Bucket=name, Key=f"area{file.suffix.upper()}", Body=file.read_bytes())

    edits = []

    def edit_meanwhile(_method, path):
        if path.endswith(".PRJ") and edits:
            upload(edits.pop())

    with stores.s3(name := uuid.uuid4().hex) as bucket:
        with stores.serving(stores.Proxy(bucket.port, edit_meanwhile)) as port:
            for variable, value in bucket.env(port).items():
                monkeypatch.setenv(variable, value)
            upload(8)
            assert pixels(f"{bucket.url}/area.SHP") == 64
            edits.append(18)
            with pytest.raises(seamline.Error, match="changed"):
                pixels(f"{bucket.url}/area.SHP")
            assert pixels(f"{bucket.url}/area.SHP") == 324


@pytest.mark.parametrize("stem", ["!area", "a;b", "zip:area", "(final) map", "gpkg_export", "é?#%20", "sqlite_1"])
def test_a_name_is_never_taken_for_a_uri(stem, monkeypatch):
    (folder := Path(f"in {stem}!")).mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(folder.absolute()))
    for ending in ("gpkg", "shp"):
        draw(f"area.{ending}", square(18))
        draw(f"own.{ending}", square(8))
        for file in Path().glob("own.*"):
            shutil.copy(file, folder / f"{stem}{file.suffix}")
            file.rename(f"{stem}{file.suffix}")
        assert pixels(f"{stem}.{ending}") == pixels(folder / f"{stem}.{ending}") == 64
    assert pixels(f"{stem}.shp", layer=stem) == 64
    written = seamline.polygons("map.tif", folder / "out" / f"{stem}.gpkg")
    assert pixels(written, field="value") == 40 * 56


def test_a_geopackage_is_read_with_its_latest_edits_and_without_its_tables():
    with contextlib.closing(sqlite3.connect(draw("area.gpkg", square(8), square(5, left=30)))) as editor:
        editor.executescript("pragma journal_mode=wal; create table qgis_projects(name); create table notes(text)")
        assert pixels("area.gpkg") == 89
        editor.executescript("delete from area where fid = 2")
        assert pixels("area.gpkg") == 64


@pytest.mark.parametrize(
    "name, archive", [("a.geojsonl", None), ("a.kml", "a.kmz"), ("a.geojson", "a.zip"), ("a.shp", "a.zip")]
)
def test_an_area_of_interest_may_come_in_lines_or_in_an_archive(name, archive):
    draw(name, square(8))
    if archive:
        files = [*Path().glob("a.*")]
        with zipfile.ZipFile(archive, "w") as packed:
            for file in files:
                packed.write(file)
    scores = rasters.write("scores.tif", rasters.speckled(1, 40, 56, 2)[1])
    assert (seamline.label(scores, scores="logits", aoi=archive or name).labels != 255).sum() == 64


@pytest.mark.parametrize("damaged", ["a.shp", "a.shx", "a.dbf", "a.prj", "a.fgb", "a.gpkg", "a.geojson", "a.kml"])
def test_a_file_that_was_cut_short_gives_all_its_features_or_is_refused(damaged):
    name = draw(
        damaged.replace("shx", "shp").replace("dbf", "shp").replace("prj", "shp"),
        *(square(3, 5 * n) for n in range(10)),
    )
    scores, content = rasters.write("scores.tif", rasters.speckled(1, 40, 56, 2)[1]), Path(damaged).read_bytes()
    for length in np.linspace(len(content), 1, 14).astype(int):
        Path(damaged).write_bytes(content[:length])
        try:
            assert (seamline.label(scores, scores="logits", aoi=name).labels != 255).sum() == 90, length
        except seamline.BadInput:
            assert length < len(content)


def points_counted(head, *notes):
    places = [rasters.TRANSFORM @ (5.5 + index, 7.5) for index in range(len(notes))]
    rows = [f"{x},{y},1,{note}" for (x, y), note in zip(places, notes, strict=True)]
    Path("points.csv").write_text("\n".join([head, *rows]))
    return seamline.areas("map.tif", reference="points.csv")["points"]


def test_no_row_of_a_table_is_dropped_in_silence():
    random, head = np.random.default_rng(0), "x,y,class,note"
    sound = ["sure", "", '"oak, or elm"', '5" tall', '"two\nlines, here, too"', 'the "old" road', '"a ""b"""']
    for _ in range(30):
        notes = random.choice(sound, 8).tolist()
        assert points_counted(head, *notes) == 8, notes
        notes[random.integers(7)] = '"unsure'
        with pytest.raises(seamline.BadInput, match="opens a quotation mark"):
            points_counted(head, *notes)
    with pytest.raises(seamline.BadInput, match="line 1 opens a quotation mark"):
        points_counted('x,y,class,"note', "a", "b", "c")
    with pytest.raises(seamline.BadInput, match="line 3 has 5 cells for 4 columns"):
        points_counted(head, "a", "b,c", "d")
    with pytest.raises(seamline.BadInput, match="2 columns called 'class'"):
        points_counted("x,y,class,class", "0", "0")


@pytest.mark.parametrize("head", ["site,x,y,class", "owner,site,x,y,class", "site,owner,x,y,class", "site,WKT,class"])
@pytest.mark.parametrize("marks", [('"', '"'), ('"old', 'pipe 5"'), ('"', "mill", '"'), ('"a', '"b')])
def test_stray_quotation_marks_before_the_coordinates_drop_no_row(head, marks):
    def count(*sites):
        lines = [head]
        for index, site in enumerate(sites):
            x, y = rasters.TRANSFORM @ (5.5 + index, 7.5)
            cells = {"site": site, "owner": '"Farms, Inc."', "x": x, "y": y, "WKT": f'"POINT ({x} {y})"', "class": 1}
            lines.append(",".join(str(cells[name]) for name in head.split(",")))
        Path("points.csv").write_text("\n".join(lines))
        return seamline.areas("map.tif", reference="points.csv")["points"]

    assert count('"the\nfarm"', '"two\nlines, here"', '"lot 5,\n6, 7"', "lake") == 4
    # A sound mark later in its line may close a stray one, and then no line is taken in.
    try:
        assert count("farm", *marks, "lake") == len(marks) + 2
    except seamline.BadInput as error:
        assert ("line 3 has no valid shape" if "WKT" in head else "line 3 opens a quotation mark") in str(error)


def test_a_table_has_its_longitudes_beside_wkt_and_its_polygons_in_wkt():
    points = in_degrees(shapely.points([rasters.TRANSFORM @ (5.5 + step, 7.5) for step in range(8)]))
    Path("a.csv").write_text("WKT,longitude,latitude,class\n" + "".join(f"{it},{it.x},{it.y},1\n" for it in points))
    assert seamline.areas("map.tif", reference="a.csv")["points"] == 8
    Path("b.csv").write_text(f'WKT,lon,lat,class\n"{square(8)}",15,37,1\n')
    assert pixels("b.csv") == 64
    Path("b.csv").write_text(f'WKT,class\n"{in_degrees(square(9))}",1\n')
    Path("b.prj").write_text(pyproj.CRS(4326).to_wkt("WKT1_ESRI"))
    assert pixels("b.csv") == 81


@pytest.mark.parametrize("area", ["1=0,5ha", "0,5ha", "9,1=2,25 m2", "1=1.000,5m2,0=3", {1: "0,5ha"}])
def test_a_decimal_comma_does_not_begin_an_area_for_all_classes(area):
    scores = rasters.write("scores.tif", rasters.speckled(1, 40, 56, 2)[1])
    with pytest.raises(seamline.BadInput, match="decimal point"):
        seamline.label(scores, scores="logits", min_area=area)


def test_a_name_with_an_accent_is_printed_under_an_ascii_locale():
    Path("legend.json").write_text(json.dumps({"classes": CLASSES}))
    ended = run("areas", "map.tif", "--legend", "legend.json", LC_ALL="C", PYTHONUTF8="0", PYTHONCOERCECLOCALE="0")
    assert ended.returncode == 0 and "forêt" in ended.stdout, ended.stderr


def test_the_help_lists_the_commands_of_the_package():
    listed = {line.split()[0] for line in run("--help").stdout.splitlines() if line.startswith("  ")}
    assert {"label", "predict", "rasterize", "polygons", "areas", "sample"} <= listed
    assert "--reference" in run("help", "areas").stdout and "--aoi-margin" in run("help", "label").stdout


def test_class_weights_may_have_spaces():
    truth, logits = rasters.speckled(1, 40, 56, 2, 8)
    rasters.write("features.tif", logits)
    rasters.write("truth.tif", truth)
    learn = "learn features.tif --annotations truth.tif --labels 2 --max-rounds 2 --json -o w.json --class-weights"
    spaced, plain, nan = (run(*learn.split(), weights) for weights in ("1, 4", "1,4", "1,nan"))
    assert spaced.returncode == 0, spaced.stderr
    assert len({json.loads(it.stdout.splitlines()[-1])["weights_digest"] for it in (spaced, plain)}) == 1
    assert nan.returncode == 2 and "give a number above 0" in nan.stderr
