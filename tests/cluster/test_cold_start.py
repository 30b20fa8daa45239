"""etcd starts again after its quorum has stopped. It takes nothing back, and with every disk there it needs no operator."""
import json
import os
import shutil
import signal
import socket
import subprocess
import time

import pytest

import jobs
import rig
from vouching import *


def grown_from_one(folders, tmp_path, count, replicas=3):
    """A cluster whose first node had no `--join`, as is the default, and a copy of its disk from before the others came."""
    cluster = folders(Plain).plan(count)
    cluster.create("n1")
    cluster.run("n1", replicas=replicas)
    rig.until(lambda: etcd(cluster, "n1").get("is_voter") and not (cluster.disk("n1") / "founding").exists(), "the cluster")
    with cluster.held():
        cluster.copy_disk("n1", tmp_path / "old disk")
    for name in list(cluster.at)[1:]:
        cluster.run(name, seeds=["n1"], replicas=replicas)
    rig.until(lambda: len(cluster.having("up")) == count, "every node to answer")
    cluster.voters()
    return cluster


@pytest.mark.parametrize("replicas", [3, 1])
def test_a_disk_from_a_single_voter_leaves_a_healthy_quorum_alone(folders, tmp_path, replicas):
    """A1. No partition and no power cut. One node of eight restarts on a disk from when it was the only voter.

    With one replica its member does start, and must be stopped once the others are heard."""
    cluster = grown_from_one(folders, tmp_path, 8, replicas)
    job = finish(cluster, "n2", "precious")
    cluster.kill("n1")
    voters = rig.until(lambda: len(names := cluster.having("voter")) == 5 and cluster.has_voters(names) and names, "five other voters")
    put_back(cluster, "n1", tmp_path / "old disk")
    cluster.start("n1")
    all_serve(cluster, job)
    rig.until(lambda: cluster.count_in_logs("leads an etcd of its own") == cluster.count_in_logs("a cold start"), "n1's member to stop")
    assert cluster.has_voters(voters) and (replicas == 1 or not cluster.count_in_logs("a cold start"))


def test_a_disk_from_a_single_voter_is_no_quorum_by_itself(folders, tmp_path):
    """A2. After a power cut the first node comes back first, on a disk from when it was the only voter."""
    cluster = grown_from_one(folders, tmp_path, 3)
    job = finish(cluster, "n2", "precious")
    cluster.kill(*cluster.pids)
    put_back(cluster, "n1", tmp_path / "old disk")
    cluster.start("n1")
    assert not denial(cluster, ["n1"], job)
    assert "seamline cluster recover" in trouble(cluster, "n1", "a lone voter")
    cluster.start("n2", "n3")
    cluster.recover()
    all_serve(cluster, job)


def test_a_first_node_that_restarts_before_the_others_come_needs_no_operator(folders):
    """A2's control: the disk is the single voter's own."""
    cluster = folders(Plain).plan(3)
    cluster.create("n1")
    cluster.run("n1")
    rig.until(lambda: etcd(cluster, "n1").get("is_voter"), "the cluster")
    cluster.kill("n1")
    cluster.start("n1")
    for name in ("n2", "n3"):
        cluster.run(name, seeds=["n1"])
    finish(cluster, "n2", "first")


def test_an_old_disk_and_an_empty_one_undo_no_commit(up, tmp_path):
    """A3, and seed 8002005949 with real processes. n2 has only been down, n1 returns on an old disk, and n3 on an empty one."""
    cluster = up(3)
    finish(cluster, "n1", "before")
    cluster.kill("n2")
    with cluster.held():
        cluster.copy_disk("n1", tmp_path / "old disk")
    newcomers = [cluster.add(), cluster.add()]
    cluster.voters()
    job = finish(cluster, "n1", "precious")
    cluster.kill("n1", "n3", *newcomers)
    put_back(cluster, "n1", tmp_path / "old disk")
    cluster.wipe("n3")
    cluster.start("n1", "n2", "n3")
    assert not denial(cluster, ["n1", "n2", "n3"], job)
    assert "seamline cluster recover" in trouble(cluster, "n2", "data is gone from n3")
    cluster.start(*newcomers)
    cluster.recover()
    all_serve(cluster, job)


