"""Open bugs, which docs/known-issues.md or the README lists: formats, stores and resampling."""

import contextlib
import gzip
import http.server
import re
import subprocess
import uuid
from pathlib import Path

import numpy as np
import pytest
import rasterio
import zarr
from rasterio.transform import from_origin

import jobs
import stores
from bucket import Bucket

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("in_a_new_folder")]
UTM, CORNER = "EPSG:32633", from_origin(500000, 4000000, 1, 1)
LOGITS, PROBABILITIES = ("--scores", "logits"), ("--scores", "probabilities")


def logits(classes, height, width, seed=0):
    random = np.random.default_rng(seed)
    fields = random.normal(size=(classes, height // 16 + 1, width // 16 + 1)).repeat(16, 1).repeat(16, 2)
    return (2 * fields[:, :height, :width] + random.normal(size=(classes, height, width))).astype("float32")


def probabilities(classes, height, width, seed=0):
    powers = np.exp(logits(classes, height, width, seed))
    return np.round(255 * powers / powers.sum(0)).astype("uint8")


def write(name, values, place=CORNER, crs=UTM, **options):
    Path(name).parent.mkdir(exist_ok=True)
    bands, height, width = values.shape
    options = {"photometric": "minisblack"} | options
    with rasterio.open(name, "w", "GTiff", width, height, bands, crs, place, values.dtype.name, **options) as file:
        file.write(values)
    return name


def write_zarr(name, values, side, **options):
    attributes = {"proj:code": UTM, "spatial:transform": list(CORNER)[:6]}
    chunks, names = (len(values), side, side), ["band", "y", "x"]
    zarr.create_array(name, data=values, chunks=chunks, dimension_names=names, attributes=attributes, **options)
    return name


class Run:
    """One `seamline label`, and its map if it has succeeded."""

    def __init__(self, model, *words, env=None):
        out = f"{uuid.uuid4().hex}.map.tiff"
        env = {"AWS_EC2_METADATA_DISABLED": "true"} | (env or {})
        process = jobs.run("label", model, *words, "--threads", 2, "--json", "-o", out, env=env, timeout=300)
        self.code, self.message = process.returncode, process.stderr
        if self.code == 0:
            self.done = jobs.events_of(process.stdout)[-1]
            with rasterio.open(out) as file:
                self.labels, self.bounds = file.read(1), file.bounds

    @property
    def answer(self):
        assert self.code == 0, self.message
        return self.done["digest"], self.done["score"], self.done["bound"]

    @property
    def classes(self):
        assert self.code == 0, self.message
        return set(np.unique(self.labels).tolist())

    @property
    def is_refused(self):
        return self.code == 2 and "has changed" not in self.message


@contextlib.contextmanager
def bucket_with(*paths, kind=Bucket):
    with stores.serving(bucket := kind(Path.cwd())):
        for path in paths:
            bucket.upload(Path(path).absolute())
        yield bucket


class Files(http.server.BaseHTTPRequestHandler):
    """Serves the current folder with ranges, ETags and dates. `habit` may alter an answer, and say how much of it to send."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def do_GET(self):
        path, (status, headers, body) = Path(self.path[1:]), (404, {}, b"")
        if path.is_file():
            status, body = 200, path.read_bytes()
            headers = {"ETag": f'"{path.stat().st_mtime_ns}"', "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
            if wanted := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
                first, last = int(wanted[1]), min(int(wanted[2]), len(body) - 1)
                headers["Content-Range"] = f"bytes {first}-{last}/{len(body)}"
                status, body = 206, body[first : last + 1]
        status, headers, body, *sent = self.server.habit(self, status, headers, body) or (status, headers, body)
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, str(value))
        self.end_headers()
        self.close_connection = bool(sent)
        with contextlib.suppress(ConnectionError):
            self.wfile.write(b"" if self.command == "HEAD" else body[: sent[0] if sent else None])

    do_HEAD = do_GET


@contextlib.contextmanager
def web(habit=lambda *_: None):
    server = type("Server", (http.server.ThreadingHTTPServer,), {"request_queue_size": 128})(("127.0.0.1", 0), Files)
    server.habit = habit
    with stores.serving(server) as port:
        yield f"http://127.0.0.1:{port}"


def zarr_from(habit):
    write_zarr("scores.zarr", logits(3, 200, 200), 100)
    with web(habit) as url:
        return Run("scores.zarr", *LOGITS), Run(f"{url}/scores.zarr", *LOGITS)


@pytest.mark.known_bug("RD15", fails_with="has changed since")
def test_a_server_without_head_has_not_changed_its_zarr():
    expected, found = zarr_from(lambda request, *_: (405, {"Allow": "GET"}, b"") if request.command == "HEAD" else None)
    assert found.is_refused or found.answer == expected.answer


class Transcoding(Bucket):
    """Google's store with objects whose Content-Encoding is gzip. It lists them as they are stored. Unless a request
    accepts gzip, it passes over its range, and sends the whole object unpacked."""

    def answer(self, request):
        status, headers, body = super().answer(request)
        stored = self.objects.get(request.key, [b""])[0]
        if status not in (200, 206) or not stored.startswith(b"\x1f\x8b"):
            return status, headers, body
        headers |= {"x-goog-stored-content-encoding": "gzip", "x-goog-stored-content-length": str(len(stored))}
        if "gzip" in request.headers.get("Accept-Encoding", ""):
            return status, headers | {"Content-Encoding": "gzip"}, body
        headers.pop("Content-Range", None)
        return 200, headers, gzip.decompress(stored)


def from_google(model, is_packed):
    values = probabilities(3, 200, 200)
    write_zarr("scores.zarr", values, 100, compressors=None)
    subprocess.run(["gdalbuildvrt", "-q", "scores.vrt", write("scores.tif", values)], check=True)
    with bucket_with("scores.zarr", "scores.vrt", "scores.tif", kind=Transcoding) as bucket:
        for key in [key for key in bucket.objects if is_packed and key.startswith(model)]:
            bucket.put(key, gzip.compress(bucket.objects[key][0]))
        env = bucket.env | {"STORAGE_EMULATOR_HOST": bucket.url, "GS_NO_SIGN_REQUEST": "1"}
        return Run(model, *PROBABILITIES), Run(f"gs://bucket/{model}", *PROBABILITIES, env=env)


@pytest.mark.known_bug("RD16", fails_with="self.code == 0")
@pytest.mark.parametrize("model", ["scores.vrt", "scores.zarr"])
def test_an_object_that_google_unpacks_is_read_or_refused_for_that(model):
    expected, found = from_google(model, is_packed=True)
    assert (found.is_refused and "gzip" in found.message) or found.answer == expected.answer


def with_a_name_for_downloads(bucket, name):
    content = Path(write("scores.tif", probabilities(3, 64, 64))).read_bytes()
    bucket.client.put_object(
        Bucket=bucket.bucket, Key="a.tif", Body=content, ContentDisposition=f'attachment; filename="{name}"'
    )
    assert (
        Run(f"{bucket.url}/a.tif", *PROBABILITIES, env=bucket.env()).answer == Run("scores.tif", *PROBABILITIES).answer
    )


@pytest.mark.known_bug("RD17", fails_with="non UTF-8")
def test_an_umlaut_in_an_objects_headers_does_no_harm(real_s3):
    with_a_name_for_downloads(real_s3, "Zürich.tif")


def in_so_many_bits(bits):
    values = 250 * probabilities(3, 64, 64).astype("uint16")
    packed = write("packed.tif", values.astype("uint32"), nbits=bits)
    assert Run(packed, *PROBABILITIES).answer == Run(write("plain.tif", values.astype("uint32")), *PROBABILITIES).answer


@pytest.mark.known_bug("RD20", fails_with="unsupported bits per sample")
@pytest.mark.parametrize("bits", [20, 24])
def test_integers_of_17_to_31_bits_are_read(bits):
    in_so_many_bits(bits)
