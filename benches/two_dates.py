"""What `--previous` does to false and to real change, on two dates of Dubai. It needs SEAMLINE_TEST_DATA.

The second date is the first in another light, with noise. Change is planted in its image: squares that are annotated as
one class are copied onto ground of another. False change is the share of the pixels, at least 32 from any square, whose
class differs between the two maps. Found is the share of the planted pixels that differ. The network itself misses
many of those, so it is also given among the ones that are found without an earlier map.
"""

import argparse
import itertools
import tempfile
from pathlib import Path

import numpy as np
from scipy import ndimage

from learning_places import PLACES, Array, run_network, scene

# isort: split
import annotated
import jobs
import rasters

SIDE, SQUARES, REACH = 48, 6, 32


def second_date(image: Array, truth: Array, random: np.random.Generator) -> tuple[Array, Array]:
    """Its image, and where change is planted."""
    is_pure = (ndimage.minimum_filter(truth, SIDE) == ndimage.maximum_filter(truth, SIDE)) & (truth != 255)
    corners = np.argwhere(is_pure[SIDE // 2 : -SIDE // 2, SIDE // 2 : -SIDE // 2])
    later, is_planted = image.copy(), np.zeros(truth.shape, bool)
    for pair in random.choice(corners, (1000, 2)):
        source, target = (np.s_[y : y + SIDE, x : x + SIDE] for y, x in pair)
        is_room = not is_planted[target].any() and is_planted.sum() < SQUARES * SIDE**2
        if is_room and truth[source][0, 0] != truth[target][0, 0]:
            later[target], is_planted[target] = image[source], True
    later = later * [0.95, 0.92, 0.9] + 8 + random.normal(0, 3, image.shape)
    return later.clip(0, 255).astype(np.uint8), is_planted


def learn(folder: Path) -> Path:
    for place, part in itertools.product(PLACES, "37"):
        (own := folder / "scenes" / (place + part)).mkdir(parents=True)
        for name, values in zip(("features", "annotations", "guide"), scene(place, part), strict=True):
            np.save(own / name, values)
    jobs.succeed("learn", folder / "scenes", "--scores", "logits", "--threads", 4, "-o", folder / "weights.json")
    return folder / "weights.json"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", default="28", help="the scenes of each place; 4 and 6 are for choosing settings")
    parser.add_argument("--costs", nargs="*", default=["default"])
    parser.add_argument("--learn", action="store_true", help="with weights, learned on scenes 3 and 7 of each place")
    options = parser.parse_args()
    counts = {cost: np.zeros(5) for cost in ["0", *options.costs]}
    with tempfile.TemporaryDirectory() as scratch:
        weights = ["--weights", learn(Path(scratch))] if options.learn else []

        def model(image: Array) -> list[object]:
            logits = rasters.write(Path(scratch, "logits.tif"), run_network(image).transpose(2, 0, 1))
            guide = rasters.write(Path(scratch, "guide.tif"), image.transpose(2, 0, 1))
            return [logits, "--scores", "logits", "--guide", guide, "--threads", 4, *weights]

        for place in PLACES:
            for part in options.parts:
                image, truth = annotated.dubai_scene(f"tile{place}", f"00{part}")
                later, is_planted = second_date(image, truth, np.random.default_rng(int(place + part)))
                before, is_far = jobs.label(*model(image)).labels, ~ndimage.maximum_filter(is_planted, 2 * REACH + 1)
                read = [*model(later), "--previous", rasters.write(Path(scratch, "before.tif"), before)]
                for cost, count in counts.items():
                    differs = jobs.label(*read, *["--change-cost", cost] * (cost != "default")).labels != before
                    if cost == "0":
                        is_seen = differs & is_planted
                    count += [
                        it.sum() for it in (differs[is_far], is_far, differs[is_planted], is_planted, differs[is_seen])
                    ]
    for cost, (false, far, found, planted, kept) in counts.items():
        shares = f"{found / planted:.1%} of {planted:.0f} pixels, {kept / counts['0'][4]:.1%} of those found without"
        print(f"change cost {cost}: false change {false / far:.2%}, found {shares}")


if __name__ == "__main__":
    main()
