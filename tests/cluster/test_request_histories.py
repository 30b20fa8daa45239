"""A seeded history of every request that changes something. Each is sent in a form that is refused, twice as it is meant,
and again at random later. After every one, the cluster must be as a plain model says."""

import json
import random
from dataclasses import dataclass, field

import rig
import users

OWNERS = ("ada", "bob", "cy")
ENDLESS = {"tolerance": 0, "max_rounds": 100_000, "patience": 100_000, "tile": 16}


@dataclass
class Job:
    user: str
    readers: set
    has_ended: bool = False


@dataclass
class History:
    cluster: rig.Cluster
    model: str
    tokens: dict
    jobs: dict = field(default_factory=dict)
    guests: dict = field(default_factory=dict)
    """Whether each is revoked."""
    sent: list = field(default_factory=list)

    def ask(self, user, method, path, body=None):
        def attempt():
            status, text = users.ask(address, self.tokens[user], method, path, body)
            return status not in (None, 503) and (status, json.loads(text))

        address = random.choice(self.cluster.addresses())
        return rig.until(attempt, "a final answer")

    def get(self, path):
        return self.ask("operator", "GET", path)[1]

    def check(self, request):
        found = {
            it["job"]: Job(it["user"], set(it["shared_with"]), it["state"] == "cancelled") for it in self.get("jobs")
        }
        assert found == self.jobs, request
        assert {it["name"]: it["revoked"] for it in self.get("users") if "guest" in it["name"]} == self.guests, request

    def send(self, request, *refused):
        for wrong in refused:
            assert 400 <= self.ask(*wrong)[0] < 500, wrong
            self.check(wrong)
        status, answer = self.ask(*request)
        assert status == 200, (request, answer)
        self.sent.append(request)
        return answer

    def repeat(self, request):
        self.ask(*request)
        self.check(request)

    def pick(self, has_ended=None):
        """A job, its owner and another user."""
        fitting = [job for job, it in self.jobs.items() if has_ended in (None, it.has_ended)]
        job = random.choice(fitting) if fitting else self.cancel() if has_ended else self.submit()
        owner = self.jobs[job].user
        return job, owner, random.choice([name for name in OWNERS if name != owner])

    def submit(self):
        user, readers = random.choice(OWNERS), random.sample(OWNERS, random.randrange(3))
        # Users choose the same keys.
        key = str(sum(request[:3] == (user, "POST", "jobs") for request in self.sent))
        order = {"key": key, "model": self.model, "config": ENDLESS, "share": readers}
        faults = {"share": ["bob", "nobody"]}, {"priority": "high"}, {"name": ""}, {"model": "/absent"}
        refused = (user, "POST", "jobs", order | random.choice(faults)), ("viewer", "POST", "jobs", order)
        job = self.send((user, "POST", "jobs", order), *refused)["job"]
        self.jobs[job] = Job(user, set(readers))
        return job

    def share(self):
        (job, owner, other), name = self.pick(), random.choice(OWNERS)
        deed = "remove" if name in self.jobs[job].readers else "add"
        path, change = f"jobs/{job}/share", {deed: [name], "revision": self.get(f"jobs/{job}")["share_revision"]}
        refused = (other, "POST", path, change), (owner, "POST", path, change | {deed: [name, "nobody"]})
        self.send((owner, "POST", path, change), *refused)
        self.jobs[job].readers ^= {name}

    def cancel(self):
        job, owner, other = self.pick(has_ended=False)
        path = f"jobs/{job}/cancel"
        self.send((owner, "POST", path), (other, "POST", path), (owner, "DELETE", f"jobs/{job}"))
        self.jobs[job].has_ended = True
        return job

    def forget(self):
        job, owner, other = self.pick(has_ended=True)
        path = f"jobs/{job}"
        self.send((owner, "DELETE", path), (other, "DELETE", path), (owner, "DELETE", f"{path}?dry_run=true"))
        del self.jobs[job]

    def add_or_revoke(self):
        name = f"guest{random.randrange(2)}"
        if self.guests.get(name, True):
            request = "POST", "users", {"key": str(len(self.sent)), "name": name}
            wrong = "POST", "users", request[2] | {"role": "owner"}
        else:
            request = "DELETE", f"users/{name}?tokens={self.get(f'users/{name}')['tokens']}"
            wrong = "DELETE", f"users/{name}?tokens=0"
        self.send(("operator", *request), ("ada", *request), ("operator", *wrong))
        self.guests[name] = not self.guests.get(name, True)

    def upload(self):
        content = random.randbytes(16)
        name = self.send(("ada", "POST", "blobs", content), ("viewer", "POST", "blobs", content))
        assert self.ask("bob", "POST", "blobs", content)[1] == name
        assert self.send(("ada", "POST", "blobs/renew", [name]), ("ada", "POST", "blobs/renew", [name, "x"])) == []


def test_no_repeated_late_or_refused_request_has_an_effect_of_its_own(up, tmp_path):
    cluster = up(3)
    tokens = {name: users.add(cluster, name) for name in OWNERS}
    tokens |= {"viewer": users.add(cluster, "viewer", "--role", "viewer"), "operator": cluster.token()}
    history = History(cluster, str(rig.write_frustrated(tmp_path, 32, seed=1)), tokens)
    deeds = 4 * ["submit", "share", "share", "share", "cancel", "forget", "add_or_revoke", "add_or_revoke", "upload"]
    random.shuffle(deeds)
    for deed in deeds:
        getattr(history, deed)()
        for request in (history.sent[-1], *random.choices(history.sent, k=2)):
            history.repeat(request)
    for request in random.sample(history.sent, len(history.sent)):
        history.repeat(request)
