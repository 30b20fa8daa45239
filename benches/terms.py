"""What a bias, an earlier map and pins add to the processor time of a labeling, with 5, 16, 56 and 180 classes.

    tools/watershed.py DIR --size 3072x3072 --classes 180 --seed SEED
    benches/terms.py DIR [--program PATH] [--repeats N]

The fewer classes are sums of the watershed's 180. The earlier map is the plain job's, moved by a few pixels.
"""

import argparse
import json
import os
import resource
import statistics
import subprocess
from pathlib import Path

import numpy as np
import zarr
from PIL import Image

JOBS = {
    "plain": "--legend plain.json",
    "one bias": "--legend one.json",
    "all biases": "--legend all.json",
    "previous": "--legend plain.json --previous previous.png",
    "both": "--legend all.json --previous previous.png",
    "pins": "--legend plain.json --pins pins.png",
}


def label(program: Path, folder: Path, options: str) -> float:
    """Gives the processor seconds of a job."""
    words = f"label scores.zarr --scores probabilities --smoothing 2 --guide ../image.zarr --trust-input {options}"
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    more = "-o map.npy --overwrite --threads 4 --require-converged"
    subprocess.run([program, *words.split(), *more.split()], cwd=folder, check=True, capture_output=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def lay_out(program: Path, folder: Path, classes: int) -> None:
    source, rng = zarr.open_array(folder.parent / "probabilities.zarr"), np.random.default_rng(classes)
    shape, chunks = (classes, *source.shape[1:]), (classes, 512, 512)
    scores = zarr.create_array(folder / "scores.zarr", shape=shape, chunks=chunks, dtype="u1", overwrite=True)
    for top in range(0, shape[1], 512):
        bands = np.array_split(source[:, top : top + 512], classes)
        scores[:, top : top + 512] = np.uint8([part.sum(0, dtype="u2").clip(max=255) for part in bands])
    biases = {"plain": np.zeros(classes), "one": 0.5 * (np.arange(classes) == 2), "all": rng.normal(0, 0.3, classes)}
    for name, values in biases.items():
        legend = {"classes": [{"name": f"c{number}", "bias": bias} for number, bias in enumerate(values)]}
        (folder / f"{name}.json").write_text(json.dumps(legend))
    label(program, folder, JOBS["plain"])
    labels = np.load(folder / "map.npy")
    moved = np.where(labels == 255, 255, np.roll(labels, (3, 5), (0, 1))).astype(np.uint8)
    Image.fromarray(np.where(rng.random(labels.shape) < 1e-4, moved, 255).astype(np.uint8)).save(folder / "pins.png")
    Image.fromarray(moved).save(folder / "previous.png")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", type=Path, default=Path(__file__).parent.parent / "target/release/seamline")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--classes", type=int, nargs="+", default=[5, 16, 56, 180])
    options = parser.parse_args()
    program, pixels = (
        options.program.absolute(),
        json.loads((options.folder / "about.json").read_text())["pixels_with_data"],
    )
    print(f"ns a pixel, {os.environ.get('SEAMLINE_ISA', 'best')}:", ", ".join(JOBS))
    for classes in options.classes:
        folder = options.folder / str(classes)
        if not (folder / "previous.png").exists():
            lay_out(program, folder, classes)
        runs = [[label(program, folder, words) for words in JOBS.values()] for _ in range(options.repeats)]
        print(f"{classes:4}", *(f"{1e9 * statistics.median(times) / pixels:6.0f}" for times in zip(*runs, strict=True)))


if __name__ == "__main__":
    main()
