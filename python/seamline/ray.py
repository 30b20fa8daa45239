"""Starts and supervises a Seamline node on every machine of a Ray cluster.

    cluster = seamline.ray.start("team", data="/var/lib/seamline")
    cluster.client.submit("mosaic:20000x20000").result("labels.tif")

Ray only launches. Jobs, replicas and agreement are the nodes' own affair, so no promise rests on Ray's head: if it is
lost, call `start` again on a new Ray cluster with the same addresses and disks, and the jobs go on.
"""
from __future__ import annotations

import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import ray
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from ._client import Client
from ._command import events, flags
from ._errors import Failed
from .__main__ import RELAUNCH

NAMESPACE = "seamline"
SEEDS = 3
LOOK_EVERY_SECONDS = 1.0
RESTART_AFTER_SECONDS = 1.0


@dataclass(frozen=True)
class Plan:
    """What every machine's node has in common."""

    cluster_id: str
    data: str
    port: int
    options: list[str]


@dataclass(frozen=True)
class Cluster:
    """It outlives the script that started it, until `stop` or the end of the Ray cluster."""

    client: Client
    _supervisor: Any

    def nodes(self) -> list[dict[str, Any]]:
        """Each node's `address`, its `pid`, how often it was `restarted`, and its `last_words` if it is down."""
        return ray.get(self._supervisor.survey.remote())  # type: ignore[no-any-return]

    def stop(self) -> None:
        """Ends the nodes. Their disks stay, and `start` goes on from them."""
        ray.get(self._supervisor.stop.remote())
        ray.kill(self._supervisor)

    def __enter__(self) -> Cluster:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()


def start(
    folder: str | os.PathLike[str], *, data: str, port: int = 7400, timeout: float = 120, **options: Any
) -> Cluster:
    """Starts a node on each of Ray's machines, and on each that joins later. Returns once the cluster takes jobs.

    `folder` is on this machine, and gets the cluster's credentials and addresses: keep it, and give it to `--cluster`.
    `data` is a folder on each machine's own disk. The nodes listen on `port` and the next two. Other keywords are flags
    of `seamline node`, such as `memory="32GiB"` or `allow_read=["/data"]`. Every machine needs this package and etcd.
    """
    if not ray.is_initialized():
        ray.init(address="auto")
    home = Path(folder)
    list(events(["credentials", str(home / "credentials")]))
    listing = home / "cluster.json"
    known = json.loads(listing.read_text()) if listing.exists() else {"id": os.urandom(8).hex(), "nodes": []}
    repeated = [{name: each} for name, value in options.items() for each in (value if type(value) is list else [value])]
    plan = Plan(known["id"], data, port, [word for option in repeated for word in flags(option)])

    key = (home / "credentials/cluster.key").read_bytes()
    supervisor = Supervisor.options(  # type: ignore[attr-defined]
        name=plan.cluster_id, namespace=NAMESPACE, lifetime="detached", get_if_exists=True
    ).remote(plan, key, known.get("founders") or found(listing, known, port))
    cluster = Cluster(Client(home), supervisor)
    wait(cluster, listing, timeout)
    return cluster


def found(listing: Path, known: dict[str, Any], port: int) -> list[str]:
    """Chooses the seeds, once and for all: with other seeds, machines with empty disks might found a second store."""
    known["founders"] = [f"{host}:{port}" for host in sorted(machines())[:SEEDS]]
    listing.write_text(json.dumps(known))
    return known["founders"]  # type: ignore[no-any-return]


def wait(cluster: Cluster, listing: Path, timeout: float) -> None:
    deadline, known = time.monotonic() + timeout, json.loads(listing.read_text())
    while True:
        nodes = cluster.nodes()
        known["nodes"] = [{"name": node["address"], "address": node["address"]} for node in nodes]
        listing.write_text(json.dumps(known))
        broken = next((node for node in nodes if node["restarted"] >= 2 and node["last_words"]), None)
        if broken:
            cluster.stop()
            raise Failed(f"the node at {broken['address']} cannot start: {broken['last_words']}")
        with contextlib.suppress(Failed):
            if nodes and sum(node["up"] for node in cluster.client.nodes()) >= len(nodes):
                return
        if time.monotonic() > deadline:
            raise Failed(f"the nodes have not found each other in {timeout} s; see node.log in their data folders")
        time.sleep(LOOK_EVERY_SECONDS / 4)


