"""How many of Dubai's scenes plain weights refuse, as they are and in wrong tones. It needs SEAMLINE_TEST_DATA."""

import tempfile
from collections import defaultdict
from pathlib import Path

import bench  # puts tools/ on the path

# isort: split
import numpy as np

import annotated
import jobs

PLACES = "1346"
# Each is a gain and an offset.
TONES = {
    "as it is": (1, 0),
    "x 0.7": (0.7, 0),
    "light haze": (0.8, 40),
    "inverted": (-1, 255),
    "x 0.35": (0.35, 0),
    "x 0.2": (0.2, 0),
    "washed out": (0.4, 150),
}


def main() -> None:
    refused: dict[tuple[str, str], dict[str, list[bool]]] = defaultdict(lambda: defaultdict(list))
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        for places in (PLACES, "346", "134", "1", "4"):
            train = [annotated.dubai_scene(f"tile{place}", f"00{part}") for place in places for part in "159"]
            scenes, weights = annotated.write(train, folder / places), folder / f"{places}.json"
            jobs.succeed("learn", scenes, "--labels", 5, "--windows", 0, "--max-rounds", 1, "-o", weights)
            for place, part in ((place, part) for place in PLACES for part in "234678"):
                image = annotated.dubai_scene(f"tile{place}", f"00{part}")[0]
                kind = "one place" if len(places) == 1 else "several", "seen" if place in places else "unseen"
                for name, (gain, offset) in TONES.items():
                    scene = annotated.write([(np.uint8(gain * np.float32(image) + offset),)], folder / "scene") / "00"
                    process = jobs.run("label", scene, "--weights", weights, "--dry-run", "-o", folder / "map.npy")
                    refused[kind][name].append(process.returncode == 2)
    bench.header("learned on", "place", *TONES)
    for kind, row in refused.items():
        bench.row(*kind, *(f"{sum(row[name])} of {len(row[name])}" for name in TONES))


if __name__ == "__main__":
    main()
