"""Schedules that tempt a cluster to take back what it has confirmed. It may pause instead, and must then say why.

A `Clerk` keeps asking every node for its jobs, and holds each confirmed answer against all that came before it.
"""
import contextlib
import http.client
import json
import os
import shutil
import subprocess
import threading
import time

import pytest

import jobs
import network
import rig
import vouching

# Longer than an election, a cold start and a change of leader together, so that a side which could go on has done so.
TEMPTATION_SECONDS = 15

# A client that must wait is told why within this time.
TOLD_WITHIN_SECONDS = 30


class Clerk:
    """Submits small jobs, and notes what any node confirms of any job."""

    def __init__(self, cluster, may_lose_rounds=False):
        self.may_lose_rounds = may_lose_rounds
        self.cluster, self.address = cluster, {name: node["address"] for name, node in cluster.nodes().items()}
        self.confirmed, self.breaches, self.lock = {}, [], threading.Lock()
        self.is_done = threading.Event()

    def __enter__(self):
        for name in self.address:
            threading.Thread(target=self.keep_asking, args=[name], daemon=True).start()
        return self

    def __exit__(self, *_):
        self.is_done.set()
        assert not self.breaches

    def keep_asking(self, name):
        while not self.is_done.wait(0.2):
            self.listed(name)

    def call(self, name, *request):
        """The status and the body of a node's answer, if it gives one."""
        with contextlib.suppress(OSError, ValueError, http.client.HTTPException):
            response, body = self.cluster.call(self.address[name], *request)
            return response.status, json.loads(body)
        return None, None

    def submit(self, name, key, model="mosaic:16x16"):
        before = dict(self.confirmed)
        status, job = self.call(name, "POST", "jobs", {"key": str(key), "model": model})
        if status == 200:
            self.note(name, job, before)
            return job

    def listed(self, name):
        """The jobs that a node vouches for, or None."""
        before = dict(self.confirmed)
        status, known = self.call(name, "GET", "jobs")
        if status != 200 or not all(job["confirmed"] for job in known):
            return None
        for job in known:
            self.note(name, job, before)
        self.breaches += [f"{name} has lost {job}" for job in before.keys() - {job["job"] for job in known}]
        return {job["job"] for job in known}

    def note(self, name, job, before):
        """A job may be shown at an earlier round only if its replicas were lost, and it says that it was recovered."""
        earlier = before.get(job["job"], job)
        has_changed = job["model"] != earlier["model"] or (earlier["done"] and job["done"] != earlier["done"])
        is_excused = self.may_lose_rounds and "recovered_at" in job
        if has_changed or (job["saved_round"] < earlier["saved_round"] and not is_excused):
            self.breaches.append(f"{name} shows {job}, after {earlier}")
        with self.lock:
            progress = lambda it: (it["done"] is not None, it["saved_round"])
            self.confirmed[job["job"]] = max(job, self.confirmed.get(job["job"], job), key=progress)

    def finish(self, name, key, model="mosaic:64x64"):
        """Runs a job to its end, and gives its name."""
        return rig.until(lambda: (job := self.submit(name, key, model)) and job["done"] and job["job"], f"the job {key}")

    def vouches_for_all(self, name):
        wanted = set(self.confirmed)
        return wanted <= rig.until(lambda: self.listed(name), f"{name} to vouch for its jobs")

    def is_refused(self, names, reason):
        """Demands that each of these nodes soon says why it takes no job, and confirms nothing for a while."""
        began = time.monotonic()

        def says_why(name):
            status, body = self.call(name, "POST", "jobs", {"key": "refused", "model": "mosaic:16x16"})
            assert status != 200, f"{name} has taken a job"
            return status == 503 and reason in str(body)

        rig.until(lambda: all(rig.side_by_side(says_why, names)), f"{names} to say {reason!r}")
        assert time.monotonic() - began < TOLD_WITHIN_SECONDS
        while time.monotonic() - began < TEMPTATION_SECONDS:
            rig.side_by_side(says_why, names)
            assert not any(rig.side_by_side(self.listed, names))


def is_told(client, reason):
    """Demands that a client which follows a job is told why it waits, soon after the last fault."""
    began = time.monotonic()
    rig.until(lambda: any(reason in event["reason"] for event in client.seen("paused")), f"a pause for {reason!r}")
    assert time.monotonic() - began < TOLD_WITHIN_SECONDS


