"""Circumstances that are poor without being faults, and the ordinary faults that strike meanwhile."""

import contextlib
import os
import re
import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

import numpy as np

import file_faults
import sandbox
import users
from history.clients import Recorder
from history.faults import Step, down
from history.record import Breaches, Record

from . import delay, errands, turnover

SMALL_MEMORY, SMALL_PORT = "128MiB", 7410
# The `--disk` of nodes that are to be filled. Some of what is left is always taken by the jobs that are running.
SMALL_DISK, FULL_SHARE = 320 << 20, 0.72
# An upload has so many pieces down and across, each of 32 by 32 pixels and half a megabyte.
BALLAST_PIECES, BALLAST_LABELS = 3, 250


def distant_etcd(draw: Random, everyone: list[int]) -> list[Step]:
    """A round trip between etcd's members takes 100 ms. Meanwhile the leader may die."""
    death = down(everyone[:1], 6, draw.uniform(5, 20)) * draw.randint(0, 1)
    return [Step(0, "delay_etcd", [], 0.1), *death, Step(45, "hasten_etcd", [])]


def small_node_joins(draw: Random, everyone: list[int]) -> list[Step]:
    """A node with an eighth of the others' memory joins. Then another dies, so that work is dealt out again."""
    joining = Step(0, "add_small_node", everyone[-1:], draw.choice(["core", "worker"]))
    return [joining, *down(draw.sample(everyone[:2], 1), 10, at=8), Step(30, "dismiss_small_node", [])]


def mostly_full_disks(draw: Random, everyone: list[int]) -> list[Step]:
    """The nodes get a `--disk` that kept uploads mostly fill. Then one is away until its copies are replaced."""

    def resize(at: float, size: int | None) -> list[Step]:
        restarts = (down([it], 0, at + 3 * turn, [("limit_disk", size)]) for turn, it in enumerate(everyone))
        return [step for restart in restarts for step in restart]

    full = 3 * len(everyone) + 3
    outage = down(draw.sample(everyone, 1), 15, full + 1)
    return [Step(0, "ballast", []), *resize(1, SMALL_DISK), *outage, *resize(full + 60, None)]


def write_only_disk(draw: Random, everyone: list[int]) -> list[Step]:
    """One or two disks take every write, and fail every read."""
    return [Step(0, "fail_reads", draw.sample(everyone, draw.choice([1, 2]))), Step(42, "mend_input", [])]


