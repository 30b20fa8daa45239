"""Which nodes paint and store the pieces of a map."""

import os
import re
import subprocess
import threading
import time

import jobs
import network
import rig
from bucket import error


def test_a_worker_that_joins_late_and_fails_to_store_at_first_is_asked_to_store_again(bucket, up, tmp_path):
    """Until the worker has stored a chunk, the core node's are taken so slowly that the map lasts for two minutes."""
    cluster = up(1, "--allow-write=s3://bucket")
    has_begun, has_stored, turn, refusals = threading.Event(), threading.Event(), threading.Lock(), []

    def meddle(request):
        if request.command != "PUT" or not re.search(r"/labels/\d+\.\d+$", request.key):
            return None
        has_begun.set()
        if "Credential=worker/" not in request.headers["Authorization"]:
            with turn:
                has_stored.wait(0.5)
            return None
        refusals.append(time.monotonic())
        return error(403, "AccessDenied") if refusals[-1] < refusals[0] + 2 else has_stored.set()

    bucket.meddle = meddle
    words = "mosaic:8192x8192", "--max-rounds", 1, "-o", "s3://bucket/map.zarr", "--detach"
    job = cluster.ask("label", *words)[0]["job"]
    rig.until(has_begun.is_set, "the first chunk")
    options = {
        "data": tmp_path / "worker",
        "credentials": cluster.credentials,
        "listen": f"{network.loopback_address()}:9000",
        "join": cluster.addresses()[0],
        "cluster-id": cluster.get("node")["cluster"],
        "threads": 1,
        "allow-write": "s3://bucket",
    }
    command = jobs.command("node", "--worker", *(f"--{key}={value}" for key, value in options.items()))
    with subprocess.Popen(
        command, stderr=subprocess.DEVNULL, env=os.environ | {"AWS_ACCESS_KEY_ID": "worker"}
    ) as worker:
        try:
            rig.until(lambda: cluster.status(job)["state"] in ("done", "failed"), "the map")
        finally:
            worker.kill()
    assert cluster.status(job)["state"] == "done" and has_stored.is_set()


def test_a_capped_job_has_no_more_pieces_under_way_than_cores(bucket, up):
    cluster = up(2, "--allow-write=s3://bucket")
    under_way, counts = set(), []

    def meddle(request):
        if request.command == "PUT" and (leaf := re.search(r"/extras/.*/(\d+-\d+)$", request.key)):
            under_way.add(leaf[1])
            time.sleep(0.1)
            counts.append(len(under_way))
            under_way.discard(leaf[1])

    bucket.meddle = meddle
    cluster.ask("label", "mosaic:64x8192", "--max-rounds", 1, "--max-cores", 1, "-o", "s3://bucket/map.zarr")
    assert len(counts) >= 8 and max(counts) == 1
