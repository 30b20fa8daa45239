"""Dark ground is not in other units."""

from pathlib import Path

import numpy as np
import pytest

from rasters import refusal, run, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

INFRARED = np.array([[120, 60, 40], [3200, 1600, 700], [2300, 3000, 2500]])
LAND = np.uint8(np.tile(np.arange(64) // 22, (64, 1)))
LEARN = "learn", "scenes", "--labels", 3, "-o", "w.json", "--threads", 1


def write_scene(name, truth, factor=1):
    noise = np.random.default_rng(0).uniform(0.8, 1.2, (3, 64, 64))
    Path("scenes", name).mkdir(parents=True)
    write(f"scenes/{name}/features.tif", np.uint16(factor * INFRARED[truth].transpose(2, 0, 1) * noise))
    write(f"scenes/{name}/annotations.tif", truth)


@pytest.mark.parametrize("is_a_lake", [False, True])
def test_a_lake_among_reflectances_is_learned_from(is_a_lake):
    write_scene("a", LAND)
    write_scene("b", 0 * LAND if is_a_lake else LAND.T)
    run(*LEARN)


def test_a_lake_does_not_vouch_for_a_scene_of_bytes():
    write_scene("land", LAND)
    write_scene("lake", 0 * LAND)
    write_scene("bytes", LAND, 255 / 10_000)
    assert "scenes/bytes" in refusal(*LEARN)


def test_a_lake_has_two_meanings_until_a_brighter_scene_has_water_too():
    """Its values would also do for bytes of red soil."""
    write_scene("lake", 0 * LAND)
    write_scene("dry", LAND.clip(1))
    assert "different units" in refusal(*LEARN)
    write_scene("shore", LAND, 2)
    run(*LEARN)
