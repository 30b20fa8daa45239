#!/usr/bin/env python3
"""How long a mosaic of 10,000 GeoTIFFs with 180 bands takes to open, as a pattern, a list and a VRT, within --memory.

The files are small, since only their headers are read. A dry run does all that a job does before its first tile.
"""
import sys
from pathlib import Path

import numpy as np
from rasterio.transform import Affine

import bench  # puts tools/ on the path
import jobs
import rasters

SIDE, BANDS, MEMORY = 16, 180, 256 << 20


def make_files(folder, along):
    """GDAL writes one, and the others are copies of it with another corner."""
    corner = lambda transform: np.array([transform.c, transform.f]).tobytes()
    first = rasters.write(folder / "first.tif", np.ones((BANDS, SIDE, SIDE), np.uint8), compress="zstd").read_bytes()
    (folder / "tiles").mkdir()
    files = []
    for row, column in np.ndindex(along, along):
        files.append(folder / f"tiles/{row}-{column}.tif")
        files[-1].write_bytes(first.replace(corner(rasters.TRANSFORM), corner(rasters.TRANSFORM @ Affine.translation(SIDE * column, SIDE * row))))
    return files


if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("--along", type=int, default=100, help="the files along each side")
    a = cli.parse_args()
    with bench.scratch() as scratch:
        folder = Path(scratch)
        files = make_files(folder, a.along)
        (folder / "files.txt").write_text("".join(f"tiles/{file.name}\n" for file in files))
        vrt = rasters.build_vrt(folder / "mosaic.vrt", files)
        print(f"{len(files)} files, and a VRT of {vrt.stat().st_size >> 20} MiB\n")
        bench.header("model", "seconds", "CPU seconds", "peak MiB")
        costs = []
        for model in ["tiles/*.tif", "files.txt", "mosaic.vrt"] * a.runs:
            process, cost = bench.measure(jobs.binary(), "label", folder / model, "--scores", "probabilities", "--dry-run", "--memory", MEMORY, "--tile", 64)
            jobs.output_of(process)
            bench.row(model, f"{cost.seconds:.1f}", f"{cost.cpu_seconds:.1f}", f"{cost.peak_bytes / 2**20:.0f}")
            costs.append(cost)
    is_quick = bench.verdict("Seconds", [cost.seconds for cost in costs], at_most=10)
    is_small = bench.verdict("Peak over --memory", [cost.peak_bytes / MEMORY for cost in costs], at_most=1)
    sys.exit(not (is_quick and is_small))