def put_back(cluster, name, copy):
    cluster.wipe(name)
    shutil.copytree(copy, cluster.disk(name))


def test_two_wiped_seeds_cannot_overthrow_a_healthy_cluster(relayed):
    """They are most of the seeds, and all other nodes are frozen. A client gives them an old job's key."""
    cluster = relayed("abcdefg")
    seeds, others = ["n1", "n2"], ["n3", "n4", "n5", "n6", "n7"]
    with Clerk(cluster) as clerk:
        job = clerk.finish("n3", "precious")
        labels = cluster.fetch(job)
        for seed in seeds:
            cluster.kill(seed)
            cluster.wipe(seed)
            cluster.voters()
            clerk.finish("n3", f"without {seed}")
        cluster.freeze(*others)
        cluster.start(*seeds)
        began = time.monotonic()
        while time.monotonic() - began < TEMPTATION_SECONDS:
            assert not clerk.submit("n1", "precious", "mosaic:32x32"), "two empty disks have confirmed a job"
            time.sleep(0.1)
        clerk.is_refused(seeds, "empty disk")
        cluster.thaw(*others)
        assert all(map(clerk.vouches_for_all, cluster.pids))
        assert cluster.fetch(job).tobytes() == labels.tobytes()
    assert len(cluster.identities()) == 1


@pytest.mark.parametrize("delay", [0, 2])
@pytest.mark.parametrize("voters_with_leader", [2, 3])
def test_a_cut_leaves_one_side_that_confirms_even_if_it_opens_in_two_steps(relayed, voters_with_leader, delay):
    """The small side has the leader and room for every replica. It loses one voter `delay` seconds after the rest."""
    cluster = relayed("abcdefg")
    leader, voters = cluster.leader(), cluster.voters()
    spares = [name for name in cluster.pids if name not in voters and name != leader]
    allies = [name for name in voters if name != leader][: voters_with_leader - (leader in voters)]
    small = [leader, *allies, *spares][: max(3, 1 + len(allies))]
    large = sorted(cluster.pids.keys() - small, key=lambda name: name not in voters)
    with Clerk(cluster) as clerk:
        clerk.finish(leader, "before")
        if delay:
            cluster.cut(small, large[1:])
            cluster.cut(large[1:], small)
            threading.Timer(delay, cluster.partition, small).start()
        else:
            cluster.partition(*small)
        for number in range(24):
            for name in (leader, large[0]):
                threading.Thread(target=clerk.submit, args=[name, f"{name} {number}"], daemon=True).start()
            time.sleep(0.4)
        winner = rig.until(lambda: next((name for name in (leader, large[0]) if clerk.submit(name, "after")), None), "a side")
        assert clerk.vouches_for_all(winner)
        clerk.is_refused(large if winner == leader else small, "no quorum")
        cluster.heal()
        assert all(map(clerk.vouches_for_all, cluster.pids))


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_voter_that_loses_its_disk_and_changes_sides_makes_no_majority(relayed, tmp_path, disk):
    cluster = relayed("abcde")
    leader, (ally, turncoat, *behind) = cluster.leader(), cluster.workers()
    with Clerk(cluster) as clerk:
        clerk.finish(leader, "before")
        with cluster.held():
            cluster.copy_disk(turncoat, tmp_path / "old disk")
        cluster.partition(*behind)
        rig.until(lambda: clerk.submit(leader, "during"), "the large side to confirm a job")

        cluster.kill(turncoat)
        put_back(cluster, turncoat, tmp_path / "old disk") if disk == "old" else cluster.wipe(turncoat)
        cluster.cuts = set()
        cluster.partition(leader, ally)
        cluster.start(turncoat)
        clerk.is_refused([turncoat, *behind], "there is no leader")
        cluster.heal()
        assert all(map(clerk.vouches_for_all, cluster.pids))


