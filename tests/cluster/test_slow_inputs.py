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
