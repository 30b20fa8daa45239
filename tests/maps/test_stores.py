"""Input and output over https://, s3://, gs:// and az://, with real servers on loopback."""
import contextlib
import itertools
import os
import signal
import subprocess
import threading
import json
import shutil
import time
import uuid

import numpy as np
import pytest
import xarray

import jobs
import rasters
import stores
from rasters import LOGITS
from writers import without_logs, writes_of

pytestmark = pytest.mark.filterwarnings("ignore")

MODELS = ["cog.tif", "strips by band.tif", "jpeg.tif", "a.vrt", "v2.zarr", "v3.zarr"]
QUICK = {"SEAMLINE_STORE_TIMEOUT": "1"}


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    folder, scores = tmp_path_factory.mktemp("files"), rasters.speckled(8, 300, 280)[1]
    rasters.write(folder / "cog.tif", scores, "COG", blocksize=128)
    rasters.write(folder / "strips by band.tif", scores, interleave="band")
    rasters.write(folder / "jpeg.tif", np.uint8(scores[:3] + 50), compress="jpeg", tiled=True)
    rasters.write_mosaic(folder / "a.vrt", scores, [100], [200], compress="zstd")
    data = rasters.as_xarray(scores)
    data.to_zarr(folder / "v2.zarr", zarr_format=2)
    data.logits.encoding |= {"chunks": (5, 128, 128), "shards": (5, 256, 256)}
    data.to_zarr(folder / "v3.zarr", zarr_format=3)
    return folder


@pytest.fixture
def s3(files):
    with stores.s3(uuid.uuid4().hex) as store:
        store.upload(files)
        yield store


def test_every_format_from_s3(files, s3):
    for name in MODELS:
        assert jobs.label(f"{s3.url}/{name}", *LOGITS, env=s3.env()).answer == jobs.label(files / name, *LOGITS).answer, name
    assert "no such raster" in rasters.refusal("label", f"{s3.url}/absent.tif", *LOGITS, "--dry-run", env=s3.env())


def assert_reads_and_writes(files, url, env):
    for name in [*MODELS, "parts/*.tif"]:
        assert jobs.label(f"{url}/{name}", *LOGITS, env=env).answer == jobs.label(files / name, *LOGITS).answer, name
    assert "no such raster" in rasters.refusal("label", f"{url}/absent.tif", *LOGITS, "--dry-run", env=env)
    for ending in ("tif", "vrt", "zarr") * 2:
        rasters.run("label", files / "cog.tif", *LOGITS, "-o", f"{url}/out.{ending}", env=env)
        pinned = jobs.label("mosaic:300x280,seed=1", "--pins", f"{url}/out.{ending}", env=env)
        assert (pinned.labels == jobs.label(files / "cog.tif", *LOGITS).labels).all()


def test_gs_in_and_out(files, s3):
    """Google's XML API is S3's, so this checks our names and requests, but neither Google's signing nor its own habits."""
    s3.client.put_bucket_policy(Bucket=s3.bucket, Policy=json.dumps({"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": "*"}]}))
    assert_reads_and_writes(files, f"gs://{s3.bucket}", {"STORAGE_EMULATOR_HOST": f"http://127.0.0.1:{s3.port}"})


@pytest.mark.skipif(not shutil.which("azurite-blob"), reason="needs Azurite: run `tools/need.sh azure`")
def test_az_in_and_out(files):
    with stores.azure(shutil.which("azurite-blob"), "maps", files) as env:
        assert_reads_and_writes(files, "az://maps", env)
        wrong = {name: value.replace("Eby8", "AAAA") for name, value in env.items()}
        assert "check the keys" in rasters.refusal("label", "az://maps/cog.tif", *LOGITS, "--dry-run", env=wrong)


def test_every_kind_of_request_passes_a_server_that_checks_signatures(files, tmp_path):
    odd, large = "été/a=b,(1)", rasters.write(tmp_path / "a.tif", np.random.default_rng(9).standard_normal((2, 2000, 2000), np.float32))
    with stores.strict_s3("maps", tmp_path / "store") as s3:
        s3.upload(files)
        for name in MODELS:
            assert jobs.label(f"{s3.url}/{name}", *LOGITS, env=s3.env()).answer == jobs.label(files / name, *LOGITS).answer, name
        for ending in ("tif", "vrt", "zarr") * 2:
            rasters.run("label", files / "cog.tif", *LOGITS, "-o", f"{s3.url}/{odd}.{ending}", env=s3.env())
            pinned = jobs.label("mosaic:300x280,seed=1", "--pins", f"{s3.url}/{odd}.{ending}", env=s3.env())
            assert (pinned.labels == jobs.label(files / "cog.tif", *LOGITS).labels).all()
        writes = writes_of(s3, "label", large, "--scores", "logits", "--smoothing", 0, "-o", tmp_path / "b.npy", "--confidence", f"{s3.url}/b.tif")
        assert sum("partNumber" in path for _, path, *_ in writes) == 2 and "b.tif" in s3.keys()
        why = rasters.refusal("label", f"{s3.url}/cog.tif", *LOGITS, "--dry-run", env=s3.env() | {"AWS_SECRET_ACCESS_KEY": "wrong"})
        assert "SignatureDoesNotMatch" in why


