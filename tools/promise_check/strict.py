"""The promises that tools/history lacks, or checks with more slack than the documents give. They are in the form of its promises.py.

These know what was done to each machine, from the `deed` entries that recording.py writes.
"""
import collections
import itertools
import json
import math

from history.record import ENDS, Record, earliest, is_prompt

from . import errands, fleet, greed, outlining, patching, placing, privacy, reissuing, reviewers, series, stopped, strains, surveys, turnover, upgrade

PAUSE_SECONDS, USERS_SECONDS, LINE_SECONDS, GIVE_UP_SECONDS, SILENT_NODE_SECONDS = 30, 2, 1, 60, 3
# What the recorder's own threads and a busy machine may add to a time that is measured from outside.
SLACK_SECONDS = 0.5
# Each deed that begins something, what that is, and the deeds that end it.
SPELLS = {"kill": ("down", "start"), "power_cut": ("down", "start"), "retire": ("down", "start"), "freeze": ("down", "thaw", "start")}
SPELLS |= {"freeze_node": ("down", "thaw"), "hide": ("down", "reveal"), "thin": ("thin", "widen")} | dict.fromkeys(("cut", "bar", "lose"), ("cut", "heal"))
SPELLS |= {"terminate": ("down", "start"), "fail_input": ("models", "mend_input"), "unmount_outputs": ("outputs", "mount_outputs")}
STORAGE_DEEDS = ("fail_input", "mend_input", "unmount_outputs", "mount_outputs")


def storage_harms(record):
    """For each shared folder and node, when that node could not use it."""
    return {folder: spells(record, folder) for folder in ("models", "outputs")}


def is_rightly_unreadable(entry, harms):
    """Whether a 422 names a folder that was failing, at that time, for the very node that gave it."""
    is_harmed = lambda folder: overlaps(harms[folder].get(entry["node"], []), entry["began"], entry["ended"])
    return any(f"/{folder}/" in str(entry["reply"]) and is_harmed(folder) for folder in harms)


def without_rightful_failures(record):
    """Takes out the jobs that have checks of their own since they may fail, and the 422 of a node whose input gives errors or that lacks OUT's folder."""
    jobs, harms, entries = {entry["job"] for entry in record.of("poison")}, storage_harms(record), []
    # The other side's end of a job is listed by itself. Whether the job's own end has changed is still checked.
    is_twin = lambda status: record.of("recovery apart") and record.owners.get(status.get("twin_of")) == status["user"]
    is_ordinary = lambda status: status["job"] not in jobs and not is_twin(status) and status["user"] not in (*errands.USERS, errands.VETERAN_USER, errands.OPERATOR)
    for entry in record.entries:
        if entry["op"] == "list" and entry["status"] == 200:
            entries.append(entry | {"reply": list(filter(is_ordinary, entry["reply"]))})
        elif entry["op"] != "submit" or entry["status"] != 422 or not is_rightly_unreadable(entry, harms):
            entries.append(entry)
    return Record(entries)


def fault_at(record, entries):
    """The last fault that had begun when a breach was seen."""
    time = entries[-1]["ended"] if entries and entries[-1]["op"] != "log" else -1
    begun = [fault for fault in record.of("fault") if fault["began"] <= time]
    return f"{begun[-1]['fault']}@{begun[-1]['began']:.0f}" if begun else "no fault"


def spells(record, *kinds):
    """For each node, when it was down or frozen, or on a thin link. A cut anywhere counts for every node."""
    nodes, found, open_ = record.entries[0]["nodes"], collections.defaultdict(list), {}
    for entry in sorted(record.of("deed", "death"), key=lambda entry: entry["began"]):
        deed, who = (entry["deed"], entry["who"]) if entry["op"] == "deed" else ("kill", [entry["who"]])
        for place, number in enumerate(who):
            kind, *ends = SPELLS.get(deed, (None,))
            if deed == "keep_copy" and "down" in kinds:
                found[nodes[number]].append((entry["began"], entry["ended"]))
            elif kind in kinds:
                open_.setdefault((number, deed), (entry["began"] - 0.3 * (entry["op"] == "death"), ends))
            elif deed != "start" or entry["outcomes"][place]:
                for key in [key for key, (_, ends) in open_.items() if key[0] == number and deed in ends]:
                    span = open_.pop(key)[0], entry["ended"]
                    for node in nodes if SPELLS[key[1]][0] == "cut" else [nodes[number]]:
                        found[node].append(span)
    for (number, _), (began, _) in open_.items():
        found[nodes[number]].append((began, math.inf))
    return found


