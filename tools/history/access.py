"""The promises of docs/security.md, in the form of those in promises.py."""
import json

from .record import earliest, is_prompt

# A node goes by a change of the users within 2 s of reaching the store. A client sees only that it hears from a leader.
SETTLED_SECONDS = 10


def nobody_trespasses(record, _):
    """No user cancels or forgets another's job, or does what their role forbids. Without a token nothing is shown."""
    for entry in record.of("trespass"):
        refusals = (401,) if entry["user"] is None else (403, 404) if entry["asked"][1].startswith("jobs/") else (403,)
        if entry["status"] not in (None, 503, *refusals):
            yield f"{entry['user']} got {entry['status']} for {' '.join(entry['asked'])}", entry


def a_job_is_its_submitters(record, _):
    orders = dict(record.admissions)
    for sight in record.sights:
        if sight.status and (order := orders.get(sight.job)):
            if any(sight.status[key] != order[key] for key in ("user", "priority")):
                yield f"job {sight.job} has another user or priority than it was given", order, sight.entry


def tokens_hold_until_revoked(record, _):
    """Whatever has crashed since, a node that has been well for a while knows every user who was added or revoked."""
    added = earliest((entry["name"], entry["ended"]) for entry in record.answered("enrol"))
    revoking = earliest((entry["name"], entry["began"]) for entry in record.of("revoke"))
    revoked = earliest((entry["name"], entry["ended"]) for entry in record.of("revoke") if entry["status"] in (200, 204))
    for entry in record.of("visit"):
        user, since = entry["user"], entry["began"] - SETTLED_SECONDS
        is_shut_out = entry["status"] == 401 and added[user] < since and entry["ended"] < revoking[user]
        is_let_in = entry["status"] == 200 and revoked[user] < since
        if (is_shut_out or is_let_in) and was_well(record.probes(entry["node"], since, entry["ended"])):
            yield "a revoked token was taken" if is_let_in else "a good token was refused", entry
        elif entry["status"] == 200 and entry["reply"]["name"] != user:
            yield "a token was taken for another's", entry


def was_well(probes):
    return probes and all(is_prompt(probe) and probe["reply"].get("ready") for probe in probes)


def no_token_is_shown(record, _):
    """In no reply, event or complaint of the program, and in none of the logs that were added to the record."""
    tails = {record.entries[0]["tail"], *(entry["reply"]["tail"] for entry in record.answered("enrol"))}
    entries = [entry for entry in record.entries[1:] if entry["op"] != "enrol" or entry["status"] != 200]
    text = json.dumps(entries)
    for tail in [tail for tail in tails if tail in text]:
        yield from (("a token is shown", entry) for entry in entries if tail in json.dumps(entry))
