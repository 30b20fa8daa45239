#!/usr/bin/env python3
"""Thirty users submit small jobs while another's huge one runs. How much longer do the slowest take than on an idle cluster?

A few of the users are far busier than the rest: each keeps several jobs in the cluster at all times, while the others
think between one job and the next. Every job is a whole `seamline label` with its own user's token, timed from outside,
and must give the digest that it gave on the idle cluster. A job's allowance is 3 times its idle time plus 5 s.

The huge job is the largest that the cluster admits, so that it leaves as little memory as it can, and more like it wait in
the queue. The machine needs a free core for each thread of the nodes, and two for the clients.
"""
import collections
import math
import random
import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import bench  # puts tools/ on the path
import check
import jobs

USERS, BUSY_USERS, JOBS_OF_A_BUSY_USER, THINKING_SECONDS = 30, 3, 4, 15
SIDES = (128, 256, 384, 512, 768, 1024)

Timed = collections.namedtuple("Timed", "is_busy seconds idle_seconds was_queued")


class Cluster:
    def __init__(self, folder):
        self.folder = folder

    def run(self, *words, token=""):
        return jobs.run(*words, "--cluster", self.folder, "--json", env={"SEAMLINE_TOKEN": token})

    def ask(self, *words, token=""):
        return jobs.events_of(jobs.output_of(self.run(*words, token=token)))

    def add_user(self, name, *options):
        return self.ask("user", "add", name, *options)[0]["token"]

    def label(self, model, token):
        """The seconds, the digest, and whether it had to wait for room."""
        output, start = self.folder / f"{threading.get_ident()}.npy", time.monotonic()
        events = self.ask("label", model, "-o", output, token=token)
        return time.monotonic() - start, events[-1]["digest"], any(event["event"] == "queued" for event in events)

    def largest_side(self):
        fits, too_large = 1024, 1 << 20
        while too_large - fits > 256:
            side = (fits + too_large) // 2
            is_admitted = self.run("label", f"mosaic:{side}x{side}", "--dry-run").returncode == 0
            fits, too_large = (side, too_large) if is_admitted else (fits, side)
        return fits

    def progress(self, huge):
        """How many of these jobs have had their first round, which is all that a mosaic takes as a rule."""
        statuses = [self.ask("status", job)[0] for job in huge]
        check.require(statuses[-1]["state"] != "done", "the huge jobs have run out")
        return sum(min(1, status["saved_round"] + status["progress"]) for status in statuses)

    def pace(self, huge, during):
        """Their progress a second while something is done, and what that gives."""
        start, before = time.monotonic(), self.progress(huge)
        result = during()
        return (self.progress(huge) - before) / (time.monotonic() - start), result


def crowd(cluster, tokens, idle, seconds, seed):
    end = time.monotonic() + seconds

    def client(place):
        user, draw, timed = place[0], random.Random(f"{seed} {place}"), []
        while (pause := 0 if user < BUSY_USERS else draw.expovariate(1 / THINKING_SECONDS)) < end - time.monotonic():
            time.sleep(pause)
            model = draw.choice(list(idle))
            took, digest, was_queued = cluster.label(model, tokens[user])
            check.require(digest == idle[model][1], f"{model} gave another answer")
            timed.append(Timed(user < BUSY_USERS, took, idle[model][0], was_queued))
        return timed

    places = [(user, n) for user in range(USERS) for n in range(JOBS_OF_A_BUSY_USER if user < BUSY_USERS else 1)]
    with ThreadPoolExecutor(len(places)) as pool:
        return sum(pool.map(client, places), [])


def slowest_percent(values):
    """The quickest of the slowest 1%."""
    return sorted(values)[-math.ceil(len(values) / 100)]


def run(cluster, seed, a):
    tokens, owner = [cluster.add_user(f"user{n}") for n in range(USERS)], cluster.add_user("owner", "--priority", a.priority)
    models = [f"mosaic:{side}x{side},seed={seed}" for side in SIDES]
    idle = {model: sorted(cluster.label(model, tokens[0]) for _ in range(3))[1] for model in models}
    side = a.side or cluster.largest_side()
    huge = [cluster.ask("label", f"mosaic:{side}x{side},seed={seed + n}", "--detach", token=owner)[0]["job"] for n in range(8)]
    # The first tenth of a job's progress stands for the opening of its tiles, which is far quicker than the rest.
    while cluster.progress(huge) <= 0.1:
        time.sleep(0.5)
    alone, _ = cluster.pace(huge, lambda: time.sleep(8))
    shared, timed = cluster.pace(huge, lambda: crowd(cluster, tokens, idle, a.seconds, seed))
    used = lambda job: job.seconds / (3 * job.idle_seconds + 5)
    for name, some in (("all", timed), ("busy", [job for job in timed if job.is_busy]), ("others", [job for job in timed if not job.is_busy])):
        seconds = [job.seconds for job in some]
        times = (statistics.median(job.idle_seconds for job in some), statistics.median(seconds), slowest_percent(seconds), max(seconds))
        about_huge = (f"{side}x{side}", f"{100 * shared / alone:.0f}%") if name == "all" else ("", "")
        bench.row(seed, name, len(some), sum(job.was_queued for job in some), *(f"{time:.2f}" for time in times), f"{slowest_percent(list(map(used, some))):.2f}", *about_huge)
    return slowest_percent(list(map(used, timed)))


if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("--nodes", type=int, default=4)
    cli.add_argument("--threads", type=int, default=2, help="of each node")
    cli.add_argument("--memory", default="4GiB", help="of each node")
    cli.add_argument("--priority", default="normal", help="the huge job's")
    cli.add_argument("--side", type=int, help="the huge job's, to give two builds the same one; by default the largest that is admitted")
    cli.add_argument("--seconds", type=float, default=60)
    a = cli.parse_args()
    seeds, shares = bench.seeds(a), []
    bench.header("seed", "users", "jobs", "queued", "idle median, s", "median, s", "slowest 1%, s", "slowest, s", "of allowance", "huge job", "its pace")
    for seed in seeds:
        with bench.scratch() as scratch:
            folder = Path(scratch, "cluster")
            try:
                # Admission is for the worst data. The disk is overstated, so that memory is what runs out.
                jobs.succeed("cluster", "up", folder, "--nodes", a.nodes, "--threads", a.threads, "--memory", a.memory, "--disk", "100TiB")
                shares.append(run(Cluster(folder), seed, a))
            finally:
                jobs.run("cluster", "down", folder)
    sys.exit(not bench.verdict("The slowest 1%, as a part of their allowance", shares, at_most=1))
