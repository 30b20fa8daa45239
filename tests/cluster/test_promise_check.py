"""The check that `make promises` runs is too long for every change. These tests keep it in step with its frozen list."""
import hashlib
import re
import subprocess
import sys
from pathlib import Path

import pytest

import jobs
from history import faults, maps, promises
from history.record import Record
from history.work import Reference, Work, strips
from promise_check import errands, fleet, greed, more_faults, outlining, patching, placing, privacy, reissuing, reviewers, series, stopped, strict, surveys, tap, turnover, upgrade

FOLDER = Path(strict.__file__).parent
LIST = (FOLDER / "PROMISES.md").read_text().partition("## Announced breaks")[0]
ROWS = re.findall(r"^\| (\d+) \| (.*?) \| (.*) \|$", LIST, re.MULTILINE)


def test_the_list_is_frozen():
    assert [int(number) for number, _, _ in ROWS] == list(range(1, 147))
    for rows, digest in ((ROWS[:109], "290c1cfebcfbcb6b"), (ROWS[109:126], "c61dfdf829a56c14"), (ROWS[126:135], "058b661fecfb0a47"), (ROWS[135:144], "754a7784a7fc0734"), (ROWS[144:], "97be55771cc11cb5")):
        words = "\n".join(promise for _, promise, _ in rows)
        assert hashlib.sha256(words.encode()).hexdigest()[:16] == digest, "no promise may be reworded"


def test_every_check_that_the_list_names_is_run():
    named = {name for _, _, rest in ROWS for name in re.findall(r"`(\w+)`", rest)} - set(more_faults.KINDS)
    run = {check.__name__ for check in (*promises.ALWAYS, *strict.ALWAYS, promises.nothing_is_recomputed)}
    assert named and not named - run


def test_every_promise_has_a_check_or_a_reason_for_having_none():
    lacks = (FOLDER.parent.parent / "journal/the-promise-checks.md").read_text().partition("## What the check lacks")[2]
    spans = re.findall(r"(\d+)(?: to (\d+))?", " ".join(re.findall(r"^\| .*? \| ([\d, to]+) \| .+ \|$", lacks, re.MULTILINE)))
    excused = {number for first, last in spans for number in range(int(first), int(last or first) + 1)}
    checked = {int(number) for number, _, rest in ROWS if re.search(r"`\w+`|All of A", rest.rpartition(" | ")[2])}
    assert checked | excused == set(range(1, 147))


def test_the_usual_runs_have_every_kind_of_fault():
    usual = {kind for _, names, *_ in more_faults.USUAL_RUNS.values() for kind in more_faults.kinds_named(names)}
    assert usual == set(more_faults.GROUPS["all"])


def test_a_quorum_that_is_to_be_lost_is_lost_even_if_the_leader_is_no_voter():
    voters = [0, 1, 2, 3, 4]
    timetable = faults.timetable(1, [faults.quorum_gone_for_good], 7, 5000)
    assert timetable and all(set(fault.line_up(6, voters)[:3]) <= set(voters) for fault in timetable)


def test_the_side_that_is_recovered_apart_never_has_the_quorum():
    """H89."""
    voters = [0, 1, 2, 4, 6]
    for fault in faults.timetable(1, [more_faults.recovery_beside_a_quorum, more_faults.troubled_merge], 7, 20_000):
        for leader in range(7):
            line = more_faults.line_up(fault, leader, voters)
            assert sum(line[place] in voters for place in fault.steps[0].who) <= 2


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


@pytest.mark.parametrize("fault", ["mostly_full_disks", "long_cut"])
@pytest.mark.parametrize("state", ["queued", "paused", "running"])
def test_full_disks_excuse_only_a_job_that_is_queued(fault, state):
    record = record_of_a_follower_that_sees_no_progress("no room", [])
    record.of("fault")[0]["fault"] = fault
    for sight in record.sights:
        sight.status["state"] = state
    is_excused = not list(strict.a_minority_costs_only_time(Record(record.entries), None))
    assert is_excused == ((fault, state) == ("mostly_full_disks", "queued"))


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


