"""What people are told while a cluster cannot serve them."""
import select
import time

import rig

# A client that must wait is told why within this time.
TOLD_WITHIN_SECONDS = 30

# Long enough for the nodes to try an input several times over.
RETRYING_SECONDS = 25


def test_without_a_quorum_a_submission_is_told_why_and_the_dead_are_not_listed_as_up(up, work):
    cluster = up(3)
    survivor, *dead = cluster.pids
    cluster.kill(*dead)
    client = cluster.follow(*work.arguments)
    has_spoken, _, _ = select.select([client.process.stderr], [], [], TOLD_WITHIN_SECONDS)
    assert has_spoken and "waiting for the cluster" in client.process.stderr.readline()
    assert not client.events, "`submitted` must be the first event"
    assert [node["name"] for node in cluster.ask("nodes", at=survivor) if node["up"]] == [survivor]
    cluster.start(*dead)
    cluster.finish(client, work.expected)


def test_a_job_whose_upload_is_lost_pauses_once_and_resumes_when_the_upload_is_back(up, long_work, tmp_path):
    cluster = up(3)
    client = cluster.follow(*long_work.arguments, "--upload")
    client.advance(2)
    cluster.kill(*cluster.pids)
    blobs = {path: path.read_bytes() for path in cluster.folder.glob("n*/files/blob-*")}
    assert blobs
    for path in blobs:
        path.unlink()
    cluster.start(*cluster.pids)

    rig.until(lambda: any("cannot be read" in event["reason"] for event in client.seen("paused")), "a pause for the input")
    resumptions = len(client.seen("resumed"))
    time.sleep(RETRYING_SECONDS)
    assert len(client.seen("resumed")) == resumptions
    assert cluster.status(client.id())["state"] == "paused"

    cluster.kill(*cluster.pids)
    for path, content in blobs.items():
        path.write_bytes(content)
    cluster.start(*cluster.pids)
    cluster.finish(client, long_work.expected)


def test_a_job_whose_upload_is_lost_does_not_resume_when_nodes_restart(up, long_work):
    """J3. A node that restarts has forgotten its errors, and the leader is among them."""
    cluster = up(3)
    client = cluster.follow(*long_work.arguments, "--upload")
    client.advance(2)
    cluster.kill(*cluster.pids)
    blobs = {path: path.read_bytes() for path in cluster.folder.glob("n*/files/blob-*")}
    assert blobs
    for path in blobs:
        path.unlink()
    cluster.start(*cluster.pids)

    def waits_for_its_input():
        status = cluster.status(client.id())
        assert status["state"] == "paused"
        return "cannot be read" in status["reason"]

    rig.until(lambda: any("cannot be read" in event["reason"] for event in client.seen("paused")), "a pause for the input")
    resumptions = len(client.seen("resumed"))
    for name in list(cluster.pids):
        cluster.kill(name)
        rig.until(lambda: not waits_for_its_input(), "a pause for the machine")
        cluster.start(name)
        rig.until(waits_for_its_input, "the job to have been tried again")
    cluster.kill(*cluster.pids)
    cluster.start(*cluster.pids)
    rig.until(waits_for_its_input, "the job to have been tried again")
    assert len(client.seen("resumed")) == resumptions

    cluster.kill(*cluster.pids)
    for path, content in blobs.items():
        path.write_bytes(content)
    cluster.start(*cluster.pids)
    cluster.finish(client, long_work.expected)
    assert len(client.seen("resumed")) > resumptions
