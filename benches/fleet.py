#!/usr/bin/env python3
"""Core nodes and workers on this machine label the watershed from an object store, and publish its map there.

    alone      one process with as many threads as the fleet has
    calm       the fleet, undisturbed
    faults     a worker is silenced and replaced every 10 s; a third of them are lost at once; the leader is killed
    blackout   every worker is lost at once
    users      the same as `faults`, while thirty users of uneven appetite label 512 x 512 pixels each

Each run has a fresh cluster. A silenced worker is frozen, so it closes no connection, and an empty one takes its place. The
times of the greater faults are parts of the calm run's. Rented core-seconds count the cores that were there, busy or not.
Every run must give the same reports, digest and published pixels, and no saved round may be taken back.

The input comes from tools/store.py, which passes all else on to MinIO (`tools/need.sh s3`). The machine needs a free core
for each thread, and three more. Making the sheets needs SEAMLINE_TEST_DATA. In a program without workers, all nodes are core nodes.
"""

import argparse
import contextlib
import hashlib
import itertools
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import bench  # puts tools/ on the path

# isort: split
import numpy as np
import zarr

import check
import footprint
import jobs
import stores
import watershed
from fair_shares import slowest_percent

TOOLS = Path(__file__).resolve().parent.parent / "tools"
RUNS = ("alone", "calm", "faults", "blackout", "users")
USERS, SMALL_SIDE, SMALL_MODELS = 30, 512, 8
# A frozen worker is killed this much later, to free its memory. By then the cluster must have given it up.
FROZEN_SECONDS = 30
COMMAND_SECONDS = 120
SPENDERS = ("solvers", "workers", "core nodes", "etcd", "stores")

now = time.monotonic


@dataclass
class Outcome:
    began: float = 0
    seconds: float = 0
    rented: float = 0
    events: list[dict[str, Any]] = field(default_factory=list)
    spent: Counter = field(default_factory=Counter)
    pixels: str = ""
    busy: list[tuple[float, float]] = field(default_factory=list)
    """Times, each with the fleet's CPU seconds until then."""
    small_jobs: dict[str, list["Outcome"]] = field(default_factory=lambda: defaultdict(list))

    def phases(self) -> list[float]:
        """Seconds until it was submitted, from then to its first round, to its last, and to the client's exit."""
        submitted = next(event["at"] for event in self.events if event["event"] == "submitted")
        rounds = [event["at"] for event in self.events if event["event"] == "round"]
        return [b - a for a, b in itertools.pairwise([0, submitted, rounds[0], rounds[-1], self.seconds])]

    def rounds(self) -> list[dict[str, Any]]:
        return [event | {"at": 0} for event in self.events if event["event"] == "round"]

    def answer(self) -> dict[str, Any]:
        return {"reports": self.rounds(), "digests": self.events[-1]["digest"], "published pixels": self.pixels}

    def longest_standstill(self) -> float:
        firsts = {}
        for event in self.events:
            firsts.setdefault((event.get("round"), event.get("saved_round"), event.get("progress")), event["at"])
        return max(after - before for before, after in itertools.pairwise([0, *firsts.values(), self.seconds]))


def usage(pid: int | str) -> Counter:
    """Of one process: its CPU seconds, the kernel's part of them, those of its dead children, and what it has written to disk."""
    with contextlib.suppress(OSError):
        ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15]
        user, kernel, dead_user, dead_kernel = (int(count) / os.sysconf("SC_CLK_TCK") for count in ticks)
        written = int(Path(f"/proc/{pid}/io").read_text().split()[11])
        return Counter(own=user + kernel, kernel=kernel + dead_kernel, dead=dead_user + dead_kernel, written=written)
    return Counter()


def children(pid: int | str) -> Iterator[tuple[str, str]]:
    """Their ids and names."""
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                yield from ((it, Path(f"/proc/{it}/comm").read_text().strip()) for it in path.read_text().split())