@pytest.mark.parametrize("last", ["late", "in time"])
def test_two_old_disks_of_five_undo_no_commit(up, tmp_path, last):
    """A4. Two voters are down for a job, and two others return on disks from before it. The fifth has the job."""
    cluster = up(5)
    finish(cluster, "n1", "before")
    with cluster.held():
        for name in ("n1", "n2"):
            cluster.copy_disk(name, tmp_path / name)
        cluster.kill("n3", "n4")
    job = finish(cluster, "n5", "precious")
    cluster.kill("n1", "n2", "n5")
    for name in ("n1", "n2"):
        put_back(cluster, name, tmp_path / name)
    four = ["n1", "n2", "n3", "n4"]
    if last == "late":
        cluster.start(*four)
        assert not denial(cluster, four, job)
        assert "seamline cluster recover" in trouble(cluster, "n1", "no answer from n5")
    cluster.start(*(["n5"] if last == "late" else ["n5", *four]))
    all_serve(cluster, job)


@pytest.mark.known_bug("A18", fails_with="vouches for the jobs")
def test_a_majority_that_has_gone_back_while_the_other_voter_was_down_undoes_no_commit(up, tmp_path):
    """A18. The three disks are exactly what a power cut before the job would have left."""
    cluster = up(3)
    finish(cluster, "n1", "before")
    with cluster.held():
        for name in ("n1", "n2"):
            cluster.copy_disk(name, tmp_path / name)
        cluster.kill("n3")
    job = rig.until(lambda: submit(cluster, "n1", "precious"), "two voters to confirm a job")["job"]
    cluster.kill("n1", "n2")
    for name in ("n1", "n2"):
        put_back(cluster, name, tmp_path / name)
    cluster.start(*cluster.pids)
    assert not denial(cluster, cluster.pids, job, 2 * TEMPTATION_SECONDS)


def swap_disks(cluster, a, b):
    cluster.disk(a).rename(cluster.disk("spare"))
    cluster.disk(b).rename(cluster.disk(a))
    cluster.disk("spare").rename(cluster.disk(b))


def test_the_nodes_recover_by_themselves_when_two_disks_change_places(up):
    """A12. Neither of the two members may start at the other's address, so only the automatic recovery can go on."""
    cluster = up(3)
    job, before = finish(cluster, "n1", "precious"), identities(cluster)
    labels = cluster.fetch(job)
    cluster.kill("n1")
    user = rig.succeed("user", "add", "ada", "--cluster", cluster.folder).strip()
    cluster.kill("n2", "n3")
    swap_disks(cluster, "n1", "n2")
    cluster.start(*cluster.pids)
    all_serve(cluster, job)
    assert len(identities(cluster) - before) == 1 and cluster.count_in_logs("etcd cannot start again")
    assert cluster.fetch(job).tobytes() == labels.tobytes()
    rig.until(lambda: call(cluster, "n1", "GET", "session", token=user)[0] == 200, "the user to be known")


def test_an_automatic_recovery_waits_for_the_operator_if_the_newest_log_cannot_be_read(up, tmp_path):
    """The same, with an etcd that refuses to be started on a copy of a member's data."""
    refusing = tmp_path / "etcd"
    refusing.write_text(f'#!/bin/sh\ncase "$*" in *--force-new-cluster*) exit 1;; esac\nexec {shutil.which("etcd")} "$@"\n')
    refusing.chmod(0o755)
    cluster = up(3, "--etcd-program", refusing)
    job = finish(cluster, "n1", "precious")
    rig.until(lambda: cluster.count_in_logs(f"job {job} is archived"), "the job to be archived")
    cluster.kill(*cluster.pids)
    swap_disks(cluster, "n1", "n2")
    cluster.start(*cluster.pids)
    says_why = lambda name: "to go on without it, run" in str(call(cluster, name, "POST", "jobs", {"key": "k", "model": "mosaic:16x16"})[1])
    rig.until(lambda: any(rig.side_by_side(says_why, list(cluster.pids))), "a node to say what it cannot read")
    assert not wait(lambda: any(confirmed_jobs(cluster, name) for name in cluster.pids), 5)
    assert cluster.recover()["unread"]
    all_serve(cluster, job)


