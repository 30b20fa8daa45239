"""A cluster that begins on an older release, and the promise that all which that release confirmed is kept.

Answers may change with a release. So these jobs are held to what the older one said of them, and not to one process.
"""

import json
import os
import random
import time
from collections.abc import Callable
from pathlib import Path

import sandbox
from history.clients import Recorder
from history.program import Program
from history.record import ENDS, Breaches, Entry, Record
from history.wire import Wire
from history.work import Work, catalogue

from . import errands

USER, LEAVER = errands.VETERAN_USER, "aside-gone"
KEPT_KEYS = ("job", "user", "state", "saved_round", "report")


class Legacy:
    """What the older release has confirmed: for each question, the answer that it gave."""

    def __init__(self, cluster: sandbox.Cluster, seed: int) -> None:
        self.cluster, self.draw, self.seed = cluster, random.Random(seed), seed
        self.wire, self.works, self.answers = Wire(os.devnull, cluster.credentials), {}, {}
        self.program = Program(cluster.program, self.wire, cluster.nodes)

    def insist(self, op: str, user: str, *request: object, **fields: object) -> Entry:
        def attempt() -> Entry | bool:
            entry = self.wire.call(op, user, self.draw.choice(self.cluster.nodes), *request, **fields)
            return entry["status"] in (200, 204) and entry

        entry = self.cluster.wait(attempt, 60)
        assert entry, f"the older release does not answer {request}"
        return entry["reply"]

    def submit(self, work: Work, is_far_enough: Callable[[Entry], bool]) -> str:
        model = work.model(self.cluster.models / "older", self.cluster.program)
        upload = ["--upload"] * (self.draw.choice(work.ways()) == "uploaded")
        with self.program.start(USER, work.goal, model, *work.options(model), "--detach", *upload) as (child, end):
            jobs = [event["job"] for event in map(json.loads, child.stdout) if event["event"] == "submitted"]
            assert jobs, end()
        self.works[jobs[0]] = work
        assert self.cluster.wait(lambda: is_far_enough(self.insist("status", USER, "GET", f"jobs/{jobs[0]}")), 120)
        return jobs[0]

    def make(self) -> None:
        """Two users, a job of every kind, and some that are forgotten, cancelled or left unfinished."""
        for name in (USER, LEAVER):
            self.insist("enrol", "operator", "POST", "users", {"key": name, "name": name}, name=name)
        self.insist("revoke", "operator", "DELETE", f"users/{LEAVER}")
        ended = [
            self.submit(work, lambda status: status["state"] in ENDS)
            for work in catalogue(self.seed, 40, self.cluster.program, 1)
        ]
        self.insist("forget", USER, "DELETE", f"jobs/{ended[0]}")
        endless = Work("label", "arrays", self.seed, 48, 48, 16, 50_000)
        cancelled, unfinished = (self.submit(endless, lambda status: status["saved_round"] > 2) for _ in range(2))
        self.insist("cancel", USER, "POST", f"jobs/{cancelled}/cancel")
        questions = [(deed, job) for job in (*ended, cancelled) for deed in ("status", "fetch")]
        for question in [("session", USER), ("session", LEAVER), *questions, ("saved", unfinished)]:
            self.answers[question] = self.cluster.wait(lambda question=question: self.ask(*question), 60)
            assert self.answers[question], f"the older release does not answer {question}"

    def ask(self, deed: str, subject: str) -> Entry | None:
        """The part of an answer that must never change, or None if the node cannot vouch for one now."""
        node = self.draw.choice(self.cluster.nodes)
        if deed == "session":
            entry, keys = self.wire.call(deed, subject, node, "GET", "session"), ("name", "role")
        elif deed == "status":
            entry, keys = self.wire.call(deed, USER, node, "GET", f"jobs/{subject}"), KEPT_KEYS
        else:
            entry = self.program.fetch(USER, subject, self.works[subject])
            keys = ("round", "answer") if deed == "fetch" else ("round",)
        if entry["status"] == 200:
            return (
                {"status": 200} | {key: entry["reply"][key] for key in keys}
                if entry["reply"].get("confirmed", True)
                else None
            )
        return None if entry["status"] in (None, 503) else {"status": entry["status"]}

    def upgrade(self, program: Path) -> bool:
        """All nodes stop and get the new program. Some lose their power while they convert their folders."""
        cluster, everyone = self.cluster, range(len(self.cluster.nodes))
        cluster.do(self.draw.choice(["kill", "power_cut"]), everyone)
        cluster.install(program)
        self.program = Program(program, self.wire, cluster.nodes)
        for _ in range(3):
            cluster.do("start", everyone)
            time.sleep(self.draw.uniform(0, self.draw.choice([0.3, 3, 10])))
            cluster.do("power_cut", self.draw.sample(everyone, self.draw.randint(1, len(everyone))))
        cluster.do("start", everyone)
        return bool(cluster.wait(cluster.is_whole, 120))

    def hand_over(self, clients: Recorder, has_come_back: bool) -> None:
        """From now on the questions are asked again and again, through all the faults."""
        self.clients = clients
        clients.wire.write("upgrade", has_come_back=has_come_back, questions=len(self.answers))

    def ask_again(self, question: tuple[str, str], seconds: float = 0) -> None:
        began, answer = self.clients.wire.now(), self.cluster.wait(lambda: self.ask(*question), seconds)
        if answer or seconds:
            self.clients.wire.write("legacy", began, question=question, before=self.answers[question], after=answer)

    def ask_any(self) -> None:
        self.ask_again(self.draw.choice(list(self.answers)))
        self.clients.stopping.wait(0.5)

    def audit(self) -> None:
        for question in self.answers:
            self.ask_again(question, 20)


def an_upgrade_loses_nothing(record: Record, _: object) -> Breaches:
    """Promises 67 and 112. Users, ids, reports and results stay, and an unfinished job serves its saved round."""
    for entry in record.of("upgrade"):
        if not entry["has_come_back"]:
            yield "the cluster did not come back by itself after its upgrade", entry
    for entry in record.of("legacy"):
        before, after = entry["before"], entry["after"] or {}
        has_gone_on = entry["question"][0] == "saved" and after.get("round", 0) > before["round"]
        if after != before and not has_gone_on:
            yield f"the {entry['question'][0]} of {entry['question'][1]} is not what the older release gave", entry


ALWAYS = (an_upgrade_loses_nothing,)
