"""Runs of the `seamline` program, written into the record like requests."""
import contextlib
import json
import os
import random
import subprocess
import tempfile

from .digests import fingerprint
from .work import read_answer, read_file

# The least time after which docs/http-api.md lets a command give up.
PATIENCE_SECONDS = 10


class Program:
    def __init__(self, path, wire, nodes):
        self.path, self.wire, self.nodes, self.children = str(path), wire, nodes, set()

    @contextlib.contextmanager
    def start(self, user, *words, has_events=True):
        """Gives the process, and a function that waits for its exit code and the end of its complaints."""
        urls = ",".join(f"https://{node}" for node in random.sample(self.nodes, len(self.nodes)))
        command, env = [self.path, *words, "--cluster", urls, *["--json"] * has_events], os.environ | {"SEAMLINE_TOKEN": self.wire.tokens[user]}
        with tempfile.TemporaryFile("w+") as errors, subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors, env=env) as child:
            self.children.add(child)
            yield child, lambda: (child.wait(), errors.seek(0) or errors.read()[-2000:])
            self.children.discard(child)

    def kill_all(self):
        for child in list(self.children):
            child.kill()

    def run(self, order, model, scratch, confirmed):
        """Follows one job without a restart, and calls `confirmed` with it. Its exit has no job if it gave up before that."""
        work, job, stream, began, output = order.work, None, next(self.wire.streams), self.wire.now(), order.work.output(scratch)
        words = [*work.options(model), "--key", order.key, "--priority", order.priority, *["--upload"] * (order.way == "uploaded")]
        with self.start(order.user, work.goal, model, *words, "-o", output) as (child, end):
            for event in map(json.loads, child.stdout):
                if event["event"] == "submitted":
                    job = self.wire.write("submitted", began, **order.fields(), user=order.user, job=event["job"])["job"]
                    self.wire.write("watch", began, job=job, stream=stream, first=1, paused=False, status=200)
                    confirmed(job)
                elif job:
                    self.wire.write("event", began, job=job, stream=stream, event=event)
            code, complaints = end()
        file = fingerprint(read_file(output, model)) if output.exists() else None
        return self.wire.write("exit", began, key=order.key, job=job, code=code, file=file, reply=complaints)

    def fetch(self, user, job, work):
        """Its exit is written down as the status that lies behind it."""
        began = self.wire.now()
        with tempfile.TemporaryDirectory() as scratch, self.start(user, "fetch", job, "-o", work.output(scratch)) as (child, end):
            lines, (code, reply) = child.stdout.readlines(), end()
            if code == 0:
                report = json.loads(lines[-1])
                status, reply = 200, {"round": report["round"], "report": report, "answer": fingerprint(read_answer(work.output(scratch)))}
            elif work.output(scratch).exists() and code > 0:
                status = 500
            elif "there is no job" in reply or "saved no round" in reply:
                status = {2: 404, 1: 409}.get(code, 500)
            else:
                status = None if code < 0 else 503 if code == 1 and self.wire.now() - began >= PATIENCE_SECONDS else 500
        return self.wire.write("fetch", began, user=user, job=job, window=None, status=status, reply=reply)
