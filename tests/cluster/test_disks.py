"""Machines come back with less than they had: an empty disk, an old one, a damaged one."""
import json
import random
import shutil

import pytest

import rig


def record_files(cluster, name):
    return [path for path in (cluster.disk(name) / "files").iterdir() if path.stat().st_size > 100]


def flip_bytes(paths, count, draw):
    """Flips so many bytes in each file."""
    assert paths
    for path in paths:
        with open(path, "r+b") as file:
            for offset in draw.sample(range(path.stat().st_size), count):
                file.seek(offset)
                byte = file.read(1)[0]
                file.seek(offset)
                file.write(bytes([byte ^ 0xFF]))


@pytest.mark.parametrize("role", ["worker", "leader"])
def test_a_wiped_disk_catches_up_and_then_stands_in_for_another(up, work, role):
    cluster = up(3)
    leader, worker = cluster.leader(), cluster.workers()[0]
    client = cluster.follow(*work.arguments)
    for victim in (leader, worker) if role == "leader" else (worker, leader):
        client.advance(rig.BEYOND_THE_WINDOW)
        cluster.kill(victim)
        cluster.wipe(victim)
        cluster.start(victim)
    cluster.finish(client, work.expected)
    assert not client.seen("recomputed")


@pytest.mark.parametrize("others", ["live", "restart"])
def test_an_old_disk_rolls_nothing_back(up, work, tmp_path, others):
    """With `restart`, the old disk and one current disk are all that there is for a while, and must wait for the third."""
    cluster = up(3)
    leader, (victim, witness) = cluster.leader(), cluster.workers()
    client = cluster.follow(*work.arguments)
    client.advance(3)
    with cluster.held():
        cluster.copy_disk(victim, tmp_path / "old")
    client.advance(rig.BEYOND_THE_WINDOW)
    cluster.kill(*([victim] if others == "live" else cluster.pids))
    reported = client.round()
    cluster.wipe(victim)
    shutil.move(tmp_path / "old", cluster.disk(victim))
    cluster.start(victim)
    if others == "restart":
        cluster.start(witness)
        waiting = cluster.status(client.id(), at=victim)
        assert not waiting["confirmed"] and "no quorum" in waiting["reason"] and not cluster.having("voter")
        cluster.start(leader)
    assert cluster.status(client.id(), at=victim)["saved_round"] >= reported
    cluster.finish(client, work.expected)


def test_flipped_bytes_on_one_disk_are_made_good_from_the_others(up, work):
    cluster = up(3)
    client = cluster.follow(*work.arguments)
    client.advance(10)
    cluster.kill(*cluster.pids)
    flip_bytes(record_files(cluster, "n1") + [cluster.disk("n1") / "identity", *cluster.disk("n1").glob("etcd/*/directory")], 50, random.Random(1))
    cluster.start(*cluster.pids)
    cluster.finish(client, work.expected)
    assert not client.seen("recomputed")


def test_flipped_bytes_on_every_disk_under_running_nodes_never_reach_the_answer(up, long_work):
    cluster, draw = up(4), random.Random(2)
    victim, client = cluster.workers()[0], cluster.follow(*long_work.arguments)
    client.advance(10)
    with cluster.held():
        for name in cluster.pids:
            flip_bytes(record_files(cluster, name), 50, draw)
        # Somebody has to read those files.
        cluster.kill(victim)
    cluster.finish(client, long_work.expected)


def test_when_every_copy_is_gone_the_records_are_made_again_and_the_report_says_so(up, work):
    cluster = up(4)
    client = cluster.follow(*work.arguments)
    client.advance(10)
    cluster.kill(*cluster.pids)
    reported = client.round()
    for name in cluster.pids:
        shutil.rmtree(cluster.disk(name) / "files")
    cluster.start(*cluster.pids)
    cluster.finish(client, work.expected)
    assert max(event["through_round"] for event in client.seen("recomputed")) >= reported


def test_an_archived_job_outlasts_an_old_disk_then_each_disk_in_turn_and_then_all_of_them(up, work, tmp_path):
    cluster = up(4)
    client, victim = cluster.follow(*work.arguments), cluster.workers()[0]
    client.advance(10)
    with cluster.held():
        cluster.copy_disk(victim, tmp_path / "old")
    assert client.job().answer == work.expected.answer
    job, logs = client.id(), lambda: "".join(log.read_text() for log in cluster.folder.glob("logs/*.log"))
    rig.until(lambda: f"job {job} is archived" in logs(), "the job to be archived")

    def recomputations():
        """Follows the job from its first report, and fetches it."""
        assert cluster.fetch(job).tobytes() == work.expected.labels.tobytes()
        events = cluster.ask("watch", job)
        assert [event for event in events if event["event"] == "round"] == client.seen("round")
        return [event for event in events if event["event"] == "recomputed"]

    cluster.kill(victim)
    cluster.wipe(victim)
    shutil.move(tmp_path / "old", cluster.disk(victim))
    cluster.start(victim)
    assert not recomputations()
    for name in list(cluster.pids):
        cluster.kill(name)
        shutil.rmtree(cluster.disk(name) / "files")
        cluster.start(name)
        rig.until(lambda: all_copies_are_back(cluster, name), "the results to be copied again")
    assert not recomputations()
    cluster.kill(*cluster.pids)
    for name in cluster.pids:
        shutil.rmtree(cluster.disk(name) / "files")
    cluster.start(*cluster.pids)
    assert recomputations()


def all_copies_are_back(cluster, name):
    """Whether the node is up again, and the cluster has three copies of each shard of its one job."""
    response, body = cluster.call(cluster.nodes()[name]["address"], "GET", "usage") if cluster.nodes()[name]["up"] else (None, None)
    if response is None or response.status != 200:
        return False
    usage = json.loads(body)
    return len(usage) == len(cluster.pids) and sum(node["copies"] for node in usage) == 3 * cluster.jobs()[0]["shards"]


def test_a_finished_answer_can_be_fetched_after_its_disks_were_damaged_or_lost(up, work):
    cluster = up(4)
    client = cluster.follow(*work.arguments)
    assert client.job().answer == work.expected.answer
    flip_bytes(record_files(cluster, "n1"), 50, random.Random(3))
    cluster.kill("n2")
    cluster.wipe("n2")
    cluster.start("n2")
    assert cluster.fetch(client.id()).tobytes() == work.expected.labels.tobytes()


def test_uploaded_input_outlives_its_source_and_the_loss_of_machines(up, work, tmp_path):
    cluster = up(5)
    source = shutil.copytree(work.arguments[0], tmp_path / "source")
    client = cluster.follow(source, *work.arguments[1:], "--upload")
    client.id()
    shutil.rmtree(source)
    client.advance(2)
    for _ in range(2):
        cluster.kill(cluster.leader())
        client.advance(rig.BEYOND_THE_WINDOW)
    # Whatever the survivors have cached goes too.
    survivors = cluster.having("up")
    cluster.kill(*survivors)
    cluster.start(*survivors)
    cluster.finish(client, work.expected)
