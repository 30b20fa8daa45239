"""What was saved is kept: nothing is deleted for an error or by the time of day, and only a copy that can be read counts."""
import contextlib
import json
import os
import shutil
import signal
import struct
import time
import zlib
from pathlib import Path

import pytest

import jobs
import rig
from file_faults import FastClock, Faults
from users import piece_of, uploaded_grid, within

# A node stops counting a file that has given errors for 20 s, and looks at its files every 8 s.
SET_ASIDE_WITHIN_SECONDS = 45

# The leader looks for jobs whose lifetime is over every 5 s.
TWO_LOOKS_SECONDS = 11


@pytest.fixture
def model(tmp_path):
    """The arguments of a job of five rounds."""
    (tmp_path / "model").mkdir()
    return rig.write_frustrated(tmp_path / "model", 128, seed=3), "--tile", 32, "--tolerance", 0, "--max-rounds", 5


def archived(cluster, *arguments):
    """Runs a job until only its results are left, and gives its name and its labels."""
    client = cluster.follow(*arguments)
    labels = client.job().labels
    rig.until(lambda: cluster.count_in_logs(f"job {client.id()} is archived"), "the job to be archived")
    assert cluster.status(client.id())["confirmed"], "an answer waits until all that was decided is committed"
    return client.id(), labels


def copies(cluster):
    """How many copies of shards the leader counts on each node."""
    names = {node["address"]: name for name, node in cluster.nodes().items()}
    return {names[node["address"]]: node["copies"] for node in cluster.get("usage")}


def blobs_of(cluster, name):
    return {path.name for path in (cluster.disk(name) / "files").glob("blob-*") if path.stat().st_size}


def holders(cluster, blob):
    return {name for name in cluster.pids if blob in blobs_of(cluster, name)}


def uploaded(cluster, model):
    """Runs a job on an upload, and gives its labels and a blob that has come to be on three nodes."""
    labels = cluster.follow(*model, "--upload").job().labels
    blob = min(set().union(*(blobs_of(cluster, name) for name in cluster.pids)))
    rig.until(lambda: len(holders(cluster, blob)) == 3, "three copies of the upload")
    return labels, blob


def lose_all_results(cluster):
    cluster.kill(*cluster.pids)
    for name in cluster.pids:
        shutil.rmtree(cluster.disk(name) / "files")
    cluster.start(*cluster.pids)


@pytest.mark.parametrize("restarts", [False, True], ids=["running", "starting"])
def test_a_long_outage_of_all_disks_destroys_nothing(faults, up, model, restarts):
    """R1, A10. No byte is harmed, and the input is gone, so the result cannot be recomputed."""
    cluster = up(3)
    job, labels = archived(cluster, *model)
    shutil.rmtree(model[0])
    if restarts:
        cluster.kill(*cluster.pids)
    for name in cluster.pids:
        faults.add("fail", f"{cluster.disk(name)}/files/0")
    if restarts:
        cluster.start(*cluster.pids)
    logs = list(cluster.folder.glob("logs/*.log"))
    have_given_up = within(SET_ASIDE_WITHIN_SECONDS, lambda: all("until it can be read" in log.read_text() for log in logs))
    faults.mend()
    assert cluster.fetch(job).tobytes() == labels.tobytes()
    assert have_given_up, "the outage was too short"


def test_results_and_uploads_on_a_dead_disk_are_copied_again(faults, up, model):
    """R2. One disk dies for good under a node that lives on, in a cluster with nothing to write."""
    cluster = up(4)
    archived(cluster, *model, "--upload", "--shards", 1)
    blobs = set().union(*(blobs_of(cluster, name) for name in cluster.pids))
    victim = next(name for name, count in copies(cluster).items() if count and blobs_of(cluster, name))
    faults.disk("fail", cluster, victim)
    healthy = [name for name in cluster.pids if name != victim]
    rig.until(lambda: all(copies(cluster).get(name) for name in healthy), "three healthy copies of the result")
    rig.until(lambda: all(blobs_of(cluster, name) == blobs for name in healthy), "three healthy copies of the upload")