def record_of(*entries):
    start = {"op": "start", "nodes": ["first", "second"], "unix_time": 1000}
    return Record([{"began": 0, "ended": 0} | entry for entry in (start, *entries, {"op": "end", "ended": 100})])


def silences_around_a_recovery(state, silent_from, done_at, recovered=True):
    """A job stands at round 1. `cluster recover` runs from 36 s to 53 s, and a leader answers from 48 s on."""

    def status(op, time, **fields):
        reply = {"job": "j", "saved_round": 1, "state": "done" if time == done_at else state, "reason": "no leader" * (time < silent_from), "confirmed": time >= 48}
        return {"op": op, "began": time, "ended": time, "status": 200, "job": "j", "reply": reply, **fields}

    outcome = {"stdout": '{"recovered":true}' if recovered else '{"recovered":false}'}
    entries = [status("submit", 1, work=("label", "arrays", 1, 48, 48, 16, 150)), *(status("status", time) for time in range(2, done_at + 1))]
    record = record_of(*entries, {"op": "deed", "deed": "recover", "began": 36, "ended": 53, "outcomes": [outcome]})
    return list(strict.no_job_stands_still_in_silence(record, None))


@pytest.mark.parametrize("state", ["running", "publishing"])
def test_a_recovery_counts_from_its_leaders_first_answer(state):
    """H73."""
    assert not silences_around_a_recovery(state, silent_from=48, done_at=52)
    assert silences_around_a_recovery(state, silent_from=44, done_at=52)
    # These two had passed: the next 30 s count from the leader's return, and a recovery that changes nothing gives no more time.
    assert silences_around_a_recovery(state, silent_from=48, done_at=83)
    assert silences_around_a_recovery(state, silent_from=54, done_at=60, recovered=False)


def silences_in_a_standstill(*entries):
    """A job stands at round 1 from 1 s to 60 s, and says why from 20 s on, but in these entries."""
    statuses = [standing(time, reason="no leader" * (time >= 20)) for time in range(2, 61)]
    submission = standing(1) | {"op": "submit", "work": ("label", "arrays", 1, 48, 48, 16, 150)}
    record = record_of(*sorted([submission, *statuses, *entries], key=lambda entry: entry["ended"]))
    return list(strict.no_job_stands_still_in_silence(record, None))


def standing(time, **fields):
    reply = {"job": "j", "saved_round": 1, "state": "publishing", "reason": None, "confirmed": True} | fields
    return {"op": "status", "began": time, "ended": time, "status": 200, "job": "j", "reply": reply}


def test_an_answer_owes_a_reason_only_if_one_was_due_when_it_was_asked_for():
    assert not silences_in_a_standstill(standing(22) | {"ended": 32})
    assert silences_in_a_standstill(standing(31.5) | {"ended": 32})


def test_publishing_ends_a_standstill_only_by_getting_further_than_before():
    written = lambda time, progress: standing(time, output={"progress": progress})
    assert not silences_in_a_standstill(written(2, 0.5), written(40, 0.6), standing(45))
    assert silences_in_a_standstill(written(2, 0.5), written(40, 0.4), standing(45))
    assert silences_in_a_standstill(written(2, 0.5), written(10, 0.6), standing(45))


@pytest.mark.parametrize(("state", "told_after", "is_breach"), [("done", 13, False), ("done", 31, True), ("running", 4, False), ("running", 13, True)])
def test_in_a_shortage_the_stream_of_an_ended_job_gets_its_own_thirty_seconds(state, told_after, is_breach):
    probes = [{"op": "probe", "ended": time, "status": 200, "reply": {"machine": machine}} for time in (1, 99) for machine in "abc"]
    stream = {"job": "j", "stream": 7, "began": 40}
    events = [{"op": "event", **stream, "ended": 40 + late, "event": {"event": "paused" if late == told_after else "waiting", "reason": "why"}} for late in range(50)]
    record = record_of(standing(1, state=state), *probes, {"op": "watch", **stream, "ended": 40, "status": 200, "paused": False}, *events)
    assert bool(list(promises.a_shortage_pauses(record, None))) == is_breach