class Strains:
    DEEDS = ("delay_etcd", "hasten_etcd", "add_small_node", "dismiss_small_node", "ballast", "fail_reads")

    def __init__(self, clients: Recorder, cluster: sandbox.Cluster, read_faults: file_faults.Faults) -> None:
        self.clients, self.wire, self.cluster, self.read_faults = clients, clients.wire, cluster, read_faults
        self.lasting = contextlib.ExitStack()

    def delay_etcd(self, _: list[int], round_trip: float) -> None:
        self.lasting.enter_context(delay.delaying_etcd(round_trip))
        near, far = self.cluster.machines[:2]

        def connect() -> float:
            began = time.monotonic()
            with contextlib.suppress(ConnectionRefusedError):
                socket.create_connection((far.address, sandbox.PORT + 2), 30).close()
            return time.monotonic() - began

        seconds = min(near.inside(connect) for _ in range(3))
        self.wire.write("strain", strain="distant_etcd", seconds=seconds, has_struck=seconds >= round_trip)

    def hasten_etcd(self, _: list[int]) -> None:
        self.lasting.close()

    def add_small_node(self, who: list[int], role: str) -> None:
        """It shares a machine's network, and none of its faults."""
        host, name = self.cluster.machines[who[0]], f"small-{self.wire.now():.0f}"
        own = {"data": self.cluster.scratch / name, "name": name, "machine": name, "memory": SMALL_MEMORY}
        own["listen"] = f"{host.address}:{SMALL_PORT}"
        command = [word for word in host.command if not re.match(f"--({'|'.join(own)})=", word)]
        command += [f"--{key}={value}" for key, value in own.items()] + ["--worker"] * (role == "worker")
        settings = os.environ | {key: str(value) for key, value in self.cluster.environment.items()}
        with open(host.log.with_stem(name), "a") as log:
            self.small_node = subprocess.Popen([*host.enter, *command], stdout=log, stderr=log, env=settings)
        self.lasting.callback(shutil.rmtree, self.cluster.scratch / name, ignore_errors=True)
        self.lasting.callback(self.small_node.wait)
        self.lasting.callback(self.small_node.kill)

        def has_joined() -> bool:
            members = self.clients.insist("aside", "operator", "GET", "nodes")["reply"]
            return any(member["name"] == name and member["up"] for member in members)

        self.wire.write("strain", strain="small_node_joins", has_struck=self.cluster.wait(has_joined, 30))

    def dismiss_small_node(self, _: list[int]) -> None:
        if (code := self.small_node.poll()) is not None:
            self.wire.write("small node died", code=code)
        self.lasting.close()

    def ballast(self, _: list[int]) -> None:
        """Jobs of one round with large uploads. Several users own them, since each may have only a share of a disk."""
        began, refused = self.wire.now(), set()
        while (share := self.share_used()) < FULL_SHARE and refused != set(errands.USERS):
            with ThreadPoolExecutor() as pool:
                refused |= {
                    user
                    for user, is_taken in zip(errands.USERS, pool.map(self.upload, errands.USERS), strict=True)
                    if not is_taken
                }
        self.wire.write("strain", began, strain="mostly_full_disks", share=share, has_struck=share > 0.5)

    def upload(self, user: str) -> bool:
        def noise(size: int) -> bytes:
            return (np.frombuffer(os.urandom(size), np.int16) // 64).tobytes()

        pieces = (users.piece_of(32, BALLAST_LABELS, noise) for _ in range(BALLAST_PIECES**2))
        puts = [self.clients.insist("aside", user, "POST", "blobs", piece) for piece in pieces]
        if any(put["status"] != 200 for put in puts):
            return False
        model = users.uploaded_grid("ballast", [], 32 * BALLAST_PIECES, BALLAST_LABELS)
        model["pieces"] = [[put["reply"]] for put in puts]
        body = {"key": os.urandom(8).hex(), "model": model, "config": {"max_rounds": 1}}
        return bool(self.clients.insist("aside", user, "POST", "jobs", body)["status"] == 200)

    def share_used(self) -> float:
        usage = self.clients.insist("aside", "operator", "GET", "usage")["reply"]
        return float(sum(node["disk_bytes"] for node in usage) / (self.cluster.cores * SMALL_DISK))

    def fail_reads(self, who: list[int]) -> None:
        for number in who:
            self.read_faults.add("writeonly", f"{self.cluster.machines[number].disk}/files/")


def every_strain_struck(record: Record, _: object) -> Breaches:
    """Otherwise the run shows less than it seems to."""
    yield from ((f"{it['strain']} could not be staged", it) for it in record.of("strain") if not it["has_struck"])


def a_small_node_stays_up(record: Record, _: object) -> Breaches:
    yield from ((f"a small node exited with {it['code']}", it) for it in record.of("small node died"))


def jobs_go_on_with_full_disks(record: Record, _: object) -> Breaches:
    """Jobs may queue for room. But after the outage, and before the disks are large again, new ones must end."""
    for fault in turnover.faults_of(record, mostly_full_disks):
        reliefs = [deed["began"] for deed in record.of("deed") if deed["deed"] == "limit_disk" and not deed["what"]]
        end = min(relief for relief in reliefs if relief > fault["began"])
        if not any(end - 30 < record.admitted[it["job"]] <= it["ended"] < end for it in record.events("done")):
            yield "no new job ended on disks that were mostly full", fault


KINDS = (distant_etcd, small_node_joins, mostly_full_disks, write_only_disk)
ALWAYS = (every_strain_struck, a_small_node_stays_up, jobs_go_on_with_full_disks)
