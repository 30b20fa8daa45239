"""The check that `make promises` runs is too long for every change. These tests keep it in step with its frozen list."""
import hashlib
import re
import subprocess
import sys
from pathlib import Path

import pytest

from history import faults, promises
from history.record import Record
from promise_check import more_faults, strict

FOLDER = Path(strict.__file__).parent
LIST = (FOLDER / "PROMISES.md").read_text().partition("## The result at")[0]
ROWS = re.findall(r"^\| (\d+) \| (.*?) \| (.*) \|$", LIST, re.MULTILINE)


def test_the_list_is_frozen():
    assert [int(number) for number, _, _ in ROWS] == list(range(1, 110))
    words = "\n".join(promise for _, promise, _ in ROWS)
    assert hashlib.sha256(words.encode()).hexdigest()[:16] == "290c1cfebcfbcb6b", "no promise may be reworded"


def test_every_check_that_the_list_names_is_run():
    named = {name for _, _, rest in ROWS for name in re.findall(r"`(\w+)`", rest)} - set(more_faults.KINDS)
    run = {check.__name__ for check in (*promises.ALWAYS, *strict.ALWAYS, promises.nothing_is_recomputed)}
    assert named and not named - run


def test_the_usual_runs_have_every_kind_of_fault():
    usual = {kind for _, names in more_faults.USUAL_RUNS.values() for kind in more_faults.kinds_named(names)}
    assert usual == set(more_faults.GROUPS["all"])


def test_a_quorum_that_is_to_be_lost_is_lost_even_if_the_leader_is_no_voter():
    voters = [0, 1, 2, 3, 4]
    timetable = faults.timetable(1, [faults.quorum_gone_for_good], 7, 5000)
    assert timetable and all(set(fault.line_up(6, voters)[:3]) <= set(voters) for fault in timetable)


def record_of_a_follower_that_sees_no_progress(reason, second_opinions):
    """Its node shows round 1 throughout a fault of 42 s. Another node shows each of `second_opinions`: a time, a round and a state."""

    def status(op, time, saved_round, state, **fields):
        reply = {"job": "j", "saved_round": saved_round, "state": state, "reason": reason, "confirmed": bool(fields)}
        return {"op": op, "began": time, "ended": time, "status": 200, "job": "j", "reply": reply, **fields}

    entries = [status("submit", 1, 1, "running", work=("label", "arrays", 1, 48, 48, 16, 150))]
    entries += [status("status", time, 1, "paused" if reason else "running") for time in range(2, 42)]
    entries += [status("status", *opinion, is_second_opinion=True) for opinion in second_opinions]
    entries += [{"op": "fault", "began": 0, "ended": 42, "is_minor": True}]
    return Record(sorted(entries, key=lambda entry: entry["ended"]))


@pytest.mark.parametrize(
    ("second_opinions", "stands_still"),
    [
        ([(10, 150, "done")], False),
        ([(10, 5, "running"), (25, 9, "running"), (40, 12, "running")], False),
        ([(10, 1, "running"), (40, 1, "running")], True),
        ([(6, 5, "running"), (40, 5, "running")], True),
        ([(20, 0, "running")], True),
        ([], True),
    ],
)
def test_a_job_stands_still_unless_some_node_shows_that_it_moved(second_opinions, stands_still):
    """H22."""
    record = record_of_a_follower_that_sees_no_progress("no leader", second_opinions)
    assert bool(list(strict.a_minority_costs_only_time(record, None))) == stands_still


def test_a_second_opinion_does_not_excuse_a_node_that_gives_no_reason():
    """H22."""
    record = record_of_a_follower_that_sees_no_progress(None, [(10, 150, "done")])
    assert list(strict.no_job_stands_still_in_silence(record, None))


@pytest.mark.parametrize(("last_round", "is_breach"), [(1, True), (9, False)])
def test_a_second_opinion_owes_a_reason_too_if_no_node_shows_progress(last_round, is_breach):
    """H22. The follower's own node gives its reason."""
    record = record_of_a_follower_that_sees_no_progress("no leader", [(10, 1, "running"), (20, last_round, "running"), (35, last_round, "running")])
    for sight in record.sights:
        if sight.entry.get("is_second_opinion"):
            sight.status["reason"] = None
    assert bool(list(strict.no_job_stands_still_in_silence(record, None))) == is_breach


def test_the_check_says_why_it_cannot_run_and_does_not_pass(tmp_path):
    done = subprocess.run([sys.executable, FOLDER, tmp_path / "run"], env={"PATH": ""}, capture_output=True, text=True)
    assert done.returncode == 2 and "the sandbox needs" in done.stderr, done.stderr
