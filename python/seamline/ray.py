"""Starts and supervises a Seamline node on every machine of a Ray cluster.

    cluster = seamline.ray.start("team", data="/var/lib/seamline")
    cluster.client.submit("mosaic:20000x20000").result("labels.tif")

Ray only launches. Jobs, replicas and agreement are the nodes' own affair, so no promise rests on Ray's head: if it is
lost, call `start` again on a new Ray cluster with the same addresses and disks, and the jobs go on.
"""
from __future__ import annotations

import collections
import contextlib
import fcntl
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
import warnings
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any

import ray
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from . import _native
from ._client import Client
from ._errors import BadInput, Failed
from ._relaunch import RELAUNCH

NAMESPACE = "seamline"
REPLICAS = 3
SEEDS = 7
PORTS_PER_NODE = 3
LOOK_EVERY_SECONDS = 1.0
RESTART_AFTER_SECONDS = 1.0


@dataclass(frozen=True)
class Plan:
    """What every machine's node has in common."""

    cluster_id: str
    data: str
    port: int
    founders: list[str]
    """The addresses of the first nodes."""
    options: list[str]
    workers: str | None = None
    """The resource by which Ray marks the machines that only compute."""
    private: list[str] = field(default_factory=list)
    """The flags that keep jobs from the credentials and the disks."""
    call: str = field(default_factory=lambda: os.urandom(8).hex())
    """Names the call of `start` that has made it."""

    def asked_for(self) -> list[str]:
        return sorted(flags({"data": self.data, "port": self.port, "workers": self.workers}) + self.options)

    @property
    def is_trial(self) -> bool:
        """Whether Ray's nodes share so few hosts that each has to count as a machine, as in `seamline cluster up`."""
        return len({address.rpartition(":")[0] for address in self.founders}) < len(self.founders)


@dataclass(frozen=True)
class Cluster:
    """It outlives the script that started it, until `stop` or the end of the Ray cluster."""

    client: Client
    _supervisor: Any

    def nodes(self) -> list[dict[str, Any]]:
        """Each node's `address`, its `pid`, how often it was `restarted`, and its `last_words` if it is down.

        A node that was drained is left out.
        """
        return ray.get(self._supervisor.survey.remote())  # type: ignore[no-any-return]

    def stop(self) -> None:
        """Ends the nodes. Their disks stay, and `start` goes on from them."""
        ray.get(self._supervisor.stop.remote())
        ray.kill(self._supervisor)

    def __enter__(self) -> Cluster:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()


class NotServing(Failed):
    """A cluster that has been started again takes no jobs yet. Its nodes are left running, so that it can be recovered."""

    def __init__(self, message: str, cluster: Cluster | None = None) -> None:
        super().__init__(message)
        self.cluster = cluster


class TimedOut(Failed):
    """The nodes have not found each other in time."""


def start(
    folder: str | os.PathLike[str],
    *,
    data: str,
    workers: str | None = None,
    port: int = 7400,
    timeout: float = 120,
    **options: Any,
) -> Cluster:
    """Starts a node on each of Ray's machines, and on each that joins later. Returns once the cluster takes jobs.

    `folder` is on this machine, and gets the cluster's credentials and addresses: keep it, and give it to `--cluster`.
    `data` is a folder on each machine's own disk. The nodes listen on `port` and the next two. Other keywords are flags
    of `seamline node`, such as `memory="32GiB"` or `allow_read=["/data"]`. Every machine needs this package and etcd.

    `workers` names a custom resource of Ray's, such as "spot". Machines that have it become workers, which only compute,
    may vanish at any time, and need no etcd.

    If a cluster that has run before takes no jobs within `timeout`, this raises `NotServing`, and leaves the nodes running.

    A second call with the same arguments finds the running nodes. To change any, `stop` the cluster first.
    """
    if not ray.is_initialized():
        ray.init(address="auto")
    home = Path(folder)
    _native.create_credentials(home / "credentials")
    listing = home / "cluster.json"
    known = json.loads(listing.read_text()) if listing.exists() else {"id": os.urandom(8).hex(), "nodes": []}
    founders = known.setdefault("founders", addresses(without_workers(ray_nodes(), workers), port)[:REPLICAS])
    if not founders:
        raise Failed(f"every machine of Ray has the resource {workers!r}, and a cluster needs some that are not workers")
    save(listing, known)
    options.setdefault("replicas", len(founders))
    # The credentials, and the disks of the other nodes on a host, are no job's business.
    private = flags({"deny": [(home / "credentials").resolve(), data]})
    plan = Plan(known["id"], data, port, founders, flags(options), workers, private)
    if plan.is_trial or len(founders) < REPLICAS:
        why = f"Ray had fewer than {REPLICAS} hosts when {folder} was founded, so the loss of one can lose jobs"
        warnings.warn(f"{why}; for real work, start with another folder once it has more", stacklevel=2)

    key = (home / "credentials/cluster.key").read_bytes()
    supervisor = Supervisor.options(  # type: ignore[attr-defined]
        name=plan.cluster_id, namespace=NAMESPACE, lifetime="detached", get_if_exists=True
    ).remote(plan, key)
    running = ray.get(supervisor.running_plan.remote())
    if running.asked_for() != plan.asked_for():
        fix = "call start with those and stop that cluster, before you start it with others"
        raise BadInput(f"the nodes of {folder} are running with {' '.join(running.asked_for())}; {fix}")
    cluster = Cluster(Client(home), supervisor)
    # A new cluster needs all its founders, and any other a majority of them.
    needed = len(founders) // 2 + 1 if known.get("created") else len(founders)
    try:
        for complaint in wait(cluster, listing, needed, timeout):
            warnings.warn(f"{complaint}; the others go on without it", stacklevel=2)
    except BaseException as error:
        if isinstance(error, TimedOut) and known.get("created") and (options.get("store") or ray.get(supervisor.has_data.remote())):
            raise NotServing(f"{error}. {advice_on_waiting(folder, known, cluster)}", cluster) from None
        if running.call == plan.call:
            cluster.stop()
        raise
    return cluster