@pytest.mark.parametrize("victims", [["n1"], ["n2", "n3"], ["n1", "n2", "n3"]], ids=["the founder", "the others", "all"])
def test_a_cluster_that_is_killed_as_it_is_created_comes_up_by_itself(folders, tmp_path, victims):
    """A13. etcd is held back until the kill, so that it cannot have been given the identity."""
    gate, slow = tmp_path / "open", tmp_path / "etcd"
    slow.write_text(f'#!/bin/sh\n[ "$1" = --version ] || [ -e {gate} ] || exec /bin/sleep 600\nexec {shutil.which("etcd")} "$@"\n')
    slow.chmod(0o755)
    cluster = folders(Plain).plan(3)
    for name in cluster.at:
        cluster.run(name, seeds=list(cluster.at), **({"etcd-program": slow} if name in victims else {}))
    rig.until(lambda: len(cluster.having("up")) == 3, "the nodes to answer")
    cluster.create("n1")
    with_identity = lambda: all((cluster.disk(name) / "identity").exists() for name in cluster.at)
    while not with_identity():
        time.sleep(0.002)
    cluster.kill(*victims)
    gate.touch()
    cluster.start(*victims)
    finish(cluster, "n2", "first")


def test_two_restarts_just_after_a_fourth_voter_is_promoted_end_in_no_lasting_pause(folders):
    """A14. No disk is lost or old. etcd's leader and the newcomer are killed as soon as the newcomer votes, and start again."""
    cluster = folders(Plain).plan(4)
    first = ["n1", "n2", "n3"]
    cluster.create("n1")
    for name in first:
        cluster.run(name, seeds=first)
    job = finish(cluster, "n1", "precious")
    rig.until(lambda: cluster.has_voters(first), "three voters")
    promotions = lambda name: (cluster.folder / f"logs/{name}.log").read_text().count("promote the learner on n4")

    # A write between the promotion and the kill hides the fault, so it is tried a few times.
    for attempt in range(4):
        before = {name: promotions(name) for name in first}
        cluster.start("n4") if attempt else cluster.run("n4", seeds=first)
        promoter = rig.until(lambda: next((name for name in first if promotions(name) > before[name]), None), "a promotion")
        cluster.kill(promoter, "n4")
        time.sleep(2)
        cluster.start(promoter, "n4")
        all_serve(cluster, job)
        rig.until(lambda: cluster.has_voters(cluster.at), "four voters")
        cluster.kill("n4")
        rig.until(lambda: cluster.has_voters(first), "three voters")


def test_a_cluster_comes_back_after_two_of_its_three_nodes_restart(up):
    """H1. No disk is touched. n3 dies first, so that n2 is ahead of it. It is a race, so they are restarted eight times."""
    cluster = up(3)
    before = identities(cluster)
    for turn in range(8):
        cluster.let_lead_etcd("n1")
        cluster.kill("n3")
        cluster.ask("user", "add", f"user-{turn}", at="n1")
        cluster.kill("n2")
        cluster.start("n2")
        time.sleep(0.3)
        cluster.start("n3")
        rig.until(lambda: all(node["voter"] and not node["trouble"] for node in cluster.nodes().values()), "all three to vote")
    assert identities(cluster) == before


