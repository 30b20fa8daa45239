#!/usr/bin/env python3
"""The watershed on a fleet of many machines, and where every rented second goes. It needs only Python and curl.

    many_machines.py store  DATA --host H --stores S,T        on those machines: MinIO, for the cluster's objects and the map
    many_machines.py survey DATA LOGS --host H --stores S,T --sheets DIR --size HxW [--layout L]   there too: tools/store.py
    many_machines.py nodes  DATA LOGS --host H --core A,B,C --stores S,T                     on each rented machine
    many_machines.py limit  DATA LOGS --host H --stores S,T --seconds T      on all of those at once: what their links can bring
    many_machines.py job    DATA LOGS --core A,B,C --stores S,T [flags of `seamline label`]  on any machine
    many_machines.py users  DATA LOGS --core A,B,C --stores S,T --seconds T    30 users, who each label 64 megapixels within T
    many_machines.py report FOLDER                            once all machines' LOGS are somewhere under it

The first three run until they are killed. The machines of the store share its rates by demand, count its requests, and are not
part of the bill. Layouts other than the default need tests/requirements.txt there. `nodes` notes once a second who has used the
cores. The first node of each of the `--core` machines is a core node, and all others are workers. Every machine needs the same
`--credentials`, and the core machines need etcd. The keys of the store are AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
With --lifetime, single workers vanish, and empty ones come three minutes later. Faults of whole machines are the caller's business.
"""

import argparse
import contextlib
import json
import math
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from cluster_job import PROGRAM
from rented_time import CENTS_A_REQUEST, by_name, report

TOOLS = Path(__file__).resolve().parent.parent / "tools"
sys.path.insert(0, str(TOOLS))

import watershed  # noqa: E402

FIRST_PORT, SURVEY_PORT, MINIO_PORT, PORTS_PER_NODE = 7400, 9000, 9001, 3
RATES = {"reads": 5500, "writes": 3500}
MINIO_MACHINES_MAX = 40
USERS, USER_SIDE, CHUNK_SIDE = 30, 8192, 512
ABSENCE_SECONDS = 180
CURLS = 12
TICKS = os.sysconf("SC_CLK_TCK")

Threads = dict[str, tuple[str, float, float]]
"""By id, the name of each thread that was ever seen, and its seconds outside the kernel and inside."""


def get(path: str) -> Any:
    with urllib.request.urlopen(f"{os.environ['AWS_ENDPOINT_URL']}/{path}", timeout=30) as answer:
        return json.load(answer)


