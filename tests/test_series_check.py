"""The outside check of a series, against enumeration."""

import itertools

import numpy as np
import pytest

import check


@pytest.mark.parametrize("seed", range(8))
def test_any_multipliers_bound_the_best_series_and_none_are_exact_without_edges(seed, tmp_path):
    rng, dates = np.random.default_rng(seed), []
    for date in range(3):
        folder = tmp_path / str(date)
        folder.mkdir()
        np.save(folder / "scores.npy", rng.integers(0, 20, (1, 2, 3)))
        np.save(folder / "right.npy", rng.integers(1, 9, (1, 1)) * (seed % 2))
        np.save(folder / "down.npy", np.zeros((0, 2), int))
        dates.append(check.Grid(folder))
    forbidden = (rng.random((3, 3)) < 0.4) & ~np.eye(3, dtype=bool)
    forbidden[0, 1] = True
    series = check.Series(dates, 4, forbidden)
    labelings = [np.reshape(labels, (3, 1, 2)) for labels in itertools.product(range(3), repeat=6)]
    best = max(series.score(x) for x in labelings if not forbidden[x[:-1], x[1:]].any())
    right, down = rng.integers(-20, 20, (3, 1, 1, 2, 3)), np.zeros((3, 0, 2, 2, 3), int)
    assert series.certified_bound({"shift": 2, "right": right, "down": down}) >= best
    plain = series.certified_bound({"shift": 2, "right": 0 * right, "down": down})
    assert plain >= best if seed % 2 else plain == best
    with pytest.raises(check.Broken, match="forbidden step"):
        series.score(np.array([[[0, 0]], [[1, 0]], [[1, 0]]]))