def overlaps(spans, start, end):
    return any(began <= end and start <= ended for began, ended in spans)


def hiccups(record):
    """When the recorder itself stood still: with so many clients, it writes something every moment."""
    times = [entry["ended"] for entry in record.entries if entry["op"] != "timed stream"]
    return [(a, b) for a, b in itertools.pairwise(times) if b - a > SLACK_SECONDS]


def users_change_within_two_seconds(record, _):
    """A node that has had a leader for 2 s since `revoke` returned refuses the token. One that started since then never takes it."""
    revoked = earliest((entry["name"], entry["ended"]) for entry in record.of("revoke") if entry["status"] in (200, 204))
    away, nodes, starts = spells(record, "down", "cut", "thin"), record.entries[0]["nodes"], collections.defaultdict(list)
    for entry in record.of("deed"):
        for number, outcome in zip(entry["who"], entry["outcomes"]):
            starts[nodes[number]] += [entry["began"]] * (outcome == "started")
    for entry in record.of("visit"):
        node, since = entry["node"], entry["began"] - USERS_SECONDS - SLACK_SECONDS
        if entry["status"] != 200 or (late := entry["began"] - revoked[entry["user"]]) < 0:
            continue
        probes = record.probes(node, since, entry["ended"])
        if any(revoked[entry["user"]] < start < entry["began"] for start in starts[node]):
            yield f"a node that had just started took a token {late:.1f} s after it was revoked", entry
        elif revoked[entry["user"]] < since and not overlaps(away[node], since, entry["ended"]):
            if probes and all(is_prompt(probe) and probe["reply"].get("has_leader") for probe in probes):
                yield f"a node with a leader took a token {late:.1f} s after it was revoked", entry


def long_silences(record):
    """Those of over a second that the tap saw, on nodes that were neither down, frozen nor cut off."""
    away = spells(record, "down", "cut", "thin")
    for entry in record.of("timed stream"):
        for silence in entry["silences"]:
            if silence["seconds"] > LINE_SECONDS and not overlaps(away[entry["node"]], silence["from"], silence["to"]):
                yield entry, silence


def a_line_every_second(record, _):
    """From the request on, a stream on a node that is neither down, frozen nor cut off has a line every second.

    A stream that the tap has timed gets no slack, but for the time in which the canary was not run either. Any other goes by the recorder's clock,
    and so does a silence that lasted until the client gave up, since no packet ends it."""
    away, stood_still, busy = spells(record, "down", "cut", "thin"), hiccups(record), collections.defaultdict(list)
    for entry in record.of("cancel"):
        busy[entry["job"]].append((entry["began"], entry["ended"]))
    broken = {entry["stream"]: entry for entry in record.of("broken") if "timed out" in entry["reply"]}
    answered = {watch["stream"] for watch in record.of("watch")}
    timed = {entry["stream"] for entry in record.of("timed stream")}
    for entry, silence in long_silences(record):
        if silence["seconds"] - silence["stalled"] > LINE_SECONDS:
            yield f"a node sent nothing for {silence['seconds']:.2f} s {'before its first line' if silence['is_first'] else 'between two lines'}", entry
    for watch, entries in record.streams() + [(entry, []) for stream, entry in broken.items() if stream not in answered]:
        if "node" not in watch:
            continue
        entries = entries + [broken[watch["stream"]]] if watch["stream"] in broken else entries
        for start, entry in zip([watch["began"], *(entry["ended"] for entry in entries)], entries):
            is_timed = watch["stream"] in timed and entry["op"] == "event"
            if not is_timed and (silence := entry["ended"] - start) > LINE_SECONDS + SLACK_SECONDS:
                if not overlaps(away[watch["node"]] + busy[watch["job"]] + stood_still, start, entry["ended"]):
                    yield f"a stream was silent for {silence:.1f} s {'before its first line' if start == watch['began'] else 'between two lines'}", entry


