"""A fuzzer for where `--update` looks: flights come and go around a map, on its grid or on others, named or not.

After each step the map is held to two jobs that know nothing of updates. One has all its labels as pins, and so gives their score.
The other is free, and gives the holes, the measures and a rival to the bound. For a longer hunt set SEAMLINE_TEST_BATCHES, and for
other cases SEAMLINE_TEST_SEED.
"""

import os
from dataclasses import dataclass

import numpy as np
import pytest
from rasterio.transform import Affine

import jobs
import rasters

pytestmark = pytest.mark.filterwarnings("ignore")

KINDS = "bbox", "like", "like bbox", "window", "crs bbox", "weights bbox"
CASES = len(KINDS) * int(os.environ.get("SEAMLINE_TEST_BATCHES", 1))
SEED, STEPS = int(os.environ.get("SEAMLINE_TEST_SEED", 0)), 5
WEST, NORTH, HEIGHT, WIDTH = 500_000, 4_100_000, 60, 1500


def box(left, right):
    return f"{WEST + left},{NORTH - HEIGHT},{WEST + right},{NORTH}"


def write(path, bands, left=0, pixel=1, **options):
    place = Affine(pixel, 0, WEST + left, 0, -pixel, NORTH)
    return rasters.write(path, bands, transform=place, photometric="minisblack", **options)


@dataclass(eq=False)
class Flight:
    """A strip of the whole height. Its first column is in metres from the map's."""

    name: str
    left: int
    pixel: int
    bands: np.ndarray

    def span(self, start=0, stop=None):
        return self.left + start * self.pixel, self.left + (stop or self.bands.shape[2]) * self.pixel


