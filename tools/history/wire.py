"""Requests, each written into the record with the times at which it began and ended.

The record has one JSON object a line. Times are seconds on the recorder's monotonic clock, so no node's clock matters.
`status` is HTTP's, or null if no whole answer came: such a request may still take effect, at any later time.
"""
import contextlib
import http.client
import itertools
import json
import ssl
import threading
import time
from pathlib import Path

from .work import fingerprint

SILENCE_SECONDS = 6
BROKEN_OFF = (OSError, http.client.HTTPException)


class Wire:
    def __init__(self, path, credentials):
        self.token_file, self.tls = Path(credentials, "operator.token"), ssl.create_default_context(cafile=Path(credentials, "ca.pem"))
        self.tls.check_hostname, self.headers = False, {"Authorization": f"Bearer {self.token_file.read_text().strip()}"}
        self.file, self.lock = open(path, "w"), threading.Lock()
        self.origin, self.streams = time.monotonic(), itertools.count()

    def now(self):
        return time.monotonic() - self.origin

    def write(self, op, began=None, **fields):
        with self.lock:
            ended = self.now()
            entry = {"op": op, "began": ended if began is None else began, "ended": ended, **fields}
            print(json.dumps(entry), file=self.file, flush=True)
        return entry

    def call(self, op, node, method, path, body=None, **fields):
        began = self.now()
        try:
            with self.request(node, method, path, body) as response:
                outcome = {"status": response.status, "reply": reply_of(response)}
        except BROKEN_OFF as error:
            outcome = {"status": None, "reply": repr(error)}
        return self.write(op, began, node=node, **fields, **outcome)

    def events(self, node, job, first, paused, recomputed):
        """Yields the events of one stream. Each counts as having begun when the stream was asked for."""
        began, about = self.now(), {"node": node, "job": job, "stream": next(self.streams)}
        query = f"from={first}&paused={json.dumps(paused)}&recomputed={recomputed}"
        try:
            with self.request(node, "GET", f"jobs/{job}/events?{query}") as response:
                reply = None if response.status == 200 else reply_of(response)
                self.write("watch", began, **about, first=first, paused=paused, status=response.status, reply=reply)
                while reply is None and (line := response.readline()).endswith(b"\n"):
                    yield self.write("event", began, **about, event=json.loads(line))["event"]
        except BROKEN_OFF as error:
            self.write("broken", began, **about, reply=repr(error))

    @contextlib.contextmanager
    def request(self, node, method, path, body=None):
        with contextlib.closing(http.client.HTTPSConnection(node, timeout=SILENCE_SECONDS, context=self.tls)) as connection:
            connection.request(method, f"/v1/{path}", None if body is None else json.dumps(body), self.headers)
            yield connection.getresponse()


def reply_of(response):
    """The body, with labels cut down to a fingerprint, and each job of a list to its state."""
    body = response.read()
    if number := response.headers["Seamline-Round"]:
        return {"round": int(number), "labels": fingerprint(body)}
    try:
        reply = json.loads(body)
    except ValueError:
        return body.decode(errors="replace")
    if isinstance(reply, list):
        return [{key: status[key] for key in ("job", "state", "reason", "saved_round", "confirmed")} for status in reply]
    return reply
