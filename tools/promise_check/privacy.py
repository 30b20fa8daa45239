"""Users who ask for each other's jobs, and the promises that they see only what they may."""

import collections
import os

from history.clients import Recorder
from history.record import Breaches, Entry, Record

from . import errands

OWNER, FRIEND = errands.USERS[:2]
# For so long a node goes by the users that the leader has confirmed.
TRUSTED_SECONDS = 5
VIEWS = ("", "/best", "/labels", "/events", "/progress", "/log", "/map")


class Neighbours:
    def __init__(self, clients: Recorder) -> None:
        self.clients, self.wire = clients, clients.wire
        self.loops = [self.peek_at_any, self.share_for_a_while, self.look_back]

    def peek(self, user: str, job: str, view: str) -> None:
        self.wire.call("peek", user, self.clients.any_node(), "GET", f"jobs/{job}{view}", job=job, view=view)

    def peek_at_any(self) -> None:
        if job := self.clients.a_job():
            self.peek(FRIEND, job, self.clients.draw.choice(VIEWS))
        self.clients.stopping.wait(0.2)

    def share_for_a_while(self) -> None:
        entry = self.clients.insist("aside", OWNER, "POST", "jobs", errands.SMALL | {"key": os.urandom(8).hex()})
        if entry["status"] != 200 or not self.clients.errands.end_of(job := entry["reply"]["job"]):
            return
        for change in ("add", "remove"):
            self.clients.insist("share", OWNER, "POST", f"jobs/{job}/share", {change: [FRIEND]}, job=job, change=change)
            for view in ("", "/best", "/labels") * 3:
                self.peek(FRIEND, job, view)
                self.clients.stopping.wait(0.5)

    def look_back(self) -> None:
        """A viewer who has just been revoked asks every node for a job that is newer than that, and later for any."""
        name = f"viewer-{os.urandom(4).hex()}"
        if self.clients.enrol(name, "viewer")["status"] != 200:
            return
        self.clients.stopping.wait(2)
        if self.clients.insist("revoke", "operator", "DELETE", f"users/{name}", name=name)["status"] in (200, 204):
            entry = self.clients.insist("aside", OWNER, "POST", "jobs", errands.SMALL | {"key": name})
            for node in self.clients.nodes if entry["status"] == 200 else ():
                self.wire.call("look back", name, node, "GET", f"jobs/{entry['reply']['job']}")
            if not self.clients.stopping.wait(TRUSTED_SECONDS) and (job := self.clients.a_job()):
                for node in self.clients.nodes:
                    self.wire.call("look on", name, node, "GET", self.clients.draw.choice(["jobs", f"jobs/{job}"]))


def a_revoked_token_sees_nothing_newer(record: Record, _: object) -> Breaches:
    """Promise 145. It holds on every node, with or without a leader."""
    yield from (("a revoked token was shown a later job", entry) for entry in record.answered("look back"))


def a_revoked_token_soon_sees_no_job(record: Record, _: object) -> Breaches:
    """Promise 350. It holds on a node that is cut off too."""
    yield from (("a token was shown a job over 5 s after its revocation", it) for it in record.answered("look on"))


def a_job_is_seen_only_while_it_is_shared(record: Record, _: object) -> Breaches:
    """Promise 121. Sharing counts from its answer on, and so does its withdrawal, on every node."""
    changes = collections.defaultdict(list)
    for entry in record.of("share"):
        changes[entry["job"], entry["change"]].append(entry)
    for peek in record.of("peek"):
        adds, removals = changes[peek["job"], "add"], changes[peek["job"], "remove"]
        is_shown = peek["status"] not in (None, 403, 404, 503) and (peek["view"], peek["reply"]) != ("/log", [])
        if peek["view"] == "/events" and peek["status"] == 200:
            is_shown = any(f'"event":"{kind}"' in str(peek["reply"]) for kind in ("round", "done", "progress"))
        if is_shown and not was_asked(adds, peek["ended"]):
            yield f"{peek['user']} was shown a job that was never shared", peek
        elif is_shown and is_withdrawn(adds, removals, peek):
            yield f"{peek['user']} was shown a job that is no longer shared", peek
        elif peek["status"] in (403, 404) and was_made(adds, peek["began"]) and not was_asked(removals, peek["ended"]):
            yield f"{peek['user']} was not shown a job that is shared", peek
    for entry in record.answered("list"):
        if entry["user"] in record.plain_users and any(status["user"] != entry["user"] for status in entry["reply"]):
            yield f"the list of {entry['user']} has another's job", entry


def was_asked(changes: list[Entry], time: float) -> bool:
    return any(change["began"] < time for change in changes)


def was_made(changes: list[Entry], time: float) -> bool:
    return any(change["status"] == 200 and change["ended"] < time for change in changes)


def is_withdrawn(adds: list[Entry], removals: list[Entry], peek: Entry) -> bool:
    """A request to share that went unanswered may yet arrive."""
    return all(add["status"] == 200 for add in adds) and was_made(removals, peek["began"])


def some_job_was_shared(record: Record, _: object) -> Breaches:
    if not record.answered("share") or not [peek for peek in record.answered("peek") if peek["view"] == "/labels"]:
        yield ("no job was shared and then fetched",)


ALWAYS = (
    a_job_is_seen_only_while_it_is_shared,
    a_revoked_token_sees_nothing_newer,
    a_revoked_token_soon_sees_no_job,
    some_job_was_shared,
)