def test_an_upload_that_is_confirmed_is_on_the_disks(up, model):
    """R8. The files of an upload vanish under running nodes, and the user uploads the model again."""
    cluster = up(3)
    labels, _ = uploaded(cluster, model)
    for path in cluster.folder.glob("n*/files/blob-*"):
        path.unlink()
    assert cluster.follow(*model, "--upload").job().labels.tobytes() == labels.tobytes()


@pytest.mark.parametrize("loss", ["missing", "unreadable"])
def test_a_node_that_has_lost_a_file_of_an_upload_can_leave(faults, up, model, loss):
    """R8."""
    cluster = up(4)
    _, blob = uploaded(cluster, model)
    victim = min(holders(cluster, blob))
    path = cluster.disk(victim) / "files" / blob
    if loss == "missing":
        path.unlink()
    else:
        faults.add("fail", path, group=cluster.pids[victim])
    cluster.leave(victim)
    assert not cluster.disk(victim).exists() and len(holders(cluster, blob)) >= 2


def test_an_upload_that_takes_over_an_hour_is_whole(folders, their_etcd, tmp_path, monkeypatch):
    """R15. The client stands still in the middle of its upload while the node's time passes, as on a thin line."""
    cluster, clock = folders(), FastClock(tmp_path / "clock")
    with monkeypatch.context() as patch:
        for name, value in clock.environment.items():
            patch.setenv(name, value)
        faults = Faults(tmp_path / "faults", patch)
        patch.setenv("LD_PRELOAD", f"{clock.environment['LD_PRELOAD']} {os.environ['LD_PRELOAD']}")
        cluster.up("--nodes", 1, "--threads", 2, "--etcd", ",".join(their_etcd.urls))
    (tmp_path / "model").mkdir()
    arguments = (rig.write_frustrated(tmp_path / "model", 512, seed=3), "--tile", 32, "--max-rounds", 1)
    expected = cluster.follow(*arguments, "--upload")
    expected.job()
    blobs = sorted((cluster.disk("n1") / "files").glob("blob-*"), key=lambda path: path.stat().st_mtime_ns)
    cluster.ask("forget", expected.id())

    # The node cannot confirm the last piece, so the second upload is held just before its end.
    faults.add("fail", blobs[-1])
    client = cluster.follow(*arguments, "--upload")
    rig.until(lambda: cluster.count_in_logs(blobs[-1].name), "the upload to reach its last piece")
    os.kill(client.process.pid, signal.SIGSTOP)
    faults.mend()
    with clock.racing():
        rig.until(lambda: not blobs[0].exists(), "the first piece to expire")
    assert not client.events
    os.kill(client.process.pid, signal.SIGCONT)
    assert client.job().answer == expected.job().answer


def test_a_job_that_names_a_blob_which_no_node_has_is_refused(up):
    """R15."""
    cluster = up(1)
    model = uploaded_grid("lost", ["ab" * 32], 32)
    response, body = cluster.call(cluster.addresses()[0], "POST", "jobs", {"key": "a", "model": model})
    assert response.status == 404 and b"ab" * 32 in body
    assert not cluster.jobs()


