"""A script of several commands with keys is run again. For tests/cluster."""

import numpy as np
import pytest

import rasters
import rig


def script_of(cluster, folder):
    """Gives a function that runs one step on the same scores."""
    rasters.write(folder / "scores.tif", np.random.default_rng(1).normal(size=(4, 96, 96)).astype(np.float32))
    common = (folder / "scores.tif", *rasters.LOGITS, "--tile", 32, "--cluster", cluster.folder)

    def step(key, *options):
        rig.succeed("label", *common, "--key", folder.name + key, *options)
        rig.succeed("watch", folder.name + key, "--cluster", cluster.folder)

    return step


def pins(folder, count):
    pinned = np.full((1, 96, 96), 255, np.uint8)
    for number in range(count):
        pinned[0, 40 * number : 40 * number + 20, :20] = number + 1
    rasters.write(folder / f"pins{count}.tif", pinned)
    return "--update", "--pins", folder / f"pins{count}.tif"


BUG = pytest.mark.known_bug("U502")


@pytest.mark.parametrize(
    ("how", "updates"), [(["--detach"], 1), pytest.param([], 1, marks=BUG), pytest.param(["--detach"], 2, marks=BUG)]
)
def test_a_map_and_its_corrections(up, tmp_path, how, updates):
    step, out = script_of(up(3, "--allow-write", tmp_path), tmp_path), tmp_path / "map.tif"
    steps, maps = [(), *(pins(tmp_path, count + 1) for count in range(updates))], []
    for _ in range(2):
        for number, options in enumerate(steps):
            step(str(number), *options, *how, "-o", out)
        maps.append(out.read_bytes())
    assert maps[0] == maps[1]


@pytest.mark.parametrize("how", [["--upload"], pytest.param([], marks=BUG)])
def test_one_steps_map_is_the_next_ones_input(up, tmp_path, how):
    step = script_of(up(3, "--allow-write", tmp_path), tmp_path)
    for _ in range(2):
        step("first", "-o", tmp_path / "first.tif")
        step("second", "--previous", tmp_path / "first.tif", *how, "-o", tmp_path / "second.tif")
