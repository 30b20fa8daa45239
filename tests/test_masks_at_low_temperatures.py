"""M501: masks leave a graph of whole numbers too few bits for a low temperature."""

import json

import numpy as np
import pytest

import jobs


def error(folder, mask, temperature):
    """Two variables, seven of whose eight labelings tie."""
    table = np.zeros((2, 4))
    table[1, 3] = mask
    np.savez(folder / "chunk-0.npz", labels=[2, 4], pair_scopes=[[0, 1]], pair_tables=[table])
    (folder / "graph.json").write_text(json.dumps({"version": 1, "chunks": 1}))
    jobs.succeed("marginals", folder, "--temperature", temperature, "-o", folder / "beliefs.npy")
    return abs(np.load(folder / "beliefs.npy") - np.array([[4, 3, 0, 0], [2, 2, 2, 1]]) / 7).max()


@pytest.mark.known_bug("M501")
@pytest.mark.parametrize("temperature", [1e-4, 1e-5, 1e-6])
def test_a_tree_with_a_mask_is_exact_at_a_low_temperature(tmp_path, temperature):
    assert error(tmp_path, -1e9, temperature) < 0.01


@pytest.mark.parametrize(("mask", "temperature"), [(-np.inf, 1e-4), (-np.inf, 1e-6), (-1e9, 1)])
def test_so_it_is_without_either(tmp_path, mask, temperature):
    assert error(tmp_path, mask, temperature) < 1e-4