def silent_streams(folder, greeting=0.01, headers=0.01, first=0, second=0.5, stalls=(), deeds=(), unheard_refusals=0):
    """The breaches in one stream whose node takes so long for each of its packets. The recorder dawdles for 2 s at every step."""
    time, sequence, packets = 1010, 2**32 - 700, []
    packets += [tap.PACKET.pack(time + 1e-6 * step, 1, 40000, step % 2, (tap.SYN, tap.RESET)[step % 2], 0, 0) for step in range(2 * unheard_refusals)]
    time += 2e-6 * unheard_refusals
    steps = [(0, False, tap.SYN, 0), (0, True, tap.SYN, 0), (2, False, 0, 200), (greeting, True, 0, 600), (2, False, 0, 300)]
    steps += [(headers, True, 0, 150), (first, True, 0, 50), (second, True, 0, 50), (3, False, tap.FIN, 0), (2, True, 0, 24)]
    for delay, is_from_node, flags, length in steps:
        time += delay + 1e-6
        packets.append(tap.PACKET.pack(time, 1, 40000, is_from_node, flags, sequence % 2**32, length))
        sequence += (length or 1) * is_from_node
    (folder / "packets").write_bytes(b"".join(packets))
    (folder / "stalls").write_bytes(b"".join(tap.STALL.pack(1000 + began, 1000 + ended) for began, ended in stalls))
    stream = {"began": 10, "node": "second", "job": "j", "stream": 7}
    lines = [{"op": "event", **stream, "ended": ended, "received": 800, "event": {"event": "waiting"}} for ended in (18, 20)]
    entries = {"op": "watch", **stream, "ended": 16, "status": 200, "port": 40000}, *lines, *deeds
    record = record_of(*sorted(entries, key=lambda entry: entry.get("ended", 0)))
    record = record.with_entries(tap.timed_streams(record, folder))
    assert record.of("timed stream")
    return [complaint for complaint, _ in strict.a_line_every_second(record, None)]


def test_a_stream_is_held_to_one_second_of_its_nodes_own_time(tmp_path):
    assert not silent_streams(tmp_path, headers=0.95, second=0.99)
    assert silent_streams(tmp_path, second=1.05) == ["a node sent nothing for 1.05 s between two lines"]
    assert silent_streams(tmp_path, greeting=0.4, headers=0.4, first=0.4) == ["a node sent nothing for 1.20 s before its first line"]


def test_a_silence_is_excused_only_for_as_long_as_the_machine_or_the_node_stood_still(tmp_path):
    assert not silent_streams(tmp_path, second=1.5, stalls=[(14.5, 15.1)])
    assert silent_streams(tmp_path, second=1.5, stalls=[(14.5, 14.9), (11, 14)])
    freeze = lambda who: [{"op": "deed", "began": 14.5, "deed": "freeze", "who": [who], "outcomes": [None]}]
    assert not silent_streams(tmp_path, second=1.5, deeds=freeze(1))
    assert silent_streams(tmp_path, second=1.5, deeds=freeze(0))


def test_a_stream_that_times_out_is_timed_by_the_tap_until_its_last_line(tmp_path):
    """H74. The recorder writes something all the while, so it has no excuse of its own."""
    busy = [{"op": "tick", "ended": time / 4} for time in range(400)]
    timeout = {"op": "broken", "began": 10, "ended": 26, "node": "second", "job": "j", "stream": 7, "reply": "timed out"}
    power_cut = {"op": "deed", "began": 20.5, "ended": 100, "deed": "power_cut", "who": [1], "outcomes": [None]}
    assert not silent_streams(tmp_path, deeds=[*busy, timeout, power_cut])
    assert silent_streams(tmp_path, deeds=[*busy, timeout]) == ["a stream was silent for 6.0 s between two lines"]
    assert silent_streams(tmp_path, second=1.05, deeds=[*busy, timeout, power_cut]) == ["a node sent nothing for 1.05 s between two lines"]


