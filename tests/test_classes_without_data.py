"""A class may be annotated where the features have no data. It is learned from its other pixels, or listed as lost."""

import numpy as np
import pytest

import jobs
import rasters

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]


def learn(side, polygons, holes):
    """Two classes in fields, and a third in some squares. Each square is its top, its left and its side."""
    kinds = np.random.default_rng(1).integers(2, size=(side // 40 + 1,) * 2)
    truth = np.uint8(kinds.repeat(40, 0).repeat(40, 1)[:side, :side])
    for top, left, edge in polygons:
        truth[top : top + edge, left : left + edge] = 2
    noise = np.random.default_rng(3).integers(60, size=(2, side, side), dtype=np.uint8)
    image = np.uint8([[60, 100, 60], [60, 60, 140]])[:, truth] + noise
    for top, left, edge in holes:
        image[:, top : top + edge, left : left + edge] = 0
    mosaic = rasters.write("mosaic.tif", image, nodata=0, tiled=True)
    annotations = rasters.write("annotations.tif", truth)
    options = "--labels=3", "--windows=0", "--threads=3", "--max-rounds=4", "-o", "weights.json"
    return rasters.run("learn", mosaic, "--annotations", annotations, *options)


def recall(top, left, edge):
    window = "--window", f"{top},{left},{edge}x{edge}"
    return (jobs.label("mosaic.tif", "--weights", "weights.json", *window).labels == 2).mean()


def test_a_sample_of_squares_keeps_a_class_whose_largest_polygon_has_no_data():
    # The lots draw none of these.
    largest, *others = (1614, 2766, 90), (1486, 1102, 60), (2126, 462, 60), (974, 1486, 60)
    done = learn(3700, [largest, *others], [largest])
    assert "never_predicted" not in done
    assert recall(*others[0]) > 0.9


def test_a_sample_of_windows_keeps_a_class_whose_largest_polygon_has_no_data():
    # Of 1,156 windows 1,024 are looked at, but not the ninth.
    largest, other = (480, 480, 48), (4, 8 * 48 + 4, 40)
    assert "never_predicted" not in learn(34 * 48, [largest, other], [largest])
    assert recall(*other) > 0.9


def test_a_class_that_is_annotated_only_where_there_is_no_data_is_listed():
    assert learn(200, [(10, 10, 30)], [(0, 0, 50)])["never_predicted"] == [2]
