"""A call's result is the version that it has committed, and its process stays its caller's."""

import os
import subprocess
import sys
import textwrap
from pathlib import Path

import numpy as np
import pytest

import jobs
import rasters
import rig
import seamline

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore::seamline.NotConverged")]
LEARNING = {"labels": 3, "max_rounds": 2, "threads": 1}


def scenes(seed, side):
    truth, logits = rasters.speckled(seed, side, side, 3, parcel=8)
    return [seamline.Scene(logits, truth)]


def when_done(act):
    return lambda event: event["event"] == "done" and act()


def test_a_result_is_its_own_after_the_working_folder_has_changed():
    os.mkdir("south")
    seamline.label("mosaic:64x64,seed=3", "south/labels.npy", threads=1)
    result = seamline.label("mosaic:64x64", "labels.npy", threads=1, progress=when_done(lambda: os.chdir("south")))
    assert np.array_equal(result.labels, seamline.label("mosaic:64x64", threads=1).labels)


def test_a_result_is_never_that_of_a_writer_who_came_before_the_call_returned():
    rival = when_done(lambda: jobs.succeed("label", "mosaic:64x64,seed=3", "-o", "labels.npy"))
    with pytest.raises(seamline.Failed, match="no longer holds"):
        np.asarray(seamline.label("mosaic:64x64", "labels.npy", threads=1, progress=rival))
    rival = when_done(lambda: seamline.learn(scenes(2, 32), "weights.json", **LEARNING))
    with pytest.raises(seamline.Failed, match="no longer holds"):
        seamline.learn(scenes(1, 32), "weights.json", progress=rival, **LEARNING)


def test_weights_are_not_published_before_they_are_validated():
    """The held-out scenes are so many that the interrupt comes long before their end."""

    def interrupt(event):
        if event.get("step") == "validating":
            raise KeyboardInterrupt

    Path("weights.json").write_text("{}")
    with pytest.raises(KeyboardInterrupt):
        held_out = "scenes:200x2048x2048,labels=3"
        seamline.learn(
            "scenes:1x64x64,labels=3",
            "weights.json",
            validate=held_out,
            trust_input=True,
            progress=interrupt,
            **LEARNING,
        )
    assert Path("weights.json").read_text() == "{}"


def test_equal_scenes_give_equal_files_of_weights():
    for name in ("first.json", "second.json"):
        seamline.learn(scenes(1, 32), name, **LEARNING)
    assert Path("first.json").read_text() == Path("second.json").read_text()


def run_beside_a_graph(side, text):
    index = np.arange(side * side).reshape(side, side)
    pairs = np.concatenate([np.stack([it[:-1].ravel(), it[1:].ravel()], 1) for it in (index, index.T)])
    seamline.Graph(np.random.default_rng(0).normal(size=(side * side, 2))).add_potts(pairs, cost=0.3).save("graph")
    subprocess.run([sys.executable, "-W", "ignore", "-c", textwrap.dedent(text)], check=True, timeout=rig.HANG_SECONDS)


def test_the_callers_handler_of_sigterm_works_while_a_graph_is_cut_and_afterwards():
    script = """
        import signal, threading, seamline
        signal.signal(signal.SIGTERM, lambda *_: None)
        results = []
        call = threading.Thread(target=lambda: results.append(seamline.label("graph", tile=200, max_rounds=1, threads=1)))
        call.start()
        while call.is_alive():
            signal.raise_signal(signal.SIGTERM)
            call.join(0.001)
        signal.raise_signal(signal.SIGTERM)
        signal.raise_signal(signal.SIGTERM)
        assert results
    """
    run_beside_a_graph(100, script)
