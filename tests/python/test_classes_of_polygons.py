"""A polygon's class has one meaning, also after it has been burnt into a raster."""

import sqlite3
from pathlib import Path

import numpy as np
import pyogrio.raw
import pytest
import shapely

import rasters
import seamline

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("in_a_new_folder")]


def image():
    return rasters.write(Path("image.tif"), rasters.speckled(1, 32, 32, classes=3)[1])


def drawn(value):
    shape = shapely.box(*(rasters.TRANSFORM @ (0, 8)), *(rasters.TRANSFORM @ (8, 0)))
    about = dict(geometry_type="Polygon", crs="EPSG:32633")
    pyogrio.raw.write("drawn.gpkg", shapely.to_wkb([shape]), [np.array([value])], ["class"], **about)
    return "drawn.gpkg"


def legend(names):
    return {"classes": [{"name": name} for name in names]}


def burnt(value, names):
    return seamline.rasterize(drawn(value), image(), "burnt.tif", legend=legend(names))


@pytest.mark.parametrize("value", [1, 2.0])
def test_a_number_that_names_one_class_and_codes_another_is_refused(value):
    with pytest.raises(seamline.BadInput, match="the name of one class and the value of another"):
        burnt(value, "123")


@pytest.mark.parametrize("value, names, code", [("1", "123", 0), ("1.0", "123", 0), (1, "012", 1), (1, "abc", 1)])
def test_one_that_has_a_single_meaning_is_taken(value, names, code):
    assert rasters.read(burnt(value, names))[4, 4] == code


def test_burnt_pins_are_not_read_under_a_legend_in_another_order():
    names = ["water", "trees", "grass"]
    with pytest.raises(seamline.BadInput, match='"water" has the code 0'):
        seamline.label(image(), scores="logits", pins=burnt("water", names), legend=legend(names[::-1]))


def test_the_styles_that_qgis_has_saved_are_no_layer():
    with sqlite3.connect(drawn(2)) as file:
        file.execute("CREATE TABLE layer_styles (id INTEGER PRIMARY KEY, styleQML TEXT)")
        file.execute("INSERT INTO gpkg_contents (table_name, data_type) VALUES ('layer_styles', 'attributes')")
    assert (seamline.label(image(), scores="logits", pins="drawn.gpkg").labels[:8, :8] == 2).all()
