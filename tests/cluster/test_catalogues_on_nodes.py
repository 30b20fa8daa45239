"""A catalogue in two zones on a cluster: the nodes resample as one process does, and only what they may read."""

import json

import pytest

pytest.importorskip("rasterio")

from rasterio.transform import Affine  # noqa: E402

import jobs  # noqa: E402
import rasters  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore")

SETTINGS = (*rasters.LOGITS, "--asset", "scores", "--guide-asset", "scores", "--crs", "EPSG:3035", "--resolution", 8)


def test_nodes_read_the_files_of_a_catalogue_only_within_their_roots(folders, tmp_path):
    (allowed := tmp_path / "allowed").mkdir()
    for folder, code, x in (allowed, 32632, 713_000), (allowed, 32633, 284_000), (tmp_path, 32633, 284_000):
        where = {"crs": f"EPSG:{code}", "transform": Affine(10, 0, x, 0, -10, 5_540_000)}
        rasters.write(folder / f"{code}.tif", rasters.speckled(code, 300, 300, 3)[1], **where)
    cluster = folders().up("--nodes", 3, "--threads", 1, roots=[allowed])
    for name, second in ("near.json", "32633.tif"), ("far.json", "../32633.tif"):
        items = [
            {"type": "Feature", "id": href[-9:], "assets": {"scores": {"href": href}}} for href in ("32632.tif", second)
        ]
        (allowed / name).write_text(json.dumps({"type": "FeatureCollection", "features": items}))
        client = cluster.follow(allowed / name, *SETTINGS)
        said = client.end()[1]
        assert ("has to be uploaded" in said and "not allowed" in said) == (name == "far.json"), said
        assert client.job().answer == jobs.label(allowed / name, *SETTINGS).answer
