"""An area of interest, a legend's rules and an earlier map, each against the model that it stands for."""

import json
from pathlib import Path

import numpy as np
import pytest

import check
import jobs
import rasters

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

NAMES = ["water", "road", "roof", "grass"]


def legend(**rules):
    Path("legend.json").write_text(json.dumps({"classes": [{"name": it} | rules.get(it, {}) for it in NAMES]}))
    return "--legend", "legend.json"


def edges_between(labels, a, b):
    return sum(((it[1:] == a) & (it[:-1] == b) | (it[1:] == b) & (it[:-1] == a)).sum() for it in (labels, labels.T))


def disc(height, width):
    rows, columns = np.ogrid[:height, :width]
    distance = np.hypot(rows - height / 3, columns - width / 4)
    return (distance < height / 2) & (distance > 9)


@pytest.mark.parametrize("goal, size", [("label", (300, 600)), ("marginals", (60, 300))])
@pytest.mark.parametrize("kind", ["floats", "bytes", "words"])
def test_an_area_gives_the_answer_of_a_raster_without_data_outside_it(kind, goal, size):
    logits, is_inside = rasters.speckled(1, *size, classes=4)[1], disc(*size)
    values = {"floats": logits, "bytes": np.uint8(255 * rasters.softmax(logits)), "words": np.int16(2 * logits)}[kind]
    pins = np.where(np.indices(size).sum(0) % 97 == 0, 2, 255).astype(np.uint8)
    read = "--scores", "probabilities" if kind == "bytes" else "logits", "--pins", "pins.tif"
    # A pin fills a pixel without data, but none outside the area.
    rasters.write("pins.tif", np.where(is_inside, pins, 255).astype(np.uint8))
    twin = jobs.solve(goal, rasters.write("twin.tif", values, mask=is_inside), *read)
    rasters.write("pins.tif", pins)
    job = jobs.solve(
        goal, rasters.write("all.tif", values), *read, "--aoi", rasters.write("aoi.tif", np.uint8(is_inside))
    )
    assert job.answer == twin.answer


@pytest.mark.parametrize("ending", ["npy", "tif"])
def test_an_area_replaces_a_whole_map_only_if_that_is_asked_for(ending):
    logits = rasters.write("logits.tif", rasters.speckled(1, 60, 90)[1])
    command = "label", logits, "--scores", "logits", "-o", f"map.{ending}"
    aoi = "--aoi", rasters.write("aoi.tif", np.uint8(disc(60, 90)))
    jobs.succeed(*command)
    assert "--overwrite" in rasters.refusal(*command, *aoi)
    for more in [(*aoi, "--overwrite"), aoi, ()]:
        jobs.succeed(*command, *more)


def test_tiles_outside_the_area_are_not_read():
    values, is_inside = rasters.softmax(rasters.speckled(1, 256, 1536, classes=3)[1]), np.zeros((256, 1536), np.uint8)
    is_inside[10:200, 20:300], values[0, 0, 1030::256] = 1, -7
    read = rasters.write("all.tif", values, tiled=True), "--scores", "probabilities", "--trust-input"
    assert "no probability" in rasters.refusal("label", *read, "-o", "all.npy")
    aoi = rasters.write("aoi.tif", is_inside, tiled=True, nodata=0, sparse_ok=True)
    assert ((jobs.label(*read, "--aoi", aoi).labels != 255) == is_inside).all()


@pytest.mark.parametrize("has_borders", [False, True])
def test_the_proof_covers_every_rule_and_the_earlier_map(tmp_path, has_borders):
    truth, logits = rasters.speckled(2, 70, 90, classes=4, parcel=15)
    logits = np.round(256 * logits) / 256
    before = np.where(np.arange(90) < 70, np.roll(truth, 4, 1), 255).astype(np.uint8)
    borders = {"water": {"never_beside": "roof"}, "road": {"smoothing": 0.5}} if has_borders else {}
    read = *rasters.LOGITS, *legend(**borders, roof={"bias": 0.25}, grass={"bias": -1.125}), "--tile", 32
    read += "--previous", rasters.write("before.tif", before), "--change-cost", 0.75
    job = jobs.label(rasters.write("logits.tif", logits), *read, certify=True)

    changes = (before[..., None] != np.arange(4)) & (before[..., None] != 255)
    np.save("scores.npy", logits.transpose(1, 2, 0) + np.float32([0, 0, 0.25, -1.125]) - np.float32(0.75) * changes)
    np.save("right.npy", np.full((70, 89), 1.5 / 4))
    np.save("down.npy", np.full((69, 90), 1.5 / 4))
    table = [[0, 3, 1064, 4], [3, 0, 3, 3], [1064, 3, 0, 4], [4, 3, 4, 0]]
    np.save("penalty.npy", table if has_borders else 4 - 4 * np.eye(4))
    check.check_job(check.Grid(tmp_path), job.labels, job.events, job.certificate)
    assert job.done["status"] == "converged" and (edges_between(job.labels, 0, 2) == 0) == has_borders


