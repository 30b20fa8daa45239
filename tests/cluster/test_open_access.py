"""Open bugs, which docs/known-issues.md or the README lists: reading the input of a finished job."""

import subprocess
from pathlib import Path

import numpy as np
import pytest

import jobs
import rasters
import rig
import users

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]
SMALL = "--nodes", 1, "--threads", 1, "--memory", "1GiB"


def new_folder(name):
    (folder := Path(name).absolute()).mkdir()
    return folder


def finish(cluster, token, request):
    job = users.submit(cluster, token, request | {"key": "k"})
    rig.until(lambda: users.state(cluster, job) == "done", "the job")
    return job


def guide_and_confidence(cluster, token, job):
    """The status of the guide, and the exit code of a fetch of the confidence."""
    Path("token").write_text(token)
    guide = users.ask(cluster.addresses()[0], token, "GET", f"jobs/{job}/guide?top=0&left=0&step=1")[0]
    words = (
        "fetch",
        job,
        "-o",
        "labels.tif",
        "--confidence",
        "sure.tif",
        "--cluster",
        cluster.folder,
        "--token-file",
        "token",
    )
    with subprocess.Popen(jobs.command(*words), stderr=subprocess.PIPE, text=True) as fetch:
        for line in fetch.stderr:
            if line.startswith("waiting for the cluster") and "--allow-read" in line:
                fetch.kill()
                return guide, "it waits for a root"
        return guide, fetch.wait()


def reads_after_the_scores_root_was_closed(folders, is_operator):
    kept, closed = new_folder("kept"), new_folder("closed")
    cluster = folders().up(*SMALL, roots=[kept, closed])
    token = cluster.token() if is_operator else users.add(cluster, "bob")
    scores = rasters.speckled(1, 64, 64, 3, 16)[1]
    reading = {"scores": "logits", "guide": str(rasters.write(kept / "guide.tif", np.uint8(20 * np.abs(scores))))}
    job = finish(cluster, token, {"model": str(rasters.write(closed / "scores.tif", scores)), "reading": reading})
    cluster.up("--reset-roots", roots=[kept])
    return guide_and_confidence(cluster, token, job)


@pytest.mark.known_bug("AC1", fails_with=", 1) == (200, 1)")
def test_a_user_gets_a_final_refusal_for_an_input_outside_the_roots_and_keeps_the_guide(folders):
    assert reads_after_the_scores_root_was_closed(folders, is_operator=False) == (200, 1)


def a_map_that_ada_shares(folders, side):
    root = new_folder("root")
    cluster = folders().up(*SMALL, "--allow-write", root, roots=[])
    ada, bob = users.add(cluster, "ada"), users.add(cluster, "bob")
    scores, out = rasters.write(root / "scores.tif", rasters.speckled(1, side, side, 3, 16)[1]), root / "map.tif"
    request = {"goal": "marginals", "model": str(scores), "reading": {"scores": "logits"}, "output": {"path": str(out)}}
    return cluster, finish(cluster, ada, request | {"share": ["*"]}), out, bob


def bobs_reads(folders, is_forgotten):
    cluster, adas, out, bob = a_map_that_ada_shares(folders, 64)
    bobs = finish(cluster, bob, {"model": str(out), "reading": {"scores": "probabilities", "guide": str(out)}})
    if is_forgotten:
        cluster.ask("forget", adas)
    return guide_and_confidence(cluster, bob, bobs)


@pytest.mark.known_bug("AC2", fails_with="bobs_reads(")
def test_a_job_on_a_map_that_was_never_unshared_keeps_its_confidence(folders):
    assert bobs_reads(folders, is_forgotten=True) == (200, 0)