def is_change(deed):
    """Whether it harmed or mended a machine."""
    if deed["deed"] == "recover":
        return any('"recovered":true' in outcome["stdout"] for outcome in deed["outcomes"])
    return deed["deed"] not in ("keep_copy", "ambush") and (deed["deed"] != "start" or any(deed["outcomes"]))


def time_of(change, record):
    """A deed takes effect at its end. But `cluster recover` returns only some seconds after its new leader's first answer."""
    if change["deed"] != "recover":
        return change["ended"]
    return min([change["ended"], *(sight.entry["ended"] for sight in record.sights if sight.current and sight.entry["ended"] > change["began"])])


def steps_of_publishing(record, sights):
    """For each job, when more of its output had been written than ever before."""
    shown = [(entry["ended"], entry["job"], entry["event"]["progress"]) for entry in record.events("publishing")]
    shown += [(s.entry["ended"], s.job, s.status["output"]["progress"]) for s in sights if s.state == "publishing" and s.status.get("output")]
    furthest, steps = collections.defaultdict(int), collections.defaultdict(list)
    for time, job, progress in sorted(shown):
        if progress > furthest[job]:
            furthest[job] = progress
            steps[job].append(time)
    return steps


def standstills(record, sights, excuses=is_change):
    """Each job's stretches of over 30 s in which these sights of it showed nothing new, and no machine was harmed or mended."""
    changes, news = [time_of(deed, record) for deed in record.of("deed") if excuses(deed)], collections.defaultdict(dict)
    steps = steps_of_publishing(record, sights)
    # A cluster with a store recovers by itself. That counts as the operator's recovery does, once, for the jobs that tell of it.
    recoveries = earliest(((entry["job"], entry["event"]["at_round"]), entry["ended"]) for entry in record.events("recovered"))
    for (job, _), time in recoveries.items() if recoveries and record.has_store else ():
        steps[job].append(time)
    over, seen = earliest((s.job, s.entry["ended"]) for s in sights if s.state in ENDS), collections.defaultdict(list)
    for sight in sights:
        seen[sight.job] += [sight.entry["ended"]] * (sight.state not in ENDS)
        progress = (sight.status or sight.entry.get("event") or {}).get("progress") or 0
        is_stale = sight.entry.get("is_second_opinion") and (sight.round, progress) < max(news[sight.job], default=(0, 0))
        if not is_stale:
            news[sight.job].setdefault((sight.round, progress), sight.entry["ended"])
    for job in record.works:
        start, end = record.admitted[job], min(over[job], max(seen[job], default=0))
        times = sorted(time for time in (*news[job].values(), *steps[job], *changes) if start < time < end)
        # A job that nobody looked at may have gone on.
        is_seen_stuck = lambda a, b: any(a + PAUSE_SECONDS < time < b for time in seen[job])
        yield from ((job, a, b) for a, b in itertools.pairwise([start, *times, end]) if is_seen_stuck(a, b))


def no_job_stands_still_in_silence(record, _):
    """Once a job has stood still for 30 s, its status has a reason and its streams have been told, whatever other jobs do."""
    # A client that sees no progress is owed a reason, even if another node knows that the job goes on.
    of_clients = list(silences(record, [sight for sight in record.sights if not sight.entry.get("is_second_opinion")]))
    # If no node shows any progress, then every node owes one.
    yield from of_clients + [breach for breach in silences(record, record.sights) if breach not in of_clients]


