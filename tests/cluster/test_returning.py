"""Nodes that start again on their own disks."""

import json

import pytest

import network
import rig
import users
from file_faults import Faults


def test_a_voters_log_that_gives_errors_is_named_and_read_again(up, tmp_path, monkeypatch):
    faults = Faults(tmp_path / "faults", monkeypatch)
    cluster = up(3)
    cluster.voters()
    identities = cluster.identities()
    cluster.kill(*cluster.pids)
    for log in cluster.disk("n2").glob("etcd/*/data/member/wal/*.wal"):
        faults.add("fail", str(log))
    cluster.start(*cluster.pids)

    def ask(path):
        return users.ask(cluster.addresses()[0], cluster.token(), "GET", path)

    rig.until(lambda: b"etcd's data cannot be read on n2" in ask("etcd")[1], "the reason")
    faults.mend()
    rig.until(lambda: ask("jobs")[0] == 200, "a leader")
    assert cluster.identities() == identities


@pytest.mark.parametrize(("how", "file"), [("fail", "etcd/nodes"), ("blip", "etcd/*/directory")])
def test_a_voter_starts_despite_errors_in_its_lists_of_other_nodes(up, tmp_path, monkeypatch, how, file):
    faults = Faults(tmp_path / "faults", monkeypatch)
    cluster = up(3)
    cluster.voters()
    (path,) = rig.until(lambda: list(cluster.disk("n2").glob(file)), "the list to be saved")
    cluster.kill(*cluster.pids)
    faults.add(how, str(path))
    cluster.start(*cluster.pids)
    rig.until(lambda: users.ask(cluster.addresses()[1], cluster.token(), "GET", "jobs")[0] == 200, "it to serve")


def test_a_node_that_has_heard_the_leader_shows_no_job_until_it_has_caught_up(folders, tmp_path):
    cluster = folders(network.Choked).up("abcd")
    away = cluster.workers()[0]
    address = cluster.nodes()[away]["address"]
    model = rig.write_frustrated(tmp_path, 24, seed=1)
    settings = ("--tile", 12, "--tolerance", 0, "--max-rounds", 10**6, "--patience", 10**6)
    job = cluster.ask("label", model, *settings, "--detach")[0]["job"]
    rig.until(lambda: cluster.status(job)["saved_round"] > 20, "the first rounds")
    cluster.kill(away)
    missed = cluster.status(job)["saved_round"] + 600
    rig.until(lambda: cluster.status(job)["saved_round"] > missed, "more rounds than fit in the leader's news")
    cluster.ask("cancel", job)

    cluster.choked = away
    cluster.start(away)
    rig.until(lambda: b'"ready":true' in users.ask(address, cluster.token(), "GET", "node")[1], "it to hear the leader")
    cluster.partition(away)
    status, text = users.ask(address, cluster.token(), "GET", f"jobs/{job}", seconds=60)
    assert status == 503 or json.loads(text)["saved_round"] >= missed
