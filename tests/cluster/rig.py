"""A cluster of real processes, the faults that can be done to it, and a client that follows one job throughout.

Nothing here measures speed. Tests wait for what they need to see, and the one time limit only catches a hang.
"""
import contextlib
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import check
import jobs

HANG_SECONDS = int(os.environ.get("SEAMLINE_TEST_HANG_SECONDS", 300))

# No shard runs more than 16 rounds ahead, so after this many every shard has worked since whatever came before.
BEYOND_THE_WINDOW = 20


def until(look, what):
    """Returns the first true thing that `look` gives."""
    deadline = time.monotonic() + HANG_SECONDS
    while not (found := look()):
        assert time.monotonic() < deadline, f"waited in vain for {what}"
        time.sleep(0.02)
    return found


def side_by_side(function, items):
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(function, items))


def succeed(*arguments):
    return jobs.succeed(*arguments, timeout=HANG_SECONDS)


def write_frustrated(folder, side, seed):
    """Random scores and a table under which neighbours dislike each other: no tile settles, so every round is work."""
    draw, labels = np.random.default_rng(seed).integers, 4
    arrays = {
        "scores": draw(0, 100, (side, side, labels)),
        "right": draw(0, 4, (side, side - 1)),
        "down": draw(0, 4, (side - 1, side)),
        "penalty": draw(0, 60, (labels, labels)) + 60 * np.eye(labels),
    }
    for name, values in arrays.items():
        np.save(folder / f"{name}.npy", values.astype(np.int16))
    return folder


def processes_in(*groups):
    """The pid and state of each process of some groups that has not exited."""
    found = {}
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            fields = (path / "stat").read_text().rpartition(")")[2].split()
            if int(fields[2]) in groups and (fields[0] != "Z" or int(fields[17]) > 1):
                found[int(path.name)] = fields[0]
    return found


def processes_running(word, group):
    """The processes of a group that have a word in their command: "etcd" for a node's member, and "quarantine" for its children."""
    found = []
    for pid in processes_in(group):
        with contextlib.suppress(OSError):
            if word in (os.path.basename(part) for part in Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:4]):
                found.append(pid)
    return found