def silences(record, sights):
    """The standstills in these sights during which one of them, or a stream, gave no reason."""
    statuses, streams = collections.defaultdict(list), collections.defaultdict(list)
    for sight in sights:
        statuses[sight.job] += [sight] * bool(sight.status)
    for watch, entries in record.streams():
        streams[watch["job"]].append((watch, entries))
    for job, start, end in standstills(record, sights):
        is_due = lambda entry: start + PAUSE_SECONDS < entry["ended"] < end - 2
        # An answer may be made as soon as it is asked for.
        asked_late = [sight for sight in statuses[job] if start + PAUSE_SECONDS < sight.entry["began"] and is_due(sight.entry)]
        silent = [sight.entry for sight in asked_late if sight.state not in ENDS and not sight.status["reason"]]
        for watch, entries in streams[job]:
            is_told = watch["paused"]
            for entry in entries:
                kind = entry["event"]["event"]
                is_told = kind in ("paused", "queued") or (is_told and kind not in ("resumed", "round"))
                silent += [entry] * (is_due(entry) and not is_told and entry["ended"] > watch["ended"] + 1.5)
        if silent:
            yield f"job {job} stood still from {start:.0f} s to {end:.0f} s, and gave no reason", min(silent, key=lambda entry: entry["ended"])


def a_minority_costs_only_time(record, _):
    """While one machine of four, or two of five or more, are out of order, the others go on: no job stands still for 30 s.

    Only on disks that are mostly full may one be queued for that long."""
    stretches = list(standstills(record, record.sights))
    queued = [(sight.job, sight.entry["ended"]) for sight in record.sights if sight.state == "queued"]
    unqueued = [(job, start, end) for job, start, end in stretches if not any(it == job and start <= time < end for it, time in queued)]
    for fault in record.of("fault"):
        counted = unqueued if fault.get("fault") == strains.mostly_full_disks.__name__ else stretches
        held = [job for job, start, end in counted if min(end, fault["ended"]) - max(start, fault["began"]) > PAUSE_SECONDS]
        if fault["is_minor"] and held:
            late = [entry for entry in record.events("done") if fault["ended"] - 20 < entry["ended"] < fault["ended"]]
            ended = {entry["job"] for entry in late if record.admitted[entry["job"]] > fault["began"]}
            yield f"{len(held)} jobs stood still for over 30 s, such as {held[0]}; {len(ended)} new ones ended in the fault's last 20 s", fault


def turnover_holds_no_job_up(record, _):
    """Promises 67, 110 and 128. That one node keeps restarting, or that workers come and go, is no excuse for a job to stand still for 30 s."""
    for fault in (fault for kind in (turnover.constant_turnover, *fleet.OF_WORKERS, fleet.rolling_upgrade) for fault in turnover.faults_of(record, kind)):
        for job, start, end in standstills(record, record.sights, excuses=lambda deed: False):
            if min(end, fault["ended"]) - max(start, fault["began"]) > PAUSE_SECONDS:
                yield f"job {job} stood still from {start:.0f} s to {end:.0f} s", fault


def the_cluster_comes_back(record, _):
    """Once every machine is back and in touch, all are ready within a minute, and jobs finish, with no help from an operator."""
    for entry in record.of("stuck"):
        troubles = {about and about["etcd"].get("trouble") for about in entry["nodes"]}
        yield f"the cluster stayed down, with {'a disk' if entry['forgets'] else 'no disk'} harmed: {troubles}", entry


def nodes_stay_up(record, _):
    """A node ends only if it is killed, is retired, or meets a poison tile."""
    for entry in record.of("death"):
        if entry["code"] and not entry["is_poisoned"]:
            yield f"a node exited with {entry['code']}", entry


def a_live_node_answers(record, _):
    """`GET /v1/node` asks nobody. A node gets 5 s to start."""
    away, stood_still = spells(record, "down", "thin"), hiccups(record)
    for entry in record.of("probe"):
        if entry["status"] != 200 and not overlaps(away[entry["node"]] + stood_still, entry["began"] - 5, entry["ended"]):
            yield "a node that runs does not answer", entry


