#!/usr/bin/env python3
"""Bytes of beliefs that cross a seam, for each cut edge and round, with 180 labels. Dense int16 would be 720."""
import sys
from pathlib import Path

import numpy as np

import bench  # puts tools/ on the path
import check
import jobs
import scenes

SIZE = 768
KINDS = {
    "mosaic": lambda rng: scenes.aerial(rng, (SIZE, SIZE), noise=None),
    "all hot": lambda rng: scenes.aerial(rng, (SIZE, SIZE), noise=24),
    "logits": lambda rng: scenes.SQUARES["logits"](rng, SIZE),
}


def run(seed, folder):
    for kind, build in KINDS.items():
        build(np.random.default_rng(seed)).write(folder)
        for tile in (256, 64):
            done = jobs.label(folder, "--tile", tile).done
            cut_edges = 2 * SIZE * (SIZE // tile - 1)
            check.require(done["stats"]["cut_edges"] == cut_edges, f"{cut_edges} edges are cut, not {done['stats']['cut_edges']}")
            each = done["stats"]["border_bytes"] / cut_edges / done["round"]
            bench.row(seed, kind, tile, done["round"], bench.percent(done["gap"]), f"{each:.1f}")
            yield kind, each


if __name__ == "__main__":
    seeds = bench.seeds(bench.parser(__doc__).parse_args())
    bench.header("seed", "scene", "tile", "rounds", "gap", "bytes/edge/round")
    with bench.scratch() as folder:
        results = [result for seed in seeds for result in run(seed, Path(folder))]
    met = [bench.verdict(kind, [each for k, each in results if k == kind], at_most=24) for kind in KINDS]
    sys.exit(not all(met))