def advice_on_waiting(folder: str | os.PathLike[str], known: dict[str, Any], cluster: Cluster) -> str:
    earlier = {*known["founders"], *(node["address"] for node in known["nodes"])}
    missing = ", ".join(sorted(earlier - {node["address"] for node in cluster.nodes() if not node["last_words"]}))
    return (
        (f"It has had nodes at {missing}, which do not run. " if missing else "")
        + "After a stop, every voter must be back with its disk. If one is gone for good, run "
        + f"`seamline cluster recover {os.fspath(folder)}`, and call start again. The nodes are still running, and this "
        + "error's `cluster.stop()` ends them"
    )


def flags(options: dict[str, Any]) -> list[str]:
    """Keywords as flags of `seamline node`. A list repeats its flag, and `True` gives a switch."""
    words = []
    for name, given in options.items():
        for value in given if isinstance(given, (list, tuple)) else [given]:
            if value is not None and value is not False:
                words.append(f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}"))
    return words


def save(listing: Path, known: dict[str, Any]) -> None:
    """A client may read it at any moment."""
    draft = listing.with_name(f".seamline-{os.urandom(8).hex()}")
    with draft.open("w") as file:
        json.dump(known, file)
        file.flush()
        os.fsync(file)
    draft.replace(listing)


def wait(cluster: Cluster, listing: Path, needed: int, timeout: float) -> list[str]:
    """Waits until every node is up that can start, which so many must. Gives what is wrong with each of the others."""
    deadline, known = time.monotonic() + timeout, json.loads(listing.read_text())
    # A node has no last words while it is being tried again.
    last_words: dict[str, str] = {}
    while True:
        nodes = cluster.nodes()
        everybody = [node["address"] for node in nodes]
        if nodes:
            known["nodes"] = [{"name": address, "address": address} for address in everybody]
            save(listing, known)
        last_words |= {node["address"]: node["last_words"] for node in nodes if node["restarted"] >= 2 and node["last_words"]}
        broken = {it: f"the node at {it} cannot start: {last_words[it]}" for it in everybody if it in last_words}
        others = [node for node in nodes if node["address"] not in broken]
        if broken and len(others) < needed:
            raise Failed(next(iter(broken.values())))
        if others and all(node["pid"] for node in others):
            # Once for this folder, and never by an actor: Ray would repeat that on machines whose disks are empty.
            if not known.get("created") and ray.get(cluster._supervisor.create.remote()):
                known["created"] = True
                save(listing, known)
            with contextlib.suppress(Failed):
                up = {node["address"] for node in cluster.client.nodes() if node["up"]} if known.get("created") else set()
                if len(up - set(broken)) >= len(others):
                    return [complaint for address, complaint in broken.items() if address not in up]
        if time.monotonic() > deadline:
            reasons = (f"at {node['address']}, {node['last_words']}" for node in nodes if node["last_words"])
            raise TimedOut(f"the nodes have not found each other in {timeout} s; {next(reasons, 'see node.log in their data folders')}")
        time.sleep(LOOK_EVERY_SECONDS / 4)


def ray_nodes() -> dict[str, str]:
    """The host of each of Ray's nodes that is alive, by Ray's id."""
    return {node["NodeID"]: node["NodeManagerAddress"] for node in ray.nodes() if node["Alive"]}


