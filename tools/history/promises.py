"""The promises. Each takes a record and yields its breaches: what is wrong, and then the entries that show it."""
import collections
import itertools
import math

from . import access, maps
from .program import PATIENCE_SECONDS
from .record import ENDS, Frontier, earliest, is_prompt
from .wire import SILENCE_SECONDS
from .work import SOURCES

PAUSE_SECONDS = 30
REPLICAS = 3


def same_bits(record, reference):
    """Every report, label, belief and weight, whoever gave it and whenever, is the single process's."""
    for sight in record.sights:
        if (work := record.works.get(sight.job)) is None:
            continue
        entry, rounds, status = sight.entry, reference.rounds(work), sight.status or {}
        if sight.round > len(rounds):
            yield "a round that one process never reaches", entry
        elif "report" in status and status["report"] != rounds.get(sight.round):
            yield "a status has another report than one process", entry
        elif entry["op"] == "event" and entry["event"]["event"] == "round" and entry["event"] != rounds.get(sight.round):
            yield "a round differs from one process's", entry
        elif entry["op"] in ("fetch", "best") and entry["reply"].get("report", rounds[sight.round]) != rounds[sight.round]:
            yield "an answer comes with another report than one process's", entry
        elif entry["op"] == "fetch" and entry["reply"]["answer"] != reference.answer(work, sight.round, entry["window"]):
            yield f"an answer to {work.goal} differs from one process's", entry
        elif sight.state == "done" and entry["op"] != "list":
            if essence(status.get("done") or entry.get("event")) != essence(reference.whole(work).done):
                yield "the result differs from one process's", entry
    for entry in record.of("exit"):
        if entry["file"] and entry["file"] != reference.whole(record.works[entry["job"]]).file:
            yield "the output file differs from one process's", entry


def essence(done):
    return done and done | {"stats": [done["stats"][key] for key in ("cut_edges", "border_bytes")]}


def no_going_back(record, reference):
    """A read that begins after another has ended shows no earlier round. Equal bits would hide such a rollback."""
    frontier = Frontier(record.sights)
    for sight in record.sights:
        if sight.current and (seen := frontier.before(sight.job, sight.entry["began"])) and sight.round < seen.round:
            yield f"job {sight.job} went back from round {seen.round} to {sight.round}", seen.entry, sight.entry
    answers = Frontier(sight for sight in record.sights if sight.entry["op"] in ("fetch", "best"))
    for entry in record.of("fetch", "best"):
        if entry["status"] not in (200, 409):
            continue
        job, given = entry["job"], entry["reply"]["round"] if entry["status"] == 200 else 0
        if (seen := frontier.before(job, entry["began"])) and given not in reference.fetchable(record.works[job], seen.round):
            yield "a fetch gave less than the best answer that had been reported", seen.entry, entry
        elif (seen := answers.before(job, entry["began"])) and given < seen.round:
            yield f"the answer of job {job} went back from round {seen.round} to {given}", seen.entry, entry


def an_end_is_final(record, _):
    """A job ends once, in one way and at one round, and is cancelled only on request."""
    cancelled, first, last_round = record.first_asked("cancel"), {}, {}
    for sight in record.sights:
        end = first.get(sight.job)
        if sight.state in ENDS and not end:
            first[sight.job] = sight
            if sight.state == "failed" or (sight.state == "cancelled" and sight.entry["ended"] < cancelled[sight.job]):
                yield f"a job is {sight.state} for no cause", sight.entry
        elif end and sight.state not in (None, end.state):
            if sight.state in ENDS or (sight.current and sight.entry["began"] > end.entry["ended"]):
                yield f"job {sight.job} was {end.state} and then {sight.state}", end.entry, sight.entry
        if sight.state in ENDS and sight.status:
            last_round.setdefault(sight.job, sight)
    for sight in record.sights:
        if (end := last_round.get(sight.job)) and sight.round > end.round:
            yield f"job {sight.job} ended at round {end.round} and has a round {sight.round}", end.entry, sight.entry
    for entry in record.answered("cancel"):
        # A job that is writing its output ends only once its pieces have been removed.
        if entry["reply"]["state"] not in (*ENDS, "publishing"):
            yield "a cancelled job has not ended", entry


