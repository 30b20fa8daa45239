#!/usr/bin/env python3
"""A thousand nodes on this one machine: what the leader and etcd cost, and jobs that go on while nodes are killed.

There are two jobs: a mosaic, and many rounds of tiny tiles that never sleep, which time a round with almost no work.
Each runs undisturbed, and again while the leader and some random nodes are killed at once and stay down. Every answer
must be that of a single process. The nodes share this machine's cores, so times are longer than on machines of their own.
"""
import contextlib
import os
import random
import time
from pathlib import Path

import bench  # puts tools/ on the path
import check
import jobs
import rig

IDLE_SECONDS, TINY_TILE, TINY_TILES_A_NODE, ROUNDS = 5, 8, 4, 40


def usage(cluster):
    """The CPU seconds and the private MiB of each node and each etcd, by pid."""
    groups, found = set(cluster.pids.values()), {}
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError, KeyError):
            fields = (path / "stat").read_text().rpartition(")")[2].split()
            if int(fields[2]) in groups:
                status = dict(line.split(":", 1) for line in (path / "status").read_text().splitlines())
                seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
                found[int(path.name)] = seconds, int(status["RssAnon"].split()[0]) / 1024
    return found


def upheavals(cluster):
    """How many voters have been removed, how many nodes have taken the lead, and how many were taken for dead."""
    text = "".join(log.read_text() for log in cluster.folder.glob("logs/*.log"))
    return [text.count(words) for words in ("remove the member", "this node leads", " is down")]


def load(cluster, action):
    """Does `action`. Returns its result, the upheavals meanwhile, and the load of the last leader, the busiest etcd and
    the mean node."""
    earlier, before, started = upheavals(cluster), usage(cluster), time.monotonic()
    result = action()
    seconds, after = time.monotonic() - started, usage(cluster)
    costs = {pid: (100 * (cpu - before.get(pid, [0])[0]) / seconds, memory) for pid, (cpu, memory) in after.items()}
    leader = costs[cluster.pids[cluster.leader()]]
    nodes = [costs.pop(pid) for pid in cluster.pids.values() if pid in costs]
    mean = [sum(column) / len(column) for column in zip(*nodes)]
    changes = [now - then for now, then in zip(upheavals(cluster), earlier)]
    return result, changes + [f"{share:.1f}%, {memory:.0f}" for share, memory in (leader, max(costs.values()), mean)]


def follow(cluster, arguments, expected, victims):
    """The job's seconds, its rounds and the mean seconds of one after the first. Victims die once work has been saved."""
    client = cluster.follow(*arguments)
    if victims:
        rig.until(lambda: any(cluster.status(client.id())[key] for key in ("saved_round", "progress")), "progress")
        cluster.kill(*victims)
        cluster.finish(client, expected)
    job = client.job()
    check.require(job.answer == expected.answer, "the cluster's answer differs")
    times = [at for at, event in zip(client.times, client.events) if event["event"] == "round"]
    each = f"{(times[-1] - times[0]) / (len(times) - 1):.3f}" if len(times) > 1 else ""
    return f"{job.done['stats']['seconds']:.1f}", len(times), each, job.done["digest"][:8]


def run(seed, folder, a):
    side = TINY_TILE * round((TINY_TILES_A_NODE * a.nodes) ** 0.5)
    endless = "--tolerance", 0, "--patience", ROUNDS, "--max-rounds", ROUNDS
    models = {
        "mosaic": (f"mosaic:{a.size}x{a.size},seed={seed}", "--tile", 128),
        "tiny tiles": (rig.write_frustrated(folder, side, seed), "--tile", TINY_TILE, *endless),
    }
    expected = {name: jobs.label(*arguments) for name, arguments in models.items()}
    cluster, started, draw = rig.Cluster(folder / "cluster"), time.monotonic(), random.Random(seed)
    try:
        cluster.up("--nodes", a.nodes, "--threads", 1, "--memory", "512MiB")
        bench.row(seed, "`cluster up`", "", f"{time.monotonic() - started:.1f}", *[""] * 3, *upheavals(cluster), *[""] * 3)
        bench.row(seed, "idle", *[""] * 5, *load(cluster, lambda: time.sleep(IDLE_SECONDS))[1])
        for kills in (False, True):
            for name, arguments in models.items():
                leader = cluster.leader()
                others = [node for node in cluster.having("running") if node != leader]
                victims = [leader, *draw.sample(others, a.kills)] if kills else []
                figures, costs = load(cluster, lambda: follow(cluster, arguments, expected[name], victims))
                bench.row(seed, name, len(victims), *figures, *costs)
    finally:
        cluster.close(quietly=True)


if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("--nodes", type=int, default=1000)
    cli.add_argument("--kills", type=int, default=20, help="in each disturbed job, besides the leader")
    cli.add_argument("--size", type=int, default=12288, help="of the mosaic")
    a = cli.parse_args()
    seeds = bench.seeds(a)
    print("Loads are in percent of a core, and private MiB at the end.\n")
    figures = "seed", "job", "killed", "seconds", "rounds", "s/round", "digest"
    bench.header(*figures, "voters removed", "new leaders", "taken for dead", "leader", "etcd", "a node")
    for seed in seeds:
        with bench.scratch() as folder:
            run(seed, Path(folder), a)