@pytest.mark.parametrize("before, after", [("+0d", "+30d"), ("-30d", "+0d")], ids=["set ahead", "started behind"])
def test_the_time_of_day_neither_shortens_nor_lengthens_a_lifetime(folders, tmp_path, monkeypatch, before, after):
    """R12, H7. The clock is a month ahead after the job's end. Or it was a month behind when the node started."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None) or pytest.skip("it needs libfaketime")
    cluster, clock = folders(), tmp_path / "clock"
    clock.write_text(before)
    settings = dict(LD_PRELOAD=library, FAKETIME_TIMESTAMP_FILE=clock, FAKETIME_CACHE_DURATION=1, FAKETIME_DONT_FAKE_MONOTONIC=1)
    with monkeypatch.context() as patch:
        for name, value in settings.items():
            patch.setenv(name, str(value))
        cluster.up("--nodes", 1, "--threads", 1)
    lasting = cluster.follow("mosaic:64x64,seed=1", "--forget-after", "7d")
    labels = lasting.job().labels
    clock.write_text(after)
    brief = cluster.ask("label", "mosaic:64x64", "--forget-after", f"{TWO_LOOKS_SECONDS}s", "--detach")[0]["job"]
    submitted = time.monotonic()
    rig.until(lambda: brief not in [job["job"] for job in cluster.get("jobs")], "the short lifetime to end")
    assert cluster.fetch(lasting.id()).tobytes() == labels.tobytes()
    assert time.monotonic() - submitted > TWO_LOOKS_SECONDS / 2


def test_a_lifetime_goes_on_through_restarts(up):
    """R12. No node runs for as long as the lifetime."""
    cluster = up(1)
    cluster.follow("mosaic:64x64", "--forget-after", "12s").job()

    def is_gone_after_a_restart():
        cluster.down()
        cluster.up()
        return within(8, lambda: not cluster.get("jobs"))

    rig.until(is_gone_after_a_restart, "the lifetime to end")


def test_a_node_that_has_handed_nothing_over_keeps_its_disk(up, model):
    """K3. With one replica, the stopped node has the only copy of a part of the upload."""
    cluster = up(4, "--replicas", 1)
    job, labels = archived(cluster, *model, "--upload")
    name = max(cluster.pids, key=copies(cluster).get)
    cluster.kill(name)
    refused = jobs.run("cluster", "leave", cluster.folder, name, timeout=rig.HANG_SECONDS)
    assert refused.returncode == 1 and "its disk is kept" in refused.stderr
    cluster.start(name)
    cluster.leave(name)
    assert not cluster.disk(name).exists()
    assert cluster.fetch(job).tobytes() == labels.tobytes()


@pytest.mark.parametrize("files", ["*.log", "blob-*"])
def test_a_node_whose_last_copies_are_away_keeps_its_disk(up, model, tmp_path, files):
    """R33. With one replica, the node's files vanish as on a volume that is unmounted, and come back later."""
    cluster = up(4, "--replicas", 1)
    job, labels = archived(cluster, *model, "--upload")
    name = max(cluster.pids, key=copies(cluster).get if files == "*.log" else lambda name: len(blobs_of(cluster, name)))
    blobs = set().union(*(blobs_of(cluster, name) for name in cluster.pids))
    cluster.freeze(name)
    away = {path: shutil.move(path, tmp_path / path.name) for path in list((cluster.disk(name) / "files").glob(files))}
    cluster.thaw(name)
    refused = jobs.run("cluster", "leave", cluster.folder, name, timeout=rig.HANG_SECONDS)
    assert away and refused.returncode == 1 and "its disk is kept" in refused.stderr
    for path, moved in away.items():
        shutil.move(moved, path)
    cluster.start(name)
    cluster.leave(name)
    assert set().union(*(blobs_of(cluster, name) for name in cluster.pids)) == blobs
    assert cluster.fetch(job).tobytes() == labels.tobytes()


def test_a_stopped_node_whose_disk_is_gone_can_be_removed(up):
    """K3."""
    cluster = up(4)
    cluster.kill("n4")
    cluster.wipe("n4")
    cluster.leave("n4")
    assert list(cluster.nodes()) == ["n1", "n2", "n3"]


def test_a_cluster_whose_folder_was_moved_can_be_stopped(up):
    """K14."""
    cluster = up(1)
    moved = cluster.folder.rename(cluster.folder.with_name("moved"))
    try:
        rig.succeed("cluster", "down", moved)
        assert not rig.processes_in(*cluster.pids.values())
    finally:
        moved.rename(cluster.folder)


def forged_frame(salt):
    """A whole frame of a node's log, if that has this salt. It says that etcd has lost commits, which halts the cluster."""
    key = b"\x81\xa9Watermark\x82\xa6serial\xcd\xff\xff\xa4term\x01"
    rest = struct.pack("<II", len(key), 0) + salt + key
    return b"sEaM" + struct.pack("<I", zlib.crc32(rest)) + rest


