"""A user sees only their own jobs, and those that are shared with them. Operators and viewers see all."""

import json

import numpy as np
import pytest

import jobs
import rasters
import rig
import users
from staging import ENDLESS
from vouching import call, finish

CORNER = "top=0&left=0&step=1"
QUERIES = {"guide": CORNER, "sketch": f"{CORNER}&layer=labels"}


@pytest.fixture(scope="module")
def tokens(calm):
    made = {name: users.add(calm, name) for name in ("alice", "bob", "carol")}
    made |= {"viewer": users.add(calm, "viewer", "--role", "viewer"), "operator": calm.token()}
    for name, token in made.items():
        (calm.folder / name).write_text(token)
    return made


def login(cluster, name):
    return "--cluster", cluster.folder, "--token-file", cluster.folder / name


@pytest.fixture
def job(calm, tokens, tmp_path):
    """One of Alice's that has ended, with a guide."""
    scores = rasters.write(tmp_path / "scores.tif", np.random.default_rng(1).normal(size=(3, 40, 50)).astype("f4"))
    model = (scores, *rasters.LOGITS, "--guide", scores, "--max-rounds", 1)
    printed = rig.succeed("label", *model, "-o", tmp_path / "own.npy", "--json", *login(calm, "alice"))
    return jobs.events_of(printed)[0]["job"]


def statuses_of_every_look(cluster, job, headers):
    """The routes come from the node's own description, so a new one cannot be forgotten."""
    node = cluster.addresses()[1]
    found = {"tiles": cluster.call(node, "POST", f"jobs/{job}/rounds/1/tiles", [0], headers)[0].status}
    for path, methods in cluster.get("/openapi.json")["paths"].items():
        if "{job}" in path and "get" in methods:
            name = path.rsplit("/", 1)[1]
            target = f"{path.format(job=job, round=1)}?{QUERIES.get(name, '')}"
            found[name] = cluster.call(node, "GET", target, headers=headers)[0].status
    is_listed = job.encode() in cluster.call(node, "GET", "jobs", headers=headers)[1]
    return found | {"list": 200 if is_listed else 403}


def by_token(_, token):
    return {"Authorization": f"Bearer {token}"}


def by_session(cluster, token):
    response, body = cluster.call(cluster.addresses()[0], "POST", "session", headers=by_token(cluster, token))
    return {"Cookie": response.getheader("Set-Cookie").split(";")[0], "Seamline-CSRF": json.loads(body)["csrf"]}


@pytest.mark.parametrize("headers", [by_token, by_session])
def test_no_route_shows_a_job_to_a_user_whom_it_is_not_shared_with(calm, tokens, job, headers):
    def seeing():
        found = {name: statuses_of_every_look(calm, job, headers(calm, token)) for name, token in tokens.items()}
        assert found["viewer"].pop("guide") == 403
        assert all(set(statuses.values()) in ({200}, {403}) for statuses in found.values()), found
        return {name for name, statuses in found.items() if statuses["list"] == 200}

    always = {"alice", "viewer", "operator"}
    assert seeing() == always
    for command, others in [
        (("share", "bob"), {"bob"}),
        (("unshare", "bob"), set()),
        (("share", "*"), {"bob", "carol"}),
        (("unshare",), set()),
    ]:
        rig.succeed(command[0], job, *command[1:], *login(calm, "alice"))
        assert seeing() == always | others, command


@pytest.mark.parametrize("name", ["map.npy", "map.tif"])
def test_a_shared_job_can_be_fetched_but_not_ended_or_passed_on(calm, job, tmp_path, name):
    def as_bob(*words):
        return jobs.run(*words, *login(calm, "bob"))

    refused = as_bob("fetch", job, "-o", tmp_path / name)
    assert refused.returncode == 2 and f"seamline share {job} bob" in refused.stderr
    assert "with bob" in rig.succeed("share", job, "bob", *login(calm, "alice"))
    assert as_bob("fetch", job, "-o", tmp_path / name).returncode == 0
    for words in [("share", job, "carol"), ("unshare", job), ("cancel", job), ("forget", job)]:
        assert "belongs to alice" in as_bob(*words).stderr, words
    assert calm.status(job)["shared_with"] == ["bob"]


