#!/usr/bin/env python3
"""What it costs to label 180 classes from real files, in CPU time against the built-in mosaic of the same size.

Each row is printed against its bar. The files are a few sheets that are linked many times, so they take little disk and
stay in the page cache, while every block must still be read and decoded. Each job may use 1 GiB of scratch space, and so much memory
that the two make a tenth of its input's decoded size, but from 1 GiB to --memory. Decodes are counted from outside, as the bytes
that the process read from the scores' files, which `strace` sees, over their size. Linux only. It needs strace.
"""
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import deflate
import numpy as np
import rasterio
import zstandard
from scipy.ndimage import gaussian_filter

import bench  # puts tools/ on the path
import check
import jobs
import mosaic
import rasters
import survey

CLASSES, CHUNK = 180, survey.CHUNK
FLOAT_SHEET = 1024
SCRATCH_BYTES = 1 << 30
ROWS = ["survey", "cogs", *(f"{kind}-{form}" for kind in ("float32", "float16") for form in ("zarr", "zstd", "deflate"))]


def label(binary, model, folder, *options, wrapper=()):
    """The last event, and what the job cost."""
    process, cost = bench.measure(*wrapper, binary, "label", model, "-o", folder / "map.zarr", "--json", *options)
    done = jobs.events_of(jobs.output_of(process))[-1]
    check.require(done["status"] == "converged", f"{model}: {done}")
    return done, cost


def bytes_read(files, model, folder, *options):
    """What the job reads from the files in one folder. This is a run of its own, since tracing takes time."""
    with bench.scratch() as logs:
        tracer = shutil.which("strace"), "--seccomp-bpf", "-ff", "-y", "-s0", "-e", "trace=pread64", "-o", Path(logs, "thread")
        label(jobs.binary(), model, folder, *options, wrapper=tracer)
        lines = (line for log in Path(logs).iterdir() for line in log.read_text().splitlines())
        return sum(int(line.rsplit("= ")[-1]) for line in lines if f"<{files.resolve()}/" in line)


def write_cog(path, bands, **options):
    """With no georeference, so that it may lie anywhere in a mosaic."""
    return rasters.write(path, bands, "COG", crs=None, transform=None, blocksize=CHUNK, overviews="none", **options)


