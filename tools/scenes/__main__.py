"""Writes hard scenes as model folders, with optimum.npy beside the model where part of the optimum is known."""
import argparse
import fnmatch
from pathlib import Path

from . import CATALOGUE, make

cli = argparse.ArgumentParser(prog="python3 -m scenes", description=__doc__, epilog="scenes: " + ", ".join(CATALOGUE))
cli.add_argument("folder", type=Path)
cli.add_argument("patterns", nargs="*", default=["*"], help="names, or patterns such as 'lake-*-t64'")
cli.add_argument("--seed", type=int, default=1)
a = cli.parse_args()
for name in CATALOGUE:
    if any(fnmatch.fnmatch(name, pattern) for pattern in a.patterns):
        print(make(name, a.seed).write(a.folder / name))
