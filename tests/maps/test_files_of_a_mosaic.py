"""A mosaic has all the files that it names, and only such names for its bands and codes as they agree on."""

import numpy as np
import pytest
import rasterio

import rasters
from chips import LOGITS, NAMES, PROBABILITIES, TRUTH, label, legend, moved, refusal, write

pytestmark = pytest.mark.filterwarnings("ignore")
as_a_pattern_and_a_vrt = pytest.mark.parametrize("is_vrt", [False, True])


def tiles(folder, names_of_each, values=LOGITS):
    width = values.shape[-1] // len(names_of_each)
    return [
        write(folder / name, values[..., at * width : (at + 1) * width], names, transform=moved(0, at * width))
        for at, (name, names) in enumerate(names_of_each.items())
    ]


def mosaic(files, is_vrt):
    return rasters.build_vrt(files[0].parent / "a.vrt", files) if is_vrt else files[0].parent / "part*.tif"


def class_names(folder):
    with rasterio.open(folder / "map0.tif") as file:
        return [name for key, name in sorted(file.tags().items()) if key.startswith("CLASS_")]


def maps(folder, classes_of_each):
    files = tiles(folder, {f"part{at:02}.tif": None for at in range(len(classes_of_each))}, np.uint8([TRUTH % 3]))
    for path, classes in zip(files, classes_of_each, strict=True):
        with rasterio.open(path, "r+") as file:
            file.update_tags(**{f"CLASS_{code}": name for code, name in enumerate(classes)})
    # The first takes longest to open.
    with rasterio.open(files[0], "r+") as file:
        file.update_tags(**{f"note{number}": "text" for number in range(3000)})
    return files


@as_a_pattern_and_a_vrt
def test_files_are_compared_in_their_order_whichever_opens_first(tmp_path, is_vrt):
    model = mosaic(maps(tmp_path, [NAMES[:3]] + 7 * [NAMES[2::-1]]), is_vrt)
    for _ in range(5):
        assert 'part01.tif: "grass" has the code 0 in it, and 2' in rasters.refusal("evaluate", model, model)


@as_a_pattern_and_a_vrt
def test_one_code_does_not_stand_for_two_classes(tmp_path, is_vrt):
    model = mosaic(maps(tmp_path, [NAMES[:3], ["Water", "trees", "snow"]]), is_vrt)
    assert 'the code 2 is "snow" in it, and "grass"' in rasters.refusal("evaluate", model, model)


@as_a_pattern_and_a_vrt
def test_a_file_for_each_class_is_no_mosaic(tmp_path, is_vrt):
    files = [write(tmp_path / f"part{at}.tif", PROBABILITIES[at : at + 1], [name]) for at, name in enumerate(NAMES)]
    assert "-separate" in refusal(tmp_path, mosaic(files, is_vrt), scores="probabilities")


def test_a_later_date_of_one_band_may_lie_over_an_earlier(tmp_path):
    files = [write(tmp_path / f"part{at}.tif", PROBABILITIES[at : at + 1], [f"water 202{at}"]) for at in range(2)]
    assert label(tmp_path, mosaic(files, False), scores="probabilities").shows(TRUTH == 1)


def test_the_first_files_names_are_not_given_to_files_that_have_others(tmp_path):
    label(tmp_path, mosaic(tiles(tmp_path, {"part0.tif": NAMES, "part1.tif": list("abcde")}), False))
    assert class_names(tmp_path) == []


def test_names_count_in_whichever_file_they_are(tmp_path):
    model = mosaic(tiles(tmp_path, {"part0.tif": None, "part1.tif": NAMES}), False)
    assert label(tmp_path, model).shows(TRUTH) and class_names(tmp_path) == NAMES
    assert "order of the bands" in refusal(tmp_path, model, *legend(tmp_path, NAMES[::-1]))


@pytest.mark.parametrize("pattern", ["tiles/**/*.tif", "t*/**/?.tif", "tiles/**/**/*.tif"])
def test_two_stars_match_any_number_of_folders(tmp_path, pattern):
    tiles(tmp_path, dict.fromkeys(["tiles/1.tif", "tiles/a/2.tif", "tiles/a/b/3.tif", "tiles/c/d/e/4.tif"]))
    write(tmp_path / "tiles/z/.hidden/5.tif", LOGITS[::-1])
    write(tmp_path / "tiles/0/0.tif", LOGITS[::-1])
    (tmp_path / "text").touch()
    assert label(tmp_path, tmp_path / pattern).shows(TRUTH)


def test_a_line_of_a_list_is_no_comment_if_a_file_has_that_name(tmp_path):
    tiles(tmp_path, dict.fromkeys(["#1.tif", "2.tif"]))
    write(tmp_path / "old.tif", LOGITS[::-1])
    (tmp_path / "files.txt").write_text("# the tiles\n#1.tif\n2.tif\n#old.tif\n# old.tif\n")
    assert label(tmp_path, tmp_path / "files.txt").shows(TRUTH)