class Survey:
    """Each edit gives the metres within which it has changed the files."""

    def __init__(self, rng, folder, kind):
        self.rng, self.folder, self.kind, self.flights = rng, folder, kind.split(), []
        self.tile = int(rng.choice([20, 32, 64, 100]))
        self.pixels = [1, 1, 4, 30, 30] if {"like", "crs"} & {*self.kind} else [1]
        self.pins = np.full((HEIGHT, WIDTH), 255, np.uint8)
        write(folder / "like.tif", np.zeros((HEIGHT, WIDTH), np.uint8))
        # These two are never withdrawn, so that the grid always holds the map.
        self.fly(0, 60, 1), self.fly(WIDTH - 60, 60, 1)
        for left in range(60, WIDTH - 300, 300):
            self.fly(left, 300)
        if "weights" in self.kind:
            (scene := folder / "scenes/one").mkdir(parents=True)
            truth, features = rasters.speckled(0, 100, 100, 3)
            write(scene / "features.tif", features), write(scene / "annotations.tif", truth)
            jobs.succeed("learn", scene.parent, "--labels=3", "--threads=2", "--max-rounds=5", "-o", folder / "w.json")

    def save(self, flight):
        write(self.folder / flight.name, flight.bands, flight.left, flight.pixel, nodata=np.nan)

    def fly(self, left=None, metres=120, pixel=None):
        left = int(self.rng.integers(WIDTH - metres)) if left is None else left
        pixel = pixel or int(self.rng.choice(self.pixels))
        bands = rasters.speckled(self.rng, HEIGHT // pixel, metres // pixel, 3)[1]
        self.flights.append(flight := Flight(f"{self.rng.integers(10**9)}.tif", left, pixel, bands))
        self.save(flight)
        return flight.span()

    def fly_beyond(self):
        """It moves the first pixel of the input, and under weights the ground that they distrust."""
        if "window" in self.kind:
            return self.fly(WIDTH + 30)
        span = self.fly(min(flight.left for flight in self.flights) - 660, 600, 1)
        self.flights[-1].bands = 30 * self.flights[-1].bands + 100
        self.save(self.flights[-1])
        return span

    def withdraw(self):
        return self.flights.pop(self.rng.integers(2, len(self.flights))).span() if self.flights[2:] else self.fly()

    def retouch(self):
        """One column of the coarsest flight, near a seam."""
        flight = max(self.flights, key=lambda flight: flight.pixel + self.rng.random())
        to_seam = lambda column: -flight.span(column, column + 1)[1] % self.tile or self.tile
        column = min(range(flight.bands.shape[2]), key=lambda column: abs(to_seam(column) - 3) + self.rng.random())
        flight.bands[:, :, column] = 30 * np.eye(3)[self.rng.integers(3)][:, None]
        self.save(flight)
        return flight.span(column, column + 1)

    def lift(self):
        self.flights[2:] = self.flights[3:] + self.flights[2:3]
        return self.flights[-1].span()

    def pin(self):
        self.pins[10:20, self.rng.integers(WIDTH) :][:, :10] = self.rng.integers(3)
        return 0, 0

    def arguments(self):
        (self.folder / "all.txt").write_text("\n".join(flight.name for flight in self.flights))
        options = {
            "bbox": ["--bbox", box(0, WIDTH)],
            "window": ["--window", f"0,0,{HEIGHT}x{WIDTH}"],
            "like": ["--like", self.folder / "like.tif"],
            "crs": ["--crs", rasters.UTM.to_string(), "--resolution", 1],
            "weights": ["--weights", self.folder / "w.json"],
        }
        words = [word for part in self.kind for word in options[part]]
        words += [] if "weights" in self.kind else rasters.LOGITS
        return "label", self.folder / "all.txt", *words, "--trust-input", "--threads=2", "--tile", self.tile

    def label(self, name, *options, pins=None):
        """The last event, the labels and the measures."""
        pins = write(self.folder / f"{name}-pins.tif", self.pins if pins is None else pins)
        measures = [word for word in options if word in ("--confidence", "--trust-map")]
        paths = {flag: self.folder / f"{name}{flag}.tif" for flag in measures}
        words = [word for option in options for word in (option, paths.get(option)) if word is not None]
        done = rasters.run(*self.arguments(), "--pins", pins, *words, "-o", self.folder / f"{name}.tif")
        return done, rasters.read(self.folder / f"{name}.tif"), [rasters.read(path) for path in paths.values()]


def naming(spans):
    inside = [(max(left, 0), min(right, WIDTH)) for left, right in spans]
    return [f"--changed={box(left, right)}" for left, right in inside if left < right] or ["--changed=pins"]


@pytest.mark.parametrize("case", range(CASES))
def test_an_update_finds_all_that_a_change_of_its_files_has_done_to_the_map(tmp_path, case):
    rng = np.random.default_rng([SEED, case])
    survey = Survey(rng, tmp_path, KINDS[case % len(KINDS)])
    has_weights = "weights" in survey.kind
    measures = ["--confidence", "--trust-map"] if has_weights else ["--confidence"] * int(rng.random() < 0.3)
    survey.label("map", *measures)
    edits = [survey.fly, survey.fly_beyond, survey.withdraw, survey.retouch, survey.lift, survey.pin]
    # Each chain has a step that moves the origin, and one that names a change which is spread.
    staged = [([survey.withdraw, survey.fly_beyond], False), ([survey.retouch], True)]
    drawn = [(rng.choice(edits, rng.choice([1, 2])), rng.random() < 0.5) for _ in range(STEPS - len(staged))]
    for number in rng.permutation(STEPS):
        step, is_named = (staged + drawn)[number]
        spans = [edit() for edit in step]
        # No box names a change outside the map, which weights and resampling may carry into it.
        is_named &= survey.kind == ["bbox"] or all(0 <= left and right <= WIDTH for left, right in spans)
        print([edit.__name__ for edit in step], spans, is_named)
        update, labels, found = survey.label("map", "--update", *measures, *naming(spans) * is_named)
        fresh, fresh_labels, expected = survey.label("fresh", *measures)
        assert ((labels == 255) == (fresh_labels == 255)).all()
        for own, other in zip(found, expected, strict=True):
            assert np.allclose(own[labels == fresh_labels], other[labels == fresh_labels], 0, 0.0004, equal_nan=True)
        # An update keeps the scales of contrast that its parent has measured for the weights.
        if not has_weights:
            pinned = survey.label("pinned", pins=labels)[0]
            assert update["score"] == pytest.approx(pinned["score"], abs=2)
            assert max(fresh["score"], pinned["score"]) <= update["bound"] + 0.1
