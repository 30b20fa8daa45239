"""Work that hangs goes to other nodes, work that nobody wants is stopped, and a job that stands still says what it waits for."""
import json
import os
import select
import signal
import subprocess
import time

import pytest

import jobs
import rasters
import rig
import stores
import test_poison as poison
import users
from staging import ENDLESS, PAUSE_SECONDS, longest_silence


def assert_ends_rightly(client, work, since):
    """The job gets the answer of one process, and is never long without either a round or a reason."""
    rig.until(lambda: client.process.poll() is not None or longest_silence(client, since) > PAUSE_SECONDS, "the job to end")
    assert longest_silence(client, since) <= PAUSE_SECONDS, client.events[-2:]
    assert client.job().answer == work.expected.answer


def test_a_job_finishes_although_two_disks_hang(faults, up, work):
    """H2 and R3. Some shards have two of their three replicas there, so no round can be saved without them."""
    cluster = up(5)
    victims, client = cluster.workers()[:2], cluster.follow(*work.arguments)
    client.advance(3)
    with cluster.held():
        faults.disk("hang", cluster, *victims)
    assert_ends_rightly(client, work, time.time())


def test_a_job_finishes_although_its_runners_disk_hangs(faults, up, long_work):
    """H2 and R3. With little memory, the writes that wait for one disk soon fill their queue, and its node stops computing."""
    cluster = up(5, "--memory", "256MiB")
    victim, client = cluster.workers()[0], cluster.follow(*long_work.arguments)
    client.advance(3)
    with cluster.held():
        faults.disk("hang", cluster, victim)
    assert_ends_rightly(client, long_work, time.time())


@pytest.mark.parametrize("who", ["worker", "leader"])
def test_a_job_finishes_although_one_nodes_input_hangs(faults, up, work, tmp_path, who):
    """H5 and R4. A job on other files must go on too, though the node has only one thread."""
    cluster = up(5)
    victim = cluster.leader() if who == "leader" else cluster.workers()[0]
    bystander = cluster.follow(rig.write_frustrated(tmp_path, 96, seed=1), "--tile", 16, *ENDLESS)
    client = cluster.follow(*work.arguments)
    client.advance(3)
    with cluster.held():
        faults.add("hang", work.arguments[0], group=cluster.pids[victim])
    began = time.time()
    assert_ends_rightly(client, work, began)
    assert cluster.count_in_logs("the input does not answer")
    bystander.advance(rig.BEYOND_THE_WINDOW)
    assert longest_silence(bystander, began) <= PAUSE_SECONDS


def test_a_node_whose_input_hangs_sends_a_submission_elsewhere(faults, up, work):
    """H5."""
    cluster = up(3)
    faults.add("hang", work.arguments[0], group=next(iter(cluster.pids.values())))
    request = {"key": "k", "model": str(work.arguments[0])}
    status, text = users.ask(cluster.addresses()[0], cluster.token(), "POST", "jobs", request, seconds=PAUSE_SECONDS)
    assert status == 503 and b"the input does not answer" in text


def test_a_job_finishes_although_one_nodes_child_is_frozen(up, work):
    cluster = up(4)
    victim, client = cluster.workers()[0], cluster.follow(*work.arguments)
    client.advance(3)
    (child,) = rig.processes_running("quarantine", cluster.pids[victim])
    os.kill(child, signal.SIGSTOP)
    assert_ends_rightly(client, work, time.time())


def test_a_job_whose_input_hangs_everywhere_says_so_and_resumes(faults, up, work):
    """H5."""
    cluster = up(1)
    client = cluster.follow(*work.arguments)
    client.advance(3)
    with cluster.held():
        faults.add("hang", work.arguments[0], group=cluster.pids["n1"])
    assert users.within(PAUSE_SECONDS, lambda: client.seen("paused")), "the job stands still in silence"
    assert "the input does not answer" in client.seen("paused")[0]["reason"]
    faults.mend()
    assert client.job().answer == work.expected.answer


def slow_model(tmp_path, monkeypatch, misbehave):
    """The arguments of a job in which one read is slow once the poison is armed, and its answer."""
    model = poison.plant(tmp_path, monkeypatch, misbehave)
    arguments = (model, "--tile", poison.TILE, "--max-rounds", 1)
    expected = jobs.label(*arguments)
    (tmp_path / "armed").touch()
    return arguments, expected


