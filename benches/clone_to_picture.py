"""The README's first example, from a clean copy of the sources to the picture. The bar is five minutes.

It makes a virtual environment, installs into it with an empty pip cache, and runs the README's own commands. Only Rust's crates are
downloaded beforehand, since Cargo keeps them for the whole machine. Use `taskset` to try fewer cores.
"""
import argparse
import os
import re
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BAR_SECONDS = 300
INSTALL = "python3 -m venv .venv && . .venv/bin/activate\npip install --no-cache-dir . rasterio pillow\n"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sources", nargs="?", type=Path, default=ROOT, help="another checkout to measure")
    sources = parser.parse_args().sources
    example = re.search(r"^```sh\n(.*?)^```$", (sources / "README.md").read_text(), re.MULTILINE | re.DOTALL)[1]
    subprocess.run(["cargo", "fetch", "--quiet", "--locked"], cwd=sources, check=True)
    with tempfile.TemporaryDirectory() as folder:
        clone = shutil.copytree(sources, Path(folder, "clone"), ignore=shutil.ignore_patterns(".git", ".venv", "target", "out"))
        start = time.monotonic()
        subprocess.run(["bash", "-e", "-c", INSTALL + example], cwd=clone, stdout=subprocess.DEVNULL, check=True)
        seconds, used = time.monotonic() - start, resource.getrusage(resource.RUSAGE_CHILDREN)
        assert (clone / "out/raleigh.png").exists()
    cores, core_minutes = len(os.sched_getaffinity(0)), (used.ru_utime + used.ru_stime) / 60
    print(f"{seconds:.0f} s on {cores} cores, and {core_minutes:.1f} core-minutes; the bar is {BAR_SECONDS} s")
    return seconds > BAR_SECONDS


if __name__ == "__main__":
    sys.exit(main())
