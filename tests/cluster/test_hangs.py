"""Work that hangs goes to other nodes, work that nobody wants is stopped, and a job that stands still says what it waits for."""
import concurrent.futures
import json
import os
import select
import shutil
import signal
import subprocess
import threading
import time

import pytest

import annotated
import file_faults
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


def test_a_new_job_begins_within_half_a_minute_although_the_leaders_input_hangs(faults, up, work):
    """H39."""
    cluster = up(5)
    faults.add("hang", work.arguments[0], group=cluster.pids[cluster.leader()])
    node = list(cluster.pids).index(cluster.workers()[0])
    job = users.submit(cluster, cluster.token(), {"key": "k", "model": str(work.arguments[0])}, node)

    def has_begun():
        status, text = users.ask(cluster.addresses()[node], cluster.token(), "GET", f"jobs/{job}")
        return status == 200 and json.loads(text)["saved_round"]

    assert users.within(PAUSE_SECONDS, has_begun)
    assert cluster.count_in_logs("the input does not answer"), "the fault did not strike"
    assert not cluster.count_in_logs("steps down: it cannot read"), "the leader named no heir"


def test_a_node_whose_input_hangs_sends_a_submission_elsewhere(faults, up, work):
    """H5."""
    cluster = up(3)
    faults.add("hang", work.arguments[0], group=next(iter(cluster.pids.values())))
    request = {"key": "k", "model": str(work.arguments[0])}
    status, text = users.ask(cluster.addresses()[0], cluster.token(), "POST", "jobs", request, seconds=PAUSE_SECONDS)
    assert status == 503 and b"the input does not answer" in text


@pytest.mark.parametrize("kind", ["arrays", "raster", "graph", "scenes"])
def test_a_nodes_own_process_never_touches_a_jobs_input(faults, up, tmp_path, kind):
    """H24. The input hangs for the node, and not for its child. It would be the same if it turned to poison between the two."""
    (folder := tmp_path / "input").mkdir()
    goal, arguments = "label", (folder,)
    if kind == "arrays":
        rig.write_frustrated(folder, 64, seed=1)
    elif kind == "raster":
        rasters.write(folder / "scores.tif", rasters.speckled(1, 64, 64)[1])
        arguments = (folder / "scores.tif", "--scores", "logits")
    elif kind == "graph":
        rig.succeed("export", "regions:900,seed=4,labels=6", "--tile", 100, "-o", folder)
    else:
        labels, scenes, _ = annotated.synthetic(seed=2, labels=4, bands=3, size=48, noise=2.0, drawn="patches")
        goal, arguments = "learn", (annotated.write(scenes, folder), "--labels", labels)
    arguments += ("--max-rounds", 5)
    out = tmp_path / ("alone.json" if goal == "learn" else "alone.npy")
    rig.succeed(goal, *arguments, "-o", out)
    cluster = up(1)
    faults.add("hang", folder, group=-cluster.pids["n1"])
    jobs.succeed(goal, *arguments, "--cluster", cluster.folder, "--dry-run", "-o", out, timeout=PAUSE_SECONDS)
    client = cluster.follow(*arguments, goal=goal)
    assert client.end() == (0, "") and client.output.read_bytes() == out.read_bytes()


def test_a_node_that_can_start_no_child_sends_a_submission_elsewhere(faults, up):
    """H25."""
    cluster = up(1)
    faults.add("fail", "/proc/self/exe", group=cluster.pids["n1"])
    status, text = users.ask(cluster.addresses()[0], cluster.token(), "POST", "jobs", {"key": "k", "model": "mosaic:64x64"})
    assert status == 503 and b"cannot start a process" in text


def test_a_job_finishes_although_one_nodes_program_hangs_when_it_starts_a_child(faults, up, work):
    """H29."""
    cluster = up(4)
    faults.add("hang", "/proc/self/exe", group=cluster.pids[cluster.workers()[0]])
    client = cluster.follow(*work.arguments)
    assert client.job().answer == work.expected.answer
    assert cluster.count_in_logs("the storage that holds the program does not answer")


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


def slow_model(tmp_path, monkeypatch, misbehave, everywhere=False):
    """The arguments of a job in which one read is slow once the poison is armed, and its answer."""
    model = poison.plant(tmp_path, monkeypatch, misbehave, everywhere)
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


def test_a_job_that_is_resumed_in_vain_goes_on_saying_why_it_stands_still(up, tmp_path, monkeypatch):
    """H23. Its only tile spins from before a long pause until after it."""
    spin = f'if (is_solver()) for (mkdir("{tmp_path}/struck", 0700); !access(ARMED, F_OK);)'
    model = poison.plant(tmp_path, monkeypatch, spin)
    cluster = up(3)
    (tmp_path / "armed").touch()
    client = rig.Client(tmp_path / "labels.npy", model, "--tile", poison.SIDE, "--max-rounds", 1, "--rounds-ahead", 1, "--cluster", cluster.folder)
    cluster.clients.append(client)
    rig.until((tmp_path / "struck").exists, "the tile to begin")
    cluster.kill(victim := cluster.workers()[0])
    client.wait_for("paused")
    time.sleep(PAUSE_SECONDS)
    cluster.start(victim)
    reason = lambda: cluster.status(client.id())["reason"]
    rig.until(lambda: "machines" not in (reason() or ""), "the job to be resumed")
    assert "no progress" in (reason() or "") and not client.seen("resumed")
    (tmp_path / "armed").unlink()
    assert client.end()[0] == 0 and client.seen("resumed")


