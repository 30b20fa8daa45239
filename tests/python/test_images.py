"""`predict` sees an image as GDAL does, and keeps its CRS."""
import numpy as np
import pytest

pytest.importorskip("rasterio")
pytest.importorskip("xarray")

import rasterio  # noqa: E402
from rasterio.crs import CRS  # noqa: E402
from rasterio.transform import Affine  # noqa: E402
import rasters  # noqa: E402
import seamline  # noqa: E402
from writers import ALPHA, BYTES, HOLES, succeed  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("mosaic", ["a.vrt", "*.tif"])
def test_the_clear_collar_of_an_orthophoto_does_not_hide_its_neighbour(mosaic, tmp_path):
    """F5. Two overlapping RGBA files. Guides and features are read alike."""
    lower = np.concatenate([BYTES[:3], np.full_like(ALPHA, 255)])
    upper = np.concatenate([BYTES[1:4] * ~HOLES, ALPHA])
    vrt = rasters.build_vrt(tmp_path / "a.vrt", [rasters.write(tmp_path / "a.tif", lower), rasters.write(tmp_path / "b.tif", upper)])
    expected, seen = rasters.read(vrt), []
    assert (expected[:, HOLES] == lower[:, HOLES]).all()
    seamline.predict(lambda window: seen.append(window) or window, tmp_path / mosaic, tmp_path / "a.zarr", window=100, halo=0)
    assert seen and all((window[:, :90] == expected).all() for window in seen)


@pytest.mark.parametrize("code", [32633, 4326, 4547, 4486], ids=lambda code: f"EPSG:{code}")
def test_an_epsg_code_outlasts_predict_and_label(code, tmp_path):
    """F6. The README's own path. The first two codes are the control; the others are zones of China and of Mexico."""
    image = rasters.write(tmp_path / "image.tif", BYTES[:3], crs=CRS.from_epsg(code), transform=Affine(1e-5, 0, 10, 0, -1e-5, 20))
    seamline.predict(lambda window: window / 10, image, tmp_path / "a.zarr", window=128, halo=0)
    succeed("label", tmp_path / "a.zarr", "--scores", "probabilities", "-o", tmp_path / "map.tif")
    assert rasterio.open(tmp_path / "map.tif").crs == CRS.from_epsg(code)


@pytest.mark.parametrize("projection", ["+proj=omerc +lat_0=4 +lonc=102 +alpha=323", "+proj=cass +lat_0=10 +lon_0=10"])
def test_predict_drops_no_crs(projection, tmp_path):
    """F6, N16. It refuses one that it cannot spell out, and its advice works."""
    image = rasters.write(tmp_path / "image.tif", BYTES[:3], crs=f"{projection} +datum=WGS84")
    predict = lambda image: seamline.predict(lambda window: window / 10, image, tmp_path / "a.zarr", window=128, halo=0)
    with pytest.raises(seamline.BadInput, match="gdalbuildvrt"):
        predict(image)
    succeed("label", predict(rasters.build_vrt(tmp_path / "a.vrt", [image])), "--scores", "probabilities", "-o", tmp_path / "map.tif")
    assert rasterio.open(tmp_path / "map.tif").crs.to_dict() == rasterio.open(image).crs.to_dict()
