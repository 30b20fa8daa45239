"""A detached job publishes its map and its confidence, or leaves the old map its own."""

import threading

import pytest

import jobs
import rig
import stores
from bucket import Bucket, error
from outputs import StoredFolder


@pytest.mark.parametrize("end", ["refused", "cancelled", "cancelled for another"])
@pytest.mark.parametrize("is_committed", [False, True], ids=["before its commit", "after it"])
def test_a_job_that_ends_early_publishes_both_outputs_or_neither(folders, tmp_path, monkeypatch, end, is_committed):
    with stores.serving(bucket := Bucket(tmp_path)):
        store, struck, healed = StoredFolder(tmp_path, bucket), threading.Event(), threading.Event()
        for name, value in bucket.env.items():
            monkeypatch.setenv(name, value)
        cluster = folders().up("--nodes", 1, "--threads", 1, "--allow-write", "s3://bucket")
        to = "-o", store.url("map.tif"), "--confidence", store.url("sure.tif")
        detach = lambda seed: cluster.ask("label", f"mosaic:20x20,seed={seed}", *to, "--detach")[0]["job"]
        jobs.output_of(store.run("label", "mosaic:20x20,seed=1", *to))
        before = store.files()["sure.tif"]

        def hold(request):
            is_held = "/sure.tif/kept/" in request.key if is_committed else request.key.endswith("/handover.json")
            if request.command == "PUT" and is_held and not healed.is_set():
                return struck.set() or error(503, "SlowDown")

        bucket.meddle = hold
        job = detach(2)
        assert struck.wait(rig.HANG_SECONDS)
        if end == "refused":
            store.write("map.tif", b"the only copy")
        else:
            cluster.ask("cancel", job)
            rig.until(lambda: ".seamline/map.tif/log/00000005.json" in store.files(), "the withdrawal or the commit")
        later = end == "cancelled for another" and detach(3)
        healed.set()
        rig.until(lambda: cluster.status(job)["state"] in ("done", "failed", "cancelled"), "the end")
        status = cluster.status(job)
        state = "done" if is_committed else "failed" if end == "refused" else "cancelled"
        assert (status["state"], status["output"]["published"]) == (state, is_committed)
        assert (b"the only copy" in store.files().values()) == (end == "refused")
        if later:
            rig.until(lambda: cluster.status(later)["state"] == "done", "the later job")
        if later or is_committed:
            seed = b"seed=3" if later else b"seed=2"
            assert [seed in store.files()[name] for name in ("map.tif", "sure.tif")] == [True, True]
        else:
            is_as_before = store.files()["sure.tif"] == before
            assert is_as_before and store.kept("sure.tif") == {"1": "current"}
