"""`tools/check.py` on a table of penalties that has fractions."""

import numpy as np
import pytest

import check
import jobs
from test_fractions_in_a_penalty import TABLES, write


def test_the_checker_charges_a_penalty_with_its_fraction(tmp_path):
    arrays = {"scores": np.zeros((1, 2, 2)), "right": np.ones((1, 1)), "down": np.ones((0, 2))}
    for name, values in (arrays | {"penalty": 1.5 * (1 - np.eye(2))}).items():
        np.save(tmp_path / f"{name}.npy", values)
    assert check.Grid(tmp_path).score(np.array([[0, 1]])) == -1.5, "the penalty is cut to a whole number"


@pytest.mark.parametrize("is_whole", [False, True])
@pytest.mark.parametrize("table", TABLES)
def test_the_checker_accepts_a_certificate_and_no_better_bound(tmp_path, table, is_whole):
    write(tmp_path, table, 20, 30, is_whole)
    job = jobs.solve("label", tmp_path, "--tile", 16, "--certificate", tmp_path / "proof.npz")
    grid, certificate = check.Grid(tmp_path), dict(np.load(tmp_path / "proof.npz"))
    check.check_job(grid, job.labels, job.events, certificate)
    with pytest.raises(check.Broken, match="proves only"):
        check.check_job(grid, job.labels, job.events, certificate | {"right": 0 * certificate["right"]})
