"""The clients. They judge nothing: they only keep every node busy with every kind of request."""
import collections
import contextlib
import functools
import itertools
import os
import random
import shutil
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from . import maps
from .program import Program
from .record import ENDS
from .wire import TAIL, Wire
from .work import Work, catalogue, strips

TOO_LARGE = (
    {"model": "mosaic:9000000x9000000,seed=1"},
    {"model": "mosaic:900000x900000,seed=1", "goal": "marginals"},
    {"model": "regions:4e9,seed=1"},
)
PRIORITIES = ("low", "normal", "high")
# Each user's role, and the most priority that they may ask for.
USERS = {"ada": ("user", "high"), "ben": ("user", "normal"), "cleo": ("user", "normal"), "dov": ("user", "low"), "vera": ("viewer", "normal")}
# A cluster refuses new jobs while it keeps 10,000 that have ended.
KEPT_MAX, VETERANS_MAX = 9000, 600
# Lists grow with the jobs, so beyond this many they are asked for less often.
LISTED_JOBS = 100


class Order(NamedTuple):
    work: Work
    way: str
    user: str
    key: str
    priority: str

    def fields(self):
        return {"work": self.work, "way": self.way, "key": self.key, "priority": self.priority}


class Recorder:
    """Runs clients from `start` until `finish`, which must come after the last fault has been undone.

    Every node has a reader and a prober, seven clients have an errand each, and the others own jobs. `shared` is a
    folder that every node may read under that same path. With `outputs`, a folder that shows what the nodes write under
    `outputs_url`, four more clients publish maps there and read them. `layout` says which nodes are `workers`, and whether
    the cluster `has_store`."""

    def __init__(self, path, nodes, credentials, program, seed, side=192, clients=30, pace=0.1, works=6, shared=None, outputs=None, outputs_url=None, **layout):
        self.wire, self.nodes, self.pace, self.draw = Wire(path, credentials), nodes, pace, random.Random(seed)
        self.program, self.scratch = Program(program, self.wire, nodes), tempfile.TemporaryDirectory()
        self.models = {work: work.model(shared or self.scratch.name, program) for work in catalogue(seed, side, program, works)}
        self.menu = [(work, way) for work in self.models for way in work.ways() if shared or way != "shared"]
        self.unfinished = {work.kind(way) for work, way in self.menu}
        self.suffix, self.keys = os.urandom(3).hex(), collections.defaultdict(itertools.count)
        self.users = {f"{name}-{self.suffix}": rights for name, rights in USERS.items()}
        self.jobs, self.forgettable, self.forgotten, self.finished, self.guests = {}, collections.deque(), set(), 0, []
        self.veterans = []
        self.stopping, self.deadline = threading.Event(), float("inf")
        self.loops = [functools.partial(loop, node) for node in nodes for loop in (self.read, self.probe)]
        self.loops += [self.overreach, self.look_on, self.look_on, self.download, self.trespass, self.host, self.visit]
        self.outputs, self.outputs_url, self.strips, self.latest_out = outputs, outputs_url or outputs, strips(seed), {}
        endings = maps.ENDINGS if outputs else ()
        self.unpublished = set(endings)
        self.loops += [functools.partial(self.publish, ending) for ending in endings] + [self.read_maps] * bool(outputs)
        self.loops += itertools.islice(itertools.cycle([self.own, self.command, self.own]), max(clients - len(self.loops), 2))
        self.pool = ThreadPoolExecutor(len(self.loops))
        about = {"clients": len(self.loops), "kinds": sorted(self.unfinished), "tail": self.wire.tokens["operator"][-TAIL:]}
        self.wire.write("start", nodes=nodes, seed=seed, endings=endings, unix_time=time.time() - self.wire.now(), **about, **layout)

    def start(self):
        for name, (role, priority) in self.users.items():
            self.enrol(name, role, priority)
            for node in self.nodes:
                while self.wire.call("greet", name, node, "GET", "session")["status"] != 200:
                    time.sleep(self.pace)
        self.running = [self.pool.submit(self.repeat, loop) for loop in self.loops]
        return self

    def repeat(self, loop):
        while not self.stopping.wait(self.pace):
            loop()

    def stop(self, patience=0):
        """Lets each client see its job out, for at most so many seconds."""
        self.deadline = time.monotonic() + patience
        self.stopping.set()
        while self.has_time() and not all(future.done() for future in self.running):
            time.sleep(0.1)
        while not all(future.done() for future in self.running):
            self.program.kill_all()
            time.sleep(0.1)
        for future in self.running:
            future.result()

    def finish(self, patience):
        """Stops, and then asks again for all that was ever confirmed."""
        self.wire.write("calm")
        self.stop(patience)
        self.deadline = time.monotonic() + patience
        for prefix, ending in list(self.latest_out):
            self.publish(ending, may_cancel=False, prefix=prefix)
            self.wire.write("leftovers", out=self.latest_out[prefix, ending], files=self.leftovers(self.latest_out[prefix, ending]))
        self.wire.write("audit")
        list(self.pool.map(self.audit, set(self.jobs) - self.forgotten))
        for node in self.nodes:
            self.insist("list", "operator", "GET", "jobs", node=node)
        for name in self.users:
            self.revoke(name)
        self.wire.write("end")

    def has_time(self):
        return time.monotonic() < self.deadline

    def any_node(self):
        return self.draw.choice(self.nodes)

    def anybody(self, but=None):
        return self.draw.choice([name for name in self.users if name != but])

    def reader_of(self, job):
        """Its owner, or somebody who sees all jobs."""
        viewers = [name for name, (role, _) in self.users.items() if role == "viewer"]
        return self.draw.choice([self.jobs[job].user] * 2 + viewers + ["operator"])

    def a_job(self):
        """Mostly one of the newest, whose rounds still change."""
        jobs = list(self.jobs)
        return self.draw.choice(jobs[-10:] if self.draw.random() < 0.8 else jobs) if jobs else None

    def retry(self, attempt):
        """The one rule of docs/http-api.md: after a silence or a 503, ask again."""
        while (entry := attempt())["status"] in (None, 503) and self.has_time():
            time.sleep(self.pace)
        return entry

    def insist(self, op, user, *request, node=None, **fields):
        return self.retry(lambda: self.wire.call(op, user, node or self.any_node(), *request, **fields))

    def order(self, ways):
        """Kinds that have not finished yet come first. Every user counts keys from 0, so that all use the same ones."""
        menu = [(work, way) for work, way in self.menu if way in ways]
        work, way = self.draw.choice([(work, way) for work, way in menu if work.kind(way) in self.unfinished] or menu)
        user = self.draw.choice([name for name, (role, _) in self.users.items() if role == "user"])
        priority = self.draw.choice(PRIORITIES[: PRIORITIES.index(self.users[user][1]) + 1])
        return Order(work, way, user, str(next(self.keys[user])), priority)

    def note_finished(self, job):
        self.finished += 1
        self.unfinished.discard(self.jobs[job].work.kind(self.jobs[job].way))

    def own(self):
        """One job's life: submitted, perhaps twice at once; followed; perhaps cancelled; fetched; perhaps forgotten."""
        order, fate, attempts = self.order(("named", "shared")), self.draw.random(), []
        work, user = order.work, order.user
        body = {"key": order.key, "goal": work.goal, "model": self.models[work], "reading": work.reading(self.models[work]), "config": work.config()}
        body |= {"priority": order.priority, "shards": self.draw.choice([1, 3, 8, 64]), "rounds_ahead": self.draw.choice([1, 2, 4, 16])}

        def submit():
            attempts.append(self.wire.call("submit", user, self.any_node(), "POST", "jobs", body, **order.fields()))
            return attempts[-1]

        with ThreadPoolExecutor() as twins:
            answers = list(twins.map(self.retry, [submit] * self.draw.choice([1, 2])))
        # One may be refused for lack of room, and the other be confirmed later.
        entry = max(answers, key=lambda answer: answer["status"] == 200)
        if entry["status"] != 200:
            return
        job = entry["reply"]["job"]
        self.jobs[job] = order
        self.follow(job, cancel_at=self.draw.randint(1, work.rounds) if fate < 0.2 else None)
        self.retry(lambda: self.fetch(self.any_node(), job))
        self.retry(submit)
        # A submission that went unanswered may yet arrive, and would rightly make a forgotten job anew.
        self.perhaps_forget(job, may_go_now=all(attempt["status"] == 200 for attempt in attempts))

    def command(self):
        """The program submits, follows and writes. What it uploads is deleted once the job is confirmed."""
        order = self.order(("uploaded",) if self.draw.random() < 0.8 else ("shared", "named"))
        model, began, outcome = self.models[order.work], self.wire.now(), {"job": None, "code": None}
        with tempfile.TemporaryDirectory() as scratch:
            if order.way == "uploaded":
                model = str((shutil.copytree if os.path.isdir(model) else shutil.copy)(model, Path(scratch, Path(model).name)))

            def confirmed(job):
                self.jobs[job] = order
                if order.way == "uploaded":
                    (shutil.rmtree if os.path.isdir(model) else os.remove)(model)

            while outcome["job"] is None and self.has_time():
                outcome = self.program.run(order, model, scratch, confirmed)
        if outcome["code"] == 0:
            self.note_finished(outcome["job"])
            # Only after 3 s of silence does the program leave a submission behind, unanswered.
            self.perhaps_forget(outcome["job"], may_go_now=self.wire.now() - began < 3)

    def publish(self, ending, may_cancel=True, prefix=""):
        """One job that writes its own map, over that of the job before. A .tif gets a name of its own, as the guarantees advise."""
        user, number = next(iter(self.users)), next(self.keys[prefix + ending])
        work = self.strips[number % len(self.strips)]
        order = Order(work, "named", user, f"{prefix}{number}{ending}", "normal")
        out = f"{prefix}{self.suffix}-{number if ending == '.tif' else 'nightly'}{ending}"
        body = {"key": order.key, "priority": order.priority, "model": work.model(None, None), "config": work.config()}
        body["output"] = self.output(out)
        self.wire.write("publish", out=out, user=user, key=order.key)
        self.latest_out[prefix, ending] = out
        entry = self.insist("submit", user, "POST", "jobs", body, **order.fields())
        if entry["status"] != 200:
            return
        job = entry["reply"]["job"]
        self.jobs[job] = order
        self.follow(job, cancel_at=work.rounds if may_cancel and self.draw.random() < 0.1 else None)
        if self.look(out):
            self.unpublished.discard(ending)

    def output(self, out):
        """Makes the folder `out`, and gives the `output` of a job that is to publish there."""
        (self.outputs / out).mkdir(exist_ok=True)
        return maps.output(self.outputs_url, out)

    def read_map(self, out, layer):
        return maps.read(self.outputs / out / (layer + Path(out).suffix))

    def leftovers(self, out):
        return maps.leftovers(self.outputs / out)

    def look(self, out):
        """Says whether both layers are there."""
        readings = []
        for layer in maps.LAYERS:
            began = self.wire.now()
            readings.append(self.read_map(out, layer))
            self.wire.write("look", began, out=out, layer=layer, map=readings[-1])
        return all(readings)

    def read_maps(self):
        for out in list(self.latest_out.values()):
            self.look(out)

    def perhaps_forget(self, job, may_go_now):
        """This one, or else the oldest if there are too many, so that each result has faults to outlast. Some stay to the end."""
        if self.draw.random() < 0.08 and len(self.veterans) < VETERANS_MAX:
            return self.veterans.append(job)
        if not may_go_now or self.draw.random() < 0.95:
            self.forgettable.append(job)
            if len(self.forgettable) <= KEPT_MAX:
                return
            job = self.forgettable.popleft()
            self.retry(lambda: self.fetch(self.any_node(), job))
        self.forgotten.add(job)
        self.insist("forget", self.jobs[job].user, "DELETE", f"jobs/{job}", job=job)

    def follow(self, job, first=1, cancel_at=None):
        """Watches to the end, changing nodes when a stream breaks and now and then for no reason."""
        paused, recomputed, is_whole = False, 0, first == 1
        while self.has_time() and job not in self.forgotten:
            with contextlib.closing(self.wire.events(self.reader_of(job), self.any_node(), job, first, paused, recomputed)) as events:
                for event in events:
                    kind = event["event"]
                    if kind in ENDS:
                        return self.note_finished(job) if kind == "done" and is_whole else None
                    first = event["round"] + 1 if kind == "round" else first
                    paused = kind == "paused" or (paused and kind != "resumed")
                    recomputed += kind == "recomputed"
                    if kind == "round" and event["round"] == cancel_at:
                        self.insist("cancel", self.draw.choice([self.jobs[job].user, "operator"]), "POST", f"jobs/{job}/cancel", job=job)
                    if self.draw.random() < 0.04 or not self.has_time():
                        break
            time.sleep(self.pace)

    def look_on(self):
        if job := self.a_job():
            self.follow(job, first=self.draw.randint(2, 4))

    def fetch(self, node, job, whole=True):
        """Only a grid's labels can be had without the program."""
        work = self.jobs[job].work
        if not work.has_windows():
            return self.program.fetch(self.reader_of(job), job, work)
        top, left = (0, 0) if whole else (self.draw.randrange(work.height), self.draw.randrange(work.width))
        height, width = (rest if whole else self.draw.randint(1, rest) for rest in (work.height - top, work.width - left))
        path = f"jobs/{job}/labels?window={top},{left},{height}x{width}"
        return self.wire.call("fetch", self.reader_of(job), node, "GET", path, job=job, window=(top, left, height, width))

    def download(self):
        if job := self.a_job():
            self.program.fetch(self.reader_of(job), job, self.jobs[job].work)
        self.stopping.wait(2 * self.pace)

    def read(self, node):
        """Each node has a reader to itself, so that a request is always waiting for one that thaws or is cut off."""
        job, choice = self.a_job(), self.draw.random()
        if job is None or choice < 0.02 * min(1, LISTED_JOBS / len(self.jobs)):
            self.wire.call("list", self.anybody(), node, "GET", "jobs")
        elif choice < 0.3 and self.jobs[job].work.has_windows():
            self.fetch(node, job, whole=choice < 0.1)
        elif choice < 0.3:
            self.wire.call("best", self.reader_of(job), node, "GET", f"jobs/{job}/best", job=job)
        else:
            self.wire.call("status", self.reader_of(job), node, "GET", f"jobs/{job}", job=job)

    def probe(self, node):
        """From these the checker learns when too few machines were up, without trusting the cluster or the saboteur."""
        self.wire.call("probe", "operator", node, "GET", "node")
        self.stopping.wait(0.5)

    def overreach(self):
        self.wire.call("overreach", "operator", self.any_node(), "POST", "jobs", {"key": os.urandom(8).hex()} | self.draw.choice(TOO_LARGE))
        self.wire.call("foreign", "operator", self.any_node(), "POST", "jobs", {"key": os.urandom(8).hex(), "model": "mosaic:8x8", "engine": "0" * 16})
        self.stopping.wait(1)

    def trespass(self):
        """Asks for what is somebody else's, or above one's station."""
        if not (job := self.a_job()):
            return
        other, (_, ben, _, _, vera) = self.anybody(but=self.jobs[job].user), self.users
        small = {"key": os.urandom(8).hex(), "model": "mosaic:8x8,seed=1"}
        attempts = [(other, "POST", f"jobs/{job}/cancel")] * 4 + [(other, "DELETE", f"jobs/{job}")] * 2
        attempts += [(vera, "POST", "jobs", small), (ben, "POST", "jobs", small | {"priority": "high"}), (None, "GET", f"jobs/{job}")]
        attempts += [(ben, "POST", "users", {"key": "k", "name": "mallory", "role": "operator"}), (ben, "DELETE", f"users/{vera}")]
        user, *request = self.draw.choice(attempts)
        self.wire.call("trespass", user, self.any_node(), *request, asked=request[:2])
        self.stopping.wait(self.pace)

    def enrol(self, name, role="user", priority="normal"):
        return self.insist("enrol", "operator", "POST", "users", {"key": name, "name": name, "role": role, "priority": priority}, name=name, role=role)

    def revoke(self, name):
        self.insist("revoke", "operator", "DELETE", f"users/{name}", name=name)

    def host(self):
        """Adds guests, of whom every other one is revoked at once."""
        name = f"guest-{self.suffix}-{next(self.keys['guests'])}"
        if self.enrol(name)["status"] == 200:
            self.guests.append(name)
            if len(self.guests) % 2:
                self.revoke(name)
        self.stopping.wait(5)

    def visit(self):
        if self.guests:
            self.wire.call("visit", self.draw.choice(self.guests), self.any_node(), "GET", "session")
        self.wire.call("browse", "operator", self.any_node(), "GET", self.draw.choice(["users", "nodes", "etcd", "session", "usage"]))
        self.stopping.wait(2 * self.pace)

    def audit(self, job):
        self.follow(job)
        self.insist("status", self.reader_of(job), "GET", f"jobs/{job}", job=job)
        self.retry(lambda: self.fetch(self.any_node(), job))
