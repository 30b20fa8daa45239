#!/usr/bin/env python3
"""Whether the seams show in a real job's map. SEAMLINE_BIN chooses the program.

Each job of real_jobs.py is solved in tiles, in one piece, and in one piece to a hundredth of the gap. That last map stands for
the optimum. The table counts the pixels beside the seams that differ from it, so hard places count for both of the others.
"""

from pathlib import Path

import bench  # puts tools/ on the path

# isort: split
import numpy as np

import jobs
from real_jobs import Recipe, prepare


def main() -> None:
    cli = bench.parser(__doc__, runs=1)
    cli.add_argument("jobs", nargs="*", metavar="JOB", default=["logits"])
    cli.add_argument("--side", type=int, default=2048, help="of every input, in pixels")
    cli.add_argument("--tile", type=int, default=512)
    cli.add_argument(
        "--inputs", type=Path, metavar="FOLDER", help="keep the inputs and their optima here, for another program"
    )
    a = cli.parse_args()
    lines = np.isin(np.arange(a.side) % a.tile, (0, a.tile - 1))
    lines[[0, -1]] = False
    beside = lines[:, None] | lines
    bench.header("seed", "job", "wrong beside the seams", "there in one piece", "wrong in all", "in one piece")
    for name, seed in ((name, seed) for seed in bench.seeds(a) for name in a.jobs):
        with bench.scratch() as scratch:
            folder = Path(a.inputs or scratch, f"{name}-{a.side}-{seed}").resolve()
            model, optimum = (
                prepare(name, Recipe(folder, seed, a.side, jobs.binary())).arguments,
                folder / "optimum.npy",
            )
            if not optimum.exists():
                np.save(optimum, jobs.label(*model, "--tile", a.side, "--tolerance", 1e-5, "--max-rounds", 12).labels)
            wrong = [jobs.label(*model, "--tile", tile).labels != np.load(optimum) for tile in (a.tile, a.side)]
        bench.row(seed, name, *(own[beside].sum() for own in wrong), *(own.sum() for own in wrong))


if __name__ == "__main__":
    main()