class Cluster:
    """What `seamline cluster up` makes. Nodes are known by their names."""

    def __init__(self, folder):
        self.folder, self.pids, self.clients = folder, {}, []
        self.last_fault = None

    def up(self, *options, roots=("/",)):
        """Jobs may read anywhere unless told otherwise, so that a model is uploaded only when a test asks for it."""
        succeed("cluster", "up", self.folder, *options, *(f"--allow-read={root}" for root in roots))
        self.nodes()
        return self

    @property
    def credentials(self):
        return self.folder / "credentials"

    def token(self):
        return (self.credentials / "operator.token").read_text().strip()

    def identity(self):
        """The authority's certificate, and a node's own with its key."""
        return self.credentials / "ca.pem", next(self.folder.glob("n*/etcd/member.pem"))

    def addresses(self):
        return [node["address"] for node in json.loads((self.folder / "cluster.json").read_text())["nodes"]]

    def call(self, address, method, path, body=None, headers=None):
        """The response to a request, by default the operator's, with its body.

        A node may answer and hang up before a body that is too long has all been sent."""
        headers = {"Authorization": f"Bearer {self.token()}"} if headers is None else headers
        with contextlib.closing(http.client.HTTPConnection(address)) as connection:
            connection.connect()
            with contextlib.suppress(ConnectionError):
                connection.request(method, path if path.startswith("/") else "/v1/" + path, body if body is None or isinstance(body, bytes) else json.dumps(body), headers)
            response = connection.getresponse()
            return response, response.read()

    def get(self, path):
        """What the first node answers the operator."""
        response, body = self.call(self.addresses()[0], "GET", path)
        assert response.status == 200, body
        return json.loads(body)

    def down(self):
        succeed("cluster", "down", self.folder)

    def nodes(self):
        nodes = json.loads(succeed("cluster", "status", self.folder, "--json"))["nodes"]
        self.pids = {node["name"]: node["pid"] for node in nodes}
        return {node["name"]: node for node in nodes}

    def having(self, key):
        """The nodes that are "up", are the "leader", or are a "voter"."""
        return [name for name, node in self.nodes().items() if node[key]]

    def leader(self):
        return until(lambda: names if len(names := self.having("leader")) == 1 else None, "one leader")[0]

    def workers(self):
        leader = self.leader()
        return [name for name in self.pids if name != leader]

    def log_of(self, name):
        return (self.folder / f"logs/{name}.log").read_text(errors="replace")

    def unexplained_terms(self):
        """How many leaders there have been, less those that stuttered. On a busy machine any may, and then rightly hands over."""
        logs = {name: self.log_of(name) for name in self.pids}
        return sum(log.count("this node leads") - log.count(f" {name} stutters") for name, log in logs.items())

    def publishers(self):
        """The nodes that are at work on an output, or were when they were killed."""
        logs = {name: self.log_of(name) for name in self.pids}
        return [name for name, log in logs.items() if log.count("this node is publishing") > log.count("has stopped publishing")]

    def next_publisher(self):
        """The node that gets the next lease, if none holds one or has given one back."""
        return min(self.workers())

    def leader_and_publisher(self):
        return sorted({self.leader(), *until(self.publishers, "a publisher")})

    def voters(self):
        """Waits until every machine that is up has a voter, or five of them have."""

        def look():
            nodes = self.nodes().values()
            machines = {self.machine(node["name"]) for node in nodes if node["up"]}
            voters = [node["name"] for node in nodes if node["voter"]]
            return len(voters) == min(len(machines), 5) and voters

        return until(look, "all the voters")

    def call_etcd(self, name, method, body):
        """The answer of this node's member."""
        authority, own = self.identity()
        tls = ssl.create_default_context(cafile=authority)
        tls.load_cert_chain(own)
        host, port = self.addresses()[list(self.pids).index(name)].rsplit(":", 1)
        with contextlib.closing(http.client.HTTPSConnection(host, int(port) + 1, context=tls)) as connection:
            connection.request("POST", f"/v3/{method}", json.dumps(body))
            return json.loads(connection.getresponse().read())

    def let_lead_etcd(self, name):
        """Has etcd's leader hand over to the voter on this node."""
        call = lambda voter, method, body: self.call_etcd(voter, f"maintenance/{method}", body)
        member = call(name, "status", {})["header"]["member_id"]
        for voter in self.voters():
            call(voter, "transfer-leadership", {"targetID": member})
        until(lambda: call(name, "status", {}).get("leader") == member, f"{name} to lead etcd")

    def machine(self, name):
        return name

    def identities(self):
        """Those that the answering nodes have."""
        return {node["identity"] for node in self.nodes().values() if node["up"]}

    def count_in_logs(self, words):
        return sum(log.read_text(errors="replace").count(words) for log in self.folder.glob("logs/*.log"))

    def await_decision(self, job, words):
        """Waits for what the leader logs of a job. It logs before it commits, but a confirmed answer waits for that."""
        until(lambda: self.count_in_logs(words), repr(words))
        until(lambda: self.status(job)["confirmed"], f"the commit of {words!r}")

    def recover(self, at=None, skip_unreadable=False, may_suspend=True):
        """What `seamline cluster recover` prints, when it is given the folder, or only one node's URL.

        It confirms the users if they are suspended, which they must not be after a recovery from a store."""
        where = f"https://{self.nodes()[at]['address']}" if at else self.folder
        command = "cluster", "recover", where, "--token-file", self.credentials / "operator.token", "--json"
        ran = jobs.run(*command, *["--skip-unreadable"] * skip_unreadable, timeout=HANG_SECONDS)
        outcome = json.loads(jobs.output_of(ran))
        if outcome.get("suspended_users"):
            assert may_suspend and "Its store has all" not in ran.stderr, f"a needless suspension: {ran.stderr}"
            self.ask("user", "confirm", at=at)
        return outcome

    def disk(self, name):
        return self.folder / name

    def has_written(self, name, content):
        """Whether one of a node's files has these bytes. The node may delete any of them meanwhile."""
        for path in self.disk(name).glob("files/*"):
            with contextlib.suppress(FileNotFoundError):
                if content in path.read_bytes():
                    return True
        return False

    def signal(self, number, names):
        for name in names:
            os.killpg(self.pids[name], number)

    def kill(self, *names):
        self.signal(signal.SIGKILL, names)
        self.last_fault = time.time()
        until(lambda: not processes_in(*(self.pids[name] for name in names)), f"{names} to die")

    def freeze(self, *names):
        self.signal(signal.SIGSTOP, names)
        self.last_fault = time.time()

    def thaw(self, *names):
        self.last_fault = time.time()
        self.signal(signal.SIGCONT, names)

    @contextlib.contextmanager
    def held(self):
        """Holds every node still, so that the job cannot run away while a test arranges its fault."""
        names = []
        for name in self.pids:
            with contextlib.suppress(ProcessLookupError):
                self.signal(signal.SIGSTOP, [name])
                names.append(name)
        try:
            yield
        finally:
            self.thaw(*(name for name in names if processes_in(self.pids[name])))

    def start(self, *names):
        for name in names:
            succeed("cluster", "start", self.folder, name)
            self.pids[name] = int((self.folder / "pids" / name).read_text())

    def wipe(self, *names):
        for name in names:
            shutil.rmtree(self.disk(name))

    def copy_disk(self, name, to):
        subprocess.run(["cp", "-a", "--sparse=always", self.disk(name), to], check=True)

    def add(self):
        name = succeed("cluster", "add", self.folder).strip()
        self.last_fault = time.time()
        return name

    def leave(self, name):
        """Only the asking counts as the fault: the node may take the rest of the job to hand over."""
        self.last_fault = time.time()
        succeed("cluster", "leave", self.folder, name)

    def ask(self, *arguments, at=None):
        """The JSON lines of a command about jobs, which is sent to any node, or first to the one named."""
        where = f"https://{self.nodes()[at]['address']}" if at else self.folder
        login = ("--token-file", self.credentials / "operator.token") if at else ()
        return jobs.events_of(succeed(*arguments, "--cluster", where, *login, "--json"))

    def status(self, job, at=None):
        return self.ask("status", job, at=at)[0]

    def jobs(self):
        return self.ask("jobs")

    def fetch(self, job):
        self.ask("fetch", job, "-o", self.folder / "fetched.npy")
        return np.load(self.folder / "fetched.npy")

    def follow(self, *arguments, output=True, goal="label"):
        """Starts `seamline label`, or another goal, on this cluster."""
        path = self.folder / f"result-{len(self.clients)}.{'json' if goal == 'learn' else 'npy'}" if output else None
        self.clients.append(Client(path, *arguments, "--cluster", self.folder, goal=goal))
        return self.clients[-1]

    def finish(self, client, expected):
        """Demands the answer of the single process, and that the job's last round was saved after the last fault."""
        assert client.job().answer == expected.answer
        status = self.status(client.id())
        assert status["state"] == "done"
        assert status["submitted"] + status["seconds"] > self.last_fault, "the job was over before the fault"

    def close(self, quietly=False):
        for client in self.clients:
            client.process.kill()
        self.down()
        for log in sorted(self.folder.glob("logs/*.log")):
            text = log.read_text(errors="replace")
            if not quietly:
                print(f"--- {log.name}", *text.splitlines()[-60:], sep="\n")
            assert "panicked" not in text, f"{log.name} shows a panic"
        shutil.rmtree(self.folder)


