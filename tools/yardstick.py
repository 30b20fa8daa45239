#!/usr/bin/env python3
"""The yardstick for hard scenes: what plain, unsplit TRW-S (trws.c) reaches in 400 sweeps.

    yardstick.py MODEL_FOLDER [--sweeps N]

The engine's gap must be within 0.1%, or at most 1.25 times the yardstick's.
"""
import argparse
import ctypes
import functools
import json
import math
import os
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

import check

SWEEPS, TOLERANCE, SLACK = 400, 0.001, 1.25


class _Grid(ctypes.Structure):
    _fields_ = [("shape", ctypes.c_int64 * 3), ("arrays", ctypes.c_void_p * 7)]


@functools.cache
def _library():
    with tempfile.TemporaryDirectory() as scratch:
        built, source = Path(scratch, "trws.so"), Path(__file__).with_name("trws.c")
        flags = "-O3 -march=native -ffinite-math-only -fno-signed-zeros -shared -fPIC".split()
        subprocess.run([os.environ.get("CC", "cc"), *flags, "-o", built, source], check=True)
        library = ctypes.CDLL(str(built))
    library.trws_pass.restype, library.trws_round.restype = ctypes.c_double, ctypes.c_int64
    return library


def trws(grid, sweeps=SWEEPS, labels=None):
    """The least bound and the best score over `sweeps` sweeps, each a pass forward and back, and their gap.

    `labels`, an array of bytes, receives the last sweep's labeling.
    """
    library, started = _library(), time.perf_counter()
    model = [np.ascontiguousarray(a, np.int16) for a in (grid.scores, grid.right, grid.down)]
    tables = [None if grid.potts else np.ascontiguousarray(t, np.float32) for t in (grid.penalty, grid.penalty.T)]
    messages = [np.zeros((edges.size, grid.labels), np.float32) for edges in (grid.right, grid.down)]
    pointers = tuple(None if a is None else a.ctypes.data for a in model + tables + messages)
    handle = ctypes.pointer(_Grid(grid.scores.shape, pointers))
    labels = np.zeros(grid.scores.shape[:2], np.uint8) if labels is None else labels
    bound, score = math.inf, -math.inf
    for _ in range(sweeps):
        library.trws_pass(handle, 1)
        bound = min(bound, library.trws_pass(handle, -1))
        score = max(score, library.trws_round(handle, ctypes.c_void_p(labels.ctypes.data)))
    bound = max(bound, score)  # rounding errors may leave it a hair below
    return {"bound": bound, "score": score, "gap": grid.gap(bound, score), "seconds": time.perf_counter() - started}


def allowed_gap(figures):
    return max(TOLERANCE, SLACK * figures["gap"])


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("model", type=Path)
    cli.add_argument("--sweeps", type=int, default=SWEEPS)
    a = cli.parse_args()
    print(json.dumps(trws(check.Grid(a.model), a.sweeps)))
