"""Jobs that are cancelled or forgotten, on either side of a recovery too, and the promises that they are held to.

The two sides of a recovery may rightly end a job in different ways. So those jobs are kept from the checks of tools/history.
"""
import json
import os
from concurrent.futures import ThreadPoolExecutor

from history.record import ENDS
from history.work import Work

from . import errands

USER = errands.USERS[1]
CANCEL, FORGET, BOTH = ("cancel",), ("forget",), ("cancel", "forget")
# A job's state when the sides part, what the hidden side does to it, and what the quorum does. A "new" job is only the hidden side's.
PLANS = (
    ("done", FORGET, ()),
    ("done", (), FORGET),
    ("done", FORGET, FORGET),
    ("cancelled", (), ()),
    ("cancelled", FORGET, ()),
    ("running", CANCEL, ()),
    ("running", (), CANCEL),
    ("running", CANCEL, CANCEL),
    ("running", BOTH, ()),
    ("running", (), BOTH),
    ("running", CANCEL, BOTH),
    ("new", CANCEL, ()),
    ("new", BOTH, ()),
)
# For how long a side that is apart is asked, and how long a cluster that is whole gets to answer.
APART_SECONDS, WHOLE_SECONDS = 3, 60


def request(deed, job):
    return {"status": ("GET", f"jobs/{job}"), "fetch": ("GET", f"jobs/{job}/labels"), "cancel": ("POST", f"jobs/{job}/cancel"), "forget": ("DELETE", f"jobs/{job}")}[deed]


def is_final(entry):
    """Whether there is no point in asking again."""
    return entry["status"] not in (None, 503) and (entry["status"] != 200 or entry["reply"].get("confirmed", True))


def haunt(clients, job, user, key, node=None):
    """Asks for a job whose `forget` was confirmed, forgets it again as an operator, and uses its key again."""
    asked = {"status": (user, *request("status", job)), "forget": ("operator", *request("forget", job))}
    asked["submit"] = user, "POST", "jobs", errands.SMALL | {"key": key, "priority": "low"}
    for deed, (asker, *words) in asked.items():
        clients.wire.call("haunt", asker, node or clients.any_node(), *words, job=job, deed=deed)


class Stopped:
    """Carries out PLANS around each recovery beside a quorum, and asks what has become of all those jobs."""

    def __init__(self, clients, cluster):
        self.clients, self.cluster, self.wire, self.draw = clients, cluster, clients.wire, clients.draw
        self.jobs, self.planned, self.forgotten = {}, [], set()

    def until_final(self, attempt, seconds):
        entries = []
        self.cluster.wait(lambda: entries.append(attempt()) or is_final(entries[-1]), seconds)
        return entries[-1]

    def ask(self, side, deed, job, seconds=APART_SECONDS):
        """`side` takes the arguments of `Wire.call`, but for the node."""
        entry = self.until_final(lambda: side("stopping", USER, *request(deed, job), job=job, deed=deed), seconds)
        if (deed, entry["status"]) == ("forget", 200):
            self.forgotten.add(job)
        return entry

    def anywhere(self, op, user, *words, **fields):
        return self.wire.call(op, user, self.clients.any_node(), *words, **fields)

    def note(self, job, key, work, plan):
        self.jobs[job] = key
        self.wire.write("to be stopped", job=job, work=work, plan=plan)

    def begin(self, plan):
        """Brings a job into the state that the plan begins with. Half of them are uploaded."""
        state, key = plan[0], os.urandom(8).hex()
        work = self.clients.long_works[0] if state == "done" else self.clients.errands.endless
        model = work.model(self.cluster.models, self.cluster.program)
        with self.clients.program.start(USER, "label", model, *work.options(model), "--key", key, "--detach", *["--upload"] * self.draw.randint(0, 1)) as (child, _):
            job = next((event["job"] for event in map(json.loads, child.stdout) if event["event"] == "submitted"), None)
            child.stdout.read()
        if job is None:
            return None
        self.note(job, key, work, plan)
        is_ready = lambda entry: entry["status"] == 200 and (entry["reply"]["state"] == "done" or (state != "done" and entry["reply"]["saved_round"]))
        self.cluster.wait(lambda: is_ready(self.ask(self.anywhere, "status", job)), WHOLE_SECONDS)
        if state == "cancelled":
            self.ask(self.anywhere, "cancel", job, WHOLE_SECONDS)
        return job

    def prepare(self):
        with ThreadPoolExecutor(len(PLANS)) as pool:
            self.planned = list(pool.map(lambda plan: (plan[0] != "new" and self.begin(plan), plan), PLANS))

    def carry_out(self, side, job, deeds, seconds):
        """What a side shows of a job that it has not forgotten is owed afterwards, so it is fetched there too."""
        for deed in deeds if "forget" in deeds else (*deeds, "status", "fetch"):
            if self.ask(side, deed, job, seconds)["status"] != 200:
                return

    def stop_apart(self, hidden, recovery):
        """`recovery` is the hidden side's, as a future. The quorum acts on each job before or after it, so either side may get further."""

        def on_the_quorum(job, plan):
            if self.draw.random() < 0.5:
                recovery.result()
            self.carry_out(self.anywhere, job, plan[2], 4 * APART_SECONDS)

        def on_the_hidden_side(job, plan):
            recovery.result()
            if plan[0] == "new":
                work, key = self.clients.errands.endless, os.urandom(8).hex()
                body = {"key": key, "model": self.clients.errands.original, "config": work.config()}
                entry = self.until_final(lambda: hidden("aside", USER, "POST", "jobs", body), APART_SECONDS)
                if job := entry["status"] == 200 and entry["reply"]["job"]:
                    self.note(job, key, work, plan)
            if job:
                self.carry_out(hidden, job, plan[1], APART_SECONDS)

        with ThreadPoolExecutor(2 * len(PLANS)) as pool:
            tasks = [pool.submit(on_the_quorum, job, plan) for job, plan in self.planned if job]
            tasks += [pool.submit(on_the_hidden_side, job, plan) for job, plan in self.planned]
        for task in tasks:
            task.result()

    def audit(self, nodes):
        """Once the sides have met, and again when all faults are over."""

        def at(node, job):
            if job in self.forgotten:
                haunt(self.clients, job, USER, self.jobs[job], node)
            for deed in ("status", "fetch"):
                ask = lambda job: self.until_final(lambda: self.wire.call("aside", USER, node, *request(deed, job)), WHOLE_SECONDS)
                entry, others = ask(job), [ask(status["job"]) for status in listed if status.get("twin_of") == job]
                twins = [{"outcome": other["status"], "reply": other["reply"]} for other in others]
                self.wire.write("stopped", entry["began"], job=job, node=node, deed=deed, outcome=entry["status"], reply=entry["reply"], twins=twins)

        list_jobs = lambda: (entry := self.anywhere("list", USER, "GET", "jobs"))["status"] == 200 and entry
        listed = entry["reply"] if nodes and (entry := self.cluster.wait(list_jobs, WHOLE_SECONDS)) else []
        with ThreadPoolExecutor(2 * len(PLANS)) as pool:
            list(pool.map(lambda job: [at(node, job) for node in nodes], list(self.jobs)))


