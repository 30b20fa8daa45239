"""On hard scenes the gap is within 0.1%, or 1.25 times plain TRW-S's, and a blank gets its optimal label.

Nearly every small scene runs here, and a few large ones. benches/hard_scenes.py runs them all, with fresh seeds.
"""
import pytest

import check
import jobs
import scenes
import yardstick
from scenes import middlebury

LARGE = ["lake-just-wins", "lake-just-loses", "bay-just-loses", "strait", "thin-lines", "row", "blank-row", "column", "primes", "most-labels"]

# These take hundreds of rounds. See journal/flows-through-blanks.md.
SLOW = ("bay-table-just-loses", "bay-180-just-wins", "strait-180")


@pytest.mark.parametrize("name", LARGE + [name for name in scenes.CATALOGUE if scenes.options(name) and not name.startswith(SLOW)])
def test_hard_scene(tmp_path, name):
    folder = scenes.make(name, 1).write(tmp_path)
    job = jobs.label(folder, *scenes.options(name))
    assert not scenes.wrong_pixels(folder, job.labels)
    if job.done["gap"] > yardstick.TOLERANCE:
        assert job.done["status"] != "converged"
        assert job.done["gap"] <= yardstick.allowed_gap(yardstick.trws(check.Grid(folder)))


@pytest.mark.parametrize("name", middlebury.NAMES)
def test_middlebury(tmp_path, test_data, name):
    known, done = middlebury.reference(test_data, name), jobs.label(middlebury.stereo(test_data, name).write(tmp_path)).done
    assert known["lower_bound"] <= -done["score"] <= 1.002 * known["best_energy"]
    assert -done["bound"] <= known["best_energy"]
