"""The texts of a Shapefile, which need not say how they are encoded."""

import numpy as np
import pyogrio.raw
import pytest
import shapely

from seamline._layers import read_layer


@pytest.mark.parametrize("encoding, is_stated", [("UTF-8", False), ("ISO-8859-1", False), ("ISO-8859-1", True)])
def test_a_shapefiles_texts_are_read_as_they_were_written(tmp_path, encoding, is_stated):
    # The stated texts are valid UTF-8 too, so only the statement tells.
    head, names = "rÃ©gion" if is_stated else "région", ["Ã´", None] if is_stated else ["Côte", None]
    shapes, fields = shapely.to_wkb([shapely.box(0, 0, 1, 1)] * 2), ([np.array(names, object)], [head])
    pyogrio.raw.write(tmp_path / "a.shp", shapes, *fields, geometry_type="Polygon", crs="EPSG:4326", encoding=encoding)
    if not is_stated:
        (tmp_path / "a.cpg").unlink()
    assert read_layer(str(tmp_path / "a.shp"), None).column(head).tolist() == names
