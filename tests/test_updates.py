"""`label --update` on folders of arrays, where tools/check.py can hold every report and certificate against the model."""

import subprocess

import numpy as np
import pytest
from scipy import ndimage

import check
import jobs
from small_models import write_grid


class Landscape:
    """Noisy fields in the west, and a sea of two nearly tied classes in the east."""

    def __init__(self, folder, seed, height, width, labels=5, penalty=None, strength=90):
        self.folder, self.rng, self.penalty, self.strength = folder, np.random.default_rng(seed), penalty, strength
        self.shape, self.labels, self.shore = (height, width), labels, 3 * width // 4
        self.scores = np.concatenate([self.land(height, self.shore), self.sea(height, width - self.shore)], 1)
        self.right, self.down = self.edges(height, width - 1), self.edges(height - 1, width)
        self.pins = []
        self.write()

    def land(self, height, width):
        fields = self.rng.integers(self.labels, size=(height // 20 + 1, width // 20 + 1)).repeat(20, 0).repeat(20, 1)
        return (
            220 * np.eye(self.labels)[fields[:height, :width]] + self.rng.normal(0, 90, (height, width, self.labels))
        ).round()

    def sea(self, height, width):
        return self.rng.normal(0, 6, (height, width, self.labels)).round() + 300 * (np.arange(self.labels) < 2)

    def edges(self, height, width):
        return self.rng.integers(self.strength // 2, self.strength + 1, (height, width))

    def write(self):
        scores = self.scores.copy()
        for window, label in self.pins:
            scores[window] = np.where(np.arange(self.labels) == label, 0, -20000)
        self.arrays = [np.array(it, np.int16) for it in (scores, self.right, self.down)]
        write_grid(self.folder / "model", *self.arrays, self.penalty)

    def window(self, side, columns):
        top, left = self.rng.integers(self.shape[0]), self.rng.integers(*columns)
        return np.s_[top : top + self.rng.integers(1, side), left : min(left + self.rng.integers(1, side), columns[1])]

    def edit(self, kind, side=60, margin=0):
        """Returns the pixels whose scores or edges have changed."""
        before, window = self.arrays, self.window(side, (0, self.shore - margin))
        if kind == "unpin" and self.pins:
            self.pins.pop(self.rng.integers(len(self.pins)))
        elif kind in ("pin", "unpin"):
            self.pins.append((window, self.rng.integers(self.labels)))
        elif kind == "chunk":
            self.scores[window] = self.land(*self.scores[window].shape[:2])
        elif kind == "edges":
            factor = self.rng.choice([0, 0.3, 1, 2.5])
            for edges in (self.right, self.down):
                edges[window] = factor * self.edges(*edges[window].shape)
        else:
            window = (
                self.window(side, (self.shore, self.shore + 12))[0],
                np.s_[self.shore : self.shore + self.rng.integers(1, side)],
            )
            self.scores[window] = self.rng.choice([self.land, self.sea])(*self.scores[window].shape[:2])
        self.write()
        scores, right, down = (old != new for old, new in zip(before, self.arrays))
        ends = [np.pad(right, [(0, 0), pad]) for pad in [(0, 1), (1, 0)]] + [
            np.pad(down, [pad, (0, 0)]) for pad in [(0, 1), (1, 0)]
        ]
        return np.any([scores.any(2), *ends], 0)

    def command(self, *options):
        return "label", self.folder / "model", "-o", self.folder / "map.npy", "--json", *options

    def label(self, *options, certify=False):
        proof = self.folder / "proof.npz" if certify else None
        process = jobs.run(*self.command(*options, *(["--certificate", proof] if certify else [])))
        return jobs.Job.read(process, self.folder / "map.npy", proof).check(self.folder / "model")


def tiles_with(pixels, tile):
    return set(zip(*(axis // tile for axis in np.nonzero(pixels))))


def woken(job, tile):
    return {(it["top"] // tile, it["left"] // tile) for it in job.done["update"]["woken"]}


@pytest.mark.parametrize("seed", [1, 31873, 55107])
def test_a_hundred_edits_in_a_row_keep_the_proof_and_stay_where_they_are_made(tmp_path, seed):
    """Under the last two seeds, a new shore needs the whole sea to be solved again."""
    land, tile = Landscape(tmp_path, seed, 256, 512), 64
    job = land.label("--tile", tile, "--threads", 2)
    for number in range(100):
        kind = land.rng.choice(["pin", "unpin", "chunk", "shore"])
        edited, before = tiles_with(land.edit(kind, margin=2 * tile), tile), job
        job = land.label("--tile", tile, "--threads", 2, "--update", certify=number % 10 == 9)
        assert job.done["status"] == "converged" and job.done["gap"] <= 0.001, (number, kind)
        assert job.done["update"]["changed_tiles"] == len(edited)
        assert job.done["update"]["parent_digest"] == before.done["digest"]
        assert job.done["update"]["changed_pixels"] == (job.labels != before.labels).sum()
        assert tiles_with(job.labels != before.labels, tile) | edited <= woken(job, tile)
        near = {(row + down, column + across) for row, column in edited for down in (-1, 0, 1) for across in (-1, 0, 1)}
        assert kind == "shore" or woken(job, tile) <= near, (number, kind)


@pytest.mark.parametrize("seed", range(16))
def test_the_bound_of_an_update_is_true_for_any_table_tiles_and_edges(tmp_path, seed):
    rng = np.random.default_rng([seed, 7])
    labels = int(rng.choice([2, 3, 6, 30]))
    steps = np.minimum(abs(np.subtract.outer(*2 * [np.arange(labels)])), 3)
    penalty = [None, steps, steps + rng.integers(0, 2, steps.shape), None][seed % 4]
    land = Landscape(
        tmp_path,
        seed,
        int(rng.integers(30, 90)),
        int(rng.integers(60, 110)),
        labels,
        penalty,
        int(rng.choice([3, 40, 200])),
    )
    options = (
        "--tile",
        rng.choice([7, 16, 25, 32, 200]),
        "--tolerance",
        rng.choice([0, 0.0001, 0.001, 0.01]),
        "--threads",
        2,
    )
    land.label(*options)
    for number in range(5):
        land.edit(rng.choice(["pin", "unpin", "chunk", "shore", "edges", "edges"]), side=40)
        job = land.label(*options, "--update", certify=number == 4)
    assert job.done["bound"] >= jobs.label(tmp_path / "model", "--tile", 200, "--tolerance", 0).done["score"]


@pytest.mark.parametrize("seed", range(6))
def test_an_update_leaves_no_small_patch_and_knows_the_score_of_what_it_writes(tmp_path, seed):
    rng = np.random.default_rng([seed, 8])
    tile, least = int(rng.choice([7, 16, 40, 256])), int(rng.choice([5, 60, 450]))
    penalty = [None, 2 - 2 * np.eye(4, dtype=int) + rng.integers(0, 2, (4, 4))][seed % 2]
    land = Landscape(tmp_path, seed, *((24, 3000) if tile == 256 else (70, 110)), 4, penalty, 30)
    options = "--tile", tile, "--threads", 2, "--max-rounds", 30

    def merged(*more):
        process = jobs.run("label", tmp_path / "model", "-o", tmp_path / "merged.npy", "--json", *options, *more)
        return jobs.Job.read(process, tmp_path / "merged.npy")

    land.label(*options)
    job = merged("--min-area", least)
    for _ in range(4):
        land.edit(rng.choice(["pin", "chunk", "chunk", "edges"]), side=40)
        plain, before, job = land.label(*options, "--update"), job, merged("--min-area", least, "--update")
        assert job.rounds == plain.rounds and job.done["merged_pixels"] == (job.labels != plain.labels).sum()
        assert job.done["written_score"] == check.Grid(tmp_path / "model").score(job.labels)
        assert job.done["update"]["changed_pixels"] == (job.labels != before.labels).sum()
        assert tiles_with(job.labels != before.labels, tile) <= woken(job, tile)
        for label in np.unique(job.labels):
            assert np.bincount(ndimage.label(job.labels == label)[0].ravel())[1:].min() >= least
    # A file with other bytes is held against the digest.
    with open(tmp_path / "merged.npy", "r+b") as file:
        header = file.read(128)
        file.seek(header.index(b"} "))
        file.write(b" }")
    assert merged("--min-area", least, "--update").done["written_digest"]


def test_an_update_is_the_same_for_any_shards_and_threads(tmp_path):
    answers = []
    for shards in (1, 7):
        land = Landscape(tmp_path / str(shards), 2, 128, 256)
        land.label("--tile", 32, "--shards", shards)
        for kind in ("shore", "pin", "chunk"):
            land.edit(kind)
        answers.append(
            land.label("--tile", 32, "--update", "--shards", shards, "--threads", shards, certify=shards == 1).answer
        )
    assert answers[0] == answers[1]


def test_files_that_were_only_written_again_wake_no_tile(tmp_path):
    land = Landscape(tmp_path, 3, 128, 256)
    before = land.label("--tile", 64)
    land.write()
    job = land.label("--tile", 64, "--update", certify=True)
    assert (job.done["update"]["woken_tiles"], job.done["digest"]) == (0, before.done["digest"])


def test_an_update_takes_its_maps_tile(tmp_path):
    land = Landscape(tmp_path, 3, 64, 96)
    land.label("--tile", 32)
    done = land.label("--update").done
    assert (done["tile"], done["update"]["woken_tiles"]) == (32, 0)


def test_an_update_finishes_what_its_parent_was_cut_short_of(tmp_path):
    land = Landscape(tmp_path, 4, 128, 256, strength=200)
    assert land.label("--tile", 16, "--max-rounds", 1).done["gap"] > 0.001
    assert land.label("--tile", 16, "--update", certify=True).done["status"] == "converged"


def test_of_two_updates_at_once_neither_is_lost_in_silence(tmp_path):
    base = Landscape(tmp_path, 5, 128, 256)
    base.label("--tile", 32)
    reviewers = [Landscape(tmp_path / name, 5, 128, 256) for name in "ab"]
    for number, reviewer in enumerate(reviewers):
        reviewer.pins.append((np.s_[:40, 100 * number : 100 * number + 40], 3))
        reviewer.write()
    commands = [
        jobs.command("label", it.folder / "model", "-o", tmp_path / "map.npy", "--json", "--tile", 32, "--update")
        for it in reviewers
    ]
    processes = [subprocess.Popen(it, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) for it in commands]
    by_parent = {}
    for reviewer, process in zip(reviewers, processes):
        output, complaint = process.communicate()
        if process.returncode:
            assert process.returncode == 1 and "has published there since" in complaint
        else:
            assert (
                by_parent.setdefault(jobs.events_of(output)[-1]["update"]["parent"], (reviewer, output))[0] is reviewer
            )
    last, output = by_parent[max(by_parent)]
    check.check_job(check.Grid(last.folder / "model"), np.load(tmp_path / "map.npy"), jobs.events_of(output))


def test_what_every_tile_rests_on_cannot_be_updated(tmp_path):
    land = Landscape(tmp_path, 6, 64, 96)

    def refusal(*options):
        process = jobs.run(*land.command("--update", *options))
        assert process.returncode == 2
        return process.stderr

    assert "no map there" in refusal()
    labels = land.label().labels
    assert "--tile 32" in refusal("--tile", 32)
    assert "--tolerance 0.01" in refusal("--tolerance", 0.01)
    Landscape(tmp_path, 6, 64, 97)
    assert "64x97" in refusal()
    Landscape(tmp_path, 6, 64, 96, labels=6)
    assert "6 classes" in refusal()
    Landscape(tmp_path, 6, 64, 96)
    labels[5, 5] = (labels[5, 5] + 1) % 5
    np.save(tmp_path / "map.npy", labels)
    assert "another program has edited" in refusal()
    Landscape(tmp_path, 6, 64, 96, penalty=abs(np.subtract.outer(*2 * [np.arange(5)])))
    assert "penalty" in refusal()
    assert (np.load(tmp_path / "map.npy") == labels).all()
