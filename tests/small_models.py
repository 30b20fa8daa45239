"""Small models, and the truth about them in floating point, by enumeration or along a chain. Shares no code with the engine."""
import json
import tempfile
from pathlib import Path

import numpy as np
import rasterio

import jobs


class Graph:
    """A region graph. A region is (kind, scope, value): a dense table, a Potts cost, or a robust (cost, cap)."""

    def __init__(self, scores, regions=()):
        self.scores, self.regions = [np.asarray(row, float) for row in scores], list(regions)
        self.sizes = [len(row) for row in self.scores]

    def write(self, folder, chunk_of=None, extra=None):
        folder = Path(folder)
        folder.mkdir(parents=True, exist_ok=True)
        chunk_of = np.zeros(len(self.sizes), int) if chunk_of is None else np.asarray(chunk_of)
        for chunk in range(chunk_of.max() + 1):
            own = np.flatnonzero(chunk_of == chunk)
            scores = np.zeros((len(own), max(self.sizes[v] for v in own)))
            for row, v in zip(scores, own):
                row[: self.sizes[v]] = self.scores[v]
            arrays = {"variables": own, "labels": [self.sizes[v] for v in own], "scores": scores}
            mine = [(i, *region) for i, region in enumerate(self.regions) if chunk_of[region[1][0]] == chunk]
            potts = [(scope, value) for i, kind, scope, value in mine if kind == "potts" and not (extra and i in extra)]
            if potts:
                arrays["potts_scopes"], arrays["potts_cost"] = zip(*potts)
            for i, kind, scope, value in mine:
                name, more = f"r{i:06}", (extra or {}).get(i)
                if kind == "dense":
                    arrays |= {f"{name}_scopes": [scope], f"{name}_tables": [value]}
                elif kind == "robust":
                    arrays |= {f"{name}_scopes": [scope], f"{name}_cost": [value[0]], f"{name}_cap": [value[1]]}
                elif more is not None:
                    arrays |= {f"{name}_scopes": [scope], f"{name}_cost": [value]}
                arrays |= {f"{name}_{key}": [array] for key, array in (more or {}).items()}
            np.savez(folder / f"chunk-{chunk}.npz", **arrays)
        (folder / "graph.json").write_text(json.dumps({"version": 1, "chunks": int(chunk_of.max()) + 1}))
        return folder

    def score(self, labels):
        """Of one labeling, or of many: the first axis is the variable."""
        labels = np.asarray(labels, np.int64)
        total = sum(row[x] for row, x in zip(self.scores, labels))
        for kind, scope, value in self.regions:
            own = labels[list(scope)]
            if kind == "dense":
                total = total + np.asarray(value, float)[tuple(own)]
            elif kind == "potts":
                total = total - value * (own[0] != own[1])
            else:
                commonest = np.max([(own == one).sum(0) for one in own], 0)
                total = total - np.minimum(value[1], value[0] * (len(scope) - commonest))
        return total

    def truth(self, temperature=1.0):
        """The best score, log Z, and the marginals padded with 0."""
        every = np.indices(self.sizes).reshape(len(self.sizes), -1)
        scores = self.score(every)
        best = scores.max()
        if best == -np.inf:
            return best, best, None
        weights = np.exp((scores - best) / temperature)
        marginals = np.array([np.bincount(x, weights, max(self.sizes)) for x in every]) / weights.sum()
        return best, best / temperature + np.log(weights.sum()), marginals


def write_grid(folder, scores, right, down, penalty=None):
    folder = Path(folder)
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "penalty.npy").unlink(missing_ok=True)
    for name, array in {"scores": scores, "right": right, "down": down, "penalty": penalty}.items():
        if array is not None:
            np.save(folder / f"{name}.npy", array)
    return folder


def write_tif(path, values):
    """One row of pixels, given as (pixels, bands)."""
    size = {"count": values.shape[1], "height": 1, "width": len(values)}
    with rasterio.open(path, "w", driver="GTiff", dtype=values.dtype, transform=rasterio.Affine(1, 0, 5, 0, -1, 5), **size) as file:
        file.write(values.T[:, None])
    return path


