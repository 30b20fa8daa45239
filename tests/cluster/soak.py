"""Records clients of a local cluster under random faults for as long as you like, and then checks the record.

    python3 tests/cluster/soak.py FOLDER crashes,cuts,disks [--nodes 7] [--seconds 150]

Name groups of faults or single kinds, from tools/history/faults.py. Full disks and clock jumps need separate machines.
The record, with each fault in it, and the nodes' logs are left in FOLDER.
"""
import argparse
import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

TOOLS = Path(__file__).resolve().parents[2] / "tools"
sys.path.insert(0, str(TOOLS))

import jobs
import network
import rig
from history import faults
from history.clients import Recorder


class Saboteur:
    """Does the deeds of a timetable to a local cluster. Each takes the name of one node."""

    def __init__(self, cluster):
        self.cluster, self.names = cluster, list(cluster.pids)
        self.start, self.freeze, self.thaw, self.wipe = cluster.start, cluster.freeze, cluster.thaw, cluster.wipe

    def strike(self, fault):
        """Returns the line-up."""
        nodes = list(self.cluster.nodes().values())
        leader, voters = ([number for number, node in enumerate(nodes) if node[office]] for office in ("leader", "voter"))
        line, began = [self.names[number] for number in fault.line_up(leader[0] if leader else None, voters)], time.monotonic()
        for step in fault.steps:
            time.sleep(max(0, began + step.at - time.monotonic()))
            what = [] if step.what is None else [[line[place] for place in step.what] if step.deed == "cut" else step.what]
            for place in step.who:
                getattr(self, step.deed)(line[place], *what)
        return line

    def kill(self, name):
        with contextlib.suppress(ProcessLookupError):
            self.cluster.kill(name)

    def kill_etcd(self, name):
        for pid in rig.processes_in(self.cluster.pids[name]).keys() - {self.cluster.pids[name]}:
            os.kill(pid, signal.SIGKILL)

    def retire(self, name):
        os.kill(self.cluster.pids[name], signal.SIGUSR1)

    def cut(self, name, receivers):
        self.cluster.cut([name], receivers)

    def heal(self, name):
        self.cluster.cuts = {link for link in self.cluster.cuts if link[0] != name}

    def keep_copy(self, name):
        self.freeze(name)
        self.cluster.copy_disk(name, self.cluster.folder / f"old {name}")
        self.thaw(name)

    def restore(self, name):
        self.wipe(name)
        shutil.copytree(self.cluster.folder / f"old {name}", self.cluster.disk(name))

    def flip(self, name, where):
        faults.flip_bits(self.cluster.disk(name), where)


def soak(cluster, record, kinds, seconds, seed):
    nodes, saboteur = [node["address"] for node in cluster.nodes().values()], Saboteur(cluster)
    recorder = Recorder(record, nodes, cluster.credentials, jobs.binary(), seed, side=64, shared=record.with_name("models")).start()
    try:
        time.sleep(5)
        for name in saboteur.names * any(kind in faults.LOST_DISKS for kind in kinds):
            saboteur.keep_copy(name)
        for fault in faults.timetable(seed, kinds, len(nodes), seconds):
            time.sleep(max(0, fault.at - recorder.wire.now()))
            recorder.wire.write("fault", recorder.wire.now(), fault=fault.kind, steps=fault.steps, line=saboteur.strike(fault))
        time.sleep(10)
        recorder.finish(patience=120)
    finally:
        recorder.stop()


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("folder", type=Path)
    cli.add_argument("kinds", type=faults.kinds_named)
    for name, default in (("--nodes", 7), ("--seconds", 150), ("--seed", random.randrange(10**9))):
        cli.add_argument(name, type=int, default=default)
    a = cli.parse_args()
    a.folder.mkdir(parents=True)
    cluster = network.Relayed(a.folder / "cluster").up([f"m{i}" for i in range(a.nodes)])
    try:
        soak(cluster, a.folder / "record.jsonl", a.kinds, a.seconds, a.seed)
    finally:
        shutil.copytree(cluster.folder / "logs", a.folder / "logs")
        cluster.close(quietly=True)
    check = [sys.executable, TOOLS / "history", "check", a.folder / "record.jsonl", "--program", jobs.binary()]
    sys.exit(subprocess.run([*check, "--logs", *(a.folder / "logs").iterdir()]).returncode)
