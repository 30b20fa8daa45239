#!/usr/bin/env python3
"""The rival of `learn --scores` on Dubai: what a team could write itself, given the same annotations.

Boosted trees see the network's logits, the image, and their means over three windows. Their probabilities are averaged
with the network's, and then go through OpenCV's fast global smoother. It needs SEAMLINE_TEST_DATA.
"""

import argparse

import bench  # puts tools/ on the path

# isort: split
import cv2
import numpy as np
from scipy import ndimage, special
from sklearn.ensemble import HistGradientBoostingClassifier

import annotated
from learning_places import PLACES, Array, figures, scene

PIXELS_OF_A_SCENE = 25_000


def features(logits: Array, image: Array) -> Array:
    bands = np.dstack([logits - logits.mean(2, keepdims=True), image]).astype(np.float32)
    stack = np.dstack([bands, *(ndimage.uniform_filter(bands, (side, side, 1)) for side in (9, 27, 81))])
    return stack.reshape(-1, stack.shape[2])


def fit(parts: str) -> HistGradientBoostingClassifier:
    draw, rows, classes = np.random.default_rng(0), [], []
    for logits, truth, image in (scene(place, part) for place in PLACES for part in parts):
        picks = draw.choice(np.flatnonzero(truth != annotated.UNLABELED), PIXELS_OF_A_SCENE)
        rows.append(features(logits, image)[picks])
        classes.append(truth.ravel()[picks])
    trees = HistGradientBoostingClassifier(max_iter=60, min_samples_leaf=200, random_state=0)
    return trees.fit(np.concatenate(rows), np.concatenate(classes))


def label(trees: HistGradientBoostingClassifier, logits: Array, image: Array) -> Array:
    both = trees.predict_proba(features(logits, image)).reshape(logits.shape) + special.softmax(logits, 2)
    smoother = cv2.ximgproc.createFastGlobalSmootherFilter(np.ascontiguousarray(image), 1e5, 3)
    planes = [smoother.filter(np.ascontiguousarray(plane, np.float32)) for plane in np.moveaxis(both, 2, 0)]
    labels: Array = np.argmax(planes, 0).astype(np.uint8)
    return labels


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--learn", default="37", metavar="PARTS", help="of each place (default: 37)")
    parser.add_argument("--score", default="28", metavar="PARTS", help="of each place (default: 28, the test scenes)")
    options = parser.parse_args()
    trees = fit(options.learn)
    scenes = (scene(place, part) for place in PLACES for part in options.score)
    found = figures([(label(trees, logits, image), truth) for logits, truth, image in scenes])
    bench.header(*found)
    bench.row(*(f"{value:.3f}" for value in found.values()))


if __name__ == "__main__":
    main()