def test_a_stream_that_was_asked_for_during_a_power_cut_is_timed_by_the_tap(tmp_path):
    """H86. The tap sees the kernel's refusals before the router drops them, so the client tries again until the node is back."""
    assert not silent_streams(tmp_path, unheard_refusals=2)
    assert silent_streams(tmp_path, second=1.05, unheard_refusals=2) == ["a node sent nothing for 1.05 s between two lines"]
    assert silent_streams(tmp_path, first=1.05, unheard_refusals=2) == ["a node sent nothing for 1.07 s before its first line"]


def catches(promise, entry, *forgeries):
    """The entry keeps the promise, and breaks it with each of these changes."""
    reference = Reference(jobs.binary())
    assert not list(promise(record_of(entry), reference))
    for forgery in forgeries:
        assert list(promise(record_of(entry | forgery), reference)), forgery


def test_a_wrong_request_that_is_taken_is_a_breach():
    catches(errands.wrong_requests_get_their_error, {"op": "wrong", "promise": 79, "allowed": errands.FENCED, "status": 422}, {"status": 200}, {"status": 500})


def test_a_later_job_that_a_revoked_token_sees_is_a_breach():
    catches(privacy.a_revoked_token_sees_nothing_newer, {"op": "look back", "status": 401}, {"status": 200})


def test_any_job_that_a_token_sees_long_after_its_revocation_is_a_breach():
    catches(privacy.a_revoked_token_soon_sees_no_job, {"op": "look on", "status": 503}, {"status": 200})


def test_a_submission_that_fails_at_once_is_a_breach():
    catches(promises.good_requests_are_served, {"op": "exit", "ended": 11, "job": None, "code": 1, "file": None}, {"ended": 1})


def test_a_job_that_goes_on_with_a_changed_input_is_a_breach():
    work = Work("label", "arrays", 1, 16, 16, 8, 3)
    report, failure = Reference(jobs.binary()).rounds(work)[2], {"state": "failed", "reason": "scores.npy has changed"}
    forgeries = {"last": failure | {"state": "running"}}, {"last": failure | {"reason": "no reason"}}, {"reports": [report | {"bound": report["bound"] + 1}]}
    catches(errands.a_changed_input_stops_its_job, {"op": "changed input", "work": work, "last": failure, "reports": [report]}, *forgeries)


def test_a_map_of_the_wrong_one_of_two_rivals_is_a_breach():
    reference, works, failed = Reference(jobs.binary()), strips(1)[:2], {"state": "failed"}
    (early, late), (early_map, late_map) = [{"state": "done", "done": reference.whole(work).done} for work in works], [reference.maps(work, ".vrt") for work in works]
    one_user = {"op": "rivals", "out": "a.vrt", "works": works, "users": ["ida", "ida"], "admissions": [200, 200], "ends": [failed, late], "readings": [late_map] * 2}
    forgeries = [{"readings": [late_map, early_map]}, {"readings": [early_map, late_map]}, {"readings": [late_map, late_map | {"sure": early_map["sure"]}]}]
    forgeries += [{"ends": [early, failed]}, {"ends": [failed, early]}, {"ends": [{"state": "publishing"}, late]}]
    catches(errands.the_later_job_keeps_its_out, one_user, *forgeries)
    two_users = one_user | {"users": ["ida", "jon"], "ends": [early, failed], "readings": [{}, early_map]}
    catches(errands.the_later_job_keeps_its_out, two_users, {"readings": [{}, late_map]}, {"ends": [early, late]}, {"ends": [failed, late]})


