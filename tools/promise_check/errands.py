"""Clients whose requests are wrong, or whose jobs may rightly fail, and the promises that they are held to.

The checks of tools/history let no job fail. So these jobs belong to users of their own, and are kept from those checks.
"""
import contextlib
import http.client
import itertools
import os
import shutil
import time

from history import maps
from history.promises import essence
from history.record import ENDS
from history.wire import BROKEN_OFF
from history.work import Work

GREEDY_USER = "aside-midas"
USERS = ("aside-ida", "aside-jon", GREEDY_USER)
# An older release has added this one.
VETERAN_USER = "aside-olga"
# A detached job of this one may replace what a command has written.
OPERATOR = "aside-otto"
# For how long a job may go on saving rounds once its input has changed.
NOTICE_SECONDS = 30
SMALL = {"key": "wrong", "model": "mosaic:8x8,seed=1"}
INVALID, FENCED = (400,), (400, 403, 422)


def wrong_requests(cluster):
    """Each with the promise that it concerns, and the statuses that it may get."""
    for body in (b"", b"{", b"[" * 100_000, b"\xff\xfe", [], {}, SMALL | {"key": ""}, SMALL | {"key": "k" * 9999}, SMALL | {"shards": 0}):
        yield 40, INVALID, "POST", "jobs", body
    for model in (7, {}, "", "mosaic:0x0", f"mosaic:{2**63}x{2**63}", "a\0b"):
        yield 40, INVALID, "POST", "jobs", SMALL | {"model": model}
    for config in ({"tile": 0}, {"max_rounds": 0}, {"tolerance": -1}, {"tole": 1}, {"tile": 2**70}):
        yield 40, INVALID, "POST", "jobs", SMALL | {"config": config}
    yield 40, INVALID, "GET", "jobs/%ff", None
    yield 40, (404,), "GET", "jobs/0123456789abcdef/labels", None
    yield 40, (405,), "PUT", "jobs", SMALL
    yield 40, (413,), "POST", "jobs", b" " * (2 << 20)
    # This one is right. If it started a job, `one_key_is_one_job` would find it.
    yield 42, (200,), "POST", "estimate", SMALL
    for model in (cluster.models / "../secret", cluster.models / "link", cluster.scratch / "secret", cluster.credentials, "/proc/self/environ"):
        yield 79, FENCED, "POST", "jobs", SMALL | {"model": str(model)}
    for path in (cluster.models / "out.npy", cluster.outputs / "../out.npy", cluster.machines[0].disk / "out.npy", "s3://another/out.tif"):
        yield 79, FENCED, "POST", "jobs", SMALL | {"output": {"path": str(path)}}
    for model in (f"https://ida:password@{cluster.nodes[0]}/scores.tif", f"https://{cluster.nodes[0]}/scores.tif?signature=1"):
        yield 83, FENCED, "POST", "jobs", SMALL | {"model": model}


