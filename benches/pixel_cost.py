#!/usr/bin/env python3
"""What a pixel costs, in CPU time for the whole process, to the default gap of 0.1%.

    mosaic   the mosaic against an older program (--baseline), with AVX2 and AVX-512, and then on all cores
    trees    the mosaic's scores under class trees of two and three levels, against Potts
    logits   a network's flat logits of 180 classes against the older program, at smoothing 1 and at 3 with a guide

All other jobs have one thread. The programs that are compared run alternately.
The logits need the folder of test data in SEAMLINE_TEST_DATA.
"""
import os
import sys
import warnings
from pathlib import Path

import numpy as np

import bench  # puts tools/ on the path
import check
import jobs
import mosaic
from scenes import Scene, tables

# The sizes of the groups at each level above the classes. As under a legend, the most distant pair costs Potts' strength.
TREES = {"two levels": ([15], 3), "three levels": ([15, 60], 4)}


def cpu_seconds(seed, name, model, *options, binary=None, threads=1):
    job, cost = bench.solve("label", model, "--threads", threads, *options, binary=binary)
    check.require(job.done["status"] == "converged", f"{name} reached no gap of 0.1%: {job.done}")
    bench.row(seed, name, job.done["round"], bench.percent(job.done["gap"]), f"{cost.cpu_seconds:.2f}")
    return cost.cpu_seconds


def against_baseline(arguments, seed, name, *command, threads=1):
    before = cpu_seconds(seed, f"{name}, baseline", *command, binary=arguments.baseline, threads=threads)
    return cpu_seconds(seed, name, *command, threads=threads) / before


def mosaics(arguments, seed, _):
    for isa in [isa for isa in jobs.instruction_sets() if isa.startswith("avx")] or [""]:
        os.environ["SEAMLINE_ISA"] = isa
        name = f"The mosaic {isa}".strip()
        yield f"{name}, over the baseline", 0.8, against_baseline(arguments, seed, name, f"mosaic:4096x4096,seed={seed}")
    del os.environ["SEAMLINE_ISA"]
    name, model = "The mosaic on all cores", f"mosaic:8192x8192,seed={seed}"
    yield f"{name}, over the baseline", 0.8, against_baseline(arguments, seed, name, model, threads=os.cpu_count())


def trees(_, seed, folder):
    potts = tables.aerial(np.random.default_rng(seed), (1536, 1536))
    before = cpu_seconds(seed, "Potts", potts.write(folder / "potts"))
    for name, (sizes, bar) in TREES.items():
        label, depth = np.arange(mosaic.LABELS), len(sizes) + 1
        penalty = sum((label[:, None] // size != label // size).astype(int) for size in [1, *sizes])
        scene = Scene(potts.scores, potts.right // depth, potts.down // depth, penalty)
        yield f"A tree of {name}, over Potts", bar, cpu_seconds(seed, name, scene.write(folder / "tree")) / before


def write_logits(seed, folder):
    """One scene's logits and photograph, as GeoTIFFs."""
    import onnxruntime
    import rasterio
    from PIL import Image

    data = Path(os.environ["SEAMLINE_TEST_DATA"])
    photographs = sorted(data.glob("dubai/*/images/*.jpg"))
    image = np.array(Image.open(photographs[np.random.default_rng(seed).integers(len(photographs))]).convert("RGB"))
    height, width = (min(768, side // 16 * 16) for side in image.shape[:2])
    image = image[:height, :width].transpose(2, 0, 1)
    network = onnxruntime.InferenceSession(data / "dubai-network" / "unet180.onnx")
    logits = network.run(None, {"image": image[None].astype(np.float32)})[0][0]
    warnings.simplefilter("ignore", rasterio.errors.NotGeoreferencedWarning)
    for name, bands in (("logits.tif", logits), ("guide.tif", image)):
        layout = {"height": height, "width": width, "count": len(bands), "dtype": bands.dtype, "tiled": True}
        with rasterio.open(folder / name, "w", driver="GTiff", **layout) as raster:
            raster.write(bands)


def logits(arguments, seed, folder):
    write_logits(seed, folder)
    for name, options in (("smoothing 1", []), ("smoothing 3 with a guide", ["--smoothing", 3, "--guide", folder / "guide.tif"])):
        ratio = against_baseline(arguments, seed, name, folder / "logits.tif", "--scores", "logits", *options)
        yield f"Flat logits at {name}, over the baseline", 0.33, ratio


PARTS = {"mosaic": mosaics, "trees": trees, "logits": logits}

if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("--baseline", type=Path, help="the older program; without it only the trees are run")
    cli.add_argument("--only", choices=PARTS)
    arguments = cli.parse_args()
    lacks = {"mosaic": not arguments.baseline, "logits": not (arguments.baseline and os.environ.get("SEAMLINE_TEST_DATA"))}
    names = [name for name in PARTS if arguments.only in (None, name)]
    for name in filter(lacks.get, names):
        print(f"Skipped: {name}. See --help for what it needs.")
    seeds, ratios = bench.seeds(arguments), {}
    bench.header("seed", "job", "rounds", "gap", "CPU seconds")
    for part in (PARTS[name] for name in names if not lacks.get(name)):
        for seed in seeds:
            with bench.scratch() as folder:
                for what, bar, ratio in part(arguments, seed, Path(folder)):
                    ratios.setdefault((what, bar), []).append(ratio)
    sys.exit(not all([bench.verdict(what, values, at_most=bar) for (what, bar), values in ratios.items()]))