def test_a_survey_that_fails_or_has_other_bits_is_a_breach():
    done, file = surveys.alone(jobs.binary(), 1)
    done = done | {"stats": dict(zip(("cut_edges", "border_bytes"), done["stats"]))}
    entry = {"op": "survey", "seed": 1, "variant": [], "code": 0, "last": done, "file": file}
    catches(surveys.a_survey_gives_the_bits_of_one_process, entry, {"code": 1}, {"file": "other"}, {"last": done | {"bound": 0}})


def test_a_series_that_fails_breaks_a_rule_or_has_other_bits_is_a_breach():
    done, files = series.alone(jobs.binary(), 1, "merged series")
    done = done | {"stats": dict(zip(("cut_edges", "border_bytes"), done["stats"]))}
    entry = {"op": "history", "seed": 1, "kind": "merged series", "code": 0, "last": done, "files": files, "forbidden_steps": 0}
    forgeries = {"code": 1}, {"forbidden_steps": 1}, {"files": files | {"change": "other"}}, {"last": done | {"bound": 0}}
    catches(series.series_and_catalogues_give_the_bits_of_one_process, entry, *forgeries)


def test_a_large_map_that_is_missing_or_broken_is_a_breach():
    entry = {"op": "placed map", "state": "publishing", "allowed": [None], "map": None}
    catches(placing.a_placed_map_is_whole_and_the_latest, entry, {"state": "failed"}, {"map": "broken"}, {"allowed": [0]})


def test_a_detached_series_that_fails_or_mixes_its_editions_is_a_breach():
    old, new = (series.alone(jobs.binary(), seed, "series")[1] for seed in (1, 2))
    promise, mixed = reissuing.a_detached_series_appears_in_one_commit, old | {"2023": new["2023"]}
    entry = {"op": "reissued series", "state": "publishing", "allowed": [1, 2], "files": mixed}
    forgeries = {"state": "done", "allowed": [2]}, {"state": "cancelled", "allowed": [1]}, {"state": "failed"}, {"files": {"2023": new["2023"]}}
    catches(promise, entry, *forgeries)
    catches(promise, {"op": "reissue", "code": 0, "last": None}, {"code": 2})


def test_a_patched_map_that_is_mixed_or_broken_is_a_breach():
    promise, entry = patching.a_patched_map_is_whole_and_the_latest, {"op": "patched map", "allowed": [[0, 0], [1, 1]], "map": [1, 1]}
    catches(promise, entry, {"map": [0, 1]}, {"map": "broken"}, {"map": None})
    catches(promise, {"op": "patch", "code": 0, "last": {"event": "failed"}}, {"code": 1})


def test_polygons_that_fail_or_have_other_bytes_are_a_breach():
    entry = {"op": "outlines", "seed": 1, "code": 0, "last": None, "files": outlining.alone(jobs.binary(), 1)}
    catches(outlining.polygons_have_the_bytes_of_one_process, entry, {"code": 1}, {"files": {}})


def test_an_update_that_is_lost_has_other_bits_or_fails_without_a_rival_is_a_breach():
    reference, about = Reference(jobs.binary()), {"name": "a", "seed": 1}
    (_, base), (proof, corrected), *_ = reviewers.versions(reference.program, 1).items()
    update = about | {"op": "update", "began": 1, "ended": 2, "reviewer": 0, "code": 0, "last": dict(zip(reviewers.REPORTED, proof))}
    look, other = about | {"op": "reviewed map", "began": 3, "ended": 4}, update | {"began": 3, "ended": 4, "reviewer": 1}
    for promise, right, wrong in [
        (reviewers.no_correction_is_lost, look | corrected, look | base),
        (reviewers.an_update_gives_the_bits_of_one_process, look | corrected, look | {"map": "broken"}),
        (reviewers.an_update_gives_the_bits_of_one_process, other, other | {"last": update["last"] | {"bound": 0}}),
        (reviewers.only_a_rival_fails_an_update, other | {"began": 1, "code": 1}, other | {"code": 1}),
    ]:
        assert not list(promise(Record([update, right]), reference)) and list(promise(Record([update, wrong]), reference))


