#!/usr/bin/env python3
"""How long a client hears of no new round after each kind of fault, on five local nodes. Every answer is checked."""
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


# Each is given the cluster, the client, the leader, the other two nodes with seats, and the two without.
FAULTS = {
    "none": lambda c, client, leader, seated, plain: None,
    "a worker is killed": lambda c, client, leader, seated, plain: c.kill(plain[0]),
    "a worker with a seat is frozen": lambda c, client, leader, seated, plain: c.freeze(seated[0]),
    "the leader is killed": lambda c, client, leader, seated, plain: c.kill(leader),
    "the leader is killed and restarted": lambda c, client, leader, seated, plain: restart(c, leader),
    "all are killed and restarted": lambda c, client, leader, seated, plain: restart(c, *c.pids),
    "two seats are gone for good": lambda c, client, leader, seated, plain: c.kill(*seated),
    "three down until the pause, one seat among them": lambda c, client, leader, seated, plain: pause(c, client, [seated[0], *plain]),
    "three down until the pause, all with seats": lambda c, client, leader, seated, plain: pause(c, client, [leader, *seated]),
}


def trial(folder, fault, arguments, expected):
    """The time to start the cluster, the longest silence, and the time until `paused` if there was one."""
    cluster, started = rig.Cluster(folder / "cluster"), time.time()
    try:
        cluster.up("--nodes", 5, "--threads", 1)
        up_seconds, leader, seats = time.time() - started, cluster.leader(), cluster.seats()
        seated = [name for name in seats if name != leader][:2]
        plain = [name for name in cluster.pids if name not in (leader, *seated)]
        client = cluster.follow(*arguments)
        client.advance(5)
        told = fault(cluster, client, leader, seated, plain)
        assert client.job().answer == expected.answer
        times = [at for at, event in zip(client.times, client.events) if event["event"] == "round"]
        return up_seconds, max(later - earlier for earlier, later in zip(times, times[1:])), told
    finally:
        cluster.close(quietly=True)


def spread(values):
    values = [value for value in values if value is not None]
    return f"{statistics.median(values):.1f} ({max(values):.1f})" if values else ""


def main():
    results = {name: [] for name in FAULTS}
    for seed in bench.seeds(bench.parser(__doc__).parse_args()):
        with bench.scratch() as folder:
            model = rig.write_frustrated(Path(folder), 120, seed)
            arguments = (model, "--tile", 20, "--tolerance", 0, "--max-rounds", 60, "--patience", 60)
            expected = jobs.label(*arguments)
            for name, fault in FAULTS.items():
                results[name].append(trial(Path(folder), fault, arguments, expected))
    bench.header("Fault; seconds, median (worst)", "`cluster up`", "Longest silence", "Until `paused`")
    for name, trials in results.items():
        bench.row(name, *map(spread, zip(*trials)))


if __name__ == "__main__":
    main()