class Store:
    """tools/store.py in front of MinIO."""

    def __init__(self, stack: contextlib.ExitStack, folder: Path, a: argparse.Namespace, *survey: str) -> None:
        self.bucket, self.port = stack.enter_context(stores.real_s3("maps", folder / "minio")), stores.free_port()
        flags = [*(survey or [f"--size={a.side}x{a.side}"]), f"--port={self.port}", f"--latency-ms={a.latency_ms}"]
        command = [
            sys.executable,
            TOOLS / "store.py",
            a.sheets,
            *flags,
            f"--forward=http://127.0.0.1:{self.bucket.port}",
        ]
        stack.enter_context(stores.emulator(command, self.port))
        self.pids = [pid for pid, _ in children(os.getpid())]
        os.environ.update(self.bucket.env(self.port))
        self.about = self.get("survey/about.json")

    def get(self, path: str) -> Any:
        with urllib.request.urlopen(f"http://127.0.0.1:{self.port}/{path}") as response:
            return json.load(response)

    def spent(self) -> Counter:
        stats, seconds = self.get("stats"), sum(usage(pid)["own"] for pid in self.pids)
        forwarded = stats["requests"].pop("forwarded")
        reads = sum(stats["requests"].values())
        return Counter(
            stores=seconds, read=stats["bytes_served"], reads=reads, others=forwarded, writes=stats["writes"]
        )

    def pixels(self, name: str) -> str:
        """A digest of a map's labels, as a reader gets them."""
        digest = hashlib.sha256()
        with bench.scratch() as folder:
            labels = zarr.open_array(self.bucket.download(folder, f"{name}/") / name / "labels", mode="r")
            for top in range(0, labels.shape[0], 4096):
                digest.update(labels[top : top + 4096].tobytes())
        return digest.hexdigest()