def nothing_is_lost(record, reference):
    """A confirmed job is known until it is forgotten, and not after. In the end each has ended and can be fetched."""
    forgetting, forgotten = record.first_asked("forget"), earliest((e["job"], e["ended"]) for e in record.of("forget") if is_gone(e))
    is_owed = lambda job, entry: record.admitted[job] < entry["began"] and entry["ended"] < forgetting[job]
    over = earliest((sight.job, sight.entry["ended"]) for sight in record.sights if sight.state in ENDS)
    for entry in record.of("status", "fetch", "best", "watch", "cancel"):
        if entry["status"] == 404 and is_owed(entry["job"], entry):
            yield "a confirmed job is unknown", entry
    for entry in record.answered("list"):
        listed = {status["job"] for status in entry["reply"]}
        if all(status["confirmed"] for status in entry["reply"]):
            missing = [job for job in record.works if job not in listed and is_owed(job, entry)]
            for job in [job for job in missing if record.always_sees(entry["user"], job)][:1]:
                yield f"job {job} is missing from a list", entry
    for sight in record.sights:
        if sight.current and sight.entry["began"] > forgotten[sight.job]:
            yield f"job {sight.job} was forgotten and is back", sight.entry
    for entry in record.of("fetch"):
        if entry["status"] == 410 and is_owed(entry["job"], entry) and entry["began"] > over[entry["job"]]:
            yield "the result of a job that had ended is gone", entry
    audit = min((entry["ended"] for entry in record.of("audit")), default=math.inf)
    ended = {entry["job"] for entry in record.events(*ENDS) if entry["began"] > audit}
    fetched = {entry["job"] for entry in record.answered("fetch") if entry["began"] > audit}
    frontier = Frontier(record.sights)
    has_none = lambda job: 0 in reference.fetchable(record.works[job], frontier.round_before(job, math.inf))
    fetched |= {entry["job"] for entry in record.of("fetch") if entry["began"] > audit and entry["status"] == 409 and has_none(entry["job"])}
    for job, entry in dict(record.admissions).items():
        if forgetting[job] == math.inf and not (job in ended and job in fetched):
            yield f"job {job} {'cannot be fetched' if job in ended else 'has not ended'} after the faults", entry


def is_gone(forget):
    return forget["status"] in (200, 204, 404)


def one_key_is_one_job(record, _):
    """One user's key, that is: all users use the same ones."""
    jobs, keys = {}, {}
    for job, entry in record.admissions:
        key = entry["user"], entry["key"]
        if jobs.setdefault(key, job) != job or keys.setdefault(job, key) != key:
            yield "keys and jobs do not pair off", entry
    for job, entry in {sight.job: sight.entry for sight in record.sights if sight.job not in record.works}.items():
        yield f"no client was given job {job}", entry


def rounds_come_in_order(record, _):
    """In each stream: no gap and no repeat, all the rounds before the end, and `resumed` only after `paused`."""
    frontier = Frontier(record.sights)
    for watch, entries in record.streams():
        expected, paused = watch["first"], watch["paused"]
        for entry in entries:
            event, kind = entry["event"], entry["event"]["event"]
            if kind == "round" and event["round"] != expected:
                yield f"round {event['round']} came in place of {expected}", entry
            elif kind in ENDS and (expected <= frontier.round_before(watch["job"], math.inf) or entry is not entries[-1]):
                yield f"a stream ended before round {expected}, or went on after its end", entry
            elif kind == "resumed" and not paused:
                yield "resumed without a pause", entry
            expected = event["round"] + 1 if kind == "round" else expected
            paused = kind == "paused" or (paused and kind != "resumed")


def bounds_are_bounds(record, _):
    """No bound of a job is below any of its scores, and none rises, be it on the score or on log Z. This needs no reference."""
    reports = collections.defaultdict(dict)
    for entry in record.events("round", "done"):
        event = entry["event"]
        if (bound := event.get("bound", event.get("log_z_bound"))) is not None and "objective" not in event:
            reports[entry["job"]][event["round"], bound, -math.inf if event.get("score") is None else event["score"]] = entry
    for seen in reports.values():
        best, bounds = max(score for _, _, score in seen), [bound for _, bound, _ in sorted(seen)]
        if min(bounds) < best or bounds != sorted(bounds, reverse=True):
            yield "a bound rose, or is below a score", seen[min(seen, key=lambda report: report[1])]