@pytest.mark.parametrize("apart", [[], ["roof"]])
def test_the_bound_and_the_score_hold_for_borders_under_a_guide(apart):
    truth, logits = rasters.speckled(6, 60, 64, classes=4, parcel=15)
    guide = np.float32(truth + 0.2 * logits[0])
    rules = legend(water={"never_beside": apart}, road={"smoothing": 0.3})
    read = "--scores", "logits", "--guide", rasters.write("guide.tif", guide), *rules
    job = jobs.label(rasters.write("logits.tif", logits), *read)
    table = np.add.outer(*[[0.5, 0.15, 0.5, 0.5]] * 2) * (1 - np.eye(4))
    table[0, 2] = table[2, 0] = 80 if apart else 1
    score = np.take_along_axis(logits, job.labels[None], 0).sum(dtype=float)
    for labels, image in ((job.labels, guide), (job.labels.T, guide.T)):
        likeness = (1 + 8 * np.diff(np.float64(image)) ** 2 / (4 * job.done["guide_mean_square"])) ** -2
        score -= 5 * (np.maximum(likeness, len(apart) / 32) * table[labels[:, :-1], labels[:, 1:]]).sum()
    assert job.done["score"] <= score <= job.done["bound"] and job.done["status"] == "converged"


@pytest.mark.parametrize("goal", ["label", "marginals"])
def test_a_bias_on_bytes_is_one_on_their_logarithms(goal):
    values = np.uint8(254 * rasters.softmax(rasters.speckled(3, 50, 70, classes=4)[1]) + 1)
    # A pin that fills a hole would get the bias, which the twin has only in its logits.
    pins = "--pins", rasters.write("pins.tif", np.uint8(255 - 254 * np.eye(50, 70) * disc(50, 70)))
    rasters.write(
        "twin.tif", np.float32(np.log(np.float64(values)) + np.reshape([0, 1.25, 0, 0], (4, 1, 1))), mask=disc(50, 70)
    )
    rasters.write("bytes.tif", values, mask=disc(50, 70))
    twin = jobs.solve(goal, "twin.tif", "--scores", "logits", "--trust-input", *pins)
    job = jobs.solve(goal, "bytes.tif", "--scores", "probabilities", *legend(road={"bias": 1.25}), *pins)
    key = "bound" if goal == "label" else "log_z_bound"
    assert job.done[key] == pytest.approx(twin.done[key], rel=1e-4)
    assert np.isclose(job.labels, twin.labels, atol=0.01, equal_nan=True).mean() > 0.995


def test_rules_hold_under_a_guide_and_under_learned_weights():
    truth, logits = rasters.speckled(4, 90, 120, classes=4, parcel=15)
    Path("scenes/one").mkdir(parents=True)
    image = rasters.write("scenes/one/features.tif", logits)
    rasters.write("scenes/one/annotations.tif", truth)
    rasters.run("learn", "scenes", *legend(), "--max-rounds", 20, "-o", "weights.json")
    aoi, before = rasters.write("aoi.tif", np.uint8(disc(90, 120))), rasters.write("before.tif", 3 - truth)
    for read in (
        ["--weights", "weights.json"],
        ["--scores", "logits", "--guide", rasters.write("guide.tif", 60 * truth)],
    ):
        plain = jobs.label(image, *read, *legend()).labels
        apart = jobs.label(image, *read, *legend(water={"never_beside": ["roof"]}))
        assert edges_between(apart.labels, 0, 2) <= 0.02 * edges_between(plain, 0, 2) and apart.done["gap"] < 0.01
        assert (apart.labels == plain).mean() > 0.95
        assert (jobs.label(image, *read, *legend(road={"bias": 200})).labels == 1).all()
        kept = jobs.label(image, *read, *legend(), "--previous", before, "--change-cost", 200, "--aoi", aoi).labels
        assert (kept == np.where(disc(90, 120), 3 - truth, 255)).all()


@pytest.mark.parametrize(
    "rule, word",
    [
        ({"bias": 1e9}, "bias"),
        ({"smoothing": -1}, "factor"),
        ({"never_beside": ["lava"]}, "lava"),
        ({"bias": 1}, "raster"),
        ({"group": "built/Built."}, "spell"),
    ],
)
def test_a_rule_that_cannot_be_kept_is_refused(tmp_path, rule, word):
    for name, shape in {"scores": (3, 3, 4), "right": (3, 2), "down": (2, 3)}.items():
        np.save(name, np.ones(shape, np.int16))
    assert word in rasters.refusal("label", tmp_path, *legend(road=rule), "--dry-run")


def test_a_class_factor_holds_across_seams_as_it_does_inside_tiles():
    logits = np.float32(rasters.speckled(3, 128, 256, classes=2)[1])
    Path("two.json").write_text(json.dumps({"classes": [{"name": "a", "smoothing": 0.5}, {"name": "b"}]}))
    job = jobs.label(rasters.write("a.tif", logits), "--scores", "logits", "--legend", "two.json", "--tile", 64)
    score = np.take_along_axis(np.float64(logits), job.labels[None], 0).sum() - 0.75 * edges_between(job.labels, 0, 1)
    assert job.done["score"] == pytest.approx(score, abs=0.1)