def lay_out_vrt(folder, size, side, kind, sheet_at):
    """A link to some sheet for each square of the map, under a VRT such as gdalbuildvrt writes."""
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    squares = [(row, column) for row in range(size // side) for column in range(size // side)]
    for row, column in squares:
        os.link(sheet_at(row, column), folder / f"{row}-{column}.tif")

    def source(band, row, column):
        square = f'xSize="{side}" ySize="{side}"'
        return (
            f'<SimpleSource><SourceFilename relativeToVRT="1">{folder.name}/{row}-{column}.tif</SourceFilename><SourceBand>{band}</SourceBand>'
            f'<SrcRect xOff="0" yOff="0" {square}/><DstRect xOff="{column * side}" yOff="{row * side}" {square}/></SimpleSource>'
        )

    sources = lambda band: "".join(source(band, *square) for square in squares)
    bands = "".join(f'<VRTRasterBand dataType="{kind}" band="{band}">{sources(band)}</VRTRasterBand>' for band in range(1, CLASSES + 1))
    vrt = folder.with_suffix(".vrt")
    vrt.write_text(f'<VRTDataset rasterXSize="{size}" rasterYSize="{size}">{bands}</VRTDataset>')
    return vrt


def survey_as_cogs(folder, seed, size):
    sheets = sorted((folder / "sheets").glob(f"{seed}-*-clear"))
    for sheet in sheets:
        if not (sheet / "cog.tif").exists():
            packed = lambda row, column: (sheet / f"probabilities.{row}.{column}").read_bytes()
            chunk = lambda *at: np.frombuffer(zstandard.decompress(packed(*at)), np.uint8).reshape(CLASSES, CHUNK, CHUNK)
            along = range(survey.SHEET // CHUNK)
            write_cog(sheet / "cog.tif", np.block([[chunk(row, column) for column in along] for row in along]), compress="zstd", level=3, num_threads=4)
    return lay_out_vrt(folder / "cogs", size, survey.SHEET, "Byte", lambda row, column: sheets[(3 * row + column) % len(sheets)] / "cog.tif")


def logits_of_a_sheet(seed):
    """The survey's, before they become probabilities."""
    seen = gaussian_filter(mosaic.window(seed, 0, 0, FLOAT_SHEET, FLOAT_SHEET)[1].astype(np.float32), (0.7, 0.7, 0))
    weights, bias = (np.float32(array) for array in mosaic.classifier(seed))
    logits = (seen @ weights.T + bias) / (survey.UNITS_PER_NAT << mosaic.SHIFT)
    return np.ascontiguousarray((logits - logits.mean(2, keepdims=True)).transpose(2, 0, 1))


def floats(folder, logits, kind, form, size):
    """The model, its folder of files, and the CPU seconds that libzstd or libdeflate alone take over all of those."""
    files, along = folder / ("floats.zarr" if form == "zarr" else "floats"), FLOAT_SHEET // CHUNK
    shutil.rmtree(files, ignore_errors=True)
    if form == "zarr":
        files.mkdir()
        part = lambda row, column: logits[:, row * CHUNK : (row + 1) * CHUNK, column * CHUNK : (column + 1) * CHUNK]
        blocks = [zstandard.compress(part(*at).astype(kind).tobytes(), 1) for at in np.ndindex(along, along)]
        for row, column in np.ndindex(size // CHUNK, size // CHUNK):
            if max(row, column) < along:
                (files / f"0.{row}.{column}").write_bytes(blocks[row * along + column])
            else:
                os.link(files / f"0.{row % along}.{column % along}", files / f"0.{row}.{column}")
        shape = {"shape": [CLASSES, size, size], "chunks": [CLASSES, CHUNK, CHUNK], "dtype": np.dtype(kind).str, "order": "C"}
        (files / ".zarray").write_text(json.dumps(shape | {"zarr_format": 2, "compressor": {"id": "zstd", "level": 1}, "filters": None, "fill_value": None}))
        model = files
    else:
        # GDAL rounds to float16 in a way of its own, so it is given values that need no rounding.
        sheet = write_cog(folder / "sheet.tif", np.float32(logits.astype(kind)), compress=form, level=1, nbits=int(kind[5:]), num_threads=4)
        with rasterio.open(sheet) as raster, open(sheet, "rb") as file:
            tag = lambda name, at: int(raster.get_tag_item(f"BLOCK_{name}_{at[0]}_{at[1]}", "TIFF", 1))
            blocks = [os.pread(file.fileno(), tag("SIZE", at), tag("OFFSET", at)) for at in np.ndindex(along, along)]
        model = lay_out_vrt(files, size, FLOAT_SHEET, "Float32", lambda *_: sheet)
        sheet.unlink()
    return model, files, seconds_to_decompress(blocks, form, CLASSES * CHUNK**2 * np.dtype(kind).itemsize) * (size / FLOAT_SHEET) ** 2


def seconds_to_decompress(blocks, form, block_bytes):
    into, started = bytearray(block_bytes), time.process_time()
    for block in blocks:
        if form == "deflate":
            deflate.zlib_decompress(block, block_bytes)
        else:
            zstandard.ZstdDecompressor().stream_reader(block).readinto(into)
    return time.process_time() - started


def run(a, seed, folder):
    size, threads = a.size, ("--threads", a.threads)
    memory = lambda value_bytes: ("--memory", max(1 << 30, min(a.memory << 30, size**2 * CLASSES * value_bytes // 10 - SCRATCH_BYTES)))
    if {"survey", "cogs"} & set(a.rows):
        subprocess.run([sys.executable, survey.__file__, folder, "--clear", f"--size={size}x{size}", f"--seed={seed}"], check=True)
    logits = logits_of_a_sheet(seed) if any(row.startswith("float") for row in a.rows) else None
    digests, met = {}, True
    for row in a.rows:
        if row in ("survey", "cogs"):
            kind, bar, bare = "uint8", 1.5, 0
            model = folder / "probabilities.zarr" if row == "survey" else survey_as_cogs(folder, seed, size)
            files = model if row == "survey" else folder / "cogs"
            options = "--scores", "probabilities", "--guide", folder / "image.zarr"
        else:
            (kind, form), bar, options = row.split("-"), 1.25, ("--scores", "logits")
            model, files, bare = floats(folder, logits, kind, form, size)
        yardstick = label(a.yardstick or jobs.binary(), f"mosaic:{size}x{size},seed={seed}", folder, *threads)[1].cpu_seconds
        options = *options, "--smoothing", 2, *threads, *memory(np.dtype(kind).itemsize)
        done, cost = label(jobs.binary(), model, folder, *options)
        check.require(digests.setdefault(kind, done["digest"]) == done["digest"], f"{row} gives other bits than the same values did before")
        check.require(cost.peak_bytes <= options[-1], f"{row} took {cost.peak_bytes} bytes of memory")
        ratio = cost.cpu_seconds / (yardstick + bare)
        decodes = bytes_read(files, model, folder, *options) / sum(file.stat().st_size for file in files.iterdir())
        verdict = lambda value, bar: f"{value:.2f} ({bar}: {'met' if value <= bar else 'MISSED'})"
        bench.row(seed, row, *(f"{seconds:.1f}" for seconds in (yardstick, bare, cost.cpu_seconds, cost.seconds)), verdict(ratio, bar), verdict(decodes, 1.2))
        met &= ratio <= bar and decodes <= 1.2
        if row.startswith("float") and not a.keep:
            shutil.rmtree(files)
    return met


if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("--size", type=int, default=8192, help="a multiple of 2048")
    cli.add_argument("--threads", type=int, default=4)
    cli.add_argument("--memory", type=int, default=4, metavar="GIB")
    cli.add_argument("--rows", nargs="+", choices=ROWS, default=ROWS)
    cli.add_argument("--yardstick", metavar="PROGRAM", help="another build of seamline, to time the mosaic with")
    cli.add_argument("--keep", type=Path, metavar="FOLDER", help="make the files here, and keep them")
    a = cli.parse_args()
    os.environ["SEAMLINE_SCRATCH"] = str(SCRATCH_BYTES)
    seeds = bench.seeds(a)
    bench.header("seed", "input", "mosaic, CPU s", "bare decompression", "job, CPU s", "job, wall s", "job over both (bar)", "decodes (bar)")
    all_met = True
    for seed in seeds:
        with bench.scratch() as scratch:
            all_met &= run(a, seed, a.keep or Path(scratch))
    sys.exit(not all_met)