def test_a_new_leader_goes_on_saying_why_a_job_stands_still(up, tmp_path, monkeypatch):
    """H77. Its only tile spins."""
    model = poison.plant(tmp_path, monkeypatch, "if (is_solver()) while (!access(ARMED, F_OK)) usleep(10000);")
    cluster = up(4)
    (tmp_path / "armed").touch()
    client = rig.Client(tmp_path / "labels.npy", model, "--tile", poison.SIDE, "--max-rounds", 1, "--rounds-ahead", 1, "--cluster", cluster.folder)
    cluster.clients.append(client)
    job = client.id()
    rig.until(lambda: "no progress" in (cluster.status(job)["reason"] or ""), "a reason")
    cluster.kill(leader := cluster.leader())
    rig.until(lambda: cluster.leader() != leader, "another leader")
    status = rig.until(lambda: now if (now := cluster.status(job))["confirmed"] else None, "its word")
    assert status["reason"], "the reason is gone"


def test_tiles_that_are_made_again_do_not_put_off_the_reason_for_a_standstill(folders, tmp_path, monkeypatch):
    """H98. One tile spins, and the leader dies before the job has said so. If that lets it get further, the time counts anew."""
    model = poison.plant(tmp_path, monkeypatch, "if (is_solver()) while (!access(ARMED, F_OK));")
    cluster = folders().up("--nodes", 4, "--threads", 2)
    (tmp_path / "armed").touch()
    client = rig.Client(tmp_path / "labels.npy", model, "--tile", poison.TILE, "--max-rounds", 1, "--rounds-ahead", 1, "--cluster", cluster.folder)
    cluster.clients.append(client)
    job, began = client.id(), time.monotonic()
    progress, moved_at, has_killed = 0, began, False
    while True:
        asked_at = time.monotonic()
        status = cluster.status(job)
        if (status["progress"] or 0) > progress:
            progress, moved_at = status["progress"], time.monotonic()
        if has_killed and "no progress" in (status["reason"] or ""):
            break
        assert status["reason"] or asked_at - moved_at <= PAUSE_SECONDS, f"the job stands still in silence: {status}"
        assert asked_at - began < rig.HANG_SECONDS, "the standstill was not staged"
        if not has_killed and asked_at - moved_at > PAUSE_SECONDS / 2:
            cluster.kill(cluster.leader())
            has_killed = True
        time.sleep(0.5)


def test_a_command_says_what_it_waits_for_while_its_own_input_hangs(faults, work, tmp_path):
    faults.add("hang", work.arguments[0])
    command = jobs.command("label", *work.arguments, "-o", tmp_path / "labels.npy")
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        has_spoken = select.select([process.stderr], [], [], PAUSE_SECONDS)[0]
        process.kill()
        assert has_spoken and f"still reading {work.arguments[0]}" in process.stderr.read()


