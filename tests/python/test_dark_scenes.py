"""Dark ground is not in other units."""

from pathlib import Path

import numpy as np
import pytest

from rasters import run, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

INFRARED = np.array([[120, 60, 40], [3200, 1600, 700], [2300, 3000, 2500]])
LAND = np.uint8(np.tile(np.arange(64) // 22, (64, 1)))


@pytest.mark.parametrize("is_a_lake", [False, pytest.param(True, marks=pytest.mark.known_bug("X485"))])
def test_a_lake_among_reflectances_is_learned_from(is_a_lake):
    noise = np.random.default_rng(0).uniform(0.8, 1.2, (3, 64, 64))
    for name, truth in ("a", LAND), ("b", 0 * LAND if is_a_lake else LAND.T):
        Path("scenes", name).mkdir(parents=True)
        write(f"scenes/{name}/features.tif", np.uint16(INFRARED[truth].transpose(2, 0, 1) * noise))
        write(f"scenes/{name}/annotations.tif", truth)
    run("learn", "scenes", "--labels", 3, "-o", "w.json", "--threads", 1)
