"""Upgrades a cluster from the real program of an earlier release, under load and kills, and goes back again.

    python tools/upgrade_check.py EARLIER PROGRAM FOLDER [--store] [--seed N]

Clients of both releases submit, fetch and read all the while. They may be refused, but whatever they are given must be what
one process of the job's own release computes. After each stage, every node must give every job that was confirmed.
Run it before landing a change of a format, for each of the last two releases, with and without a store. FOLDER must be new.
"""

import argparse
import collections
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

import rasters
import stores
from bucket import Bucket

NODES = ["n1", "n2", "n3", "n4"]
HANG_SECONDS, CLIENT_SECONDS = 300, 20
# How long the clients go on in each state of the cluster. An election and a change of voters fit in it.
DWELL_SECONDS = 12


def until(look: Callable[[], Any], what: str) -> None:
    deadline = time.monotonic() + HANG_SECONDS
    while not look():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited in vain for {what}")
        time.sleep(0.2)


def run(program: str, *words: object, seconds: int = HANG_SECONDS) -> str | None:
    """What the command printed, if it has succeeded in time."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        ran = subprocess.run([program, *map(str, words)], capture_output=True, text=True, timeout=seconds, check=False)
        return ran.stdout if ran.returncode == 0 else None
    return None


class Cluster:
    def __init__(self, folder: Path, bucket: Bucket) -> None:
        self.folder, self.bucket = folder, bucket

    def create(self, program: str, has_store: bool) -> None:
        options = ["--threads", 1, "--memory", "1GiB", "--allow-read", "s3://bucket/in"]
        options += ["--store", "s3://bucket/state"] * has_store
        if run(program, "cluster", "up", self.folder, "--nodes", len(NODES), *options) is None:
            raise RuntimeError("the cluster did not start")
        self.addresses = {
            node["name"]: node["address"] for node in json.loads((self.folder / "cluster.json").read_text())["nodes"]
        }
        self.token = (self.folder / "credentials/operator.token").read_text().strip()

    def start(self, program: str, *names: str) -> None:
        for name in names:
            run(program, "cluster", "start", self.folder, name)

    def kill(self, *names: str) -> None:
        """Kills each node with its member of etcd and its children, and waits until they are gone."""
        files = [self.folder / "pids" / name for name in names]
        groups = [int(file.read_text()) for file in files if file.exists()]

        def is_alive(group: int) -> bool:
            """A node that has exited by itself may have left its number to a stranger."""
            command = ["ps", "-ww", "-o", "args=", "-g", str(group)]
            return str(self.folder) in subprocess.run(command, capture_output=True, text=True, check=False).stdout

        for group in filter(is_alive, groups):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group, signal.SIGKILL)
        until(lambda: not any(map(is_alive, groups)), f"{names} to die")
        for file in files:
            file.unlink(missing_ok=True)

    def get(self, name: str, path: str) -> bytes | None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            with contextlib.closing(http.client.HTTPConnection(self.addresses[name], timeout=5)) as connection:
                connection.request("GET", f"/v1/{path}", headers={"Authorization": f"Bearer {self.token}"})
                response = connection.getresponse()
                return response.read() if response.status == 200 else None
        return None

    def voters(self, name: str) -> list[str]:
        addresses = json.loads(self.get(name, "etcd") or "{}").get("voters", [])
        return [other for other, address in self.addresses.items() if address in addresses]

    def copy_disks(self, source: Path, target: Path) -> None:
        target.mkdir(exist_ok=True)
        for name in NODES:
            shutil.rmtree(target / name, ignore_errors=True)
            subprocess.run(["cp", "-a", "--sparse=always", source / name, target], check=True)


class Clients:
    """The load, and the record of what it was given."""

    def __init__(self, cluster: Cluster, programs: list[str], folder: Path, seed: int) -> None:
        self.cluster, self.programs, self.folder, self.seed = cluster, programs, folder, seed
        self.models = [["mosaic:128x192,seed=1"]]
        for name, layout in [("strips", {}), ("squares", {"tiled": True})]:
            path = rasters.write(folder / f"{name}.tif", rasters.speckled(seed, 128, 1280, 3, 32)[1], **layout)
            cluster.bucket.put(f"in/{name}.tif", Path(path).read_bytes())
            self.models.append([f"s3://bucket/in/{name}.tif", "--scores", "logits"])
        self.truth = {(program, model[0]): self.alone(program, model) for program in programs for model in self.models}
        self.confirmed: dict[str, bytes] = {}
        self.wrong: list[str] = []
        self.counts: collections.Counter[str] = collections.Counter()

    def alone(self, program: str, model: list[str]) -> bytes:
        (out := self.folder / "alone.npy").unlink(missing_ok=True)
        shutil.rmtree(self.folder / ".seamline", ignore_errors=True)
        run(program, "label", *model, "--tile", 64, "--threads", 2, "-o", out)
        return bytes(np.load(out).tobytes())

    def judge(self, what: str, job: str, labels: bytes | None, expected: bytes) -> bool:
        self.counts[f"{what} {'refused' if labels is None else 'answered'}"] += 1
        if labels not in (None, expected):
            self.wrong.append(f"{what} of job {job} gave other labels")
        return labels is not None

    def write(self, draw: random.Random, program: str, *words: object) -> tuple[str, bytes | None]:
        """A command's events, and the labels that it has written."""
        (folder := self.folder / f"{draw.getrandbits(64):x}").mkdir()
        out = "-o", folder / "labels.npy", "--cluster", self.cluster.folder, "--json"
        printed = run(program, *words, *out, seconds=CLIENT_SECONDS)
        labels = None if printed is None else np.load(folder / "labels.npy").tobytes()
        shutil.rmtree(folder, ignore_errors=True)
        return printed or "", labels

    def submit(self, draw: random.Random) -> None:
        program, model = draw.choice(self.programs), draw.choice(self.models)
        printed, labels = self.write(draw, program, "label", *model, "--tile", 64)
        job, expected = json.loads(printed.partition("\n")[0] or "{}").get("job", ""), self.truth[program, model[0]]
        if self.judge("label", job, labels, expected):
            self.confirmed[job] = expected

    def fetch(self, draw: random.Random) -> None:
        job, expected = draw.choice(list(self.confirmed.items()))
        self.judge("fetch", job, self.write(draw, draw.choice(self.programs), "fetch", job)[1], expected)

    def read(self, draw: random.Random) -> None:
        job, expected = draw.choice(list(self.confirmed.items()))
        self.judge("GET", job, self.cluster.get(draw.choice(NODES), f"jobs/{job}/labels"), expected)

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        stop = threading.Event()

        def repeat(number: int, act: Callable[[random.Random], None]) -> None:
            draw = random.Random(f"{self.seed}/{number}")
            try:
                while not stop.wait(0.2):
                    if self.confirmed or act == self.submit:
                        act(draw)
            except Exception as error:
                self.wrong.append(f"a client of the check has failed: {error!r}")

        acts = [self.submit, self.submit, self.fetch, self.read, self.read]
        threads = [threading.Thread(target=repeat, args=numbered) for numbered in enumerate(acts)]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            stop.set()
            for thread in threads:
                thread.join()

    def await_new_jobs(self, count: int) -> None:
        wanted = len(self.confirmed) + count
        until(lambda: len(self.confirmed) >= wanted, "new jobs")

    def check_every_node(self, stage: str, owed: list[str]) -> None:
        for job in owed:
            for name in NODES:

                def is_answered(job: str = job, name: str = name) -> bool:
                    return self.judge("GET", job, self.cluster.get(name, f"jobs/{job}/labels"), self.confirmed[job])

                until(is_answered, f"{name} to give job {job} {stage}")
        print(f"{stage}: every node gave all {len(owed)} jobs; {len(self.wrong)} wrong answers so far", flush=True)


