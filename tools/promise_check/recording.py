"""Makes a record: a cluster in the sandbox, clients that load it, and a saboteur that follows a timetable of faults."""
import base64
import collections
import contextlib
import fcntl
import http.client
import json
import os
import shutil
import resource
import signal
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import file_faults
import jobs
import sandbox
import test_poison
from history import faults, maps
from history.clients import Order, Recorder
from history.record import ENDS, Record
from history.wire import BROKEN_OFF, TAIL
from history.work import Work

from . import bucket, errands, fleet, greed, more_faults, outlining, patching, placing, privacy, reissuing, reviewers, series, stopped, strains, strict, surveys, tap, upgrade

# How long a cluster gets to finish a job once every machine is back and in touch.
COMEBACK_SECONDS = 60
# etcd's quota in runs that fill it. The records of 700 s take about half of the quarter of it that they may.
SMALL_QUOTA = 128 << 20
# A library for the control, under which a node does not sync its shards' logs.
NO_SYNC = r"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".log") ? 0 : syscall(SYS_fsync, file);
}

int fdatasync(int file) { return fsync(file); }
"""


class Clients(Recorder):
    """The project's clients, and some more: long uploaded jobs that every fault meets, and a watch on each node's door."""

    def __init__(self, cluster, seed, shared, more_loops, has_store, has_small_workers=False):
        super().__init__(cluster.folder / "record.jsonl", cluster.nodes, cluster.credentials, cluster.program, seed, side=64,
                         clients=2 * len(cluster.nodes) + 17, pace=0.15, shared=cluster.models, outputs=cluster.outputs,
                         workers=cluster.nodes[cluster.cores :], has_store=has_store)
        self.long_works = [Work("label", "arrays", seed + variant, 48, 48, 16, 150) for variant in range(4)]
        self.models |= {work: work.model(cluster.models, cluster.program) for work in self.long_works}
        self.revoked, self.own_order = collections.deque(maxlen=3), threading.local()
        self.ended, self.shared, self.errands = set(), shared, errands.Errands(self, cluster, seed)
        self.gone = []
        self.stored_work = next(work for work in self.models if work.source == "zarr")
        self.stored_model = shared.store.upload(Path(self.models[self.stored_work]))
        self.loops += [*self.errands.loops, self.publish_to_the_store, self.label_from_the_store, self.interrupt]
        self.loops += [self.upload_a_long_job, self.publish_an_upload, self.give_a_lifetime, self.dismiss, self.tidy, self.haunt]
        self.loops += [self.fetch_an_old_result, *privacy.Neighbours(self).loops, *more_loops]
        surveyor = surveys.Surveyor(self, cluster.models, shared.store, seed)
        self.loops += [surveyor.label, *[surveyor.label_finely] * has_small_workers]
        self.loops += [series.Historian(self, cluster.models, seed).label]
        self.loops += [reissuing.Reissuer(self, cluster.models, shared, seed, is_in_store).publish for is_in_store in (False, True)]
        self.loops += [outlining.Outliner(self, cluster.models, seed).outline]
        # Moto's server is too slow for so many chunks.
        self.loops += [placing.Placer(self, cluster.models, shared.store).publish, patching.Patcher(self, cluster.models, shared.store).patch] if has_store else []
        self.loops += [reviewers.Reviewers(self, cluster.models, shared.store, seed).review] * 2
        self.loops += [lambda node=node: self.knock(node) for node in self.nodes]
        self.loops += [lambda node=node: self.ask_after_slow_jobs(node) for node in self.nodes]
        self.pool = ThreadPoolExecutor(len(self.loops))

    def start(self):
        for name in errands.USERS:
            self.enrol(name)
        self.enrol(errands.OPERATOR, "operator")
        return super().start()

    def retry(self, attempt):
        """A node whose input gives errors, or that lacks the folder of OUT, turns a submission down, and another takes it."""
        while True:
            entry = super().retry(attempt)
            is_turned_down = entry["op"] in ("submit", "aside") and entry["status"] == 422
            if not (is_turned_down and self.has_time() and strict.is_rightly_unreadable(entry, self.shared.harms)):
                return entry

    def insist(self, op, user, *request, **fields):
        entry = super().insist(op, user, *request, **fields)
        if op == "forget" and entry["status"] in (200, 404):
            self.gone.append(fields["job"])
        return entry

    def output(self, out):
        if out.startswith("store-"):
            return maps.output(f"{bucket.URL}/maps", out)
        with self.shared.using_outputs():
            return super().output(out)

    def read_map(self, out, layer):
        if out.startswith("store-"):
            return maps.read(self.shared.store / "maps" / out / (layer + Path(out).suffix))
        with self.shared.using_outputs():
            return super().read_map(out, layer)

    def leftovers(self, out):
        if out.startswith("store-"):
            return maps.needless([key.removeprefix(f"maps/{out}/") for key in self.shared.store.keys(f"maps/{out}/")])
        return super().leftovers(out)

    def read_maps(self):
        """Less often, since the store is slow."""
        super().read_maps()
        self.stopping.wait(0.3)

    def publish_to_the_store(self):
        self.publish(self.draw.choice(maps.ENDINGS), prefix="store-")

    def label_from_the_store(self):
        order = Order(self.stored_work, "shared", *self.order(("named",))[2:])
        body = {"key": order.key, "model": self.stored_model, "reading": order.work.reading(None), "config": order.work.config(), "priority": order.priority}
        entry = self.insist("submit", order.user, "POST", "jobs", body, **order.fields())
        if entry["status"] == 200:
            self.jobs[entry["reply"]["job"]] = order
            self.follow(entry["reply"]["job"])
        self.stopping.wait(2)

    def interrupt(self):
        """Ctrl-C, which must not cancel the job."""
        order, began, job = Order(self.draw.choice(self.long_works), "shared", *self.order(("named",))[2:]), self.wire.now(), None
        words = [self.models[order.work], *order.work.options(None), "--key", order.key, "--priority", order.priority]
        while not job and self.has_time():
            with self.program.start(order.user, "label", *words, "-o", Path(self.scratch.name, "interrupted.npy")) as (child, _):
                job = next((event["job"] for event in map(json.loads, child.stdout) if event["event"] == "submitted"), None)
                child.send_signal(signal.SIGINT)
                child.stdout.read()
        if job:
            self.jobs[self.wire.write("submitted", began, **order.fields(), user=order.user, job=job)["job"]] = order
            self.follow(job)
        self.stopping.wait(10)

    def order(self, ways):
        order = super().order(ways)
        return Order(self.draw.choice(self.long_works), "uploaded", *order[2:]) if vars(self.own_order) else order

    def note_finished(self, job):
        super().note_finished(job)
        self.ended.add(job)

    def ask_after_slow_jobs(self, node):
        """A job's follower may be at a node that is cut off and sees no progress. So every node is asked for a second opinion."""
        earlier = set(self.jobs)
        self.stopping.wait(5)
        for job in earlier - self.ended - self.forgotten:
            entry = self.wire.call("status", self.reader_of(job), node, "GET", f"jobs/{job}", job=job, is_second_opinion=True)
            if entry["status"] is None or self.stopping.is_set():
                return
            if entry["status"] == 200 and entry["reply"]["state"] in ENDS:
                self.ended.add(job)

    def upload_a_long_job(self):
        self.own_order.is_long = True
        self.command()

    def publish_an_upload(self):
        """The program leaves at once, and the cluster needs the upload once more, for the confidence."""
        self.own_order.is_long = True
        order = self.order(("uploaded",))
        out = self.outputs / f"uploaded-{order.user}"
        words = [self.models[order.work], *order.work.options(None), "--key", order.key, "--priority", order.priority, "--upload", "--detach"]
        self.output(out.name)
        events = []
        while not events and self.has_time():
            began = self.wire.now()
            with self.program.start(order.user, "label", *words, "-o", out / "map.zarr", "--confidence", out / "sure.zarr") as (child, end):
                events, (code, complaints) = [event for event in map(json.loads, child.stdout) if event["event"] == "submitted"], end()
            if code and not events:
                self.wire.write("exit", began, key=order.key, job=None, code=code, file=None, reply=complaints)
        for event in events:
            self.jobs[self.wire.write("submitted", began, **order.fields(), user=order.user, job=event["job"])["job"]] = order
            self.follow(event["job"])

    def give_a_lifetime(self):
        """A job that is to be kept for twelve hours, which is longer than any run. The audit at the end asks for it."""
        order = self.order(("named",))
        body = {"key": order.key, "goal": order.work.goal, "model": self.models[order.work], "config": order.work.config(), "priority": order.priority}
        entry = self.insist("submit", order.user, "POST", "jobs", body | {"forget_after_seconds": 12 * 3600}, **order.fields())
        if entry["status"] == 200:
            self.jobs[entry["reply"]["job"]] = order
        self.stopping.wait(60)

    def dismiss(self):
        """Revokes a user whom the nodes have had time to learn of."""
        name = f"leaver-{self.suffix}-{next(self.keys['leavers'])}"
        if self.enrol(name)["status"] == 200:
            self.stopping.wait(2)
            self.revoke(name)
            self.revoked.append(name)

    def knock(self, node):
        if self.revoked:
            self.wire.call("visit", self.draw.choice([self.revoked[-1], *self.revoked]), node, "GET", "session")
        self.stopping.wait(0.25)

    def tidy(self):
        """Forgets old jobs more often than the project's clients do, so that every fault meets a `forget`."""
        if len(self.forgettable) > 150:
            job = self.forgettable.popleft()
            self.retry(lambda: self.fetch(self.any_node(), job))
            self.forgotten.add(job)
            self.insist("forget", self.jobs[job].user, "DELETE", f"jobs/{job}", job=job)
        self.stopping.wait(0.3)

    def fetch_an_old_result(self):
        """The other clients mostly ask for new jobs, so they would seldom meet a result that a fault has taken."""
        kept = [job for job in self.ended - self.forgotten if self.jobs[job].work.has_windows()]
        if kept:
            job = self.draw.choice(kept)
            self.retry(lambda: self.fetch(self.any_node(), job))

    def haunt(self):
        """Half of the time it is one of the last jobs that were forgotten, whose marks a fault is the likeliest to lose."""
        if self.gone:
            job = self.draw.choice(self.gone[-10:] if self.draw.random() < 0.5 else self.gone)
            stopped.haunt(self, job, self.jobs[job].user, self.jobs[job].key)
        self.stopping.wait(0.3)


