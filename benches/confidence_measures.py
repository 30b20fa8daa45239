"""Which measure of confidence finds a map's wrong pixels best, on a U-Net's output for Dubai.

    SEAMLINE_TEST_DATA=... python benches/confidence_measures.py WEIGHTS.json

The weights are learned from the first half of `annotated.dubai_network`. Each figure is an area under the ROC curve.
"""

import json
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np
from scipy.ndimage import uniform_filter
from scipy.special import softmax
from scipy.stats import mannwhitneyu

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tools"))

import annotated
import jobs
import rasters


def measures(probabilities: Any, labels: Any) -> dict[str, Any]:
    """`probabilities` is (y, x, classes), by each pixel's own scores."""
    chosen = np.eye(probabilities.shape[2], dtype=np.float32)[labels]
    logs = np.log(np.maximum(probabilities, 1e-12))
    own = (probabilities * chosen).sum(2)
    around = np.pad(chosen, [(1, 1), (1, 1), (0, 0)])
    agreeing = around[:-2, 1:-1] + around[2:, 1:-1] + around[1:-1, :-2] + around[1:-1, 2:]
    found = {
        "own probability": own,
        "greatest probability": probabilities.max(2),
        "margin": own - (probabilities * (1 - chosen)).max(2),
        "negative entropy": (probabilities * logs).sum(2),
    }
    for nats in (0.25, 2):
        found[f"given neighbours at {nats} nats"] = (softmax(logs + nats * agreeing, 2) * chosen).sum(2)
    for side in (3, 9, 33):
        found[f"mean probability in {side} x {side}"] = (uniform_filter(probabilities, (side, side, 1)) * chosen).sum(2)
        found[f"own times the label's share of {side} x {side}"] = own * (
            uniform_filter(chosen, (side, side, 1)) * chosen
        ).sum(2)
    return found


def main(weights: Path, folder: Path) -> None:
    def run(*words: Any) -> Any:
        jobs.succeed(*words, "-o", folder / "out.npy", "--threads", 6)
        return np.load(folder / "out.npy")

    unsmoothed = json.loads(weights.read_text())
    unsmoothed["strengths"] = [0] * len(unsmoothed["strengths"])
    (folder / "unsmoothed.json").write_text(json.dumps(unsmoothed))
    table = defaultdict(list)
    for kind in ("smoothed", "learned"):
        for scenes in annotated.dubai_network()[1:]:
            samples, is_wrong = defaultdict(list), []
            for features, truth, guide in scenes:
                if kind == "smoothed":
                    logits = np.float32(features[..., :5] / 8)
                    files = [
                        rasters.write(folder / f"{i}.tif", np.moveaxis(it, 2, 0))
                        for i, it in enumerate((logits, guide))
                    ]
                    labels, own = run("label", files[0], "--scores", "logits", "--guide", files[1]), softmax(logits, 2)
                else:
                    scene = annotated.write([(features, truth, guide)], folder) / "00"
                    labels = run("label", scene, "--weights", weights)
                    own = run("marginals", scene, "--weights", folder / "unsmoothed.json")
                sample = np.flatnonzero(truth != annotated.UNLABELED)[::7]
                is_wrong.append((labels != truth).flat[sample])
                for name, values in measures(own, labels).items():
                    # To as many bits as the confidence is stored with.
                    samples[name].append(np.round(values.flat[sample] * 4096))
            wrong = np.concatenate(is_wrong)
            for name, parts in samples.items():
                values = np.concatenate(parts)
                table[name].append(mannwhitneyu(values[~wrong], values[wrong]).statistic / wrong.sum() / (~wrong).sum())
    print("| | Smoothed, `learn` | Smoothed, `test` | Learned, `learn` | Learned, `test` |\n|---|---|---|---|---|")
    for name, areas in table.items():
        print(f"| {name} |", " | ".join(f"{area:.3f}" for area in areas), "|")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(sys.argv[1]), Path(scratch))
