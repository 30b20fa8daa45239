"""An update mends what an earlier release's `--min-area` has broken."""

from pathlib import Path

import numpy as np
import pytest

import corpus
import rasters

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]


def forbidden_contacts(labels):
    return sum((it[1:] + it[:-1] == 1).sum() for it in (labels, labels.T))


def ruled_out_pixels(labels):
    return (np.take_along_axis(rasters.read("patches/masked-scores.tif"), labels[None], 0) == -1e4).sum()


@pytest.mark.parametrize("name, faults", [("apart", forbidden_contacts), ("masked", ruled_out_pixels)])
def test_an_update_merges_an_earlier_releases_map_again_once(name, faults):
    command, out = corpus.unpack("0.5.0", "patches", Path.cwd())[name].split(), f"patches/{name}.tif"
    assert faults(rasters.read(out)) > 0
    rasters.run(*command, "-o", out, "--update")
    assert faults(rasters.read(out)) == 0
    assert rasters.run(*command, "-o", out, "--update")["update"]["changed_tiles"] == 0