class SharedFolders:
    """The folders from which all nodes read models and to which they publish. Either can hang, as a network file system does. And the object store."""

    DEEDS = ("hang_input", "fail_input", "hang_own_output", "fail_own_files", "mend_input", "hang_output", "mend_output", "cut_output_power", "trouble_store", "mend_store")

    def __init__(self, cluster, read_faults, store):
        self.cluster, self.read_faults, self.store = cluster, read_faults, store
        self.harms = {}
        cluster.outputs.rmdir()
        self.output_disk = sandbox.Disk(cluster.outputs)

    def harm(self, how, folder, who):
        for node in filter(None, (self.cluster.machines[number].node for number in who)):
            self.read_faults.add(how, f"{folder}/", group=node.pid)

    def hang_input(self, who):
        self.harm("hang", self.cluster.models, who)

    def fail_input(self, who):
        self.harm("fail", self.cluster.models, who)

    def hang_own_output(self, who):
        self.harm("hang", self.cluster.outputs, who)

    def fail_own_files(self, who):
        for number in who:
            self.read_faults.add("fail", f"{self.cluster.machines[number].disk}/files/")

    @contextlib.contextmanager
    def using_outputs(self, how=fcntl.LOCK_SH):
        """The clients keep off the outputs' disk while it has no power."""
        with open(self.cluster.scratch / "outputs.lock", "w") as lock:
            fcntl.flock(lock, how)
            yield

    def cut_output_power(self, _):
        """The clients' own folders are made again, since they did not sync them."""
        with self.using_outputs(fcntl.LOCK_EX):
            folders = list(self.cluster.outputs.iterdir())
            self.output_disk.lose_power()
            self.output_disk.regain_power()
            for folder in folders:
                folder.mkdir(exist_ok=True)

    def trouble_store(self, _):
        self.store.trouble.touch()

    def mend_store(self, _):
        self.store.trouble.unlink()

    def mend_input(self, _):
        self.read_faults.mend()

    def hang_output(self, _):
        self.output_disk.hang()

    def mend_output(self, _):
        self.output_disk.unhang()


