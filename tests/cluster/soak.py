"""Records clients of a local cluster under random faults for as long as you like, and then checks the record.

    python3 tests/cluster/soak.py FOLDER crashes|cuts|seats|rot [--nodes 5] [--seconds 150]

The record, with each fault in it, and the nodes' logs are left in FOLDER.
"""
import argparse
import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

TOOLS = Path(__file__).resolve().parents[2] / "tools"
sys.path.insert(0, str(TOOLS))

import jobs
import network
import rig
from history.clients import Recorder


class Saboteur:
    """Each fault lasts so many seconds, and is then undone. Only one node ever loses its disk, so uploads must survive."""

    def __init__(self, cluster, draw):
        self.cluster, self.draw = cluster, draw
        self.unlucky = draw.choice(list(cluster.pids))

    def victims(self, count):
        """More often than not, the leader comes first."""
        leaders = self.cluster.having("leader") if self.draw.random() < 0.6 else []
        return sorted(self.draw.sample(list(self.cluster.pids), len(self.cluster.pids)), key=lambda name: name not in leaders)[:count]

    def kill(self, seconds, names=None):
        names = names or self.victims(self.draw.choice([1, 1, 2, 2, len(self.cluster.pids)]))
        self.cluster.kill(*names)
        time.sleep(seconds)
        self.cluster.start(*names)
        return names

    def freeze(self, seconds, names=None):
        names = names or self.victims(1)
        self.cluster.freeze(*names)
        time.sleep(seconds)
        self.cluster.thaw(*names)
        return names

    def wipe(self, _, replacement=None):
        self.cluster.kill(self.unlucky)
        self.cluster.wipe(self.unlucky)
        if replacement:
            shutil.move(replacement, self.cluster.disk(self.unlucky))
        self.cluster.start(self.unlucky)
        return [self.unlucky]

    def old_disk(self, seconds):
        self.cluster.freeze(self.unlucky)
        self.cluster.copy_disk(self.unlucky, copy := self.cluster.folder / "old disk")
        self.cluster.thaw(self.unlucky)
        time.sleep(seconds)
        return self.wipe(0, copy)

    def rot(self, seconds, in_store=False):
        """Flips a bit in each of a few files of one node, and restarts it so that it reads them."""
        name = self.draw.choice(self.cluster.seats()) if in_store else self.unlucky
        self.cluster.kill(name)
        files = [path for path in self.cluster.disk(name).rglob("*") if path.is_file() and ("etcd" in path.parts) == in_store]
        for path in self.draw.sample(files, min(len(files), 2 if in_store else 40)):
            with open(path, "r+b") as file:
                if written := [at for at, byte in enumerate(file.read().rstrip(b"\0")) if byte]:
                    file.seek(at := self.draw.choice(written))
                    os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ 1 << self.draw.randrange(8)]), at)
        self.cluster.start(name)
        return [name]

    def rot_in_store(self, seconds):
        return self.rot(seconds, in_store=True)

    def partition(self, seconds, sending=True, hearing=True):
        side = self.victims(self.draw.randint(1, len(self.cluster.pids) // 2))
        others = [name for name in self.cluster.pids if name not in side]
        self.cluster.cut(side * sending, others)
        self.cluster.cut(others, side * hearing)
        time.sleep(seconds)
        self.cluster.heal()
        return side

    def mute(self, seconds):
        return self.partition(seconds, hearing=False)

    def deafen(self, seconds):
        return self.partition(seconds, sending=False)

    def unseat(self, seconds):
        """The whole store goes, for long enough to be replaced, and then comes back. It takes seven nodes."""
        return self.draw.choice([self.kill, self.freeze])(20 + seconds, self.cluster.seats())


FAULTS = {
    "crashes": ["kill", "kill", "kill", "freeze", "wipe", "old_disk"],
    "cuts": ["partition", "partition", "mute", "deafen", "freeze"],
    "seats": ["unseat"],
    "rot": ["rot", "rot_in_store", "rot_in_store", "kill"],
}


def soak(cluster, record, faults, seconds, seed):
    nodes, draw = [node["address"] for node in cluster.nodes().values()], random.Random(seed)
    recorder = Recorder(record, nodes, cluster.credentials, jobs.binary(), seed, side=64, shared=record.with_name("models")).start()
    saboteur = Saboteur(cluster, draw)
    try:
        while recorder.wire.now() < seconds:
            wanted, limit = recorder.finished + 2, recorder.wire.now() + 60
            rig.until(lambda: recorder.finished >= wanted or recorder.wire.now() > limit, "more jobs to finish")
            fault, began = draw.choice(faults), recorder.wire.now()
            names = getattr(saboteur, fault)(draw.choice([0.5, 1, 2.5, 3.5, 4.5, 6, 14]))
            recorder.wire.write("fault", began, fault=fault, nodes=names)
        recorder.finish(patience=120)
    finally:
        recorder.stop()


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("folder", type=Path)
    cli.add_argument("faults", choices=FAULTS)
    for name, default in (("--nodes", 5), ("--seconds", 150), ("--seed", random.randrange(10**9))):
        cli.add_argument(name, type=int, default=default)
    a = cli.parse_args()
    a.folder.mkdir(parents=True)
    if a.faults == "cuts":
        cluster = network.Relayed(a.folder / "cluster").up([f"m{i}" for i in range(a.nodes)])
    else:
        cluster = rig.Cluster(a.folder / "cluster").up("--nodes", a.nodes, "--threads", 1)
    try:
        soak(cluster, a.folder / "record.jsonl", FAULTS[a.faults], a.seconds, a.seed)
    finally:
        shutil.copytree(cluster.folder / "logs", a.folder / "logs")
        cluster.close(quietly=True)
    check = [sys.executable, TOOLS / "history", "check", a.folder / "record.jsonl", "--program", jobs.binary()]
    sys.exit(subprocess.run([*check, "--logs", *(a.folder / "logs").iterdir()]).returncode)
