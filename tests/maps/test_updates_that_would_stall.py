"""An update does not give up while tiles within its reach could still help."""

import json

import numpy as np
import pytest

import rasters

pytestmark = pytest.mark.usefixtures("in_a_new_folder")


def faint_logits(seed):
    rng = np.random.default_rng(seed)
    truth = rng.integers(0, 3, (4, 3)).repeat(48, 0).repeat(48, 1)[:160, :128]
    return 0.3 * np.float32(2.0 * (np.arange(3)[:, None, None] == truth) + 0.2 * rng.normal(size=(3, 160, 128)))


@pytest.mark.parametrize("seed", [1000, 1004, 1014, 1018, 1049])
def test_an_update_under_never_beside_converges_where_its_parent_did(seed):
    with open("legend.json", "w") as file:
        json.dump({"classes": [{"name": "town", "never_beside": ["water"]}, {"name": "water"}, {"name": "oak"}]}, file)
    command = "label", "logits.tif", "--scores", "logits", "--legend", "legend.json", "--trust-input", "--tile", 32
    logits, (top, left) = faint_logits(seed), 32 * np.random.default_rng(seed).integers(0, 4, 2)
    rasters.write("logits.tif", logits)
    assert rasters.run(*command, "-o", "map.tif")["status"] == "converged"
    tile = np.s_[:, top : top + 32, left : left + 32]
    logits[tile] = faint_logits(seed + 1)[tile]
    rasters.write("logits.tif", logits)
    assert rasters.run(*command, "-o", "map.tif", "--update")["status"] == "converged"
