"""Calls that are repeated, or made in a forked process."""

import subprocess
import sys

import dask.array
import numpy as np
import pytest

import rasters
import rig
import seamline

pytestmark = pytest.mark.usefixtures("in_a_new_folder")
LOGITS = rasters.speckled(1, 64, 64, 3)[1]

FORKING = """
import os, signal, threading, seamline
def call():
    seamline.label("scores.tif", scores="logits", threads=1)
def keep_calling():
    while not has_ended.is_set():
        call()
call()
has_ended, workers = threading.Event(), []
threading.Thread(target=keep_calling).start()
for _ in range(12):
    if not (pid := os.fork()):
        signal.alarm(10)
        call()
        os._exit(0)
    workers.append(pid)
has_ended.set()
assert not any([os.waitpid(pid, 0)[1] for pid in workers])
"""


def test_an_update_that_has_ended_can_be_repeated():
    scores = rasters.write("scores.tif", LOGITS)
    seamline.label(scores, "map.tif", scores="logits")
    how = {"pins": rasters.write("pins.tif", np.ones((9, 9), np.uint8)), "update": True, "state": "state"}
    first, second = (seamline.label(scores, "map.tif", scores="logits", **how) for _ in range(2))
    assert first.digest == second.digest and first.rounds == second.rounds
    rasters.write("pins.tif", np.full((9, 9), 2, np.uint8))
    with pytest.raises(seamline.BadInput, match="input has changed"):
        seamline.label(scores, "map.tif", scores="logits", **how)


@pytest.mark.parametrize("kind", ["grid", "graph", "lazy", "array", "lazy pins", "legend", "scenes"])
def test_a_call_under_a_key_can_be_repeated_while_the_first_still_waits(tmp_path, kind):
    def call(**options):
        goal = seamline.learn if kind == "scenes" else seamline.label
        return goal(model, cluster=cluster.folder, key=str(tmp_path), **reading, **options)

    scores, truth, logits = rasters.write("scores.tif", LOGITS), LOGITS.argmax(0).astype("u1"), {"scores": "logits"}
    model, reading = {
        "grid": (seamline.Grid(LOGITS, 1.0, 1.0), {}),
        "graph": (seamline.Graph(LOGITS.reshape(-1, 3)).add_potts([[0, 1]], 1), {}),
        "lazy": (dask.array.from_array(LOGITS), logits),
        "array": (LOGITS, logits),
        "lazy pins": (scores, logits | {"pins": dask.array.from_array(truth)}),
        "legend": (scores, logits | {"legend": {"classes": [{"name": name} for name in "abc"]}}),
        "scenes": ([seamline.Scene(LOGITS, truth)], {"labels": 3}),
    }[kind]
    cluster = rig.Cluster(tmp_path / "cluster")
    try:
        cluster.up("--nodes", 3, "--threads", 1)
        assert call(progress=lambda event: event["event"] == "submitted" and call()).converged
    finally:
        cluster.close()


def test_a_process_that_is_forked_during_a_call_can_make_its_own():
    rasters.write("scores.tif", LOGITS)
    subprocess.run([sys.executable, "-W", "ignore", "-c", FORKING], check=True)