@pytest.mark.parametrize("knows_salt", [False, True], ids=["guessed", "control"])
def test_a_flipped_byte_does_not_turn_a_users_text_into_records(up, knows_salt):
    """R20. One forgery has no salt, as in the format of 0.2.0, and the other a guessed one, or in the control the true one.

    A frame is not UTF-8, so they are written over the text on the disk."""
    cluster = up(3)
    address, victim = cluster.addresses()[0], cluster.workers()[0]
    blob = json.loads(cluster.call(address, "POST", "blobs", piece_of(32))[1])
    text = b"my model " + b"x" * len(forged_frame(b"") + forged_frame(bytes(8)))
    model = uploaded_grid(text.decode(), [blob], 32)
    response, body = cluster.call(address, "POST", "jobs", {"key": "a", "model": model})
    assert response.status == 200, body
    segments = lambda: [path for path in (cluster.disk(victim) / "files").glob("*.log") if text in path.read_bytes()]
    rig.until(segments, "the job to reach the node's disk")
    cluster.kill(victim)
    for path in segments():
        salt = struct.pack("<Q", int(path.stem.split("-")[1], 16) if knows_salt else 0)
        path.write_bytes(path.read_bytes().replace(text, b"my mudel " + forged_frame(b"") + forged_frame(salt), 1))
    cluster.start(victim)
    is_believed = lambda: cluster.recover()["recovered"]
    if knows_salt:
        rig.until(is_believed, "the forgery to be believed")
        return
    rig.until(lambda: cluster.nodes()[victim]["trouble"] is None, "the node to join again")
    cluster.follow("mosaic:64x64,seed=1").job()
    assert not is_believed()


def test_a_lost_result_is_made_again_though_the_leader_cannot_read_the_input(faults, up, model):
    """R5."""
    cluster = up(4)
    job, labels = archived(cluster, *model)
    lose_all_results(cluster)
    rig.until(lambda: len(cluster.having("up")) == 4 and cluster.status(job)["confirmed"], "all nodes to be back")
    leader = cluster.leader()
    faults.add("fail", model[0], group=cluster.pids[leader])
    fetch = lambda: jobs.run("fetch", job, "-o", cluster.folder / "again.npy", "--cluster", cluster.folder, timeout=rig.HANG_SECONDS)
    rig.until(lambda: fetch().returncode == 0, "the result")
    assert jobs.load(cluster.folder / "again.npy").tobytes() == labels.tobytes()
    assert cluster.leader() != leader


def test_outputs_that_are_lost_before_their_job_is_archived_get_a_final_refusal(up, model):
    """R10. The input has changed. A job is not archived while somebody is about to fetch it, or for 8 s after."""
    cluster = up(3)
    client = cluster.follow(*model)
    client.job()
    best = cluster.get(f"jobs/{client.id()}/best")["round"]
    cluster.freeze(*cluster.pids)
    assert not cluster.count_in_logs("is archived"), "the fault came too late"
    rig.write_frustrated(model[0], 128, seed=4)
    lose_all_results(cluster)

    def final_status():
        with contextlib.suppress(ConnectionError):
            response, _ = cluster.call(cluster.addresses()[0], "POST", f"jobs/{client.id()}/rounds/{best}/tiles", [0])
            return response.status != 503 and response.status

    assert rig.until(final_status, "a final refusal") == 409


