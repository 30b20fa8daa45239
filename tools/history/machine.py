"""One machine's part in a timetable of faults: it runs that machine's node, and does to it what the timetable says.

Every machine draws the same timetable from the seed, and asks the cluster who leads and who votes just before each fault.
It takes no orders. After a power cut, start it again with the same arguments: it goes on with the next fault.
It needs root, because it cuts a link by routing the other machine's address to a device that drops everything.
"""
import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import footprint

from . import faults
from .wire import Wire

HOLE = "history-hole"
# How long before a fault the machines ask who is in office.
SURVEY_SECONDS = 0.8


def survey(wire, nodes):
    """What each node says of itself and of etcd, or nothing if it does not answer at once."""

    def ask(node):
        about = {}
        with contextlib.suppress(Exception):
            for path in ("node", "etcd"):
                with wire.request("operator", node, "GET", path, timeout=0.3) as response:
                    about[path] = json.load(response)
        return about if len(about) == 2 else None

    with ThreadPoolExecutor(len(nodes)) as pool:
        return list(pool.map(ask, nodes))


def offices(answers):
    """The numbers of the leader and of the voters."""
    answers = {number: about for number, about in enumerate(answers) if about}
    leader = next((number for number, about in answers.items() if about["node"]["leader"]), None)
    return leader, [number for number, about in answers.items() if about["etcd"].get("is_voter")]


def ip(*words):
    subprocess.run(["ip", *words], capture_output=True)


class Machine:
    def __init__(self, number, nodes, command, disk, folder, credentials):
        self.number, self.nodes, self.command, self.disk = number, nodes, command, disk
        self.log, self.copy = folder / "node.log", folder.with_name(folder.name + "-old-disk")
        self.wire = Wire(folder / "deeds.jsonl", credentials, mode="a")
        self.addresses = [socket.gethostbyname(node.split(":")[0]) for node in nodes]
        self.node = None
        ip("link", "add", HOLE, "type", "ifb")
        ip("link", "set", HOLE, "up")

    def note(self, op, **fields):
        self.wire.write(op, unix_time=time.time(), machine=self.number, **fields)

    def follow(self, timetable, origin):
        self.heal()
        self.start()
        self.note("boot")
        for index, fault in enumerate(timetable):
            due = origin + fault.at
            if due - SURVEY_SECONDS < time.time() - 0.5:
                continue
            self.wait_until(due - SURVEY_SECONDS)
            leader, voters = offices(survey(self.wire, self.nodes))
            line = fault.line_up(leader, voters)
            self.note("fault", index=index, fault=fault.kind, line=line, leader=leader, voters=voters, peak_bytes=self.peak_bytes())
            for step in fault.steps:
                if line.index(self.number) in step.who:
                    self.wait_until(due + step.at)
                    what = [line[place] for place in step.what] if step.deed == "cut" else step.what
                    outcome = getattr(self, step.deed)(*[] if what is None else [what])
                    self.note("deed", index=index, deed=step.deed, what=what, outcome=outcome)
        self.wait_until(float("inf"))

    def wait_until(self, unix_time):
        """Meanwhile it does what a service manager would for a node that has exited by itself."""
        while (left := unix_time - time.time()) > 0:
            time.sleep(min(left, 0.2))
            if self.node and (code := self.node.poll()) not in (None, 0):
                self.note("exit", code=code)
                self.kill()
                self.start()

    def peak_bytes(self):
        """The most memory that the node has held since it started, by the kernel's word, or what it holds now with its children."""
        if self.node:
            return footprint.peak_bytes(self.node.pid)

    def signal(self, number):
        if self.node:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.node.pid, number)

    def start(self):
        if not self.node:
            with open(self.log, "a") as log:
                self.node = subprocess.Popen(self.command, stdout=log, stderr=log, start_new_session=True)

    def kill(self):
        self.signal(signal.SIGKILL)
        if self.node:
            self.node.wait()
        self.node = None

    def kill_etcd(self):
        if self.node:
            subprocess.run(["pkill", "-KILL", "-g", str(self.node.pid), "-x", "etcd"])

    def retire(self):
        if self.node:
            self.node.send_signal(signal.SIGUSR1)

    def freeze(self):
        self.signal(signal.SIGSTOP)

    def thaw(self):
        self.signal(signal.SIGCONT)

    def cut(self, receivers):
        for receiver in receivers:
            ip("route", "replace", self.addresses[receiver], "dev", HOLE, "src", self.addresses[self.number])

    def heal(self):
        ip("route", "flush", "dev", HOLE)

    def keep_copy(self):
        self.freeze()
        partial = self.copy.with_suffix(".partial")
        shutil.rmtree(partial, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.disk, partial])
        self.thaw()
        shutil.rmtree(self.copy, ignore_errors=True)
        partial.rename(self.copy)

    def wipe(self):
        shutil.rmtree(self.disk, ignore_errors=True)

    def wipe_etcd(self):
        shutil.rmtree(self.disk / "etcd", ignore_errors=True)

    def restore(self):
        self.wipe()
        subprocess.run(["cp", "-a", "--sparse=always", self.copy, self.disk])
        subprocess.run(["sync", "-f", self.disk.parent])

    def flip(self, where):
        return faults.flip_bits(self.disk, where)

    def truncate(self, where):
        return faults.truncate_files(self.disk, where)

    def recover(self):
        """The operator's deed. A second call, once the cluster is back, must change nothing."""
        urls = ",".join(f"https://{node}" for node in random.sample(self.nodes, len(self.nodes)))
        command = [self.command[0], "cluster", "recover", urls, "--json"]
        began, environment = time.time(), os.environ | {"SEAMLINE_TOKEN": self.wire.tokens["operator"]}
        done = subprocess.run(command, capture_output=True, text=True, env=environment)
        if "seamline user confirm" in done.stderr:
            subprocess.run([self.command[0], "user", "confirm", "--cluster", urls], capture_output=True, env=environment)
        return {"began": began, "code": done.returncode, "stdout": done.stdout, "stderr": done.stderr}