def a_forgotten_job_stays_forgotten(record, _):
    """Promises 21 and 22. No leader shows it, a repeated `forget` gets 404 whoever sends it, and its key starts no job."""
    for entry in record.of("haunt"):
        if is_final(entry) and entry["status"] != (400 if entry["deed"] == "submit" else 404):
            yield f"{entry['deed']} of a forgotten job got {entry['status']}", entry


def a_stop_outlasts_a_merge(record, reference):
    """Promises 12, 22, 24 and 26. Every cancel, forget, round and result that either side of a recovery confirmed holds once they have met.

    A job that was cancelled does not grow. If the other side had got further, a twin must give all that it had confirmed."""
    for planned in record.of("to be stopped"):
        job, work = planned["job"], Work(*planned["work"])
        for entry in (entry for entry in record.of("stopped") if entry["job"] == job):
            asked = [each for each in record.of("stopping") if each["job"] == job and each["began"] < entry["began"]]
            complaint = broken_stop(entry, asked, work, reference)
            if any(twin["outcome"] == 200 and not broken_stop(entry | twin, asked, work, reference) for twin in entry.get("twins", [])):
                # The recovered side's history goes on, with the other side's cancels.
                cancels = [each | {"reply": {"state": None, "saved_round": 0}} for each in asked if each["deed"] == "cancel"]
                complaint = broken_stop(entry, [each for each in asked if each.get("is_hidden")] + cancels, work, reference) if cancels else complaint
            if complaint:
                yield f"job {job} {complaint}", planned, entry


def broken_stop(entry, asked, work, reference):
    """What is wrong with an answer about a job, given all that the sides were `asked` about it before."""
    answered = [each for each in asked if each["status"] == 200]
    tried, confirmed = ({each["deed"] for each in entries} for entries in (asked, answered))
    statuses = [each["reply"] for each in answered if each["deed"] in ("status", "cancel")]
    seen = max([0, *(status["saved_round"] for status in statuses), *(each["reply"]["round"] for each in answered if each["deed"] == "fetch")])
    outcome, reply = entry["outcome"], entry["reply"]
    if outcome == 404:
        return None if "forget" in tried else "is unknown, though nobody forgot it"
    if "forget" in confirmed:
        return f"was forgotten, and its {entry['deed']} gets {outcome}"
    if entry["deed"] == "fetch":
        given = reply["round"] if outcome == 200 else 0
        if outcome not in (200, 409) or given not in reference.fetchable(work, seen):
            return f"had reached round {seen}, and its best answer cannot be fetched"
        return "has another answer than one process" if given and reply["answer"] != reference.answer(work, given) else None
    if outcome != 200 or not reply["confirmed"]:
        return "is vouched for by no leader"
    if reply["saved_round"] < seen:
        return f"went back from round {seen} to {reply['saved_round']}"
    if reply["state"] != "done" and any(status["state"] == "done" for status in statuses):
        return f"was done, and is {reply['state']}"
    if reply["state"] == "failed" or (reply["state"] == "cancelled" and "cancel" not in tried):
        return f"is {reply['state']} for no cause"
    return f"was cancelled, and is {reply['state']}" if "cancel" in confirmed and reply["state"] not in ENDS else None


def every_stop_was_tried(record, _):
    """Otherwise the two checks above show less than they seem to."""
    if not [entry for entry in record.of("haunt") if entry["deed"] == "submit" and entry["status"] == 400]:
        yield ("no key of a forgotten job was refused",)
    plans = {entry["job"]: tuple(map(tuple, entry["plan"][1:])) for entry in record.of("to be stopped")}
    done = {(plans[entry["job"]], entry["deed"]) for entry in record.answered("stopping")}
    for deed in ("cancel", "forget") * bool(record.of("recovery apart")):
        for side, plan in (("hidden side", ((deed,), ())), ("quorum", ((), (deed,)))):
            if (plan, deed) not in done:
                yield (f"the {side} confirmed no {deed}",)


ALWAYS = (a_forgotten_job_stays_forgotten, a_stop_outlasts_a_merge, every_stop_was_tried)