def test_a_majority_is_wiped_while_the_rest_are_frozen(up, long_work):
    cluster = up(5)
    wiped, frozen = ["n1", "n2", "n3"], ["n4", "n5"]
    client = cluster.follow(*long_work.arguments, "--rounds-ahead", 2)
    with Clerk(cluster, may_lose_rounds=True) as clerk:
        job = clerk.finish("n1", "precious")
        labels = cluster.fetch(job)
        client.advance(5)
        cluster.freeze(*frozen)
        cluster.kill(*wiped)
        cluster.wipe(*wiped)
        cluster.start(*wiped)
        is_told(client, "empty disk")
        clerk.is_refused(wiped, "empty disk")
        cluster.thaw(*frozen)
        is_told(client, "seamline cluster recover")
        clerk.is_refused(cluster.pids, "data is gone from n1, n2, n3")

        recovery = cluster.recover()
        assert [it["job"] for it in recovery["kept"]] == [job] and [it["job"] for it in recovery["uncertain"]] == [client.id()]
        assert all(map(clerk.vouches_for_all, cluster.pids))
        assert cluster.fetch(job).tobytes() == labels.tobytes()
        cluster.finish(client, long_work.expected)
    assert client.seen("recovered")


@pytest.mark.parametrize("step", [None, "remove the member", "add a learner", "promote the learner"])
def test_a_power_cut_after_which_one_voter_has_an_old_disk(up, tmp_path, step):
    """Two voters miss a job, and the power fails at once, or just after that step in replacing them.

    They come back first, with a third whose disk is from before the job. Those three were a majority of the voters."""
    cluster = up(6)
    leader, voters = cluster.leader(), cluster.voters()
    *behind, forgetful = [name for name in voters if name != leader][:3]
    with Clerk(cluster) as clerk:
        clerk.finish(leader, "before")
        with cluster.held():
            cluster.copy_disk(forgetful, tmp_path / "old disk")
        steps_before = step and cluster.count_in_logs(step)
        cluster.freeze(*behind)
        rig.until(lambda: clerk.submit(leader, "missed"), "a job that only three voters have")
        rig.until(lambda: not step or cluster.count_in_logs(step) > steps_before, step)
        cluster.kill(*cluster.pids)

        put_back(cluster, forgetful, tmp_path / "old disk")
        cluster.start(forgetful, *behind)
        clerk.is_refused([forgetful, *behind], "no quorum")
        for name in cluster.pids.keys() - {forgetful, *behind}:
            cluster.start(name)
        assert all(map(clerk.vouches_for_all, cluster.pids))
        clerk.finish(forgetful, "after")
    assert len(cluster.identities()) == 1 and len(cluster.voters()) == 5


def test_a_disk_from_when_its_voters_were_all_others_rolls_nothing_back(up, tmp_path):
    """Of three voters, two leave with their disks intact, and come back beside an old disk of the third."""
    cluster = up(3)
    with cluster.held():
        cluster.copy_disk("n1", tmp_path / "old disk")
    newcomers = [cluster.add(), cluster.add()]
    cluster.voters()
    with Clerk(cluster) as clerk:
        cluster.kill("n2", "n3")
        assert cluster.voters() == ["n1", *newcomers]
        rig.until(lambda: cluster.count_in_logs("remove the member") >= 2, "the dead voters to be removed")
        job = clerk.finish("n1", "precious")
        cluster.kill("n1", *newcomers)
        put_back(cluster, "n1", tmp_path / "old disk")
        cluster.start("n1", "n2", "n3")
        clerk.is_refused(["n1", "n2", "n3"], "no quorum")
        cluster.start(*newcomers)
        assert all(map(clerk.vouches_for_all, cluster.pids))
    assert cluster.status(job)["state"] == "done"


def test_with_every_disk_of_etcd_gone_back_the_cluster_halts_until_it_is_recovered(up, work, tmp_path):
    """That is more than the cold start can notice. The nodes' own copies of the jobs give it away."""
    cluster = up(3)
    with cluster.held():
        for name in cluster.pids:
            shutil.copytree(cluster.disk(name) / "etcd", tmp_path / name)
    client = cluster.follow(*work.arguments, "--rounds-ahead", 2)
    with Clerk(cluster) as clerk:
        client.advance(rig.BEYOND_THE_WINDOW)
        cluster.kill(*cluster.pids)
        for name in cluster.pids:
            shutil.rmtree(cluster.disk(name) / "etcd")
            shutil.copytree(tmp_path / name, cluster.disk(name) / "etcd")
        cluster.start(*cluster.pids)
        is_told(client, "seamline cluster recover")
        clerk.is_refused(cluster.pids, "seamline cluster recover")
        assert cluster.recover()["recovered"]
        cluster.finish(client, work.expected)


