"""The rasters' scratch space keeps within a node's disk, and no job depends on it."""

import contextlib
import os
import time
from pathlib import Path

import numpy as np
import pytest

import jobs
import rasters
import rig


@pytest.fixture
def strips(tmp_path):
    """Compressed strips go to the scratch space. These take 128 MiB there."""
    logits = np.tile(np.float64(rasters.speckled(5, 256, 256, classes=16, noise=0.3)[1]).round(), (1, 4, 4))
    return (
        rasters.write(tmp_path / "a.tif", logits, compress="zstd", blockysize=16),
        "--scores",
        "logits",
        "--max-rounds",
        1,
    )


def bytes_held(group, folder):
    files = {}
    for pid in rig.processes_in(group):
        with contextlib.suppress(OSError):
            for link in Path(f"/proc/{pid}/fd").iterdir():
                if os.readlink(link).startswith(str(folder)):
                    files[link.stat().st_ino] = 512 * link.stat().st_blocks
    return sum(files.values())


def test_a_node_keeps_its_scratch_space_within_its_disk(up, strips, tmp_path, monkeypatch):
    expected = jobs.label(*strips)
    (folder := tmp_path / "scratch").mkdir()
    monkeypatch.setenv("TMPDIR", str(folder))
    cluster = up(1, "--disk", "96MiB")
    client, most = cluster.follow(*strips), 0
    while client.process.poll() is None:
        most = max(most, *(bytes_held(group, folder) for group in cluster.pids.values()))
        time.sleep(0.01)
    assert client.job().answer == expected.answer
    assert 0 < most <= 96 << 20


def test_a_node_that_cannot_write_scratch_space_does_without(up, strips, tmp_path, monkeypatch):
    expected = jobs.label(*strips)
    with monkeypatch.context() as patch:
        patch.setenv("TMPDIR", str(tmp_path / "absent"))
        cluster = up(1)
    assert cluster.follow(*strips).job().answer == expected.answer
