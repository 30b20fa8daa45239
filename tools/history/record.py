"""A record, read back and sorted into what was said about each job."""
import bisect
import collections
import gzip
import itertools
import json
import math
from collections.abc import Iterator
from typing import Any, NamedTuple

from .work import Work

ENDS = ("done", "cancelled", "failed")
Entry = dict[str, Any]
# For each, what is wrong, and then the entries that show it.
Breaches = Iterator[tuple[Any, ...]]


class Sight(NamedTuple):
    """What one reply or event showed of one job. `current` if it claims that no client has seen anything later."""

    entry: dict
    job: str
    round: int
    state: str | None
    current: bool
    status: dict | None = None


class Record:
    def __init__(self, entries):
        self.entries, self.by_op = entries, collections.defaultdict(list)
        for entry in entries:
            self.by_op[entry["op"]].append(entry)
        self.workers, self.has_store = entries[0].get("workers", []), entries[0].get("has_store", False)
        self.probes_by_node = collections.defaultdict(list)
        for probe in self.of("probe"):
            self.probes_by_node[probe.get("node")].append(probe)
        self.admissions = [(entry["reply"]["job"], entry) for entry in self.answered("submit")]
        self.admissions += [(entry["job"], entry) for entry in self.of("submitted")]
        self.works = {job: Work(*entry["work"]) for job, entry in self.admissions}
        self.admitted = earliest((job, entry["ended"]) for job, entry in self.admissions)
        self.owners = {job: entry.get("user") for job, entry in self.admissions}
        self.plain_users = {entry["name"] for entry in self.of("enrol") if entry.get("role", "user") == "user"}
        self.sights = [sight for entry in entries for sight in sights_of(entry)]

    @classmethod
    def read(cls, path):
        with (gzip.open if str(path).endswith(".gz") else open)(path, "rt") as lines:
            return cls([json.loads(line) for line in lines if line.endswith("\n")])

    def with_logs(self, files):
        """The same, with each line of the nodes' logs as an entry."""
        lines = [(file, line) for file in files for line in file.read_text(errors="replace").splitlines()]
        end = self.entries[-1]["ended"]
        return Record(self.entries + [{"op": "log", "began": end, "ended": end, "file": str(file), "line": line} for file, line in lines])

    def with_entries(self, entries):
        """The same, with more entries before its last."""
        return Record([*self.entries[:-1], *entries, self.entries[-1]])

    def finished(self):
        """How many jobs of each kind ended with a result before the faults were over."""
        calm, orders = min((entry["ended"] for entry in self.of("calm")), default=0), dict(self.admissions)
        jobs = {entry["job"] for entry in self.events("done") if entry["ended"] < calm}
        return collections.Counter(self.works[job].kind(orders[job]["way"]) for job in jobs if job in orders)

    def of(self, *ops):
        return [entry for op in ops for entry in self.by_op[op]]

    def answered(self, *ops):
        return [entry for entry in self.of(*ops) if entry["status"] == 200]

    def events(self, *kinds):
        return [entry for entry in self.of("event") if entry["event"]["event"] in kinds]

    def always_sees(self, user, job):
        """Whether the job need not be shared with this user."""
        return user not in self.plain_users or self.owners[job] == user

    def first_asked(self, op):
        return earliest((entry["job"], entry["began"]) for entry in self.of(op))

    def first_seen_done(self):
        return earliest((sight.job, sight.entry["ended"]) for sight in self.sights if sight.state == "done")

    def streams(self):
        """Each stream's request, and its events."""
        events = collections.defaultdict(list)
        for entry in self.of("event"):
            events[entry["stream"]].append(entry)
        return [(watch, events[watch["stream"]]) for watch in self.answered("watch")]

    def probes(self, node, start, end):
        """Of one node, from the last before `start` to the first after `end`. Empty unless there is one before."""
        probes = self.probes_by_node[node]
        first, last = (bisect.bisect(probes, time, key=lambda probe: probe["ended"]) for time in (start, end))
        return probes[first - 1 : last + 1] if first else []

    def shortages(self, replicas):
        """The stretches of time in which fewer core nodes than `replicas` answered any probe, with a little cut off each end.

        A store holds the replicas itself. Then a shortage is one of voters, of which two are the fewest that can go on."""
        last, enough, replicas = {}, [], 2 if self.has_store else replicas
        for probe in (probe for probe in self.answered("probe") if probe.get("node") not in self.workers):
            last[probe["reply"]["machine"]] = probe["ended"]
            enough += sorted(last.values(), reverse=True)[replicas - 1 : replicas]
        return [(start + 1, end - 1) for start, end in itertools.pairwise(enough) if end - start > 3]

    def advances(self):
        """When the clients began, when any of them was first shown a new round, and when the faults were over."""
        firsts = earliest(((sight.job, sight.round), sight.entry["ended"]) for sight in self.sights if sight.round)
        calm = (self.of("calm") or self.entries[-1:])[0]["ended"]
        return [0, *sorted(time for time in firsts.values() if time < calm), calm]


def is_prompt(probe):
    return probe["status"] == 200 and probe["ended"] - probe["began"] < 2


def earliest(pairs):
    """For each key its least time, and infinity for any other."""
    times = collections.defaultdict(lambda: math.inf)
    for key, time in pairs:
        times[key] = min(times[key], time)
    return times


def sights_of(entry):
    op, reply = entry["op"], entry.get("reply")
    if op == "event":
        event = entry["event"]
        if event["event"] in ("round", "done", "progress"):
            yield Sight(entry, entry["job"], event.get("round", event.get("saved_round")), "done" if event["event"] == "done" else None, False)
        elif event["event"] in ENDS:
            yield Sight(entry, entry["job"], 0, event["event"], False)
    elif entry.get("status") == 200 and op in ("fetch", "best"):
        yield Sight(entry, entry["job"], reply["round"], None, False)
    elif entry.get("status") == 200 and op in ("submit", "status", "cancel", "list"):
        for status in reply if op == "list" else [reply]:
            yield Sight(entry, status["job"], status["saved_round"], status["state"], status["confirmed"], status)


class Frontier:
    """For each job and time, the sight of the latest round that any client had by then received."""

    def __init__(self, sights):
        self.times, self.latest = collections.defaultdict(list), {}
        by_job = collections.defaultdict(list)
        for sight in sorted(sights, key=lambda sight: sight.entry["ended"]):
            by_job[sight.job].append(sight)
            self.times[sight.job].append(sight.entry["ended"])
        for job, seen in by_job.items():
            self.latest[job] = list(itertools.accumulate(seen, lambda a, b: b if b.round > a.round else a))

    def before(self, job, time):
        count = bisect.bisect_left(self.times[job], time)
        return self.latest[job][count - 1] if count else None

    def round_before(self, job, time):
        return sight.round if (sight := self.before(job, time)) else 0
