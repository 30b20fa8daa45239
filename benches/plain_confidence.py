"""How well the confidence of weights without a network finds wrong pixels, on parts 2 and 8 of Dubai's four places.

    SEAMLINE_TEST_DATA=... python benches/plain_confidence.py WEIGHTS.json ...

The weights are learned from any training scenes of `annotated.dubai`. Each figure is an area under the ROC curve.
"""

import itertools
import sys
from pathlib import Path

import bench  # puts tools/ on the path

# isort: split
import numpy as np
from scipy.stats import mannwhitneyu

import annotated
import jobs
import rasters


def area(weights: str, folder: Path) -> float:
    right, wrong = [], []
    for place, part in itertools.product("1346", "28"):
        image, truth = annotated.dubai_scene(f"tile{place}", f"00{part}")
        scene = annotated.write([(image, truth)], folder) / "00"
        files = "-o", folder / "map.tif", "--confidence", folder / "sure.tif"
        if (process := jobs.run("label", scene, "--weights", weights, "--threads", 2, *files)).returncode:
            print(f"Part {part} of place {place} is left out: {process.stderr}")
            continue
        labels, sure = (rasters.read(file) for file in files[1::2])
        right.append(sure[labels == truth][::7])
        wrong.append(sure[(labels != truth) & (truth != annotated.UNLABELED)][::7])
    both = np.concatenate(right), np.concatenate(wrong)
    return float(mannwhitneyu(*both).statistic / len(both[0]) / len(both[1]))


if __name__ == "__main__":
    for name in sys.argv[1:]:
        with bench.scratch() as scratch:
            print(f"{name}: {area(name, Path(scratch)):.3f}", flush=True)
