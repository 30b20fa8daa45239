"""`--min-area`, against the same rule on the whole map at once."""

import json

import numpy as np
import pytest
from scipy import ndimage

import check
import jobs
import rasters

pytestmark = pytest.mark.usefixtures("in_a_new_folder")


def merged(labels, least, score, pinned=None):
    """In each pass, every small patch that outranks no small neighbour takes its best neighbour's class."""
    labels = labels.copy()
    while True:
        patches, small = np.zeros(labels.shape, int), {}
        for label in np.unique(labels[labels != 255]):
            found, _ = ndimage.label(labels == label)
            patches[found > 0] = found[found > 0] + patches.max()
        for number, first, size in zip(*np.unique(patches, return_index=True, return_counts=True), strict=True):
            if number and size < least[labels.flat[first]]:
                own = patches == number
                beside = ndimage.binary_dilation(own) & ~own & (labels != 255)
                if beside.any() and (pinned is None or not pinned[own].any()):
                    small[number] = (size, int(first) * 0x9E3779B97F4A7C15 % 2**64), own, beside
        if not small:
            return labels
        before = labels.copy()
        for rank, own, beside in small.values():
            if all(rank < small[other][0] for other in np.unique(patches[beside]) if other in small):
                labels[own] = max(np.unique(before[beside]), key=lambda it: score(np.where(own, it, before)))


def write_model(folder, seed, classes, has_table):
    draw, (height, width) = np.random.default_rng(seed), (45, 61)
    scores = ndimage.gaussian_filter(draw.normal(size=(height, width, classes)), (1.2, 1.2, 0))
    np.save(folder / "scores.npy", np.int16(2000 * scores))
    np.save(folder / "right.npy", draw.integers(0, 30, (height, width - 1), np.int16))
    np.save(folder / "down.npy", draw.integers(0, 30, (height - 1, width), np.int16))
    if has_table:
        np.save(folder / "penalty.npy", draw.integers(0, 5, (classes, classes), np.int16))
    return check.Grid(folder)


@pytest.mark.parametrize(
    "classes, has_table, tile, least",
    [
        (3, False, 100, 20),
        (5, True, 16, 30),
        (40, False, 7, 150),
        (4, True, 2, 12),
        (6, False, 25, 10_000),
        (3, False, 9, 1),
    ],
)
def test_small_patches_join_their_cheapest_neighbours_whatever_the_tiles(tmp_path, classes, has_table, tile, least):
    grid = write_model(tmp_path, tile, classes, has_table)
    plain = jobs.label(tmp_path, "--tile", tile)
    job = jobs.solve("label", tmp_path, "--tile", tile, "--min-area", least, "--shards", 3, certify=True)
    assert (job.labels == merged(plain.labels, [least] * classes, grid.score)).all()
    assert job.rounds == plain.rounds and grid.certified_bound(job.certificate) <= job.done["bound"]
    assert job.done["written_score"] == grid.score(job.labels)
    assert job.done["written_gap"] == pytest.approx(grid.gap(job.done["bound"], job.done["written_score"]))
    assert job.done["merged_pixels"] == (job.labels != plain.labels).sum()
    assert (job.done["written_digest"] == job.done["digest"]) == (least == 1)
    alone = jobs.solve("label", tmp_path, "--tile", tile, "--min-area", least, "--shards", 1, "--threads", 1)
    assert alone.answer == job.answer


