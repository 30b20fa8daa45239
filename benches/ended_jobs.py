#!/usr/bin/env python3
"""What 2,000 ended jobs cost a cluster of five local nodes: the leader's memory and open files, and a takeover's time.

One job in twenty has 2,304 shards, and one in four reads a folder. Memory is the resident set of the node's process,
as the kernel counts it. A takeover is timed from the new leader's log line until a confirmed list of jobs comes back
from it, and also from the kill. At the end every job that is remembered is followed and fetched again.
"""
import json
import os
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import bench  # puts tools/ on the path
import check
import rig

# Longer than a job stays unarchived, and than a node takes to give back its memory.
SETTLE_SECONDS = 45


def usage(pid):
    """Resident MiB, and open files."""
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(status["VmRSS"].split()[0]) / 1024, len(os.listdir(f"/proc/{pid}/fd"))


def run_job(cluster, address, order):
    """The job's id, and its events."""
    job = rig.until(lambda: json.loads(cluster.call(address, "POST", "jobs", order)[1]).get("job"), "a job")
    return job, events(cluster, address, job)


def events(cluster, address, job):
    lines = cluster.call(address, "GET", f"jobs/{job}/events")[1].splitlines()
    return [event for event in map(json.loads, lines) if event["event"] in ("round", "done")]


def order(number, seed, folder):
    if number % 20 == 0:
        return {"key": str(number), "model": f"mosaic:192x192,seed={seed + number}", "shards": 2304, "config": {"tile": 4, "max_rounds": 3}}
    if number % 4 == 1:
        return {"key": str(number), "model": str(folder), "config": {"tile": 6, "tolerance": 0, "max_rounds": 30, "patience": 30}}
    return {"key": str(number), "model": f"mosaic:32x32,seed={seed + number}", "config": {"tile": 16}}


def takeover(cluster):
    """Seconds until a confirmed answer: from the new leader's election, and from the old one's death."""
    old = cluster.leader()
    address = next(node["address"] for name, node in cluster.nodes().items() if name != old)
    cluster.kill(old)
    rig.until(lambda: cluster.call(address, "GET", "jobs/0000000000000000")[0].status == 404, "an answer")
    answered = time.time()
    log = (cluster.folder / "logs" / f"{cluster.leader()}.log").read_text()
    elected = [line.split()[0] for line in log.splitlines() if "this node leads" in line][-1]
    seconds = answered - datetime.fromisoformat(elected.replace("Z", "+00:00")).timestamp(), answered - cluster.last_fault
    cluster.start(old)
    time.sleep(20)
    return seconds


def measure(cluster, name, runs):
    memory, files = usage(cluster.pids[cluster.leader()])
    times = [takeover(cluster) for _ in range(runs)]
    after = usage(cluster.pids[cluster.leader()])[0]
    spread = (f"{statistics.median(column):.2f} ({max(column):.2f})" for column in zip(*times))
    bench.row(name, f"{memory:.0f}", files, *spread, f"{after:.0f}")
    return max(memory, after)


def main():
    cli = bench.parser(__doc__)
    cli.add_argument("--jobs", type=int, default=2000)
    a = cli.parse_args()
    with bench.scratch() as scratch:
        cluster, folder = rig.Cluster(Path(scratch, "cluster")), rig.write_frustrated(Path(scratch), 12, a.seed)
        try:
            cluster.up("--nodes", 5, "--threads", 1, "--memory", "4GiB", "--disk", "64GiB")
            time.sleep(15)
            bench.header("", "leader, MiB", "its open files", "takeover, s: median (worst)", "from the kill", "new leader, MiB")
            idle = usage(cluster.pids[cluster.leader()])[0]
            measure(cluster, "empty", a.runs)
            addresses = cluster.addresses()
            with ThreadPoolExecutor(8) as pool:
                ran = dict(pool.map(lambda n: run_job(cluster, addresses[n % 5], order(n, a.seed, folder)), range(a.jobs)))
            time.sleep(SETTLE_SECONDS)
            memory = measure(cluster, f"after {a.jobs} jobs", a.runs)
            for job in (job["job"] for job in cluster.jobs()):
                check.require(events(cluster, addresses[0], job) == ran[job], f"the events of {job} have changed")
                check.require(cluster.call(addresses[1], "GET", f"jobs/{job}/labels")[0].status == 200, f"{job} cannot be fetched")
        finally:
            cluster.close(quietly=True)
    return bench.verdict("The leader's MiB above its idle size", [memory - idle], at_most=50)


if __name__ == "__main__":
    sys.exit(not main())
