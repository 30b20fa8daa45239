#!/usr/bin/env python3
"""How long a client hears of no new round after each kind of fault, on six local nodes. Every answer is checked."""
import re
import statistics
import time
from pathlib import Path

import bench  # puts tools/ on the path
import jobs
import rig


def restart(cluster, *names):
    cluster.kill(*names)
    cluster.start(*names)


def pause(cluster, client, names):
    """Returns the time until the client is told."""
    cluster.kill(*names)
    client.wait_for("paused")
    seconds = time.time() - cluster.last_fault
    cluster.start(*names)
    return seconds


def recover(cluster, names):
    cluster.kill(*names)
    cluster.recover()


BOTH_LEADERS = "the leader is killed, and leads etcd too if it is a voter"

# Each is given the cluster, the client, the leader, four other voters, and a node that is none of those. The first of
# those voters leads etcd.
FAULTS = {
    "none": lambda c, client, leader, voters, plain: None,
    "a worker is killed": lambda c, client, leader, voters, plain: c.kill(plain),
    "etcd's leader is killed": lambda c, client, leader, voters, plain: c.kill(voters[0]),
    "a voter is frozen": lambda c, client, leader, voters, plain: c.freeze(voters[1]),
    "the leader is killed": lambda c, client, leader, voters, plain: c.kill(leader),
    BOTH_LEADERS: lambda c, client, leader, voters, plain: c.kill(leader),
    "the leader is killed and restarted": lambda c, client, leader, voters, plain: restart(c, leader),
    "all are killed and restarted": lambda c, client, leader, voters, plain: restart(c, *c.pids),
    "two voters are gone for good": lambda c, client, leader, voters, plain: c.kill(*voters[:2]),
    "three voters are down until the pause": lambda c, client, leader, voters, plain: pause(c, client, voters[:3]),
    "three voters are gone for good, and `recover` is run at once": lambda c, client, leader, voters, plain: recover(c, voters[:3]),
}


def trial(folder, fault, arguments, expected):
    """The time to start the cluster, the longest silence, and the time until `paused` if there was one."""
    cluster, started = rig.Cluster(folder / "cluster"), time.time()
    try:
        cluster.up("--nodes", 6, "--threads", 1)
        up_seconds, leader = time.time() - started, cluster.leader()
        voters = [name for name in cluster.voters() if name != leader][:4]
        (plain,) = cluster.pids.keys() - {leader, *voters}
        cluster.let_lead_etcd(leader if fault is FAULTS[BOTH_LEADERS] and leader in cluster.voters() else voters[0])
        client = cluster.follow(*arguments)
        client.advance(5)
        cluster.last_fault = time.time()
        told = fault(cluster, client, leader, voters, plain)
        cluster.finish(client, expected)
        times = [at for at, event in zip(client.times, client.events) if event["event"] == "round"]
        return up_seconds, max(later - earlier for earlier, later in zip(times, times[1:])), told
    finally:
        cluster.close(quietly=True)


def spread(values):
    values = [value for value in values if value is not None]
    return f"{statistics.median(values):.1f} ({max(values):.1f})" if values else ""


def main():
    cli = bench.parser(__doc__)
    cli.add_argument("--only", default="", help="a regular expression for the faults to try")
    a = cli.parse_args()
    results = {name: [] for name in FAULTS if re.search(a.only, name)}
    for seed in bench.seeds(a):
        with bench.scratch() as folder:
            model = rig.write_frustrated(Path(folder), 120, seed)
            arguments = (model, "--tile", 20, "--tolerance", 0, "--max-rounds", 200, "--patience", 200)
            expected = jobs.label(*arguments)
            for name in results:
                results[name].append(trial(Path(folder), FAULTS[name], arguments, expected))
    bench.header("Fault; seconds, median (worst)", "`cluster up`", "Longest silence", "Until `paused`")
    for name, trials in results.items():
        bench.row(name, *map(spread, zip(*trials)))


if __name__ == "__main__":
    main()
