"""A series in Python: a list of paths, or an array whose time axis is named."""

import json
from pathlib import Path

import numpy as np
import pytest
import xarray

import rasters
import seamline

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

YEARS = [2021, 2022, 2023]
LEGEND = {"classes": [{"name": "land"}, {"name": "house", "never_becomes": "land", "value": 7}, {"name": "water"}]}
OPTIONS = {"scores": "logits", "legend": LEGEND, "trust_input": True}


def years():
    logits = np.stack([rasters.speckled(year // 2, 50, 70, classes=3, parcel=13)[1] for year in YEARS])
    logits[1, :, :20, :30] = np.nan
    guides = np.float32(np.nan_to_num(logits)[:, :2])
    pins = np.full((50, 70), 255, np.uint8)
    pins[4:9, 5] = 7
    return logits, guides, pins


def cube(arrays, name):
    return xarray.concat(
        [rasters.as_xarray(array, name)[name] for array in arrays], xarray.DataArray(YEARS, dims="year", name="year")
    )


def test_paths_arrays_and_cubes_give_what_the_program_does():
    logits, guides, pins = years()
    paths = [rasters.write(f"{year}.tif", it, photometric="minisblack") for year, it in zip(YEARS, logits, strict=True)]
    for year, guide in zip(YEARS, guides, strict=True):
        rasters.write(f"guide-{year}.tif", guide)
    Path("legend.json").write_text(json.dumps(LEGEND))
    flags = "--scores=logits", "--legend=legend.json", "--trust-input", "--guide=guide-{date}.tif"
    done = rasters.run(
        "label", *paths, *flags, "--pins", f"2022={rasters.write('pins.tif', pins)}", "-o", "map-{date}.tif"
    )
    expected = np.stack([rasters.read(f"map-{year}.tif") for year in YEARS])
    assert (expected[1:, 4:9, 5] != 0).all()

    options = OPTIONS | {"pins": {2022: pins}}
    results = [
        seamline.label(paths, guide="guide-{date}.tif", **options),
        seamline.label(logits, time=0, dates=YEARS, guide=guides, **options),
        seamline.label(list(logits), time=0, dates=YEARS, guide=list(guides), **options),
        seamline.label(logits.swapaxes(0, 1), time=1, dates=YEARS, guide=guides.swapaxes(0, 1), **options),
        seamline.label(cube(logits, "logits").chunk(), time="year", guide=cube(guides, "image"), **options),
    ]
    for result in results:
        assert isinstance(result, seamline.Series) and result.dates == ["2021", "2022", "2023"]
        assert result.digest == done["digest"] and (np.asarray(result) == expected).all()
    labels = results[-1].labels
    assert labels.dims == ("year", "y", "x") and labels.year.values.tolist() == YEARS
    results[-1].save("saved-{date}.tif")
    assert (np.stack([rasters.read(f"saved-{year}.tif") for year in YEARS]) == expected).all()


def test_a_date_is_added_to_maps_that_are_held():
    logits = cube(years()[0], "logits")
    seamline.label(logits[:2], "map-{date}.tif", time="year", **OPTIONS)
    before = Path("map-2022.tif").read_bytes()
    result = seamline.label(logits, "map-{date}.tif", time="year", hold=2022, change="change.tif", **OPTIONS)
    assert result.dates == ["2023"] and Path("map-2022.tif").read_bytes() == before
    earlier, later = rasters.read("map-2022.tif"), rasters.read("map-2023.tif")
    assert ((rasters.read("change.tif")[0] == 2) == (earlier != later)).all() and (later[earlier == 7] != 0).all()


def test_a_time_axis_is_never_guessed_nor_turned_round():
    logits, guides, _ = years()
    named = cube(logits, "logits")
    for model, options, reason in [
        (logits, {"dates": YEARS}, "time="),
        (named, {"time": "time"}, "no dimension 'time'"),
        (named, {"time": 0}, "named dimensions"),
        (logits[0], {"time": 0}, "no time axis"),
        (named[::-1], {"time": "year"}, "oldest first"),
        (named, {"time": "year", "guide": cube(guides, "image").assign_coords(year=[1, 2, 3])}, "another year"),
        (logits, {"time": 0, "guide": guides[:2]}, "2 dates"),
        (logits, {"time": 0, "pins": {2020: "pins.tif"}}, "the dates are"),
    ]:
        with pytest.raises(seamline.BadInput, match=reason):
            seamline.label(model, **OPTIONS, **options)


def test_arrays_take_a_correction():
    logits, guides, pins = years()
    logits, guides = np.tile(logits, 6), np.tile(guides, 6)
    options = OPTIONS | {"time": 0, "dates": YEARS, "guide": guides, "tile": 32}
    seamline.label(logits, "map-{date}.tif", **options)
    before = np.stack([rasters.read(f"map-{year}.tif") for year in YEARS])
    guides[1, :, :9, :9] = 50
    pins = {2022: np.pad(pins, [(0, 0), (0, 350)], constant_values=255)}
    result = seamline.label(logits, "map-{date}.tif", pins=pins, update=True, **options)
    assert result.status == "converged" and result.report["update"]["changed_tiles"] == 1
    after = np.stack([rasters.read(f"map-{year}.tif") for year in YEARS])
    assert (after[1, 4:9, 5] == 7).all() and (after[..., 288:] == before[..., 288:]).all()