class Saboteur:
    """Follows a timetable, and writes each deed into the record. Like a service manager, it starts a node that has exited."""

    def __init__(self, cluster, clients, shared):
        self.cluster, self.clients, self.wire, self.shared = cluster, clients, clients.wire, shared
        self.everyone, self.is_over, self.storage_deeds = range(len(cluster.nodes)), threading.Event(), []
        self.is_poisoned, self.is_hopeless, self.restarts = False, False, True
        self.greed = greed.Greed(clients)
        self.stopped = stopped.Stopped(clients, cluster)
        self.strains = strains.Strains(clients, cluster, shared.read_faults)

    def do(self, deed, who, *what):
        began = self.wire.now()
        # With a store only one side of a recovery confirms anything, so every client may go on asking both.
        if deed in ("hide", "reveal") and self.shared.store.folder:
            return
        if deed in strict.STORAGE_DEEDS:
            # The clients must know of a harm before it can strike.
            self.storage_deeds.append({"op": "deed", "deed": deed, "who": list(who), "began": began, "ended": began + 1})
            self.shared.harms = strict.storage_harms(Record([{"op": "start", "nodes": self.cluster.nodes}, *self.storage_deeds]))
        if deed in SharedFolders.DEEDS:
            getattr(self.shared, deed)(who)
            outcomes = [None] * len(who)
        elif deed in strains.Strains.DEEDS:
            getattr(self.strains, deed)(who, *what)
            outcomes = [None] * len(who)
        elif deed in ("fill_etcd", "swap_disks", "recover_apart", "claim", "ambush", *greed.Greed.DEEDS):
            getattr(self.greed if deed in greed.Greed.DEEDS else self, deed)(who)
            outcomes = [None] * len(who)
        else:
            outcomes = self.cluster.do(deed, who, *what)
        self.wire.write("deed", began, deed=deed, who=list(who), what=what, outcomes=outcomes)

    def fill_etcd(self, _):
        """Writes one key of its own again and again, with a node's certificate, until etcd says that it is full."""
        began, is_full = self.wire.now(), threading.Event()
        voters = [self.cluster.machines[number] for number in self.cluster.wait(lambda: self.cluster.offices()[1], 30)]
        tls = ssl.create_default_context(cafile=self.cluster.credentials / "ca.pem")
        tls.check_hostname = False
        tls.load_cert_chain(voters[0].disk / "etcd/member.pem")

        put = json.dumps({"key": base64.b64encode(b"ballast").decode(), "value": base64.b64encode(bytes(1 << 20)).decode()}).encode()

        def fill(machine):
            while not is_full.is_set() and self.wire.now() < began + 150:
                connection = http.client.HTTPSConnection(machine.address, sandbox.PORT + 1, timeout=10, context=tls)
                with contextlib.suppress(*BROKEN_OFF), contextlib.closing(connection):
                    connection.request("POST", "/v3/kv/put", put)
                    if b"space exceeded" in connection.getresponse().read():
                        is_full.set()
                time.sleep(0.01)

        with ThreadPoolExecutor() as pool:
            list(pool.map(fill, voters))
        self.wire.write("full etcd", began, is_full=is_full.is_set())

    def ambush(self, who):
        """Freezes these machines the moment that a series has begun to appear. The fault's next step kills them."""
        began, has_struck = self.wire.now(), reissuing.await_an_install(self.cluster.outputs)
        for number in who:
            self.cluster.machines[number].freeze()
        self.wire.write("ambush", began, has_struck=has_struck)

    def swap_disks(self, who):
        """Two machines that are down get each other's data."""
        first, second = (self.cluster.machines[number].disk for number in who)
        for source, target in ((first, self.cluster.scratch / "swapped"), (second, first), (self.cluster.scratch / "swapped", second)):
            sandbox.run("mv", source, target)
            sandbox.run("sync", "-f", source.parent, target)

    def recover_apart(self, who):
        """On the hidden side the operator recovers and goes on working. Meanwhile both sides cancel and forget jobs."""
        machine, node = self.cluster.machines[who[0]], self.cluster.nodes[who[0]]

        def recover():
            began, command = self.wire.now(), [*machine.enter, self.cluster.program, "cluster", "recover", f"https://{node}", "--json"]
            done = subprocess.run(command, capture_output=True, text=True, env=os.environ | {"SEAMLINE_TOKEN": self.wire.tokens["operator"]})
            if "seamline user confirm" in done.stderr:
                confirm = [*machine.enter, self.cluster.program, "user", "confirm", "--cluster", f"https://{node}"]
                subprocess.run(confirm, capture_output=True, env=os.environ | {"SEAMLINE_TOKEN": self.wire.tokens["operator"]})
            side = [self.cluster.nodes[number] for number in who]
            self.wire.write("recovery apart", began, nodes=side, code=done.returncode, stdout=done.stdout[:300], stderr=done.stderr[-1000:])

        def hidden(op, user, *request, **fields):
            return machine.inside(lambda: self.wire.call(op, user, node, *request, **fields, is_hidden=True))

        with ThreadPoolExecutor(2) as pool:
            recovery = pool.submit(recover)
            stopping = pool.submit(self.stopped.stop_apart, hidden, recovery)
            recovery.result()
            self.work_apart(who, hidden)
            stopping.result()

    def work_apart(self, who, hidden):
        """Adds a user, revokes one who was added before, and submits a job, as far as the hidden side takes them."""
        name, order = f"stranded-{self.wire.now():.0f}", self.clients.order(("named",))
        body = {"key": order.key, "goal": order.work.goal, "model": self.clients.models[order.work], "config": order.work.config(), "priority": order.priority}

        def ask(op, user, *request, **fields):
            return self.cluster.wait(lambda: (entry := hidden(op, user, *request, **fields))["status"] in (200, 204) and entry, 3)

        self.stranded = {
            "added": ask("enrol", "operator", "POST", "users", {"key": name, "name": name}, name=name) and name,
            "revoked": ask("revoke", "operator", "DELETE", f"users/{self.spare_user}", name=self.spare_user) and self.spare_user,
            "job": len(who) >= 3 and (entry := ask("aside", order.user, "POST", "jobs", body)) and (entry["reply"]["job"], order),
        }

    def claim(self, _):
        """The sides have met. From now on all that the hidden one confirmed is owed to every client."""
        self.wire.write("claim", **self.stranded)
        self.clients.guests += filter(None, [self.stranded["added"]])
        self.clients.revoked += filter(None, [self.stranded["revoked"]])
        if self.stranded["job"]:
            job, order = self.stranded["job"]
            self.clients.jobs[self.wire.write("submitted", **order.fields(), user=order.user, job=job)["job"]] = order
        self.stopped.audit(self.cluster.nodes)

    def supervise(self):
        while not self.is_over.wait(0.2):
            for each in self.cluster.machines:
                with each.lock:
                    if each.node and (code := each.node.poll()) is not None:
                        self.wire.write("death", who=each.number, code=code, is_poisoned=self.is_poisoned)
                        each.kill()
                        if code and self.restarts:
                            self.wire.write("deed", deed="start", who=[each.number], what=[], outcomes=[each.start()])

    def note_memory(self):
        self.wire.write("memory", peaks=[each.peak_bytes() for each in self.cluster.machines], limit=sandbox.MEMORY)

    def strike(self, fault):
        if any(step.deed == "recover_apart" for step in fault.steps):
            self.stopped.prepare()
            self.spare_user = self.clients.enrol(f"spare-{self.wire.now():.0f}")["name"]
            time.sleep(2)
        leader, voters = self.cluster.offices()
        workers = list(self.everyone[self.cluster.cores :])
        line, began = more_faults.line_up(fault, leader, voters) + self.clients.draw.sample(workers, len(workers)), self.wire.now()
        self.note_memory()
        print(f"{began:5.0f} s  {fault.kind}", flush=True)
        origin = began
        for step in fault.steps:
            time.sleep(max(0, origin + step.at - self.wire.now()))
            what = [] if step.what is None else [step.what] if step.deed not in ("bar", "lose") else list(step.what)
            if step.deed in ("cut", "bar", "lose"):
                what[0] = [line[place] for place in what[0]]
            if step.deed == "poison":
                self.poison(**step.what)
            else:
                self.do(step.deed, [line[place] for place in step.who], *what)
            # These take as long as they take, so the later steps count from their end.
            if step.deed in ("fill_etcd", "hoard", "flood", "ambush"):
                origin = self.wire.now()
                self.note_memory()
            elif step.deed == "ballast":
                origin = self.wire.now() - step.at
            # If the recovery is late, the sides must still have their time to meet before the clients see both.
            elif step.deed == "recover_apart":
                origin = max(origin, self.wire.now() - more_faults.APART_SECONDS)
        is_minor = more_faults.KINDS[fault.kind] in (*more_faults.MINORITY, *more_faults.STORAGE, *strains.KINDS, fleet.zone_lost) and (self.cluster.cores > 3 or self.shared.store.folder is not None)
        self.wire.write("fault", began, fault=fault.kind, line=line, leader=leader, voters=voters, forgets=more_faults.forgets(fault), is_minor=is_minor)

    def poison(self, first_round, restarts):
        self.is_poisoned, self.restarts, began, armed = True, restarts, self.wire.now(), self.cluster.folder / "venom" / "armed"
        if not first_round:
            armed.touch()
        ask = lambda *request: self.clients.insist("poison request", "operator", *request)["reply"]
        config = {"tile": 32, "tolerance": 0, "max_rounds": 100_000, "patience": 100_000}
        body = {"key": os.urandom(8).hex(), "model": str(self.cluster.models / "poisoned"), "config": config}
        # A node reads a sample of a file to pin it, and rightly refuses the job if that meets the poison.
        if "opening the input kills the process" in (reply := ask("POST", "jobs", body)).get("message", ""):
            armed.unlink()
            reply = ask("POST", "jobs", body)
        job = reply["job"]
        self.cluster.wait(lambda: ask("GET", f"jobs/{job}").get("saved_round", 0) >= first_round, 30)
        armed.touch()
        self.cluster.wait(lambda: ask("GET", f"jobs/{job}").get("state") == "failed", 90)
        time.sleep(3)
        self.wire.write("poison", began, job=job, first_round=first_round, restarts=restarts, last=ask("GET", f"jobs/{job}"))
        armed.unlink()
        self.is_poisoned, self.restarts = False, True
        self.do("start", self.everyone)
        ask("POST", f"jobs/{job}/cancel")

    def await_comeback(self, fault):
        """If the cluster stays down, that is written into the record, and the operator recovers it so that the run can go on."""
        began, finished = self.wire.now(), self.clients.finished
        self.do("start", self.everyone)
        if not self.cluster.wait(lambda: self.clients.finished > finished and self.cluster.is_whole(), COMEBACK_SECONDS):
            self.wire.write("stuck", began, after=fault.kind, forgets=more_faults.forgets(fault), has_finished=self.clients.finished > finished, nodes=self.cluster.survey())
            print(f"{self.wire.now():5.0f} s  the cluster has not come back, so it is recovered", flush=True)
            self.do("recover", [0])
            self.is_hopeless = not self.cluster.wait(self.cluster.is_whole, COMEBACK_SECONDS)
        # The next fault might set a job going that this one has left stuck.
        before = self.unfinished()
        self.cluster.wait(lambda: time.sleep(1) or not before & self.unfinished(), strict.PAUSE_SECONDS + 10)

    def search_disks(self):
        """Notes the files on the nodes' disks that hold the end of some token."""
        tails = "\n".join(token[-TAIL:] for token in list(self.wire.tokens.values()))
        command = ["grep", "--recursive", "--files-with-matches", "--fixed-strings", "--file=-", *(each.disk for each in self.cluster.machines)]
        command += filter(None, [self.shared.store.folder])
        self.wire.write("disk search", files=subprocess.run(command, input=tails, capture_output=True, text=True).stdout.splitlines())

    def unfinished(self):
        entry = self.wire.call("list", "operator", self.clients.any_node(), "GET", "jobs")
        return {(job["job"], job["saved_round"]) for job in entry["reply"] if job["state"] not in ENDS} if entry["status"] == 200 else set()

    def follow(self, seed, kinds, seconds, is_patient):
        timetable, copied = faults.timetable(seed, kinds, self.cluster.cores, 2 * seconds + 200), -1000
        for fault, following in zip(timetable, timetable[1:]):
            if self.wire.now() > seconds or self.is_hopeless:
                break
            if any(step.deed == "restore" for step in fault.steps) and self.wire.now() > copied + 120:
                for number in self.everyone:
                    self.do("keep_copy", [number])
                copied = self.wire.now()
                time.sleep(5)
            self.strike(fault)
            # Half of the faults that harm no disk leave the cluster no more time than the timetable does.
            forgets, gap = more_faults.forgets(fault), following.at - fault.at - fault.steps[-1].at
            needs_calm = more_faults.forgets(following) or more_faults.KINDS[following.kind] in more_faults.AFTER_A_CALM
            if is_patient or forgets or needs_calm or gap > 5:
                self.await_comeback(fault)
                gap = faults.REPAIR_SECONDS if forgets else 3
            time.sleep(gap)
        if not self.is_hopeless:
            self.await_comeback(fault)


