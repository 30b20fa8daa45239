"""A fuzzer for all that a user may add to a raster of scores, in any combination: a guide, a legend's codes and rules, an earlier
map, pins, an area of interest, a window and a minimum area.

The model is worked out here, as the documents define it. For a longer hunt set SEAMLINE_TEST_BATCHES, and for other cases
SEAMLINE_TEST_SEED.
"""

import json
import os

import numpy as np
import pytest
from scipy import ndimage

import jobs
import rasters
from test_random_scenes import Scene, blob, random_tree

pytestmark = pytest.mark.filterwarnings("ignore")

CASES, SEED = 12 * int(os.environ.get("SEAMLINE_TEST_BATCHES", 1)), int(os.environ.get("SEAMLINE_TEST_SEED", 0))
FIRST_CODE = 10


def random_legend(rng, folder, classes, smoothing):
    """Writes it, and gives the biases and the table that it stands for."""
    penalty, _ = random_tree(rng, classes, folder)
    entries = json.loads((folder / "legend.json").read_text())["classes"]
    biases = rng.normal(size=classes) * rng.choice([0, 0, 0.5, 8])
    factors = rng.choice([0, 0.3, 1, 1, 2.5], classes) if rng.random() < 0.35 else np.ones(classes)
    penalty = penalty * (factors + factors[:, None]) / 2
    for label, entry in enumerate(entries):
        entry |= {"value": FIRST_CODE + label, "bias": biases[label], "smoothing": factors[label]}
    if rng.random() < 0.3:
        a, b = rng.choice(classes, 2, replace=False)
        entries[a]["never_beside"], penalty[a, b], penalty[b, a] = f"c{b}", *[int(400 / smoothing)] * 2
    (folder / "legend.json").write_text(json.dumps({"classes": entries}))
    return biases, penalty


