"""Input that answers slowly, beside input that does not answer."""

import threading

import numpy as np
import zarr

import rig


def test_a_job_whose_input_hangs_does_not_make_slow_input_pass_for_hung(bucket, up, tmp_path):
    for name in "hung", "slow":
        scores = np.random.default_rng(1).normal(size=(3, 32, 32)).astype("f4")
        zarr.create_array(tmp_path / f"in/{name}.zarr", data=scores, dimension_names=["band", "y", "x"])
    bucket.upload(tmp_path / "in")
    cluster, is_over = up(1, "--allow-read=s3://bucket"), threading.Event()
    delays = {"in/hung": rig.HANG_SECONDS, "in/slow": 6}
    bucket.meddle = lambda request: is_over.wait(delays.get(request.key.partition(".zarr/c/")[0], 0)) and None

    def submit(name):
        words = f"s3://bucket/in/{name}.zarr", "--scores", "logits", "--trust-input", "--max-rounds", 1, "--detach"
        return cluster.ask("label", *words)[0]["job"]

    try:
        hung = submit("hung")
        rig.until(lambda: cluster.count_in_logs(f"job {hung}: the input does not answer"), "the first job to hang")
        slow = submit("slow")
        rig.until(lambda: cluster.status(slow)["state"] == "done", "the second job")
        assert not cluster.count_in_logs(f"job {slow}: the input does not answer")
    finally:
        is_over.set()


def test_tiles_that_wait_for_one_slow_read_do_not_pass_for_hung(bucket, folders, tmp_path):
    """Two tiles share the guess at their seam, so one thread reads while the other waits for that guess."""
    scores = np.random.default_rng(1).normal(size=(3, 64, 128)).astype("f4")
    zarr.create_array(
        tmp_path / "in/a.zarr", data=scores, chunks=scores.shape, compressors=None, dimension_names=["band", "y", "x"]
    )
    bucket.upload(tmp_path / "in")
    cluster = folders().up("--nodes", 1, "--threads", 2, "--allow-read=s3://bucket")
    bucket.meddle = lambda request: request.trickle(scores.nbytes // 20) if ".zarr/c/" in request.key else None
    words = "--scores", "logits", "--trust-input", "--max-rounds", 1, "--tile", 64, "--shards", 2, "--detach"
    job = cluster.ask("label", "s3://bucket/in/a.zarr", *words)[0]["job"]
    has_hung = lambda: cluster.count_in_logs("the input does not answer")
    rig.until(lambda: cluster.status(job)["state"] == "done" or has_hung(), "the job")
    assert not has_hung()
