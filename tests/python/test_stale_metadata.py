"""What xarray and Zarr leave on an array gives it no wrong name, type or place."""

from pathlib import Path

import numpy as np
import pytest

xarray, zarr = pytest.importorskip("xarray"), pytest.importorskip("zarr", minversion="3")
rioxarray = pytest.importorskip("rioxarray")

import rasterio  # noqa: E402

import seamline  # noqa: E402
from chips import HOLES, LOGITS, NAMES, PROBABILITIES, TRANSFORM, TRUTH, UTM, array, write  # noqa: E402
from rasters import softmax  # noqa: E402

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("in_a_new_folder")]
CODES = [11, 41, 71, 82, 21]


def placed(values=LOGITS):
    return array(values).rio.write_crs(UTM).rio.write_transform(TRANSFORM)


def opened(values=LOGITS, names=NAMES, file="a.tif", **how):
    return rioxarray.open_rasterio(write(Path(file), values, names), **how)


def stored(data):
    (data if isinstance(data, xarray.Dataset) else data.to_dataset(name="scores")).to_zarr("a.zarr", mode="w")
    return "a.zarr"


def legend(order=slice(None)):
    return {
        "classes": [{"name": name, "value": code} for name, code in zip(NAMES, np.array(CODES), strict=True)][order]
    }


def mapped(model, scores="logits", **options):
    """The codes, the names and the transform of its map."""
    seamline.label(model, "map.tif", scores=scores, smoothing=0, threads=1, overwrite=True, **options)
    with rasterio.open("map.tif") as file:
        return file.read(1), [it for key, it in sorted(file.tags().items()) if key.startswith("CLASS_")], file.transform


def refusal(model, **options):
    with pytest.raises(seamline.BadInput) as refused:
        mapped(model, **options)
    return str(refused.value)


in_memory_and_stored = pytest.mark.parametrize("door", [lambda data: data, stored], ids=["array", "store"])


@in_memory_and_stored
def test_joined_files_do_not_get_the_first_ones_names_twice(door):
    joined = door(xarray.concat([opened(LOGITS[:3], NAMES[:3]), opened(LOGITS[3:], NAMES[3:], "b.tif")], "band"))
    assert mapped(joined)[1] == []
    assert np.array_equal(mapped(joined, legend=legend())[0], np.take(CODES, TRUTH))
    assert "but the legend has" in refusal(joined, legend=legend(np.s_[::-1]))


def own_marginals():
    seamline.marginals(opened(), "marginals.zarr", scores="logits")
    return "marginals.zarr"


NAMED = {
    "our own marginals": own_marginals,
    "a variable for each band": lambda: opened(PROBABILITIES, band_as_variable=True),
    "a renamed dimension": lambda: opened(PROBABILITIES).rename(band="class"),
    "a coordinate of codes": lambda: placed(PROBABILITIES).assign_coords(band=CODES),
    "a stored coordinate of codes": lambda: stored(placed(PROBABILITIES).assign_coords(band=CODES)),
    "a word before": lambda: write(Path("a.tif"), PROBABILITIES, [f"prob.{name}" for name in NAMES]),
    "a word after": lambda: write(Path("a.tif"), PROBABILITIES, [f"{name.title()}_prob" for name in NAMES]),
    "a band without a name": lambda: write(Path("a.tif"), PROBABILITIES, ["", *NAMES[1:]]),
}


@pytest.mark.parametrize("form", NAMED)
def test_a_legend_must_have_the_order_of_the_bands_however_those_are_named(form):
    model = NAMED[form]()
    assert "but the legend has" in refusal(model, scores="probabilities", legend=legend(np.s_[::-1]))
    assert np.array_equal(mapped(model, "probabilities", legend=legend())[0], np.take(CODES, TRUTH))


@pytest.mark.parametrize("bands", [1, 4])
def test_a_groups_raster_is_not_chosen_by_its_number_of_dimensions(bands):
    group = stored(xarray.Dataset({"logit": placed(LOGITS - 2)[1], "image": placed(LOGITS[:bands])}))
    assert 'the rasters ["image", "logit"]' in refusal(group)
    assert np.array_equal(mapped(f"{group}/logit")[0], TRUTH == 1)


@in_memory_and_stored
def test_one_band_is_read_beside_its_coordinates(door):
    data = placed(LOGITS - 2)[1].to_dataset(name="logit").assign_coords(area=(("y", "x"), np.ones(TRUTH.shape)))
    data["edges"] = ("x", "side"), np.stack([data.x - 5, data.x + 5], 1)
    data.x.attrs["bounds"] = "edges"
    codes, _, transform = mapped(door(data))
    assert np.array_equal(codes, TRUTH == 1) and transform == TRANSFORM


def test_a_store_with_its_columns_first_is_not_put_elsewhere():
    turned = placed().transpose("band", "x", "y")
    codes, _, transform = mapped(stored(turned.rename(x="xc", y="yc")))
    assert np.array_equal(codes, TRUTH) and transform == TRANSFORM
    assert "name its dimensions y and x" in refusal(stored(turned.rename(x="i", y="j")))


@in_memory_and_stored
def test_nor_are_coordinates_in_kilometres(door):
    in_km = placed().assign_coords({it: (it, placed()[it].values / 1000, {"units": "km"}) for it in "xy"})
    assert "not in the unit of its CRS" in refusal(door(in_km))


@pytest.mark.parametrize("bands", [3, 4])
def test_an_rgba_image_does_not_lose_its_holes_in_rioxarray(bands):
    image = np.uint8([*(100 + 20 * LOGITS[:3]), np.full(TRUTH.shape, 255)]) * ~HOLES
    assert "has lost the holes" in refusal(placed(), guide=opened(image, None)[:bands])
    assert np.array_equal(mapped(placed()[:, 8:], guide=opened(image, None)[:bands, 8:])[0], TRUTH[8:])
    weights = seamline.learn([seamline.Scene(image[:bands, 8:], TRUTH[8:])], labels=5, max_rounds=3)
    labels = seamline.label(opened(image, None, masked=True)[:bands], weights=weights).labels
    assert np.array_equal(labels == 255, HOLES)


def test_a_lazy_array_must_give_the_type_and_the_shape_that_it_claims():
    image = placed(np.uint16(1000 + 100 * LOGITS)).chunk(y=20)

    def network(part):
        return softmax(np.float64(part) / 100)

    def claiming(kind, function=network):
        return image.data.map_blocks(function, dtype=kind, meta=np.empty((0, 0, 0), kind))

    assert "claims to be of uint16" in refusal(claiming("uint16"), scores="probabilities")
    assert "claims the shape" in refusal(claiming("float64", lambda part: network(part[:3])), scores="probabilities")
    assert np.array_equal(mapped(claiming("float32"), "probabilities")[0], TRUTH)


def test_masked_bytes_that_were_divided_in_place_are_floats():
    sigmoid = rioxarray.open_rasterio(write(Path("a.tif"), np.uint8(254 * PROBABILITIES[1:2]), nodata=255), masked=True)
    sigmoid /= 254
    for model in sigmoid, sigmoid.chunk():
        assert np.array_equal(mapped(model, "probabilities")[0], TRUTH == 1)


@pytest.mark.parametrize(
    "values, cause",
    [(PROBABILITIES[1:2], "look like probabilities"), (np.where(HOLES, np.float32(-9999), LOGITS[:2]), "nodata value")],
)
def test_the_scores_in_a_scene_of_plain_arrays_are_looked_at(values, cause):
    with pytest.raises(seamline.BadInput, match=cause):
        seamline.learn([seamline.Scene(values, TRUTH == 1)], labels=2, scores="logits")
