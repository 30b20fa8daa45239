"""Marginals and learning on rasters give what they give on arrays."""
import json

import numpy as np
import pytest
import rasterio
import xarray
from rio_cogeo.cogeo import cog_validate

import jobs
import rasters
import stores
from rasters import LOGITS

pytestmark = pytest.mark.filterwarnings("ignore")

LEARN = ("--labels", 5, "--max-rounds", 12, "--tile", 32)


def test_marginals_in_every_format(tmp_path):
    truth, scores = rasters.speckled(10, 40, 1100, classes=3)
    scores[1, truth == 2] = np.nan
    model = rasters.write(tmp_path / "a.tif", scores)
    with rasterio.open(model, "r+") as raster:
        raster.descriptions = names = ("water", "oak & ash", "roof")
    arguments = ("marginals", model, *LOGITS, "--max-rounds", 3, "--tile", 100, "-o")
    done = rasters.run(*arguments, tmp_path / "b.npy", "--confidence", tmp_path / "sure.tif")
    expected = np.load(tmp_path / "b.npy").transpose(2, 0, 1)
    assert (np.isnan(expected) == (truth == 2)).all() and abs(expected.sum(0)[truth != 2] - 1).max() < 1e-3
    np.testing.assert_array_equal(rasters.read(tmp_path / "sure.tif"), expected.max(0))
    for out in ("b.tif", "b.vrt"):
        rasters.run(*arguments, tmp_path / out)
        with rasterio.open(tmp_path / out) as raster:
            np.testing.assert_array_equal(raster.read(), expected)
            assert np.isnan(raster.nodata) and raster.descriptions == names and raster.crs == rasters.UTM
            assert float(raster.tags()["SEAMLINE_LOG_Z_BOUND"]) == done["log_z_bound"]
    assert cog_validate(tmp_path / "b.tif", quiet=True) == (True, [], [])
    with rasterio.open(tmp_path / "b.tif", overview_level=0) as overview:
        np.testing.assert_allclose(overview.read(), np.nanmean(expected.reshape(3, 20, 2, 550, 2), (2, 4)), atol=1e-6)
    rasters.run(*arguments, tmp_path / "b.zarr")
    np.testing.assert_array_equal(xarray.open_zarr(tmp_path / "b.zarr", chunks=None).marginals, expected)


def test_a_border_without_data_changes_nothing_inside(tmp_path):
    scores = rasters.speckled(11, 1, 50, classes=3)[1]
    padded = np.pad(scores, [(0, 0), (2, 3), (4, 5)], constant_values=np.nan)
    models = [rasters.write(tmp_path / f"{i}.tif", values) for i, values in enumerate((scores, padded))]
    plain, holed = (jobs.label(model, *LOGITS, "--tolerance", 0) for model in models)
    assert (plain.done["score"], plain.done["bound"]) == (holed.done["score"], holed.done["bound"])
    assert (holed.labels[2:3, 4:54] == plain.labels).all()
    chosen = np.take_along_axis(scores, plain.labels[None], 0).sum(dtype=float) - 1.5 * (np.diff(plain.labels) != 0).sum()
    costs = scores.max(0) - np.take_along_axis(scores, plain.labels[None], 0).astype(float)
    costs = costs[costs > 0]
    spacings = np.maximum(2 ** (np.floor(np.log2(costs)) - 12), plain.done["quantum"])
    assert plain.done["score"] == pytest.approx(chosen - (spacings - costs % spacings).sum(), abs=1e-6) and plain.done["score"] <= chosen
    # Each hole would add ln 3 if it were a free pixel.
    bound = lambda model: rasters.run("marginals", model, "--scores", "logits", "--smoothing", 0, "-o", tmp_path / "b.npy")["log_z_bound"]
    assert bound(models[1]) == pytest.approx(np.log(np.exp(scores).sum(0)).sum(), abs=0.01)


