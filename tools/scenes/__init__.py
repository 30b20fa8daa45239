"""Seeded scenes that are hard for a tiled solver. `python3 -m scenes --help`, run in tools/, writes them as folders.

A name that ends in `-t64` is meant for `--tile 64`: small and quick, yet several tiles wide. The rest are for the defaults.
"""
import zlib
from functools import partial

import numpy as np

from . import blanks, potts, tables
from .scene import Scene, aerial, parcels, wrong_pixels

__all__ = ["CATALOGUE", "Scene", "make", "options", "promises_gap", "promises_labels", "wrong_pixels"]

MARGINS = {"wins": 0.2, "just-wins": 0.02, "just-loses": -0.02, "loses": -0.2}

STEPS = np.minimum(np.abs(np.arange(10) - np.arange(10)[:, None]), 3)

BLANKS = {
    "lake-{}-t64": partial(blanks.lake, size=320, at=37, side=250, core=150, labels=6, strength=40),
    "lake-aligned-{}-t64": partial(blanks.lake, size=384, at=64, side=256, core=128, labels=4, strength=30),
    "lake-noisy-{}-t64": partial(blanks.lake, size=320, at=41, side=240, core=160, labels=8, noise=2, guests=5),
    "lake-180-{}-t64": partial(blanks.lake, size=288, at=40, side=210, core=130, labels=180, strength=144),
    "lake-table-{}-t64": partial(blanks.lake, size=280, at=30, side=220, core=150, labels=10, strength=20, penalty=STEPS),
    "lake-dots-{}-t64": partial(blanks.lake, size=280, at=30, side=220, core=220, labels=6, strength=60, dot=8),
    "bay-{}-t64": partial(blanks.bay, shape=(130, 450), shore=70, core=120, labels=5, turns=2),
    "lake-{}": partial(blanks.lake, size=1024, at=117, side=800, core=400, labels=5, strength=100),
    "lake-noisy-{}": partial(blanks.lake, size=1024, at=128, side=768, core=600, labels=8, strength=100, noise=2, guests=5),
    "lake-180-{}": partial(blanks.lake, size=768, at=70, side=620, core=400, labels=180, strength=144),
    "lake-table-{}": partial(blanks.lake, size=800, at=60, side=660, core=400, labels=10, strength=40, penalty=STEPS),
    "lake-dots-{}": partial(blanks.lake, size=800, at=60, side=660, core=660, labels=6, strength=100, dot=8),
    "lake-weak-{}": partial(blanks.lake, size=800, at=60, side=660, core=500, labels=4, strength=12),
    "bay-{}": partial(blanks.bay, shape=(300, 1400), shore=200, core=300, labels=12, strength=100, turns=1),
}

