"""Many clients on every node while machines fail, with the record held against the promises by tools/history.

Then the checker is checked: each forgery changes the true record in one place, and must be caught by its promise.
"""
import itertools
import json
import os
import shutil
import time

import jobs
import rig
from history import access, maps, promises
from history.clients import Recorder
from history.record import Record, earliest
from history.work import Reference

SEED = int(os.environ.get("SEAMLINE_TEST_SEED", 0))


def do_harm(cluster, go_on, spare):
    cluster.kill(victim := cluster.leader())
    go_on()
    cluster.start(victim)
    for seconds in (2, None):
        cluster.freeze(victim := cluster.leader())
        time.sleep(seconds) if seconds else go_on()
        cluster.thaw(victim)
        go_on()

    cluster.freeze(victim)
    cluster.copy_disk(victim, spare)
    cluster.thaw(victim)
    go_on()
    for put_back in (lambda: None, lambda: shutil.move(spare, cluster.disk(victim))):
        cluster.kill(victim)
        cluster.wipe(victim)
        put_back()
        cluster.start(victim)
        go_on()

    cluster.kill(*cluster.pids)
    cluster.start(*cluster.pids)
    go_on()


def test_the_record_keeps_every_promise_and_no_forgery_of_it_does(up, tmp_path):
    (outputs := tmp_path / "outputs").mkdir()
    cluster, reference = up(4, f"--allow-write={outputs}"), Reference(jobs.binary())
    nodes = [node["address"] for node in cluster.nodes().values()]
    load = {"side": 40, "clients": 25, "works": 3, "outputs": outputs, "shared": tmp_path / "models"}
    recorder = Recorder(tmp_path / "record", nodes, cluster.credentials, jobs.binary(), SEED, **load).start()

    def go_on():
        wanted = recorder.finished + 3
        rig.until(lambda: recorder.finished >= wanted, "more jobs to finish")

    try:
        go_on()
        do_harm(cluster, go_on, tmp_path / "old disk")
        rig.until(lambda: not recorder.unfinished and not recorder.unpublished, "a job of every kind to finish")
        recorder.finish(rig.HANG_SECONDS)
    finally:
        recorder.stop()
    true = Record.read(tmp_path / "record").with_logs(cluster.folder.glob("logs/*.log"))
    assert not promises.breaches(true, reference), f"see: python3 tools/history check {tmp_path / 'record'}"

    count = lambda promise, record: sum(1 for _ in promise(record, reference))
    for promise, forge in FORGERIES:
        record = Record(json.loads(json.dumps(true.entries)))
        forge(record)
        assert count(promise, Record(record.entries)) > count(promise, true), f"{forge.__name__} went unnoticed"


FORGERIES = []


def caught_by(promise):
    return lambda forge: FORGERIES.append((promise, forge)) or forge


def last_status(record):
    """From the audit, so of a job that was seen to end before it was asked for."""
    return next(entry for entry in reversed(record.answered("status")) if entry["reply"]["state"] == "done" and entry["reply"]["confirmed"])


def last_fetch(record, goal, form):
    """Of a job that was seen to finish before it was asked for."""
    wanted = lambda job: (record.works[job].goal, record.works[job].form()) == (goal, form)
    ended = earliest((entry["job"], entry["ended"]) for entry in record.events("done"))
    return next(entry for entry in reversed(record.answered("fetch")) if wanted(entry["job"]) and entry["began"] > ended[entry["job"]])


def add(record, op, time, **fields):
    record.entries.append({"op": op, "began": time, "ended": time, "status": 200, **fields})


def add_shortage(record):
    """After the end, a minute in which two machines answer. Returns a time 40 s into it."""
    start = record.entries[-1]["ended"]
    for second in range(62):
        for machine in ("n1", "n2") + ("n3", "n4") * (second in (0, 61)):
            add(record, "probe", start + second, reply={"machine": machine})
    return start + 40


def forge_every_kind(goal, form):
    @caught_by(promises.same_bits)
    def another_answer(record):
        last_fetch(record, goal, form)["reply"]["answer"] = "0" * 24

    @caught_by(promises.no_going_back)
    def a_result_that_is_not_there(record):
        last_fetch(record, goal, form)["status"] = 409

    @caught_by(promises.no_going_back)
    def the_answer_of_an_earlier_round(record):
        last_fetch(record, goal, form)["reply"]["round"] -= 1

    @caught_by(promises.something_happened)
    def no_upload_of_this_kind_finishes(record):
        uploads = {job for job, order in record.admissions if record.works[job].kind(order["way"]) == f"{goal} {form} uploaded"}
        record.entries[:] = [entry for entry in record.entries if entry["op"] != "event" or entry["job"] not in uploads]