def preloads(options, folder, read_faults):
    """The libraries that the nodes need for some faults, and their environment."""
    libraries, environment = [], {}
    if more_faults.poison in options.faults:
        (folder / "venom").mkdir()
        with pytest.MonkeyPatch.context() as passing_environment:
            test_poison.plant(folder / "venom", passing_environment, "raise(SIGKILL)")
        libraries.append(folder / "venom/venom.so")
    if faults.clock_jump in options.faults:
        environment = sandbox.false_clocks()
        libraries.append(environment["LD_PRELOAD"])
    if {more_faults.hung_input, more_faults.failing_input, more_faults.hung_output_of_one, more_faults.unreadable_files, strains.write_only_disk} & set(options.faults):
        libraries.append(read_faults.path.with_name("faults.so"))
        environment["FAULT_RULES"] = read_faults.path
    if options.without_fsync:
        sandbox.run("cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "nosync.so", input=NO_SYNC)
        libraries.append(folder / "nosync.so")
    return environment | {"LD_PRELOAD": ":".join(map(str, libraries))}


def flags(options, folder):
    """What the nodes are told beyond the sandbox's own flags."""
    roots = [f"--allow-read={bucket.URL}/models", f"--allow-write={bucket.URL}/maps", *[f"--store={bucket.URL}/cluster"] * options.store]
    if more_faults.full_etcd not in options.faults:
        return roots
    (folder / "small-etcd").write_text(f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" --quota-backend-bytes={SMALL_QUOTA}\n')
    (folder / "small-etcd").chmod(0o755)
    return [*roots, f"--etcd-program={folder}/small-etcd"]


def record(options, folder):
    folder.mkdir(parents=True)
    sandbox.isolate()
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with pytest.MonkeyPatch.context() as passing_environment:
        read_faults = file_faults.Faults(folder / "read-faults", passing_environment)
    store = bucket.Bucket(folder)
    cluster = sandbox.Cluster(folder, options.nodes, options.upgrade_from or jobs.binary(), preloads(options, folder, read_faults) | store.environment, flags(options, folder), fleet.WORKERS * options.workers)
    for worker in cluster.machines[cluster.cores :] if options.worker_memory else ():
        worker.command = [f"--memory={options.worker_memory}" if str(word).startswith("--memory=") else word for word in worker.command]
    for machine in cluster.machines:
        machine.other_build = str(options.other_build or jobs.binary())
    shared = SharedFolders(cluster, read_faults, store)
    with store.serving(cluster.scratch / "store" if options.store else None), tap.listening(folder), cluster:
        print("A power cut kept a synced write, and lost two that were not synced.", flush=True)
        if (folder / "venom").exists():
            shutil.move(folder / "venom/poisoned", cluster.models)
        if legacy := options.upgrade_from and upgrade.Legacy(cluster, options.seed):
            legacy.make()
            has_come_back = legacy.upgrade(jobs.binary())
            if not has_come_back:
                cluster.do("recover", [0])
                assert cluster.wait(cluster.is_whole, COMEBACK_SECONDS), f"the upgraded cluster does not start: {cluster.survey()}"
        clients = Clients(cluster, options.seed, shared, [legacy.ask_any] if legacy else [], options.store, bool(options.worker_memory))
        if legacy:
            legacy.hand_over(clients, has_come_back)
        saboteur = Saboteur(cluster, clients, shared)
        supervisor = threading.Thread(target=saboteur.supervise)
        supervisor.start()
        try:
            clients.start()
            time.sleep(12)
            saboteur.follow(options.seed, options.faults, options.seconds, options.patient)
            time.sleep(5)
            saboteur.search_disks()
            saboteur.stopped.audit([] if saboteur.is_hopeless else cluster.nodes)
            if legacy and not saboteur.is_hopeless:
                legacy.audit()
            clients.finish(patience=5 if saboteur.is_hopeless else 120)
        finally:
            shared.output_disk.unhang()
            saboteur.strains.lasting.close()
            saboteur.is_over.set()
            supervisor.join()
            cluster.do("mend_disk", saboteur.everyone)
            clients.stop()
    sandbox.run("gzip", "-1", folder / "record.jsonl")
