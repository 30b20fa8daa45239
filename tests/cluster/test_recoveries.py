"""A recovery leaves nobody out for good. What either side has confirmed is merged when they meet."""
import shutil

import pytest

import rig
import users
from staging import ENDLESS
from vouching import *


def lose_etcd(cluster):
    cluster.kill(*cluster.pids)
    for data in cluster.folder.glob("n*/etcd/*/data"):
        shutil.rmtree(data)
    cluster.start(*cluster.pids)
    for name in cluster.pids:
        trouble(cluster, name, "no quorum")


def session(cluster, name, token):
    return call(cluster, name, "GET", "session", token=token)[0]


def test_a_recovery_on_a_node_that_is_cut_off_loses_nothing_that_the_quorum_confirmed(relayed):
    """A5. The node says "etcd has no quorum ... run `seamline cluster recover`", and the operator does. No disk is lost."""
    cluster = relayed("abcde")
    token = users.add(cluster, "ada")
    cluster.partition("n5")
    job = finish(cluster, "n1", "precious")
    labels = cluster.fetch(job)
    rig.until(lambda: call(cluster, "n1", "DELETE", "users/ada")[0] == 200, "the revocation")
    assert len(cluster.recover(at="n5")["survivors"]) == 1
    later = finish(cluster, "n1", "after the recovery")
    cluster.heal()
    all_serve(cluster, job, later)
    assert len(identities(cluster)) == 1 and cluster.fetch(job).tobytes() == labels.tobytes()
    rig.until(lambda: all(session(cluster, name, token) == 401 for name in cluster.pids), "the revocation to hold everywhere")


def test_two_recoveries_at_once_leave_one_cluster(up):
    """A6. No partition. The command is given to every survivor at the same time, as by a script that runs on each machine."""
    cluster = up(6)
    job = finish(cluster, "n1", "precious")
    rig.until(lambda: cluster.count_in_logs(f"job {job} is archived"), "the job to be archived")
    for _ in range(2):
        lose_etcd(cluster)
        rig.side_by_side(lambda name: call(cluster, name, "POST", "recovery", {"nodes": []}, seconds=90), list(cluster.pids))
        all_serve(cluster, job)
        assert len(identities(cluster)) == 1
        cluster.voters()


@pytest.mark.parametrize("restarts, new_users", [(False, ()), (True, ()), (False, ("bob",))], ids=["running", "restarted", "as many users again"])
def test_what_could_not_be_read_during_a_recovery_is_merged_once_it_can(faults, up, restarts, new_users):
    """R25, R35. Etcd is lost, so the nodes' files have the only record of a job and of a user."""
    cluster = up(3)
    token, job = users.add(cluster, "ada"), finish(cluster, "n1", "precious")
    labels = cluster.fetch(job)
    rig.until(lambda: cluster.count_in_logs(f"job {job} is archived"), "the job to be archived")
    cluster.kill(*cluster.pids)
    segments = list(cluster.folder.glob("n*/files/*.log"))
    for path in segments:
        faults.add("fail", path)
    lose_etcd(cluster)
    rig.until(lambda: cluster.count_in_logs("until it can be read") >= len(segments), "the files to be set aside")
    cluster.recover()
    tokens = [token, *(users.add(cluster, name) for name in new_users)]
    later = finish(cluster, "n1", "after the recovery")
    all_serve(cluster, later)
    assert job not in (confirmed_jobs(cluster, "n1") or ()), "the fault has not struck"
    if restarts:
        cluster.kill(*cluster.pids)
    faults.mend()
    if restarts:
        cluster.start(*cluster.pids)
    all_serve(cluster, job, later)
    assert cluster.fetch(job).tobytes() == labels.tobytes()
    rig.until(lambda: all(session(cluster, name, token) == 200 for name in cluster.pids for token in tokens), "the users to be known")


def recovered_apart(relayed):
    """Six nodes with two users, of which n1 to n3 and n4 to n6 have each been recovered without the others."""
    cluster = relayed("abcdef")
    tokens = [users.add(cluster, name) for name in ("ada", "bob")]
    finish(cluster, "n1", "before")
    cluster.partition("n1", "n2", "n3")
    lose_etcd(cluster)
    rig.side_by_side(lambda name: cluster.recover(at=name), ["n1", "n4"])
    return cluster, tokens