# These come in two sizes too.
NARROWS = {
    "rooms": lambda rng, n, margin: blanks.rooms(rng, (n, 2 * n), 4, margin),
    "canal": partial(blanks.canal, labels=5),
    "twins": partial(blanks.twins, labels=7),
    "bay-180": lambda rng, n, margin: blanks.bay(rng, (n // 2, 2 * n), n // 4, n // 2, 180, margin, strength=144, turns=3),
    "bay-strong": lambda rng, n, margin: blanks.bay(rng, (n // 2, 2 * n), n // 4, n // 2, 3, margin, strength=450),
    "bay-table": lambda rng, n, margin: blanks.bay(rng, (n // 2, 2 * n), n // 4, n // 2, 10, margin, strength=20, penalty=STEPS),
}

# Each of these comes in two sizes.
SQUARES = {
    "ordinary": lambda rng, n: aerial(rng, (n, n)),
    "hot": lambda rng, n: aerial(rng, (n, n), noise=24),
    "hotter": lambda rng, n: aerial(rng, (n, n), noise=36),
    "hot-spot": lambda rng, n: potts.hot_spot(rng, n, n // 4, n // 2, spread=100),
    "hot-spot-faint": lambda rng, n: potts.hot_spot(rng, n, n // 4, n // 2, spread=30),
    "cloud": lambda rng, n: blanks.cloud(rng, n, n // 6, 2 * n // 3),
    "cloud-decoy": lambda rng, n: blanks.cloud(rng, n, n // 6, 2 * n // 3, bonus=2, noise=1),
    "pond": lambda rng, n: blanks.pond(rng, n, 6, bonus=400 / n),
    "rivals": partial(blanks.rivals, labels=7, strength=50),
    "beacon": lambda rng, n: blanks.beacon(rng, (n, 2 * n), 9, strength=40),
    "maze": lambda rng, n: blanks.maze(rng, n, 5, lane=n // 5),
    "strait": partial(blanks.strait, labels=6),
    "strait-180": partial(blanks.strait, labels=180),
    "strait-table": partial(blanks.strait, labels=10, penalty=STEPS),
    "sound": partial(blanks.sound, labels=4),
    "runner-up": partial(potts.runner_up, labels=180, spread=40, strength=144),
    "two-scales": partial(potts.two_scales, labels=6),
    "thin-lines": partial(potts.thin_lines, labels=12),
    "ties": lambda rng, n: potts.random_field(rng, (n, n), 5, (0, 1), (1, 1)),
    "ties-binary": lambda rng, n: potts.random_field(rng, (n, n), 2, (0, 2), (1, 1)),
    "ties-many": lambda rng, n: potts.random_field(rng, (n, n), 40, (0, 3), (0, 2)),
    "ties-parcels": lambda rng, n: parcels(rng, (n, n), 8, signal=1, noise=0.7, strength=(1, 2)),
    "strong": lambda rng, n: parcels(rng, (n, n), 10, signal=30, strength=(300, 500), pitch=80),
    "strong-random": lambda rng, n: potts.random_field(rng, (n, n), 4, (0, 100), (50, 50)),
    "scribbles": partial(potts.scribbles, labels=5, count=40),
    "uneven": partial(potts.uneven, labels=8),
    "logits": partial(potts.logits, labels=180, units=50, smoothing=2),
    "logits-fine": partial(potts.logits, labels=21, units=1000, smoothing=4, log_softmax=True),
    "logits-coarse": partial(potts.logits, labels=60, units=4, smoothing=1.5),
    "tree": tables.family_tree,
    "full-table": partial(tables.family_tree, noise=0.25),
    "truncated-linear": partial(tables.depth, labels=48, power=1, cap=5, strength=(8, 20)),
    "linear": partial(tables.depth, labels=24, power=1, cap=24, strength=(10, 10)),
    "truncated-square": partial(tables.depth, labels=24, power=2, cap=9, strength=(5, 10)),
    "hole-linear": partial(tables.hole, power=1, cap=4),
    "hole-square": partial(tables.hole, power=2, cap=16),
    "layers": partial(tables.layers, labels=6),
    "checkerboard": tables.checkerboard,
    "non-metric": partial(tables.non_metric, labels=12, diagonal=0),
    "non-metric-diagonal": partial(tables.non_metric, labels=9, diagonal=6),
    "loose": lambda rng, n: tables.random_table(rng, (n, n), 16, (-20, 20), (1, 6), (0, 20)),
    "frustrated": partial(tables.frustrated, labels=5, spread=30),
    "limits": partial(tables.limits, labels=7, table=False),
    "limits-table": partial(tables.limits, labels=7, table=True),
}

CATALOGUE = {
    **{name.format(outcome): partial(build, margin=margin) for name, build in BLANKS.items() for outcome, margin in MARGINS.items()},
    **{
        f"{name}-{outcome}{ending}": lambda rng, build=build, n=n, outcome=outcome: build(rng, n, margin=MARGINS[outcome])
        for name, build in NARROWS.items()
        for outcome in MARGINS
        for ending, n in (("-t64", 200), ("", 540))
    },
    **{f"{name}-t64": lambda rng, build=build: build(rng, 200) for name, build in SQUARES.items()},
    **{name: lambda rng, build=build: build(rng, 540) for name, build in SQUARES.items()},
    "row": partial(parcels, shape=(1, 5003), labels=7, signal=20, strength=(200, 400), pitch=12),
    "blank-row": partial(blanks.beacon, shape=(1, 5003), labels=5, strength=40),
    "column": partial(tables.random_table, shape=(3001, 1), labels=6, scores=(-9, 9), strength=(0, 9), penalty=(0, 9)),
    "primes": partial(parcels, shape=(257, 521), labels=13),
    "most-labels": partial(parcels, shape=(131, 263), labels=256),
}


def make(name, seed):
    return CATALOGUE[name](np.random.default_rng([seed, zlib.crc32(name.encode())]))


def options(name):
    """The options of `seamline label` that the scene is meant for."""
    return ("--tile", 64) if name.endswith("-t64") else ()


def promises_labels(name):
    """Whether default settings must find the optimum's labels: not for margins of 2%, nor through a long, narrow channel."""
    return "-just-" not in name and not name.startswith(("strait", "sound", "canal"))


def promises_gap(name):
    """Whether they must also match plain TRW-S. The proof that a bay's decoy wins needs every edge of its channel."""
    return promises_labels(name) and not (name.startswith("bay") and "-wins" in name)