def test_the_best_labeling_is_merged_and_not_a_later_one(tmp_path):
    write_model(tmp_path, 1, 4, True)
    np.save(tmp_path / "scores.npy", np.load(tmp_path / "scores.npy") // 100)
    np.save(tmp_path / "penalty.npy", np.int16([[3, 0, 2, 1], [0, 4, 1, 0], [1, 0, 3, 0], [0, 2, 0, 4]]))
    earlier = []
    for rounds in (1, 3, 19, 50):
        options = "--tile", 8, "--tolerance", 0, "--patience", 100, "--max-rounds", rounds
        plain, job = jobs.label(tmp_path, *options), jobs.solve("label", tmp_path, *options, "--min-area", 1)
        assert (job.labels == plain.labels).all() and job.rounds == plain.rounds
        earlier.append(job.done["best_round"] < job.done["round"])
    assert any(earlier)


@pytest.mark.parametrize("kind, ending", [(np.float32, "tif"), (np.int16, "vrt")])
def test_each_class_has_its_own_area_and_pins_and_islands_stay(kind, ending):
    logits = kind(12 * ndimage.gaussian_filter(np.random.default_rng(3).normal(size=(4, 70, 90)), (0, 1, 1)))
    is_valid, pins = np.ones((70, 90), bool), np.full((70, 90), 255, np.uint8)
    is_valid[20:45, 25:40], is_valid[30:34, 30:34] = False, True
    pins[31:33, 63:65], pins[5, 5], pins[60, 31] = 11, 12, 13
    classes = [{"name": name, "value": 10 + at} for at, name in enumerate(["a", "b", "c", "d"])]
    with open("legend.json", "w") as file:
        json.dump({"classes": classes}, file)
    rasters.write("logits.tif", logits, mask=is_valid)
    read = ["logits.tif", "--scores", "logits", "--smoothing", 1, "--legend", "legend.json", "--tile", 32]
    read += ["--pins", rasters.write("pins.tif", pins)]

    def score(labels):
        cuts = sum(((it[1:] != it[:-1]) & (it[1:] != 255) & (it[:-1] != 255)).sum() for it in (labels, labels.T))
        return np.take_along_axis(logits, labels[None] % 4, 0)[0][is_valid].sum(dtype=float) - cuts

    plain = jobs.label(*read).labels
    done = rasters.run("label", *read, "--min-area", "b=3,40,13=90", "-o", f"map.{ending}")
    wanted = merged(np.where(is_valid, plain - 10, 255), [40, 3, 40, 90], score, pins != 255)
    assert (rasters.read(f"map.{ending}") == np.where(is_valid, wanted + 10, 255)).all()
    assert (wanted[pins != 255] + 10 == pins[pins != 255]).all()
    assert score(wanted) - 0.1 <= done["written_score"] <= score(wanted) + 1e-6 < done["score"]


def test_a_tile_whose_only_small_patch_is_pinned_does_not_keep_its_neighbour_waiting():
    labels, pins = np.zeros((8, 16), np.uint8), np.full((8, 16), 255, np.uint8)
    labels[3, 7:9], labels[6, 12], pins[3, 7] = 1, 1, 1
    rasters.write("logits.tif", np.float32([labels == 0, labels == 1]) * 20 - 1)
    job = jobs.label(
        "logits.tif", *rasters.LOGITS, "--pins", rasters.write("pins.tif", pins), "--tile", 8, "--min-area", 5
    )
    assert np.argwhere(job.labels).tolist() == [[3, 7], [3, 8]]


def write_legend_that_keeps_town_from_water():
    with open("legend.json", "w") as file:
        classes = [{"name": "town", "never_beside": ["water"]}, {"name": "water"}, {"name": "oak"}, {"name": "grass"}]
        json.dump({"classes": classes}, file)
    return "--scores", "logits", "--smoothing", 1, "--legend", "legend.json", "--trust-input"


def test_patches_that_may_join_nothing_stay_whatever_the_tiles():
    """The scores are so sure that all tilings solve them alike."""
    draw = np.random.default_rng(5)
    labels = draw.integers(4, size=(25, 30)).repeat(2, 0).repeat(2, 1)
    labels[ndimage.binary_dilation(labels == 1) & (labels == 0)] = 3
    logits = np.float32(60 * (labels == np.arange(4)[:, None, None]) + draw.normal(size=(4, 50, 60)))
    logits[2][(draw.random((50, 60)) < 0.2) & (labels != 2)] = -np.inf
    options = rasters.write("logits.tif", logits), *write_legend_that_keeps_town_from_water(), "--min-area", 25
    whole, *split = (jobs.label(*options, "--tolerance", 1e-4, "--tile", tile) for tile in (64, 3, 16))
    assert whole.done["unmerged_patches"] > 0 and whole.done["merged_pixels"] > 0
    assert not (ndimage.binary_dilation(whole.labels == 1) & (whole.labels == 0)).any()
    assert not np.isinf(logits[2][whole.labels == 2]).any()
    for job in split:
        assert (job.labels == whole.labels).all() and job.done["unmerged_patches"] == whole.done["unmerged_patches"]
    keys = list(whole.done)
    assert keys.index("written_gap") < keys.index("gap")


def test_an_update_restores_a_merged_strip_that_now_keeps_classes_apart():
    labels = np.zeros((32, 96), np.uint8)
    labels[10:14, 31] = 3
    options = "logits.tif", *write_legend_that_keeps_town_from_water(), "--min-area", 10, "--tile", 32, "-o", "map.tif"

    def label(*more):
        rasters.write("logits.tif", np.float32(30 * (labels == np.arange(4)[:, None, None])))
        return rasters.run("label", *options, *more)

    assert label()["merged_pixels"] == 4
    labels[9:15, 32:41], labels[10:14, 32:40] = 2, 1
    done = label("--update")
    assert (rasters.read("map.tif")[10:14, 31] != 0).all() and done["update"]["changed_tiles"] == 1
    assert done["written_score"] == pytest.approx(label()["written_score"], abs=0.01)


def test_never_beside_is_refused_if_borders_cost_nothing():
    logits = rasters.write("logits.tif", rasters.speckled(0, 9, 9, 4)[1])
    write_legend_that_keeps_town_from_water()
    options = "--scores", "logits", "--smoothing", 0, "--legend", "legend.json", "-o", "map.npy"
    assert "never_beside" in rasters.refusal("label", logits, *options)


@pytest.mark.parametrize("area", ["-3", "2.5", "1,000", "oak=5", "180=5", "", "10m2"])
def test_an_area_that_makes_no_sense_is_refused(area):
    assert "--min-area" in rasters.refusal("label", "mosaic:9x9,seed=1", "--min-area", area, "-o", "map.npy")


def test_marginals_take_no_minimum_area():
    assert "labeling" in rasters.refusal("marginals", "mosaic:9x9,seed=1", "--min-area", 4, "-o", "map.npy")
