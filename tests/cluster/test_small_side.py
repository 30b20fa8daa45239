"""The leader is cut off together with etcd's quorum and enough machines to hold every replica, but is in the minority."""
import contextlib
import http.client
import json
import threading
import time

import rig


def test_what_the_small_side_confirms_the_large_side_knows(relayed):
    cluster = relayed("abcdefg")
    leader = cluster.leader()
    small = [leader, *[name for name in cluster.seats() if name != leader][:2]]
    large = [name for name in cluster.pids if name not in small]
    address, confirmed = {name: node["address"] for name, node in cluster.nodes().items()}, []

    def submit(number):
        with contextlib.suppress(OSError, http.client.HTTPException):
            response, body = cluster.call(address[leader], "POST", "jobs", {"key": str(number), "model": "mosaic:16x16"})
            if response.status == 200:
                confirmed.append(json.loads(body)["job"])

    def is_settled():
        charter = json.loads(cluster.call(address[leader], "GET", "store")[1])["charter"]
        return len(charter["roster"]) == 7 and not charter["former_roster"]

    rig.until(is_settled, "a roster of seven")
    rig.until(lambda: submit("before") or confirmed, "a job")
    cluster.partition(*small)
    # They wait for the nodes beyond the cut, and would be confirmed the moment that the leader gave those up.
    for number in range(24):
        threading.Thread(target=submit, args=[number], daemon=True).start()
        time.sleep(0.4)

    def listed():
        response, body = cluster.call(address[large[0]], "GET", "jobs")
        known = json.loads(body) if response.status == 200 else []
        return known if known and all(job["confirmed"] for job in known) else None

    assert set(confirmed) <= {job["job"] for job in rig.until(listed, "the large side to take over")}
