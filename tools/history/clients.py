"""The clients. They judge nothing: they only keep every node busy with every kind of request."""
import contextlib
import json
import os
import random
import shutil
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .wire import Wire
from .work import catalogue, fingerprint, read_labels

ENDS = ("done", "cancelled", "failed")
TOO_LARGE = "mosaic:9000000x9000000,seed=1"


class Recorder:
    """Runs clients from `start` until `finish`, which must come after the last fault has been undone."""

    def __init__(self, path, nodes, credentials, program, seed, side=192, owners=4, pace=0.1, works=6):
        self.wire, self.nodes, self.program, self.pace = Wire(path, credentials), nodes, str(program), pace
        self.draw = random.Random(seed)
        self.mosaics, self.folders = catalogue(seed, side, "mosaic", works), catalogue(seed, side, "folder", (works + 1) // 2)
        self.jobs, self.forgotten, self.finished = {}, set(), 0
        self.stopping, self.deadline = threading.Event(), float("inf")
        self.loops = [self.own] * owners + [self.command, self.overreach, self.look_on]
        self.loops += [lambda loop=loop, node=node: loop(node) for node in nodes for loop in (self.read, self.probe)]
        self.pool, self.children = ThreadPoolExecutor(len(self.loops)), set()
        self.wire.write("start", nodes=nodes, seed=seed, unix_time=time.time())

    def start(self):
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
        for child in list(self.children):
            child.kill()
        for future in self.running:
            future.result()

    def finish(self, patience):
        """Stops, and then asks again for all that was ever confirmed."""
        self.wire.write("calm")
        self.stop(patience)
        self.deadline = time.monotonic() + patience
        self.wire.write("audit")
        list(self.pool.map(self.audit, set(self.jobs) - self.forgotten))
        for node in self.nodes:
            self.insist(lambda: self.wire.call("list", node, "GET", "jobs"))
        self.wire.write("end")

    def has_time(self):
        return time.monotonic() < self.deadline

    def any_node(self):
        return self.draw.choice(self.nodes)

    def a_job(self):
        """Mostly one of the newest, whose rounds still change."""
        jobs = list(self.jobs)
        return self.draw.choice(jobs[-5:] if self.draw.random() < 0.8 else jobs) if jobs else None

    def insist(self, attempt):
        """The one rule of docs/http-api.md: after a silence or a 503, ask again."""
        while (entry := attempt())["status"] in (None, 503) and self.has_time():
            time.sleep(self.pace)
        return entry

    def own(self):
        """One job's life: submitted, perhaps twice at once; followed; perhaps cancelled; fetched; perhaps forgotten."""
        work, key, fate, attempts = self.draw.choice(self.mosaics), os.urandom(8).hex(), self.draw.random(), []
        body = {"key": key, "model": work.model(), "config": work.config(), "shards": self.draw.choice([1, 3, 8, 64])}
        body["rounds_ahead"] = self.draw.choice([1, 2, 4, 16])

        def submit():
            attempts.append(self.wire.call("submit", self.any_node(), "POST", "jobs", body, key=key, work=work))
            return attempts[-1]

        with ThreadPoolExecutor() as twins:
            entry, *_ = twins.map(self.insist, [submit] * self.draw.choice([1, 2]))
        if entry["status"] != 200:
            return
        job = entry["reply"]["job"]
        self.jobs[job] = work
        self.follow(job, cancel_at=self.draw.randint(1, work.rounds) if fate < 0.2 else None)
        self.insist(lambda: self.fetch(self.any_node(), job))
        self.insist(submit)
        # A submission that went unanswered may yet arrive, and would rightly make a forgotten job anew.
        if fate > 0.8 and all(attempt["status"] == 200 for attempt in attempts):
            self.forgotten.add(job)
            self.insist(lambda: self.wire.call("forget", self.any_node(), "DELETE", f"jobs/{job}", job=job))

    def follow(self, job, first=1, cancel_at=None):
        """Watches to the end, changing nodes when a stream breaks and now and then for no reason."""
        paused, recomputed = False, 0
        while self.has_time() and job not in self.forgotten:
            with contextlib.closing(self.wire.events(self.any_node(), job, first, paused, recomputed)) as events:
                for event in events:
                    kind = event["event"]
                    if kind in ENDS:
                        self.finished += kind == "done" and first > 1
                        return
                    first = event["round"] + 1 if kind == "round" else first
                    paused = kind == "paused" or (paused and kind != "resumed")
                    recomputed += kind == "recomputed"
                    if kind == "round" and event["round"] == cancel_at:
                        self.insist(lambda: self.wire.call("cancel", self.any_node(), "POST", f"jobs/{job}/cancel", job=job))
                    if self.draw.random() < 0.04 or not self.has_time():
                        break
            time.sleep(self.pace)

    def look_on(self):
        if job := self.a_job():
            self.follow(job, first=self.draw.randint(1, 3))

    def fetch(self, node, job, whole=True):
        work = self.jobs[job]
        top, left = (0, 0) if whole else (self.draw.randrange(work.height), self.draw.randrange(work.width))
        height, width = (rest if whole else self.draw.randint(1, rest) for rest in (work.height - top, work.width - left))
        path = f"jobs/{job}/labels?window={top},{left},{height}x{width}"
        return self.wire.call("fetch", node, "GET", path, job=job, window=(top, left, height, width))

    def read(self, node):
        """Each node has a reader to itself, so that a request is always waiting for one that thaws or is cut off."""
        job, choice = self.a_job(), self.draw.random()
        if job is None or choice < 0.02:
            self.wire.call("list", node, "GET", "jobs")
        elif choice < 0.3:
            self.fetch(node, job, whole=choice < 0.1)
        else:
            self.wire.call("status", node, "GET", f"jobs/{job}", job=job)

    def probe(self, node):
        """From these the checker learns when too few machines were up, without trusting the cluster or the saboteur."""
        self.wire.call("probe", node, "GET", "node")
        self.stopping.wait(0.5)

    def overreach(self):
        self.wire.call("overreach", self.any_node(), "POST", "jobs", {"key": os.urandom(8).hex(), "model": TOO_LARGE})
        self.stopping.wait(1)

    def command(self):
        """`seamline label --upload`, whose files are deleted once the job is confirmed, and which is never restarted."""
        work, key, job = self.draw.choice(self.folders), os.urandom(8).hex(), None
        with tempfile.TemporaryDirectory() as scratch:
            model = work.model(scratch)
            while job is None and self.has_time():
                job = self.label(work, key, model, Path(scratch, "labels.npy"))

    def label(self, work, key, model, output):
        """Returns the job, or None if the command gave up before it had one."""
        urls = ",".join(f"https://{node}" for node in self.draw.sample(self.nodes, len(self.nodes)))
        words = [self.program, "label", model, *work.options(), "--upload", "--key", key, "--cluster", urls, "--json", "-o", output]
        words += ["--token-file", self.wire.token_file]
        began, job, stream = self.wire.now(), None, next(self.wire.streams)
        with tempfile.TemporaryFile("w+") as errors, subprocess.Popen(words, stdout=subprocess.PIPE, stderr=errors) as child:
            self.children.add(child)
            for event in map(json.loads, child.stdout):
                if event["event"] == "submitted":
                    job = self.wire.write("submitted", began, key=key, work=work, job=event["job"])["job"]
                    self.wire.write("watch", began, job=job, stream=stream, first=1, paused=False, status=200)
                    self.jobs[job] = work
                    shutil.rmtree(model)
                elif job:
                    self.wire.write("event", began, job=job, stream=stream, event=event)
            code, labels = child.wait(), fingerprint(read_labels(output)) if output.exists() else None
            self.children.discard(child)
            errors.seek(0)
            self.wire.write("exit", began, key=key, job=job, code=code, labels=labels, reply=errors.read()[-500:])
        return job

    def audit(self, job):
        self.follow(job)
        self.insist(lambda: self.wire.call("status", self.any_node(), "GET", f"jobs/{job}", job=job))
        self.insist(lambda: self.fetch(self.any_node(), job))