class Client:
    """One `seamline label`, started once, and all that it has printed so far."""

    def __init__(self, output, *arguments, goal="label"):
        self.output, self.events, self.times = output, [], []
        command = jobs.command(goal, *arguments, *(("-o", output) if output else ()), "--json")
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self):
        for line in self.process.stdout:
            self.times.append(time.time())
            self.events.append(json.loads(line))

    def seen(self, kind):
        return [event for event in list(self.events) if event["event"] == kind]

    def wait_for(self, kind, count=1):
        """Waits for so many events of a kind, and returns the last of them."""

        def look():
            has_ended = not self.reader.is_alive()
            found = self.seen(kind)[count - 1 :]
            assert found or not has_ended, f"no {kind} number {count} in {self.events[-3:]}: {self.process.stderr.read()}"
            return found

        return until(look, f"{kind} number {count}")[0]

    def id(self):
        return self.wait_for("submitted")["job"]

    def round(self):
        return len(self.seen("round"))

    def advance(self, rounds=1):
        """Waits for so many more rounds."""
        self.wait_for("round", self.round() + rounds)

    def end(self):
        """Its exit code and what it wrote to standard error."""
        self.reader.join(HANG_SECONDS)
        assert not self.reader.is_alive(), f"the client hangs after {self.events[-3:]}"
        return self.process.wait(), self.process.stderr.read()

    def job(self):
        code, message = self.end()
        assert code == 0, message
        check.check_reports(self.events)
        return jobs.Job(self.events, jobs.load(self.output))