def test_a_read_that_is_always_slower_than_a_node_first_waits_for_is_finished(up, tmp_path, monkeypatch):
    """H5. The read takes 17 s the first two times, and a node first waits 15 s."""
    twice = f'if (!mkdir("{tmp_path}/once", 0700) || !mkdir("{tmp_path}/twice", 0700)) sleep(17)'
    arguments, expected = slow_model(tmp_path, monkeypatch, twice)
    cluster = up(1)
    monkeypatch.delenv("LD_PRELOAD")
    assert cluster.follow(*arguments).job().answer == expected.answer
    assert (tmp_path / "twice").exists() and cluster.count_in_logs("the input does not answer") and cluster.count_in_logs("is Paused") == 1


@pytest.mark.parametrize("where", ["alone", "cluster"])
def test_a_tile_that_computes_for_long_says_so_and_finishes(up, tmp_path, monkeypatch, where):
    """H5. The tile spins until the test has seen the reason."""
    arguments, expected = slow_model(tmp_path, monkeypatch, "while (!access(ARMED, F_OK))")
    if where == "alone":
        client = rig.Client(tmp_path / "labels.npy", *arguments)
    else:
        cluster = up(1)
        monkeypatch.delenv("LD_PRELOAD")
        client = cluster.follow(*arguments)
    paused = users.within(PAUSE_SECONDS + 10, lambda: client.seen("paused"))
    (tmp_path / "armed").unlink()
    assert paused and "to read and solve tiles" in paused[0]["reason"]
    assert client.job().answer == expected.answer and client.seen("resumed")


def test_a_command_says_what_it_waits_for_while_its_own_input_hangs(faults, work, tmp_path):
    faults.add("hang", work.arguments[0])
    command = jobs.command("label", *work.arguments, "-o", tmp_path / "labels.npy")
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        has_spoken = select.select([process.stderr], [], [], PAUSE_SECONDS)[0]
        process.kill()
        assert has_spoken and f"still reading {work.arguments[0]}" in process.stderr.read()


def test_a_job_says_why_while_the_disk_of_its_output_hangs(faults, up, tmp_path, work):
    """H5."""
    (out := tmp_path / "out").mkdir()
    cluster = up(3, "--allow-write", out)
    job = cluster.ask("label", *work.arguments, "--detach", "-o", out / "map.zarr")[0]["job"]
    with cluster.held():
        faults.add("hang", out)
    rig.until(lambda: users.state(cluster, job) == "publishing", "the job to publish")
    assert "map.zarr" in (users.within(PAUSE_SECONDS, lambda: cluster.status(job)["reason"]) or "")
    faults.mend()
    rig.until(lambda: users.state(cluster, job) == "done", "the output")


def test_a_root_that_hangs_keeps_no_job_from_reading_under_another(faults, up, tmp_path):
    """H14."""
    (out := tmp_path / "out").mkdir()
    (model := tmp_path / "model").mkdir()
    arguments = (rig.write_frustrated(model, 64, seed=1), "--max-rounds", 2)
    cluster = up(1, "--allow-write", out)
    faults.add("hang", out, group=cluster.pids["n1"])
    assert cluster.follow(*arguments).job().answer == jobs.label(*arguments).answer


@pytest.mark.known_bug("H13", certain=False)
def test_another_node_publishes_an_output_whose_disk_hangs_only_for_the_leader(faults, up, tmp_path, work):
    (out := tmp_path / "out").mkdir()
    cluster = up(3, "--allow-write", out)
    leader = cluster.leader()
    job = cluster.ask("label", *work.arguments, "--detach", "-o", out / "map.zarr")[0]["job"]
    faults.add("hang", out, group=cluster.pids[leader])
    rig.until(lambda: users.state(cluster, job) == "publishing", "the job to publish")
    assert users.within(PAUSE_SECONDS, lambda: users.state(cluster, job) == "done")


def test_a_piece_of_which_nothing_is_heard_goes_to_another_node(faults, up, tmp_path):
    """H5. The map has a piece for each node, and the disk that it goes to hangs for all of them but the leader."""
    (out := tmp_path / "out").mkdir()
    cluster = up(3, "--allow-write", out)
    client = cluster.follow("mosaic:64x20000,seed=1", "--max-rounds", 1)
    assert client.end()[0] == 0
    for name in cluster.workers():
        faults.add("hang", out, group=cluster.pids[name])
    began = time.monotonic()
    jobs.succeed("fetch", client.id(), "--cluster", cluster.folder, "-o", out / "map.zarr", timeout=2 * PAUSE_SECONDS)
    assert time.monotonic() - began > 15, "no piece has hung"


