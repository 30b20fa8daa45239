"""A command that succeeds has written every file that it names."""

import numpy as np
import pytest

import jobs
import rasters

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("flags", [["--update"], pytest.param([], id="control")])
def test_a_repeated_update_leaves_no_certificate_of_its_parent(disk, nights, tmp_path, flags):
    command = *nights[0].command, "-o", disk.url("map.tif"), "--certificate", disk.url("proof.npz")
    jobs.output_of(disk.run(*command))
    old = disk.files()["proof.npz"]
    pins = rasters.write(tmp_path / "pins.tif", np.ones((9, 9), np.uint8))
    change = *flags, "--pins", pins, "--state", tmp_path / "state"
    # This leaves what a kill between the map and the certificate does.
    jobs.output_of(disk.run(*command[:-2], *change))
    assert disk.run(*command, *change).returncode != 0 or disk.files()["proof.npz"] != old
    jobs.output_of(disk.run(*command, *change[:-2]))
    assert disk.files()["proof.npz"] != old
