"""What was revoked or withdrawn stays so, in whatever order the machines return after a recovery."""

import pytest

import rig
import users


def kill_during(cluster, name, job):
    """Kills a node once its disk knows of a job, which is held up meanwhile."""
    rig.until(lambda: cluster.get(f"jobs/{job}")["saved_round"] >= 2 * rig.BEYOND_THE_WINDOW, "some rounds")
    with cluster.held():
        cluster.kill(name)


@pytest.mark.parametrize("survivors_missed_the_token", [True, False], ids=["trigger", "control"])
def test_a_revocation_after_a_recovery_outlasts_the_return_of_the_missing_machines(up, survivors_missed_the_token):
    cluster = up(5)
    cluster.voters()
    names, addresses = list(cluster.pids), cluster.addresses()
    missing, survivors = names[:3], names[3:]
    users.add(cluster, "eve")
    if survivors_missed_the_token:
        cluster.kill(*survivors)
    # She has lost her token, and gets another.
    users.revoke(cluster, "eve")
    token = users.add(cluster, "eve")
    cluster.kill(*(missing if survivors_missed_the_token else names))
    cluster.start(*survivors)
    cluster.recover()

    # She leaves the team. The command exits with 0, and the list agrees.
    users.revoke(cluster, "eve")
    is_revoked = lambda: next(user["revoked"] for user in cluster.ask("user", "list") if user["name"] == "eve")
    assert is_revoked()

    cluster.start(*missing)
    rig.until(lambda: all("is left to import" in cluster.log_of(name) for name in missing), "the imports")
    submit = lambda: users.ask(addresses[-1], token, "POST", "jobs", {"key": "k", "model": "mosaic:64x64"})[0]
    status = rig.until(lambda: (status := submit()) != 503 and status, "an answer")
    assert (status, is_revoked()) == (401, True)


@pytest.mark.parametrize("deed", ["unshare", "forget"])
def test_a_withdrawal_reaches_a_twin_that_a_stale_machine_has_brought(up, tmp_path, deed):
    cluster = up(5)
    cluster.voters()
    *last, stale, survivor = cluster.pids
    address = cluster.addresses()[-1]
    bob = users.add(cluster, "bob")
    (tmp_path / "model").mkdir()
    model = rig.write_frustrated(tmp_path / "model", 192, seed=1)
    config = {"tile": 32, "tolerance": 0, "max_rounds": 400, "patience": 400}
    job = users.submit(cluster, cluster.token(), {"key": "k", "model": str(model), "config": config, "share": ["bob"]})
    kill_during(cluster, survivor, job)
    rig.until(lambda: cluster.status(job)["state"] == "done", "the end")
    cluster.voters()
    # The end was committed by any three voters. A member answers a read only once it has caught up.
    rig.until(lambda: "header" in cluster.call_etcd(stale, "kv/range", {"key": "AA=="}), "its member to have the end")
    cluster.kill(stale)
    cluster.ask(deed, job, *["bob"] * (deed == "unshare"))
    cluster.kill(*last)

    cluster.start(survivor)
    cluster.recover()
    cluster.add()
    assert cluster.ask("cancel", job)[0]["state"] == "cancelled"
    for names in [stale], last:
        cluster.start(*names)
        rig.until(lambda names=names: all("is left to import" in cluster.log_of(it) for it in names), "the imports")

    # If the mirror on that disk lags behind its log of etcd, each gives one.
    twins = [each["job"] for each in cluster.jobs() if each.get("twin_of") == job]
    fetch = lambda job: rig.until(
        lambda: (status := users.ask(address, bob, "GET", f"jobs/{job}/labels")[0]) != 503 and status, "an answer"
    )
    assert set(map(fetch, twins)) == {403}
