"""An old cluster is upgraded, and then restored, recovered, drained and restarted in an order that a seed draws.

Its users work in between. After each step, everything that was ever confirmed must still hold.
"""

import contextlib
import json
import os
import random
import shutil

import pytest

import jobs
import rig
import users
from test_restoring_their_etcd import LoneEtcd
from test_stored_clusters import OldCluster, reserved
from vouching import address, all_serve, put_back

SEED = int(os.environ.get("SEAMLINE_TEST_SEED", "0"))


class Team:
    """Does the users' work, and remembers what was confirmed."""

    def __init__(self, cluster, maps, draw):
        self.cluster, self.maps, self.draw = cluster, maps, draw
        self.tokens = {name: users.add(cluster, name) for name in ("ada", "bob")}
        self.revoked, self.labels, self.shared, self.forgotten = [], {}, set(), []

    def run_as(self, user, *words):
        token = self.maps.parent / f"{user}.token"
        token.write_text(self.tokens[user])
        where = "--cluster", self.cluster.folder, "--token-file", token
        return jobs.run(*words, *where, "--json", timeout=rig.HANG_SECONDS)

    def publish(self, user, number):
        model = f"mosaic:96x96,seed={number}"
        return self.run_as(user, "label", model, "--tile", 32, "--detach", "-o", self.maps / f"{number}.tif")

    def get(self, token, path):
        node = address(self.cluster, self.draw.choice(self.cluster.having("up")))
        is_final = lambda answer: answer[0] not in (None, 503) and answer
        return rig.until(lambda: is_final(users.ask(node, token, "GET", path)), f"an answer to {path}")

    def work(self):
        number = len(self.revoked)
        self.revoked.append(users.add(self.cluster, f"guest{number}"))
        users.revoke(self.cluster, f"guest{number}")
        self.tokens[f"member{number}"] = users.add(self.cluster, f"member{number}")
        job = jobs.events_of(jobs.output_of(self.publish("ada", number)))[0]["job"]
        rig.until(lambda: self.cluster.status(job)["state"] == "done", "the map")
        self.labels[job] = self.get(self.tokens["ada"], f"jobs/{job}/labels")
        assert self.labels[job][0] == 200
        changed = self.draw.choice(list(self.labels))
        jobs.output_of(self.run_as("ada", "unshare" if changed in self.shared else "share", changed, "bob"))
        self.shared ^= {changed}
        if len(self.labels) > 3:
            self.forgotten.append(self.draw.choice(list(self.labels)))
            jobs.output_of(self.run_as("ada", "forget", self.forgotten[-1]))
            del self.labels[self.forgotten[-1]]

    def check(self):
        old = {it["status"]["job"] for it in self.cluster.expected["jobs"].values()}
        assert {it["job"]: it["state"] for it in self.cluster.jobs()} == dict.fromkeys([*old, *self.labels], "done")
        for job, labels in self.labels.items():
            assert self.get(self.tokens["ada"], f"jobs/{job}/labels") == labels
            assert self.get(self.tokens["bob"], f"jobs/{job}/labels")[0] == (200 if job in self.shared else 403)
        assert all(self.get(token, "jobs")[0] == 200 for token in self.tokens.values())
        assert all(self.get(token, "jobs")[0] == 401 for token in self.revoked)
        intrusion = self.publish("bob", self.draw.randrange(len(self.revoked)))
        assert intrusion.returncode and "ada" in intrusion.stderr, intrusion.stderr
        for expected in self.cluster.expected["jobs"].values():
            self.cluster.check_job(expected)
        assert "was revoked" in self.cluster.run_as("revoked", "jobs").stderr


