#!/usr/bin/env python3
"""What a finished map costs on top of its job, on clusters of one-thread nodes on this machine.

Each row is the wall time of one whole command against that of another, run alternately, and every map is compared with
the other command's. The machine needs a free core for each node. With --model, such as a folder of the survey's
probabilities and the flags to read it, the rows are for that input instead of the built-in mosaic.
"""
import contextlib
import json
import shlex
import sys
import time
from pathlib import Path

import bench  # puts tools/ on the path
import check
import jobs


@contextlib.contextmanager
def cluster(scratch, nodes):
    folder = Path(scratch, f"cluster{nodes}")
    try:
        jobs.succeed("cluster", "up", folder, "--nodes", nodes, "--threads", 1, "--memory", "2GiB", "--allow-read=/", f"--allow-write={scratch}/out")
        yield ("--cluster", folder)
    finally:
        jobs.succeed("cluster", "down", folder)


def attached(model, where, *outputs):
    """The seconds that the command takes, and the digest of its result."""
    process, cost = bench.measure(jobs.binary(), "label", *model, *where, *outputs, "--json")
    check.require(process.returncode == 0, process.stderr)
    return cost.seconds, jobs.events_of(process.stdout)[-1]["digest"]


def detached(model, where, *outputs):
    """The same from submission until the cluster says that it has published."""
    started = time.perf_counter()
    job = json.loads(jobs.succeed("label", *model, *where, *outputs, "--detach", "--json"))["job"]
    done = jobs.events_of(jobs.succeed("watch", job, *where, "--json"))[-1]
    return time.perf_counter() - started, done["digest"]


def compare(what, bar, models, base, other):
    """Prints a row, and says whether its worst run meets the bar."""
    pairs = []
    for model in models:
        (before, expected), (after, digest) = base(model), other(model)
        check.require(digest == expected, f"{what}: the labels differ")
        pairs.append((before, after))
    ratios = [after / before for before, after in pairs]
    seconds = (", ".join(f"{it:.2f}" for it in column) for column in (*zip(*pairs), ratios))
    bench.row(what, *seconds, f"{bar}: {'met' if max(ratios) <= bar else 'MISSED'}" if bar else "none")
    return not bar or max(ratios) <= bar


if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("--size", type=int, default=8192)
    cli.add_argument("--model", type=shlex.split, help='such as "probabilities.zarr --scores probabilities"')
    cli.add_argument("--rows", nargs="+", choices=["confidence", "cog", "detach"], default=["confidence", "cog", "detach"])
    a = cli.parse_args()
    models = [a.model or [f"mosaic:{a.size}x{a.size},seed={seed}"] for seed in bench.seeds(a)]
    met = []
    with bench.scratch() as scratch:
        (out := Path(scratch, "out")).mkdir()
        tif, zarr, sure = ("-o", out / "map.tif"), ("-o", out / "map.zarr"), ("--confidence", out / "sure.tif")
        run = lambda how, where, *outputs: lambda model: how(model, where, *outputs)
        bench.header("what", "without, s", "with, s", "ratio", "bar")
        if "confidence" in a.rows:
            alone = ("--threads", 4)
            compare("--confidence, one process of 4 threads", None, models, run(attached, alone, *tif), run(attached, alone, *tif, *sure))
            with cluster(scratch, 4) as four:
                met.append(compare("--confidence, 4 nodes", 1.5, models, run(attached, four, *tif), run(attached, four, *tif, *sure)))
        with cluster(scratch, 8) as eight:
            if "cog" in a.rows:
                met.append(compare("one .tif against .zarr, 8 nodes", 2, models, run(attached, eight, *zarr), run(attached, eight, *tif)))
            if "detach" in a.rows:
                compare("--detach against a client that stays, 8 nodes", None, models, run(attached, eight, *zarr, *sure), run(detached, eight, *zarr, *sure))
    sys.exit(not all(met))