def first_words(commands):
    """What each of these commands, run side by side, has written to standard error within the promised time."""

    def listen(words):
        with subprocess.Popen(jobs.command(*words), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
            has_spoken = select.select([process.stderr], [], [], PAUSE_SECONDS)[0]
            process.kill()
            return process.stderr.readline() if has_spoken else ""

    with concurrent.futures.ThreadPoolExecutor(len(commands)) as threads:
        return dict(zip(commands, threads.map(listen, commands)))


def test_every_command_says_what_it_waits_for_while_its_files_hang(faults, tmp_path):
    """H31."""
    (hung := tmp_path / "hung").mkdir()
    faults.add("hang", hung)
    job, out = "0" * 16, tmp_path / "out.npy"
    of_a_cluster = [("jobs",), ("nodes",), ("drain", "n1"), ("user", "list"), ("user", "add", "ada"), ("user", "revoke", "ada")]
    of_a_cluster += [(word, job) for word in ("status", "log", "watch", "cancel", "forget")]
    of_a_cluster += [("fetch", job, "-o", out), ("audit", job, "--at", "0,0", "-o", tmp_path / "tile.npz"), ("label", "mosaic:8x8", "-o", out)]
    commands = [(*words, "--cluster", hung) for words in of_a_cluster]
    commands += [("cluster", word, hung) for word in ("up", "status", "add", "down", "recover")]
    commands += [("cluster", word, hung, "n1") for word in ("start", "leave")]
    commands += [("cluster", "create", "--data", hung), ("credentials", hung), ("node", "--data", hung, "--credentials", hung)]
    commands += [("marginals", hung, "-o", out), ("learn", hung, "--labels", 4, "-o", tmp_path / "weights.json")]
    commands += [("evaluate", hung / "map.tif", hung / "truth.tif"), ("export", hung, "-o", tmp_path / "exported")]
    commands += [("label", "mosaic:8x8", "-o", hung / "map.tif"), ("label", "mosaic:8x8", "-o", out, "--state", hung)]
    assert {words: line for words, line in first_words(commands).items() if "still " not in line} == {}


def test_a_command_ends_with_its_cancelled_job_although_its_output_hangs(faults, up, tmp_path, work):
    (out := tmp_path / "out").mkdir()
    cluster = up(1)
    client = rig.Client(out / "map.zarr", work.arguments[0], "--tile", 16, *ENDLESS, "--cluster", cluster.folder)
    cluster.clients.append(client)
    job = client.id()
    faults.add("hang", out)
    cluster.ask("cancel", job)
    assert client.process.wait(PAUSE_SECONDS) == 1
    assert "the job was cancelled" in client.process.stderr.readline()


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


def test_a_home_folder_or_a_root_that_hangs_keeps_no_job_from_reading_through_a_link(faults, folders, tmp_path, monkeypatch):
    """H30. The keys in the home folder stay out of reach, though they lie under the root."""
    for name in ("home", "out", "data/model", "data/keys"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "link").symlink_to(tmp_path / "data")
    (tmp_path / "home/.aws").symlink_to(tmp_path / "data/keys")
    for name in ("model", "keys"):
        rig.write_frustrated(tmp_path / "data" / name, 64, seed=1)
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    cluster = folders().up("--nodes", 1, "--allow-write", tmp_path / "out", roots=[tmp_path / "link"])
    check = lambda name: users.ask(cluster.addresses()[0], cluster.token(), "POST", "check", {"key": name, "model": f"{tmp_path}/link/{name}"})[0]
    assert (check("model"), check("keys")) == (200, 422)
    for name in ("home", "out"):
        faults.add("hang", tmp_path / name, group=cluster.pids["n1"])
    assert (check("model"), check("keys")) == (200, 422)


def test_keys_stay_out_of_reach_while_the_home_folder_gives_errors(faults, folders, tmp_path, monkeypatch):
    """H52. They lie under the root, and only a link in the home folder says what they are."""
    for name in ("home", "data/model", "data/keys"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "home/.aws").symlink_to(tmp_path / "data/keys")
    for name in ("model", "keys"):
        rig.write_frustrated(tmp_path / "data" / name, 64, seed=1)
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    cluster = folders().up("--nodes", 1, roots=[tmp_path / "data"])
    check = lambda name: users.ask(cluster.addresses()[0], cluster.token(), "POST", "check", {"key": name, "model": f"{tmp_path}/data/{name}"})[0]
    assert (check("model"), check("keys")) == (200, 422)
    faults.add("fail", tmp_path / "home", group=cluster.pids["n1"])
    # The node trusts a lookup for a tenth of a second.
    time.sleep(0.2)
    assert (check("model"), check("keys")) == (200, 422)


RELEASE = "this node gives its lease back"

# Only the writing of an output touches this folder, and not its submission.
DRAFTS = "/drafts"


def publish_despite(cluster, faults, arguments, output, harm, seconds):
    """Has a job publish within `seconds`, under one leader, although `harm` is done to its output, given its first publisher.

    On a busy machine the lead may move by itself before the harm is felt. Another job is then put through the same."""

    def has_felt_it():
        faults.mend()
        first = cluster.next_publisher()
        job = cluster.ask("label", *arguments, "--detach", "-o", output)[0]["job"]
        harm(first)
        rig.until(lambda: users.state(cluster, job) in ("publishing", "done", "failed"), "the job to publish")
        terms = cluster.unexplained_terms()
        assert users.within(seconds, lambda: users.state(cluster, job) == "done"), cluster.status(job)["reason"]
        assert cluster.unexplained_terms() <= terms
        return cluster.count_in_logs(RELEASE)

    rig.until(has_felt_it, "the harm to be felt")


def assert_nothing_is_left_beside(path):
    assert sorted(os.listdir(path.parent)) == [".seamline", path.name] and not list(path.parent.glob(".seamline/*/drafts/*"))


def test_another_node_publishes_an_output_whose_disk_hangs_only_for_its_publisher(faults, up, tmp_path, work):
    """When the first publisher's disk answers again, it leaves the map as it is."""
    (out := tmp_path / "out").mkdir()
    cluster = up(3, "--allow-write", out)
    harm = lambda first: faults.add("hang", out, group=cluster.pids[first])
    publish_despite(cluster, faults, work.arguments, out / "map.zarr", harm, PAUSE_SECONDS)
    files = lambda: {path: (path.stat().st_ino, path.read_bytes()) for path in (out / "map.zarr").rglob("*") if path.is_file()}
    published = files()
    faults.mend()
    rig.until(lambda: not cluster.publishers() and not poison.children(cluster), "it to wake")
    assert files() == published
    assert_nothing_is_left_beside(out / "map.zarr")


@pytest.mark.parametrize("how", ["hang", "fail"])
def test_an_output_goes_to_the_only_node_that_can_write_it(faults, up, tmp_path, work, how):
    """H13."""
    (out := tmp_path / "out").mkdir()
    cluster = up(4, "--allow-write", out)

    def harm(first):
        names = list(cluster.pids)
        for name in set(names) - {names[names.index(first) - 1]}:
            faults.add(how, out, group=cluster.pids[name])

    publish_despite(cluster, faults, work.arguments, out / "labels.npy", harm, 2 * PAUSE_SECONDS)
    assert (jobs.load(out / "labels.npy") == work.expected.labels).all()


def test_another_node_publishes_an_output_of_which_one_call_hangs_for_its_publisher(faults, up, tmp_path, work):
    """The folder answers, but for the hidden one that the map is made in."""
    (out := tmp_path / "out").mkdir()
    cluster = up(3, "--allow-write", out)
    harm = lambda first: faults.add("hang", DRAFTS, group=cluster.pids[first])
    publish_despite(cluster, faults, work.arguments, out / "map.zarr", harm, PAUSE_SECONDS)


def test_the_next_publisher_does_not_wait_for_pieces_from_the_node_whose_output_hangs(faults, up, tmp_path):
    """That node finds out for one job that the folder hangs, and is given pieces of the others."""
    (out := tmp_path / "out").mkdir()
    cluster = up(4, "--allow-write", out)

    def has_felt_it():
        faults.mend()
        before, node = cluster.count_in_logs(RELEASE), list(cluster.pids).index(cluster.leader())
        faults.add("hang", out, group=cluster.pids[cluster.next_publisher()])
        keys = [os.urandom(4).hex() for _ in range(4)]
        request = {"model": "mosaic:2x12000,seed=1", "config": {"max_rounds": 1}}
        submitted = [users.submit(cluster, cluster.token(), {**request, "key": key, "output": {"path": str(out / f"{key}.vrt")}}, node) for key in keys]
        states = lambda: {users.state(cluster, job, node) for job in submitted}
        rig.until(lambda: cluster.count_in_logs(RELEASE) > before or states() <= {"done", "failed"}, "a release")
        # The publisher gives up on a piece after 20 s.
        assert users.within(18, lambda: states() == {"done"})
        return cluster.count_in_logs(RELEASE) > before and cluster.count_in_logs("the storage hangs")

    # On a busy machine the lead may move by itself before the harm is felt.
    rig.until(has_felt_it, "the harm to be felt")


@pytest.mark.parametrize("who", ["operator", "another user"])
def test_an_output_whose_disk_hangs_for_all_keeps_no_later_one_from_another_disk(faults, up, tmp_path, work, who):
    """H54. The earlier job need not even have ended."""
    (out := tmp_path / "out").mkdir()
    (other := tmp_path / "other").mkdir()
    cluster = up(1, "--allow-write", out, "--allow-write", other)
    earlier = cluster.ask("label", *work.arguments, "--detach", "-o", out / "map.zarr")[0]["job"]
    with cluster.held():
        faults.add("hang", out)
    request = {"key": "later", "model": "mosaic:64x64,seed=1", "output": {"path": str(other / "map.tif")}}
    job = users.submit(cluster, cluster.token() if who == "operator" else users.add(cluster, "ada"), request)
    assert users.within(2 * PAUSE_SECONDS, lambda: users.state(cluster, job) == "done")
    assert users.state(cluster, earlier) != "done", "the fault did not strike"
    faults.mend()


def test_the_lead_stays_while_an_output_hangs_on_one_node_after_another(faults, up, tmp_path):
    """Each node kills its child, and the next waits twice as long."""
    (out := tmp_path / "out").mkdir()
    cluster = up(3, "--allow-write", out)
    faults.add("hang", DRAFTS)
    job = cluster.ask("label", "mosaic:64x64", "--detach", "-o", out / "map.zarr")[0]["job"]
    terms, times = cluster.unexplained_terms(), []
    for attempts in (1, 2, 3):
        rig.until(lambda: cluster.count_in_logs("this node is publishing") >= attempts, "another node to try")
        times.append(time.monotonic())
    assert times[1] - times[0] > 14 and times[2] - times[1] > 29
    assert users.within(10, lambda: len(poison.children(cluster)) == 1)
    faults.mend()
    rig.until(lambda: users.state(cluster, job) == "done", "the output")
    assert cluster.unexplained_terms() <= terms


def test_a_map_is_published_although_the_publishers_disk_begins_to_hang_under_it(faults, up, tmp_path):
    """H13, H40."""
    (out := tmp_path / "out").mkdir()
    cluster = up(4, "--allow-write", out)
    node = list(cluster.pids).index(cluster.workers()[0])
    request = {"key": "k", "model": "mosaic:12x60000,seed=1", "config": {"max_rounds": 1}, "output": {"path": str(out / "map.vrt")}}
    job = users.submit(cluster, cluster.token(), request, node)
    rig.until((out / "map.vrt.pieces").exists, "the writing to begin")
    faults.add("hang", out, group=cluster.pids[next(name for name in cluster.pids if "is publishing" in cluster.log_of(name))])
    assert users.within(PAUSE_SECONDS, lambda: users.state(cluster, job, node) == "done")


def test_pieces_whose_disk_hangs_keep_no_other_output_waiting(faults, up, tmp_path):
    """H27. The only node has one thread, and is asked to store a piece where it cannot."""
    (out := tmp_path / "out").mkdir()
    (other := tmp_path / "other").mkdir()
    cluster = up(1, "--allow-write", out, "--allow-write", other)
    client = cluster.follow("mosaic:64x64,seed=1", "--max-rounds", 1)
    assert client.end()[0] == 0
    faults.add("hang", out, group=cluster.pids["n1"])
    began = time.monotonic()
    for folder in (out, other):
        jobs.succeed("fetch", client.id(), "--cluster", cluster.folder, "-o", folder / "map.zarr", timeout=2 * PAUSE_SECONDS)
    assert time.monotonic() - began > 15, "no piece has hung"


def test_stalled_calls_keep_within_a_nodes_memory(folders, tmp_path, monkeypatch):
    """H26. Each call has taken 24 MiB when its read hangs. The node has four threads, and goes on to the next job."""
    hoard = "for (int i = 0; i < 24; i++) memset(malloc(1 << 20), 1, 1 << 20), usleep(50000)"
    note = f'sprintf(path, "{tmp_path}/hung/%d", gettid()); mkdir(path, 0700)'
    (tmp_path / "hung").mkdir()
    arguments, _ = slow_model(tmp_path, monkeypatch, f"if (offset > 4096 && is_solver()) {{ {hoard}; {note}; pause(); }}", everywhere=True)
    cluster = folders().up("--nodes", 1, "--threads", 4, "--memory", "256MiB")
    monkeypatch.delenv("LD_PRELOAD")
    for key in range(8):
        users.submit(cluster, cluster.token(), {"key": str(key), "model": str(arguments[0]), "config": {"tile": poison.TILE}})
    rig.until(lambda: len(os.listdir(tmp_path / "hung")) >= 12, "more calls to hang than the memory holds")
    assert json.loads(cluster.call(cluster.addresses()[0], "GET", "node")[1])["peak_memory_bytes"] <= 256 * users.MIB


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
    request = {"key": "k", "goal": "learn", "model": "scenes:6x256x256,labels=32", "config": config}
    # To check it is to make its scenes, which takes ten seconds of processor time.
    job = users.submit(cluster, cluster.token(), request, seconds=rig.HANG_SECONDS)
    rig.until(lambda: not users.small_job_ends(cluster, cluster.token(), 3), "slow tiles to take the threads")
    if is_paused:
        cluster.kill(victim := next(name for name in cluster.workers() if name != "n1"))
        rig.until(lambda: "machines" in (cluster.status(job)["reason"] or ""), "the job to pause")
        # The small job is paused too, and would keep an idle child.
        for other in cluster.jobs():
            if other["job"] != job:
                cluster.ask("cancel", other["job"])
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
    accepted = {f"/{number}.tif": threading.Event() for number in range(stuck_jobs)}
    (tmp_path / "site").mkdir()
    for number in range(stuck_jobs + 1):
        rasters.write(tmp_path / f"site/{number}.tif", rasters.speckled(1, 64, 64)[1])

    def mischief(_, path):
        asked.append(path)
        # A submission may repeat a slow request. If it does not end without this answer, the request was still its own.
        return "hang" if asked.count(path) > answered_max[0] and path in accepted and accepted[path].wait(3) else None

    with stores.web(tmp_path / "site") as port, stores.serving(stores.Proxy(port, mischief)) as front:
        cluster = folders().up("--nodes", 3, "--threads", 1, roots=[f"http://127.0.0.1:{front}"])
        request = lambda number: {"key": str(number), "model": f"http://127.0.0.1:{front}/{number}.tif", "reading": {"scores": "logits"}}
        assert users.ask(cluster.addresses()[0], cluster.token(), "POST", "check", request(stuck_jobs))[0] == 200
        answered_max[0] = asked.count(f"/{stuck_jobs}.tif")
        for number in range(stuck_jobs):
            users.submit(cluster, cluster.token(), request(number))
            accepted[f"/{number}.tif"].set()
        rig.until(lambda: asked.count("/1.tif") > answered_max[0], "the server to hang")
        has_ended = users.small_job_ends(cluster, cluster.token(), 45)
        cluster.kill(*cluster.pids)
    assert has_ended, "a job that needs no file waits for another's server"


def write_two_folders(tmp_path, kind):
    """Writes `input/00` and `input/01`, and gives a command that reads both."""
    (folder := tmp_path / "input").mkdir()
    command = ("learn", folder, "--labels", 4, "--max-rounds", 1, "-o", tmp_path / "weights.json")
    if kind == "pattern":
        for number in range(2):
            (folder / f"{number:02}").mkdir()
            where = rasters.TRANSFORM * rasters.Affine.translation(64 * number, 0)
            rasters.write(folder / f"{number:02}/scores.tif", rasters.speckled(1, 64, 64)[1], transform=where)
        command = ("label", folder / "*/*.tif", "--scores", "logits", "-o", tmp_path / "map.tif")
    elif kind == "scenes":
        _, scenes, _ = annotated.synthetic(seed=2, labels=4, bands=3, size=48, noise=2.0, drawn="patches")
        annotated.write([scenes[0]] * 2, folder)
    else:
        for number in range(2):
            rig.succeed("export", f"regions:300,seed={number},labels=4,features", "-o", folder / f"{number:02}")
    return command


@pytest.mark.parametrize("kind", ["pattern", "scenes", "graphs"])
def test_a_folder_that_gives_errors_is_not_left_out_of_an_input(faults, tmp_path, kind):
    """H38. The input has two folders, and nothing can be learned of the second."""
    command = write_two_folders(tmp_path, kind)
    jobs.succeed(*command)
    faults.add("fail", tmp_path / "input/01")
    outcome = subprocess.run(jobs.command(*command), capture_output=True, text=True)
    assert outcome.returncode != 0 and "Input/output error" in outcome.stderr, outcome.stderr


def test_a_node_that_gives_errors_for_a_folder_does_not_call_the_request_wrong(faults, up, tmp_path):
    """H38. A client takes 400 for final, and asks no other node."""
    cluster = up(1)
    (tmp_path / "model").mkdir()
    request = {"key": "right", "model": str(rig.write_frustrated(tmp_path / "model", 32, seed=1))}
    faults.add("fail", request["model"])
    status, text = users.ask(cluster.addresses()[0], cluster.token(), "POST", "jobs", request)
    assert status in (422, 503), text


@pytest.mark.parametrize("kind", ["pattern", "scenes", "graphs"])
def test_a_folder_behind_a_link_that_leads_nowhere_is_not_left_out_of_an_input(tmp_path, kind):
    """H50. The second folder lies on a share, which is then no longer mounted."""
    command = write_two_folders(tmp_path, kind)
    (tmp_path / "input/01").rename(tmp_path / "share")
    (tmp_path / "input/01").symlink_to(tmp_path / "share")
    (tmp_path / "input/.lock").symlink_to("nowhere")
    jobs.succeed(*command)
    (tmp_path / "share").rename(tmp_path / "gone")
    outcome = jobs.run(*command)
    assert outcome.returncode != 0 and "input/01 cannot be read" in outcome.stderr, outcome.stderr


def test_a_node_leaves_out_no_graph_that_it_may_not_read(folders, tmp_path):
    """H50."""
    write_two_folders(tmp_path, "graphs")
    (tmp_path / "input/01").rename(tmp_path / "outside")
    (tmp_path / "input/01").symlink_to(tmp_path / "outside")
    cluster = folders().up("--nodes", 1, roots=[tmp_path / "input"])
    request = {"key": "k", "goal": "learn", "model": str(tmp_path / "input"), "config": {"labels": 4}}
    status, text = users.ask(cluster.addresses()[0], cluster.token(), "POST", "check", request)
    assert status == 422 and b"input/01" in text, text


@pytest.mark.parametrize("part", ["class names", "link"])
def test_no_map_is_made_without_a_part_of_its_input_that_gives_errors(faults, tmp_path, part):
    """H51. Either the names of a Zarr store's classes, or the link beside which a raster's world file lies."""
    logits = rasters.speckled(1, 32, 32)[1]
    if part == "class names":
        model, failing = tmp_path / "scores.zarr", tmp_path / "scores.zarr/class/0"
        rasters.as_xarray(logits).assign_coords({"class": list("abcde")}).to_zarr(model, zarr_format=2)
    else:
        model = failing = tmp_path / "link.tif"
        rasters.write(tmp_path / "scores.tif", logits, transform=None, crs=None)
        model.symlink_to("scores.tif")
        model.with_suffix(".tfw").write_text("2\n0\n0\n-2\n100\n200\n")
    command = ("label", model, "--scores", "logits", "-o", tmp_path / "map.tif")
    jobs.succeed(*command)
    faults.add("fail", failing)
    outcome = jobs.run(*command)
    assert outcome.returncode != 0 and "Input/output error" in outcome.stderr, outcome.stderr


@pytest.mark.parametrize("name", ["map.tif", "map.png"])
def test_no_new_map_is_left_with_old_overviews_that_give_errors(faults, tmp_path, name):
    """H51. A viewer would show the old map."""
    jobs.succeed("label", "mosaic:32x32,seed=1", "-o", tmp_path / name)
    earlier = (tmp_path / name).read_bytes()
    (overviews := tmp_path / f"{name}.ovr").write_bytes(earlier)
    faults.add("fail", overviews)
    outcome = jobs.run("label", "mosaic:32x32,seed=2", "-o", tmp_path / name)
    assert "Input/output error" in outcome.stderr and (tmp_path / name).read_bytes() == earlier, outcome.stderr


@pytest.mark.parametrize(("kind", "looked_for"), [("pattern", "*"), ("scenes", "graph.json")])
def test_one_error_does_not_make_an_input_pass_for_one_of_another_kind(faults, tmp_path, kind, looked_for):
    """H51. It would be called wrong, which is final, though only one look for something that is not there has failed."""
    command = write_two_folders(tmp_path, kind)
    faults.add("blip", tmp_path / "input" / looked_for)
    outcome = jobs.run(*command)
    assert faults.has_struck_once() and "Input/output error" in outcome.stderr, outcome.stderr


def test_many_jobs_go_on_although_one_workers_input_hangs(faults, up, tmp_path):
    """H43. Each job is under way on that worker, and brings its only thread another read that hangs. The last reads other files."""
    cluster = up(4, "--memory", "1GiB")
    victim = cluster.workers()[0]
    (tmp_path / "model").mkdir()
    models = [str(rig.write_frustrated(tmp_path / "model", 64, seed=1))] * 7
    options = ("--tile", 16, "--shards", 4, *ENDLESS)
    clients = [cluster.follow(model, *options) for model in models]
    (tmp_path / "other").mkdir()
    clients.append(cluster.follow(rig.write_frustrated(tmp_path / "other", 64, seed=2), *options))
    for client in clients:
        client.advance(3)
    faults.add("hang", models[0], group=cluster.pids[victim])

    def saved_rounds():
        return [cluster.status(client.id())["saved_round"] for client in clients]

    before = saved_rounds()
    have_gone_on = lambda: all(now > then + rig.BEYOND_THE_WINDOW for now, then in zip(saved_rounds(), before))
    assert users.within(PAUSE_SECONDS, have_gone_on), (before, saved_rounds())
    assert cluster.count_in_logs("the input does not answer") >= 5, "the fault did not strike"


def test_jobs_that_come_while_one_workers_input_hangs_finish(faults, up, tmp_path):
    """H43. Each job brings that worker another read that hangs."""
    cluster = up(5, "--memory", "1GiB")
    victim, *others = cluster.workers()
    node, config = list(cluster.pids).index(others[0]), {"tile": 16, "max_rounds": 10}
    (tmp_path / "model").mkdir()
    models = [str(rig.write_frustrated(tmp_path / "model", 64, seed=1)), "mosaic:64x64,seed=1"] * 8
    faults.add("hang", models[0], group=cluster.pids[victim])
    submitted = [users.submit(cluster, cluster.token(), {"key": str(key), "model": model, "config": config}, node) for key, model in enumerate(models)]
    assert users.within(PAUSE_SECONDS, lambda: all(users.state(cluster, job, node) == "done" for job in submitted))


@pytest.mark.parametrize("link", ["model/scores.npy", "map.npy"])
def test_no_output_replaces_its_input_through_a_link_that_gives_errors(faults, tmp_path, link):
    """H61. The link is either the input's or the output's, and every other call on it succeeds."""
    (tmp_path / "model").mkdir()
    model, out = rig.write_frustrated(tmp_path / "model", 16, seed=1), tmp_path / "map.npy"
    scores = (model / "scores.npy").read_bytes()
    if link == "map.npy":
        out.symlink_to(model / "scores.npy")
    else:
        (model / "scores.npy").rename(out)
        (model / "scores.npy").symlink_to(out)
    faults.add("unresolved", tmp_path / link)
    outcome = jobs.run("label", model, "-o", out)
    assert out.read_bytes() == scores and "Input/output error" in outcome.stderr, outcome.stderr
    jobs.succeed("label", model, "-o", tmp_path / "new.npy")


def test_one_node_whose_input_gives_errors_does_not_keep_an_upload_from_replacing_a_map(faults, up, tmp_path):
    """H78. The other nodes can tell that the old map is no part of the model."""
    (out := tmp_path / "out").mkdir()
    (model := tmp_path / "model").mkdir()
    (out / "map.npy").write_text("old")
    rig.write_frustrated(model, 16, seed=1)
    cluster = up(3, "--allow-write", out)
    faults.add("unresolved", model, group=cluster.pids["n1"])
    job = cluster.ask("label", model, "--upload", "--detach", "-o", out / "map.npy")[0]["job"]
    assert rig.until(lambda: state if (state := users.state(cluster, job)) in ("done", "failed") else None, "the end") == "done"
    assert jobs.load(out / "map.npy").shape == (16, 16)


def test_a_job_replaces_its_old_map_although_its_inputs_names_give_errors_by_then(faults, up, tmp_path):
    """H61. Its submission has shown that the two are apart."""
    (out := tmp_path / "out").mkdir()
    (model := tmp_path / "model").mkdir()
    (out / "map.npy").write_text("old")
    cluster = up(1, "--allow-write", out)
    job = finish_while_the_output_hangs(cluster, faults, rig.write_frustrated(model, 16, seed=1), out / "map.npy")
    faults.rules.clear()
    faults.add("unresolved", model)
    rig.until(lambda: users.state(cluster, job) != "publishing", "the output")
    assert jobs.load(out / "map.npy").shape == (16, 16)


def test_a_new_leader_goes_on_saying_why_an_output_stands_still(faults, up, tmp_path):
    """H62. It used to count another 20 s."""
    (out := tmp_path / "out").mkdir()
    cluster = up(4, "--allow-write", out)
    faults.add("hang", DRAFTS)
    job = cluster.ask("label", "mosaic:64x64,seed=1", "--detach", "-o", out / "map.tif")[0]["job"]
    has_reason = lambda: "map.tif" in (cluster.status(job)["reason"] or "")
    rig.until(has_reason, "the first leader's reason")
    cluster.kill(leader := cluster.leader())
    rig.until(lambda: cluster.leader() != leader and cluster.status(job)["confirmed"], "another leader")
    assert has_reason()
    faults.mend()


def test_a_confidence_is_made_of_input_that_is_always_slower_than_a_node_first_waits_for(up, tmp_path, monkeypatch):
    """H63. Whenever a node opens the model, its first read takes 17 s."""
    model = poison.plant(tmp_path, monkeypatch, "static int reads; if (!reads++) sleep(17)", everywhere=True)
    cluster = up(5)
    monkeypatch.delenv("LD_PRELOAD")
    client = cluster.follow(model, "--tile", poison.TILE, "--max-rounds", 1)
    client.job()
    rig.until(lambda: not poison.children(cluster), "the nodes to close the model")
    (tmp_path / "armed").touch()
    fetch = lambda name: jobs.run("fetch", client.id(), "--cluster", cluster.folder, "-o", tmp_path / "map.npy", "--confidence", tmp_path / name)
    slow = fetch("slow.tif")
    assert slow.returncode == 0 and "the input does not answer" in slow.stderr, slow.stderr
    (tmp_path / "armed").unlink()
    jobs.output_of(fetch("quick.tif"))
    assert (tmp_path / "slow.tif").read_bytes() == (tmp_path / "quick.tif").read_bytes()


def test_nothing_is_left_of_a_publisher_that_wakes_while_its_successor_writes(faults, up, tmp_path):
    """It goes on after the successor has begun, and stops before that has finished."""
    (out := tmp_path / "out").mkdir()
    cluster = up(4, "--allow-write", out)
    faults.add("hang", DRAFTS)
    job = cluster.ask("label", "mosaic:64x64,seed=1", "--detach", "-o", out / "map.zarr")[0]["job"]
    [first] = rig.until(cluster.publishers, "a publisher")
    # It must have come to the call that hangs.
    time.sleep(3)
    cluster.freeze(first)
    faults.rules.clear()
    faults.add("hang", "/0.0")
    rig.until(lambda: list(out.glob(".seamline/*/drafts/*")), "the successor to come to its only chunk")
    cluster.thaw(first)
    rig.until(lambda: first not in cluster.publishers(), "the first publisher to stop")
    faults.mend()
    rig.until(lambda: users.state(cluster, job) == "done" and not cluster.publishers(), "the output")
    assert_nothing_is_left_beside(out / "map.zarr")


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr", "map.npy"])
def test_a_nodes_own_process_never_touches_a_jobs_output(faults, up, tmp_path, name):
    (out := tmp_path / "out").mkdir()
    cluster = up(3, "--allow-write", out)
    for pid in cluster.pids.values():
        faults.add("hang", f"{out}/", group=-pid)
    job = users.submit(cluster, users.add(cluster, "ada"), {"key": "k", "model": "mosaic:8x3000", "output": {"path": str(out / name)}})
    assert users.within(PAUSE_SECONDS, lambda: users.state(cluster, job) == "done")
    assert not cluster.count_in_logs(RELEASE) and not cluster.count_in_logs("the storage hangs")


def test_an_output_is_published_although_one_slow_step_blocks_its_folder_for_whoever_takes_it(faults, up, tmp_path):
    """H64. The step takes 18 s on every node, and meanwhile nothing in the folder answers there, as behind a large sync."""
    (out := tmp_path / "out").mkdir()
    cluster = up(3, "--allow-write", out)
    count = lambda name, words: (cluster.folder / f"logs/{name}.log").read_text().count(words)
    began = {}

    def slow_down():
        rules = []
        for name, pid in cluster.pids.items():
            attempt = count(name, "this node is publishing")
            if attempt == count(name, "has stopped publishing"):
                rules.append(f"{pid} hang {DRAFTS}\n")
            elif time.monotonic() < began.setdefault((name, attempt), time.monotonic()) + 18:
                rules.append(f"{pid} hang {out}\n")
        faults.rules = rules
        faults.add("hang", tmp_path / "nothing")

    slow_down()
    job = cluster.ask("label", "mosaic:64x64,seed=1", "--detach", "-o", out / "map.zarr")[0]["job"]
    rig.until(lambda: slow_down() or time.sleep(0.2) or (out / "map.zarr").exists() or len(began) > 8, "the map")
    assert (out / "map.zarr").exists(), "the lease goes round for ever"
    assert began, "the fault did not strike"
    faults.mend()
    rig.until(lambda: users.state(cluster, job) == "done", "the output")


def test_submissions_that_come_back_with_input_that_hangs_keep_nobody_out_and_are_sent_on_again(faults, up, tmp_path):
    """H66. They are as many as the node checks at once."""
    (tmp_path / "model").mkdir()
    cluster = up(1)
    model, node = str(rig.write_frustrated(tmp_path / "model", 16, seed=1)), cluster.addresses()[0]
    faults.add("hang", model)
    tokens = [users.add(cluster, "ada"), users.add(cluster, "ben")]
    submit = lambda request: users.ask(node, request[0], "POST", "jobs", request[1], seconds=rig.HANG_SECONDS)

    def stalled_once():
        """Each try has new keys, since the node waits four times as long for a key after each of its stalls."""
        requests = [(token, {"key": os.urandom(8).hex(), "model": model}) for token in tokens for _ in range(2)]
        return all(b"the input does not answer" in text for _, text in rig.side_by_side(submit, requests)) and requests

    requests = rig.until(stalled_once, "all four to stall")
    with concurrent.futures.ThreadPoolExecutor(len(requests)) as threads:
        again = [threads.submit(submit, request) for request in requests]
        rig.until(lambda: poison.children(cluster), "their checks to begin")
        has_ended = all(users.small_job_ends(cluster, cluster.token(), 20) for _ in range(3))
        if not has_ended:
            faults.mend()
    assert has_ended, "a job that needs no file waits for the others' input"
    assert [answer.result()[0] for answer in again] == [503] * 4


def finish_while_the_output_hangs(cluster, faults, model, output):
    """A job that has saved its last round, and whose publisher has yet to look at its input."""
    # The claim is the log's first record, and a publisher first of all looks for the next.
    faults.add("hang", "00000002.json")
    job = cluster.ask("label", model, "--detach", "-o", output)[0]["job"]
    rig.until(cluster.publishers, "the job to publish")
    return job


def test_a_job_replaces_its_old_map_although_its_input_hangs_by_then(faults, up, tmp_path):
    """H67. The map's folder has the same name as the model's, so that the two would be compared on their disks."""
    (out := tmp_path / "out/monday").mkdir(parents=True)
    (model := tmp_path / "in/monday").mkdir(parents=True)
    (out / "map.npy").write_text("old")
    cluster = up(1, "--allow-write", out)
    job = finish_while_the_output_hangs(cluster, faults, rig.write_frustrated(model, 16, seed=1), out / "map.npy")
    faults.rules.clear()
    faults.add("hang", model.parent)
    rig.until(lambda: users.state(cluster, job) == "done", "the output")
    assert jobs.load(out / "map.npy").shape == (16, 16)


def test_a_result_is_fetched_whatever_has_become_of_its_input(faults, up, tmp_path):
    """H67. Only while the input's storage hangs can nobody tell whether the old map is part of it."""
    (model := tmp_path / "model").mkdir()
    cluster = up(1)
    client = cluster.follow(rig.write_frustrated(model, 16, seed=1))
    labels, old = client.job().labels, tmp_path / "old.npy"
    fetch = lambda output: jobs.run("fetch", client.id(), "--cluster", cluster.folder, "-o", output, timeout=rig.HANG_SECONDS)
    old.write_text("old")
    faults.add("stuck", model)
    fresh, refused = rig.side_by_side(fetch, [tmp_path / "new.npy", old])
    assert fresh.returncode == 0 and (jobs.load(tmp_path / "new.npy") == labels).all(), fresh.stderr
    assert "the storage of the input does not answer" in refused.stderr and old.read_text() == "old"
    faults.mend()
    shutil.rmtree(model)
    assert fetch(old).returncode == 0 and (jobs.load(old) == labels).all()


def test_another_node_publishes_for_one_whose_output_hangs_although_the_input_gives_errors(faults, up, tmp_path):
    """H68. The output replaces an old map."""
    (out := tmp_path / "out").mkdir()
    (model := tmp_path / "model").mkdir()
    (out / "map.npy").write_text("old")
    cluster = up(3, "--allow-write", out)
    job = finish_while_the_output_hangs(cluster, faults, rig.write_frustrated(model, 16, seed=1), out / "map.npy")
    [first] = cluster.publishers()
    faults.rules.clear()
    faults.rules.append(f"0 unresolved {model}\n")
    faults.add("hang", out, group=cluster.pids[first])
    rig.until(lambda: users.state(cluster, job) == "done", "the output")
    assert jobs.load(out / "map.npy").shape == (16, 16)


def test_a_painter_gives_up_a_read_that_hangs_for_good_although_it_is_asked_again_and_again(folders, their_etcd, tmp_path, monkeypatch):
    """H69. Only the first read hangs, as one does on a mount that is then replaced."""
    clock = file_faults.FastClock(tmp_path / "clock")
    with monkeypatch.context() as patch:
        model = poison.plant(tmp_path, patch, f'if (!mkdir("{tmp_path}/struck", 0700)) pause()', everywhere=True)
        patch.setenv("LD_PRELOAD", f"{clock.environment['LD_PRELOAD']} {os.environ['LD_PRELOAD']}")
        patch.setenv("CLOCK_PLAN", clock.environment["CLOCK_PLAN"])
        cluster = folders().up("--nodes", 1, "--threads", 1, "--etcd", ",".join(their_etcd.urls))
    client = cluster.follow(model, "--tile", poison.TILE, "--max-rounds", 1)
    client.job()
    rig.until(lambda: not poison.children(cluster), "the node to close the model")
    (tmp_path / "armed").touch()
    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        fetch = thread.submit(jobs.run, "fetch", client.id(), "--cluster", cluster.folder, "-o", tmp_path / "map.npy", "--confidence", tmp_path / "sure.tif")
        rig.until((tmp_path / "struck").exists, "the read to hang")
        hung = set(poison.children(cluster))
        with clock.racing(speed=25):
            rig.until(lambda: fetch.done() or not hung & set(poison.children(cluster)), "the read to be given up")
    assert fetch.result().returncode == 0, fetch.result().stderr
