"""Times every feature through each interface, on a small and a large input, beside another build.

    python benches/features.py OTHER_PROGRAM OTHER_PYTHON [--only WORD,...]

The two builds take turns, on inputs from fresh seeds. A time is that of the whole command, or of the call in Python.
Within a build, every interface must give the same answer. The table lists the worst ratios first.
"""

import contextlib
import json
import statistics
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

import bench
import check
import jobs
import rasters

SIDES = {"small": 256, "large": 2048}
NODES, THREADS = 4, 2

CALL = """
import json, sys, time
import seamline
goal, model, output, keywords = json.loads(sys.argv[1])
began = time.perf_counter()
if goal == "predict":
    result = seamline.predict(lambda window: window / 50 - 2, model, output)
else:
    result = getattr(seamline, goal)(model, output, **keywords)
print(json.dumps({"seconds": time.perf_counter() - began, "digest": getattr(result, "digest", None)}))
"""


@dataclass
class Build:
    name: str
    program: Path
    python: Path


@dataclass
class Feature:
    """Its paths are relative to the folder of the inputs."""

    goal: str
    model: str
    output: str
    keywords: dict[str, Any]
    interfaces: tuple[str, ...] = ("command", "python", "cluster")


def features(side: int, seed: int) -> dict[str, Feature]:
    logits, graph = {"scores": "logits"}, f"regions:{side * 8},seed={seed}"
    window, few = {"window": f"0,0,{side // 2}x{side // 2}"}, {"max_rounds": 10}
    return {
        "label a mosaic": Feature("label", f"mosaic:{2 * side}x{2 * side},seed={seed}", "a.npy", {}),
        "label a GeoTIFF": Feature("label", "logits.tif", "a.tif", logits),
        "label a Zarr": Feature("label", "logits.zarr", "a.zarr", logits),
        "label with a guide": Feature("label", "logits.tif", "a.vrt", logits | {"guide": "image.tif"}),
        "label with pins": Feature("label", "logits.tif", "a.tif", logits | {"pins": "pins.tif"}),
        "label with a confidence": Feature("label", "logits.tif", "a.tif", logits | {"confidence": "out/b.tif"}),
        "label with weights": Feature("label", "logits.tif", "a.tif", {"weights": "weights.json"}),
        "marginals of a grid": Feature("marginals", "logits.tif", "a.tif", logits | window | few),
        "learn from scenes": Feature("learn", "scenes", "a.json", {"labels": 5} | few),
        "label a graph": Feature("label", graph, "a.npy", few),
        "marginals of a graph": Feature("marginals", f"{graph},labels=6", "a.npy", few),
        "learn from a graph": Feature("learn", "parcels", "a.json", {"labels": 6} | few),
        "evaluate": Feature("evaluate", "truth.tif", "", {}, ("command",)),
        "predict": Feature("predict", "image.tif", "a.zarr", {}, ("python",)),
    }


def write_inputs(side: int, seed: int, other: Build) -> None:
    """Into the present folder. The other build makes what is stored, since ours must open that too."""
    truth, logits = rasters.speckled(seed, side, side)
    truth, draw = truth.astype(np.uint8), np.random.default_rng(seed)
    rasters.write(Path("logits.tif"), logits, "COG")
    rasters.as_xarray(logits).to_zarr("logits.zarr", zarr_format=2, encoding={"logits": {"chunks": (5, 256, 256)}})
    image = draw.integers(0, 200, (3, 5))[:, truth] + draw.integers(0, 50, (3, side, side))
    rasters.write(Path("image.tif"), image.astype(np.uint8), "COG")
    rasters.write(Path("truth.tif"), truth[None], "COG")
    rasters.write(Path("pins.tif"), np.where(draw.random(truth.shape) < 0.01, truth, 255)[None], "COG")
    Path("scenes/one").mkdir(parents=True)
    np.save("scenes/one/features.npy", np.ascontiguousarray(logits.transpose(1, 2, 0)[: side // 2, : side // 2]))
    np.save("scenes/one/annotations.npy", truth[: side // 2, : side // 2])
    run(other.program, "learn", "scenes", "--labels", 5, "--max-rounds", 5, "-o", "weights.json")
    run(other.program, "export", f"regions:{side * 8},seed={seed},labels=6,features", "-o", "parcels")


def run(*command: object) -> tuple[str, float]:
    process, cost = bench.measure(*command)
    return jobs.output_of(process), cost.seconds


@contextlib.contextmanager
def cluster(build: Build) -> Iterator[None]:
    flags = ("--nodes", NODES, "--threads", THREADS, "--memory", "4GiB", "--allow-read", Path.cwd())
    try:
        run(build.program, "cluster", "up", build.name, *flags)
        yield
    finally:
        run(build.program, "cluster", "down", build.name)


def use(build: Build, feature: Feature, interface: str) -> tuple[float, str | None]:
    """The seconds, and the answer's digest."""
    with bench.scratch() as folder:
        Path("out").unlink(missing_ok=True)
        Path("out").symlink_to(folder)
        output = f"out/{feature.output}"
        keywords = feature.keywords | (
            {"cluster": build.name} if interface == "cluster" else {"threads": NODES * THREADS}
        )
        if feature.goal == "evaluate":
            return run(build.program, "evaluate", feature.model, "pins.tif")[1], None
        if interface == "python":
            said = json.loads(
                run(build.python, "-c", CALL, json.dumps([feature.goal, feature.model, output, keywords]))[0]
            )
            return said["seconds"], said["digest"]
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in keywords.items()]
        events, seconds = run(build.program, feature.goal, feature.model, "-o", output, "--json", *flags)
        return seconds, next(event["digest"] for event in jobs.events_of(events) if event["event"] == "done")


def main() -> None:
    cli = bench.parser(__doc__)
    cli.add_argument("program", type=Path, help="the other build's")
    cli.add_argument("python", type=Path, help="an interpreter that has the other build's package")
    cli.add_argument("--only", default="", help="time only the features that have one of these words in their names")
    arguments = cli.parse_args()
    ours = Build("ours", jobs.binary(), Path(sys.executable))
    other = Build("other", arguments.program.absolute(), arguments.python.absolute())
    times: dict[tuple[str, str, str], dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for seed in bench.seeds(arguments):
        builds = [ours, other] if seed % 2 else [other, ours]
        for size, side in SIDES.items():
            with bench.scratch() as folder, contextlib.chdir(folder), cluster(ours), cluster(other):
                write_inputs(side, seed, other)
                for name, feature in features(side, seed).items():
                    if not any(word in name for word in arguments.only.split(",")):
                        continue
                    digests: dict[str, str | None] = {}
                    for interface in feature.interfaces:
                        for build in builds:
                            seconds, digest = use(build, feature, interface)
                            times[name, interface, size][build.name].append(seconds)
                            check.require(
                                digests.setdefault(build.name, digest) == digest, f"{name}: {interface} differs"
                            )

    ratios = {key: [a / b for a, b in zip(both["ours"], both["other"])] for key, both in times.items()}
    bench.header("Feature", "Interface", "Input", "Ours, s", "The other, s", "Median ratio", "Worst")
    for key in sorted(ratios, key=lambda key: -statistics.median(ratios[key])):
        figures = [*map(statistics.median, (times[key]["ours"], times[key]["other"], ratios[key])), max(ratios[key])]
        bench.row(*key, *(f"{figure:.2f}" for figure in figures))


if __name__ == "__main__":
    main()
