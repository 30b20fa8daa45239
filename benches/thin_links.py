#!/usr/bin/env python3
"""Jobs on nodes whose links are capped: the time, the traffic, and whether any live node is taken for dead.

Each node gets a network namespace, and a token bucket in each direction. That takes root, `ip` and `tc`. The client's
own link is not capped. Every answer must be that of a single process.
"""
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import bench  # puts tools/ on the path
import check
import jobs

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests/cluster"))
import network  # noqa: E402
import rig  # noqa: E402

PORT = 7400
JOBS = {
    "learn": ("scenes:12x128x128,seed={},noise=200", "--labels", 180, "--tile", 32, "--tolerance", 0, "--max-rounds", 12),
    "label": ("mosaic:1536x1536,seed={}", "--tile", 32, "--tolerance", 0, "--max-rounds", 8),
}


def shell(*commands):
    for command in commands:
        subprocess.run(command.split(), check=True)


def host(number):
    return f"10.7.0.{number + 2}"


def wire(a):
    """Makes the nodes' namespaces, on a bridge in this one."""
    shell("mount -t tmpfs none /run", "ip link set lo up", "ip link add hub type bridge")
    shell("ip addr add 10.7.0.1/24 dev hub", "ip link set hub up")
    bucket = f"root tbf rate {a.mbit}mbit burst 32kb latency {a.queue_ms}ms"
    for i in range(a.nodes):
        shell(f"ip netns add n{i}", f"ip link add to{i} type veth peer name eth0 netns n{i}", f"ip link set to{i} master hub up")
        shell(f"ip -n n{i} addr add {host(i)}/24 dev eth0", f"ip -n n{i} link set eth0 up", f"ip -n n{i} link set lo up")
        shell(f"tc qdisc add dev to{i} {bucket}", f"tc -n n{i} qdisc add dev eth0 {bucket}")


def carried_bytes(nodes):
    """What the nodes have put on their links, with all headers."""
    lines = (line.split() for line in Path("/proc/self/net/dev").read_text().splitlines())
    return sum(int(fields[1]) for fields in lines if fields[0] in {f"to{i}:" for i in range(nodes)})


def start(folder, nodes):
    cluster, addresses = network.ByHand(folder), {f"n{i}": f"{host(i)}:{PORT}" for i in range(nodes)}
    cluster.describe(addresses)
    for name, address in addresses.items():
        options = dict(listen=address, join=",".join(list(addresses.values())[:3]), machine=name)
        cluster.launch(name, options, prefix=("ip", "netns", "exec", name))
    return cluster.ready()


def run(cluster, goal, seed, a):
    model, *options = JOBS[goal]
    arguments = (model.format(seed), *options, *(("--max-rounds", a.rounds) if a.rounds else ()))
    expected = jobs.events_of(rig.succeed(goal, *arguments, "--json", "-o", cluster.folder / f"alone.{'json' if goal == 'learn' else 'npy'}"))[-1]
    said = lambda words: sum(log.read_text().count(words) for log in cluster.folder.glob("logs/*.log"))
    counts = lambda: (time.monotonic(), carried_bytes(a.nodes), said(" is down"), said("this node leads"))
    before, client = counts(), cluster.follow(*arguments, goal=goal)
    done = client.job().done
    seconds, carried, buried, leaders = (now - then for now, then in zip(counts(), before))
    check.require(done["digest"] == expected["digest"], "the cluster's answer differs")
    megabytes = (f"{amount / 1e6:.1f}" for amount in (done["stats"]["border_bytes"], carried))
    bench.row(seed, goal, f"{seconds:.1f}", *megabytes, buried, leaders, len(client.seen("paused")))


if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("--nodes", type=int, default=8)
    cli.add_argument("--mbit", type=int, default=10, help="of each node's link, each way")
    cli.add_argument("--queue-ms", type=int, default=1000, help="how much a link holds before it drops")
    cli.add_argument("--goals", nargs="+", choices=JOBS, default=list(JOBS))
    cli.add_argument("--rounds", type=int, help="instead of each job's own limit")
    cli.add_argument("--inside", action="store_true", help="(this script has a network of its own already)")
    a = cli.parse_args()
    if not a.inside:
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--inside"])
    wire(a)
    seeds = bench.seeds(a)
    bench.header("seed", "job", "seconds", "borders, MB", "traffic, MB", "taken for dead", "new leaders", "pauses")
    for seed in seeds:
        with bench.scratch() as folder:
            cluster = start(Path(folder, "cluster"), a.nodes)
            try:
                for goal in a.goals:
                    run(cluster, goal, seed, a)
            finally:
                cluster.close(quietly=not os.environ.get("LOGS"))