def machines() -> dict[str, str]:
    """Ray's id for each machine that is alive, by its address."""
    return {node["NodeManagerAddress"]: node["NodeID"] for node in ray.nodes() if node["Alive"]}


@ray.remote(num_cpus=0, max_restarts=-1, max_task_retries=-1)
class Supervisor:
    """Keeps one keeper on each machine. If its own machine dies, Ray starts it elsewhere and it finds them again."""

    def __init__(self, plan: Plan, key: bytes, founders: list[str]) -> None:
        self.plan, self.key, self.founders = plan, key, founders
        self.keepers: dict[str, Any] = {}
        self.lock, self.is_stopped = threading.Lock(), False
        self.place()
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self) -> None:
        while True:
            time.sleep(LOOK_EVERY_SECONDS)
            self.place()

    def place(self) -> None:
        with self.lock:
            alive = {} if self.is_stopped else machines()
            self.keepers = {id: self.keepers.get(id) or self.keeper(host, id, alive) for host, id in alive.items()}

    def keeper(self, host: str, id: str, alive: dict[str, str]) -> Any:
        address = f"{host}:{self.plan.port}"
        # A newcomer may outlive the founders, so it is also told of others. It is never its own seed, so it founds nothing.
        others = [f"{other}:{self.plan.port}" for other in sorted(alive) if other != host]
        living = [seed for seed in self.founders if seed in others]
        seeds = self.founders if address in self.founders or living else others[:SEEDS] or self.founders
        return Keeper.options(  # type: ignore[attr-defined]
            name=f"{self.plan.cluster_id}-{id}",
            namespace=NAMESPACE,
            lifetime="detached",
            get_if_exists=True,
            scheduling_strategy=NodeAffinitySchedulingStrategy(id, soft=False),
        ).remote(self.plan, self.key, host, seeds)

    def survey(self) -> list[dict[str, Any]]:
        return answers([keeper.describe.remote() for keeper in self.keepers.values()])

    def stop(self) -> None:
        with self.lock:
            self.is_stopped = True
            answers([keeper.stop.remote() for keeper in self.keepers.values()])
            for keeper in self.keepers.values():
                ray.kill(keeper)


def answers(questions: list[Any]) -> list[Any]:
    """From those that are alive."""
    found = []
    for question in questions:
        with contextlib.suppress(ray.exceptions.RayError):
            found.append(ray.get(question))
    return found


@ray.remote(num_cpus=0, max_restarts=-1)
class Keeper:
    """Runs one node, and runs it again whenever it ends."""

    def __init__(self, plan: Plan, key: bytes, host: str, seeds: list[str]) -> None:
        self.address, home = f"{host}:{plan.port}", Path(plan.data, host)
        home.mkdir(parents=True, exist_ok=True)
        self.log, self.secrets = home / "node.log", Path(tempfile.mkdtemp(prefix="seamline-"))
        (self.secrets / "cluster.key").write_bytes(key)
        own = {"data": home / "node", "listen": self.address, "machine": host, "join": seeds}
        own |= {"cluster_id": plan.cluster_id, "credentials": self.secrets / "cluster.key"}
        self.command = [*RELAUNCH, "node", "--until-stdin-closes", *flags(own), *plan.options]
        self.lock, self.is_stopped, self.restarted = threading.Lock(), False, 0
        self.process = self.spawn()
        threading.Thread(target=self.keep, daemon=True).start()

    def spawn(self) -> subprocess.Popen[bytes]:
        # The pipe closes however this actor dies, so no node outlives its keeper.
        with self.log.open("ab") as log:
            return subprocess.Popen(self.command, stdin=subprocess.PIPE, stdout=log, stderr=log)

    def keep(self) -> None:
        while True:
            self.process.wait()
            time.sleep(RESTART_AFTER_SECONDS)
            with self.lock:
                if self.is_stopped:
                    return
                self.process, self.restarted = self.spawn(), self.restarted + 1

    def describe(self) -> dict[str, Any]:
        lines = [] if self.process.poll() is None else self.log.read_text(errors="replace").strip().splitlines()
        last_words = next((line for line in reversed(lines[-9:]) if line.startswith("error")), None)
        return {"address": self.address, "pid": self.process.pid, "restarted": self.restarted, "last_words": last_words}

    def stop(self) -> None:
        with self.lock:
            self.is_stopped = True
            self.process.kill()
            self.process.wait()
            shutil.rmtree(self.secrets)
