"""Tiles that take turns are asked in their turns, even if the weights have not changed."""

import json
import subprocess

import pytest

import jobs

both_ways = pytest.mark.parametrize("turns", [1, 16], ids=["control", "in-turns"])


def learn(folder, turns, *flags, killed_after=None):
    """The last event of a job, which may be killed once it has reported a round."""
    scenes = ["scenes:3x192x192,labels=5", "--labels", "5", "--turns", str(turns)]
    command = [jobs.binary().resolve(), "learn", *scenes, "--threads", "2", "--json", *flags]
    with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True) as process:
        for line in process.stdout:
            event = json.loads(line)
            if killed_after and event.get("round") == killed_after:
                process.kill()
                break
    return event


@both_ways
def test_a_kill_after_the_first_round_changes_no_bit(tmp_path, turns):
    undisturbed = learn(tmp_path, turns, "-o", "a.json")
    # The barrier only keeps the job from running far beyond the round at which it is to be killed.
    flags = "-o", "b.json", "--state", "state", "--rounds-ahead", "1"
    learn(tmp_path, turns, *flags, killed_after=1)
    resumed = learn(tmp_path, turns, *flags)
    assert resumed.get("digest") == undisturbed["digest"], resumed


@both_ways
def test_a_warm_start_reports_the_objective_of_all_tiles(tmp_path, turns):
    first = learn(tmp_path, turns, "-o", "a.json")
    second = learn(tmp_path, turns, "--weights", "a.json", "-o", "b.json")
    assert first["status"] == second["status"] == "converged"
    assert second["objective"] == pytest.approx(first["objective"], rel=0.2)
