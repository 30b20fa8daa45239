"""`tools/check.py` on a table of penalties that has fractions."""

import numpy as np
import pytest

import check


@pytest.mark.known_bug("T705", fails_with="the penalty is cut to a whole number")
def test_the_checker_charges_a_penalty_with_its_fraction(tmp_path):
    arrays = {"scores": np.zeros((1, 2, 2)), "right": np.ones((1, 1)), "down": np.ones((0, 2))}
    for name, values in (arrays | {"penalty": 1.5 * (1 - np.eye(2))}).items():
        np.save(tmp_path / f"{name}.npy", values)
    assert check.Grid(tmp_path).score(np.array([[0, 1]])) == -1.5, "the penalty is cut to a whole number"