def test_every_format_over_https(files, tmp_path):
    certificate = stores.certify(tmp_path)
    with stores.web(files, certificate) as port:
        for name in MODELS:
            found = jobs.label(f"https://127.0.0.1:{port}/{name}", *LOGITS, env={"SSL_CERT_FILE": str(certificate[0])})
            assert found.answer == jobs.label(files / name, *LOGITS).answer, name
        assert "certificate" in rasters.refusal("label", f"https://127.0.0.1:{port}/cog.tif", *LOGITS, "--dry-run")


def test_a_server_that_knows_no_ranges(files):
    with stores.plain_web(files) as port:
        assert jobs.label(f"http://127.0.0.1:{port}/a.vrt", *LOGITS).answer == jobs.label(files / "a.vrt", *LOGITS).answer


@pytest.mark.parametrize("model, out", [("cog.tif", "b.tif"), ("a.vrt", "b.vrt"), ("v3.zarr", "b.zarr")])
def test_a_store_that_throttles_hangs_and_cuts_off(files, s3, tmp_path, model, out):
    turns = itertools.chain(["hang", "throttle", "cut", None, "throttle", "hang"], itertools.cycle([None, "throttle", None, "cut", None]))
    puts = iter(["hang", "throttle"])
    proxy = stores.Proxy(s3.port, lambda method, path: next(puts, None) if method == "PUT" else next(turns) if "?" not in path else None)
    with stores.serving(proxy) as port:
        rasters.run("label", f"{s3.url}/{model}", *LOGITS, "-o", f"{s3.url}/out/{out}", env=s3.env(port) | QUICK)
    assert all(proxy.done[mischief] >= 2 for mischief in ("hang", "throttle", "cut"))
    result = s3.download(tmp_path) / "out" / out
    labels = xarray.open_zarr(result, chunks=None).labels if out == "b.zarr" else rasters.read(result)
    assert (labels == jobs.label(files / model, *LOGITS).labels).all()
    assert not [key for key in s3.keys() if "/drafts/" in key]


def test_a_large_file_goes_up_in_parts(s3, tmp_path):
    model = rasters.write(tmp_path / "a.tif", np.random.default_rng(9).standard_normal((2, 2000, 2000), np.float32))
    arguments = ("label", model, "--scores", "logits", "--smoothing", 0, "-o", tmp_path / "b.npy", "--confidence")
    rasters.run(*arguments, tmp_path / "here.tif")
    writes = writes_of(s3, *arguments, f"{s3.url}/there.tif")
    there = s3.client.get_object(Bucket=s3.bucket, Key="there.tif")
    assert sum("partNumber" in path for _, path, *_ in writes) == 2 and there["Body"].read() == (tmp_path / "here.tif").read_bytes()


@pytest.mark.parametrize("out, index", [("b.vrt", "b.vrt"), ("b.zarr", "b.zarr/.zgroup")])
def test_a_result_that_cannot_be_finished_is_not_published(s3, out, index):
    arguments = ("label", "mosaic:9x2100,seed=1", "-o", f"{s3.url}/{out}")
    last_piece = lambda method, path: "deny" if method == "PUT" and path.endswith(("0-2048.tif", "labels/0.4")) else None
    with stores.serving(stores.Proxy(s3.port, last_piece)) as port:
        why = rasters.refusal(*arguments, env=s3.env(port), code=1)
    assert "InvalidAccessKeyId" in why and stores.KEY not in why and not [key for key in s3.keys() if key.startswith(out)]
    for _ in range(2):
        rasters.run(*arguments, env=s3.env())
    assert index in s3.keys()


@pytest.mark.parametrize("model, victim", [("cog.tif", "cog.tif"), ("a.vrt", "parts/100 200.tif"), ("v2.zarr", "v2.zarr/logits/0.1.0")])
def test_an_input_that_is_replaced_under_a_job_ends_it(files, s3, tmp_path, model, victim):
    def replace_when_the_output_is_claimed(method, path):
        if method == "PUT":
            # A store tells the time only to the second.
            time.sleep(1.1)
            s3.client.put_object(Bucket=s3.bucket, Key=victim, Body=(files / victim).read_bytes() + b" ")

    with stores.serving(stores.Proxy(s3.port, replace_when_the_output_is_claimed)) as port:
        why = rasters.refusal("label", f"{s3.url}/{model}", *LOGITS, "-o", f"{s3.url}/b.tif", env=s3.env(port), code=1)
    assert "has changed since the job began" in why and "b.tif" not in s3.keys()