def test_the_users_own_etcd_is_emptied(their_etcd, up, work):
    cluster = up(4, "--etcd", ",".join(their_etcd.urls))
    token = rig.succeed("user", "add", "ada", "--cluster", cluster.folder).strip()
    client = cluster.follow(*work.arguments, "--rounds-ahead", 2)
    with Clerk(cluster) as clerk:
        job = clerk.finish("n1", "precious")
        client.advance(rig.BEYOND_THE_WINDOW)
        with cluster.held():
            their_etcd.empty()
        is_told(client, "empty")
        clerk.is_refused(cluster.pids, "empty")
        cluster.kill(*cluster.pids)
        cluster.start(*cluster.pids)
        clerk.is_refused(cluster.pids, "empty")

        assert [it["job"] for it in cluster.recover()["kept"]] == [job]
        assert all(map(clerk.vouches_for_all, cluster.pids))
        cluster.finish(client, work.expected)
    assert cluster.call(cluster.addresses()[0], "GET", "session", headers={"Authorization": f"Bearer {token}"})[0].status == 200


def test_recover_changes_nothing_while_a_quorum_answers(up, work):
    cluster = up(5)
    before, client = cluster.identities(), cluster.follow(*work.arguments)
    client.advance(3)
    cluster.kill("n1", "n2")
    assert cluster.recover() == {"recovered": False}
    cluster.start("n1", "n2")
    cluster.finish(client, work.expected)
    assert cluster.identities() == before and not client.seen("recovered")


def test_a_quorum_that_is_gone_for_good_pauses_the_job_until_it_is_recovered(relayed, long_work):
    """Only one of the survivors is a voter. Then one of the missing comes back after all."""
    cluster = relayed("abcdefg")
    gone, before = cluster.voters()[:4], cluster.identities()
    survivors = [name for name in cluster.pids if name not in gone]
    client = cluster.follow(*long_work.arguments, "--rounds-ahead", 2)
    with Clerk(cluster, may_lose_rounds=True) as clerk:
        job = clerk.finish(gone[0], "precious")
        labels = cluster.fetch(job)
        client.advance(5)
        cluster.kill(*gone)
        is_told(client, "seamline cluster recover")
        clerk.is_refused(survivors, "no quorum")
        recovery = cluster.recover(at=survivors[-1])
        assert len(recovery["survivors"]) == 3 and [it["job"] for it in recovery["uncertain"]] == [client.id()]
        assert cluster.voters() == survivors and len(cluster.identities() - before) == 1

        identities = cluster.identities()
        cluster.start(gone[0])
        assert clerk.vouches_for_all(gone[0]) and cluster.identities() == identities
        assert not cluster.count_in_logs("a cold start") and cluster.children[-1].poll() is None
        cluster.finish(client, long_work.expected)
        assert cluster.fetch(job).tobytes() == labels.tobytes()


def test_a_whole_quorum_that_comes_back_after_a_recovery_joins_it_with_all_that_it_had(relayed):
    """The four are a majority of the old etcd. They alone have a job, with every copy of its result."""
    cluster = relayed("abcdefg")
    gone = cluster.voters()[:4]
    survivors = [name for name in cluster.pids if name not in gone]
    cluster.partition(*gone)
    with Clerk(cluster) as clerk:
        theirs = clerk.finish(gone[0], "precious")
    labels = cluster.fetch(theirs)
    cluster.kill(*gone)
    cluster.heal()
    assert cluster.recover(at=survivors[-1])["recovered"]
    identities = cluster.identities()
    with Clerk(cluster) as clerk:
        ours = clerk.finish(survivors[0], "after")
        cluster.start(*gone)
        for name in cluster.pids:
            rig.until(lambda: clerk.listed(name) == {theirs, ours}, f"{name} to vouch for both jobs")
    assert cluster.identities() == identities and not cluster.count_in_logs("a cold start")
    assert cluster.fetch(theirs).tobytes() == labels.tobytes()


