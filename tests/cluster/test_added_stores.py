"""A job that was unfinished when its cluster got a store moves there, with the rounds that it has saved."""

import shutil

import pytest

import corpus
import rig
from test_stored_clusters import unpack  # noqa: F401

STORE = "--store", "s3://bucket/state"


def lose_every_disk(cluster):
    names = list(cluster.pids)
    cluster.kill(*names)
    cluster.wipe(*names)
    cluster.start(*names)
    cluster.recover()


def test_the_rounds_of_a_running_job_outlast_the_disks_and_its_input(bucket, up, tmp_path):
    (folder := tmp_path / "model").mkdir()
    model = rig.write_frustrated(folder, 64, seed=2), "--tile", 16, "--tolerance", 0, "--shards", 4
    cluster = up(1)
    job = cluster.ask("label", *model, "--max-rounds", 10**6, "--patience", 10**6, "--detach")[0]["job"]
    rig.until(lambda: cluster.status(job)["saved_round"] > 0, "a round")
    before = cluster.up(*STORE).status(job)["saved_round"]
    rig.until(lambda: cluster.status(job)["saved_round"] > before + 3, "further rounds")
    seen = cluster.status(job)["saved_round"]
    assert not cluster.count_in_logs("rewinding")

    cluster.kill("n1")
    shutil.rmtree(folder)
    cluster.wipe("n1")
    cluster.start("n1")
    cluster.recover()
    report = cluster.ask("fetch", job, "-o", tmp_path / "again.npy")[-1]
    assert cluster.status(job)["saved_round"] >= seen and report["round"] > 0


@pytest.mark.parametrize("release", ["0.5.0"])
def test_a_job_that_no_node_can_run_moves_too(bucket, unpack, tmp_path):  # noqa: F811
    cluster = unpack("cluster").up("--reset-roots", *STORE)
    expected = cluster.expected["jobs"]["unfinished"]
    job = expected["status"]["job"]
    rig.until(lambda: cluster.count_in_logs(f"job {job}: its logs have moved"), "the move")
    rig.until(lambda: cluster.ask("share", job, "viewer"), "a later commit")
    lose_every_disk(cluster)
    cluster.ask("fetch", job, "-o", tmp_path / "saved.npy")
    assert corpus.digest_of_file(tmp_path / "saved.npy") == expected["digest"]
