"""Further vertices on edges, which are the same for all shapes that share a border.

Paths are given as their `points` and the index of each point's path, its `owner`.
"""

from __future__ import annotations

import numpy as np

from ._chunks import Array
from ._ground import library

EDGES_AT_ONCE = 1 << 16


def edges_of(points: Array, owners: Array) -> tuple[Array, Array]:
    """The index of each edge's first point, and its length."""
    edges = np.flatnonzero(owners[1:] == owners[:-1])
    return edges, np.hypot(*(points[edges + 1] - points[edges]).T)


def noded(points: Array, owners: Array, tolerance: float, shortest: float) -> tuple[Array, Array]:
    """Gives each edge that is longer than `shortest` those vertices of all paths that lie on it, within a tolerance."""
    shapely, (edges, lengths) = library("shapely"), edges_of(points, owners)
    edges = edges[lengths > shortest]
    if not len(edges):
        return points, owners
    vertices = np.unique(np.ascontiguousarray(points).view(complex)).view(float).reshape(-1, 2)
    tree, found = shapely.STRtree(shapely.points(vertices)), []
    for some in np.split(edges, range(EDGES_AT_ONCE, len(edges), EDGES_AT_ONCE)):
        lines = shapely.linestrings(np.stack([points[some], points[some + 1]], axis=1))
        on_line, near = tree.query(lines, "dwithin", tolerance)
        edge, vertex = some[on_line], vertices[near]
        first, last = points[edge], points[edge + 1]
        after, before = (((vertex - end) * (last - first)).sum(axis=1) for end in (first, last))
        is_between = (after > 0) & (before < 0)
        found.append((edge[is_between], after[is_between], vertex[is_between]))
    edge, after, vertex = (np.concatenate(column) for column in zip(*found, strict=True))
    order = np.lexsort((after, edge))
    return inserted(points, owners, edge[order], vertex[order])


def evenly_split(points: Array, owners: Array, pitch: float, parts_max: int) -> tuple[Array, Array]:
    """Cuts each edge into equal parts that are no longer than the pitch, but into no more than so many."""
    edges, lengths = edges_of(points, owners)
    cuts = np.clip(np.ceil(lengths / pitch), 1, parts_max).astype(int) - 1
    edge, parts = np.repeat(edges, cuts), np.repeat(cuts + 1, cuts)
    steps = np.arange(len(edge)) - np.repeat(np.cumsum(cuts) - cuts, cuts) + 1
    first, last = points[edge], points[edge + 1]
    # Neighbours run along their border in opposite directions, and must round alike.
    is_reversed = np.where(first[:, 0] == last[:, 0], first[:, 1] > last[:, 1], first[:, 0] > last[:, 0])
    start, end = np.where(is_reversed[:, None], (last, first), (first, last))
    shares = np.where(is_reversed, parts - steps, steps) / parts
    return inserted(points, owners, edge, start + (end - start) * shares[:, None])


def inserted(points: Array, owners: Array, edges: Array, vertices: Array) -> tuple[Array, Array]:
    """Puts each vertex into its edge, in the order given."""
    return np.insert(points, edges + 1, vertices, axis=0), np.insert(owners, edges + 1, owners[edges])
