"""Slow and sure answers for small models, and the random models to try them on."""
import numpy as np
from scipy import optimize, sparse
from scipy.sparse import csgraph

from scenes import Scene

TABLES = ("potts", "potts-as-table", "truncated-linear", "tree", "asymmetric")
RANGES = ("ties", "ordinary", "limits")


def random_penalty(rng, labels, kind):
    label = np.arange(labels)
    if kind == "potts-as-table":
        return rng.integers(1, 6) * (label[:, None] != label)
    if kind == "truncated-linear":
        return rng.integers(1, 4) * np.minimum(np.abs(label[:, None] - label), rng.integers(1, labels))
    if kind == "tree":
        branches = sparse.coo_array((rng.integers(1, 5, labels - 1), (label[1:], rng.integers(0, label[1:]))), (labels, labels))
        return csgraph.shortest_path(branches.tocsr(), directed=False).astype(int)
    return rng.integers(0, rng.choice([4, 40, 32768]), (labels, labels)) if kind == "asymmetric" else None


def random_scene(rng, shape, labels, table, values):
    """With `values` = "limits", half of all numbers sit at an end of what the contract allows."""
    penalty = random_penalty(rng, labels, table)
    dearest = 1 if penalty is None else max(1, int(penalty.max()))
    low, high, strongest = {
        "ties": (0, 2, 2),
        "ordinary": (-100, 100, max(1, 200 // dearest)),
        "limits": (-32768, 32767, min(32767, 2**20 // dearest)),
    }[values]

    def draw(low, high, shape):
        even = rng.integers(low, high + 1, shape)
        return np.where(rng.random(shape) < 0.5, rng.choice([low, high], shape), even) if values == "limits" else even

    height, width = shape
    edges = (draw(0, strongest, size) for size in ((height, width - 1), (height - 1, width)))
    return Scene(draw(low, high, (*shape, labels)), *edges, penalty)


def edges_of(grid):
    """Each edge's first pixel, second pixel and strength."""
    pixel = np.arange(grid.scores[..., 0].size).reshape(grid.scores.shape[:2])
    pairs = ((pixel[:, :-1], pixel[:-1]), (pixel[:, 1:], pixel[1:]), (grid.right, grid.down))
    return [np.concatenate([across.ravel(), along.ravel()]) for across, along in pairs]


def brute_force(grid):
    """The best score, by trying every labeling."""
    scores = np.asarray(grid.scores, np.int64).reshape(-1, grid.labels)
    every = np.indices([grid.labels] * len(scores), np.uint8).reshape(len(scores), -1)
    total = sum(row[labels] for row, labels in zip(scores, every))
    for first, second, strength in zip(*edges_of(grid)):
        total -= strength * grid.penalty[every[first], every[second]]
    return int(total.max())


def relaxation(grid):
    """The optimum of the LP over the local polytope. No multipliers can prove a lower bound than this."""
    labels, scores = grid.labels, np.asarray(grid.scores, float).ravel()
    pixels, (first, second, strength) = scores.size // labels, edges_of(grid)
    ones, same, each_edge = np.ones((1, labels)), sparse.eye_array(labels), sparse.eye_array(len(strength))
    rows = [[sparse.kron(sparse.eye_array(pixels), ones), None]]
    for end, marginal in ((first, sparse.kron(same, ones)), (second, sparse.kron(ones, same))):
        rows.append([-sparse.kron(sparse.eye_array(pixels, format="csr")[end], same), sparse.kron(each_edge, marginal)])
    matrix, costs = sparse.block_array(rows), np.concatenate([-scores, np.outer(strength, grid.penalty).ravel()])
    result = optimize.linprog(costs, A_eq=matrix, b_eq=np.arange(matrix.shape[0]) < pixels, method="highs")
    assert result.success, result.message
    return -result.fun


def minimum_cut(grid):
    """An optimal labeling of a Potts model with two labels."""
    lead = (grid.scores[..., 1].astype(np.int64) - grid.scores[..., 0]).ravel()
    (first, second, strength), pixel = edges_of(grid), np.arange(lead.size)
    source, sink = lead.size, lead.size + 1
    tails = np.concatenate([first, second, np.full_like(pixel, source), pixel])
    heads = np.concatenate([second, first, pixel, np.full_like(pixel, sink)])
    capacities = np.concatenate([strength, strength, lead.clip(0), (-lead).clip(0)]).astype(np.int32)
    graph = sparse.csr_array((capacities, (tails.astype(np.int32), heads.astype(np.int32))), (sink + 1, sink + 1))
    residual = graph - csgraph.maximum_flow(graph, source, sink).flow
    reached = csgraph.breadth_first_order(residual > 0, source, return_predecessors=False)
    return np.isin(pixel, reached).astype(np.uint8).reshape(grid.scores.shape[:2])