def upgrade_with_a_late_machine(cluster: Cluster, clients: Clients, old: str, new: str, draw: random.Random) -> None:
    """n4 is down, and the others are killed while they convert. It returns with the old release as another node dies."""
    for _ in range(2):
        cluster.start(new, *NODES[:3])
        time.sleep(draw.uniform(0, 2))
        cluster.kill(*NODES[:3])
    cluster.start(new, *NODES[:3])
    clients.await_new_jobs(6)
    cluster.start(old, "n4")
    time.sleep(DWELL_SECONDS)
    if "n4" in cluster.voters("n1"):
        clients.wrong.append("a node of the earlier release has got a vote")
    cluster.kill(victim := draw.choice(NODES[:3]))
    time.sleep(DWELL_SECONDS)
    cluster.kill("n4")
    cluster.start(new, victim, "n4")
    clients.await_new_jobs(3)


def upgrade_one_at_a_time(cluster: Cluster, clients: Clients, new: str, draw: random.Random) -> None:
    for name in draw.sample(NODES, len(NODES)):
        cluster.kill(name)
        cluster.start(new, name)
        time.sleep(DWELL_SECONDS)
    clients.await_new_jobs(3)
    cluster.kill(*NODES)
    cluster.start(new, *NODES)
    clients.await_new_jobs(3)