def test_a_forgotten_job_that_is_back_is_a_breach():
    promise, entry = stopped.a_forgotten_job_stays_forgotten, {"op": "haunt", "deed": "status", "status": 404, "reply": {}}
    catches(promise, entry, {"status": 200, "reply": {"confirmed": True}}, {"deed": "forget", "status": 200}, {"deed": "submit", "status": 200, "reply": {"confirmed": True}})


def test_a_cancel_a_forget_or_a_result_that_a_merge_loses_is_a_breach():
    reference, work = Reference(jobs.binary()), Work("label", "arrays", 1, 48, 48, 16, 30)
    best = max(number for number in range(1, 21) if reference.answer(work, number))
    status, answer = {"state": "cancelled", "saved_round": 20, "confirmed": True}, {"round": best, "answer": reference.answer(work, best)}

    def is_breach(confirmed, deed, outcome, reply=None, before=status):
        asked = [{"op": "stopping", "job": "j", "deed": each, "status": 200, "reply": before} for each in confirmed]
        after = {"op": "stopped", "began": 1, "job": "j", "deed": deed, "outcome": outcome, "reply": reply}
        return bool(list(stopped.a_stop_outlasts_a_merge(record_of({"op": "to be stopped", "job": "j", "work": work}, *asked, after), reference)))

    for later in ({}, {"saved_round": 25}, {"saved_round": 30, "state": "done"}):
        assert not is_breach(["cancel"], "status", 200, status | later)
    for forgery in ({"saved_round": 19}, {"state": "running"}, {"state": "failed"}, {"confirmed": False}):
        assert is_breach(["cancel"], "status", 200, status | forgery)
    assert is_breach([], "status", 200, status) and is_breach(["cancel"], "status", 200, status, before=status | {"state": "done"})
    assert not is_breach(["cancel"], "fetch", 200, answer)
    assert is_breach(["cancel"], "fetch", 200, answer | {"answer": "another"})
    assert best > 1 and is_breach(["cancel"], "fetch", 200, {"round": 1, "answer": reference.answer(work, 1)})
    assert all(is_breach(["cancel"], "fetch", outcome) for outcome in (404, 409, 410, 503))
    assert not is_breach(["cancel", "forget"], "status", 404)
    assert is_breach(["cancel", "forget"], "status", 200, status) and is_breach(["forget"], "fetch", 200, answer)
    assert len(list(stopped.every_stop_was_tried(record_of({"op": "recovery apart"}), None))) == 5


def test_a_cancelled_job_may_stay_behind_the_other_side_only_if_a_twin_does_not():
    status = lambda saved_round: {"state": "cancelled", "saved_round": saved_round, "confirmed": True}
    cancels = [{"op": "stopping", "job": "j", "deed": "cancel", "status": 200, "reply": status(at), "is_hidden": at == 10} for at in (10, 20)]
    for own, twins, is_breach in ((10, [20], False), (10, [], True), (10, [19], True), (9, [20], True)):
        after = {"op": "stopped", "began": 1, "job": "j", "deed": "status", "outcome": 200, "reply": status(own)}
        after["twins"] = [{"outcome": 200, "reply": status(at)} for at in twins]
        record = record_of({"op": "to be stopped", "job": "j", "work": strips(1)[0]}, *cancels, after)
        assert bool(list(stopped.a_stop_outlasts_a_merge(record, None))) == is_breach


def test_a_hoarder_who_is_not_refused_or_loses_a_job_is_a_breach():
    promise, hoard = greed.a_hoarder_is_refused_and_loses_nothing, {"op": "hoard", "jobs": 9, "last_status": 507, "last_reply": "1 MB are available"}
    catches(promise, hoard, {"last_status": 200}, {"last_reply": "no"}, {"jobs": 0})
    catches(promise, {"op": "release", "states": ["done"], "next_status": 200}, {"states": ["None", "done"]}, {"next_status": 507})


