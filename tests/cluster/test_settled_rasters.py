"""What is settled about a raster when it is described holds on every node."""

import numpy as np
import pytest

import jobs

chips = pytest.importorskip("chips")

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("upload", [(), ("--upload",)])
def test_nodes_heed_an_alpha_empty_pixels_and_pins_on_a_part(calm, tmp_path, upload):
    wanted = chips.TRUTH % 3
    values = np.uint8([*(25 + 180 * (np.arange(3)[:, None, None] == wanted)), 255 * ~chips.HOLES])
    values[:3, 30:] = 0
    wanted[10:14, 20:24], wanted[:8], wanted[30:] = 2, 255, 255
    pins = chips.write(tmp_path / "pins.tif", np.full((4, 4), 2, np.uint8), transform=chips.moved(10, 20))
    options = (chips.write(tmp_path / "a.tif", values), "--scores", "probabilities", "--smoothing", 0.1, "--pins", pins)
    there = jobs.label(*options, "--tile", 16, "--cluster", calm.folder, *upload)
    assert (there.labels == wanted).all() and there.answer == jobs.label(*options, "--tile", 16).answer


def test_a_mistake_is_refused_before_it_reaches_the_nodes(calm, tmp_path):
    model = chips.write(tmp_path / "a.tif", chips.PROBABILITIES)
    assert "look like probabilities" in chips.refusal(tmp_path, model, "--cluster", calm.folder)
    assert chips.label(tmp_path, model, "--cluster", calm.folder, "--trust-input").shows(chips.TRUTH)