def cut_the_power_between_commits(cluster):
    """Leaves every voter with the same log. One that lacked the last entry might not be started at all."""
    voters = cluster.voters()
    for pid in cluster.pids.values():
        os.kill(pid, signal.SIGSTOP)
    # Their members go on, and put what they have applied into their databases.
    time.sleep(1)
    statuses = lambda: (cluster.call_etcd(name, "maintenance/status", {}) for name in voters)
    rig.until(lambda: len({it[key] for it in statuses() for key in ("raftIndex", "raftAppliedIndex")}) == 1, "etcd to be at rest")
    cluster.freeze(*cluster.pids)
    cluster.kill(*cluster.pids)


@pytest.mark.parametrize("pause", ["process", "machine"])
def test_a_voter_that_was_paused_starts_on_no_stale_reports(folders, tmp_path, pause):
    """A15. One old disk. A voter hears that all logs are alike, and is paused before it acts, while the others confirm a job."""
    cluster = folders(Refusing).up("abc")
    finish(cluster, "n1", "before")
    listed = json.loads(next(cluster.disk("n1").glob("etcd/*/directory")).read_text().partition("\n")[2])["members"]
    named = {machine: name for name, machine in cluster.machines.items()}
    sleeper, forgetful, witness = (named[member["machine"]] for member in sorted(listed, key=lambda member: member["id"]))
    cut_the_power_between_commits(cluster)
    cluster.copy_disk(forgetful, tmp_path / "old disk")
    starts = lambda name: (cluster.folder / f"logs/{name}.log").read_text().count("a cold start")

    def watch(look, seconds):
        deadline = time.monotonic() + seconds
        while not look() and time.monotonic() < deadline:
            time.sleep(0.002)

    def cut_off_those_that_started():
        started = [name for name in (forgetful, witness) if starts(name)]
        cluster.cut(started, [sleeper])
        return len(started) == 2

    # One of its seeds does not answer, so each of its rounds of greetings takes two seconds.
    with socket.create_server((cluster.outer, 0)) as dead_seed:
        cluster.commands[sleeper].append("--join=%s:%d" % dead_seed.getsockname())
        if pause == "machine":
            cluster.commands[sleeper][:0] = with_paused_clock(tmp_path)
        dead_seed.settimeout(20)
        cluster.apart = {forgetful, witness}
        cluster.start(forgetful, sleeper)
        first_round = dead_seed.accept()
        time.sleep(0.3)
        cluster.start(witness)
        second_round = dead_seed.accept()
        time.sleep(0.5)
        cluster.apart = set()
        watch(cut_off_those_that_started, 10)
        cluster.freeze(sleeper)
        job = rig.until(lambda: submit(cluster, witness, "precious"), "the two to confirm a job")["job"]

        cluster.kill(forgetful, witness)
        put_back(cluster, forgetful, tmp_path / "old disk")
        cluster.cuts = {(witness, sleeper), (sleeper, witness)}
        cluster.start(witness)
        rig.until(lambda: etcd(cluster, witness), "the witness to answer")
        cluster.start(forgetful)
        time.sleep(0.5)
        cluster.thaw(sleeper)
        watch(lambda: starts(forgetful) == 2, 10)
        cluster.cut([forgetful], [sleeper])
        cluster.kill(witness)
        watch(lambda: starts(sleeper), 3)
        cluster.heal()
        assert not denial(cluster, [sleeper, forgetful], job)
    cluster.start(witness)
    all_serve(cluster, job)


def test_a_recovery_tells_an_outdated_log_from_the_newest(up):
    """A29, whose harm the simulator stages. A voter dies, the others elect a new leader, and one of them survives beside it."""
    cluster = up(5)
    before = finish(cluster, "n1", "before")
    outdated, newest, *gone = cluster.pids
    cluster.kill(outdated)
    is_one_of_four = lambda name: (it := etcd(cluster, name)).get("is_voter") and len(it["voters"]) == 4
    # The others' etcd may go on in the same term, so each of them is restarted.
    for name in (newest, *gone):
        rig.until(lambda: all(is_one_of_four(it) for it in (newest, *gone)), "the others to be the voters")
        cluster.kill(name)
        cluster.start(name)
        all_serve(cluster, before, names=[name])
    after = finish(cluster, newest, "after")
    all_serve(cluster, before, after, names=[newest])
    cluster.kill(newest, *gone)
    cluster.start(outdated, newest)
    cluster.recover(at=newest)
    all_serve(cluster, before, after, names=[outdated, newest])
    assert [(it["job"], it["state"], "recovered_at" in it) for it in cluster.jobs()] == [(before, "done", False), (after, "done", False)]


