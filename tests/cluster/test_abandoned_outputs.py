"""A detached job that publishes no map leaves the old one its confidence."""

import threading

import pytest

import jobs
import rig
import stores
from bucket import Bucket, error
from outputs import StoredFolder


@pytest.mark.parametrize("end", ["refused", "cancelled", "cancelled for another"])
def test_the_confidence_of_a_job_that_ends_before_its_map_is_undone(folders, tmp_path, monkeypatch, end):
    with stores.serving(bucket := Bucket(tmp_path)):
        store, struck, healed = StoredFolder(tmp_path, bucket), threading.Event(), threading.Event()
        for name, value in bucket.env.items():
            monkeypatch.setenv(name, value)
        cluster = folders().up("--nodes", 1, "--threads", 1, "--allow-write", "s3://bucket")
        to = "-o", store.url("map.tif"), "--confidence", store.url("sure.tif")
        detach = lambda seed: cluster.ask("label", f"mosaic:20x20,seed={seed}", *to, "--detach")[0]["job"]
        jobs.output_of(store.run("label", "mosaic:20x20,seed=1", *to))
        before = store.files()["sure.tif"]

        def hold_the_install(request):
            if request.command == "PUT" and "/sure.tif/kept/" in request.key and not healed.is_set():
                return struck.set() or error(503, "SlowDown")

        bucket.meddle = hold_the_install
        job = detach(2)
        assert struck.wait(rig.HANG_SECONDS)
        if end == "refused":
            store.write("map.tif", b"the only copy")
        else:
            cluster.ask("cancel", job)
            rig.until(lambda: ".seamline/map.tif/log/00000005.json" in store.files(), "the withdrawal")
        later = end == "cancelled for another" and detach(3)
        healed.set()
        rig.until(lambda: cluster.status(job)["state"] in ("failed", "cancelled"), "the end")
        if later:
            rig.until(lambda: cluster.status(later)["state"] == "done", "the later job")
            assert [b"seed=3" in store.files()[name] for name in ("map.tif", "sure.tif")] == [True, True]
        else:
            is_as_before = store.files()["sure.tif"] == before
            assert is_as_before