class Operator:
    """Each step leaves every machine up."""

    def __init__(self, team, etcd):
        self.team, self.cluster, self.draw, self.etcd = team, team.cluster, team.draw, etcd
        self.backups = self.cluster.folder.parent / "backups"
        self.backups.mkdir()

    def settle(self):
        self.cluster.nodes()
        all_serve(self.cluster, *self.team.labels)
        if not self.etcd:
            self.cluster.voters()

    def back_up(self):
        self.cluster.down()
        for name in self.cluster.pids:
            self.cluster.copy_disk(name, self.backups / name)
        if self.etcd:
            self.etcd.control("snapshot", "save", self.backups / "snapshot")
        self.cluster.start(*self.cluster.pids)

    def cut_the_power(self):
        self.cluster.kill(*self.cluster.pids)
        self.cluster.start(*self.draw.sample(list(self.cluster.pids), len(self.cluster.pids)))

    def restore_a_disk(self):
        name = self.draw.choice([name for name in self.cluster.pids if (self.backups / name).exists()])
        self.cluster.kill(name)
        put_back(self.cluster, name, self.backups / name)
        self.cluster.start(name)

    def replace_a_machine(self):
        name = self.draw.choice(list(self.cluster.pids))
        self.cluster.add()
        self.cluster.leave(name)

    def recover_without_most(self):
        missing = self.draw.sample(self.cluster.voters(), 3)
        self.cluster.freeze(*missing)
        self.cluster.kill(*missing)
        assert self.cluster.recover()["recovered"]
        self.cluster.add()
        self.team.work()
        imports = lambda: [self.cluster.log_of(name).count("is left to import") for name in missing]
        before = imports()
        self.cluster.start(*missing)
        rig.until(lambda: all(map(int.__gt__, imports(), before)), "the imports")

    def restore_etcd(self):
        self.cluster.down()
        self.etcd.start_afresh(self.backups / "snapshot")
        self.cluster.start(*self.cluster.pids)
        rig.until(lambda: self.cluster.recover()["recovered"], "etcd to be halted")

    def replace_etcd(self):
        self.etcd.start_afresh()
        rig.until(lambda: self.cluster.recover()["recovered"], "etcd to be found empty")


class StoredEtcd(LoneEtcd, contextlib.ExitStack):
    """That of a stored cluster, at its address."""

    def __init__(self, cluster):
        LoneEtcd.__init__(self, cluster.folder.parent)
        contextlib.ExitStack.__init__(self)
        self.urls = [cluster.expected["etcd"].split()[1]]
        self.ports[:2] = [f"--{kind}-client-urls={self.urls[0]}" for kind in ("listen", "advertise")]
        self.enter_context(self.running())

    def start_afresh(self, snapshot=None):
        self.close()
        shutil.rmtree(self.data)
        if snapshot:
            self.control("snapshot", "restore", snapshot, *self.member)
        self.enter_context(self.running())


@pytest.mark.parametrize("release, part", [("0.3.0", "recovered"), ("0.4.0-early", "own_etcd")])
def test_all_that_was_confirmed_outlasts_an_operators_day(release, part, tmp_path):
    draw, maps = random.Random(f"{SEED} {part}"), tmp_path / "maps"
    maps.mkdir()
    with contextlib.ExitStack() as stack:
        stack.enter_context(reserved(release, part))
        cluster = OldCluster(release, part, tmp_path)
        etcd = stack.enter_context(StoredEtcd(cluster)) if part == "own_etcd" else None
        stack.callback(cluster.close)
        team = Team(cluster.up("--reset-roots", "--allow-write", maps), maps, draw)
        operator = Operator(team, etcd)
        steps = [operator.cut_the_power, operator.restore_a_disk, operator.replace_a_machine]
        steps += [operator.restore_etcd, operator.replace_etcd] if etcd else 2 * [operator.recover_without_most]
        for step in operator.back_up, *draw.sample(steps, len(steps)):
            print(step.__name__)
            team.work()
            operator.settle()
            step()
            operator.settle()
            team.check()


def test_an_upgrade_may_come_in_the_middle_of_the_day(tmp_path):
    """The backups are the old release's, and most machines are upgraded only after a recovery and some work."""
    draw, maps = random.Random(f"{SEED} midday"), tmp_path / "maps"
    maps.mkdir()
    with reserved("0.4.0", "recovered"), contextlib.closing(OldCluster("0.4.0", "recovered", tmp_path)) as cluster:
        names = draw.sample([f"n{number}" for number in range(1, 6)], 5)
        for name in names:
            cluster.copy_disk(name, tmp_path / name)
        description = json.loads((cluster.folder / "cluster.json").read_text())
        description["settings"]["allow_write"] = [str(maps)]
        (cluster.folder / "cluster.json").write_text(json.dumps(description))
        cluster.start(*names[:2])
        assert cluster.recover()["recovered"]
        cluster.add()
        operator = Operator(team := Team(cluster, maps, draw), None)
        for name in names:
            (tmp_path / name).rename(operator.backups / name)
        for name in names[2:]:
            team.work()
            cluster.start(name)
            rig.until(lambda name=name: "is left to import" in cluster.log_of(name), "the import")
        for step in draw.sample([operator.cut_the_power, operator.restore_a_disk, operator.replace_a_machine], 3):
            operator.settle()
            step()
            operator.settle()
            team.check()