class Errands:
    def __init__(self, clients, cluster, seed):
        self.clients, self.wire, self.draw, self.numbers = clients, clients.wire, clients.draw, itertools.count()
        self.models, self.wrong = cluster.models, list(wrong_requests(cluster))
        self.endless = Work("label", "arrays", seed, 48, 48, 16, 5000)
        self.original = self.endless.model(cluster.models, cluster.program)
        shutil.copytree(self.original, cluster.scratch / "secret")
        (cluster.models / "link").symlink_to(cluster.scratch / "secret")
        self.loops = [self.ask_wrongly, self.pry, self.change_an_input, self.race_for_one_out]

    def submit(self, user, work, model, **more):
        body = {"key": os.urandom(8).hex(), "model": model, "config": work.config(), **more}
        return self.clients.insist("aside", user, "POST", "jobs", body)

    def statuses(self, job):
        """Confirmed ones, until the job has ended."""
        while self.clients.has_time():
            entry = self.clients.insist("aside", "operator", "GET", f"jobs/{job}")
            if entry["status"] != 200:
                return
            if entry["reply"]["confirmed"]:
                yield entry["reply"]
                if entry["reply"]["state"] in ENDS:
                    return
            time.sleep(0.3)

    def end_of(self, job):
        return [None, *self.statuses(job)][-1]

    def ask_wrongly(self):
        promise, allowed, *request = self.draw.choice(self.wrong)
        self.wire.call("wrong", USERS[0], self.clients.any_node(), *request, promise=promise, allowed=allowed, asked=repr(request)[:300])
        self.clients.stopping.wait(0.3)

    def pry(self):
        """Tries a door that is closed to clients, to strangers or to browsers."""
        host, port = self.clients.any_node().split(":")
        bearer = {"Authorization": f"Bearer {self.wire.tokens['operator']}"}

        def ask(method, path, headers, port=int(port), is_plain=False):
            how = {"timeout": 3} if is_plain else {"timeout": 3, "context": self.wire.tls}
            with contextlib.closing((http.client.HTTPConnection if is_plain else http.client.HTTPSConnection)(host, port, **how)) as connection:
                connection.request(method, path, None, headers)
                return connection.getresponse()

        def as_a_browser(method, path):
            session = ask("POST", "/v1/session", bearer)
            return ask(method, path, {"Cookie": session.headers["Set-Cookie"].split(";")[0]}) if session.status == 200 else session

        attempts = {
            "77: plain HTTP from another machine": lambda: ask("GET", "/v1/node", bearer, is_plain=True),
            "77: etcd": lambda: ask("GET", "/version", bearer, int(port) + self.draw.randint(1, 2)),
            "77: the nodes' own protocol": lambda: ask("POST", "/seamline.v1.Peer/Deliver", bearer),
            "78: a session that forgets": lambda: as_a_browser("DELETE", "/v1/jobs/0123456789abcdef"),
            "78: a session that cancels without its csrf token": lambda: as_a_browser("POST", "/v1/jobs/0123456789abcdef/cancel"),
            "82: metrics without a token": lambda: ask("GET", "/metrics", {}),
        }
        began, asked, status = self.wire.now(), self.draw.choice(list(attempts)), None
        with contextlib.suppress(*BROKEN_OFF):
            status = attempts[asked]().status
        self.wire.write("wrong", began, promise=int(asked[:2]), allowed=(401, 403), asked=asked, status=status)
        self.clients.stopping.wait(1)

    def change_an_input(self):
        """A job's scores are overwritten in place, at once or after its first round."""
        model = shutil.copytree(self.original, self.models / f"changing-{next(self.numbers)}")
        entry = self.submit(USERS[0], self.endless, str(model))
        if entry["status"] == 200:
            job, first_round = entry["reply"]["job"], self.draw.randint(0, 1)
            last = next((status for status in self.statuses(job) if status["saved_round"] >= first_round), entry["reply"])
            with open(model / "scores.npy", "r+b") as scores:
                scores.seek(1000)
                scores.write(b"\x7f" * 4000)
            began, reports, moving, looked = self.wire.now(), [], 0, self.wire.now()
            for status in self.statuses(job):
                # Time in which no node answered is not counted.
                moving += min(self.wire.now() - looked, 1) * (status["saved_round"] > last["saved_round"])
                reports += [status["report"]] * (status["saved_round"] > last["saved_round"])
                last, looked = status, self.wire.now()
                if moving > NOTICE_SECONDS:
                    self.clients.insist("aside", "operator", "POST", f"jobs/{job}/cancel")
                    break
            self.wire.write("changed input", began, work=self.endless, last=last, reports=reports)
        self.clients.stopping.wait(5)

    def race_for_one_out(self):
        """Two jobs overlap, and the earlier is often the slower. Every fourth time they are two users'."""
        number, ending, is_in_store = next(self.numbers), self.draw.choice(maps.ENDINGS), self.draw.random() < 0.3
        out, began = f"{'store-' * is_in_store}rivals-{number}{ending}", self.wire.now()
        earlier, later = self.draw.sample(self.clients.strips, 2)
        works = [earlier._replace(rounds=self.draw.choice([2, 2, 6, 20])), later]
        users = [USERS[0], USERS[self.draw.random() < 0.25]]
        output = self.clients.output(out)
        entries = [self.submit(user, work, work.model(None, None), output=output) for user, work in zip(users, works)]
        ends, readings = [None, None], []
        for place in (1, 0):
            if entries[place]["status"] == 200:
                ends[place] = self.end_of(entries[place]["reply"]["job"])
            readings.append({layer: self.clients.read_map(out, layer) for layer in maps.LAYERS})
        self.wire.write("rivals", began, out=out, works=works, users=users, admissions=[entry["status"] for entry in entries], ends=ends, readings=readings)
        for user, end in zip(users, ends):
            if end:
                self.clients.insist("aside", user, "DELETE", f"jobs/{end['job']}")
        self.clients.stopping.wait(1)


def wrong_requests_get_their_error(record, _):
    """Promises 40, 42, 77 to 79, 82 and 83."""
    for entry in record.of("wrong"):
        if entry["status"] not in (None, 503, *entry["allowed"]):
            yield f"a request that concerns promise {entry['promise']} got {entry['status']}", entry


def a_changed_input_stops_its_job(record, reference):
    """Promise 37. Whatever the job reports until then is of the input as it was."""
    for entry in record.of("changed input"):
        last, rounds = entry["last"], reference.rounds(Work(*entry["work"]))
        if last["state"] != "failed" or "scores.npy" not in last["reason"]:
            yield f"a job whose input had changed is {last['state']}, or does not name the file", entry
        if any(report != rounds.get(report["round"]) for report in entry["reports"]):
            yield "a job has saved a round of an input that had changed", entry


def the_later_job_keeps_its_out(record, reference):
    """Promises 43 to 45. Of one user's two jobs the later is done, and its map stays. Of two users' jobs the earlier has the name."""
    for entry in record.of("rivals"):
        works, ends = [Work(*work) for work in entry["works"]], entry["ends"]
        winner = int(entry["users"][0] == entry["users"][1])
        states = [end and end["state"] for end in ends]
        wanted = reference.maps(works[winner], entry["out"][entry["out"].rindex(".") :])
        if states[winner] != "done" or essence(ends[winner]["done"]) != essence(reference.whole(works[winner]).done):
            yield f"the job that has the right to {entry['out']} is {states[winner]}, or has another result than one process", entry
        elif any(reading != wanted for reading in entry["readings"][1 - winner :]):
            yield f"{entry['out']} does not hold the map of the job that has the right to it", entry
        elif winner == 1 and states[0] not in ("done", "failed"):
            yield "the job that was overtaken has not ended", entry
        elif winner == 0 and states[1] != "failed" and entry["admissions"][1] not in FENCED:
            yield "a job for another user's OUT was neither refused nor failed", entry


def every_errand_was_run(record, _):
    needed = {
        "no wrong request was refused": [entry for entry in record.of("wrong") if entry["status"] == 400],
        "no input was changed": record.of("changed input"),
        "no two jobs had one OUT": record.of("rivals"),
        "no map was read from the store": [entry for entry in record.of("look") if entry["out"].startswith("store-") and entry["map"]],
        "the tap timed no stream": record.of("timed stream"),
    }
    yield from ((complaint,) for complaint, found in needed.items() if not found)


ALWAYS = (wrong_requests_get_their_error, a_changed_input_stops_its_job, the_later_job_keeps_its_out, every_errand_was_run)