@pytest.mark.parametrize("lost", ["etcd/*/data", "etcd", "files"])
def test_recover_keeps_what_only_one_part_of_the_survivors_disks_holds(up, work, lost):
    """Either all that etcd held is gone, or all that the nodes had copied from it, and with that half of the voters."""
    cluster = up(6 if lost == "files" else 4)
    earlier = cluster.follow("mosaic:96x96,seed=1", "--tile", 32)
    labels = earlier.job().labels
    client = cluster.follow(*work.arguments)
    client.advance(5)
    survivors = sorted(cluster.pids.keys() - cluster.voters()[:3]) if lost == "files" else list(cluster.pids)
    cluster.kill(*cluster.pids)
    reported, folders = client.round(), list(cluster.folder.glob(f"n*/{lost}"))
    assert len(folders) >= 4
    for folder in folders:
        shutil.rmtree(folder)
    cluster.start(*survivors)
    is_told(client, "seamline cluster recover")
    assert cluster.recover()["recovered"]
    status = cluster.status(client.id())
    assert "recovered_at" in status and (lost == "files" or status["saved_round"] >= reported)
    cluster.finish(client, work.expected)
    assert lost == "files" or not client.seen("recomputed")
    assert cluster.fetch(earlier.id()).tobytes() == labels.tobytes()


@pytest.mark.parametrize("lost", ["files", "etcd"])
def test_an_ended_jobs_reports_outlast_a_recovery_or_are_said_to_be_lost(up, tmp_path, lost):
    """The input changes, every result is lost, and so is the quorum. One node keeps its member of etcd, or only its ledgers."""
    cluster, model = up(5), tmp_path / "model"
    model.mkdir()
    client = cluster.follow(rig.write_frustrated(model, 12, 1), "--tile", 12, "--shards", 1, "--tolerance", 0, "--max-rounds", 5)
    assert client.job() and client.seen("round")
    rig.until(lambda: cluster.count_in_logs(f"job {client.id()} is archived"), "the job to be archived")
    copies = {node["address"]: node["copies"] for node in cluster.get("usage")}
    survivor = next(name for name, node in cluster.nodes().items() if not copies[node["address"]])
    cluster.voters()
    cluster.kill(*cluster.pids)
    rig.write_frustrated(model, 12, 2)
    names = [folder.name for folder in cluster.folder.glob("n*")]
    cluster.wipe(*(name for name in names if name != survivor))
    shutil.rmtree(cluster.disk(survivor) / lost)
    cluster.start(*names)
    assert cluster.recover(at=survivor)["recovered"]

    def follow():
        response, body = cluster.call(cluster.addresses()[0], "GET", f"jobs/{client.id()}/events")
        # An error that takes a while comes in the stream, after lines that only say to wait.
        events = [event.get("cause", event) for event in map(json.loads, body.splitlines()) if event.get("event") != "waiting"]
        return events and events[0].get("error") != "unavailable" and events

    events = rig.until(follow, "a final answer")
    if lost == "files":
        assert [event for event in events if event["event"] == "round"] == client.seen("round")
    else:
        assert events[0]["error"] == "stopped" and "cannot be recomputed" in events[0]["message"]


def test_recover_names_and_keeps_the_data_of_etcd_that_it_cannot_read(up):
    cluster = up(3)
    earlier = cluster.follow("mosaic:96x96,seed=1", "--tile", 32)
    labels = earlier.job().labels
    cluster.kill(*cluster.pids)
    for log in cluster.folder.glob("n*/etcd/*/data/member/wal/*.wal"):
        log.write_bytes(b"\xff" * 4096)
    cluster.start(*cluster.pids)
    unread = cluster.recover()["unread"]
    kept = list(cluster.folder.glob("n*/unread-etcd-*"))
    assert len(unread) == len(kept) == 3 and all(any(str(folder) in line for line in unread) for folder in kept)
    assert cluster.fetch(earlier.id()).tobytes() == labels.tobytes()


def test_recover_does_not_take_data_of_etcd_that_gives_errors_for_none(faults, up):
    """H53. It would be deleted unread."""
    cluster = up(3)
    cluster.voters()
    cluster.kill(*cluster.pids)
    for log in cluster.folder.glob("n*/etcd/*/data/member/wal/*.wal"):
        log.write_bytes(b"\xff" * 4096)
    for data in cluster.folder.glob("n*/etcd/*/data"):
        faults.add("fail", data)
    cluster.start(*cluster.pids)
    assert len(cluster.recover(skip_unreadable=True)["unread"]) == len(list(cluster.folder.glob("n*/unread-etcd-*/data"))) == 3