def store(a: argparse.Namespace) -> None:
    if a.host not in (hosts := a.stores[:MINIO_MACHINES_MAX]):
        return
    key, secret = os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
    settings = {"MINIO_ROOT_USER": key, "MINIO_ROOT_PASSWORD": secret, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    disks = [str(a.data / "minio")]
    if len(a.stores) > 1:
        # An object then lies on two machines and has no spare copy, which gives the most room and requests.
        settings |= {"MINIO_ERASURE_SET_DRIVE_COUNT": "2", "MINIO_STORAGE_CLASS_STANDARD": "EC:0"}
        disks = [f"http://{host}:{MINIO_PORT}{disks[0]}" for host in hosts]
    command = ["minio", "server", *disks, "--address", f":{MINIO_PORT}", "--certs-dir", a.data / "none"]
    with subprocess.Popen(command, env=os.environ | settings | {"MINIO_CI_CD": "on"}):
        signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{key}:{secret}"]
        signing += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        patience = ["--retry", "30", "--retry-delay", "1", "--retry-all-errors", "--max-time", "5"]
        if a.host == a.stores[0]:
            subprocess.run(["curl", "-fsS", "-X", "PUT", *signing, *patience, f"http://127.0.0.1:{MINIO_PORT}/maps"])


def share_rates(a: argparse.Namespace) -> None:
    """Once a second, gives each machine of the store the share of the rates that it was last asked for."""

    def asked(host: str) -> Counter[str]:
        with urllib.request.urlopen(f"http://{host}:{SURVEY_PORT}/stats", timeout=2) as answer:
            counts = json.load(answer)
        return Counter(reads=counts["reads"] + counts["listings"], writes=counts["writes"])

    def allow(host: str, rates: dict[str, int]) -> None:
        urllib.request.urlopen(f"http://{host}:{SURVEY_PORT}/rates?{urlencode(rates)}", b"", timeout=2).close()

    before = [Counter[str]() for _ in a.stores]
    with ThreadPoolExecutor(len(a.stores)) as pool:
        while True:
            time.sleep(1)
            with contextlib.suppress(OSError):
                now = list(pool.map(asked, a.stores))
                shares: list[dict[str, int]] = [{} for _ in a.stores]
                for kind, rate in RATES.items():
                    demands = [max(1, new[kind] - old[kind]) for new, old in zip(now, before, strict=True)]
                    # Few machines have a burst in the same second, so each may take a good part of what is to spare.
                    spare = max(0, rate - sum(demands)) / min(4, len(a.stores))
                    for share, demand in zip(shares, demands, strict=True):
                        share[kind] = math.ceil(demand * min(1, rate / sum(demands)) + spare)
                before = now
                list(pool.map(allow, a.stores, shares))


def survey(a: argparse.Namespace) -> None:
    """Serves this machine's share, and notes its counts and its load once a second."""
    bucket = a.stores[a.stores.index(a.host) % len(a.stores[:MINIO_MACHINES_MAX])]
    command = [sys.executable, TOOLS / "store.py", a.sheets, f"--size={a.size}", f"--layout={a.layout}"]
    command += ["--host=0.0.0.0", f"--port={SURVEY_PORT}", f"--forward=http://{bucket}:{MINIO_PORT}"]
    command += [f"--rate={RATES['reads'] // len(a.stores)}", f"--write-rate={RATES['writes'] // len(a.stores)}"]
    command += [f"--processes={os.cpu_count()}", f"--log={a.data / 'requests.log'}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
        assert server.stdout and server.stdout.readline(), "the survey is not served"
        if a.host == a.stores[-1]:
            threading.Thread(target=share_rates, args=(a,), daemon=True).start()
        with (a.logs / f"requests-{int(time.time())}.jsonl").open("w") as log:
            while server.poll() is None:
                with contextlib.suppress(OSError):
                    counts = get("stats")
                    now = {key: counts[key] for key in (*CENTS_A_REQUEST, "refusals", "bytes_served", "bytes_written")}
                    for kind, steps in counts["durations"].items():
                        now |= {f"{kind} {step}": count for step, count in enumerate(steps) if count}
                    print(json.dumps(now | sample([], {})), file=log, flush=True)
                time.sleep(1)


def user_seconds(pid: int | str) -> tuple[float, float]:
    """Of a process, and of its children that have ended."""
    with contextlib.suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return int(fields[11]) / TICKS, int(fields[13]) / TICKS
    return 0, 0


def note_threads(pid: int | str, role: str, threads: Threads) -> None:
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/stat"):
            name, _, rest = path.read_text().partition("(")[2].rpartition(")")
            user, system = (int(it) / TICKS for it in rest.split()[11:13])
            threads[path.parent.name] = f"{role} {name.rstrip('0123456789-')}", user, system


def thread_seconds(port: int, credentials: Path) -> dict[str, float]:
    """What a node says that its solving threads have done, or nothing if it does not answer."""
    token = (credentials / "operator.token").read_text().strip()
    request = urllib.request.Request(f"http://127.0.0.1:{port}/metrics", headers={"Authorization": f"Bearer {token}"})
    with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=0.5) as answer:
        found = re.findall(r'^seamline_\w*seconds_total\{\w+="(\w+)"\} (\S+)$', answer.read().decode(), re.MULTILINE)
        return {f"threads {state}": float(seconds) for state, seconds in found}
    return {}


def sample(nodes: list[int], threads: Threads) -> dict[str, float]:
    """Totals since the start, but for the memory."""
    user, nice, system, idle, waiting, *others, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    spent = Counter[str](idle=idle / TICKS, disk=waiting / TICKS, stolen=stolen / TICKS)
    spent.update(kernel=(system + sum(others)) / TICKS)
    for node in nodes:
        own, ended = user_seconds(node)
        spent.update(nodes=own, solvers=ended)
        note_threads(node, "node", threads)
        for path in Path(f"/proc/{node}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                for child in path.read_text().split():
                    is_etcd = Path(f"/proc/{child}/comm").read_text().strip() == "etcd"
                    spent["nodes" if is_etcd else "solvers"] += user_seconds(child)[0]
                    note_threads(child, "child", threads)
    spent["other"] = (user + nice) / TICKS - spent["solvers"] - spent["nodes"]
    total, _, available = (int(line.split()[1]) for line in Path("/proc/meminfo").read_text().splitlines()[:3])
    counts = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    spent.update(page_faults=int(counts["pgfault"]), written=1024 * int(counts["pgpgout"]))
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    busiest = max(links, key=lambda link: (link[0] != "lo", int(link[1]) + int(link[9])))
    spent.update(received=int(busiest[1]), sent=int(busiest[9]))
    return {**spent, "at": time.time(), "cores": os.cpu_count() or 1, "memory": 1024 * (total - available)}


class Node:
    def __init__(self, flags: list[str], data: Path, log: Path) -> None:
        self.flags, self.data, self.log = flags, data, log
        self.start()

    def start(self) -> None:
        self.replaced_at = math.inf
        with self.log.open("a") as log:
            command = [PROGRAM, "node", *self.flags, f"--data={self.data}"]
            self.process = subprocess.Popen(command, stderr=log, preexec_fn=os.setpgrp)

    def pass_a_second(self, lifetime: float) -> None:
        """A worker that vanishes is frozen, so that its connections stay open and silent."""
        if time.time() > self.replaced_at:
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()
            shutil.rmtree(self.data)
            self.start()
        elif self.replaced_at == math.inf and "--worker" in self.flags and random.random() < 1 / lifetime:
            os.killpg(self.process.pid, signal.SIGSTOP)
            self.replaced_at = time.time() + ABSENCE_SECONDS
            print(f"{time.time():.0f}: {self.log.stem} vanishes", flush=True)


def nodes(a: argparse.Namespace) -> None:
    if a.host == a.core[0] and a.create:
        subprocess.run([PROGRAM, "cluster", "create", "--data", a.data / "0"], check=True)
    flags = [f"--credentials={a.credentials}", f"--join={','.join(f'{it}:{FIRST_PORT}' for it in a.core)}"]
    flags += [f"--advertise={a.host}", f"--machine={a.host}", f"--threads={(os.cpu_count() or 1) // a.nodes}"]
    flags += ["--allow-read=s3://survey", "--allow-write=s3://maps/out", "--store=s3://maps/cluster"]
    flags += [f"--replicas={min(3, len(a.core))}", f"--memory={a.memory}", f"--nodes-on-disk={a.nodes}"]
    own = []
    for number in range(a.nodes):
        more = [f"--listen=0.0.0.0:{FIRST_PORT + PORTS_PER_NODE * number}"]
        more += ["--worker"] * (number > 0 or a.host not in a.core)
        own.append(Node([*flags, *more], a.data / str(number), a.logs / f"node-{number}.log"))
    threads: Threads = {}
    told: list[dict[str, float]] = [{} for _ in own]
    with (a.logs / f"seconds-{int(time.time())}.jsonl").open("w") as seconds:
        while True:
            for node in own:
                node.pass_a_second(a.lifetime)
            now = sample([node.process.pid for node in own], threads)
            for number, last in enumerate(told):
                last |= thread_seconds(FIRST_PORT + PORTS_PER_NODE * number, a.credentials)
                now |= {state: now.get(state, 0) + seconds for state, seconds in last.items()}
            (a.logs / "threads.json").write_text(json.dumps(by_name(threads.values())) + "\n")
            print(json.dumps({key: round(it, 2) for key, it in now.items()}), file=seconds, flush=True)
            time.sleep(1)


def limit(a: argparse.Namespace) -> None:
    """Fetches the survey's largest objects with several curls at once, which do nothing with the bytes."""
    survey = f"{os.environ['AWS_ENDPOINT_URL']}/survey"
    with urllib.request.urlopen(f"{survey}?list-type=2&prefix=probabilities", timeout=30) as answer:
        listed = re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)</Size>", answer.read().decode(), re.DOTALL)
    keys = [key for key, _ in sorted(listed, key=lambda entry: int(entry[1]))[-100:]]
    end = time.time() + a.seconds

    def fetch(_: int) -> int:
        received = 0
        while (left := end - time.time()) > 0.01:
            command = ["curl", "-s", "-o", os.devnull, "-w", "%{size_download}", "--max-time", f"{left:.2f}"]
            received += int(
                subprocess.run([*command, f"{survey}/{random.choice(keys)}"], stdout=subprocess.PIPE).stdout
            )
        return received

    with ThreadPoolExecutor(CURLS) as pool:
        rate = sum(pool.map(fetch, range(CURLS))) / a.seconds
    (a.logs / "limit.json").write_text(json.dumps({"bytes_a_second": rate}) + "\n")
    print(f"{rate / 1e6:.0f} MB/s")


def as_operator(a: argparse.Namespace) -> list[str]:
    addresses = ",".join(f"https://{host}:{FIRST_PORT}" for host in a.core)
    return ["--cluster", addresses, "--json", "--token-file", str(a.credentials / "operator.token")]


def job(a: argparse.Namespace, flags: list[str]) -> None:
    """Submits the survey, and notes each event with its time until the map is published."""
    about, began = get("survey/about.json"), time.time()
    with (a.logs / f"job-{int(began)}.jsonl").open("w") as log:

        def run(*words: str) -> Any:
            with subprocess.Popen([PROGRAM, *words, *as_operator(a)], stdout=subprocess.PIPE) as process:
                for line in process.stdout or ():
                    print(json.dumps((event := json.loads(line)) | {"at": time.time()}), file=log, flush=True)
                    if event["event"] in ("submitted", "round", "done", "paused"):
                        print(f"{time.time() - began:7.1f} {line.decode().strip():.300}", flush=True)
            if process.returncode:
                raise SystemExit(f"seamline {words[0]} exited with {process.returncode}")
            return event

        print(json.dumps({"event": "began", "at": began, **about}), file=log, flush=True)
        submitted = run("label", *about["arguments"], "-o", f"s3://maps/out/{int(began)}.zarr", "--detach", *flags)
        run("watch", submitted["job"])
        print(json.dumps({"event": "published", "at": time.time()}), file=log)
    print(f"published after {time.time() - began:.1f} s")


def users(a: argparse.Namespace) -> None:
    """Each comes at a random time for a window whose corners have data, and waits until its map is on their own disk."""
    about, draw, began = get("survey/about.json"), random.Random(), time.time()
    pieces = watershed.layout(about["seed"], *about["size"])
    rows, columns = ((side - USER_SIDE) // CHUNK_SIDE for side in about["size"])

    def has_data(row: int, column: int) -> bool:
        return pieces[row][column] != watershed.ABSENT

    def visit(number: int) -> dict[str, Any]:
        name, last = f"user-{int(began)}-{number}", USER_SIDE // CHUNK_SIDE - 1
        added = subprocess.run([PROGRAM, "user", "add", name, *as_operator(a)], stdout=subprocess.PIPE, check=True)
        (token := a.data / f"{name}.token").touch(0o600)
        token.write_text(json.loads(added.stdout)["token"])
        time.sleep(draw.uniform(0, a.seconds))
        places = iter(lambda: (draw.randrange(rows), draw.randrange(columns)), None)
        row, column = next((y, x) for y, x in places if has_data(y, x) and has_data(y + last, x + last))
        window = f"--window={row * CHUNK_SIDE},{column * CHUNK_SIDE},{USER_SIDE}x{USER_SIDE}"
        words = [*about["arguments"], window, "-o", a.data / f"{name}.tif", *as_operator(a)[:-1], token]
        start = time.time()
        ended = subprocess.run([PROGRAM, "label", *words], capture_output=True, text=True)
        error = ended.stderr[-500:] if ended.returncode else None
        return {"at": start, "seconds": time.time() - start, "window": window, "error": error}

    with ThreadPoolExecutor(USERS) as pool:
        visits = list(pool.map(visit, range(USERS)))
    (a.logs / f"users-{int(began)}.json").write_text(json.dumps(visits))
    print("The users waited, in seconds:", *sorted(round(it["seconds"]) for it in visits))
    print("Failures:", [it["error"] for it in visits if it["error"] is not None])


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("step", choices=["store", "survey", "nodes", "limit", "job", "users", "report"])
    cli.add_argument("data", type=Path)
    cli.add_argument("logs", type=Path, nargs="?")
    cli.add_argument("--credentials", type=Path, default=os.environ.get("SEAMLINE_CREDENTIALS"))
    cli.add_argument("--core", type=lambda text: text.split(","))
    cli.add_argument("--host", default="", help="this machine's name")
    cli.add_argument("--create", action="store_true", help="the first core machine founds the cluster")
    cli.add_argument("--stores", type=lambda text: text.split(","), help="one machine, or an even number")
    cli.add_argument("--lifetime", type=float, default=math.inf, help="of a worker, in seconds on average")
    cli.add_argument("--seconds", type=float, default=600)
    cli.add_argument("--sheets", type=Path, help="the folder of `watershed.py --sheets-only`")
    cli.add_argument("--size", default="102400x102400")
    cli.add_argument("--layout", default="watershed", help="as in tools/store.py")
    cli.add_argument("--nodes", type=int, default=1, help="on this machine, which share its cores")
    cli.add_argument("--memory", default="18GiB", help="of each node")
    a, flags = cli.parse_known_args()
    if flags and a.step != "job":
        cli.error(f"unknown: {flags}")
    if a.stores:
        # Machines whose names end in consecutive numbers take the store's machines in turn.
        turn = int("0" + "".join(filter(str.isdigit, a.host)))
        nearest = a.host if a.host in a.stores else a.stores[turn % len(a.stores)]
        os.environ["AWS_ENDPOINT_URL"] = f"http://{nearest}:{SURVEY_PORT}"
    steps = {"store": store, "survey": survey, "nodes": nodes, "limit": limit, "users": users}
    steps |= {"job": lambda a: job(a, flags), "report": lambda a: report(a.data)}
    steps[a.step](a)


if __name__ == "__main__":
    main()
