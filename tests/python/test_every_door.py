"""A scene that is drawn by chance has one meaning, whether it comes as a file, a mosaic, a store or any kind of array."""

import json
import os
from pathlib import Path

import numpy as np
import pytest

xarray, zarr = pytest.importorskip("xarray"), pytest.importorskip("zarr", minversion="3")
rioxarray = pytest.importorskip("rioxarray")

import dask.array  # noqa: E402
import rasterio  # noqa: E402

import seamline  # noqa: E402
from chips import NAMES, write  # noqa: E402
from rasters import softmax  # noqa: E402
from writers import translate  # noqa: E402

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("in_a_new_folder")]
SEED = int(os.environ.get("SEAMLINE_TEST_SEED", 0))
# What the scores are, how they are made of logits, and their nodata value.
TYPES = {
    "float logits": ("logits", np.float32, -9999),
    "whole logits": ("logits", lambda logits: np.int16(3 * logits), -9999),
    "byte logits": ("logits", lambda logits: np.int8(3 * logits), -128),
    "float probabilities": ("probabilities", lambda logits: np.float32(softmax(logits)), -1),
    "byte probabilities": ("probabilities", lambda logits: np.uint8(254 * softmax(logits)), 255),
    "wide probabilities": ("probabilities", lambda logits: np.uint16(10_000 * softmax(logits)), 65535),
    "one band of bytes": ("probabilities", lambda logits: np.uint8(254 * softmax(logits)[1:]), 255),
}
HOLES = ["no holes", "a nodata value", "zeros"]
CASES = [(kind, HOLES[(first + SEED) % 3]) for kind, first in zip(TYPES, [1, 2, 1, 2, 1, 0, 0], strict=True)]


class Drawn:
    def __init__(self, kind, holes):
        chance = np.random.default_rng([SEED, CASES.index((kind, holes))])
        self.scores, convert, nodata = TYPES[kind]
        self.classes = 2 if kind.startswith("one") else int(chance.integers(2, 6))
        rows, columns = chance.integers(4, 7, 2)
        parcels = chance.permutation(np.arange(rows * columns) % self.classes).reshape(rows, columns)
        self.truth = np.uint8(np.kron(parcels, np.ones((6, 6))))
        self.values = convert(
            2 * np.eye(self.classes)[:, self.truth] + chance.normal(size=(self.classes, *self.truth.shape))
        )
        self.nodata = nodata if holes == "a nodata value" else None
        self.holes = np.zeros(self.truth.shape, bool)
        if holes != "no holes":
            gap = np.s_[: chance.integers(2, 5), chance.integers(1, 9) :]
            self.values[(slice(None), *gap)] = self.nodata or 0
            self.holes[gap] = self.nodata is not None or kind.endswith("probabilities")
        self.names = list(map(str, chance.permutation(NAMES)[: len(self.values)]))
        self.order = chance.permutation(len(self.values))
        side, (x, y) = chance.choice([0.5, 10, 30]), 1000 * chance.integers(300, 700, 2)
        self.crs = rasterio.CRS.from_epsg(32601 + int(chance.integers(60)))
        self.transform = rasterio.Affine(side, 0, x, 0, -side, y)

    def file(self, name, values, names, left=0, **how):
        place = dict(crs=self.crs, transform=self.transform @ rasterio.Affine.translation(left, 0), nodata=self.nodata)
        return write(Path(name).absolute(), values, names, **place | how)

    def placed_doors(self):
        """Those that know the names and the place."""
        tif = self.file("scene/features.tif", self.values, self.names)
        self.file("tiles/a/1.tif", self.values[..., :15], None)
        self.file("tiles/2.tif", self.values[..., 10:], self.names, 10)
        names = [self.names[band] for band in self.order]
        shuffled = self.file("shuffled.tif", self.values[self.order], names, photometric="MINISBLACK")
        bands = 1 + np.argsort(self.order)

        def selected(**how):
            return rioxarray.open_rasterio(shuffled, **how).sel(band=bands)

        selected().to_dataset(name="scores").to_zarr("2.zarr", zarr_format=2)
        selected().transpose("x", "band", "y").to_dataset(name="scores").to_zarr("3.zarr", zarr_format=3)
        return {
            "GeoTIFF": tif,
            "VRT": translate(shuffled, "bands=" + ",".join(map(str, bands))),
            "pattern": "tiles/**/*.tif",
            "Zarr 2": "2.zarr",
            "Zarr 3": "3.zarr",
            "zarr.Array": zarr.open("3.zarr")["scores"],
            "zarr.Array by its path": zarr.open("2.zarr/scores"),
            "open_zarr": xarray.open_zarr("2.zarr", decode_coords="all"),
            "rasterio": rasterio.open(self.file("plain.tif", self.values, self.names, photometric="MINISBLACK")),
            "xarray": selected().load(),
            "masked xarray": selected(mask_and_scale=True).load(),
            "xarray of Dask": selected(chunks=16),
        }

    def bare_doors(self):
        if self.nodata is not None:
            return {"masked array": np.ma.masked_equal(self.values, self.nodata)}
        return {"NumPy": self.values, "Dask": dask.array.from_array(self.values, 16)}