class Fleet:
    """A local cluster, with a count of what its processes spend and of the cores that it lacks."""

    def __init__(self, folder: Path, a: argparse.Namespace, *flags: str) -> None:
        self.flags = flags
        self.folder, self.a, self.has_roles = folder, a, "--workers" in jobs.succeed("cluster", "up", "--help")
        self.nodes: dict[int, dict[str, Any]] = {}
        self.costs: dict[int, Counter] = {}
        self.ended: set[int] = set()
        self.frozen: dict[int, float] = {}
        self.absences: list[list[float]] = []
        self.is_over, self.operator, self.peak_bytes = threading.Event(), threading.Lock(), 0

    def __enter__(self) -> "Fleet":
        a = self.a
        flags = ["--nodes", a.nodes, "--workers", a.workers] if self.has_roles else ["--nodes", a.nodes + a.workers]
        flags += ["--threads", a.threads, "--memory", f"{a.memory_mib}MiB", *["--disk", a.disk] * bool(a.disk)]
        flags += ["--allow-read=s3://survey", "--allow-write=s3://maps/out", *self.flags]
        try:
            jobs.succeed("cluster", "up", self.folder, *flags, *[f"--store=s3://maps/{self.folder.name}"] * a.store)
            self.refresh()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.bury(0)
        jobs.run("cluster", "down", self.folder)
        if self.a.logs:
            shutil.copytree(self.folder / "logs", self.a.logs / self.folder.name, dirs_exist_ok=True)
        shutil.rmtree(self.folder, ignore_errors=True)

    def refresh(self) -> list[dict[str, Any]]:
        nodes = json.loads(jobs.succeed("cluster", "status", self.folder, "--json"))["nodes"]
        for place, node in enumerate(nodes):
            node.setdefault("role", "core" if place < self.a.nodes else "worker")
        self.nodes = self.nodes | {node["pid"]: node for node in nodes if node["pid"]}
        return nodes

    def ask(self, *words: object, token: str = "") -> list[dict[str, Any]]:
        how = {"env": {"SEAMLINE_TOKEN": token}, "timeout": min(self.a.limit, COMMAND_SECONDS)}
        return jobs.events_of(jobs.succeed(*words, "--cluster", self.folder, "--json", **how))

    def spent(self) -> Counter:
        """So far. Of a node that has gone, the last look counts."""
        held = 0
        for pid, node in self.nodes.items():
            # Its number may be given to a stranger.
            if pid in self.ended or not Path(f"/proc/{pid}").exists():
                self.ended.add(pid)
                continue
            own = usage(pid)
            cost = Counter({"core nodes" if node["role"] == "core" else "workers": own["own"]})
            cost.update(solvers=own["dead"], kernel=own["kernel"], written=own["written"])
            for child, name in children(pid):
                its = usage(child)
                cost["etcd" if name == "etcd" else "solvers"] += its["own"] + its["dead"]
                cost.update(kernel=its["kernel"], written=its["written"])
            self.costs[pid] = self.costs.get(pid, Counter()) | cost
            held += footprint.held_by(pid) * (pid not in self.frozen)
        self.peak_bytes = max(self.peak_bytes, held)
        return sum(self.costs.values(), Counter())

    def workers(self) -> list[int]:
        """Those that are there. In a program without roles, a node that has become a voter is spared."""
        is_there = lambda pid: pid not in self.frozen and footprint.memory_of(pid)
        votes = lambda pid: any(name == "etcd" for _, name in children(pid))
        return [
            pid for pid, node in self.nodes.items() if node["role"] == "worker" and is_there(pid) and not votes(pid)
        ]

    def bury(self, after_seconds: float) -> None:
        for pid in [pid for pid, since in list(self.frozen.items()) if since + after_seconds <= now()]:
            self.frozen[pid] = float("inf")
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGKILL)
            shutil.rmtree(self.nodes[pid]["data"], ignore_errors=True)

    def bring_back(self, seconds: float, count: int, *words: object) -> None:
        """Counts so many nodes as absent until as many commands, which begin after those seconds, have returned."""
        absences = [[now(), float("inf")] for _ in range(count)]
        self.absences += absences
        self.is_over.wait(seconds)
        for absence in absences:
            with self.operator:
                if not self.is_over.is_set():
                    jobs.succeed("cluster", *words)
                    absence[1] = now()
        self.refresh()

    def lose_workers(self, count: int, seconds: float) -> None:
        workers = self.workers()
        victims = random.sample(workers, min(count, len(workers)))
        for pid in victims:
            os.killpg(pid, signal.SIGSTOP)
            self.frozen[pid] = now()
        self.bring_back(seconds, len(victims), "add", self.folder, *["--worker"] * self.has_roles)

    def kill_leader(self) -> None:
        while not (leaders := [node for node in self.refresh() if node["leader"] and node["up"]]):
            time.sleep(0.2)
        os.killpg(leaders[0]["pid"], signal.SIGKILL)
        self.bring_back(self.a.away, 1, "start", self.folder, leaders[0]["name"])

    def timetable(self, run: str, calm_seconds: float) -> list[tuple[float, Callable[[], None]]]:
        a = self.a
        if run == "calm":
            return []
        if run == "blackout":
            return [(0.5 * calm_seconds, lambda: self.lose_workers(a.workers, a.away))]
        faults = [(at, lambda: self.lose_workers(1, 0)) for at in range(a.period, int(a.limit), a.period)]
        faults += [(0.3 * calm_seconds, lambda: self.lose_workers(max(a.workers // 3, 1), a.away))]
        return sorted([*faults, (0.6 * calm_seconds, self.kill_leader)], key=lambda fault: fault[0])


def follow(outcome: Outcome, began: float, limit: float, *words: object, token: str = "") -> None:
    """Runs the program, and notes each event with its time."""
    env = os.environ | {"SEAMLINE_TOKEN": token}
    with subprocess.Popen(jobs.command(*words, "--json"), stdout=subprocess.PIPE, env=env) as process:
        patience = threading.Timer(limit, process.kill)
        patience.start()
        outcome.events += (json.loads(line) | {"at": now() - began} for line in process.stdout)
        patience.cancel()
    outcome.seconds = now() - began
    check.require(process.returncode == 0, f"exit {process.returncode} from {words[0]} after {outcome.events[-3:]}")


def alone(store: Store, a: argparse.Namespace) -> Outcome:
    outcome, count, before = Outcome(), a.nodes + a.workers, usage(os.getpid())
    flags = ["--threads", count * a.threads, "--memory", f"{count * a.memory_mib}MiB", "-o", "s3://maps/out/alone.zarr"]
    follow(outcome, now(), a.limit, "label", *store.about["arguments"], *flags)
    cost = usage(os.getpid()) - before
    outcome.spent.update(solvers=cost["dead"], kernel=cost["kernel"], written=cost["written"])
    outcome.rented = outcome.seconds * count * a.threads
    return outcome


def small_models(store: Store, folder: Path, a: argparse.Namespace) -> list[tuple[str, list[str], str]]:
    """Their kinds, their arguments, and the digests that one process gives."""
    pieces = watershed.layout(store.about["seed"], a.side, a.side)
    whole = range(a.side // SMALL_SIDE)
    places = [(y, x) for y in whole for x in whole if pieces[y][x] != watershed.ABSENT]
    windows = [f"--window={y * SMALL_SIDE},{x * SMALL_SIDE},{SMALL_SIDE}x{SMALL_SIDE}" for y, x in places]
    models = [("watershed", [*store.about["arguments"], it]) for it in random.choices(windows, k=SMALL_MODELS)]
    models += [("mosaic", [f"mosaic:{SMALL_SIDE}x{SMALL_SIDE},seed={a.seed + n}"]) for n in range(SMALL_MODELS)]
    done = lambda words: jobs.events_of(jobs.succeed("label", *words, "--json", "-o", folder / "small.npy"))[-1]
    return [(kind, words, done(words)["digest"]) for kind, words in models]


def be_a_user(fleet: Fleet, rank: int, token: str, models: list[tuple[str, list[str], str]], outcome: Outcome) -> None:
    """The nth user thinks for n seconds between jobs, on average."""
    while not fleet.is_over.wait(random.expovariate(1 / rank)):
        (kind, words, digest), began = random.choice(models), now()
        small, out = Outcome(began=began - outcome.began), fleet.folder.parent / f"user-{rank}.npy"
        follow(small, began, COMMAND_SECONDS, "label", *words, "-o", out, "--cluster", fleet.folder, token=token)
        outcome.small_jobs[kind].append(small)
        check.require(small.events[-1]["digest"] == digest, f"{words} gave another answer than one process")


def check_saved_rounds(fleet: Fleet, job: str, outcome: Outcome) -> None:
    """A confirmed status is behind no round that the job's stream has shown."""
    while not fleet.is_over.wait(1):
        seen, [status] = len(outcome.rounds()), fleet.ask("status", job)
        check.require(
            not status["confirmed"] or status["saved_round"] >= seen, f"round {seen} was taken back: {status}"
        )


def on_a_fleet(
    run: str, store: Store, folder: Path, models: list, calm_seconds: float, a: argparse.Namespace
) -> Outcome:
    outcome = Outcome()
    with Fleet(folder / run, a) as fleet, ThreadPoolExecutor(200) as pool:
        tokens = [fleet.ask("user", "add", f"user{n}")[0]["token"] for n in range(USERS if run == "users" else 0)]
        timetable, before, began = fleet.timetable(run, calm_seconds), fleet.spent(), now()
        tasks: list[Future] = []
        outcome.began = began

        def submit_and_watch() -> None:
            words = [*store.about["arguments"], "-o", f"s3://maps/out/{run}.zarr", "--detach"]
            job = next(event["job"] for event in fleet.ask("label", *words) if event["event"] == "submitted")
            outcome.spent["submitting"] = now() - began
            tasks.append(pool.submit(check_saved_rounds, fleet, job, outcome))
            follow(outcome, began, a.limit, "watch", job, "--cluster", fleet.folder)

        try:
            tasks += [pool.submit(be_a_user, fleet, n, token, models, outcome) for n, token in enumerate(tokens, 1)]
            job = pool.submit(submit_and_watch)
            while not job.done():
                time.sleep(0.25)
                while timetable and began + timetable[0][0] <= now():
                    tasks.append(pool.submit(timetable.pop(0)[1]))
                so_far = fleet.spent() - before
                outcome.busy.append((now() - began, sum(so_far[name] for name in SPENDERS)))
                fleet.bury(FROZEN_SECONDS)
            outcome.spent.update(fleet.spent() - before, memory=fleet.peak_bytes)
        finally:
            fleet.is_over.set()
        for task in (job, *tasks):
            task.result()
    end = began + outcome.seconds
    missing = sum(min(back, end) - min(gone, end) for gone, back in fleet.absences)
    outcome.rented = a.threads * (outcome.seconds * (a.nodes + a.workers) - missing)
    outcome.spent["lost"] = len(fleet.absences)
    return outcome


def show(outcomes: dict[str, Outcome], about: dict[str, Any]) -> None:
    pixels = about["pixels_with_data"]
    print(f"\n{pixels / 1e9:.2f} gigapixels with data, in {about['stored_bytes'] / 1e9:.1f} GB.\n")
    times = "s", "submitted", "round 1", "last round", "longest standstill"
    bench.header("run", *times, "rounds", "gap", "nodes lost", "rented core-s", "core-h a Gpx", "digest")
    for run, it in outcomes.items():
        ends, done = [event["at"] for event in it.events if event["event"] == "round"], it.events[-1]
        seconds = (
            f"{at:.1f}" for at in (it.seconds, it.spent["submitting"], ends[0], ends[-1], it.longest_standstill())
        )
        rent = f"{it.rented:.0f}", f"{it.rented / 3600 / pixels * 1e9:.2f}"
        bench.row(run, *seconds, done["round"], bench.percent(done["gap"]), it.spent["lost"], *rent, done["digest"][:8])
    print()
    traffic = "read over stored", "reads", "other requests", "of those writes", "wire MB", "disk MB", "peak MB"
    bench.header("CPU s", *SPENDERS[:-1], "of those in the kernel", "idle", SPENDERS[-1], *traffic)
    for run, it in outcomes.items():
        spent, wire = it.spent, it.events[-1]["stats"].get("wire_bytes", 0)
        busy = [spent[name] for name in SPENDERS[:-1]]
        seconds = (f"{each:.0f}" for each in (*busy, spent["kernel"], it.rented - sum(busy), spent["stores"]))
        reading = f"{spent['read'] / about['stored_bytes']:.2f}", spent["reads"], spent["others"], spent["writes"]
        bench.row(run, *seconds, *reading, *(f"{each / 1e6:.0f}" for each in (wire, spent["written"], spent["memory"])))


def show_timeline(run: str, outcome: Outcome, cores: int) -> None:
    """Where the cores were idle."""
    times, busy = zip((0, 0), *outcome.busy, strict=True)
    seconds = range(int(outcome.seconds) + 1)
    tenths = np.diff(np.interp(seconds, times, busy)) * 10 / cores
    print(f"\nBusy tenths of the cores in each second of `{run}`: {''.join(str(min(int(it), 9)) for it in tenths)}")
    print("Its rounds ended at", *(f"{event['at']:.1f}" for event in outcome.events if event["event"] == "round"))


def show_small_jobs(small_jobs: dict[str, list[Outcome]]) -> None:
    print()
    bench.header("small jobs", "began at", "s", "submitting", "round 1", "later rounds", "writing", "rounds")
    for kind, all_of_it in small_jobs.items():
        columns = zip(*([it.seconds, *it.phases(), len(it.rounds())] for it in all_of_it), strict=True)
        bench.row(f"{kind}: medians", "", *(f"{statistics.median(column):.2f}" for column in columns))
        for it in sorted(all_of_it, key=lambda it: -it.seconds)[:5]:
            seconds = (f"{each:.2f}" for each in (it.began, it.seconds, *it.phases()))
            bench.row(it.events[0].get("job", ""), *seconds, len(it.rounds()))


def judge(outcomes: dict[str, Outcome]) -> bool:
    """Says whether every bar is met."""
    figures, calm, first = [], outcomes.get("calm"), next(iter(outcomes.values()))
    if calm and "alone" in outcomes:
        figures.append(("Calm over alone, in wall time", calm.seconds / outcomes["alone"].seconds, 1.1))
    if calm and "faults" in outcomes:
        figures.append(("Faults over calm, in rented core-seconds", outcomes["faults"].rented / calm.rented, 1.15))
    print()
    for run in [run for run in ("faults", "blackout") if calm and run in outcomes]:
        print(
            f"The solvers' CPU time in `{run}` over calm: {outcomes[run].spent['solvers'] / calm.spent['solvers']:.2f}"
        )
    for kind, small_jobs in outcomes["users"].small_jobs.items() if "users" in outcomes else ():
        seconds = [it.seconds for it in small_jobs]
        about = f"{len(seconds)} small jobs on the {kind}, median {statistics.median(seconds):.1f} s, most {max(seconds):.1f} s"
        figures.append((f"{about}; the slowest 1% from", slowest_percent(seconds), 3))
    for part, wanted in first.answer().items():
        figures.append((f"Runs with other {part}", sum(it.answer()[part] != wanted for it in outcomes.values()), 0))
    for what, figure, bar in figures:
        print(f"{what}: {figure:.3g}. The bar is at most {bar}: {'met' if figure <= bar else 'MISSED'}.")
    return all(figure <= bar for _, figure, bar in figures)


def main(a: argparse.Namespace) -> bool:
    print(f"To repeat: --seed {a.seed}", flush=True)
    random.seed(a.seed)
    outcomes: dict[str, Outcome] = {}
    has_failed = False
    with bench.scratch() as scratch, contextlib.ExitStack() as stack:
        folder = Path(scratch)
        a.sheets = a.sheets or folder / "survey"
        if not (a.sheets / "sheets/pool.json").exists():
            flags = ["--sheets-only", f"--classes={a.classes}", f"--seed={a.seed}"]
            subprocess.run([sys.executable, TOOLS / "watershed.py", a.sheets, *flags], check=True)
        store = Store(stack, folder, a, f"--size={a.side}x{a.side}", f"--layout={a.layout}")
        for run in [run for run in RUNS if run in (a.runs or RUNS) or (run == "calm" and not a.calm_seconds)]:
            models = small_models(store, folder, a) if run == "users" else []
            before, calm_seconds = store.spent(), outcomes.get("calm", Outcome(seconds=a.calm_seconds)).seconds
            try:
                outcome = alone(store, a) if run == "alone" else on_a_fleet(run, store, folder, models, calm_seconds, a)
            except (check.Broken, subprocess.TimeoutExpired) as failure:
                if run == "calm":
                    raise
                print(f"{run} FAILED: {failure}", flush=True)
                has_failed = True
                continue
            outcome.spent.update(store.spent() - before)
            check.check_reports([event for event in outcome.events if event["event"] in ("round", "done")])
            outcome.pixels, outcomes[run] = store.pixels(f"out/{run}.zarr"), outcome
            print(f"{run}: {outcome.seconds:.1f} s, {outcome.events[-1]['status']}", flush=True)
    show(outcomes, store.about)
    for run in [run for run, outcome in outcomes.items() if outcome.busy]:
        show_timeline(run, outcomes[run], (a.nodes + a.workers) * a.threads)
    if "users" in outcomes:
        show_small_jobs(outcomes["users"].small_jobs)
    return bool(outcomes) and judge(outcomes) and not has_failed


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("runs", nargs="*", metavar="RUN", help="by default all; the others need `calm`")
    cli.add_argument(
        "--calm-seconds", type=float, default=0, help="time the faults by this, in the place of a calm run"
    )
    cli.add_argument("--nodes", type=int, default=3, help="core nodes")
    cli.add_argument("--workers", type=int, default=24)
    cli.add_argument("--threads", type=int, default=1, help="of each node")
    cli.add_argument("--memory-mib", type=int, default=2048, help="of each node")
    cli.add_argument("--disk", help="of each node, such as 20GiB")
    cli.add_argument("--store", action="store_true", help="keep what is saved in the object store")
    cli.add_argument("--side", type=int, default=65536, help="of the watershed, in pixels")
    cli.add_argument("--layout", default="watershed", help="of the input, as in tools/store.py")
    cli.add_argument("--classes", type=int, choices=watershed.NETWORKS, default=180)
    cli.add_argument("--seed", type=int, default=random.randrange(1 << 20), help="fresh unless given")
    cli.add_argument(
        "--sheets", type=Path, metavar="FOLDER", help="of watershed.py; sheets that are there keep their seed"
    )
    cli.add_argument("--latency-ms", type=float, default=100, help="of each request to the store")
    cli.add_argument("--period", type=int, default=10, help="seconds between two silenced workers")
    cli.add_argument("--away", type=float, default=15, help="seconds until the leader, or many workers, are replaced")
    cli.add_argument("--limit", type=float, default=1800, help="seconds after which a run has failed")
    cli.add_argument("--logs", type=Path, metavar="FOLDER", help="keep the nodes' logs here")
    arguments = cli.parse_args()
    if unknown := set(arguments.runs) - set(RUNS):
        cli.error(f"there is no run {', '.join(unknown)}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.exit(not main(arguments))