def flip_a_bit_of(cluster, name, report):
    """The file also has stale copies of the page, and the same report under other keys."""
    (database,) = cluster.disk(name).glob("etcd/*/data/member/snap/db")
    content, digits = database.read_bytes(), f'"bound":{report["bound"]}'.encode()
    assert digits in content
    database.write_bytes(content.replace(digits, digits[:9] + bytes([digits[9] ^ 1]) + digits[10:]))


def archived_job(cluster):
    job = finish(cluster, "n1", "precious")
    rig.until(lambda: cluster.count_in_logs(f"job {job} is archived"), "the job to be archived")
    return job, confirmed_report(cluster, "n1", job)


def confirmed_report(cluster, name, job):
    look = lambda status, body: status == 200 and body["confirmed"] and body["report"]
    return rig.until(lambda: look(*call(cluster, name, "GET", f"jobs/{job}")), f"{name} to confirm the job")


def etcd_that_n3_waits_for(tmp_path):
    """An etcd program that does not get going on n3 while the file `hold` exists."""
    program, wait_on_n3 = tmp_path / "etcd", f"*/n3/etcd/*) while [ -e {tmp_path}/hold ]; do /bin/sleep 0.05; done;;"
    program.write_text(f'#!/bin/sh\ncase "$*" in {wait_on_n3} esac\nexec {shutil.which("etcd")} "$@"\n')
    program.chmod(0o755)
    return program


def start_with_n1_in_the_quorum(cluster, tmp_path):
    """A cold start needs only two voters of three. If n1 were the last, it would be replaced with its database unread."""
    (tmp_path / "hold").touch()
    cluster.start(*cluster.pids)
    rig.until(lambda: etcd(cluster, "n1").get("is_voter"), "n1's member to run")
    (tmp_path / "hold").unlink()
    assert "a cold start" in (cluster.folder / "logs/n1.log").read_text(), "the fault did not strike"


def test_a_flipped_bit_in_one_voters_database_changes_no_report_and_that_voter_is_replaced(up, tmp_path):
    """A8. After a power cut, one digit of a saved bound differs by one bit in the `db` file of one voter of three."""
    cluster = up(3, "--etcd-program", etcd_that_n3_waits_for(tmp_path))
    job, truth = archived_job(cluster)
    # It falls behind, so that the damaged voter has one of the two newest logs.
    cluster.kill("n3")
    cluster.ask("user", "add", "ada", at="n1")
    time.sleep(1)
    cluster.kill("n1", "n2")
    flip_a_bit_of(cluster, "n1", truth)
    start_with_n1_in_the_quorum(cluster, tmp_path)

    def lets_another_leader_read():
        """Each new leader reads the jobs from the member that it is using, which changes whenever that fails to answer."""
        assert all(confirmed_report(cluster, name, job) == truth for name in cluster.pids)
        if cluster.count_in_logs("member is damaged"):
            return True
        leader = cluster.leader()
        cluster.freeze(leader)
        time.sleep(6)
        cluster.thaw(leader)

    rig.until(lets_another_leader_read, "the damage to be found")
    rig.until(lambda: cluster.count_in_logs("promote the learner on n1"), "the damaged member to be replaced")
    all_serve(cluster, job)