for kind in itertools.product(("label", "marginals", "learn"), ("grid", "graph")):
    forge_every_kind(*kind)


def last_round_with(record, key):
    return next(entry["event"] for entry in reversed(record.events("round")) if entry["event"].get(key) is not None)


@caught_by(promises.same_bits)
def other_weights(record):
    last_round_with(record, "weights_digest")["weights_digest"] = "0" * 64


@caught_by(promises.same_bits)
def a_bound_that_is_off_by_one(record):
    last_round_with(record, "bound")["bound"] += 1


@caught_by(promises.same_bits)
def another_output_file(record):
    record.of("exit")[-1]["file"] = "0" * 24


@caught_by(promises.no_going_back)
def a_true_but_stale_status(record):
    last_status(record)["reply"]["saved_round"] -= 1


@caught_by(promises.no_going_back)
def weights_were_reported_and_are_not_there(record):
    entry = next(entry for entry in record.events("round") if "objective" in entry["event"] and entry["event"]["round"] == 1)
    add(record, "best", entry["ended"] + 1e-6, job=entry["job"], status=409)


@caught_by(promises.an_end_is_final)
def a_finished_job_runs_again(record):
    last_status(record)["reply"]["state"] = "running"


@caught_by(promises.nothing_is_lost)
def a_job_is_unknown(record):
    last_status(record)["status"] = 404


@caught_by(promises.nothing_is_lost)
def a_job_is_left_off_a_list(record):
    entry = record.answered("list")[-1]
    entry["reply"] = [status | {"confirmed": True} for status in entry["reply"][1:]]


@caught_by(promises.one_key_is_one_job)
def a_retry_makes_a_second_job(record):
    record.answered("submit")[-1]["reply"]["job"] = "0" * 16


@caught_by(promises.rounds_come_in_order)
def a_round_is_repeated(record):
    record.entries.append(record.events("round")[-1])


@caught_by(promises.rounds_come_in_order)
def a_last_round_is_skipped(record):
    stream = record.of("exit")[-1]["job"], record.of("exit")[-1]["began"]
    record.entries.remove([entry for entry in record.events("round") if (entry["job"], entry["began"]) == stream][-1])


@caught_by(promises.bounds_are_bounds)
def a_score_above_its_bound(record):
    event = last_round_with(record, "score")
    event["score"] = event["bound"] + 1


@caught_by(promises.bounds_are_bounds)
def a_bound_on_log_z_rises(record):
    next(entry for entry in record.events("done") if "log_z_bound" in entry["event"])["event"]["log_z_bound"] += 10**9


@caught_by(promises.a_shortage_pauses)
def a_job_runs_on_two_machines(record):
    add(record, "status", add_shortage(record), reply=last_status(record)["reply"] | {"state": "running"})


@caught_by(promises.a_shortage_pauses)
def a_round_is_saved_on_two_machines(record):
    late, status = add_shortage(record), last_status(record)["reply"] | {"state": "paused", "reason": "too few", "confirmed": False}
    for more in (0, 1):
        add(record, "status", late + more, node="n1", reply=status | {"saved_round": status["saved_round"] + more})


@caught_by(promises.a_shortage_pauses)
def a_stream_is_not_told_of_a_pause(record):
    late, about = add_shortage(record), {"job": "0" * 16, "stream": -1}
    add(record, "watch", late - 35, **about, first=1, paused=False)
    add(record, "event", late, **about, event={"event": "progress", "saved_round": 0})


@caught_by(promises.a_wait_is_explained)
def a_job_stands_still_and_gives_no_reason(record):
    end, status = record.entries[-1]["ended"], last_status(record)["reply"]
    record.of("calm")[0]["ended"] = end + 60
    add(record, "status", end + 40, reply=status | {"state": "running", "reason": None})


@caught_by(promises.nothing_is_lost)
def the_result_of_an_ended_job_is_gone(record):
    last_fetch(record, "label", "grid")["status"] = 410


@caught_by(promises.no_silent_standstill)
def a_minute_passes_with_nothing_to_show(record):
    record.of("calm")[0]["ended"] = record.entries[-1]["ended"] + 60