def test_learning_on_rasters_and_labeling_a_mosaic(tmp_path):
    for i in range(3):
        truth, features = rasters.speckled(20 + i, 60, 70, parcel=12)
        truth[:, :9] = 255
        for kind in ("arrays", "rasters"):
            (tmp_path / kind / str(i)).mkdir(parents=True)
        np.save(tmp_path / f"arrays/{i}/features.npy", features.transpose(1, 2, 0).copy())
        np.save(tmp_path / f"arrays/{i}/annotations.npy", truth)
        if i == 0:
            rasters.as_xarray(features).to_zarr(tmp_path / f"rasters/{i}/features.zarr")
        else:
            rasters.write(tmp_path / f"rasters/{i}/features.tif", features, compress="zstd")
        rasters.write(tmp_path / f"rasters/{i}/annotations.tif", np.where(truth == 255, -1, np.int16(truth)), nodata=-1)
    expected = rasters.run("learn", tmp_path / "arrays", *LEARN, "-o", tmp_path / "w.json")["weights_digest"]
    done = rasters.run("learn", tmp_path / "rasters", *LEARN, "-o", tmp_path / "w.json", "--validate", tmp_path / "rasters")
    assert done["weights_digest"] == expected and "features.zarr" in (tmp_path / "w.json").read_text()
    with stores.s3("scenes") as s3:
        s3.upload(tmp_path / "rasters")
        assert rasters.run("learn", s3.url, *LEARN, "-o", tmp_path / "far.json", env=s3.env())["weights_digest"] == expected
    with stores.plain_web(tmp_path) as port:
        assert rasters.run("learn", f"http://127.0.0.1:{port}/rasters", *LEARN, "-o", tmp_path / "far.json")["weights_digest"] == expected

    weights = ("--weights", tmp_path / "w.json")
    same = rasters.run("label", tmp_path / "arrays/1", *weights, "-o", tmp_path / "b.npy")["digest"]
    assert rasters.run("label", tmp_path / "rasters/1/features.tif", *weights, "-o", tmp_path / "b.tif")["digest"] == same

    truth, features = rasters.speckled(30, 120, 140, parcel=12)
    mosaic = rasters.write_mosaic(tmp_path / "a.vrt", features, [60], [70], leave_out=[3])
    (tmp_path / "legend.json").write_text(json.dumps({"classes": [{"name": name} for name in "abcde"]}))
    rasters.run("label", mosaic, *weights, "--legend", tmp_path / "legend.json", "-o", tmp_path / "b.tif")
    truth[60:, 70:] = 255
    with rasterio.open(tmp_path / "b.tif") as raster:
        labels, tags = raster.read(1), raster.tags()
        assert ((labels == 255) == (truth == 255)).all() and (labels == truth).mean() > 0.9 and raster.crs == rasters.UTM
    assert tags["SEAMLINE_WEIGHTS"] in (tmp_path / "w.json").read_text() and tags["CLASS_4"] == "e"

    rasters.write(tmp_path / "rasters/2/annotations.tif", np.zeros((60, 70), np.uint8), crs="EPSG:32634")
    assert "different grid" in rasters.refusal("learn", tmp_path / "rasters", *LEARN, "-o", tmp_path / "w.json")


def test_north_carolina_as_it_is_published(tmp_path, test_data):
    """The bands differ in type and nodata, and spell out the CRS that the annotations give by its code."""
    folder = test_data / "nc-landsat"
    (tmp_path / "scenes/nc").mkdir(parents=True)
    features = rasters.build_vrt(tmp_path / "scenes/nc/features.vrt", sorted(folder.glob("lsat*.tif")), "-separate")
    (tmp_path / "scenes/nc/annotations.tif").symlink_to(folder / "strata.tif")
    rasters.run("learn", tmp_path / "scenes", "--labels", 8, "--max-rounds", 5, "-o", tmp_path / "w.json")
    for out in ("b.tif", "b.vrt"):
        rasters.run("label", features, "--weights", tmp_path / "w.json", "--max-rounds", 1, "-o", tmp_path / out)
        with rasterio.open(features) as theirs, rasterio.open(tmp_path / out) as ours:
            assert (ours.crs, ours.transform) == (theirs.crs, theirs.transform)
            assert ((ours.read(1) == 255) == (theirs.read_masks() == 0).any(0)).all()


def test_a_guide_has_sharper_defaults_and_probabilities_are_not_taken_for_logits_in_silence(tmp_path):
    draw = np.random.default_rng(1)
    logits = 3 * draw.normal(size=(3, 40, 50)).astype(np.float32)
    odds = np.exp(logits) / np.exp(logits).sum(0)
    arrays = {"logits": logits, "floats": odds, "bytes": np.round(255 * odds).astype(np.uint8), "guide": odds[:1] ** 4}
    for name, bands in arrays.items():
        with rasterio.open(tmp_path / f"{name}.tif", "w", "GTiff", 50, 40, len(bands), dtype=bands.dtype) as file:
            file.write(bands)
    for name, kind, is_odd in [("logits", "logits", False), ("floats", "probabilities", False), ("floats", "logits", True), ("bytes", "logits", True)]:
        process = jobs.run("label", tmp_path / f"{name}.tif", "--scores", kind, "-o", tmp_path / "x.npy")
        assert (process.returncode, "look like probabilities" in process.stderr) == (2 * is_odd, is_odd)

    def digest(*options):
        return jobs.label(tmp_path / "logits.tif", "--scores", "logits", "--guide", tmp_path / "guide.tif", *options).done["digest"]

    assert digest() == digest("--smoothing", 5, "--sharpness", 8) != digest("--smoothing", 5) == digest("--smoothing", 5, "--sharpness", 1)
