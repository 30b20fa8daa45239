"""Requests, each written into the record with the times at which it began and ended.

The record has one JSON object a line. Times are seconds on the recorder's monotonic clock, so no node's clock matters.
`status` is HTTP's, or null if no whole answer came: such a request may still take effect, at any later time.
Of each token the record keeps the last few characters, which let nobody in, but by which it can be recognised.
"""
import contextlib
import fcntl
import http.client
import itertools
import json
import socket
import ssl
import struct
import termios
import threading
import time
from pathlib import Path

from .digests import fingerprint

SILENCE_SECONDS = 6
BROKEN_OFF = (OSError, http.client.HTTPException)
TAIL = 12


def bytes_read(connection):
    """How much of what a TCP connection has received has been taken from the kernel. With it a line can be found among the packets."""
    received = lambda: struct.unpack_from("Q", connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 136), 128)[0]
    while True:
        before = received()
        [unread] = struct.unpack("i", fcntl.ioctl(connection, termios.FIONREAD, bytes(4)))
        if received() == before:
            return before - unread


class Wire:
    def __init__(self, path, credentials, mode="w"):
        self.tls = ssl.create_default_context(cafile=Path(credentials, "ca.pem"))
        self.tls.check_hostname, self.tokens = False, {"operator": Path(credentials, "operator.token").read_text().strip()}
        self.file, self.lock = open(path, mode), threading.Lock()
        self.origin, self.streams = time.monotonic(), itertools.count()

    def now(self):
        return time.monotonic() - self.origin

    def write(self, op, began=None, **fields):
        with self.lock:
            ended = self.now()
            entry = {"op": op, "began": ended if began is None else began, "ended": ended, **fields}
            print(json.dumps(entry), file=self.file, flush=True)
        return entry

    def call(self, op, user, node, method, path, body=None, **fields):
        began = self.now()
        try:
            with self.request(user, node, method, path, body) as response:
                outcome = {"status": response.status, "reply": self.reply_of(response, op, fields)}
        except BROKEN_OFF as error:
            outcome = {"status": None, "reply": repr(error)}
        return self.write(op, began, user=user, node=node, **fields, **outcome)

    def events(self, user, node, job, first, paused, recomputed):
        """Yields the events of one stream. Each counts as having begun when the stream was asked for."""
        began, about = self.now(), {"node": node, "job": job, "stream": next(self.streams)}
        query = f"from={first}&paused={json.dumps(paused)}&recomputed={recomputed}"
        try:
            with self.request(user, node, "GET", f"jobs/{job}/events?{query}") as response:
                reply = None if response.status == 200 else self.reply_of(response, "watch", about)
                self.write("watch", began, **about, user=user, first=first, paused=paused, status=response.status, reply=reply, port=response.port)
                is_first = True
                while reply is None and (line := response.readline()).endswith(b"\n"):
                    place = {"received": bytes_read(response.socket)} if is_first and not response.isclosed() else {}
                    is_first = False
                    yield self.write("event", began, **about, **place, event=json.loads(line))["event"]
        except BROKEN_OFF as error:
            self.write("broken", began, **about, reply=repr(error))

    @contextlib.contextmanager
    def request(self, user, node, method, path, body=None, timeout=SILENCE_SECONDS):
        headers = {"Authorization": f"Bearer {self.tokens[user]}"} if user in self.tokens else {}
        with contextlib.closing(http.client.HTTPSConnection(node, timeout=timeout, context=self.tls)) as connection:
            connection.request(method, f"/v1/{path}", body if body is None or isinstance(body, bytes) else json.dumps(body), headers)
            ends = {"socket": connection.sock, "port": connection.sock.getsockname()[1]}
            response = connection.getresponse()
            vars(response).update(ends)
            yield response

    def reply_of(self, response, op, fields):
        """The body, cut down to what is checked. One that shows a token which was not asked for is kept whole."""
        body = response.read()
        text = str(response.headers) + body.decode(errors="replace")
        if op == "enrol" and response.status == 200:
            self.tokens[fields["name"]] = json.loads(body)["token"]
            return {"tail": self.tokens[fields["name"]][-TAIL:]}
        if any(token[-TAIL:] in text for token in list(self.tokens.values())):
            self.write("whole reply", reply=text)
        if number := response.headers["Seamline-Round"]:
            return {"round": int(number), "answer": fingerprint(body)}
        try:
            reply = json.loads(body)
        except ValueError:
            return body.decode(errors="replace")[:1000]
        if response.status == 200 and op == "best":
            return {key: reply[key] for key in ("round", "report")}
        if response.status == 200 and op == "list":
            return [{key: status[key] for key in ("job", "user", "priority", "state", "reason", "saved_round", "progress", "confirmed", "recovered_at", "twin_of") if key in status} for status in reply]
        return None if response.status == 200 and op == "browse" else reply