def without_workers(hosts: dict[str, str], resource: str | None) -> dict[str, str]:
    """Those of these nodes of Ray that lack the resource."""
    workers = {node["NodeID"] for node in ray.nodes() if resource in node["Resources"]}
    return {id: host for id, host in hosts.items() if id not in workers}


def addresses(hosts: dict[str, str], port: int) -> list[str]:
    """Where the nodes on these hosts listen: the first of each host, then the second of each, and so on."""
    slots = [(slot, host) for host, count in collections.Counter(hosts.values()).items() for slot in range(count)]
    return [f"{host}:{port + PORTS_PER_NODE * slot}" for slot, host in sorted(slots)]


@ray.remote(num_cpus=0, max_restarts=-1, max_task_retries=-1)
class Supervisor:
    """Keeps one keeper on each machine. If its own machine dies, Ray starts it elsewhere and it finds them again."""

    def __init__(self, plan: Plan, key: bytes) -> None:
        self.plan, self.key = plan, key
        self.keepers: dict[str, Any] = {}
        self.pings: dict[str, Any] = {}
        """The question to each keeper that has not been answered yet."""
        self.deaths: collections.Counter[str] = collections.Counter()
        self.lock, self.is_stopped = threading.Lock(), False
        self.place()
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self) -> None:
        while True:
            time.sleep(LOOK_EVERY_SECONDS)
            self.place()

    def place(self) -> None:
        with self.lock:
            alive = {} if self.is_stopped else ray_nodes()
            if not self.plan.is_trial:
                # One for each host, and the one that has a keeper already if there is a choice.
                chosen = {alive[id]: id for id in sorted(alive, key=lambda id: (id in self.keepers, id))}
                alive = {id: host for host, id in chosen.items()}
            self.keepers = {id: self.keepers[id] if self.has_keeper(id) else self.keeper(id, alive) for id in alive}
            self.pings = {id: self.pings.get(id) or keeper.ping.remote() for id, keeper in self.keepers.items()}

    def has_keeper(self, id: str) -> bool:
        """Ray does not restart one that could not be made, as on a machine that has yet to get this package."""
        if id in self.pings and ray.wait([self.pings[id]], timeout=0)[0]:
            try:
                ray.get(self.pings.pop(id))
            except ray.exceptions.RayError:
                self.deaths[id] += 1
                return False
        return id in self.keepers

    def keeper(self, id: str, alive: dict[str, str]) -> Any:
        core = without_workers(alive, self.plan.workers)
        # While no core machine is up, the first ones are the likeliest to return.
        seeds = addresses(core, self.plan.port)[:SEEDS] or self.plan.founders
        slots = list(alive.values()).count(alive[id])
        return Keeper.options(  # type: ignore[attr-defined]
            name=f"{self.plan.cluster_id}-{id}",
            namespace=NAMESPACE,
            lifetime="detached",
            get_if_exists=True,
            scheduling_strategy=NodeAffinitySchedulingStrategy(id, soft=False),
        ).remote(self.plan, self.key, alive[id], slots, seeds, id not in core)

    def running_plan(self) -> Plan:
        return self.plan

    def create(self) -> bool:
        core = without_workers(ray_nodes(), self.plan.workers)
        return any(ray.get(keeper.create.remote()) for id, keeper in self.keepers.items() if id in core)

    def has_data(self) -> bool:
        """Whether a core node has a cluster on its disk, from which a recovery could go on."""
        core = without_workers(ray_nodes(), self.plan.workers)
        for question in [keeper.has_data.remote() for id, keeper in self.keepers.items() if id in core]:
            with contextlib.suppress(ray.exceptions.RayError):
                if ray.get(question):
                    return True
        return False

    def survey(self) -> list[dict[str, Any]]:
        found = []
        for id, question in [(id, keeper.describe.remote()) for id, keeper in self.keepers.items()]:
            try:
                found.append(ray.get(question))
            except ray.exceptions.RayError as error:
                if host := ray_nodes().get(id):
                    found.append(description(f"{host}:{self.plan.port}", None, self.deaths[id], f"error: {error}"))
        return [node for node in found if node]

    def stop(self) -> None:
        with self.lock:
            self.is_stopped = True
            for stopping in [keeper.stop.remote() for keeper in self.keepers.values()]:
                with contextlib.suppress(ray.exceptions.RayError):
                    ray.get(stopping)
            for keeper in self.keepers.values():
                ray.kill(keeper)


def description(address: str, pid: int | None, restarted: int, last_words: str | None) -> dict[str, Any]:
    return {"address": address, "pid": pid, "restarted": restarted, "last_words": last_words}


def temporary_file_with(key: bytes) -> Path:
    file = Path(tempfile.mkdtemp(prefix="seamline-"), "cluster.key")
    file.write_bytes(key)
    return file


