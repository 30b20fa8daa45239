"""Partitions in which two sides could each believe that they are the cluster. What either confirms, the other must know."""
import contextlib
import http.client
import json
import shutil
import threading
import time

import pytest

import rig

# A side that lacks a store founds one after 10 s, if it may.
FOUNDING_SECONDS = 15


class Clerk:
    """Submits small jobs, and keeps those that were confirmed."""

    def __init__(self, cluster):
        self.cluster, self.confirmed = cluster, set()
        self.address = {name: node["address"] for name, node in cluster.nodes().items()}

    def ask(self, name, *request):
        with contextlib.suppress(OSError, http.client.HTTPException):
            response, body = self.cluster.call(self.address[name], *request)
            return json.loads(body) if response.status == 200 else None

    def submit(self, name, key):
        if status := self.ask(name, "POST", "jobs", {"key": str(key), "model": "mosaic:16x16"}):
            self.confirmed.add(status["job"])
        return status

    def listed(self, name):
        """The jobs that a node vouches for, or None."""
        known = self.ask(name, "GET", "jobs")
        return {job["job"] for job in known} if known is not None and all(job["confirmed"] for job in known) else None

    def begin(self, name):
        def is_settled():
            charter = self.ask(name, "GET", "store")["charter"]
            return len(charter["roster"]) == len(self.address) and not charter["former_roster"]

        rig.until(is_settled, "a roster of all")
        rig.until(lambda: self.submit(name, "before"), "a job")


@pytest.mark.parametrize("delay", [0, 2])
def test_what_the_small_side_confirms_the_large_side_knows(relayed, delay):
    """The small side has the leader, etcd's quorum and room for every replica. It loses one of the others `delay` s late."""
    cluster = relayed("abcdefg")
    leader, clerk = cluster.leader(), Clerk(cluster)
    small = [leader, *[name for name in cluster.seats() if name != leader][:2]]
    large = [name for name in cluster.pids if name not in small]
    clerk.begin(leader)
    if delay:
        cluster.cut(small, large[1:])
        cluster.cut(large[1:], small)
        threading.Timer(delay, cluster.partition, small).start()
    else:
        cluster.partition(*small)
    # They wait for the nodes beyond the cut, and would be confirmed the moment that the leader gave those up.
    for number in range(24):
        threading.Thread(target=clerk.submit, args=[leader, number], daemon=True).start()
        time.sleep(0.4)
    known = rig.until(lambda: clerk.listed(large[0]), "the large side to take over")
    assert clerk.confirmed <= known


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_node_that_loses_its_disk_and_changes_sides_makes_no_majority(relayed, tmp_path, disk):
    cluster = relayed("abcde")
    leader, clerk = cluster.leader(), Clerk(cluster)
    ally, turncoat = [name for name in cluster.seats() if name != leader][:2]
    behind = [name for name in cluster.pids if name not in (leader, ally, turncoat)]
    clerk.begin(leader)
    cluster.freeze(turncoat)
    cluster.copy_disk(turncoat, tmp_path / "old disk")
    cluster.thaw(turncoat)
    time.sleep(3)
    cluster.partition(*behind)
    rig.until(lambda: clerk.submit(leader, "during"), "the large side to confirm a job")

    cluster.kill(turncoat)
    cluster.wipe(turncoat)
    if disk == "old":
        shutil.move(tmp_path / "old disk", cluster.disk(turncoat))
    cluster.cuts = {link for one in (leader, ally) for other in (turncoat, *behind) for link in ((one, other), (other, one))}
    cluster.start(turncoat)
    until = time.monotonic() + FOUNDING_SECONDS
    while time.monotonic() < until:
        for name in (turncoat, *behind):
            assert (known := clerk.listed(name)) is None or clerk.confirmed <= known, f"{name} vouches for {known}"
        time.sleep(0.1)
    cluster.heal()
    assert clerk.confirmed <= rig.until(lambda: clerk.listed(turncoat), "the cluster to be whole again")
