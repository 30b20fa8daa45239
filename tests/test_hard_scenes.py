"""On hard scenes the gap is within 0.1%, or 1.25 times plain TRW-S's, and a blank gets its optimal label.

In a narrow scene, whose decoy wins or loses by only 2% or whose proof needs every edge of a channel, default settings
promise only a true bound and an honest status. Nearly every small scene runs here, and a few large ones.
benches/hard_scenes.py runs them all, with fresh seeds.
"""
import pytest

import check
import jobs
import scenes
import yardstick
from scenes import middlebury

LARGE = ["lake-wins", "lake-loses", "bay-loses", "thin-lines", "row", "blank-row", "column", "primes", "most-labels"]


@pytest.mark.parametrize("name", LARGE + [name for name in scenes.CATALOGUE if scenes.options(name)])
def test_hard_scene(tmp_path, name):
    folder = scenes.make(name, 1).write(tmp_path)
    job, grid = jobs.label(folder, *scenes.options(name)), check.Grid(folder)
    is_within = job.done["gap"] is not None and job.done["gap"] <= yardstick.TOLERANCE
    assert (job.done["status"] == "converged") == is_within
    if scenes.promises_labels(name):
        assert not scenes.wrong_pixels(folder, job.labels)
    if not is_within:
        theirs = yardstick.trws(grid)
        assert job.done["bound"] >= theirs["score"]
        assert not scenes.promises_gap(name) or job.done["gap"] <= yardstick.allowed_gap(theirs)


@pytest.mark.known_bug("M74", fails_with="'stalled' == 'converged'")
def test_a_bay_with_strong_edges_converges(tmp_path):
    folder = scenes.make("bay-strong-wins-t64", 1).write(tmp_path)
    assert jobs.label(folder, "--tile", 64).done["status"] == "converged"


@pytest.mark.parametrize("seed", [6101, 6102, 6103])
def test_a_label_finds_its_way_through_a_maze(tmp_path, seed):
    folder = scenes.make("maze-t64", seed).write(tmp_path)
    assert not scenes.wrong_pixels(folder, jobs.label(folder, "--tile", 64).labels)


@pytest.mark.parametrize("name", ["lake-just-wins-t64", "bay-just-loses-t64", "strait-t64", "canal-wins-t64"])
def test_the_bound_of_a_narrow_scene_is_certified(tmp_path, name):
    jobs.label(scenes.make(name, 1).write(tmp_path), *scenes.options(name), certify=True)


@pytest.mark.parametrize("name", middlebury.NAMES)
def test_middlebury(tmp_path, test_data, name):
    known, done = middlebury.reference(test_data, name), jobs.label(middlebury.stereo(test_data, name).write(tmp_path)).done
    assert known["lower_bound"] <= -done["score"] <= 1.002 * known["best_energy"]
    assert -done["bound"] <= known["best_energy"]


def test_an_area_that_cannot_close_its_gap_is_reported(tmp_path):
    scene = scenes.make("frustrated-t64", 1)
    scene.right[64:], scene.down[63:], scene.right[:, 63:], scene.down[:, 64:] = 0, 0, 0, 0
    done = jobs.label(scene.write(tmp_path), "--tile", 64).done
    # Only the first tile has edges. Its two neighbours answer for a share of its gap, and retire with it.
    assert done["status"] == "stalled" and 1 <= done["retired"]["tiles"] <= 3
    assert done["retired"]["gap"] == pytest.approx(done["gap"], rel=0.05)
    assert "retired" not in jobs.label("mosaic:300x300,seed=1").done