@pytest.fixture(params=CASES, ids=", ".join)
def drawn(request, in_a_new_folder):
    return Drawn(*request.param)


def assert_alike(found):
    assert found == dict.fromkeys(found, found["GeoTIFF"])


def test_every_door_gives_the_same_map_and_marginals(drawn):
    placed, how = drawn.placed_doors(), dict(scores=drawn.scores, threads=1)
    doors = placed | drawn.bare_doors()
    results = {door: seamline.label(model, **how) for door, model in doors.items()}
    assert_alike({door: (it.digest, it.score, it.bound) for door, it in results.items()})
    assert_alike({door: seamline.marginals(model, max_rounds=2, **how).digest for door, model in doors.items()})
    names = drawn.names if len(drawn.names) > 1 else [f"not {drawn.names[0]}", *drawn.names]
    for door, model in placed.items():
        results[door].save(f"{door}.tif")
        with rasterio.open(f"{door}.tif") as saved:
            assert [saved.tags().get(f"CLASS_{code}") for code in range(drawn.classes)] == names, door
            assert (saved.crs, saved.transform) == (drawn.crs, drawn.transform), door
            assert np.array_equal(saved.read(1) == 255, drawn.holes), door
            assert (saved.read(1) == drawn.truth)[~drawn.holes].mean() > 0.75, door
        with pytest.raises(seamline.BadInput, match="but the legend has"):
            seamline.label(model, legend={"classes": [{"name": name} for name in names[::-1]]}, **how)


def test_every_door_gives_the_same_weights_and_the_same_map_under_them(drawn):
    doors, how = drawn.placed_doors() | drawn.bare_doors(), dict(scores=drawn.scores, threads=1)
    truth = drawn.file("truth.tif", drawn.truth[None], None, nodata=None)

    def learned(model, **more):
        return seamline.learn(model, labels=drawn.classes, max_rounds=3, **how, **more)

    weights = {
        door: learned(model, annotations=truth)
        if isinstance(model, (str, Path))
        else learned([seamline.Scene(model, drawn.truth)])
        for door, model in doors.items()
        if door != "masked array"
    }
    if drawn.nodata is None:
        doors[".npy"] = Path("arrays")
        Path("arrays").mkdir()
        np.save("arrays/features.npy", np.moveaxis(drawn.values, 0, 2))
        np.save("arrays/annotations.npy", drawn.truth)
        weights[".npy"] = learned("arrays")
    else:
        with pytest.raises(seamline.BadInput, match="has masked values"):
            learned([seamline.Scene(doors["masked array"], drawn.truth)])
    assert_alike({door: json.dumps(it.weights["classes"]) for door, it in weights.items()})
    maps = {door: seamline.label(model, weights=weights["GeoTIFF"], **how) for door, model in doors.items()}
    assert_alike({door: it.digest for door, it in maps.items()})
    assert np.array_equal(maps["GeoTIFF"].labels == 255, drawn.holes)


def test_every_door_gives_the_same_accuracy(drawn):
    labels = np.where(drawn.holes, np.uint8(255), drawn.truth.T.reshape(drawn.truth.shape))
    drawn.values, drawn.names, drawn.order = labels[None], ["map"], [0]
    drawn.nodata = 255 if drawn.holes.any() else None
    found = {
        door: seamline.evaluate(drawn.truth, annotations)["accuracy"]
        for door, annotations in (drawn.placed_doors() | drawn.bare_doors()).items()
    }
    assert_alike(found)
    assert found["GeoTIFF"] == pytest.approx((labels == drawn.truth)[~drawn.holes].mean())
