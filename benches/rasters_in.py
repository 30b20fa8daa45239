#!/usr/bin/env python3
"""Labeling from a GeoTIFF or a Zarr store, against the same model in .npy files. The page cache is warm.

The folder holds the int16 scores that the raster's floats become, so all runs give the same labels and only the reading
differs. Cost is processor time, which the cores that are used do not change."""
import shutil
import statistics
import sys
import warnings
from pathlib import Path

import bench  # puts tools/ on the path
import check
import jobs
import rasters

SHAPES = [(4096, 4096, 10), (1024, 1024, 180)]
TILES = {"tiled": True, "blockxsize": 256, "blockysize": 256}
FILES = {
    "strips, raw": lambda path, bands: rasters.write(path / "a.tif", bands),
    "tiles, raw": lambda path, bands: rasters.write(path / "a.tif", bands, **TILES),
    "tiles by band, raw": lambda path, bands: rasters.write(path / "a.tif", bands, interleave="band", **TILES),
    "strips, deflate": lambda path, bands: rasters.write(path / "a.tif", bands, compress="deflate", zlevel=1),
    "COG, zstd": lambda path, bands: rasters.write(path / "a.tif", bands, "COG", compress="zstd", level=1, overviews="none"),
    "COG, LZW": lambda path, bands: rasters.write(path / "a.tif", bands, "COG", compress="lzw", overviews="none"),
    "Zarr v3": lambda path, bands: rasters.as_xarray(bands).to_zarr(path / "a.zarr") and path / "a.zarr",
}


def cost(model, *flags, threads, out):
    process, spent = bench.measure(jobs.binary(), "label", model, *flags, "--threads", threads, "-o", out, "--json")
    return jobs.events_of(jobs.output_of(process))[-1]["digest"], spent


def run(seed, height, width, classes, threads):
    logits = rasters.speckled(seed, height, width, classes)[1]
    for name, write in FILES.items():
        with bench.scratch() as folder:
            folder = Path(folder)
            model = write(folder, logits)
            jobs.succeed("export", model, *rasters.LOGITS, "-o", folder / "npy")
            plain_digest, plain = cost(folder / "npy", threads=threads, out=folder / "b.npy")
            shutil.rmtree(folder / "npy")
            digest, ours = cost(model, *rasters.LOGITS, threads=threads, out=folder / "b.tif")
        check.require(digest == plain_digest, "the labels differ")
        ratio = ours.cpu_seconds / plain.cpu_seconds
        seconds = (f"{spent.cpu_seconds:.2f}" for spent in (plain, ours))
        peaks = (f"{spent.peak_bytes / 2**20:.0f}" for spent in (plain, ours))
        bench.row(seed, f"{height} x {width} x {classes}", name, *seconds, f"{ratio:.2f}", *peaks)
        yield name, ratio


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    cli = bench.parser(__doc__, runs=1)
    cli.add_argument("--threads", type=int, default=4)
    arguments = cli.parse_args()
    seeds = bench.seeds(arguments)
    bench.header("seed", "size", "file", "core-s, .npy", "core-s", "ratio", "peak MiB, .npy", "peak MiB")
    results = [result for seed in seeds for shape in SHAPES for result in run(seed, *shape, arguments.threads)]
    print(f"\nCompressed: median {statistics.median(ratio for name, ratio in results if 'raw' not in name):.2f}.")
    sys.exit(not bench.verdict("Uncompressed, against .npy", [ratio for name, ratio in results if "raw" in name], at_most=2))
