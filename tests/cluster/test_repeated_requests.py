"""A request touches only what it means, and a repeat or a refusal has no effect."""

import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import jobs
import rig
import sandbox
import users


@pytest.fixture(scope="module")
def tokens(calm):
    made = {name: users.add(calm, name) for name in ("alice", "bob", "carol")} | {"operator": calm.token()}
    for name, token in made.items():
        (calm.folder / name).write_text(token)
    return made


@pytest.fixture
def ask(calm, tokens):
    """A user's request, repeated for as long as a client would. Gives the status and the answer."""

    def ask(user, method, path, body=None):
        def attempt():
            status, text = users.ask(calm.addresses()[0], tokens[user], method, path, body)
            return status not in (None, 503) and (status, json.loads(text))

        return rig.until(attempt, "a final answer")

    return ask


@pytest.fixture
def order(request):
    return {"key": request.node.name, "model": "mosaic:8x8"}


def finished(ask, user, order):
    job = ask(user, "POST", "jobs", order)[1]["job"]
    rig.until(lambda: ask(user, "GET", f"jobs/{job}")[1]["state"] == "done", "the job")
    return job


@pytest.mark.parametrize("owner", ["bob", "operator"])
@pytest.mark.parametrize("digits, exits", [(4, [0, 2]), (7, [0, 2]), (8, [2, 2])])
def test_a_repeated_forget_of_a_name_never_passes_on_to_an_id(calm, ask, order, owner, digits, exits):
    other = finished(ask, owner, order)
    finished(ask, "operator", order | {"key": f"{order['key']} 2", "name": other[:digits]})
    assert [jobs.run("forget", other[:digits], "--cluster", calm.folder).returncode for _ in range(2)] == exits
    assert ask(owner, "GET", f"jobs/{other}")[0] == 200


def test_python_ends_no_job_that_it_has_found_by_a_few_digits(calm, ask, order):
    import seamline

    job = finished(ask, "bob", order)
    found = seamline.Client(calm.folder).job(job[:7])
    for deed in (found.forget, found.cancel, found.unshare, lambda: found.share("carol")):
        with pytest.raises(seamline.BadInput, match="8 digits"):
            deed()
    assert found.status()["job"] == job


@pytest.mark.parametrize("shared, withdrawn", [("bob", "bob"), ("bob", "*"), ("*", "*")])
def test_a_repeated_submission_undoes_no_withdrawal(ask, order, shared, withdrawn):
    order |= {"share": [shared]}
    job = finished(ask, "alice", order)
    assert ask("bob", "GET", f"jobs/{job}")[0] == 200
    assert ask("alice", "POST", f"jobs/{job}/share", {"remove": [withdrawn]})[0] == 200
    status, again = ask("alice", "POST", "jobs", order)
    assert (status, again["job"], again["shared_with"]) == (200, job, [])
    assert ask("bob", "GET", f"jobs/{job}")[0] == 403


@pytest.mark.parametrize("fault", [{"forget_after_seconds": 9000}, {"model": "mosaic:9x9"}, {"share": ["bob", "Bo"]}])
def test_a_refused_repeat_shares_nothing(ask, order, fault):
    order |= {"forget_after_seconds": 8000}
    job = finished(ask, "alice", order)
    assert ask("alice", "POST", "jobs", order | {"share": ["*"]} | fault)[0] == 400
    assert ask("bob", "GET", f"jobs/{job}")[0] == 403


def test_a_reader_who_has_been_revoked_spoils_no_repeat(calm, ask, order):
    users.add(calm, "leaver")
    order |= {"share": ["leaver"]}
    job = finished(ask, "alice", order)
    users.revoke(calm, "leaver")
    for _ in range(2):
        assert ask("alice", "POST", "jobs", order)[1]["job"] == job
        assert ask("alice", "POST", f"jobs/{job}/share", {"remove": ["leaver"]})[1]["shared_with"] == []