@pytest.mark.parametrize("is_paused", [False, True], ids=["running", "paused"])
def test_a_job_that_was_cancelled_holds_no_thread(up, is_paused):
    """S8. Each of its tiles would take many minutes."""
    cluster = up(3, "--memory", "1GiB")
    config = {"labels": 32, "tile": 256, "sweeps": 10_000, "tolerance": 0}
    job = users.submit(cluster, cluster.token(), {"key": "k", "goal": "learn", "model": "scenes:6x256x256,labels=32", "config": config})
    rig.until(lambda: not users.small_job_ends(cluster, cluster.token(), 3), "slow tiles to take the threads")
    if is_paused:
        cluster.kill(victim := next(name for name in cluster.workers() if name != "n1"))
        rig.until(lambda: "machines" in (cluster.status(job)["reason"] or ""), "the job to pause")
        time.sleep(1)
    assert cluster.ask("cancel", job)[0]["state"] == "cancelled"
    assert users.within(20, lambda: not poison.children(cluster)), "its tiles go on"
    if is_paused:
        cluster.start(victim)
    assert users.small_job_ends(cluster, cluster.token(), 45), "no job runs, though the slow one was cancelled"


def test_checks_whose_clients_have_gone_keep_nobody_out(up):
    """S13. Each of these checks would take hours, and they take all of the node's turns."""
    cluster = up(1)
    body = json.dumps({"key": "k", "goal": "learn", "model": "regions:1e9", "config": {"labels": 180}}).encode()
    for name in ("first", "second"):
        token = users.add(cluster, name)
        for _ in range(2):
            with users.begin(cluster.addresses()[0], token, "POST", "check", len(body), body):
                time.sleep(0.5)
    assert users.small_job_ends(cluster, cluster.token(), 30), "the node takes no job, though both users have gone"
    rig.until(lambda: not poison.children(cluster), "the checks to end")


def test_jobs_whose_server_hangs_keep_no_other_from_starting(folders, tmp_path):
    """S14. The server answers while a job is submitted, and then falls silent about that job's file."""
    stuck_jobs, asked, answered_max = 8, [], [10**9]
    (tmp_path / "site").mkdir()
    for number in range(stuck_jobs + 1):
        rasters.write(tmp_path / f"site/{number}.tif", rasters.speckled(1, 64, 64)[1])

    def mischief(_, path):
        asked.append(path)
        return "hang" if asked.count(path) > answered_max[0] and path.endswith(".tif") else None

    with stores.web(tmp_path / "site") as port, stores.serving(stores.Proxy(port, mischief)) as front:
        cluster = folders().up("--nodes", 3, "--threads", 1, roots=[f"http://127.0.0.1:{front}"])
        request = lambda number: {"key": str(number), "model": f"http://127.0.0.1:{front}/{number}.tif", "reading": {"scores": "logits"}}
        assert users.ask(cluster.addresses()[0], cluster.token(), "POST", "check", request(stuck_jobs))[0] == 200
        answered_max[0] = asked.count(f"/{stuck_jobs}.tif")
        for number in range(stuck_jobs):
            users.submit(cluster, cluster.token(), request(number))
        rig.until(lambda: asked.count("/1.tif") > answered_max[0], "the server to hang")
        has_ended = users.small_job_ends(cluster, cluster.token(), 45)
        cluster.kill(*cluster.pids)
    assert has_ended, "a job that needs no file waits for another's server"


@pytest.mark.known_bug("H38")
def test_a_node_that_gives_errors_for_a_folder_does_not_call_the_request_wrong(faults, up, tmp_path):
    """H38. A client takes 400 for final, and asks no other node."""
    cluster = up(1)
    (tmp_path / "model").mkdir()
    request = {"key": "right", "model": str(rig.write_frustrated(tmp_path / "model", 32, seed=1))}
    faults.add("fail", request["model"])
    status, text = users.ask(cluster.addresses()[0], cluster.token(), "POST", "jobs", request)
    assert status in (422, 503), text
