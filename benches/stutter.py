#!/usr/bin/env python3
"""A job of short rounds on eight local nodes, of which one runs only a tenth of the time. Every answer is checked.

The node begins to stutter once the job is under way, and its member of etcd stops with it, and leads etcd. The cost is the job's time
over that of an undisturbed run, less the loss of one core in eight. The machine needs a free core for each node.
"""
import subprocess
import sys
from pathlib import Path

import bench  # puts tools/ on the path
import check
import jobs
import rig

NODES, FREEZER = 8, Path(__file__).with_name("freezer.py")


def trial(folder, arguments, expected, role=None, cycle=None):
    """The job's seconds."""
    cluster, freezer = rig.Cluster(folder / f"{role}-{cycle}"), None
    try:
        cluster.up("--nodes", NODES, "--threads", 1)
        leader = cluster.leader()
        victim = leader if role == "leader" else next(name for name in cluster.voters() if name != leader)
        if victim in cluster.voters():
            cluster.let_lead_etcd(victim)
        client = cluster.follow(*arguments)
        client.advance(5)
        if role:
            schedule = "--for", 0.9 * cycle, "--every", cycle, "--steady"
            freezer = subprocess.Popen([sys.executable, FREEZER, *map(str, (cluster.pids[victim], *schedule))], stdout=subprocess.DEVNULL)
        done = client.wait_for("done")
        check.require(done["digest"] == expected.done["digest"], "the cluster's answer differs")
        return done["stats"]["seconds"]
    finally:
        if freezer:
            freezer.terminate()
            freezer.wait()
        cluster.close(quietly=not a.logs)


if __name__ == "__main__":
    cli = bench.parser(__doc__)
    cli.add_argument("--side", type=int, default=640, help="of the model, in pixels")
    cli.add_argument("--rounds", type=int, default=600)
    cli.add_argument("--cycles", type=float, nargs="*", default=[0.1, 0.5, 2.5], help="in seconds")
    cli.add_argument("--roles", nargs="*", default=["worker", "leader"])
    # Off by default, since the clusters would disturb each other on a small machine. Turn it on to save time on a large
    # one. Its gain was not measured, and no journal entry covers it.
    cli.add_argument("--at-once", action="store_true", help="runs the disturbed clusters three at a time, for a large machine")
    # Off by default for its bulk. Turn it on to explain a slow run. No journal entry covers it.
    cli.add_argument("--logs", action="store_true", help="prints the ends of the nodes' logs")
    a = cli.parse_args()
    cases = [(role, cycle) for role in a.roles for cycle in a.cycles]
    seeds, costs = bench.seeds(a), []
    bench.header("seed", "undisturbed, s", *(f"{role}, {cycle} s" for role, cycle in cases))
    for seed in seeds:
        with bench.scratch() as scratch:
            folder = Path(scratch)
            endless = "--tolerance", 0, "--max-rounds", a.rounds, "--patience", a.rounds
            arguments = rig.write_frustrated(folder, a.side, seed), "--tile", 32, *endless
            expected = jobs.label(*arguments)
            calm = trial(folder, arguments, expected)
            width, times = 3 if a.at_once else 1, []
            for first in range(0, len(cases), width):
                times += rig.side_by_side(lambda case: trial(folder, arguments, expected, *case), cases[first : first + width])
        ratios = [seconds / (calm * NODES / (NODES - 1)) for seconds in times]
        bench.row(seed, f"{calm:.1f}", *(f"{ratio:.2f}" for ratio in ratios))
        costs += ratios
    sys.exit(not bench.verdict("The cost of a stutter", costs, at_most=1.25))
