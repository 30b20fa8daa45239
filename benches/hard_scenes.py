#!/usr/bin/env python3
"""Every hard scene, with fresh seeds, against plain TRW-S after 400 sweeps.

A scene passes if its gap is within 0.1% or 1.25 times TRW-S's, and its blank, if it has one, has the optimal labels.
Narrow scenes, with margins of 2% or channels, are shown but need only a true bound.
TRW-S takes minutes on the large scenes, so it runs only where the gap is above 0.1%.
"""
import fnmatch
import json
import math
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import bench  # puts tools/ on the path
import check
import scenes
import yardstick


def remembered_trws(folder):
    kept = folder / "trws.json"
    if not kept.exists():
        kept.write_text(json.dumps(yardstick.trws(check.Grid(folder))))
    return json.loads(kept.read_text())


def run(a, case):
    """One row of the table, and whether it passed."""
    name, seed = case
    with bench.scratch() as scratch:
        folder = Path(a.keep or scratch, f"{name}.{seed}")
        if not folder.exists():
            scenes.make(name, seed).write(folder)
        try:
            job, cost = bench.label(folder, "--threads", a.threads, *scenes.options(name), cpu_limit=a.patience)
        except check.Broken as broken:
            return [name, seed, *[""] * 6, f"BROKEN: {' '.join(str(broken).split())}"], False
        gap, wrong = math.inf if job.done["gap"] is None else job.done["gap"], scenes.wrong_pixels(folder, job.labels)
        theirs = remembered_trws(folder) if gap > yardstick.TOLERANCE else None
    is_close = theirs is None or gap <= yardstick.allowed_gap(theirs)
    passed = not (wrong and scenes.promises_labels(name)) and (is_close or not scenes.promises_gap(name))
    gaps = bench.percent(gap), bench.percent(theirs["gap"]) if theirs else ""
    blank = {None: "", 0: "right"}.get(wrong, f"{wrong} pixels wrong")
    return [name, seed, job.done["status"], job.done["round"], f"{cost.cpu_seconds:.1f}", *gaps, blank, "" if passed else "MISS"], passed


if __name__ == "__main__":
    cli = bench.parser(__doc__, runs=1)
    cli.add_argument("patterns", nargs="*", default=["*"], help="names of scenes, or patterns such as '*-t64'")
    cli.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 2), help="scenes at a time")
    cli.add_argument("--threads", type=int, default=2, help="for each scene")
    cli.add_argument("--patience", type=int, default=600, help="CPU seconds for each scene")
    cli.add_argument("--keep", type=Path, help="keep the scenes and TRW-S's figures here, and reuse those that are here")
    a = cli.parse_args()
    names = [name for name in scenes.CATALOGUE if any(fnmatch.fnmatch(name, pattern) for pattern in a.patterns)]
    cases, failed = [(name, seed) for seed in bench.seeds(a) for name in names], 0
    bench.header("scene", "seed", "status", "rounds", "CPU seconds", "gap", "TRW-S's gap", "blank", "")
    with ProcessPoolExecutor(a.jobs) as pool:
        for cells, passed in pool.map(partial(run, a), cases):
            bench.row(*cells)
            failed += not passed
    print(f"\n{len(cases) - failed} passed, {failed} failed")
    sys.exit(failed > 0)