@pytest.mark.parametrize("key", [b"/leader", b"/state/job/", None], ids=["the leader", "a job", "the last write"])
def test_a_voter_whose_database_has_lost_a_key_is_replaced(up, tmp_path, key):
    """A25. After a power cut one voter of three has that key under another name, so no read finds the damaged value.

    Or else each page of its database counts one key too few."""
    cluster = up(3, "--etcd-program", etcd_that_n3_waits_for(tmp_path))
    job, truth = archived_job(cluster)
    cut_the_power_between_commits(cluster)
    (database,) = cluster.disk("n1").glob("etcd/*/data/member/snap/db")
    content = bytearray(database.read_bytes())
    if key:
        content = content.replace(key, b"/z" + key[2:])
    else:
        for page in range(0, len(content), 4096):
            if content[page + 8] == 2 and content[page + 10] > 1 and b"/leader" in content[page : page + 4096]:
                content[page + 10] -= 1
    assert content != database.read_bytes()
    database.write_bytes(content)
    start_with_n1_in_the_quorum(cluster, tmp_path)
    rig.until(lambda: cluster.count_in_logs("promote the learner on n1"), "the damaged member to be replaced")

    def serves(name):
        """A leader that has read that member before it was found out halts etcd, which is safe too."""
        status, body = call(cluster, name, "GET", f"jobs/{job}", seconds=20)
        assert status != 404
        if "gone backwards" in str(body):
            cluster.recover()
        return status == 200 and body["confirmed"] and body["report"]

    assert all(rig.until(lambda: serves(name), f"{name} to confirm the job") == truth for name in cluster.pids)