def a_shortage_pauses(record, _):
    """After 30 s with too few machines, whoever answers says that the job waits and why, and no round is saved."""
    frontier = Frontier(record.sights)
    over = earliest((sight.job, sight.entry["ended"]) for sight in record.sights if sight.state in ENDS)
    for entry in record.events("paused", "queued"):
        if not entry["event"].get("reason"):
            yield "a pause without a reason", entry
    for start, end in record.shortages(REPLICAS):
        due = start + PAUSE_SECONDS
        # A node may know of a round from before the shortage that no client has seen, until it is first asked.
        asked = earliest(((s.job, s.entry.get("node")), s.entry["ended"]) for s in record.sights if s.status and s.entry["began"] > start)
        for sight in record.sights:
            if sight.status and due < sight.entry["began"] and sight.entry["ended"] < end and sight.state not in ENDS:
                if sight.state == "running" or not sight.status["reason"]:
                    yield f"job {sight.job} is not paused {sight.entry['began'] - start:.0f} s into a shortage", sight.entry
                since = due if sight.current else max(due, asked[sight.job, sight.entry.get("node")] + 1e-9)
                if sight.round > frontier.round_before(sight.job, since):
                    yield f"job {sight.job} saved a round during a shortage", sight.entry
        for watch, entries in record.streams():
            # A job that has ended is not paused. Only its stream waits, for reports, and not before it has asked for them.
            limit = max(due, watch["ended"] + (PAUSE_SECONDS if over[watch["job"]] < watch["began"] else 5))
            told = [entry["event"]["event"] for entry in entries if entry["ended"] < limit]
            notices = ["paused"] * watch["paused"] + [kind for kind in told if kind in ("paused", "queued", "resumed", *ENDS)]
            is_live = any(limit < entry["ended"] < end for entry in entries)
            if is_live and notices[-1:] in ([], ["resumed"]):
                yield "a stream was not told of a pause", watch


def a_wait_is_explained(record, _):
    """Once no job has saved a round for 30 s, for whatever cause, every node that answers says that jobs wait, and why."""
    standstills = [(start + PAUSE_SECONDS, end - 5) for start, end in itertools.pairwise(record.advances()) if end - start > PAUSE_SECONDS]
    for due, end in standstills:
        # The last 5 s are left out, because a job that has resumed takes a moment to save a round.
        is_within = lambda entry: due < entry["began"] and entry["ended"] < end
        for sight in record.sights:
            if sight.status and sight.state not in ENDS and not sight.status["reason"] and is_within(sight.entry):
                yield f"job {sight.job} gives no reason {sight.entry['began'] - due + PAUSE_SECONDS:.0f} s into a standstill", sight.entry
        for entry in record.of("submit"):
            if entry["status"] == 503 and not entry["reply"].get("message") and is_within(entry):
                yield "a submission was put off without a reason", entry


def no_silent_standstill(record, _):
    """The jobs are small, so a cluster in which every node says that all is well saves some round in 30 s."""
    nodes = len(record.entries[0]["nodes"])
    is_well = lambda probe: probe["status"] == 200 and probe["reply"].get("ready") and probe["reply"]["nodes_up"] == nodes
    excuses = [entry["ended"] for entry in record.of("probe") if not is_well(entry)]
    excuses += [sight.entry["ended"] for sight in record.sights if sight.state == "paused"]
    advances = record.advances()
    for start, end in itertools.pairwise(sorted(advances + [time for time in excuses if time < advances[-1]])):
        if end - start > PAUSE_SECONDS:
            yield (f"no round and no reason from {start:.0f} s to {end:.0f} s",)


def streams_keep_talking(record, _):
    """A stream has a line every second. So none may fall silent until its client gives up, while its node runs on."""
    opened = {watch["stream"] for watch in record.answered("watch")}
    for entry in record.of("broken"):
        if entry["stream"] in opened and "timed out" in entry["reply"]:
            probes = record.probes(entry["node"], entry["ended"] - SILENCE_SECONDS, entry["ended"])
            # A power cut closes no connection, so a reader that was busy meanwhile may time out long after the node is back.
            since = [probe for probe in record.probes(entry["node"], entry["began"], entry["ended"])[1:] if probe["status"] == 200]
            if all(map(is_prompt, probes)) and len({probe["reply"].get("pid") for probe in probes + since}) == 1:
                yield "a stream fell silent on a node that was alive", entry


def too_much_is_refused(record, _):
    for entry in record.of("overreach"):
        if entry["status"] not in (None, 503, 507):
            yield "a job that cannot fit was not refused", entry
        elif entry["status"] == 507 and not all(word in entry["reply"]["message"] for word in ("memory", "disk", "needs", "available")):
            yield "a refusal does not say what falls short", entry


