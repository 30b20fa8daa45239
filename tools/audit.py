#!/usr/bin/env python3
"""Checks samples of a finished job that is too large for check.py, sharing no code with the engine.

    audit.py JOB --cluster DIR_OR_URL [--tiles 20] [--windows 20] [--seed S] [--at ROW,COLUMN ...]

Tiles: `seamline audit` gives a tile's multipliers and the sums that were committed for it, and `seamline fetch` its
labels. From those and the model, its part of the score and of the bound are worked out again. A tile answers for its
pixels and for the edges to the right of them and below, so the parts of all tiles add up to the job's figures.
Multipliers move score between tiles, so one tile's part of the bound may well be below its part of the score.

The model is a mosaic, a folder of arrays, or byte probabilities in a Zarr array with a guide in another, as survey.py and
watershed.py write them. For those, repeat the job's `--smoothing`, `--guide` and `--legend`. Most tiles of such a map may
have no data, so the sample is drawn from those that have some.

Windows, for a mosaic: labels around the corners of tiles, half of them where shards meet, are held against the truth.
A seam must have no more wrong pixels beside it than any other line, and no more borders that are not in the truth.
Twenty windows find only gross seams: for the small effect of leaving tiles unconnected, see tests/test_splitting.py.

The program is SEAMLINE_BIN, or this checkout's release build. Exits 1 on the first broken promise.
"""
import argparse
import itertools
import json
import math
import os
import random
import tempfile
import urllib.request
from pathlib import Path

import numpy as np

import check
import jobs
import mosaic
from check import require

# A seam may be this many standard deviations worse than the other lines. Errors come in blotches, so tails are long.
DEVIATIONS_MAX = 5
# Smaller tiles have too few other lines.
EDGE_MIN = 16


class Mosaic:
    options, fraction_bits = (), 0

    def __init__(self, name):
        size, *options = name.removeprefix("mosaic:").split(",")
        options = {key: int(value) for key, value in (option.split("=") for option in options)}
        self.shape, self.seed, self.noise = tuple(map(int, size.split("x"))), options.get("seed", 1), options.get("noise")
        self.origin = np.array([options.get("top", 0), options.get("left", 0), 0, 0])

    def grid(self, window, scratch):
        mosaic.write(scratch, self.seed, *(self.origin + window), self.noise)
        return check.Grid(scratch)

    def truth(self, window):
        return mosaic.truth(self.seed, *np.mgrid[slices(self.origin + window)])


class Folder:
    options, fraction_bits = (), 0

    def __init__(self, name):
        self.folder, self.shape = Path(name), np.load(Path(name, "scores.npy"), mmap_mode="r").shape[:2]

    def grid(self, window, scratch):
        top, left, height, width = window
        for name, size in {"scores": (height, width), "right": (height, width - 1), "down": (height - 1, width)}.items():
            np.save(scratch / f"{name}.npy", np.load(self.folder / f"{name}.npy", mmap_mode="r")[slices((top, left, *size))])
        if (self.folder / "penalty.npy").exists():
            np.save(scratch / "penalty.npy", np.load(self.folder / "penalty.npy"))
        return check.Grid(scratch)


class Tree(check.Grid):
    """A grid whose penalty is the number of levels at which two classes lie in different groups, the classes being the first."""

    def __init__(self, folder, paths):
        super().__init__(folder)
        depth = max(map(len, paths))
        levels = [range(len(paths))] + [[(*path, i)[: depth - up] for i, path in enumerate(paths)] for up in range(depth)]
        self.levels = [[np.flatnonzero([key == other for other in keys]) for key in dict.fromkeys(keys)] for keys in levels]
        self.penalty = sum(np.array([[a != b for a in keys] for b in keys], np.int64) for keys in levels)

    def _least_edge_cost(self, first, second, strength):
        """Two classes of one group pay no more than its level."""
        costs = [(first + second).min(1), first.min(1) + second.min(1) + strength * len(self.levels)]
        for level, groups in enumerate(self.levels[1:], 1):
            costs += [first[:, group].min(1) + second[:, group].min(1) + strength * level for group in groups]
        return np.minimum.reduce(costs)


