"""What only a disk can take is refused for a URL, and leaves no local folder of that name."""

import subprocess

import numpy as np
import pytest

import jobs
import seamline

URL = "s3://bucket/model"


@pytest.fixture(autouse=True)
def nothing_is_written(tmp_path, monkeypatch):
    (here := tmp_path / "here").mkdir()
    monkeypatch.chdir(here)
    yield
    assert not list(here.iterdir())


@pytest.mark.parametrize("command", ["export mosaic:8x8 -o", "label mosaic:8x8 -o map.npy --state"])
def test_a_command_makes_no_folder_of_a_url(command):
    refused = subprocess.run(jobs.command(*command.split(), URL), capture_output=True, text=True)
    assert refused.returncode == 2 and "is a URL" in refused.stderr


def test_a_model_is_not_saved_to_a_url():
    with pytest.raises(seamline.BadInput, match="is a URL"):
        seamline.Grid(np.zeros((8, 8, 3), np.int16), 1, 1).save(URL)