def poison_takes_two_nodes_at_most(record, _):
    for entry in record.of("poison"):
        dead = [death for death in record.of("death") if entry["began"] < death["ended"] <= entry["ended"]]
        if len(dead) > 2:
            yield f"a poison tile killed {len(dead)} nodes", entry
        if entry["last"].get("state") != "failed" or "kills the process" not in entry["last"]["reason"]:
            yield "a poison tile has not failed its job, or is not named", entry


def a_hung_output_moves_no_leader(record, _):
    """Promise 120. A store that is out of reach does not count, since a leader must be able to read the inputs there."""
    nodes = record.entries[0]["nodes"]
    for fault in record.of("fault"):
        if fault["fault"] in ("hung_output", "hung_output_of_one") and fault["leader"] is not None:
            leaders = [probe for probe in record.answered("probe") if fault["began"] < probe["began"] < fault["ended"] and probe["reply"].get("leader")]
            yield from [("another node took the lead", probe) for probe in leaders if probe["node"] != nodes[fault["leader"]]][:1]


def a_needless_recovery_changes_nothing(record, _):
    """Promise 61: while a quorum answers, `cluster recover` says that it has changed nothing, and exits with 0."""
    spans = [(fault["began"], fault["ended"]) for fault in record.of("fault") if fault["fault"] == "needless_recovery"]
    for entry in record.of("deed"):
        if entry["deed"] == "recover" and overlaps(spans, entry["began"], entry["began"]):
            [outcome] = entry["outcomes"]
            if outcome["code"] or json.loads(outcome["stdout"])["recovered"]:
                yield "`cluster recover` failed, or replaced a quorum that lived", entry


def every_fault_struck(record, _):
    """Otherwise the run shows less than it seems to."""
    yield from (("etcd could not be filled", entry) for entry in record.of("full etcd") if not entry["is_full"])
    yield from (("no series appeared while a fault waited for one", entry) for entry in record.of("ambush") if not entry["has_struck"])
    for entry in record.of("recovery apart"):
        if entry["code"] or '"recovered":true' not in entry["stdout"]:
            yield "a minority that was cut off could not be recovered", entry


def commands_give_up_in_time(record, _):
    """A command gives up after a minute. Its last try may just have begun by then, at a node that is silent."""
    for entry in record.of("fetch"):
        if "node" not in entry and (seconds := entry["ended"] - entry["began"]) > GIVE_UP_SECONDS + SILENT_NODE_SECONDS + SLACK_SECONDS:
            yield f"`fetch` waited for {seconds:.0f} s", entry


def no_token_is_on_a_disk(record, _):
    """Promise 76, for the nodes' disks as they are at the end of the run."""
    yield from (("a node's disk holds a token", entry) for entry in record.of("disk search") if entry["files"])


def nodes_keep_to_their_memory(record, _):
    yield from (("a node has held more than its memory", entry) for entry in record.of("memory") if max(peak or 0 for peak in entry["peaks"]) > entry["limit"])


ALWAYS = (
    the_cluster_comes_back,
    no_job_stands_still_in_silence,
    a_minority_costs_only_time,
    turnover_holds_no_job_up,
    users_change_within_two_seconds,
    a_line_every_second,
    nodes_stay_up,
    a_live_node_answers,
    poison_takes_two_nodes_at_most,
    a_hung_output_moves_no_leader,
    a_needless_recovery_changes_nothing,
    every_fault_struck,
    commands_give_up_in_time,
    no_token_is_on_a_disk,
    nodes_keep_to_their_memory,
    *errands.ALWAYS,
    *greed.ALWAYS,
    *stopped.ALWAYS,
    *turnover.ALWAYS,
    *fleet.ALWAYS,
    *privacy.ALWAYS,
    *upgrade.ALWAYS,
    *surveys.ALWAYS,
    *series.ALWAYS,
    *reviewers.ALWAYS,
    *placing.ALWAYS,
    *patching.ALWAYS,
    *reissuing.ALWAYS,
    *outlining.ALWAYS,
    *strains.ALWAYS,
)
