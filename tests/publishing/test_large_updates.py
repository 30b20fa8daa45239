"""Updates of a map that is wide enough for a tree of two levels, and for versions that share their pieces."""

import json
import os
import random
import re

import numpy as np
import pyogrio.raw
import pytest
import rasterio
import zarr
from rasterio.windows import Window

import jobs
import rasters
import seamline
from seamline import _native

pytestmark = pytest.mark.filterwarnings("ignore")
HEIGHT, WIDTH, PIECE, CHUNK, CLASSES = 40, 540_000, 8192, 256, 4
# Where the chunks with data begin. Two lie on either side of a piece's end, and two of a node's.
STARTS = [0, PIECE - CHUNK, PIECE, 32 * PIECE - CHUNK, 32 * PIECE, *range(50_176, 530_000, 92_160)]


class Survey:
    """A Zarr of logits in a strip, with data in only a few chunks."""

    def __init__(self, path, folder, name):
        self.path, self.folder, self.name = path / "scores.zarr", folder, name
        options = {"fill_value": np.nan, "dimension_names": ["band", "y", "x"], "chunks": (CLASSES, HEIGHT, CHUNK)}
        self.array = zarr.create_array(self.path, shape=(CLASSES, HEIGHT, WIDTH), dtype="f4", **options)
        self.starts = set()
        for start in STARTS:
            self.edit(start)
        self.command = "label", self.path, *rasters.LOGITS, "--threads", 2, "--tile", 256, "-o", folder.url(name)

    def edit(self, start, has_data=True):
        logits = rasters.speckled(random.getrandbits(32), HEIGHT, CHUNK, CLASSES)[1]
        self.array[:, :, start : start + CHUNK] = logits if has_data else np.nan
        self.starts.add(start)
        return "--changed", f"0,{start},{HEIGHT}x{CHUNK}"

    def run(self, *options):
        return jobs.events_of(jobs.output_of(self.folder.run(*self.command, "--json", *options)))[-1]

    def labels(self):
        path, starts = self.folder.now() / self.name, sorted(self.starts)
        if self.name.endswith(".zarr"):
            whole = zarr.open_array(path / "labels")[:]
            return {x: whole[:, x : x + CHUNK] for x in starts}
        with rasterio.open(path) as raster:
            return {x: raster.read(1, window=Window(x, 0, CHUNK, HEIGHT)) for x in starts}

    def score(self):
        total, shown = 0.0, self.labels()
        for start, labels in shown.items():
            logits = self.array[:, :, start : start + CHUNK]
            assert ((labels == 255) == np.isnan(logits[0])).all()
            if labels[0, 0] != 255:
                beside = shown.get(start + CHUNK, np.full_like(labels, 255))[:, 0]
                cuts = np.count_nonzero(np.diff(labels, axis=0)) + np.count_nonzero(np.diff(labels, axis=1))
                cuts += np.count_nonzero((beside != labels[:, -1]) & (beside != 255))
                total += np.take_along_axis(logits, labels[None], 0).sum(dtype=float) - 1.5 * cuts
        return total

    def counts(self, side_max):
        return json.loads(_native.class_counts(self.folder.url(self.name), side_max))


