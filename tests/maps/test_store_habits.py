"""Answers that the clouds' stores document, and the ways in which people keep their keys. Every store is a mock."""

import json
import os
import socket
import subprocess
import threading
import time

import numpy as np
import pytest

import jobs
import rasters
import stores
from bucket import Bucket, error
from rasters import LOGITS

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def bucket(tmp_path):
    server = Bucket(tmp_path)
    server.upload(rasters.write(tmp_path / "a.tif", rasters.speckled(8, 60, 50)[1]))
    with stores.serving(server):
        yield server


def label(bucket, *flags, **env):
    """The program gets nothing of the test's own environment, so that it can find no other store."""
    command = jobs.command(
        "label", "s3://bucket/a.tif", *LOGITS, "--threads", 2, *(flags or ("-o", "s3://bucket/map.tif"))
    )
    return subprocess.run(command, env=bucket.env | env, capture_output=True, text=True, timeout=400)


def assert_published(process, bucket, folder):
    assert process.returncode == 0, process.stderr
    (folder / "copy.tif").write_bytes(bucket.objects["map.tif"][0])
    assert (rasters.read(folder / "copy.tif") == jobs.label(folder / "a.tif", *LOGITS).labels).all()


def writes_the_map(request):
    return request.command in ("PUT", "POST") and request.key == "map.tif"


def configure(bucket, folder, text, name="config"):
    for variable in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
        bucket.env.pop(variable, None)
    (folder / ".aws").mkdir(exist_ok=True)
    (folder / "new").write_text(text)
    (folder / "new").replace(folder / ".aws" / name)


def test_a_job_outlasts_a_minute_of_throttling(bucket, tmp_path):
    times = []

    def throttle(request):
        if writes_the_map(request):
            times.append(time.monotonic())
            return error(503, "SlowDown") if times[-1] - times[0] < 60 else None

    bucket.meddle = throttle
    assert_published(label(bucket), bucket, tmp_path)
    assert times[-1] - times[0] >= 60


@pytest.mark.parametrize(
    "answer", [(400, "RequestTimeout"), (409, "ConditionalRequestConflict"), (200, "ServiceUnavailable")], ids=str
)
def test_every_write_is_repeated_after_a_passing_failure(bucket, tmp_path, answer):
    met = set()

    def fail_each_once(request):
        if request.command in ("PUT", "POST") and (request.command, request.path) not in met:
            met.add((request.command, request.path))
            return error(*answer)

    bucket.meddle = fail_each_once
    assert_published(label(bucket), bucket, tmp_path)
    assert len(met) > 1


@pytest.mark.parametrize("source", ["file", "process"])
@pytest.mark.parametrize("delay", [0, 3])
def test_keys_are_read_again_when_they_expire(bucket, tmp_path, source, delay):
    def issue(token):
        if source == "file":
            keys = f"aws_access_key_id=test\naws_secret_access_key=test\naws_session_token={token}"
            configure(bucket, tmp_path, f"[default]\n{keys}\n", "credentials")
        else:
            keys = {"Version": 1, "AccessKeyId": "test", "SecretAccessKey": "test", "SessionToken": token}
            configure(bucket, tmp_path, json.dumps(keys), "my keys.json")

    def expire(request):
        if writes_the_map(request) and has_expired.acquire(blocking=False):
            threading.Timer(delay, issue, ["second"]).start()
        is_old = request.headers["x-amz-security-token"] == "first"
        return error(400, "ExpiredToken") if has_expired.locked() and is_old else None

    has_expired, bucket.meddle = threading.Lock(), expire
    configure(bucket, tmp_path, f'[default]\ncredential_process = "cat" "{tmp_path}/.aws/my keys.json"\n')
    issue("first")
    assert_published(label(bucket), bucket, tmp_path)
    assert has_expired.locked()


