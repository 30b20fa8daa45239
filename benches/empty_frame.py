#!/usr/bin/env python3
"""Labels an almost empty frame from an object store, by default as large as the United States at 1 m, and publishes its map.

The cluster keeps its logs in the store, which takes about 500 bytes of disk for each tile. The map goes to a folder. The store
is that of fleet.py, so this needs its sheets.
"""

import argparse
import contextlib
from pathlib import Path

import bench  # puts tools/ on the path

# isort: split
import fleet
import watershed


def main(a: argparse.Namespace) -> None:
    with bench.scratch() as scratch, contextlib.ExitStack() as stack:
        (height, width), folder, outcome = a.size, Path(scratch), fleet.Outcome()
        store = fleet.Store(stack, folder, a, f"--size={height}x{width}", "--sparse", str(a.every), str(a.sea))
        cluster = stack.enter_context(fleet.Fleet(folder / "cluster", a, f"--allow-write={folder / 'out'}"))
        (folder / "out").mkdir()
        words = [*store.about["arguments"], "-o", folder / "out/map.zarr", "--cluster", cluster.folder]
        fleet.follow(outcome, fleet.now(), a.limit, "label", *words)
        spent, done = cluster.spent(), outcome.events[-1]
    bench.header("s", "submitting", "round 1", "later rounds", "publishing", "rounds", "shards", "µs of CPU a tile")
    tile_micros = sum(spent[name] for name in fleet.SPENDERS) * 1e6 / (height * width / done["tile"] ** 2)
    seconds = (f"{each:.0f}" for each in (outcome.seconds, *outcome.phases()))
    bench.row(*seconds, done["round"], done["stats"]["shards"], f"{tile_micros:.0f}")
    print(f"\n{done['status']}, with the digest {done['digest']}")


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("sheets", type=Path, help="the folder of watershed.py")
    cli.add_argument("--size", type=watershed.size, default="2899968x4599808", help="HEIGHTxWIDTH")
    cli.add_argument("--every", type=int, default=16, help="one chunk has data in each square of so many a side")
    cli.add_argument("--sea", type=int, default=40, help="the chunks along a side of the sea")
    cli.add_argument("--nodes", type=int, default=3, help="core nodes")
    cli.add_argument("--workers", type=int, default=1)
    cli.add_argument("--threads", type=int, default=7, help="of each node")
    cli.add_argument("--memory-mib", type=int, default=18 << 10, help="of each node")
    cli.add_argument("--disk", help="of each node, such as 20GiB")
    cli.add_argument("--latency-ms", type=float, default=100, help="of each request to the store")
    cli.add_argument("--limit", type=float, default=7200, help="seconds after which the run has failed")
    cli.add_argument("--logs", type=Path, metavar="FOLDER", help="keep the nodes' logs here")
    cli.set_defaults(store=True)
    main(cli.parse_args())