def fresh_count(shown, side):
    """The pixels, the mean row and the mean column of each class in each square."""
    places = {}
    for start, labels in shown.items():
        for code in range(CLASSES):
            places.setdefault((start // side * side, code), []).extend(np.argwhere(labels == code) + (0.5, start + 0.5))
    return {key: pytest.approx([len(found), *np.mean(found, axis=0)]) for key, found in places.items() if found}


@pytest.mark.parametrize("name", ["map.vrt", "map.zarr"])
def test_after_random_edits_the_index_equals_a_fresh_count_and_the_score_is_the_maps(disk, tmp_path, name):
    survey = Survey(tmp_path, disk, name)
    survey.run()
    for _ in range(int(os.environ.get("SEAMLINE_TEST_EDITS", 4))):
        starts = random.sample([*STARTS, 3 * PIECE, 64 * PIECE], random.randint(1, 2))
        named = [word for start in starts for word in survey.edit(start, has_data=random.random() < 0.8)]
        done = survey.run("--update", *named * (random.random() < 0.7))
        assert done["score"] == pytest.approx(survey.score(), abs=0.1) and done["gap"] <= 0.001
    assert done["bound"] >= rasters.run(*survey.command[:-1], tmp_path / "fresh.vrt")["score"]
    shown = survey.labels()
    for side in PIECE, 32 * PIECE:
        found = {
            (square["rect"]["left"], it["code"]): [it["pixels"], it["mean_row"], it["mean_column"]]
            for square in survey.counts(side)
            for it in square["classes"]
        }
        assert found == fresh_count(shown, side)


def test_a_named_update_touches_only_its_own_files_and_a_later_one_finds_what_was_left_out(store, tmp_path):
    survey = Survey(tmp_path, store, "map.vrt")
    survey.run()
    named, _ = survey.edit(STARTS[6]), survey.edit(STARTS[9])
    requests = []
    store.bucket.meddle = lambda it: requests.append(it.key)
    assert survey.run("--update", *named)["update"]["changed_tiles"] == 1
    files = {key.split("/")[-1] for key in requests if re.search(r"\.pieces/|/extras/|/originals/", key)}
    piece = f"0-{STARTS[6] // PIECE * PIECE}"
    assert files == {"index", "node1-0-0", piece, f"{piece}.tif"}
    done = survey.run("--update")
    assert done["update"]["changed_tiles"] == 1 and done["score"] == pytest.approx(survey.score(), abs=0.1)


def test_an_edit_of_a_shared_piece_stays_with_its_version(folder, tmp_path):
    survey = Survey(tmp_path, folder, "map.vrt")
    survey.run()
    first = survey.labels()
    survey.run("--update", *survey.edit(STARTS[6]))
    [piece] = [file for file in folder.files() if re.fullmatch(r"map.vrt.pieces/.*/0-0.tif", file)]
    (copy := tmp_path / "piece.tif").write_bytes(folder.files()[piece])
    with rasterio.open(copy, "r+", IGNORE_COG_LAYOUT_BREAK="YES") as raster:
        raster.write((first[0][None] + 1) % CLASSES, window=Window(0, 0, CHUNK, HEIGHT))
    folder.write(piece, copy.read_bytes())
    edited = survey.labels()
    assert "another program has edited" in folder.run(*survey.command, "--update", "--changed", "pins").stderr
    for version, expected in (1, first), (2, edited):
        jobs.output_of(folder.restore("map.vrt", version))
        np.testing.assert_equal(survey.labels(), expected)
    assert (edited[0] != first[0]).all()
    assert json.loads(_native.class_counts(str(folder.now() / "map.vrt"), PIECE)) is None


def test_a_node_of_another_version_is_refused(disk, tmp_path):
    survey = Survey(tmp_path, disk, "map.vrt")
    survey.run()
    survey.run("--update", *survey.edit(STARTS[6]))
    earlier, later = sorted(disk.path.glob(".seamline/map.vrt/extras/*/node1-0-0"))
    later.write_bytes(earlier.read_bytes())
    assert "no proof, or a damaged one" in disk.run(*survey.command, "--update", *survey.edit(STARTS[-1])).stderr


def test_each_chunk_in_a_store_is_written_once_and_every_version_can_be_restored(store, tmp_path):
    survey = Survey(tmp_path, store, "map.zarr")
    survey.run()
    sizes = {name: len(content) for name, content in store.files().items()}
    assert sum(sizes.values()) < 1.5 * sum(size for name, size in sizes.items() if name.startswith("map.zarr/labels/"))
    for starts in (STARTS[6], STARTS[9]), (STARTS[7],):
        second, named = survey.labels(), [word for start in starts for word in survey.edit(start)]
        assert survey.run("--update", *named)["score"] == pytest.approx(survey.score(), abs=0.1)
    store.write("map.zarr/labels/0.0", store.files()["map.zarr/labels/0.1"])
    edited = survey.labels()
    for version, expected in (2, second), (3, edited):
        jobs.output_of(store.restore("map.zarr", version))
        np.testing.assert_equal(survey.labels(), expected)
    assert (edited[0] != second[0]).any() and (edited[STARTS[7]] != second[STARTS[7]]).any()


def test_a_sample_from_the_record_is_that_of_a_whole_count(disk, tmp_path, monkeypatch):
    def drawn(seed):
        name = seamline.sample(disk.path / "map.vrt", tmp_path / "points.gpkg", points=12, seed=seed, overwrite=True)
        return pyogrio.raw.read(name)[2].tolist()

    Survey(tmp_path, disk, "map.vrt").run()
    with monkeypatch.context() as patch:
        patch.setattr("seamline._areas.from_the_record", lambda *_: None)
        counted = [drawn(seed) for seed in range(2)]
    insisting = lambda *arguments, real=seamline._areas.from_the_record: real(*arguments) or pytest.fail("no record")
    monkeypatch.setattr("seamline._areas.from_the_record", insisting)
    assert [drawn(seed) for seed in range(2)] == counted
