"""A fuzzer for `--update`: a survey's files are edited in every way, and each version of its map is held to the inputs of its time.

The model is worked out here, as the documents define it. A fresh and tighter job gives a rival to the bound. For a longer hunt set
SEAMLINE_TEST_BATCHES, and for other cases SEAMLINE_TEST_SEED.
"""

import os
import shutil

import numpy as np
import pytest
import rasterio
import zarr

import jobs
import rasters
from test_random_scenes import Scene, random_tree

pytestmark = pytest.mark.filterwarnings("ignore")

CASES, SEED = 4 * int(os.environ.get("SEAMLINE_TEST_BATCHES", 1)), int(os.environ.get("SEAMLINE_TEST_SEED", 0))
EDITS = 6


class Survey:
    """Scores as a Zarr array or as overlapping flights, perhaps with a guide, and pins."""

    def __init__(self, rng, folder):
        self.rng, self.folder, self.classes = rng, folder, int(rng.choice([2, 3, 5, 9, 24]))
        self.shape = rng.integers([60, 200], [250, 1400])[:: rng.choice([1, -1])]
        self.tile, self.smoothing = int(rng.choice([16, 32, 64, 100, 256])), rng.choice([0.5, 1.5, 4])
        self.blank = np.uint8(0) if rng.random() < 0.5 else np.float32("nan")
        self.penalty, self.legend = random_tree(rng, self.classes, folder)
        self.whole = tuple(slice(0, int(side)) for side in self.shape)
        self.flights, self.pins, self.array, self.guide = [], np.full(self.shape, 255, np.uint8), None, None
        if rng.random() < 0.5:
            self.array = self.create("scores.zarr", self.classes, self.blank)
        if rng.random() < 0.4:
            self.guide = self.create("guide.zarr", 2, np.float32("nan"))
            self.guide[:] = rasters.speckled(rng, *self.shape, 2, noise=0.3)[1]
        self.fly(self.whole)

    def create(self, name, bands, blank):
        chunks = bands, *self.rng.choice([64, 100, 256], 2).tolist()
        about = {"dtype": blank.dtype, "fill_value": blank, "zarr_format": int(self.rng.choice([2, 3]))}
        return zarr.create_array(self.folder / name, shape=(bands, *self.shape.tolist()), chunks=chunks, **about)

    def box(self):
        """Often it begins or ends at a seam."""
        sides = np.minimum(self.rng.choice([1, 2, 9, 40, 150, 400], 2), self.shape - 8)
        corner = self.rng.integers(self.shape - sides + 1)
        corner = np.maximum(0, corner - [0, corner % self.tile, (corner + sides) % self.tile][self.rng.integers(3)])
        return tuple(slice(int(start), int(start + side)) for start, side in zip(corner, sides, strict=True))

    def fly(self, box=None):
        box = box or self.box()
        logits = rasters.speckled(self.rng, *self.pins[box].shape, self.classes)[1]
        if self.rng.random() < 0.3:
            sea = logits[:, : max(1, logits.shape[1] * 2 // 3)]
            sea *= 0.01
            sea[self.rng.integers(self.classes)] += 0.1
        bands = np.uint8(np.rint(255 * rasters.softmax(logits))) if self.blank == 0 else logits
        if self.array is not None:
            self.array[:, box[0], box[1]] = bands
            return
        name, shift = f"{self.rng.integers(10**9)}.tif", rasterio.Affine.translation(box[1].start, box[0].start)
        rasters.write(self.folder / name, bands, transform=rasters.TRANSFORM @ shift, photometric="minisblack")
        self.flights.append((name, box, bands))

    def withdraw(self):
        if self.array is not None:
            self.array[(slice(None), *self.box())] = self.blank
        del self.flights[1:2]

    def reorder(self):
        self.flights[1:] = self.flights[:0:-1]

    def pin(self):
        box = self.box()
        self.pins[box] = self.rng.integers(self.classes)

    def unpin(self):
        self.pins[self.whole if self.rng.random() < 0.5 else self.pins == self.pins.min()] = 255

    def retouch(self):
        if self.guide is not None:
            self.guide[(slice(None), *self.box())] = 5 * self.rng.normal()

    def arguments(self):
        if self.flights:
            (self.folder / "all.txt").write_text("\n".join(name for name, *_ in self.flights))
        words = [self.folder / ("all.txt" if self.flights else "scores.zarr"), *self.legend, "--trust-input"]
        words += ["--scores", "probabilities" if self.blank == 0 else "logits", "--smoothing", self.smoothing]
        words += ["--guide", self.folder / "guide.zarr"] * (self.guide is not None)
        if (self.pins != 255).any():
            path = self.folder / "pins.tif"
            if not path.exists() or (rasters.read(path) != self.pins).any():
                rasters.write(path, self.pins, tiled=True)
            words += ["--pins", path]
        return words

    def scene(self, mean_square):
        values = self.flights[0][2].copy() if self.flights else self.array[:]
        for _, box, bands in self.flights:
            values[:, box[0], box[1]] = bands
        holes = (values == 0).all(0) if self.blank == 0 else np.isnan(values[0])
        values = np.moveaxis(values, 0, 2).astype(float)
        scores = np.log(np.maximum(values, 0.25)) if self.blank == 0 else values
        guide = np.zeros((1, *self.shape)) if self.guide is None else self.guide[:].astype(float)
        edges = [
            self.smoothing / (1 + (np.diff(guide, axis=axis) ** 2).sum(0) / 4 / mean_square) ** 2 for axis in (2, 1)
        ]
        # A pin fills a hole, which then has the score 0 and no edges.
        scores[holes] = 0
        edges = [edges[0] * ~(holes[:, 1:] | holes[:, :-1]), edges[1] * ~(holes[1:] | holes[:-1])]
        return Scene([], [], scores, *edges, self.penalty, holes & (self.pins == 255), 2e-6)


@pytest.mark.parametrize("case", range(CASES))
def test_every_version_has_a_true_proof_for_the_inputs_of_its_time(tmp_path, case):
    rng = np.random.default_rng([SEED, case])
    survey, ending, first, before = Survey(rng, tmp_path), rng.choice([".tif", ".vrt", ".zarr"]), None, None
    edits = [survey.fly] * 3 + [survey.pin] * 2 + [survey.withdraw, survey.reorder, survey.unpin, survey.retouch]
    for _ in range(1 + EDITS):
        for edit in rng.choice(edits, rng.choice([1, 1, 3])):
            print(edit.__name__)
            edit()
        job = "label", *survey.arguments(), "--tile", survey.tile, "--max-rounds=60", *["--update"] * bool(first)
        out, sure, twin = tmp_path / f"map{ending}", tmp_path / f"sure{ending}", tmp_path / "twin.tif"
        done = rasters.run(*job, "--threads=1", "-o", out, "--confidence", sure)
        print(done)
        again = rasters.run(*job, "--threads=3", "--shards", rng.choice([1, 5, 100]), "-o", twin)
        labels = rasters.read(out)
        if first:
            has_strayed = labels != before
            for tile in done["update"]["woken"]:
                has_strayed[tile["top"] :, tile["left"] :][: tile["height"], : tile["width"]] = False
            assert not has_strayed.any() or done["update"]["woken_tiles"] > len(done["update"]["woken"])
        first, before = first or done, labels
        assert (
            all(done[key] == again[key] for key in ("bound", "score", "round")) and (rasters.read(twin) == labels).all()
        )

        scene = survey.scene(first.get("guide_mean_square", 1))
        is_pinned = (survey.pins != 255) & ~scene.holes
        assert ((labels == 255) == scene.holes).all() and (labels == survey.pins)[is_pinned].all()
        rival = jobs.label(*survey.arguments(), "--threads=2", "--tile=2048", "--tolerance=1e-5", "--max-rounds=3")
        own, slack = scene.score(labels), scene.holes.size * scene.error
        best = max(own, scene.score(rival.labels))
        chosen = np.take_along_axis(scene.scores, np.where(scene.holes, 0, labels)[..., None].astype(int), 2)[..., 0]
        ceiling = np.where(is_pinned, chosen, scene.scores.max(2))[~scene.holes].sum()
        assert done["score"] - slack <= own and best <= done["bound"] + slack
        assert done["gap"] is None or done["bound"] - done["score"] <= done["gap"] * (ceiling - done["bound"]) + slack
        assert done["status"] != "converged" or done["gap"] <= 0.001
        exact = np.where(is_pinned, 1, np.exp(chosen) / np.exp(scene.scores).sum(2))
        assert np.allclose(rasters.read(sure), np.where(scene.holes, np.nan, exact), 0, 0.0002, equal_nan=True)
    shutil.rmtree(tmp_path)