def test_a_fault_that_does_not_strike_or_an_errand_that_is_not_run_is_reported():
    catches(strict.every_fault_struck, {"op": "full etcd", "is_full": True}, {"is_full": False})
    catches(strict.every_fault_struck, {"op": "recovery apart", "code": 0, "stdout": '{"recovered":true}'}, {"code": 1}, {"stdout": '{"recovered":false}'})
    catches(greed.every_flood_struck, {"op": "flood", "connections": 2800}, {"connections": 900})
    assert len(list(errands.every_errand_was_run(record_of(), None))) == 5


def test_only_a_node_whose_input_fails_may_call_a_model_unreadable():
    fault = [{"op": "deed", "began": time, "ended": time, "deed": deed, "who": [1], "outcomes": [None]} for time, deed in ((10, "fail_input"), (20, "mend_input"))]
    for node, time, folder, is_breach in (("second", 15, "models", False), ("first", 15, "models", True), ("second", 25, "models", True), ("second", 15, "outputs", True)):
        refusal = {"op": "submit", "began": time, "ended": time, "node": node, "status": 422, "reply": {"message": f"cannot use a/{folder}/b"}}
        record = strict.without_rightful_failures(record_of(*fault, refusal))
        assert bool(list(promises.good_requests_are_served(record, None))) == is_breach


def moment(op, time, **fields):
    return {"op": op, "began": time, "ended": time, "status": 200, "job": "j", "node": "first", **fields}


def test_silent_deaths_after_which_no_new_job_ends_are_a_breach():
    fault = {"op": "fault", "fault": "silent_deaths", "ended": 50}, moment("deed", 10, deed="power_cut"), moment("deed", 45, deed="start")
    for admitted, done, is_breach in ((12, 20, False), (8, 20, True), (12, 47, True)):
        job = moment("submitted", admitted, work=strips(1)[0]), moment("event", done, event={"event": "done", "round": 2})
        assert bool(list(turnover.silent_voters_are_replaced(record_of(*fault, *job), None))) == is_breach


def test_a_node_that_keeps_restarting_excuses_no_wait():
    fault = [{"op": "fault", "fault": "constant_turnover", "ended": 72}, *(moment("deed", time, deed="kill") for time in range(0, 72, 8))]
    for wait, is_breach in ((25, False), (40, True)):
        fetches = [*(moment("fetch", time, status=503) for time in range(1, wait)), moment("fetch", wait, reply={"round": 1})]
        assert bool(list(turnover.lost_results_are_made_again_at_once(record_of(*fault, *fetches), None))) == is_breach
        statuses = [moment("submitted", 1, work=strips(1)[0]), *map(standing, range(1, wait)), standing(wait, state="done")]
        assert bool(list(strict.turnover_holds_no_job_up(record_of(*fault, *statuses), None))) == is_breach


def fleet_record(*entries, has_store=False):
    return Record([record_of().entries[0] | {"workers": ["second"], "has_store": has_store}, *record_of(*entries).entries[1:]])


def test_a_worker_that_leads_or_votes_is_a_breach():
    breaches = lambda *entries: list(fleet.workers_hold_no_office(fleet_record(*entries), None))
    assert not breaches(moment("probe", 1, reply={"leader": True}), moment("fault", 1, voters=[0]))
    assert breaches(moment("probe", 1, node="second", reply={"leader": True})) and breaches(moment("fault", 1, voters=[0, 1]))


def test_only_harm_to_the_core_nodes_of_a_cluster_without_a_store_excuses_recomputing():
    lost = moment("event", 20, event={"event": "recomputed"})
    for harmed_at, forgets, has_store, is_breach in ((10, True, False, False), (10, False, False, True), (30, True, False, True), (10, True, True, True)):
        record = fleet_record(moment("fault", harmed_at, forgets=forgets), lost, has_store=has_store)
        assert bool(list(fleet.no_saved_round_is_lost_with_a_machine(record, None))) == is_breach


