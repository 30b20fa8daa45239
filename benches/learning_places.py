"""What `learn --scores` gains on Dubai's network, in places that it has seen and in places that it has not.

For each kind of annotation it learns five times: on all four places, and leaving out each in turn. Then it scores two
other scenes of each place, as they are and 20% darker, against the network's own map. It needs SEAMLINE_TEST_DATA.

    full       every pixel
    chips      2% of the pixels, in squares of 42 that are annotated in full
    polygons   about as many, in small squares inside one class each, and equally many of each class
    crop       one square of 2% in each scene
    points     2% of the pixels, each by itself
"""

import argparse
import os
import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import bench  # puts tools/ on the path

# isort: split
import numpy as np
import onnxruntime
import rasterio
from numpy.typing import NDArray
from scipy import ndimage

import annotated
import jobs
from score import score

Array = NDArray[Any]
PLACES = "1346"
SHARE = 0.02
ROAD = 2
NETWORK = Path(os.environ.get("SEAMLINE_TEST_DATA", ""), "dubai-network")


def run_network(image: Array) -> Array:
    """Its logits, as (y, x, classes)."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    height, width, _ = image.shape
    padded = np.pad(image, ((0, -height % 16), (0, -width % 16), (0, 0)), "reflect").astype(np.float32)
    session = onnxruntime.InferenceSession(NETWORK / "unet.onnx", options)
    logits: Array = session.run(None, {"image": padded.transpose(2, 0, 1)[None]})[0][0]
    return np.ascontiguousarray(logits.transpose(1, 2, 0)[:height, :width])


def scene(place: str, part: str, brightness: float = 1) -> tuple[Array, Array, Array]:
    """The logits, the annotations and the image."""
    image, truth = annotated.dubai_scene(f"tile{place}", f"00{part}")
    image = (brightness * image).astype(np.uint8)
    stored = list(NETWORK.glob(f"*/tile{place}_part00{part}.logits.tif"))
    if brightness != 1 or not stored:
        return run_network(image), truth, image
    with rasterio.open(stored[0]) as file:
        return np.dstack(file.read()).astype(np.float32) / 8, truth, image


def thinned(truth: Array, kind: str, draw: np.random.Generator) -> Array:
    """The annotations that somebody might have drawn."""
    kept = np.full(truth.shape, kind == "full")
    if kind == "points":
        kept = draw.random(truth.shape) < SHARE
    if kind in ("chips", "crop"):
        side = 42 if kind == "chips" else int((SHARE * truth.size) ** 0.5)
        for top, left in draw.integers(0, np.array(truth.shape) - side, (round(SHARE * truth.size / side**2), 2)):
            kept[top : top + side, left : left + side] = True
    if kind == "polygons":
        for label in range(5):
            half = 3 if label == ROAD else 10
            middles = np.argwhere(ndimage.minimum_filter(truth == label, 2 * half + 1, mode="constant"))
            for y, x in draw.choice(middles, 8) if len(middles) else []:
                kept[y - half : y + half + 1, x - half : x + half + 1] = True
    return np.where(kept, truth, annotated.UNLABELED).astype(np.uint8)


def figures(pairs: Sequence[tuple[Array, Array]]) -> dict[str, float]:
    found, truth = (np.concatenate([pair[which].ravel() for pair in pairs]) for which in (0, 1))
    either = ((found == ROAD) | (truth == ROAD)) & (truth != annotated.UNLABELED)
    return {**score(pairs), "road": ((found == ROAD) & (truth == ROAD)).sum() / either.sum()}


class Trial:
    """The scenes to score on, and the network's own figures for each place and brightness."""

    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self.folder, self.options = folder, options
        self.scenes: dict[tuple[str, float], list[Path]] = {}
        self.network: dict[tuple[str, float], list[tuple[Array, Array]]] = {}
        for key in ((place, brightness) for place in PLACES for brightness in (1, 0.8)):
            scenes = [scene(key[0], part, key[1]) for part in ("28" if options.test else "46")]
            self.scenes[key] = sorted(annotated.write(scenes, folder / f"scored-{key[0]}-{key[1]}").iterdir())
            self.network[key] = [(logits.argmax(2).astype(np.uint8), truth) for logits, truth, _ in scenes]

    def learn(self, kind: str, places: str) -> Path:
        scenes = []
        for place in places:
            for part in "37":
                logits, truth, image = scene(place, part)
                draw = np.random.default_rng([self.options.seed, int(place + part)])
                scenes.append((logits, thinned(truth, kind, draw), image))
        weights = self.folder / f"{kind}-{places}-{self.options.seed}.json"
        if not weights.exists():
            with tempfile.TemporaryDirectory(dir=self.folder) as train:
                jobs.succeed(
                    "learn",
                    annotated.write(scenes, train),
                    "--scores",
                    "logits",
                    "--threads",
                    1,
                    "-o",
                    weights,
                    timeout=7200,
                )
        return weights

    def label(self, place: str, brightness: float, *flags: object) -> list[tuple[Array, Array]]:
        folders = self.scenes[place, brightness]
        return [(jobs.label(it, *flags, "--threads", 1).labels, np.load(it / "annotations.npy")) for it in folders]

    def report(self, name: str, brightness: float, maps: Sequence[list[tuple[Array, Array]]]) -> None:
        """Takes the maps of each place."""
        pooled = figures([pair for pairs in maps for pair in pairs])
        both = [
            (score(pairs), score(self.network[place, brightness])) for place, pairs in zip(PLACES, maps, strict=True)
        ]
        gains = [
            " ".join(f"{100 * (ours[key] - its[key]):+.1f}" for ours, its in both) for key in ("accuracy", "mean_iou")
        ]
        bench.row(
            name, *(f"{value:.0f}" if key == "patches" else f"{value:.3f}" for key, value in pooled.items()), *gains
        )

    def run(self, kind: str, pool: ThreadPoolExecutor) -> None:
        folds = [PLACES, *(PLACES.replace(place, "") for place in PLACES)]
        everywhere, *elsewhere = pool.map(self.learn, [kind] * len(folds), folds)
        for name, weights in (("seen", [everywhere] * 4), ("unseen", elsewhere)):
            for brightness, suffix in ((1, ""), (0.8, ", darker")):
                maps = pool.map(self.label, PLACES, [brightness] * 4, ["--weights"] * 4, weights)
                self.report(f"{kind}, {name}{suffix}", brightness, list(maps))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kinds", nargs="+", choices=["full", "chips", "polygons", "crop", "points"])
    # Off by default, so that trying things out cannot fit them to the test scenes. Turn it on once, for figures to
    # publish. See journal/a-gate-on-familiar-ground.md.
    parser.add_argument("--test", action="store_true", help="score the test scenes, and not parts 4 and 6")
    parser.add_argument("--seed", type=int, default=0, help="of the annotations that are kept")
    parser.add_argument("--jobs", type=int, default=5, help="how many run at once")
    parser.add_argument("--keep", type=Path, help="a folder that keeps the weights for the next run")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(options.jobs) as pool:
        trial = Trial(options.keep or Path(scratch), options)
        bench.header(
            "",
            "accuracy",
            "mean IoU",
            "boundary F",
            "patches",
            "boxiness",
            "road IoU",
            "points of accuracy gained, by place",
            "of mean IoU",
        )
        for brightness, name in ((1, "network"), (0.8, "network, darker")):
            trial.report(name, brightness, [trial.network[place, brightness] for place in PLACES])
        for kind in options.kinds:
            trial.run(kind, pool)


if __name__ == "__main__":
    main()
