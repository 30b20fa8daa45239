"""An input that is too large to upload runs on the nodes that can read it."""

import numpy as np
import pytest

import jobs
import rasters


@pytest.mark.parametrize("is_asked_first", [False, True])
def test_one_node_that_cannot_read_a_large_input_does_not_refuse_it(faults, up, tmp_path, is_asked_first):
    cluster = up(4, "--disk", "100MiB")
    scores = np.tile(rasters.speckled(1, 250, 250, classes=30)[1], (1, 4, 4))
    path = rasters.write(tmp_path / "mounted.tif", scores, tiled=True, compress="zstd", zstd_level=1)
    failing, sound = cluster.workers()[:2]
    faults.add("fail", "mounted.tif", cluster.pids[failing])
    label = "label", path, *rasters.LOGITS, "--max-rounds", 2
    assert jobs.run(*label, "--upload", "--detach", "--cluster", cluster.folder).returncode == 3
    asked = failing if is_asked_first else sound
    assert not cluster.ask(*label, "--dry-run", at=asked)[0].get("refusal")
    job = cluster.ask(*label, "--detach", at=asked)[0]["job"]
    assert cluster.ask("watch", job)[-1]["event"] == "done"
