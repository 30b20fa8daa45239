"""What machines bring along that have missed a recovery."""

import threading

import jobs
import rig
from vouching import all_serve, call


def test_a_job_waits_for_an_upload_that_only_the_missing_machines_have(up, long_work):
    cluster = up(3)
    client = cluster.follow(*long_work.arguments, "--upload")
    client.advance(2)
    cluster.kill(*cluster.pids)
    for blob in cluster.disk("n3").glob("files/blob-*"):
        blob.unlink()
    cluster.start("n3")
    cluster.recover()
    cluster.add(), cluster.add()
    status = lambda: call(cluster, "n3", "GET", f"jobs/{client.id()}")[1] or {}
    assert rig.until(lambda: "upload" in str((it := status()).get("reason")) and it, "the reason")["state"] == "paused"
    cluster.start("n1", "n2")
    assert client.job().answer == long_work.expected.answer


def test_a_job_whose_publication_has_failed_stays_failed_though_the_other_side_had_published(up, bucket):
    cluster = up(3, "--allow-write=s3://bucket")
    is_map = lambda request: request.body.startswith(b"II")
    may_write = threading.Event()
    bucket.meddle = lambda request: is_map(request) and not may_write.wait(rig.HANG_SECONDS)
    all_serve(cluster, job := cluster.ask("label", "mosaic:64x64", "-o", "s3://bucket/map.tif", "--detach")[0]["job"])
    rig.until(lambda: cluster.has_written("n3", b"map.tif"), "n3's copy")
    cluster.kill("n3")
    cluster.add()
    may_write.set()
    end = lambda: rig.until(lambda: (state := cluster.status(job)["state"]) in ("done", "failed") and state, "the end")
    assert end() == "done"
    cluster.kill(*(missing := cluster.having("up")))

    bucket.objects.clear()
    jobs.succeed("label", "mosaic:64x64,seed=2", "-o", "s3://bucket/map.tif")
    cluster.start("n3")
    cluster.recover()
    cluster.add(), cluster.add()
    assert end() == "failed"
    cluster.start(*missing)
    rig.until(lambda: all("is left to import" in cluster.log_of(name) for name in missing), "the imports")
    assert end() == "failed"
