"""`seamline evaluate` gives what tools/score.py does, which holds the whole map and shares no code with it."""
import json

import numpy as np
import pytest
from scipy import ndimage

import jobs
import rasters
import score

pytestmark = pytest.mark.filterwarnings("ignore")


def pair(seed, height, width):
    """Winding patches that cross strips and windows, against annotations with straight borders and gaps."""
    draw = np.random.default_rng(seed)
    truth = draw.integers(0, 4, (height // 23 + 1, width // 23 + 1), np.uint8).repeat(23, 0).repeat(23, 1)[:height, :width]
    noise = ndimage.gaussian_filter(draw.normal(size=(5, height, width)), (0, 3, 3))
    labels = (12 * noise + (truth == np.arange(5)[:, None, None])).argmax(0).astype(np.uint8)
    truth[noise[0] > 0.15] = 255
    labels[noise[1] > 0.25] = 255
    return labels, truth


def evaluate(*arguments):
    return json.loads(jobs.succeed("evaluate", *arguments, "--json"))


def save(folder, *arrays):
    for number, array in enumerate(arrays):
        np.save(folder / f"{number}.npy", array)
    return [folder / f"{number}.npy" for number in range(len(arrays))]


@pytest.mark.parametrize("shapes", [[(1100, 1300)], [(1, 700)], [(700, 1)], [(513, 515), (40, 30)]])
def test_the_scores_are_the_reference_tools(tmp_path, shapes):
    pairs = [pair(seed, *shape) for seed, shape in enumerate(shapes)]
    found, expected = evaluate(*save(tmp_path, *sum(pairs, ())), "--threads", 2), score.score(pairs)
    assert {key: found[key] for key in expected} == pytest.approx(expected, rel=1e-12)


def test_a_raster_with_codes_and_a_legend(tmp_path):
    labels, truth = pair(7, 300, 200)
    codes = np.full(256, 255, np.uint16)
    codes[:5] = [41, 42, 11, 21, 90]
    coded = codes[truth]
    coded[:50], truth[:50] = 400, 255
    classes = [dict(name=name, value=int(code), group=group) for name, code, group in zip("abcde", codes, "ttuuu")]
    (tmp_path / "legend.json").write_text(json.dumps({"classes": classes, "groups": [{"name": "t", "value": 400}]}))
    files = rasters.write(tmp_path / "map.tif", codes[labels].astype(np.uint8), nodata=255), rasters.write(tmp_path / "truth.tif", coded)

    found = evaluate(*files, "--legend", tmp_path / "legend.json")
    assert found["boundary_f"] == pytest.approx(score.score([(labels, truth)])["boundary_f"])
    names = [entry["name"] for entry in found["classes"]]
    assert found["confusion"][names.index("a")][names.index("c")] == ((truth == 0) & (labels == 2)).sum() > 0
    assert "labeled as" in jobs.succeed("evaluate", *files, "--legend", tmp_path / "legend.json")

    assert [entry["value"] for entry in evaluate(*files)["classes"]][:6] == [11, 21, 41, 42, 90, 400]


@pytest.mark.parametrize("has_legend", [True, False])
def test_codes_above_254_score_as_small_ones_do(tmp_path, has_legend):
    labels, truth = pair(8, 600, 700)
    codes = np.full(256, 65535, np.uint16)
    codes[:5] = [111, 211, 311, 312, 523]
    (tmp_path / "legend.json").write_text(json.dumps({"classes": [dict(name=f"c{code}", value=int(code)) for code in codes[:5]]}))
    found = evaluate(*save(tmp_path, codes[labels], codes[truth]), *(("--legend", tmp_path / "legend.json") if has_legend else ()))
    expected = score.score([(labels, truth)])
    assert {key: found[key] for key in expected} == pytest.approx(expected, rel=1e-12)
    assert [entry["value"] for entry in found["classes"]] == [111, 211, 311, 312, 523, 65535], "the last is no data"


@pytest.mark.parametrize(
    "truth, words",
    [(np.zeros((5, 6)), "make them alike"), (np.zeros((6, 6, 3)), "3 bands"), (np.full((6, 6), 0.5), "code 0.5"), (np.full((6, 6), 255), "no pixel")],
)
def test_bad_input(tmp_path, truth, words):
    process = jobs.run("evaluate", *save(tmp_path, np.zeros((6, 6), np.uint8), truth))
    assert process.returncode == 2 and words in process.stderr, process.stderr


def test_no_data_in_a_map_is_a_miss_and_no_class(tmp_path):
    """N11."""
    truth = np.uint8([[0, 1, 2]]).repeat(10, 0)
    labels = truth.copy()
    labels[0, 0] = 255
    for found in (evaluate(*save(tmp_path, labels, truth)), score.score([(labels, truth)])):
        assert (found["accuracy"], found["mean_iou"]) == pytest.approx((29 / 30, (0.9 + 1 + 1) / 3))


@pytest.mark.parametrize("nodata, accuracy", [(65535, 0.75), (None, 1)])
def test_255_is_a_class_where_no_data_is_65535(tmp_path, nodata, accuracy):
    """N22."""
    truth = rasters.write(tmp_path / "truth.tif", np.uint16([[255, 255, 300, 300]]), nodata=nodata)
    assert evaluate(rasters.write(tmp_path / "map.tif", np.uint16([[255, 300, 300, 300]])), truth)["accuracy"] == accuracy


def test_a_mask_of_0_and_255_does_not_make_an_empty_map_perfect(tmp_path):
    empty, mask = np.zeros((1, 4), np.uint8), np.uint8([[0, 0, 255, 255]])
    files = save(tmp_path, empty, mask, empty + 1, mask | 1)
    assert "255 means unlabeled" in rasters.refusal("evaluate", *files[:2])
    assert "255 means unlabeled" in rasters.refusal("evaluate", files[0], rasters.write(tmp_path / "mask.png", mask, "PNG"))
    declared = rasters.write(tmp_path / "declared.tif", mask, nodata=255)
    for arguments in (*files[:2], "--trust-input"), (files[0], files[0]), files[2:], files, (files[0], declared):
        assert evaluate(*arguments)["accuracy"] == 1