def test_a_worker_that_does_not_leave_when_it_is_told_to_is_a_breach():
    notice = moment("fault", 0, fault="notice_to_workers") | {"ended": 60}, moment("deed", 1, deed="terminate", who=[1])
    for deaths, is_breach in (([(5, 0)], False), ([(5, -15)], True), ([(40, 0)], True), ([], True)):
        record = fleet_record(*notice, *(moment("death", time, who=1, code=code) for time, code in deaths))
        assert bool(list(fleet.a_worker_leaves_on_notice(record, None))) == is_breach


def test_with_a_store_only_one_side_of_a_recovery_may_confirm():
    job = lambda time, is_hidden: moment("submit" if not is_hidden else "aside", time, is_hidden=is_hidden, work=strips(1)[0], reply=standing(time)["reply"])
    apart = moment("recovery apart", 10), moment("deed", 50, deed="heal")
    for times, has_store, is_breach in (((5, 20), True, False), ((25, 20), True, True), ((25, 20), False, False), ((55, 20), True, False)):
        record = fleet_record(*apart, job(times[0], False), job(times[1], True), has_store=has_store)
        assert bool(list(fleet.one_side_confirms(record, None))) == is_breach


@pytest.mark.parametrize(("time", "right", "wrong"), [(5, 404, 200), (15, 200, 404), (25, 404, 200)])
def test_a_job_must_be_seen_while_it_is_shared_and_only_then(time, right, wrong):
    story = [moment("probe", second, reply={"has_leader": True}) for second in range(30)]
    story += [moment("share", 10, change="add"), moment("share", 20, change="remove")]
    for status in (right, wrong):
        record = record_of(*story, moment("peek", time, status=status, user="jon", view="/labels", reply={}))
        assert bool(list(privacy.a_job_is_seen_only_while_it_is_shared(record, None))) == (status == wrong)


def test_an_answer_that_an_upgrade_has_changed_is_a_breach():
    answer = {"status": 200, "round": 3, "answer": "a"}
    entry = {"op": "legacy", "question": ("fetch", "j"), "before": answer, "after": answer}
    forgeries = None, {"status": 404}, answer | {"answer": "b"}, answer | {"round": 4}
    catches(upgrade.an_upgrade_loses_nothing, entry, *({"after": after} for after in forgeries))
    catches(upgrade.an_upgrade_loses_nothing, entry | {"question": ("saved", "j"), "after": {"round": 4}}, {"after": {"round": 2}})


def test_a_leader_that_a_hung_output_has_moved_is_a_breach():
    fault = {"op": "fault", "fault": "hung_output_of_one", "ended": 42, "leader": 0}
    for node in ("first", "second"):
        record = record_of(fault, moment("probe", 30, node=node, reply={"leader": True}))
        assert bool(list(strict.a_hung_output_moves_no_leader(record, None))) == (node == "second")


def test_all_is_left_over_but_a_map_its_log_and_one_earlier_version():
    needed = ["map.vrt", "map.vrt.pieces/a/0.tif", "map.vrt.pieces/b/0.tif", ".seamline/map.vrt/log/01.json", ".seamline/map.vrt/kept/1/map.vrt"]
    assert not maps.needless([*needed, "sure.tif.aux.xml", "map.zarr/.zattrs", "map.zarr/labels/0/1"])
    for more in ("map.vrt.pieces/c/0.tif", ".seamline/map.vrt/kept/0/map.vrt", ".seamline/map.vrt/drafts/c/parts/map", "map.zarr/unfinished/labels/0.0"):
        assert maps.needless([*needed, more])


def test_the_check_says_why_it_cannot_run_and_does_not_pass(tmp_path):
    done = subprocess.run([sys.executable, FOLDER, tmp_path / "run"], env={"PATH": ""}, capture_output=True, text=True)
    assert done.returncode == 2 and "the sandbox needs" in done.stderr, done.stderr