def a_foreign_engine_is_refused(record, _):
    """No node may run a job that is pinned to an engine which it lacks."""
    yield from (("a job for another engine was not refused", entry) for entry in record.of("foreign") if entry["status"] not in (None, 503, 507))


def good_requests_are_served(record, _):
    """A request that is right gets an answer or "not now". The program, once it has a job, sees it through."""
    allowed = {"submit": (), "list": (), "probe": (), "cancel": (404,), "status": (404,), "watch": (404,)}
    allowed |= {"fetch": (404, 409, 410), "best": (404, 409), "forget": (204, 404), "enrol": (), "revoke": (204,), "browse": ()}
    for entry in record.of(*allowed):
        if entry["status"] not in (None, 200, 503, *allowed[entry["op"]]):
            yield f"{entry['op']} was answered with {entry['status']}", entry
    for entry in record.of("exit"):
        if (entry["code"], bool(entry["file"])) != ((0, True) if entry["job"] else (1, False)):
            yield f"the program exited with {entry['code']}", entry
        elif not entry["job"] and entry["ended"] - entry["began"] < PATIENCE_SECONDS:
            yield "the program gave up on a submission sooner than it may", entry


def no_needless_suspension(record, _):
    """A store has every revocation, so a recovery from it suspends no token."""
    for entry in (*record.of("deed"), *record.of("recovery apart")) if record.has_store else ():
        outcomes = entry["outcomes"] if entry.get("deed") == "recover" else [entry]
        if any("seamline user confirm" in outcome.get("stderr", "") for outcome in outcomes):
            yield "a recovery from the store suspended tokens", entry


def no_node_panics(record, _):
    yield from (("a log shows a panic", entry) for entry in record.of("log") if "panicked" in entry["line"])


def something_happened(record, _):
    """A cluster that does nothing breaks no promise above."""
    calm = min((entry["ended"] for entry in record.of("calm")), default=0)
    finished, fetched = record.finished(), {record.works[entry["job"]].goal for entry in record.answered("fetch")}
    published = {entry["out"][entry["out"].rindex(".") :] for entry in record.of("look") if entry["map"] and entry["ended"] < calm}
    needed = {
        **{f"no job of the kind '{kind}' finished before the faults ended": finished[kind] for kind in record.entries[0]["kinds"]},
        **{f"no answer to {goal} was fetched": goal in fetched for goal in SOURCES},
        **{f"no {ending} was published": ending in published for ending in record.entries[0]["endings"]},
        "no job for another engine was refused": [entry for entry in record.of("foreign") if entry["status"] == 507],
        "no trespass was refused": [entry for entry in record.of("trespass") if entry["status"] == 403],
        "no revoked token was refused": [entry for entry in record.of("visit") if entry["status"] == 401],
        "no status was confirmed": [sight for sight in record.sights if sight.current and sight.entry["op"] == "status"],
        "the program saw no job through": [entry for entry in record.of("exit") if entry["code"] == 0],
        "no job was refused": [entry for entry in record.of("overreach") if entry["status"] == 507],
        "some node never came back": len({e["node"] for e in record.answered("list") if e["began"] > calm}) == len(record.entries[0]["nodes"]),
    }
    yield from ((complaint,) for complaint, found in needed.items() if not found)


def nothing_is_recomputed(record, _):
    """Only for runs that lose no disk, and one machine or all at a time: then what was saved must have been durable."""
    yield from (("a saved round had no copy left", entry) for entry in record.events("recomputed"))


ALWAYS = (
    same_bits,
    no_going_back,
    an_end_is_final,
    nothing_is_lost,
    one_key_is_one_job,
    rounds_come_in_order,
    bounds_are_bounds,
    a_shortage_pauses,
    a_wait_is_explained,
    no_silent_standstill,
    streams_keep_talking,
    too_much_is_refused,
    a_foreign_engine_is_refused,
    good_requests_are_served,
    maps.a_map_is_whole_and_the_latest,
    maps.done_means_published,
    maps.publishing_leaves_no_pieces,
    access.nobody_trespasses,
    access.a_job_is_its_submitters,
    access.tokens_hold_until_revoked,
    access.no_token_is_shown,
    no_needless_suspension,
    no_node_panics,
    something_happened,
)


def breaches(record, reference, promises=ALWAYS):
    """For each promise that is broken, its breaches."""
    return {promise.__name__: found for promise in promises if (found := list(promise(record, reference)))}