def test_a_change_that_would_not_do_what_it_says_is_refused(calm, job):
    def as_alice(*words):
        return jobs.run(*words, *login(calm, "alice"))

    count = len(calm.jobs())
    assert "no user" in as_alice("share", job, "bobb").stderr
    assert "no user" in as_alice("label", "mosaic:8x8", "--detach", "--share", "bob,bobb").stderr
    assert len(calm.jobs()) == count
    as_alice("share", job, "*")
    assert "shared with everybody" in as_alice("unshare", job, "bob").stderr


def test_a_stream_and_the_metrics_end_with_the_sharing(calm, tokens, tmp_path):
    model = (rig.write_frustrated(tmp_path, 64, seed=1), "--tile", 16, *ENDLESS)
    job = rig.succeed("label", *model, "--detach", "--share", "bob", *login(calm, "alice")).strip()

    def is_in_bobs_metrics():
        pages = (calm.call(node, "GET", "/metrics", headers=by_token(calm, tokens["bob"])) for node in calm.addresses())
        return any(job.encode() in body for _, body in pages)

    calm.clients.append(watcher := rig.Client(None, job, *login(calm, "bob"), goal="watch"))
    watcher.advance(2)
    assert is_in_bobs_metrics()
    rig.succeed("unshare", job, *login(calm, "alice"))
    code, message = watcher.end()
    assert code == 2 and "belongs to alice" in message and not is_in_bobs_metrics()
    calm.ask("cancel", job)


def test_sharing_outlasts_a_restart_of_every_node(up):
    cluster = up(3)
    alice, bob = users.add(cluster, "alice"), users.add(cluster, "bob")
    shared, taken_back = (
        users.submit(cluster, alice, {"key": key, "model": "mosaic:8x8", "share": ["bob"]}) for key in "ab"
    )
    rig.until(lambda: cluster.count_in_logs("is archived") >= 2, "the jobs to be archived")
    cluster.ask("unshare", taken_back)
    cluster.kill(*cluster.pids)
    cluster.start(*cluster.pids)
    cluster.jobs()
    body = rig.until(
        lambda: (answer := users.ask(cluster.addresses()[0], bob, "GET", "jobs"))[0] == 200 and answer[1], "a list"
    )
    assert [job["job"] for job in json.loads(body)] == [shared]


def test_python_shares_a_job(calm, tokens):
    seamline = pytest.importorskip("seamline")
    alice, bob = (seamline.Client(calm.folder, calm.folder / name) for name in ("alice", "bob"))
    job = alice.submit("mosaic:8x8", share=["carol"])
    with pytest.raises(seamline.BadInput, match="belongs to alice"):
        bob.job(job.name)
    assert job.share("bob")["shared_with"] == ["bob", "carol"]
    assert bob.job(job.name).result().labels.shape == (8, 8)
    assert job.unshare()["shared_with"] == [] and job.name not in [it["job"] for it in bob.jobs()]


def test_a_node_that_is_cut_off_does_not_deny_a_share_that_it_has_missed(relayed):
    cluster = relayed("abcd")
    token, leader = users.add(cluster, "bob"), cluster.leader()
    job, apart = finish(cluster, leader, "shared"), next(name for name in cluster.pids if name != leader)
    rig.until(lambda: call(cluster, apart, "GET", f"jobs/{job}/labels", token=token)[0] == 403, "its refusal")
    rig.until(lambda: call(cluster, apart, "GET", f"jobs/{job}/best")[0] == 200, "it to know the job")
    cluster.partition(apart)
    rig.until(lambda: call(cluster, leader, "POST", f"jobs/{job}/share", {"add": ["bob"]})[0] == 200, "the share")
    status = rig.until(lambda: call(cluster, apart, "GET", f"jobs/{job}", token=token, seconds=30)[0], "an answer")
    assert status in (200, 503)


