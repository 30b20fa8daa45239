"""A lost result is made again from files with new times, but only if they give the job's digest."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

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


def test_a_fetch_waits_for_over_a_minute_while_its_result_is_being_made_again(folders, tmp_path):
    def fetch(name):
        words = "fetch", client.id(), "-o", tmp_path / name, "--cluster", cluster.folder
        return jobs.run(*words, timeout=rig.HANG_SECONDS)

    def signal_children(number):
        has_any = False
        for listing in Path(f"/proc/{cluster.pids['n1']}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                for pid in listing.read_text().split():
                    if b"quarantine" in Path(f"/proc/{pid}/cmdline").read_bytes():
                        os.kill(int(pid), number)
                        has_any = True
        return has_any

    cluster = folders().up("--nodes", 1, "--threads", 1)
    (model := tmp_path / "model").mkdir()
    rounds = "--tolerance", 0, "--max-rounds", 400, "--patience", 400
    client = cluster.follow(rig.write_frustrated(model, 128, 1), "--tile", 32, *rounds)
    expected = client.job().labels
    rig.until(lambda: cluster.count_in_logs("is archived"), "the job to be archived")
    cluster.kill("n1")
    for segment in cluster.disk("n1").glob("files/*.log"):
        segment.unlink()
    cluster.start("n1")
    with ThreadPoolExecutor() as pool:
        fetches, end = [pool.submit(fetch, name) for name in ("again.npy", "again.tif")], time.monotonic() + 78
        while time.monotonic() < end:
            time.sleep(2 * signal_children(signal.SIGSTOP))
            signal_children(signal.SIGCONT)
            time.sleep(0.01)
        assert not any(it.done() for it in fetches), [it.result().stderr for it in fetches]
    assert [it.result().returncode for it in fetches] == [0, 0]
    assert np.array_equal(np.load(tmp_path / "again.npy"), expected)
