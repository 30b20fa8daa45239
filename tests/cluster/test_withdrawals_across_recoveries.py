"""What was revoked or withdrawn stays so, in whatever order the machines return after a recovery."""

import pytest

import rig
import users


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
