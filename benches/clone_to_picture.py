"""`make demo`, from a clean copy of the sources to the picture. The bar is five minutes.

It makes a virtual environment, installs into it with an empty pip cache, and labels an image. Only Rust's crates are
downloaded beforehand, since Cargo keeps them for the whole machine. Use `taskset` to try fewer cores.
"""
import argparse
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BAR_SECONDS = 300
NO_CACHE_OR_SCREEN = {"PIP_NO_CACHE_DIR": "1", "DISPLAY": "", "WAYLAND_DISPLAY": ""}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sources", nargs="?", type=Path, default=ROOT, help="another checkout to measure")
    sources = parser.parse_args().sources
    subprocess.run(["cargo", "fetch", "--quiet", "--locked"], cwd=sources, check=True)
    with tempfile.TemporaryDirectory() as folder:
        clone = shutil.copytree(sources, Path(folder, "clone"), ignore=shutil.ignore_patterns(".git", ".venv", "target", "out"))
        start = time.monotonic()
        subprocess.run(["make", "demo"], cwd=clone, env=os.environ | NO_CACHE_OR_SCREEN, stdout=subprocess.DEVNULL, check=True)
        seconds, used = time.monotonic() - start, resource.getrusage(resource.RUSAGE_CHILDREN)
        assert (clone / "out/demo.png").exists()
    cores, core_minutes = len(os.sched_getaffinity(0)), (used.ru_utime + used.ru_stime) / 60
    print(f"{seconds:.0f} s on {cores} cores, and {core_minutes:.1f} core-minutes; the bar is {BAR_SECONDS} s")
    return seconds > BAR_SECONDS


if __name__ == "__main__":
    sys.exit(main())
