"""A lost result is made again from files with new times, but only if they give the job's digest."""

import numpy as np
import pytest

import jobs
import rasters
import rig


def write_model(form, folder, seed):
    folder.mkdir(exist_ok=True)
    if form == "folder":
        return (rig.write_frustrated(folder, 64, seed),)
    return rasters.write(folder / "scores.tif", rasters.speckled(seed, 64, 64)[1]), *rasters.LOGITS


@pytest.mark.parametrize(("form", "seed_now"), [("raster", 1), ("folder", 1), ("raster", 2)])
def test_the_digest_judges_an_input_that_was_written_again(up, tmp_path, form, seed_now):
    cluster = up(1)
    client = cluster.follow(*write_model(form, tmp_path / "model", 1), "--tile", 32, "--max-rounds", 3)
    expected = client.job().labels
    rig.until(lambda: cluster.count_in_logs("is archived"), "the job to be archived")
    cluster.kill("n1")
    for segment in cluster.disk("n1").glob("files/*.log"):
        segment.unlink()
    write_model(form, tmp_path / "model", seed_now)
    cluster.start("n1")
    fetch = jobs.run("fetch", client.id(), "-o", tmp_path / "again.npy", "--cluster", cluster.folder)
    if seed_now == 1:
        assert fetch.returncode == 0, fetch.stderr
        assert np.array_equal(np.load(tmp_path / "again.npy"), expected)
    else:
        assert fetch.returncode == 1
        assert "scores.tif has changed" in fetch.stderr