def lock_folder(home: Path) -> IO[str]:
    """Makes the folder if need be. Raises `BlockingIOError` if another keeper has it."""
    home.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        lock = stack.enter_context((home / "keeper.lock").open("w"))
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        stack.pop_all()
    return lock


@ray.remote(num_cpus=0, max_restarts=-1)
class Keeper:
    """Runs one node, and runs it again unless it was drained. Whatever keeps it from starting is tried again too."""

    def __init__(self, plan: Plan, key: bytes, host: str, slots: int, seeds: list[str], is_worker: bool) -> None:
        self.plan, self.key, self.host, self.slots, self.slot = plan, key, host, slots, 0
        common = flags({"join": ",".join(seeds), "cluster_id": plan.cluster_id})
        self.command = [*RELAUNCH, "node", "--until-stdin-closes", *common, *plan.options, *plan.private]
        self.command += ["--worker"] * is_worker
        self.lock, self.is_stopped, self.restarted = threading.Lock(), False, 0
        self.claim: IO[str] | None = None
        self.key_file: Path | None = None
        self.process: subprocess.Popen[bytes] | None = None
        self.obstacle: str | None = None
        self.has_left, self.stay = False, f"{plan.call} {ray.get_runtime_context().get_node_id()}"
        """A drain holds while this call's cluster runs and this machine is in Ray."""
        self.attempt()
        threading.Thread(target=self.keep, daemon=True).start()

    def home(self) -> Path:
        return Path(self.plan.data, f"{self.host}-{self.slot}" if self.slot else self.host)

    def address(self) -> str:
        return f"{self.host}:{self.plan.port + PORTS_PER_NODE * self.slot}"

    def ping(self) -> None:
        """Fails if Ray has given up on this actor."""

    def create(self) -> bool:
        if self.process:
            subprocess.run([*RELAUNCH, "cluster", "create", "--data", self.home() / "node"], check=True, capture_output=True)
        return self.process is not None

    def has_data(self) -> bool:
        return self.process is not None and (self.home() / "node" / "identity").exists()

    def take_slot(self) -> IO[str]:
        """Locks the first of this host's folders that no other keeper has."""
        for self.slot in range(self.slots):
            with contextlib.suppress(BlockingIOError):
                return lock_folder(self.home())
        raise BlockingIOError(f"{self.home()} is in use by the nodes of an earlier start")

    def mark_of_leaving(self) -> Path:
        """Tells of a drain to the keeper with which Ray replaces this one."""
        return self.home() / "left"

    def spawn(self) -> subprocess.Popen[bytes] | None:
        self.claim = self.claim or self.take_slot()
        with contextlib.suppress(FileNotFoundError):
            self.has_left = self.mark_of_leaving().read_text() == self.stay
        if self.has_left:
            return None
        # The disk may have been replaced, or the temporary folder cleaned.
        if not Path(self.claim.name).exists():
            self.claim = lock_folder(self.home())
        if not (self.key_file and self.key_file.exists()):
            self.key_file = temporary_file_with(self.key)
        machine = self.home().name if self.plan.is_trial else self.host
        own = {"data": self.home() / "node", "listen": self.address(), "machine": machine, "credentials": self.key_file}
        # The pipe closes however this actor dies, so no node outlives its keeper.
        with (self.home() / "node.log").open("ab") as log:
            return subprocess.Popen(self.command + flags(own), stdin=subprocess.PIPE, stdout=log, stderr=log)

    def attempt(self) -> bool:
        """False if it has to wait for its folder, which the keepers of a Ray that has lost its head hold for another minute."""
        try:
            self.process, self.obstacle = self.spawn(), None
        except (OSError, ValueError) as error:
            self.obstacle = f"error: {error}"
            return not isinstance(error, BlockingIOError)
        return True

    def keep(self) -> None:
        while not self.has_left:
            if self.process and self.process.wait() == 0:
                self.has_left = True
                self.mark_of_leaving().write_text(self.stay)
                return
            time.sleep(RESTART_AFTER_SECONDS)
            with self.lock:
                if self.is_stopped:
                    return
                self.restarted += self.attempt()

    def describe(self) -> dict[str, Any] | None:
        if self.has_left:
            return None
        lines = []
        if self.process and self.process.poll() is not None:
            with contextlib.suppress(OSError):
                lines = (self.home() / "node.log").read_text(errors="replace").strip().splitlines()
        last_words = next((line for line in reversed(lines[-9:]) if line.startswith("error")), self.obstacle)
        return description(self.address(), self.process.pid if self.process else None, self.restarted, last_words)

    def stop(self) -> None:
        with self.lock:
            self.is_stopped = True
            if self.process:
                self.process.kill()
                self.process.wait()
            if self.key_file:
                shutil.rmtree(self.key_file.parent, ignore_errors=True)
            if self.claim:
                self.claim.close()