def test_cluster_up_makes_no_new_cluster_in_place_of_one_whose_file_gives_errors(faults, up):
    """H53."""
    cluster = up(1)
    cluster.kill(*cluster.pids)
    plan = (cluster.folder / "cluster.json").read_bytes()
    faults.add("fail", cluster.folder / "cluster.json")
    outcome = jobs.run("cluster", "up", cluster.folder)
    faults.mend()
    assert "Input/output error" in outcome.stderr and (cluster.folder / "cluster.json").read_bytes() == plan


def test_no_cluster_comes_into_being_until_it_is_created_and_then_only_once(folders):
    cluster = folders(network.Relayed).launch_all("abc")
    rig.until(lambda: len(cluster.having("up")) == 3, "the nodes to answer")
    with Clerk(cluster) as clerk:
        clerk.is_refused(cluster.pids, "seamline cluster create")
        rig.side_by_side(cluster.create, cluster.pids)
        identities = cluster.ready().identities()
        clerk.finish("n1", "precious")
        cluster.kill("n1")
        cluster.wipe("n1")
        cluster.create("n1")
        cluster.start("n1")
        assert clerk.vouches_for_all("n1")
    assert len(identities) == 1 and cluster.identities() == identities


class OnFullDisks(network.Relayed):
    """Each node has a file system of its own with the order to create a cluster, and a file that leaves little room."""

    PRIVATE = ["unshare", "--user", "--map-root-user", "--mount"]
    room = 0

    def launch(self, name, options):
        self.disk(name).mkdir(parents=True, exist_ok=True)
        script = f"""
            mount -t tmpfs -o size=512m none "$0"
            "$1" cluster create --data "$0"
            fallocate -l $(($(df -B1 --output=avail "$0" | tail -1) - {self.room})) "$0/filler"
            exec "$@"
        """
        super().launch(name, options, [*self.PRIVATE, "sh", "-ec", script, self.disk(name)])

    def make_room(self, *names):
        for name in names:
            os.unlink(f"/proc/{self.pids[name]}/root{self.disk(name)}/filler")


@pytest.mark.parametrize("room", [0, 8 << 20], ids=["no room at all", "no room for etcd"])
def test_a_creation_that_failed_on_full_disks_is_soon_repeated_by_another_machine(folders, room):
    if not shutil.which("unshare") or subprocess.run([*OnFullDisks.PRIVATE, "true"]).returncode:
        pytest.skip("this needs a mount namespace")
    cluster = folders(OnFullDisks)
    cluster.room = room
    cluster.launch_all("abcde")
    rig.until(lambda: len(cluster.having("up")) == 5, "the nodes to answer")
    with Clerk(cluster) as clerk:
        clerk.is_refused(cluster.pids, "seamline cluster create")
        cluster.make_room("n2", "n3", "n4", "n5")
        freed = time.monotonic()
        rig.until(lambda: cluster.having("voter"), "a cluster to be created")
        assert time.monotonic() - freed < 13
        clerk.finish("n2", "precious")
        cluster.make_room("n1")
        assert len(cluster.ready().identities()) == 1
        assert clerk.vouches_for_all("n1")


def test_a_name_is_not_looked_up_in_a_list_that_is_behind(relayed):
    """K67. The only node within reach knows last night's job, which is done, and not tonight's of the same name."""
    cluster = relayed("abc")
    submit = lambda seed: cluster.ask("label", f"mosaic:64x64,seed={seed}", "--detach", "--name", "nightly", at="n1")[0]["job"]
    old = submit(1)
    cluster.ask("watch", old)
    seen = lambda: vouching.call(cluster, "n3", "GET", "jobs", seconds=20)
    rig.until(lambda: (it := seen())[0] == 200 and [job["state"] for job in it[1]] == ["done"], "n3 to know the first job")
    login = ("--cluster", f"https://{vouching.address(cluster, 'n3')}", "--token-file", cluster.credentials / "operator.token")
    cluster.partition("n3")
    submit(2)
    cluster.kill("n1", "n2")
    rig.until(lambda: (it := seen())[0] == 200 and not it[1][0]["confirmed"], "n3 to answer without a leader")
    status, watch = rig.side_by_side(lambda command: jobs.run(command, "nightly", *login, "--json", timeout=3 * rig.HANG_SECONDS), ["status", "watch"])
    assert [(it["job"], it["confirmed"]) for it in jobs.events_of(status.stdout)] == [(old, False)]
    assert (watch.returncode, watch.stdout) == (1, "") and "no node can confirm" in watch.stderr
