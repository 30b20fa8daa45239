"""Across a wide flat area, tiles that all step at once may swing. They must reach the beliefs of the unsplit solver."""

import numpy as np
import pytest

import jobs
import rasters


def sea(folder, side, smoothing):
    """A faint preference for one class in the west, and for another in the east."""
    logits = np.zeros((3, side, side), np.float32)
    logits[0, :, : side // 3] = logits[1, :, -side // 3 :] = 0.004
    scores = rasters.write(folder / "sea.tif", logits, photometric="minisblack")
    return scores, "--scores=logits", "--smoothing", smoothing, "--trust-input", "--threads=2"


@pytest.mark.parametrize("side, tile, smoothing", [(192, 32, 5), (96, 16, 20)])
def test_the_tiles_of_a_sea_reach_the_unsplit_beliefs(tmp_path, side, tile, smoothing):
    whole, split = (jobs.marginals(*sea(tmp_path, side, smoothing), "--tile", edge) for edge in (side, tile))
    assert whole.done["status"] == split.done["status"] == "converged"
    assert np.abs(split.labels - whole.labels).max() < 0.05


def test_so_do_tiles_that_are_large_enough_for_a_margin(tmp_path):
    whole, split = (jobs.marginals(*sea(tmp_path, 384, 5), "--max-rounds=60", "--tile", edge) for edge in (384, 64))
    assert split.done["disagreement"] < 0.01 and np.abs(split.labels - whole.labels).max() < 0.05


def flat_graph(folder, side, labels, cost, lead):
    """A grid of Potts edges, with a preference for one label in the west and for another in the east."""
    numbers, scores = np.arange(side * side).reshape(side, side), np.zeros((side, side, labels))
    scores[:, : side // 3, 0] = scores[:, -side // 3 :, 1] = lead
    ends = [(numbers[:, :-1], numbers[:, 1:]), (numbers[:-1], numbers[1:])]
    scopes = np.concatenate([np.c_[first.ravel(), second.ravel()] for first, second in ends])
    np.savez(folder / "chunk-0.npz", scores=scores.reshape(-1, labels), edges_scopes=scopes, edges_cost=cost)
    (folder / "graph.json").write_text('{"version": 1, "chunks": 1}')
    return folder


def test_the_tiles_of_a_flat_graph_stop_swinging(tmp_path):
    job = jobs.marginals(flat_graph(tmp_path, 18, 8, cost=10, lead=0.004), "--tile=162", "--max-rounds=180")
    assert job.done["disagreement"] < 0.1


@pytest.mark.parametrize("labels", [2, 3])
def test_tiles_that_have_all_swung_to_one_label_have_not_converged(tmp_path, labels):
    job = jobs.marginals(flat_graph(tmp_path, 12, labels, cost=20, lead=0.05), "--tile=72", "--max-rounds=200")
    # The first two labels are equally likely.
    assert job.labels.max() < 0.8
