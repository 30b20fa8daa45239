"""A worker that is forked while the engine is at work shares nothing with that work."""

import subprocess
import sys

import pytest

FORKING = """
import os, signal, sys, threading, numpy as np, seamline
scores = np.random.default_rng(0).normal(size=(3, 40, 40)).astype(np.float32)

def call(**options):
    return seamline.label(scores, scores="logits", threads=1, trust_input=True, **options).digest

def fork(is_renewed, generations=2):
    inherited = seamline._native.Call
    if child := os.fork():
        assert not os.waitpid(child, 0)[1]
        return
    signal.alarm(100)
    assert call() == digest and (seamline._native.Call is not inherited) == is_renewed
    seamline.predict(np.copy, scores, f"{os.getpid()}.zarr", 32, 0)
    if is_renewed and generations > 1:
        call(progress=lambda event: event["event"] == "done" and fork(True, 1))
    os._exit(0)

digest = call()
if sys.argv[1] == "in a call":
    call(progress=lambda event: event["event"] == "done" and fork(True))
else:
    has_begun, may_end = threading.Event(), threading.Event()
    other = threading.Thread(target=lambda: call(progress=lambda _: has_begun.set() or may_end.wait()), daemon=True)
    other.start()
    has_begun.wait()
    if sys.argv[1] == "after a call":
        may_end.set()
        other.join()
    fork(other.is_alive())
    may_end.set()
    other.join()
"""


@pytest.mark.parametrize("moment", ["in a call", "beside a call", "after a call"])
def test_a_worker_gets_an_engine_of_its_own_only_if_it_needs_one(tmp_path, moment):
    subprocess.run([sys.executable, "-W", "ignore", "-c", FORKING, moment], cwd=tmp_path, check=True)


FIRST_CALL = """
import os, signal, sys, tempfile, threading, seamline
has_begun, may_end = threading.Event(), threading.Event()
other = threading.Thread(target=seamline.label, args=["mosaic:16x16"], daemon=True)

def hold(event, _):
    if event == "open" and threading.current_thread() is other and tempfile.tempdir is None:
        has_begun.set()
        may_end.wait()

tempfile.tempdir = None
sys.addaudithook(hold)
other.start()
assert has_begun.wait(60)
if not (child := os.fork()):
    signal.alarm(60)
    seamline.label("mosaic:16x16")
    os._exit(0)
os._exit(bool(os.waitpid(child, 0)[1]))
"""


def test_a_worker_can_be_forked_while_a_call_looks_for_the_temporary_folder():
    subprocess.run([sys.executable, "-W", "ignore", "-c", FIRST_CALL], check=True)
