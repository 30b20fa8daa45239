"""No step of a job undoes what another has promised, in any mix of rules, ruled-out classes, pins, holes, an area of interest,
an earlier map, `--min-area` and `--update`.

The written map is checked in NumPy against what the documents say. For a longer hunt set SEAMLINE_TEST_BATCHES, and for
other cases SEAMLINE_TEST_SEED.
"""

import json
import os

import numpy as np
import pytest
from scipy import ndimage

import rasters

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

CASES, SEED = 24 * int(os.environ.get("SEAMLINE_TEST_BATCHES", "1")), int(os.environ.get("SEAMLINE_TEST_SEED", "0"))
NONE = 255


def pairs(array):
    """The first and the second ends of all edges."""
    return np.r_[array[:, :-1].ravel(), array[:-1].ravel()], np.r_[array[:, 1:].ravel(), array[1:].ravel()]


class Inputs:
    """The last class may lie anywhere and beside any other, so that all the promises can be kept at once."""

    def __init__(self, rng):
        self.rng, self.shape, self.classes = rng, tuple(rng.integers(40, 130, 2)), int(rng.choice([3, 4, 6, 20]))
        self.kind, self.smoothing = rng.choice(["logits", "floats", "bytes", "words"]), float(rng.choice([0.5, 1, 2]))
        names = ["apart", "bias", "masks", "pins", "holes", "aoi", "previous", "min_area", "update"]
        self.has = {name for name in names if rng.random() < (0.75 if name in ("apart", "min_area") else 0.5)}
        self.biases = rng.normal(size=self.classes) * 0.5 * ("bias" in self.has)
        self.apart = np.zeros((self.classes, self.classes), bool)
        for _ in range(rng.integers(1, self.classes) * ("apart" in self.has)):
            first, second = rng.choice(self.classes - 1, 2, replace=False)
            self.apart[first, second] = self.apart[second, first] = True
        self.least = rng.choice([0, 3, 8, 30], self.classes) * ("min_area" in self.has)
        self.change_cost, self.tile = rng.choice([0, 0.5, 2]), rng.choice([16, 32, 256])
        self.layers = self.draw()

    def blobs(self, share, size):
        field = ndimage.gaussian_filter(self.rng.normal(size=self.shape), size)
        return field < np.quantile(field, share)

    def draw(self):
        rng, shape, classes = self.rng, self.shape, self.classes
        truth, logits = rasters.speckled(rng, *shape, classes, parcel=int(rng.choice([3, 7, 25])), noise=1.0)
        masks = np.array([self.blobs(0.4, 2) for _ in range(classes - 1)] + [np.zeros(shape, bool)])
        # Pins never touch, since they could break a rule.
        is_pinned = (rng.random(shape) < 0.02) & (np.indices(shape).sum(0) % 2 == 0) & ("pins" in self.has)
        return {
            "logits": logits,
            "masks": masks & ("masks" in self.has and self.kind in ("logits", "floats")),
            "holes": self.blobs(rng.choice([0.1, 0.6]), rng.choice([1, 12])) & ("holes" in self.has),
            "aoi": self.blobs(0.8, 8) | ("aoi" not in self.has),
            "pins": np.where(is_pinned, rng.integers(classes, size=shape), NONE),
            "previous": np.where(self.blobs(0.7, 5) & ("previous" in self.has), np.roll(truth, 2, 1), NONE),
        }

    def edit(self):
        """Draws a part of some layers anew."""
        top, left = self.rng.integers(self.shape)
        part = np.s_[..., top : top + self.rng.integers(1, 30), left : left + self.rng.integers(1, 30)]
        for name, layer in self.draw().items():
            if self.rng.random() < 0.5:
                self.layers[name][part] = layer[part]

    def stored_scores(self):
        logits, masks = self.layers["logits"], self.layers["masks"]
        if self.kind == "logits":
            return np.where(masks, np.float32(-np.inf if self.classes % 2 else -1e4), logits)
        if self.kind == "words":
            return np.int16(logits)
        probabilities = rasters.softmax(np.where(masks, -np.inf, logits))
        return np.uint8(255 * probabilities) if self.kind == "bytes" else np.float32(probabilities)

    def label(self, *more):
        classes = [
            {"name": f"c{label}", "bias": bias, "never_beside": [f"c{other}" for other in np.flatnonzero(apart)]}
            for label, (bias, apart) in enumerate(zip(self.biases, self.apart, strict=True))
        ]
        with open("legend.json", "w") as file:
            json.dump({"classes": classes}, file)
        mask = ~self.layers["holes"] if "holes" in self.has else None
        words = [rasters.write("scores.tif", self.stored_scores(), mask=mask, photometric="minisblack")]
        words += ["--scores", "logits" if self.kind in ("logits", "words") else "probabilities", "--trust-input"]
        words += ["--smoothing", self.smoothing, "--legend", "legend.json", "--tile", self.tile, "--threads", 2]
        for name in sorted(self.has & {"aoi", "pins", "previous"}):
            words += [f"--{name}", rasters.write(f"{name}.tif", np.uint8(self.layers[name]))]
        words += ["--change-cost", self.change_cost] * ("previous" in self.has)
        words += ["--min-area", ",".join(f"c{at}={it}" for at, it in enumerate(self.least))] * ("min_area" in self.has)
        return rasters.run("label", *words, *more, "-o", "map.tif"), rasters.read("map.tif")

    def score(self, labels):
        holes, previous = self.layers["holes"], self.layers["previous"]
        scores = self.stored_scores().astype(float)
        if self.kind in ("floats", "bytes"):
            scores = np.log(np.maximum(scores, 0.25) if self.kind == "bytes" else scores)
        has_changed = (previous != NONE) & (previous != np.arange(self.classes)[:, None, None])
        lead = 1 + self.biases.max() - self.biases[previous % self.classes]
        change_costs = np.where(holes & (self.layers["pins"] == NONE), lead, self.change_cost)
        scores = np.where(holes, 0, scores) + self.biases[:, None, None] - change_costs * has_changed
        own = np.take_along_axis(scores, labels[None] % self.classes, 0)[0]
        own = np.where(np.isinf(own), scores.max(0), own)
        first, second = pairs(labels)
        likeness = np.where(np.logical_or(*pairs(holes)), self.apart.any() / 32, 1)
        cuts = likeness[(first != second) & (first != NONE) & (second != NONE)].sum()
        return own[labels != NONE].sum() - self.smoothing * cuts

    def stuck_patches(self, labels):
        """Counts the small patches that have no pin and some neighbour, none of which may have an allowed choice."""
        masks, count = self.layers["masks"] & ~self.layers["holes"], 0
        for label in range(self.classes):
            patches, _ = ndimage.label(labels == label)
            for number, box in enumerate(ndimage.find_objects(patches), 1):
                box = tuple(slice(max(side.start - 1, 0), side.stop + 1) for side in box)
                own = patches[box] == number
                beside = np.setdiff1d(labels[box][ndimage.binary_dilation(own)], [label, NONE])
                if own.sum() < self.least[label] and len(beside) and (self.layers["pins"][box][own] == NONE).all():
                    assert all(self.apart[it, beside].any() or masks[it][box][own].any() for it in beside), box
                    count += 1
        return count

    def check(self, done, labels):
        holes, aoi, pins, previous = (self.layers[name] for name in ("holes", "aoi", "pins", "previous"))
        assert ((labels != NONE) == (aoi & (~holes | (pins != NONE) | (previous != NONE)))).all()
        assert (labels == pins)[aoi & (pins != NONE)].all()
        is_masked = np.take_along_axis(self.layers["masks"], labels[None] % self.classes, 0)[0]
        assert not is_masked[aoi & ~holes & (pins == NONE)].any()
        first, second = pairs(labels)
        has_edge = (first != NONE) & (second != NONE)
        assert not self.apart[first[has_edge], second[has_edge]].any()
        if not self.has & {"apart", "min_area"}:
            assert (labels == previous)[aoi & holes & (pins == NONE)].all()
        stuck = self.stuck_patches(labels)
        if "min_area" in self.has:
            assert (
                done["update"]["unmerged_patches"] <= stuck if "update" in done else done["unmerged_patches"] == stuck
            )
        score, slack = self.score(labels), 1e-5 * labels.size
        assert done.get("written_score", done["score"]) - slack <= score <= done["bound"] + slack
        assert score <= done.get("written_score", done["score"]) + 50 * slack


@pytest.mark.parametrize("case", range(CASES))
def test_the_written_map_keeps_every_promise(case):
    inputs = Inputs(np.random.default_rng([SEED, case]))
    done, labels = inputs.label()
    inputs.check(done, labels)
    for _ in range(2 * ("update" in inputs.has)):
        inputs.edit()
        before, (done, labels) = labels, inputs.label("--update")
        inputs.check(done, labels)
        assert done["update"]["changed_pixels"] == (labels != before).sum()