def check(cluster: Cluster, clients: Clients, old: str, new: str, has_store: bool, draw: random.Random) -> None:
    copy = cluster.folder.parent / "copy"
    clients.await_new_jobs(6)
    cluster.kill("n4")
    until(lambda: len(cluster.voters("n1")) == 3, "n4 to lose its vote")
    clients.await_new_jobs(3)
    before = list(clients.confirmed)
    cluster.kill(*NODES)
    cluster.copy_disks(cluster.folder, copy)
    objects = dict(cluster.bucket.objects)

    upgrade_with_a_late_machine(cluster, clients, old, new, draw)
    clients.check_every_node("after an upgrade with a late machine", list(clients.confirmed))

    if has_store:
        cluster.kill(*NODES)
        cluster.copy_disks(copy, cluster.folder)
        cluster.start(old, *NODES)
        time.sleep(DWELL_SECONDS)
        if '"recovered":true' in (run(old, "cluster", "recover", cluster.folder, "--json", seconds=60) or ""):
            clients.wrong.append("the earlier release has recovered the cluster from the later one's store")
        time.sleep(DWELL_SECONDS)

    cluster.kill(*NODES)
    cluster.copy_disks(copy, cluster.folder)
    with cluster.bucket.lock:
        cluster.bucket.objects = objects
    # A client that was still fetching may yet note a job of the history that is given up.
    time.sleep(CLIENT_SECONDS)
    given_up = set(clients.confirmed) - set(before)
    cluster.start(old, *NODES)
    clients.await_new_jobs(3)
    clients.check_every_node("after going back", [job for job in list(clients.confirmed) if job not in given_up])

    upgrade_one_at_a_time(cluster, clients, new, draw)
    owed = [job for job in list(clients.confirmed) if job not in given_up]
    clients.check_every_node("after an upgrade of one node at a time", owed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name in ("earlier", "program", "folder"):
        parser.add_argument(name, type=os.path.abspath)
    parser.add_argument("--store", action="store_true", help="give the cluster a store")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    (folder := Path(arguments.folder)).mkdir()
    with stores.serving(bucket := Bucket(folder)):
        os.environ.update(bucket.env)
        cluster = Cluster(folder / "cluster", bucket)
        clients = Clients(cluster, [arguments.earlier, arguments.program], folder, arguments.seed)
        try:
            cluster.create(arguments.earlier, arguments.store)
            with clients.running():
                draw = random.Random(arguments.seed)
                check(cluster, clients, arguments.earlier, arguments.program, arguments.store, draw)
        finally:
            cluster.kill(*NODES)
            print(dict(sorted(clients.counts.items())), *sorted(set(clients.wrong)), sep="\n")
    sys.exit(bool(clients.wrong))


if __name__ == "__main__":
    main()