def test_a_far_mosaic_cannot_name_a_file_of_this_machine(files, tmp_path):
    (tmp_path / "a.vrt").write_text((files / "a.vrt").read_text().replace("parts/", f"{files}/parts/"))
    with stores.web(tmp_path) as port:
        assert "not a URL" in rasters.refusal("label", f"http://127.0.0.1:{port}/a.vrt", *LOGITS, "--dry-run")


def test_a_zarr_outlives_a_rewrite_that_fails_and_leaves_only_tombstones_after_one_that_works(s3, tmp_path):
    out, copies = f"{s3.url}/b.zarr", (tmp_path / str(i) for i in itertools.count())
    there = lambda: xarray.open_zarr(s3.download(next(copies)) / "b.zarr", chunks=None)
    is_tombstone = lambda key: b"has replaced this chunk" in s3.client.get_object(Bucket=s3.bucket, Key=key)["Body"].read()
    live = lambda start: [key for key in s3.keys() if key.startswith(start) and not is_tombstone(key)]
    last_chunk = lambda method, path: "deny" if method == "PUT" and path.endswith(("labels/0.4", "labels/0/4")) else None
    width, wider = 2100, rasters.write(tmp_path / "wider.tif", rasters.speckled(1, 9, 2600)[1])
    for seed in (1, 2, 3, 4):
        model, before = rasters.write(tmp_path / "a.tif", rasters.speckled(seed, 9, width)[1]), s3.keys()
        assert seed == 1 or "another grid" in rasters.refusal("label", wider, *LOGITS, "-o", out, env=s3.env())
        with stores.serving(stores.Proxy(s3.port, last_chunk)) as port:
            rasters.refusal("label", model, *LOGITS, "-o", out, env=s3.env(port), code=1)
        assert without_logs(s3.keys()) == without_logs(before) and (seed == 1 or (there().labels == labels).all())
        rasters.run("label", model, *LOGITS, "-o", out, env=s3.env())
        labels = jobs.label(model, *LOGITS).labels
        assert (there().labels == labels).all() and there().labels.rio.transform().almost_equals(rasters.TRANSFORM)
        assert (rasters.read(f'ZARR:"{s3.download(next(copies))}/b.zarr":/labels') == labels).all()
        assert len(live("b.zarr/labels/0")) == width // 512 + 1
        assert sum(key.startswith("b.zarr/labels/0") for key in s3.keys()) == (width // 512 + 1) * min(seed, 2)
    rasters.run("marginals", model, *LOGITS, "--max-rounds", 1, "-o", out, env=s3.env())
    assert list(there()) == ["marginals"] and not live("b.zarr/labels")


def test_keys_from_a_profile(files, s3, tmp_path):
    (tmp_path / ".aws").mkdir()
    (tmp_path / ".aws/credentials").write_text(f"[maps]\naws_access_key_id = {stores.KEY}\naws_secret_access_key = {stores.SECRET}\n")
    (tmp_path / ".aws/config").write_text(f"[profile maps]\nregion = eu-west-1\nendpoint_url = http://127.0.0.1:{s3.port}\n")
    found = jobs.label(f"{s3.url}/cog.tif", *LOGITS, env={"HOME": str(tmp_path), "AWS_PROFILE": "maps"})
    assert found.answer == jobs.label(files / "cog.tif", *LOGITS).answer


@contextlib.contextmanager
def held_in_the_middle(s3, *arguments):
    """Starts a command, and gives it once it has stored some chunks and hangs on another."""
    is_held, before = threading.Event(), set(s3.keys())

    def hold(method, path):
        if method == "PUT" and path.endswith(("labels/0.4", "labels/0/4", "0-2048.tif")):
            is_held.set()
            return "hang"

    with stores.serving(stores.Proxy(s3.port, hold)) as port:
        process = subprocess.Popen(jobs.command(*arguments, "--threads", 1), env=os.environ | s3.env(port) | QUICK)
        assert is_held.wait(300)
        # Chunks are sent side by side, so the one that hangs may be the first to arrive.
        deadline = time.monotonic() + 300
        while before.issuperset(without_logs(s3.keys())):
            assert time.monotonic() < deadline
            time.sleep(0.05)
        yield process


@pytest.mark.parametrize("out", ["b.zarr", "b.vrt"])
def test_an_interrupted_writer_clears_up_and_a_killed_one_is_cleared_up_after(s3, out):
    inputs, arguments = s3.keys(), ("label", "mosaic:9x2100,seed=1", "-o", f"{s3.url}/{out}")
    for stop in (signal.SIGTERM, signal.SIGKILL):
        with held_in_the_middle(s3, *arguments) as process:
            process.send_signal(stop)
            assert process.wait() == -stop
        assert (without_logs(s3.keys()) == inputs) == (stop == signal.SIGTERM)
    rasters.run("label", "mosaic:9x9,seed=1", *arguments[2:], env=s3.env())
    left = set(without_logs(s3.keys())) - set(inputs)
    proof = {key for key in left if "/extras/" in key}
    assert (len(left - proof), len(proof)) == ({"b.zarr": 6, "b.vrt": 2}[out], 2)