@pytest.mark.parametrize("name", ["Bob", "bobb", "bob ", "bob,carol"])
def test_a_withdrawal_from_nobody_is_refused(ask, order, name):
    job = finished(ask, "alice", order | {"share": ["bob", "carol"]})
    assert ask("alice", "POST", f"jobs/{job}/share", {"remove": ["carol", name]})[0] == 400
    assert ask("alice", "GET", f"jobs/{job}")[1]["shared_with"] == ["bob", "carol"]


def test_a_submission_from_python_is_that_of_the_token_that_it_names(calm, tokens):
    import seamline

    job = seamline.Client(calm.folder).submit("mosaic:8x8", token_file=calm.folder / "bob")
    assert job.status()["user"] == "bob" and job.client.token_file == calm.folder / "bob"


def test_every_route_refuses_a_key_that_it_does_not_know(calm, ask, order):
    job = finished(ask, "operator", order)
    found = {}
    for path, methods in calm.get("/openapi.json")["paths"].items():
        target = path.format(job=job, round=1, name="carol") + "?dry_run=true"
        found |= {
            (method, path): calm.call(calm.addresses()[0], method.upper(), target)[0].status for method in methods
        }
    assert len(found) > 30 and not {route: status for route, status in found.items() if status != 400}
    assert ask("carol", "GET", "jobs")[0] == ask("operator", "GET", f"jobs/{job}")[0] == 200


@pytest.mark.parametrize("nodes, client", [("-40d", "+0d"), ("+0d", "+40d"), ("+40d", "+0d")])
def test_no_time_of_day_makes_a_job_older_or_younger(folders, nodes, client, monkeypatch):
    def clock(offset):
        return {name: str(value) for name, value in sandbox.false_clocks().items()} | {"FAKETIME": offset}

    def forget(age):
        return jobs.succeed("forget", "--older-than", age, "--cluster", cluster.folder, env=clock(client))

    with monkeypatch.context() as patch:
        for name, value in clock(nodes).items():
            patch.setenv(name, value)
        cluster = folders().up("--nodes", 1, "--threads", 1)
    cluster.follow("mosaic:8x8").job()
    assert not forget("30d") and len(cluster.jobs()) == 1
    assert "forgot" in rig.until(lambda: forget("1s"), "the job to be a second old")


@pytest.mark.parametrize("late, later", [("add", "remove"), ("remove", "add")])
def test_a_change_of_sharing_that_arrives_late_undoes_no_later_one(ask, order, late, later):
    path = f"jobs/{finished(ask, 'alice', order)}"
    first = {late: ["bob"], "revision": ask("alice", "GET", path)[1]["share_revision"]}
    assert [ask("alice", "POST", f"{path}/share", first)[0] for _ in range(2)] == [200, 200]
    wanted = ask("alice", "POST", f"{path}/share", {later: ["bob"]})[1]["shared_with"]
    assert ask("alice", "POST", f"{path}/share", first)[0] == 410
    assert ask("alice", "GET", path)[1]["shared_with"] == wanted


def test_a_revocation_cuts_no_submission_in_two(calm, ask):
    """Each job is there with its share, or it is not there. One that was refused for good is not."""

    def submit_until_refused(thread):
        for number in itertools.count():
            order = {"key": f"{thread} {number}", "model": "mosaic:8x8", "share": ["bob"]}
            status = users.ask(calm.addresses()[thread % 3], token, "POST", "jobs", order)[0]
            has_begun.set()
            if status != 200:
                return status == 401 and order["key"]

    token, has_begun = users.add(calm, "hasty"), threading.Event()
    with ThreadPoolExecutor(12) as pool:
        refused = pool.map(submit_until_refused, range(12))
        has_begun.wait()
        assert ask("operator", "DELETE", "users/hasty")[0] == 200
    made = {job["key"]: job["shared_with"] for job in ask("operator", "GET", "jobs")[1] if job["user"] == "hasty"}
    assert made and all(readers == ["bob"] for readers in made.values()) and not made.keys() & set(refused)
