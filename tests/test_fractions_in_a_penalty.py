"""M503: a penalty table with fractions is refused, against grids.md and the contract."""

import numpy as np
import pytest

import jobs


def exit_code(folder, penalty):
    arrays = {"scores": np.eye(2)[None], "right": np.ones((1, 1)), "down": np.ones((0, 2))}
    for name, array in (arrays | {"penalty": penalty * (1 - np.eye(2))}).items():
        np.save(folder / f"{name}.npy", array)
    return jobs.run("label", folder, "-o", folder / "labels.npy").returncode


@pytest.mark.known_bug("M503", fails_with="assert 2 == 0")
def test_a_penalty_may_be_a_fraction(tmp_path):
    assert exit_code(tmp_path, 0.5) == 0


def test_it_may_be_a_whole_float(tmp_path):
    assert exit_code(tmp_path, 2.0) == 0
