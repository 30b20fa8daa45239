"""The other tests trust the plain TRW-S, the LP and the blanks' optima. Here those are held against one another."""
from functools import partial

import numpy as np
import pytest

import check
import exact
import scenes
import yardstick
from scenes import blanks, middlebury

SMALL_BLANKS = {
    "lake": partial(blanks.lake, size=110, at=9, side=90, core=60),
    "noisy lake": partial(blanks.lake, size=110, at=9, side=90, core=60, noise=2),
    "dotted lake": partial(blanks.lake, size=110, at=9, side=90, core=90, dot=8),
    "bay": partial(blanks.bay, shape=(50, 150), shore=20, core=70, turns=1),
}


@pytest.mark.parametrize("table", exact.TABLES)
@pytest.mark.parametrize("shape", [(1, 9), (3, 3), (9, 1)], ids=str)
def test_trws_and_the_lp_enclose_the_optimum(tmp_path, table, shape):
    for seed in range(8):
        grid = check.Grid(exact.random_scene(np.random.default_rng(seed), shape, 3, table, "ordinary").write(tmp_path))
        figures, optimum, relaxed = yardstick.trws(grid), exact.brute_force(grid), exact.relaxation(grid)
        assert figures["score"] <= optimum <= relaxed + 1e-6 <= figures["bound"] + 0.05
        if 1 in shape:
            assert figures["score"] == optimum == pytest.approx(figures["bound"], abs=0.05)


def test_trws_follows_the_benchmarks_own_on_tsukuba(tmp_path, test_data):
    theirs = middlebury.reference(test_data, "tsukuba")["trws"][0]
    ours = yardstick.trws(check.Grid(middlebury.stereo(test_data, "tsukuba").write(tmp_path)), theirs["iteration"])
    assert -ours["bound"] == pytest.approx(theirs["lower_bound"], rel=1e-4)
    assert -ours["score"] == pytest.approx(theirs["best_energy"], rel=5e-3)


@pytest.mark.parametrize("margin", scenes.MARGINS.values())
def test_guests_on_the_shore_do_not_move_the_optimum(tmp_path, margin):
    """With many labels there is no minimum cut, but at this size TRW-S proves its own labeling optimal."""
    scene = blanks.lake(np.random.default_rng(1), size=90, at=5, side=80, core=50, labels=8, margin=margin, guests=6)
    grid = check.Grid(scene.write(tmp_path))
    labels = np.zeros(grid.scores.shape[:2], np.uint8)
    assert yardstick.trws(grid, labels=labels)["gap"] < 1e-5
    assert scenes.wrong_pixels(tmp_path, labels) == 0


@pytest.mark.parametrize("margin", scenes.MARGINS.values())
@pytest.mark.parametrize("blank", SMALL_BLANKS)
def test_a_blanks_optimum_is_the_minimum_cut(tmp_path, blank, margin):
    folder = SMALL_BLANKS[blank](np.random.default_rng(1), labels=2, margin=margin).write(tmp_path)
    assert scenes.wrong_pixels(folder, exact.minimum_cut(check.Grid(folder))) == 0