def test_two_separate_recoveries_become_one_cluster_with_the_jobs_and_revocations_of_both(relayed):
    """A7. Each side revokes another user, so the two have made just as many changes."""
    cluster, tokens = recovered_apart(relayed)
    confirmed = []
    for side, user in [("n1", "ada"), ("n4", "bob")]:
        confirmed.append(finish(cluster, side, f"on the side of {side}"))
        rig.until(lambda: call(cluster, side, "DELETE", f"users/{user}")[0] == 200, "the revocation")
    cluster.heal()
    all_serve(cluster, *confirmed)
    assert len(identities(cluster)) == 1
    rig.until(lambda: {session(cluster, name, token) for name in cluster.pids for token in tokens} == {401}, "both revocations")
    rig.until(lambda: submit(cluster, "n1", "one key", "mosaic:16x16"), "a job")
    assert not submit(cluster, "n4", "one key", "mosaic:32x32")


@pytest.mark.known_bug("A19")
def test_one_key_is_one_job_while_two_sides_of_a_recovery_are_apart(relayed):
    """A19. Neither side can tell the other's absence from its death."""
    cluster, _ = recovered_apart(relayed)
    rig.until(lambda: submit(cluster, "n1", "one key", "mosaic:16x16"), "a job")
    assert not wait(lambda: submit(cluster, "n4", "one key", "mosaic:32x32"), 60)


@pytest.mark.known_bug("A22", certain=False)
def test_a_job_that_one_side_of_a_recovery_cancels_keeps_the_rounds_of_the_other(relayed, tmp_path):
    """A22. The recovered side cancels and archives the job, while the old quorum goes on with it."""
    cluster = relayed("abcdef")
    (tmp_path / "model").mkdir()
    job = cluster.ask("label", rig.write_frustrated(tmp_path / "model", 96, seed=1), "--upload", "--tile", 16, *ENDLESS, "--detach")[0]["job"]
    quorum = cluster.voters()[:3]
    recovered = [name for name in cluster.pids if name not in quorum]
    saved_round = lambda name: rig.until(lambda: (it := call(cluster, name, "GET", f"jobs/{job}")[1] or {}).get("confirmed") and it, "a status")["saved_round"]
    cluster.partition(*quorum)
    cluster.recover(at=recovered[0])
    rig.until(lambda: call(cluster, recovered[0], "POST", f"jobs/{job}/cancel")[0] == 200, "the cancel")
    rig.until(lambda: cluster.count_in_logs(f"job {job} is archived"), "the job to be archived")
    further = wait(lambda: (last := saved_round(quorum[0])) > saved_round(recovered[0]) and last, 30) or 0
    cluster.heal()
    rig.until(lambda: len(identities(cluster)) == 1, "the sides to meet")
    assert wait(lambda: saved_round(recovered[0]) >= further, 15)


def test_a_revoked_operator_can_only_look_on_a_node_that_is_cut_off(relayed):
    """S5. The node has not heard of the revocation."""
    cluster = relayed("abcde")
    deputy, before = users.add(cluster, "deputy", "--role", "operator"), identities(cluster)
    leader, alone = cluster.leader(), cluster.workers()[-1]
    rig.until(lambda: session(cluster, alone, deputy) == 200, "the token to be known")
    cluster.partition(alone)
    rig.until(lambda: call(cluster, leader, "DELETE", "users/deputy")[0] == 200, "the revocation")
    job = finish(cluster, leader, "precious")

    status, body = call(cluster, alone, "POST", "recovery", {}, deputy, seconds=90)
    assert status == 403 and "operator.token" in str(body)
    for path, body in [("node/drain", {}), ("check", {"key": "k", "model": "mosaic:16x16"})]:
        assert call(cluster, alone, "POST", path, body, deputy, seconds=30)[0] == 503
    cluster.heal()
    all_serve(cluster, job)
    assert identities(cluster) == before and session(cluster, alone, deputy) == 401
