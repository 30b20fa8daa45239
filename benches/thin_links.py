#!/usr/bin/env python3
"""Jobs on nodes whose links are capped: the time, the traffic, and whether any live node is taken for dead.

Each node gets a network namespace, and a token bucket in each direction. That takes root, `ip` and `tc`. The client's
own link is not capped. With --shared, all of them and the client share one capped loopback instead. Every answer must be that of a single process.
"""
import os
import subprocess
import sys
import time
from pathlib import Path

import bench  # puts tools/ and tests/cluster/ on the path
import check
import jobs
import network

PORT = 7400
JOBS = {
    "learn": ("scenes:12x128x128,seed={},noise=200", "--labels", 180, "--tile", 32, "--tolerance", 0, "--max-rounds", 12),
    "label": ("mosaic:1536x1536,seed={}", "--tile", 32, "--tolerance", 0, "--max-rounds", 8),
}


def shell(*commands):
    for command in commands:
        subprocess.run(command.split(), check=True)


def wire_apart(a, bucket):
    """Makes a namespace for each node, on a bridge in this one. Gives their addresses, and how to enter each."""
    shell("mount -t tmpfs none /run", "ip link add hub type bridge", "ip addr add 10.7.0.1/24 dev hub", "ip link set hub up")
    for i in range(a.nodes):
        shell(f"ip netns add n{i}", f"ip link add to{i} type veth peer name eth0 netns n{i}", f"ip link set to{i} master hub up")
        shell(f"ip -n n{i} addr add 10.7.0.{i + 2}/24 dev eth0", f"ip -n n{i} link set eth0 up", f"ip -n n{i} link set lo up")
        shell(f"ip -n n{i} route replace 10.7.0.0/24 dev eth0 congctl {a.congestion}")
        shell(f"tc qdisc add dev to{i} {bucket}", f"tc -n n{i} qdisc add dev eth0 {bucket}")
    return {f"n{i}": (f"10.7.0.{i + 2}:{PORT}", ("ip", "netns", "exec", f"n{i}")) for i in range(a.nodes)}


def wire_together(a, bucket):
    shell("ip link set lo mtu 1500", f"tc qdisc add dev lo {bucket}")
    shell(f"ip route replace local 127.0.0.1 dev lo table local congctl {a.congestion}")
    return {f"n{i}": (f"127.0.0.1:{PORT + 3 * i}", ()) for i in range(a.nodes)}


def carried_bytes(a):
    """What has been put on the capped links, with all headers."""
    lines = (line.split() for line in Path("/proc/self/net/dev").read_text().splitlines())
    return sum(int(fields[1]) for fields in lines if fields[0].startswith("lo" if a.shared else "to"))


def start(cluster, nodes):
    addresses = {name: address for name, (address, _) in nodes.items()}
    cluster.describe(addresses)
    for name, (address, prefix) in nodes.items():
        cluster.launch(name, dict(listen=address, join=",".join(list(addresses.values())[:3]), machine=name), prefix)
    cluster.create(next(iter(nodes)))
    cluster.ready()


def run(cluster, goal, seed, a):
    model, *options = JOBS[goal]
    arguments = (model.format(seed), *options)
    expected = jobs.solve(goal, *arguments, suffix=".json" if goal == "learn" else ".npy").done
    said = lambda words: sum(log.read_text().count(words) for log in cluster.folder.glob("logs/*.log"))
    counts = lambda: (time.monotonic(), carried_bytes(a), said(" is down"), said("this node leads"))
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
    # Off by default, since real nodes have a link each. Turn it on for the harder case: 69 s on four nodes, against 17
    # s on eight with their own links. See journal/thin-links.md and journal/the-figures-behind-the-guides.md.
    cli.add_argument("--shared", action="store_true")
    cli.add_argument("--congestion", default="cubic", help="TCP's algorithm; this one fills queues, and is Linux's default")
    cli.add_argument("--goals", nargs="+", choices=JOBS, default=list(JOBS))
    # Only the script itself turns this on. No journal entry covers it.
    cli.add_argument("--inside", action="store_true", help="(this script has a network of its own already)")
    a = cli.parse_args()
    if not a.inside:
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--inside"])
    shell("ip link set lo up")
    nodes = (wire_together if a.shared else wire_apart)(a, f"root tbf rate {a.mbit}mbit burst 32kb latency {a.queue_ms}ms")
    seeds = bench.seeds(a)
    bench.header("seed", "job", "seconds", "borders, MB", "traffic, MB", "taken for dead", "new leaders", "pauses")
    for seed in seeds:
        with bench.scratch() as folder:
            cluster = network.ByHand(Path(folder, "cluster"))
            try:
                start(cluster, nodes)
                for goal in a.goals:
                    run(cluster, goal, seed, a)
            finally:
                cluster.close(quietly=True)