def readable(name):
    """A bucket must be one that anybody may read at AWS_ENDPOINT_URL, as store.py's is. That takes fsspec and aiohttp."""
    return name.replace("s3:/", os.environ["AWS_ENDPOINT_URL"], 1) if str(name).startswith("s3://") else name


def content_of(name):
    return urllib.request.urlopen(readable(name)).read() if "://" in str(name) else Path(name).read_bytes()


class Probabilities:
    """Byte probabilities and their guide, made into a model by the formulas in docs/rasters.md.

    Its scores are kept as finely as the job's edges, so the job's figures are held against the model as it was given.
    """

    # Four of the job's strongest edges cost fewer than so many steps, and each pixel's best score is so many.
    REACH, TOP = 57343, 32766
    # A step has 2^this units.
    SCORE_SHIFT = 10
    # A hole has class 0 in the model, and this label in the map.
    HOLE = 255

    def __init__(self, name, smoothing, guide, legend=None):
        import zarr

        require(guide and smoothing and 2 <= 8 * smoothing <= 1024, "give the job's --guide, and its --smoothing, from 1/4 to 128")
        self.fraction_bits = int(np.log2(self.REACH / (4 * smoothing))) + self.SCORE_SHIFT
        self.probabilities, self.guide = zarr.open_array(readable(name), mode="r"), zarr.open_array(readable(guide), mode="r")
        self.options = "--scores", "probabilities", "--smoothing", smoothing, "--guide", guide, *(("--legend", legend) if legend else ())
        classes = json.loads(content_of(legend))["classes"] if legend else [{}] * self.probabilities.shape[0]
        self.paths = [tuple(filter(None, entry.get("group", "").split("/"))) for entry in classes]
        levels = 1 + max(map(len, self.paths))
        self.shape, self.strength = self.probabilities.shape[1:], int(smoothing * 2**self.fraction_bits / levels)
        # As xarray reads it, the fill value of an array of version 2 with named dimensions is its nodata value.
        self.nodata = self.guide.attrs.get("nodata", self.guide.fill_value if "_ARRAY_DIMENSIONS" in self.guide.attrs else None)
        # The guide's contrast is measured in the middle of each of 8 x 8 cells.
        rows, columns = (self.middles(length) for length in self.shape)
        squares = np.concatenate([square.compressed() for y in rows for x in columns for square in self.squared_differences((y, x))])
        self.sharpness = squares.size / (4 * squares.sum())

    @staticmethod
    def middles(length):
        cell = max(-(-length // 8), 64)
        starts = [start + max(min(cell, length - start) - 64, 0) // 2 for start in range(0, length, cell)]
        return [slice(start, start + 64) for start in starts]

    def squared_differences(self, part):
        """Across and down. They are masked where the guide has no data."""
        image = self.guide[(slice(None), *part)].astype(np.float64)
        image = np.ma.array(image, mask=np.broadcast_to((image == self.nodata).all(0), image.shape))
        return [(np.ma.diff(image, axis=axis) ** 2).sum(0) for axis in (2, 1)]

    def has_data(self, window):
        return self.probabilities[(slice(None), *slices(window))].any()

    def grid(self, window, scratch):
        units, top = 2**self.fraction_bits, self.TOP << self.SCORE_SHIFT
        values = self.probabilities[(slice(None), *slices(window))].transpose(1, 2, 0)
        holes, scores = ~values.any(2), units * np.log(np.maximum(values.astype(float), 0.25))
        scores[holes] = -top * (np.arange(values.shape[2]) > 0)
        np.save(scratch / "scores.npy", top - np.int64(scores.max(2, keepdims=True) - scores))
        is_cut = holes[:, :-1] | holes[:, 1:], holes[:-1] | holes[1:]
        for name, squares, cut in zip(("right", "down"), self.squared_differences(slices(window)), is_cut):
            np.save(scratch / f"{name}.npy", np.int32(self.strength / (1 + squares.filled(0) * self.sharpness) ** 2) * ~cut)
        grid = Tree(scratch, self.paths)
        # A pixel may lose two units or a part of its cost, and each of its two edges a unit for each level.
        grid.allowance, grid.lost_part = 2 + 2 * len(grid.levels), 2.0**-12
        # The job's logarithms are those of a float32.
        grid.error, grid.offsets, grid.holes = units * 2.0**-20, scores.max(2) - top, holes
        return grid


def slices(window):
    top, left, height, width = window
    return np.s_[top : top + height, left : left + width]


class Job:
    """A finished job, as its cluster shows it to any client. A window is (top, left, height, width)."""

    def __init__(self, name, cluster, scratch, smoothing=None, guide=None, legend=None):
        self.name, self.cluster, self.scratch = name, cluster, Path(scratch)
        self.status = self.ask("status")
        require(self.status["state"] == "done", f"the job is {self.status['state']}, not done")
        model = self.status["model"]
        if model.endswith(".zarr"):
            self.model = Probabilities(model, smoothing, guide, legend)
            reported = self.status["done"]["guide_mean_square"]
            require(math.isclose(4 * reported * self.model.sharpness, 1, rel_tol=1e-6), f"the guide's sample does not give {reported}")
        else:
            self.model = Mosaic(model) if model.startswith("mosaic:") else Folder(model)
        self.edge = self.status["done"]["tile"]
        self.rows, self.columns = (-(-length // self.edge) for length in self.model.shape)

    def ask(self, command, *options):
        process = jobs.run(command, self.name, "--cluster", self.cluster, "--json", *options)
        require(process.returncode == 0, f"seamline {command}: {process.stderr.strip()}")
        return json.loads(process.stdout.splitlines()[-1])

    def labels(self, window):
        self.ask("fetch", "-o", self.scratch / "labels.npy", "--window", "{},{},{}x{}".format(*window))
        return np.load(self.scratch / "labels.npy").astype(np.int64)

    def evidence(self, row, column):
        """What was committed for a tile, and the model, labels and multipliers of it and a pixel more all round."""
        at = f"{row * self.edge},{column * self.edge}"
        claim = self.ask("audit", "--at", at, "-o", self.scratch / "tile.npz", *self.model.options)
        window = tuple(claim["window"][key] for key in ("top", "left", "height", "width"))
        with np.load(self.scratch / "tile.npz") as file:
            multipliers = dict(file)
        # From here on, a unit is one of the model's steps.
        claim["shift"] = multipliers["shift"] = claim["shift"] - self.model.fraction_bits
        grid, labels = self.model.grid(window, self.scratch), self.labels(window)
        if hasattr(grid, "holes"):
            require(((labels == self.model.HOLE) == grid.holes).all(), f"the holes of the tile at {at} are not those of its input")
            labels[grid.holes] = 0
        return claim, grid, labels, multipliers

    def sample(self, count, rng):
        """The numbers of so many tiles, row by row. Unless that is all of them, tiles without data are passed over."""
        tiles = self.rows * self.columns
        if count >= tiles or not hasattr(self.model, "has_data"):
            return rng.sample(range(tiles), min(count, tiles))
        drawn = rng.sample(range(tiles), min(100 * count, tiles))
        windows = ((tile, (tile // self.columns * self.edge, tile % self.columns * self.edge, self.edge, self.edge)) for tile in drawn)
        return list(itertools.islice((tile for tile, window in windows if self.model.has_data(window)), count))

    def shard(self, row, column):
        """Tiles are numbered by halving the longer side again and again, and shards are even ranges of the numbers."""
        number, place, size = 0, [row, column], [self.rows, self.columns]
        while size != [1, 1]:
            axis = int(size[0] < size[1])
            half = size[axis] // 2
            if place[axis] < half:
                size[axis] = half
            else:
                number, place[axis], size[axis] = number + half * size[1 - axis], place[axis] - half, size[axis] - half
        return ((number + 1) * self.status["shards"] - 1) // self.status["tiles"]


def recompute(tile, grid, labels, multipliers):
    """The ceiling, score and bound of the pixels `tile` of a grid, in the multipliers' units. A row at a time."""
    (rows, columns), shift, right, down = tile, int(multipliers["shift"]), multipliers["right"], multipliers["down"]
    ceiling = score = bound = 0
    for y in range(rows.start, rows.stop):
        pixels = grid.scores[y].astype(np.int64) << shift
        ceiling += pixels[columns].max(1).sum()
        score += pixels[np.arange(len(pixels)), labels[y]][columns].sum()
        pixels[:-1] += right[y, :, 0]
        pixels[1:] += right[y, :, 1]
        edges = [(right[y], grid.right[y], labels[y, :-1], labels[y, 1:])]
        if y > 0:
            pixels += down[y - 1, :, 1]
        if y < len(down):
            pixels += down[y, :, 0]
            edges.append((down[y], grid.down[y], labels[y], labels[y + 1]))
        bound += pixels[columns].max(1).sum()
        for ends, strength, first, second in ([array[columns] for array in edge] for edge in edges):
            ends, strength = ends.astype(np.int64), strength << shift
            ceiling -= strength.sum() * grid.penalty.min()
            score -= (strength * grid.penalty[first, second]).sum()
            bound -= grid._least_edge_cost(ends[:, 0], ends[:, 1], strength).sum()
    return int(ceiling), int(score), int(bound)


def check_tile(claim, grid, labels, multipliers):
    """Returns the committed score and bound, the bound that the multipliers prove, and what the report adds to all."""
    tile, window = claim["tile"], claim["window"]
    inside = slices((tile["top"] - window["top"], tile["left"] - window["left"], tile["height"], tile["width"]))
    ceiling, score, proved = recompute(inside, grid, labels, multipliers)
    where = f"the tile at {tile['top']},{tile['left']}"
    require(ceiling == claim["ceiling"], f"{where} committed the ceiling {claim['ceiling']}, recomputed {ceiling}")
    pixels = tile["height"] * tile["width"] << claim["shift"]
    allowance, error = (pixels * getattr(grid, name, 0) for name in ("allowance", "error"))
    allowance += (ceiling - score) * getattr(grid, "lost_part", 0)
    require(-error <= score - claim["score"] <= allowance + error, f"{where} committed the score {claim['score']}, recomputed {score}")
    require(proved <= claim["bound"] + error, f"{where} committed the bound {claim['bound']}, but its multipliers prove only {proved}")
    offset = grid.offsets[inside].sum() if hasattr(grid, "offsets") else 0
    return claim["score"], claim["bound"], proved, offset


def check_tiles(job, count, rng, pixels=()):
    """Checks so many random tiles, and those under the given pixels."""
    sums, done, tiles = [], job.status["done"], job.rows * job.columns
    chosen = {row // job.edge * job.columns + column // job.edge for row, column in pixels}
    for tile in sorted(chosen.union(job.sample(count, rng))):
        evidence = job.evidence(*divmod(tile, job.columns))
        sums.append(check_tile(*evidence))
    shift, (score, bound, proved, offset) = evidence[0]["shift"], map(sum, zip(*sums))
    # Committed parts differ from proved ones only by what the code of the borders rounds away.
    print(f"{len(sums)} of {tiles} tiles hold: score {score >> shift} as committed, bound {bound >> shift} committed and {proved >> shift} proved")
    done = done | {key: round(done[key] * 2**job.model.fraction_bits - offset) for key in ("score", "bound")}
    error = math.prod(job.model.shape) * getattr(evidence[1], "error", 0)
    if len(sums) == tiles:
        require(abs((score >> shift) - done["score"]) <= error, f"the tiles' scores add up to {score >> shift}, not to {done['score']}")
    if done["bound_round"] != done["best_round"]:
        print(f"  these are the bounds of round {done['best_round']}; the one reported is round {done['bound_round']}'s")
    elif len(sums) == tiles:
        require(abs((bound >> shift) - done["bound"]) <= error, f"the tiles' bounds add up to {bound >> shift}, not to {done['bound']}")


def check_seams(job, count, rng):
    half = job.edge // 2
    rows, columns = (max(length - half, 0) // job.edge for length in job.model.shape)
    kinds = {"inside a shard": [], "between shards": []}
    for corner in rng.sample(range(rows * columns), min(100 * count, rows * columns)):
        row, column = divmod(corner, columns)
        is_shared = len({job.shard(row + y, column + x) for y in (0, 1) for x in (0, 1)}) > 1
        window = (row + 1) * job.edge - half, (column + 1) * job.edge - half, 2 * half, 2 * half
        # The noise jumps between districts, which doubles the false borders there even where there is no seam.
        if all(((job.model.origin + window)[:2] + half) % mosaic.DISTRICT):
            kinds["between shards" if is_shared else "inside a shard"].append(window)
    showing = []
    for kind, windows in kinds.items():
        windows = windows[: -(-count // 2)]
        print(f"{len(windows)} windows {kind}")
        if windows:
            for name, rates in rates_by_line(job, windows).items():
                seam, others = rates[half - 1], np.delete(rates, [half - 2, half - 1, half])
                print(f"  {name} {seam:.2%} at the seams, {others.mean():.2%} +- {others.std():.2%} at other lines")
                showing += [f"{name} {kind}"] * bool(seam > others.mean() + DEVIATIONS_MAX * others.std())
    require(not showing, f"the seams show in {', '.join(showing)}")


def rates_by_line(job, windows):
    """For each line between two columns of pixels. Rows count as the columns of the mirrored windows."""
    pairs = [(job.labels(window), job.model.truth(window)) for window in windows]
    labels, truth = (np.concatenate([squares, np.transpose(squares, (0, 2, 1))]) for squares in zip(*pairs))
    wrong, false_borders = (labels != truth).mean((0, 1)), ((np.diff(labels) != 0) & (np.diff(truth) == 0)).mean((0, 1))
    return {"wrong pixels": (wrong[:-1] + wrong[1:]) / 2, "false borders": false_borders}


def audit(name, cluster, tiles, windows, seed, pixels=(), smoothing=None, guide=None, legend=None):
    with tempfile.TemporaryDirectory(prefix="seamline-") as scratch:
        job, rng = Job(name, cluster, scratch, smoothing, guide, legend), random.Random(seed)
        print(f"job {name}: {job.status['model']}, digest {job.status['done']['digest']}; sampling with --seed {seed}")
        if tiles or pixels:
            check_tiles(job, tiles, rng, pixels)
        if windows and isinstance(job.model, Mosaic) and job.edge >= EDGE_MIN:
            check_seams(job, windows, rng)


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("job")
    cli.add_argument("--cluster", required=True, help="the folder of `seamline cluster up`, or http://HOST:PORT")
    cli.add_argument("--tiles", type=int, default=20)
    cli.add_argument("--windows", type=int, default=20)
    cli.add_argument("--seed", type=int, default=random.SystemRandom().randrange(10**6), help="of the sample; a fresh one by default")
    cli.add_argument("--at", action="append", default=[], metavar="ROW,COLUMN", help="a pixel whose tile is checked too")
    cli.add_argument("--smoothing", type=float)
    cli.add_argument("--guide")
    cli.add_argument("--legend")
    a = cli.parse_args()
    try:
        audit(a.job, a.cluster, a.tiles, a.windows, a.seed, [map(int, at.split(",")) for at in a.at], a.smoothing, a.guide, a.legend)
    except check.Broken as broken:
        raise SystemExit(f"broken: {broken}")