def weights_by_hand(matrix, strength, penalty=None):
    """Weights that score three bands by `matrix`, and give every edge one strength."""
    with tempfile.TemporaryDirectory() as folder:
        rng, scene = np.random.default_rng(0), Path(folder, "one")
        scene.mkdir()
        np.save(scene / "features.npy", rng.normal(size=(20, 20, 3)).astype("float32"))
        np.save(scene / "annotations.npy", rng.integers(0, 3, (20, 20), "uint8"))
        weights = json.loads(jobs.learn(folder, "--labels", 3, "--windows", 0, "--max-rounds", 1).labels.tobytes())
    weights["recipe"] |= {"bands": [{"least": -9, "most": 9, "mean": 0, "deviation": 1}] * 3, "components": np.eye(3).tolist()}
    weights |= {"labels": len(matrix), "legend": None, "classes": [{"bias": 0, "weights": row} for row in matrix.tolist()]}
    return weights | {"strengths": [strength] + [0] * 15, "penalty": None if penalty is None else penalty.tolist()}


def grid_score(scores, right, down, labels, penalty=None):
    """In doubles, of the model as given."""
    x = labels.astype(np.int64)
    penalty = 1 - np.eye(scores.shape[2]) if penalty is None else np.asarray(penalty, float)
    unary = np.take_along_axis(scores.astype(float), x[..., None], 2).sum()
    return unary - (right * penalty[x[:, :-1], x[:, 1:]]).sum() - (down * penalty[x[:-1], x[1:]]).sum()


def grid_as_graph(scores, right, down, penalty=None):
    height, width, labels = scores.shape
    penalty = 1 - np.eye(labels) if penalty is None else np.asarray(penalty, float)
    regions = [("dense", (y * width + x, y * width + x + 1), -float(right[y, x]) * penalty) for y in range(height) for x in range(width - 1)]
    regions += [("dense", (y * width + x, (y + 1) * width + x), -float(down[y, x]) * penalty) for y in range(height - 1) for x in range(width)]
    return Graph(scores.reshape(-1, labels), regions)


def chain_truth(scores, strengths, penalty=None, temperature=1.0):
    """The best score, log Z and the marginals of one row of pixels."""
    scores, labels = np.asarray(scores, np.longdouble), scores.shape[1]
    penalty = 1 - np.eye(labels) if penalty is None else np.asarray(penalty, float)
    best = scores[0]
    for row, strength in zip(scores[1:], strengths):
        best = row + (best[:, None] - float(strength) * penalty).max(0)
    tops = scores.max(1, keepdims=True)
    nats, forward, backward, log_z = (scores - tops) / temperature, np.zeros_like(scores), np.zeros_like(scores), tops.sum() / temperature

    def log_sum(terms, axis):
        top = terms.max(axis, keepdims=True)
        return (top + np.log(np.exp(terms - top).sum(axis, keepdims=True))).squeeze(axis)

    for i, strength in enumerate(strengths):
        forward[i + 1] = log_sum((forward[i] + nats[i])[:, None] - np.longdouble(strength) * penalty / temperature, 0)
        log_z += forward[i + 1].max()
        forward[i + 1] -= forward[i + 1].max()
    for i, strength in reversed(list(enumerate(strengths))):
        backward[i] = log_sum((backward[i + 1] + nats[i + 1])[None] - np.longdouble(strength) * penalty / temperature, 1)
        backward[i] -= backward[i].max()
    beliefs = forward + backward + nats
    return float(best.max()), float(log_z + log_sum(forward[-1] + nats[-1], 0)), np.exp(beliefs - log_sum(beliefs, 1)[:, None]).astype(float)


def write_chunk(folder, **arrays):
    """A graph of one chunk."""
    folder = Path(folder)
    folder.mkdir(parents=True, exist_ok=True)
    np.savez(folder / "chunk-0.npz", **arrays)
    (folder / "graph.json").write_text(json.dumps({"version": 1, "chunks": 1}))
    return folder


def chain_scopes(variables):
    return np.c_[np.arange(variables - 1), np.arange(1, variables)]