def test_a_job_publishes_its_output_although_its_upload_is_out_of_reach_for_a_while(faults, folders, work, tmp_path):
    """H3. The confidence is painted from the model. The output's folder hangs until the upload has been taken away."""
    (out := tmp_path / "out").mkdir()
    cluster = folders().up("--nodes", 3, "--threads", 1, "--allow-write", out, roots=())
    job = cluster.ask("label", *work.arguments, "--upload", "--detach", "-o", out / "map.tif", "--confidence", out / "sure.tif")[0]["job"]
    faults.add("hang", out)
    state = lambda: cluster.status(job)["state"]
    rig.until(lambda: state() == "publishing", "the job to publish")
    cluster.kill(*cluster.pids)
    faults.mend()
    blobs = {path: path.read_bytes() for path in cluster.folder.glob("n*/files/blob-*")}
    for path in blobs:
        path.unlink()
    tries = cluster.count_in_logs("is publishing")
    cluster.start(*cluster.pids)
    rig.until(lambda: cluster.count_in_logs("is publishing") > tries, "the next leader to publish")
    assert not within(10, lambda: state() != "publishing"), cluster.status(job)

    cluster.kill(*cluster.pids)
    for path, content in blobs.items():
        path.write_bytes(content)
    cluster.start(*cluster.pids)
    rig.until(lambda: state() in ("done", "failed"), "the job to end")
    assert state() == "done" and (out / "map.tif").exists() and (out / "sure.tif").exists()


def test_a_folder_of_a_later_release_is_refused_and_left_untouched(up):
    cluster = up(3)
    cluster.follow("mosaic:64x64").job()
    cluster.down()
    for marker in list(cluster.folder.glob("n*/format-*")):
        marker.rename(marker.with_name("format-99"))
    # A node that has kept nothing yet still has the data of its member of etcd.
    shutil.rmtree(cluster.disk("n2") / "files")
    listing = lambda: {path: (path.stat().st_mtime_ns, path.stat().st_ctime_ns, path.stat().st_size) for path in cluster.folder.rglob("*")}
    before = listing()
    nodes = [("node", "--data", cluster.disk(name), "--credentials", cluster.credentials) for name in ("n1", "n2")]
    local = [("cluster", "up", cluster.folder), ("cluster", "add", cluster.folder), ("cluster", "start", cluster.folder, "n1")]
    for command in *nodes, *local, ("label", "mosaic:64x64", "-o", cluster.folder.parent / "x.npy", "--state", cluster.disk("n1")):
        process = jobs.run(*command, timeout=rig.HANG_SECONDS)
        assert process.returncode in (1, 2) and "another version of Seamline wrote it" in process.stderr, (command, process.stderr)
    assert listing() == before


def test_a_node_starts_though_the_size_of_one_file_cannot_be_read(faults, up, model):
    """R28. A rule for the bare name also strikes when the folder is listed."""
    cluster = up(1)
    archived(cluster, *model)
    cluster.kill("n1")
    faults.add("fail", min((cluster.disk("n1") / "files").glob("*.log")).name)
    cluster.start("n1")
    assert within(SET_ASIDE_WITHIN_SECONDS, lambda: cluster.count_in_logs("until it can be read"))


def test_files_whose_sizes_could_not_be_read_are_whole_once_the_error_passes(faults, up, model):
    """R28."""
    cluster = up(1)
    job, labels = archived(cluster, *model, "--upload")
    cluster.kill("n1")
    blobs = blobs_of(cluster, "n1")
    for path in (cluster.disk("n1") / "files").iterdir():
        faults.add("fail", path.name)
    elections = cluster.count_in_logs("the leader is")
    cluster.start("n1")
    rig.until(lambda: cluster.count_in_logs("the leader is") > elections, "the node to take part")
    faults.mend()
    assert cluster.fetch(job).tobytes() == labels.tobytes()
    assert cluster.count_in_logs("can be read again") and not cluster.count_in_logs("is damaged")
    assert blobs_of(cluster, "n1") == blobs


def test_files_that_were_moved_and_linked_are_still_read(up, model, tmp_path):
    """R36. A listing gives the length of the link."""
    cluster = up(1)
    job, labels = archived(cluster, *model, "--upload")
    cluster.kill("n1")
    blobs = blobs_of(cluster, "n1")
    for path in list((cluster.disk("n1") / "files").iterdir()):
        path.symlink_to(shutil.move(path, tmp_path / path.name))
    cluster.start("n1")
    assert cluster.fetch(job).tobytes() == labels.tobytes()
    assert blobs_of(cluster, "n1") == blobs and not cluster.count_in_logs("is damaged")
    assert not cluster.count_in_logs("recomputed")