@caught_by(promises.too_much_is_refused)
def a_giant_is_admitted(record):
    record.of("overreach")[0]["status"] = 200


@caught_by(promises.a_foreign_engine_is_refused)
def a_job_runs_on_another_engine(record):
    record.of("foreign")[0]["status"] = 200


def last_look(record, ending):
    return next(entry for entry in reversed(record.of("look")) if entry["out"].endswith(ending))


def forge_every_format(ending):
    @caught_by(maps.a_map_is_whole_and_the_latest)
    def a_published_map_is_missing(record):
        last_look(record, ending)["map"] = None

    @caught_by(maps.a_map_is_whole_and_the_latest)
    def an_earlier_map_is_back(record):
        last = last_look(record, ending)
        others = (look for look in record.of("look") if look["out"].endswith(ending) and look["layer"] == last["layer"])
        last["map"] = next((look["map"] for look in others if look["map"] not in (None, last["map"])), "0" * 24)


for ending in maps.ENDINGS:
    forge_every_format(ending)


@caught_by(maps.done_means_published)
def a_job_is_done_before_its_map(record):
    last_status(record)["reply"]["output"] = {"published": False}


@caught_by(maps.publishing_leaves_no_pieces)
def a_piece_is_left(record):
    record.of("leftovers")[0]["files"] = ["unfinished"]


@caught_by(promises.good_requests_are_served)
def the_program_gives_up(record):
    record.of("exit")[-1]["code"] = 1


@caught_by(promises.something_happened)
def no_job_finishes(record):
    record.entries[:] = [entry for entry in record.entries if entry.get("event", {}).get("event") != "done"]


@caught_by(access.nobody_trespasses)
def a_user_cancels_the_job_of_another(record):
    next(entry for entry in record.of("trespass") if entry["asked"][1].endswith("/cancel"))["status"] = 200


@caught_by(promises.an_end_is_final)
def a_refused_cancel_takes_effect(record):
    job = next(entry["job"] for entry in record.events("done") if entry["job"] not in {cancel["job"] for cancel in record.of("cancel")})
    record.entries.insert(1, {"op": "event", "began": 0, "ended": 0, "job": job, "stream": -1, "event": {"event": "cancelled"}})


@caught_by(access.a_job_is_its_submitters)
def a_job_changes_hands(record):
    last_status(record)["reply"]["user"] = "mallory"


def add_calm(record):
    """After the end, a node that is well. Returns a time when it has been so for 20 s."""
    start = record.entries[-1]["ended"] + 1
    for second in range(22):
        add(record, "probe", start + second, node="well", reply={"ready": True})
    return start + 20


def add_visit(record, user, status):
    add(record, "visit", add_calm(record), node="well", user=user, status=status, reply={"name": user})


@caught_by(promises.streams_keep_talking)
def a_stream_falls_silent(record):
    add(record, "broken", add_calm(record), node="well", stream=record.answered("watch")[0]["stream"], reply="The read operation timed out")


@caught_by(access.tokens_hold_until_revoked)
def a_revoked_token_works(record):
    add_visit(record, record.of("revoke")[-1]["name"], 200)


@caught_by(access.tokens_hold_until_revoked)
def a_user_is_lost(record):
    add(record, "enrol", 0, name="lost", reply={})
    record.entries.insert(1, record.entries.pop())
    add_visit(record, "lost", 401)


@caught_by(access.no_token_is_shown)
def a_token_in_a_log(record):
    record.of("log")[-1]["line"] += f" Bearer {record.answered('enrol')[0]['reply']['tail']}"


@caught_by(access.no_token_is_shown)
def a_token_in_a_reply(record):
    last_status(record)["reply"]["reason"] = record.entries[0]["tail"]


@caught_by(promises.no_needless_suspension)
def a_suspension_beside_a_store(record):
    record.entries[0]["has_store"] = True
    advice = "run `seamline user confirm`"
    record.entries.append({"op": "recovery apart", "began": 0, "ended": 0, "status": 200, "stdout": "", "stderr": advice})


@caught_by(promises.no_node_panics)
def a_panic(record):
    record.of("log")[-1]["line"] = "thread 'main' panicked"


@caught_by(promises.nothing_is_recomputed)
def a_saved_round_has_no_copy(record):
    add(record, "event", 0, job="0" * 16, stream=-1, event={"event": "recomputed"})