def test_a_request_that_is_signed_again_passes_a_server_that_checks_signatures(bucket, tmp_path):
    for name, secret in [("now", "stale"), ("next", stores.SECRET)]:
        keys = {"AccessKeyId": stores.KEY if name == "next" else "STALE", "SecretAccessKey": secret}
        (tmp_path / name).write_text(json.dumps(keys))
    (tmp_path / "issue.sh").write_text(f"cd '{tmp_path}' && cat now && cp next now")
    configure(bucket, tmp_path, f"[default]\ncredential_process = sh {tmp_path}/issue.sh\n")
    with stores.strict_s3("bucket", tmp_path / "store") as s3:
        s3.client.put_object(Bucket="bucket", Key="a.tif", Body=bucket.objects["a.tif"][0])
        process = label(bucket, AWS_ENDPOINT_URL=s3.env()["AWS_ENDPOINT_URL"])
        assert process.returncode == 0 and "map.tif" in s3.keys(), process.stderr


def test_a_part_that_is_still_being_sent_does_not_time_out(bucket, tmp_path):
    """A part flows steadily for 8 s, and a write may stand still for 6 s."""
    scores = np.random.default_rng(0).normal(size=(5, 768, 768)).astype("float32")
    model = rasters.write(tmp_path / "large.tif", scores)
    bucket.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    lengths = []
    bucket.bytes_a_second, bucket.meddle = 1 << 20, lambda request: lengths.append(len(request.body))
    env = bucket.env | {"SEAMLINE_STORE_TIMEOUT": "2"}
    rasters.run("marginals", model, "--scores", "logits", "--smoothing", 0, "-o", "s3://bucket/map.tif", env=env)
    assert max(lengths) >= 8 << 20 and "map.tif" in bucket.objects


@pytest.mark.parametrize(
    "text, words",
    [
        ("[profile team]\nsso_session = work\n", "credential_process"),
        ("[profile team]\nrole_arn = arn:aws:iam::1:role/maps\nsource_profile = me\n", "credential_process"),
        ("[profile other]\nregion = eu-west-1\n", "no profile team"),
        ("[profile team\nendpoint_url = x\n", ".aws/config"),
    ],
)
def test_the_machines_role_never_stands_in_for_a_profile(bucket, tmp_path, text, words):
    requests = []
    bucket.meddle = requests.append
    configure(bucket, tmp_path, text)
    process = label(bucket, "--dry-run", AWS_PROFILE="team")
    assert process.returncode == 2 and words in process.stderr and not requests, process.stderr


def test_a_profiles_services_name_the_endpoint(bucket, tmp_path):
    with stores.serving(other := Bucket(tmp_path)):
        text = f"""[default]
aws_access_key_id = test
aws_secret_access_key = test
endpoint_url = {other.url}
services = ours
[services ours]
sts =
  endpoint_url = {other.url}
s3 =
  endpoint_url = {bucket.env.pop("AWS_ENDPOINT_URL")}
sqs =
  endpoint_url = {other.url}
"""
        configure(bucket, tmp_path, text)
        assert_published(label(bucket), bucket, tmp_path)


def test_a_mistyped_endpoint_is_given_up_long_before_a_busy_store_would_be(bucket):
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        began = time.monotonic()
        process = label(bucket, "--dry-run", AWS_ENDPOINT_URL=f"http://127.0.0.1:{deaf.getsockname()[1]}")
    assert process.returncode != 0 and "refused" in process.stderr and time.monotonic() - began < 120


def test_a_cluster_does_not_take_a_listing_of_many_pages_for_a_hang(bucket, tmp_path):
    """Each page comes within 0.2 s, and there are 100, as for 100,000 chunks in S3."""
    data = rasters.as_xarray(rasters.speckled(8, 60, 50)[1])
    data.logits.encoding["chunks"] = (5, 6, 5)
    data.to_zarr(tmp_path / "a.zarr", zarr_format=2)
    bucket.upload(tmp_path / "a.zarr")
    bucket.page, bucket.meddle = 1, lambda request: time.sleep(0.2 * ("list-type" in request.query))
    team, flags = tmp_path / "team", ("--nodes", 3, "--threads", 1, "--memory", "1GiB", "--allow-read", "s3://bucket")
    try:
        jobs.succeed("cluster", "up", team, *flags, env=bucket.env)
        command = jobs.command("label", "s3://bucket/a.zarr", *LOGITS, "-o", tmp_path / "map.tif", "--cluster", team)
        process = subprocess.run(command, env=os.environ | bucket.env, capture_output=True, text=True, timeout=420)
    finally:
        jobs.run("cluster", "down", team)
    assert process.returncode == 0, process.stderr
    assert not [word for word in ("hangs", "paused", "uploaded") if word in process.stderr]