def random_scene(rng, folder):
    """Also gives the pinned labels, or 255."""
    shape, classes = rng.integers([20, 100], [90, 600])[:: rng.choice([1, -1])], int(rng.choice([2, 3, 5, 9, 20]))
    truth, logits = rasters.speckled(rng, *shape, classes, parcel=int(rng.choice([6, 40])))
    kind, smoothing = rng.choice(["floats", "bytes", "words"]), float(rng.choice([0.4, 1, 3]))
    values = {"floats": logits, "bytes": np.uint8(255 * rasters.softmax(2 * logits)), "words": np.int16(2 * logits)}[
        kind
    ]
    scores = np.moveaxis(np.log(np.maximum(values, 0.25, dtype=float)) if kind == "bytes" else values, 0, 2)
    holes = blob(rng, shape) & (rng.random() < 0.3)
    biases, penalty = random_legend(rng, folder, classes, smoothing)
    scores, pins, guide = scores + biases, np.full(shape, 255), np.zeros(shape)
    scores[holes], is_given, lacks_scores = biases, np.zeros(shape, bool), holes
    model = rasters.write(folder / "scores.tif", values, mask=~holes if holes.any() else None, photometric="minisblack")
    options = ["--scores", "probabilities" if kind == "bytes" else "logits", "--smoothing", smoothing]
    options += ["--legend", folder / "legend.json", "--trust-input"]

    def give(flag, band):
        options.extend([f"--{flag}", rasters.write(folder / f"{flag}.tif", band)])

    before, cost = np.full(shape, 255), 0
    if rng.random() < 0.4:
        before, cost = np.where(blob(rng, shape), np.roll(truth, 5, 1), 255), rng.choice([0.3, 2, 30])
        is_given |= before != 255
        give("previous", np.uint8(np.minimum(before.astype(int) + FIRST_CODE, 255)))
        options += ["--change-cost", cost]
    if rng.random() < 0.4:
        pins = np.where(rng.random(shape) < 0.004, rng.integers(classes, size=shape), 255)
        give("pins", np.uint8(np.minimum(pins + FIRST_CODE, 255)))
    costs = np.where(holes & (pins == 255), 1 + biases.max() - biases[before % classes], cost)
    scores -= costs[..., None] * ((before[..., None] != np.arange(classes)) & (before[..., None] != 255))
    holes = holes & ~is_given & (pins == 255)
    if rng.random() < 0.4:
        is_inside = blob(rng, shape) | blob(rng, shape)
        give("aoi", np.uint8(is_inside))
        holes = holes | ~is_inside
    if rng.random() < 0.4:
        give("guide", guide := np.float32(truth + 0.2 * rng.normal(size=shape)))
    top, left = rng.integers(shape // 2) * (rng.random() < 0.3)
    options += ["--window", f"{top},{left},{shape[0] - top}x{shape[1] - left}"] * bool(top or left)
    scores, holes, pins, guide = (it[top:, left:] for it in (scores, holes, pins, guide.astype(float)))
    if holes.all():
        return random_scene(rng, folder)
    mean_square = jobs.label(model, *options, "--max-rounds=1").done["guide_mean_square"] if guide.any() else 1
    edges = [smoothing / (1 + np.diff(guide, axis=axis) ** 2 / 4 / mean_square) ** 2 for axis in (1, 0)]
    has_scores = ~lacks_scores[top:, left:]
    edges = [edges[0] * (has_scores[:, 1:] & has_scores[:, :-1]), edges[1] * (has_scores[1:] & has_scores[:-1])]
    if "never_beside" in (folder / "legend.json").read_text():
        edges = [np.maximum(it, smoothing / 32) for it in edges]
    return Scene([model], options, scores, *edges, penalty, holes, 4e-6), np.where(holes, 255, pins)


def small_patches(labels, least, is_pinned):
    """How many have too few pixels, no pin, and some neighbour."""
    count = 0
    for label in np.unique(labels[labels != 255]):
        patches, _ = ndimage.label(labels == label)
        touching = patches[ndimage.binary_dilation((labels != label) & (labels != 255))]
        small = np.flatnonzero(np.bincount(patches.ravel()) < least[label])
        count += len(set(small) & set(touching) - {0, *patches[is_pinned]})
    return count


@pytest.mark.parametrize("case", range(CASES))
def test_the_proof_holds_for_the_model_as_given_and_no_small_patch_stays(tmp_path, case):
    rng = np.random.default_rng([SEED, case])
    scene, pins = random_scene(rng, tmp_path)

    def solve(*more, **how):
        job = jobs.label(*scene.layouts, *scene.options, *more, **how)
        labels = np.where(scene.holes, 255, job.labels - FIRST_CODE)
        assert ((job.labels == 255) == scene.holes).all() and (labels == pins)[pins != 255].all()
        return job, labels

    usual = "--tile", rng.choice([16, 50, 256]), "--max-rounds=30"
    (job, labels), (tighter, rival) = (
        solve(*usual, "--threads=1"),
        solve("--tile=1024", "--tolerance=1e-5", "--max-rounds=3"),
    )
    done, own, slack = job.done, scene.score(labels), scene.holes.size * scene.error
    best = max(own, scene.score(rival))
    allowed = (pins[..., None] == 255) | (pins[..., None] == np.arange(len(scene.penalty)))
    ceiling = np.where(allowed, scene.scores, -np.inf).max(2)[~scene.holes].sum()
    assert done["score"] - slack <= own and best <= min(done["bound"], tighter.done["bound"]) + slack
    assert done["gap"] is None or best - own <= done["gap"] * (ceiling - best) + slack

    least = np.r_[rng.choice([0, 300]), np.full(len(scene.penalty) - 1, rng.choice([3, 40, 700]))]
    usual += "--min-area", f"{least[1]},c0={least[0]}"
    merged, labels = solve(*usual, "--threads=1")
    unmerged = merged.done["unmerged_patches"] if "never_beside" in (tmp_path / "legend.json").read_text() else 0
    assert merged.rounds == job.rounds and small_patches(labels, least, pins != 255) == unmerged
    own, gap = scene.score(labels), merged.done["written_gap"]
    assert merged.done["written_score"] - slack <= own <= done["bound"] + slack
    assert gap is None or best - own <= gap * (ceiling - best) + slack
    isa = {"SEAMLINE_ISA": rng.choice(jobs.instruction_sets())}
    assert solve(*usual, "--threads=3", "--shards", rng.choice([1, 7, 1000]), env=isa)[0].answer == merged.answer