def test_a_node_that_is_cut_off_does_not_go_by_a_share_that_has_been_withdrawn(relayed):
    cluster = relayed("abcd")
    token, leader = users.add(cluster, "bob"), cluster.leader()
    job, apart = finish(cluster, leader, "shared"), next(name for name in cluster.pids if name != leader)
    rig.until(lambda: call(cluster, leader, "POST", f"jobs/{job}/share", {"add": ["bob"]})[0] == 200, "the share")
    rig.until(lambda: call(cluster, apart, "GET", f"jobs/{job}/best", token=token)[0] == 200, "it to know the share")
    cluster.partition(apart)
    rig.until(lambda: call(cluster, leader, "POST", f"jobs/{job}/share", {"remove": ["bob"]})[0] == 200, "its end")
    rig.until(lambda: call(cluster, apart, "GET", f"jobs/{job}", seconds=30)[0] == 200, "it to answer by itself")
    for path in ("jobs", f"jobs/{job}", f"jobs/{job}/log"):
        assert (
            rig.until(lambda it=path: call(cluster, apart, "GET", it, token=token, seconds=30)[0], "an answer") == 503
        )


def test_a_node_that_is_cut_off_shows_a_revoked_viewer_nothing(relayed):
    cluster = relayed("abcd")
    token, leader = users.add(cluster, "leaver", "--role", "viewer"), cluster.leader()
    job, apart = finish(cluster, leader, "seen"), next(name for name in cluster.pids if name != leader)
    rig.until(lambda: call(cluster, apart, "GET", f"jobs/{job}/best", token=token)[0] == 200, "it to know the job")
    cluster.partition(apart)
    rig.until(lambda: call(cluster, leader, "DELETE", "users/leaver", seconds=30)[0] == 200, "the revocation")
    assert call(cluster, apart, "GET", f"jobs/{job}", token=token, seconds=30)[0] != 200
    assert call(cluster, apart, "POST", f"jobs/{job}/rounds/1/tiles", [0], token=token, seconds=30)[0] == 503
    for path in ("jobs", f"jobs/{job}/progress", f"jobs/{job}/events"):
        text = users.ask(cluster.nodes()[apart]["address"], token, "GET", path, seconds=30)[1]
        assert b"leader" in text and b"round" not in text, path


def test_a_user_is_told_of_a_pause_without_a_quorum_and_follows_the_job_on(up, tmp_path):
    cluster = up(3)
    (cluster.folder / "ada").write_text(users.add(cluster, "ada"))
    model = (rig.write_frustrated(tmp_path, 64, seed=1), "--tile", 16, *ENDLESS)
    job = rig.succeed("label", *model, "--detach", *login(cluster, "ada")).strip()
    cluster.clients.append(watcher := rig.Client(None, job, *login(cluster, "ada"), goal="watch"))
    watcher.advance(2)
    cluster.kill("n2", "n3")
    assert users.within(30, lambda: any("no leader" in event["reason"] for event in watcher.seen("paused")))
    cluster.start("n2", "n3")
    rig.until(lambda: watcher.seen("resumed"), "the job to resume")
    watcher.advance(2)


def test_the_reason_why_a_job_waits_names_nobody_elses(up, tmp_path):
    cluster, model = up(1), "mosaic:1000x1000"
    token, needed = users.add(cluster, "bob"), cluster.ask("label", model, "--dry-run")[0]["disk_needed_bytes"]
    # It takes a fifth of the disk, which is more than the estimate leaves free.
    rasters.write(
        tmp_path / "large.tif", np.random.default_rng(1).normal(size=(4, needed // 5 // 4096, 256)).astype("f4")
    )
    large = tmp_path / "large.tif", "--scores", "logits", "--upload", "--max-rounds", 2
    private = cluster.ask("label", *large, "--detach")[0]["job"]
    cluster.ask("watch", private)
    cluster.up("--disk", needed + 1, "--nodes", 1)
    job = users.submit(cluster, token, {"key": "k", "model": model})
    reason = rig.until(lambda: call(cluster, "n1", "GET", f"jobs/{job}", token=token)[1]["reason"], "the job to wait")
    assert "disk" in reason and private not in reason and "operator" not in reason
