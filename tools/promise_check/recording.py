"""Makes a record: a cluster in the sandbox, clients that load it, and a saboteur that follows a timetable of faults."""
import collections
import json
import os
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import file_faults
import jobs
import sandbox
import test_poison
from history import faults
from history.clients import Order, Recorder
from history.record import ENDS
from history.wire import TAIL
from history.work import Work

from . import more_faults, strict

# How long a cluster gets to finish a job once every machine is back and in touch.
COMEBACK_SECONDS = 60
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

    def __init__(self, cluster, seed):
        super().__init__(cluster.folder / "record.jsonl", cluster.nodes, cluster.credentials, cluster.program, seed, side=64,
                         clients=2 * len(cluster.nodes) + 17, pace=0.15, shared=cluster.models, outputs=cluster.outputs)
        self.long_works = [Work("label", "arrays", seed + variant, 48, 48, 16, 150) for variant in range(4)]
        self.models |= {work: work.model(cluster.models, cluster.program) for work in self.long_works}
        self.revoked, self.own_order = collections.deque(maxlen=3), threading.local()
        self.ended = set()
        self.loops += [self.upload_a_long_job, self.publish_an_upload, self.give_a_lifetime, self.dismiss, self.tidy]
        self.loops += [lambda node=node: self.knock(node) for node in self.nodes]
        self.loops += [lambda node=node: self.ask_after_slow_jobs(node) for node in self.nodes]
        self.pool = ThreadPoolExecutor(len(self.loops))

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
            entry = self.wire.call("status", self.anybody(), node, "GET", f"jobs/{job}", job=job, is_second_opinion=True)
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
        order, began = self.order(("uploaded",)), self.wire.now()
        out = self.outputs / f"uploaded-{order.user}"
        words = [self.models[order.work], *order.work.options(None), "--key", order.key, "--priority", order.priority, "--upload", "--detach"]
        out.mkdir(exist_ok=True)
        events = []
        while not events and self.has_time():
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


class SharedFolders:
    """The folders from which all nodes read models and to which they publish. Either can hang, as a network file system does."""

    DEEDS = ("hang_input", "mend_input", "hang_output", "mend_output")

    def __init__(self, cluster, read_faults):
        self.cluster, self.read_faults = cluster, read_faults
        cluster.outputs.rmdir()
        self.output_disk = sandbox.Disk(cluster.outputs)

    def hang_input(self, who):
        for node in filter(None, (self.cluster.machines[number].node for number in who)):
            self.read_faults.add("hang", f"{self.cluster.models}/", group=node.pid)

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
        self.everyone, self.is_over = range(len(cluster.nodes)), threading.Event()
        self.is_poisoned, self.is_hopeless, self.restarts = False, False, True

    def do(self, deed, who, *what):
        began = self.wire.now()
        if deed in SharedFolders.DEEDS:
            getattr(self.shared, deed)(who)
            outcomes = [None] * len(who)
        else:
            outcomes = self.cluster.do(deed, who, *what)
        self.wire.write("deed", began, deed=deed, who=list(who), what=what, outcomes=outcomes)

    def supervise(self):
        while not self.is_over.wait(0.2):
            for each in self.cluster.machines:
                with each.lock:
                    if each.node and (code := each.node.poll()) is not None:
                        self.wire.write("death", who=each.number, code=code, is_poisoned=self.is_poisoned)
                        each.kill()
                        if code and self.restarts:
                            self.wire.write("deed", deed="start", who=[each.number], what=[], outcomes=[each.start()])

    def strike(self, fault):
        leader, voters = self.cluster.offices()
        line, began = fault.line_up(leader, voters), self.wire.now()
        self.wire.write("memory", peaks=[each.peak_bytes() for each in self.cluster.machines], limit=sandbox.MEMORY)
        print(f"{began:5.0f} s  {fault.kind}", flush=True)
        for step in fault.steps:
            time.sleep(max(0, began + step.at - self.wire.now()))
            what = [] if step.what is None else [step.what] if step.deed not in ("bar", "lose") else list(step.what)
            if step.deed in ("cut", "bar", "lose"):
                what[0] = [line[place] for place in what[0]]
            if step.deed == "poison":
                self.poison(**step.what)
            else:
                self.do(step.deed, [line[place] for place in step.who], *what)
        is_minor = more_faults.KINDS[fault.kind] in more_faults.MINORITY and len(line) > 3
        self.wire.write("fault", began, fault=fault.kind, line=line, leader=leader, voters=voters, forgets=more_faults.forgets(fault), is_minor=is_minor)

    def poison(self, first_round, restarts):
        self.is_poisoned, self.restarts, began, armed = True, restarts, self.wire.now(), self.cluster.folder / "venom" / "armed"
        if not first_round:
            armed.touch()
        ask = lambda *request: self.clients.insist("poison request", "operator", *request)["reply"]
        config = {"tile": 32, "tolerance": 0, "max_rounds": 100_000, "patience": 100_000}
        job = ask("POST", "jobs", {"key": os.urandom(8).hex(), "model": str(self.cluster.models / "poisoned"), "config": config})["job"]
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
        self.wire.write("disk search", files=subprocess.run(command, input=tails, capture_output=True, text=True).stdout.splitlines())

    def unfinished(self):
        entry = self.wire.call("list", "operator", self.clients.any_node(), "GET", "jobs")
        return {(job["job"], job["saved_round"]) for job in entry["reply"] if job["state"] not in ENDS} if entry["status"] == 200 else set()

    def follow(self, seed, kinds, seconds, is_patient):
        timetable, copied = faults.timetable(seed, kinds, len(self.everyone), 2 * seconds + 200), -1000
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
            needs_calm = more_faults.forgets(following) or more_faults.KINDS[following.kind] in (*more_faults.MINORITY, more_faults.poison, more_faults.needless_recovery)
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
    if more_faults.hung_input in options.faults:
        libraries.append(read_faults.path.with_name("faults.so"))
        environment["FAULT_RULES"] = read_faults.path
    if options.without_fsync:
        sandbox.run("cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "nosync.so", input=NO_SYNC)
        libraries.append(folder / "nosync.so")
    return environment | {"LD_PRELOAD": ":".join(map(str, libraries))}


def record(options, folder):
    folder.mkdir(parents=True)
    sandbox.isolate()
    with pytest.MonkeyPatch.context() as passing_environment:
        read_faults = file_faults.Faults(folder / "read-faults", passing_environment)
    cluster = sandbox.Cluster(folder, options.nodes, jobs.binary(), preloads(options, folder, read_faults))
    shared = SharedFolders(cluster, read_faults)
    with cluster:
        print("A power cut kept a synced write, and lost two that were not synced.", flush=True)
        if (folder / "venom").exists():
            shutil.move(folder / "venom/poisoned", cluster.models)
        clients = Clients(cluster, options.seed)
        saboteur = Saboteur(cluster, clients, shared)
        supervisor = threading.Thread(target=saboteur.supervise)
        supervisor.start()
        try:
            clients.start()
            time.sleep(12)
            saboteur.follow(options.seed, options.faults, options.seconds, options.patient)
            time.sleep(5)
            saboteur.search_disks()
            clients.finish(patience=5 if saboteur.is_hopeless else 120)
        finally:
            shared.output_disk.unhang()
            saboteur.is_over.set()
            supervisor.join()
            cluster.do("mend_disk", saboteur.everyone)
            clients.stop()
    sandbox.run("gzip", "-1", folder / "record.jsonl")
