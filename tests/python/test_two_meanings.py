"""Inputs that could be read in two ways."""

from pathlib import Path

import pytest

zarr = pytest.importorskip("zarr", minversion="3")
pytest.importorskip("rioxarray")

from PIL import Image  # noqa: E402

import seamline  # noqa: E402
from chips import LOGITS, TRANSFORM, UTM, X, Y, array  # noqa: E402

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("in_a_new_folder")]


def test_evidence_of_two_samples_is_not_read_as_one():
    Path("m.uai").write_text("MARKOV 3  2 2 2  1  2 0 1  4 1 2 3 4")
    Path("m.evid").write_text("2\n0\n1 2 1\n")
    with pytest.raises(seamline.BadInput, match="2 samples"):
        seamline.label("m.uai", evidence="m.evid")
    for one_sample in "2\n0 1\n2 1\n", "2\n0\n1\n2\n1\n":
        Path("m.evid").write_text(one_sample)
        assert list(seamline.label("m.uai", evidence="m.evid").labels) == [1, 1, 1]


@pytest.mark.parametrize("description", ["ImageJ=1.54\nimages=5\n", '{"shape": [5, 40, 56], "truncated": true}'])
def test_a_stack_with_one_directory_is_not_read_as_its_first_plane(description):
    Image.fromarray(LOGITS[0]).save("plane.tif", description=description)
    Path("stack.tif").write_bytes(Path("plane.tif").read_bytes() + LOGITS[1:].tobytes())
    with pytest.raises(seamline.BadInput, match="5 planes"):
        seamline.label("stack.tif", scores="logits")
    assert seamline.label("plane.tif", scores="logits").digest == seamline.label(LOGITS[:1], scores="logits").digest


def test_coordinates_that_may_be_corners_or_centres_are_refused():
    shifted = array().rio.write_crs(UTM).rio.write_transform(TRANSFORM).assign_coords(x=X - 5, y=Y + 5)
    with pytest.raises(seamline.BadInput, match="corners or centres"):
        seamline.label(shifted, scores="logits")
    fitting = shifted.rio.transform(recalc=True)
    assert seamline.label(shifted.rio.write_transform(fitting), scores="logits").geotransform == fitting.to_gdal()