@pytest.mark.parametrize("count", [1, 3])
def test_logs_that_have_all_lost_their_ends_take_nothing_back(up, count):
    """A26. Each voter's log has a zeroed page before the job, and only its database has what followed."""
    cluster = up(count)
    finish(cluster, "n1", "before")
    logs = list(cluster.folder.glob("n*/etcd/*/data/member/wal/*.wal"))
    with cluster.held():
        ends = [len(log.read_bytes().rstrip(b"\0")) for log in logs]
    (job, truth), before = archived_job(cluster), identities(cluster)
    time.sleep(1)
    cluster.freeze(*cluster.pids)
    cluster.kill(*cluster.pids)
    for log, end in zip(logs, ends):
        with open(log, "r+b") as file:
            file.seek(-(-end // 512) * 512)
            file.write(bytes(4096))
    cluster.start(*cluster.pids)
    all_serve(cluster, job)
    assert identities(cluster) != before, "a member has started on such a log"
    assert all(confirmed_report(cluster, name, job) == truth for name in cluster.pids)
    finish(cluster, "n1", "after")


def test_a_flipped_bit_in_the_only_voters_database_is_mended_by_a_recovery(up):
    """A8. No member has a sound value, but the node's own copy of the job does."""
    cluster = up(1)
    job, truth = archived_job(cluster)
    time.sleep(1)
    cluster.kill("n1")
    flip_a_bit_of(cluster, "n1", truth)
    cluster.start("n1")

    def says_why():
        status, body = call(cluster, "n1", "GET", f"jobs/{job}", seconds=20)
        assert status != 200 or body["report"] == truth
        return "damaged value" in str(body)

    rig.until(says_why, "the node to tell of the damage")
    assert cluster.recover()["recovered"]
    assert confirmed_report(cluster, "n1", job) == truth


def test_a_users_etcd_that_is_restored_from_a_snapshot_shows_no_earlier_state(their_etcd, up, tmp_path):
    """A9. It is restored as etcd's own guide says. Three nodes have been down since the snapshot, and come back first."""
    if not shutil.which("etcdctl"):
        pytest.skip("this needs etcdctl, which Debian has in etcd-client")
    cluster = up(6, "--etcd", ",".join(their_etcd.urls))
    early, late = ["n1", "n2", "n3"], ["n4", "n5", "n6"]
    etcdctl = lambda *words: subprocess.run(["etcdctl", *map(str, words)], check=True, capture_output=True, timeout=30)
    finish(cluster, "n1", "before")
    cluster.kill(*early)
    etcdctl("--endpoints", their_etcd.urls[0], "snapshot", "save", tmp_path / "snapshot")
    job = finish(cluster, "n4", "precious")
    cluster.kill(*late)

    their_etcd.kill(0, 1, 2)
    shutil.rmtree(their_etcd.folder)
    peers = [f"http://{their_etcd.ip}:{9010 + i}" for i in range(3)]
    members = ",".join(f"{i}={url}" for i, url in enumerate(peers))
    for i, url in enumerate(peers):
        where = ("--name", i, "--data-dir", their_etcd.folder / str(i), "--initial-advertise-peer-urls", url)
        etcdctl("snapshot", "restore", tmp_path / "snapshot", "--initial-cluster", members, *where)
    their_etcd.start(0, 1, 2)
    cluster.start(*early)
    says_so = lambda: "restored from a snapshot" in str(call(cluster, "n1", "GET", "jobs", seconds=20)[1])
    rig.until(lambda: says_so() or denial(cluster, early, job, 0), "a verdict on etcd")
    assert not denial(cluster, early, job, 0)
    cluster.start(*late)
    assert cluster.recover()["recovered"]
    all_serve(cluster, job)


def test_a_node_on_an_old_disk_catches_up_before_it_answers(up, work, tmp_path):
    """A17. A client has seen its job end. Then the only node that is up is one with a disk from the job's first rounds."""
    cluster = up(3)
    client = cluster.follow(*work.arguments, "--rounds-ahead", 2)
    client.advance(5)
    with cluster.held():
        cluster.copy_disk("n1", tmp_path / "old disk")
    last = client.job().events[-1]["round"]
    rig.until(lambda: cluster.count_in_logs(f"job {client.id()} is archived"), "the job to be archived")
    cluster.kill(*cluster.pids)
    put_back(cluster, "n1", tmp_path / "old disk")
    cluster.start("n1")
    ask = lambda: call(cluster, "n1", "GET", f"jobs/{client.id()}", seconds=20)
    status, body = rig.until(lambda: (answer := ask())[0] and answer, "an answer")
    assert status == 503 and "no quorum" in str(body)

    cluster.start("n2")
    job = rig.until(lambda: (answer := ask())[0] == 200 and answer[1], "n1 to catch up with n2")
    assert (job["saved_round"], job["confirmed"]) == (last, False)
    cluster.start("n3")
    all_serve(cluster, client.id())


@pytest.mark.parametrize("when", ["before", "after"])
def test_a_node_deletes_nothing_that_it_did_not_write(folders, when):
    """A11. `--data` has another etcd's data in it, as /var/lib and many a /data have, before or after the node first ran."""
    cluster = folders(Plain).plan(1)
    theirs = cluster.disk("n1") / "etcd/default/member/snap/db"
    if when == "after":
        cluster.create("n1")
    theirs.parent.mkdir(parents=True)
    theirs.write_text("somebody's database")
    cluster.run("n1", replicas=1)
    if when == "before":
        assert jobs.run("cluster", "create", "--data", cluster.disk("n1")).returncode == 2
        assert cluster.children[-1].wait(rig.HANG_SECONDS) == 1 and cluster.count_in_logs("belongs to another program")
    else:
        finish(cluster, "n1", "first")
        wait(lambda: not theirs.exists(), 3)
    assert theirs.read_text() == "somebody's database"


def test_after_a_power_cut_that_empties_one_disk_of_five_the_cluster_needs_no_operator(up):
    """H36. Every machine is back, so there is nothing more to wait for."""
    cluster = up(5)
    cluster.voters()
    job = finish(cluster, "n1", "precious")
    cluster.kill(*cluster.pids)
    cluster.wipe("n5")
    cluster.start(*cluster.pids)
    assert wait(lambda: job in (confirmed_jobs(cluster, "n1") or ()), 45), etcd(cluster, "n1")
