"""A graph of whole numbers has the right marginals at any temperature, or is refused."""

import json

import numpy as np
import pytest
from scipy.special import softmax

import jobs


def write_chain(folder, tables):
    labels = [len(tables[0]), *(table.shape[1] for table in tables)]
    scopes = [[first, first + 1] for first in range(len(tables))]
    np.savez(folder / "chunk-0.npz", labels=labels, pair_scopes=scopes, pair_tables=tables)
    (folder / "graph.json").write_text(json.dumps({"version": 1, "chunks": 1}))


def beliefs_of(folder, temperature):
    jobs.succeed("marginals", folder, "--temperature", temperature, "-o", folder / "beliefs.npy")
    return np.load(folder / "beliefs.npy")


def error(folder, mask, temperature):
    """Two variables, seven of whose eight labelings tie."""
    table = np.zeros((2, 4))
    table[1, 3] = mask
    write_chain(folder, [table])
    return abs(beliefs_of(folder, temperature) - np.array([[4, 3, 0, 0], [2, 2, 2, 1]]) / 7).max()


@pytest.mark.parametrize("temperature", [1, 1e-2, 1e-4, 1e-5, 1e-6, 1e-9])
@pytest.mark.parametrize("mask", [-np.inf, -1e4, -1e6, -1e9])
def test_a_tree_with_a_mask_is_exact_at_a_low_temperature(tmp_path, mask, temperature):
    assert error(tmp_path, mask, temperature) < 1e-3


@pytest.mark.parametrize(("mask", "temperature"), [(-np.inf, 1e-4), (-np.inf, 1e-6), (-1e9, 1)])
def test_it_is_closer_still_without_a_large_mask_or_a_low_temperature(tmp_path, mask, temperature):
    assert error(tmp_path, mask, temperature) < 1e-4


@pytest.mark.parametrize("seed", range(12))
def test_a_chain_with_ties_and_large_entries_is_right_or_refused(tmp_path, seed):
    rng = np.random.default_rng(seed)
    large = -rng.integers(1, 10 ** (3 + seed % 7), (3, 3, 3))
    tables = np.where(rng.random((3, 3, 3)) < 0.6, 0.0, large)
    write_chain(tmp_path, tables)
    scores = tables[0][:, :, None, None] + tables[1][None, :, :, None] + tables[2][None, None]
    for temperature in 1, 1e-3, 1e-6, 1e-9, 1e-13:
        done = jobs.run("marginals", tmp_path, "--temperature", temperature, "-o", tmp_path / "beliefs.npy")
        if done.returncode:
            assert done.returncode == 2 and "too large for a temperature" in done.stderr and temperature < 1
            continue
        joint = softmax((scores - scores.max()) / temperature)
        exact = [joint.sum(tuple({0, 1, 2, 3} - {variable})) for variable in range(4)]
        assert abs(np.load(tmp_path / "beliefs.npy") - exact).max() < 0.01
