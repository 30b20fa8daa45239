"""A user who asks for too much. Meanwhile all the other clients are owed their usual promises, and the nodes must keep to their memory."""
import contextlib
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import users

from . import errands

USER = errands.GREEDY_USER
# Each is more than a node's limit for all users together.
STALLED_REQUESTS, IDLE_CONNECTIONS = 1100, 1700
DESCRIPTION_BYTES, HOARDED_MAX = 950_000, 300


class Greed:
    DEEDS = ("flood", "ebb", "hoard", "release")

    def __init__(self, clients):
        self.clients, self.wire, self.connections, self.hoarded = clients, clients.wire, [], []

    def flood(self, who):
        """Uploads that stop after their first bytes, and then connections that say nothing."""
        began, (host, port) = self.wire.now(), self.clients.nodes[who[0]].split(":")
        head = f"POST /v1/blobs HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {self.wire.tokens[USER]}\r\n"

        def connect(number):
            with contextlib.suppress(OSError):
                connection = socket.create_connection((host, port), timeout=5)
                if number < STALLED_REQUESTS:
                    connection = self.wire.tls.wrap_socket(connection)
                    connection.sendall(f"{head}Content-Length: {8_000_000 if number % 4 == 0 else 8000}\r\n\r\nabc".encode())
                self.connections.append(connection)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(connect, range(STALLED_REQUESTS + IDLE_CONNECTIONS)))
        self.wire.write("flood", began, connections=len(self.connections))

    def ebb(self, _):
        while self.connections:
            self.connections.pop().close()

    def hoard(self, _):
        """Jobs of one pixel with huge descriptions, until the user's room for records is full."""
        began, entry = self.wire.now(), self.clients.insist("aside", USER, "POST", "blobs", users.ONE_PIXEL)
        model = users.uploaded_grid("tiny", [entry["reply"]])
        model["about"]["map"] = {"reading": {"note": "x" * DESCRIPTION_BYTES}}
        while entry["status"] == 200 and len(self.hoarded) < HOARDED_MAX:
            entry = self.clients.insist("aside", USER, "POST", "jobs", {"key": os.urandom(8).hex(), "model": model})
            self.hoarded += [entry["reply"]["job"]] if entry["status"] == 200 else []
        self.wire.write("hoard", began, jobs=len(self.hoarded), last_status=entry["status"], last_reply=str(entry["reply"])[:500])

    def release(self, _):
        began, ends = self.wire.now(), [self.clients.errands.end_of(job) for job in self.hoarded]
        for job in self.hoarded:
            self.clients.insist("aside", USER, "DELETE", f"jobs/{job}")
        self.hoarded = []
        time.sleep(2)
        again = self.clients.errands.submit(USER, self.clients.strips[0], "mosaic:8x8,seed=1")
        self.wire.write("release", began, states=sorted({str(end and end["state"]) for end in ends}), next_status=again["status"])


def a_hoarder_is_refused_and_loses_nothing(record, _):
    """Promises 22, 41 and 80. The refusal has the amounts, every job that was taken is done, and after `forget` there is room again."""
    for entry in record.of("hoard"):
        if entry["last_status"] != 507 or not entry["jobs"] or "available" not in entry["last_reply"]:
            yield "a user who filled the room for records was not refused with the amounts", entry
    for entry in record.of("release"):
        if entry["states"] != ["done"] or entry["next_status"] != 200:
            yield "a hoarder's job is lost or has failed, or forgetting has made no room", entry


def every_flood_struck(record, _):
    yield from (("a flood stayed below the node's limits", entry) for entry in record.of("flood") if entry["connections"] < 2000)


ALWAYS = (a_hoarder_is_refused_and_loses_nothing, every_flood_struck)
