"""On hard scenes the gap is within 0.1%, or 1.25 times plain TRW-S's, and a blank gets its optimal label.

Every small scene runs here, and a few large ones. benches/hard_scenes.py runs them all, with fresh seeds.
"""
import pytest

import check
import jobs
import scenes
import yardstick
from scenes import middlebury

LARGE = ["lake-just-wins", "lake-just-loses", "bay-just-loses", "thin-lines", "row", "blank-row", "column", "primes", "most-labels"]


# Known misses of the gap; the labels are optimal. See journal/blank-areas.md.
CHANNEL = "a blank whose flow needs every row: the last rows of a tile fill too slowly, so the bound ends %s"
MISSES = {"bay-wins-t64": CHANNEL % "0.14% off", "strait-t64": CHANNEL % "1.5% off"}


def case(name):
    return pytest.param(name, marks=[pytest.mark.xfail(reason=MISSES[name], raises=GapMissed, strict=True)] if name in MISSES else [])


class GapMissed(AssertionError):
    pass


@pytest.mark.parametrize("name", [case(name) for name in LARGE + [name for name in scenes.CATALOGUE if scenes.options(name)]])
def test_hard_scene(tmp_path, name):
    folder = scenes.make(name, 1).write(tmp_path)
    job = jobs.label(folder, *scenes.options(name))
    assert not scenes.wrong_pixels(folder, job.labels)
    if job.done["gap"] > yardstick.TOLERANCE:
        assert job.done["status"] != "converged"
        allowed = yardstick.allowed_gap(yardstick.trws(check.Grid(folder)))
        if not job.done["gap"] <= allowed:
            raise GapMissed(f"the gap is {job.done['gap']}, and {allowed} is allowed")


@pytest.mark.parametrize("name", middlebury.NAMES)
def test_middlebury(tmp_path, test_data, name):
    known, done = middlebury.reference(test_data, name), jobs.label(middlebury.stereo(test_data, name).write(tmp_path)).done
    assert known["lower_bound"] <= -done["score"] <= 1.002 * known["best_energy"]
    assert -done["bound"] <= known["best_energy"]
