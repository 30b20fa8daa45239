"""A store is reached whatever its region, its endpoint's spelling, the quoting of a name or the other keys in it."""

import functools
import http.server
import os
import re
import urllib.parse
from pathlib import Path

import numpy as np
import pytest

import jobs
import rasters
import stores

pytestmark = pytest.mark.usefixtures("in_a_new_folder")


@pytest.fixture(autouse=True)
def keys(monkeypatch):
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", stores.KEY)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", stores.SECRET)


class Files(http.server.BaseHTTPRequestHandler):
    """Serves the working folder as S3 does, where a plus sign in a path stands for a space."""

    def __init__(self, *arguments, refusal):
        self.refusal = refusal
        super().__init__(*arguments)

    def do_GET(self):
        status, headers, body = self.refusal(self) or self.answer(Path(urllib.parse.unquote_plus(self.path).strip("/")))
        self.send_response(status)
        for header in (headers | {"Content-Length": len(body)}).items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)

    def answer(self, path):
        if not path.is_file():
            return 404, {}, b""
        content, headers = path.read_bytes(), {"ETag": '"1"', "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
        if not (wanted := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))):
            return 200, headers, content
        first, last = int(wanted[1]), min(int(wanted[2]), len(content) - 1)
        return 206, headers | {"Content-Range": f"bytes {first}-{last}/{len(content)}"}, content[first : last + 1]

    def log_message(self, *_):
        pass


def serving(refusal=lambda request: None):
    return stores.serving(http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Files, refusal=refusal)))


def write_scores(name):
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    logits = rasters.speckled(0, 32, 32)[1]
    rasters.write(name, logits)
    return logits.argmax(0)


def label(model):
    jobs.succeed("label", model, "--scores", "logits", "--smoothing", 0, "-o", "map.npy")
    return np.load("map.npy")


@pytest.mark.parametrize(
    "answer",
    [
        (301, {"x-amz-bucket-region": "eu-west-1"}, b"<Error><Code>PermanentRedirect</Code></Error>"),
        (400, {}, b"<Error><Code>AuthorizationHeaderMalformed</Code><Region>eu-west-1</Region></Error>"),
    ],
    ids=["header", "body"],
)
def test_a_bucket_is_followed_to_the_region_that_its_store_names(answer, monkeypatch):
    best = write_scores("bucket/scores.tif")
    with serving(lambda request: "/eu-west-1/s3/" not in request.headers["Authorization"] and answer) as port:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{port}")
        assert (label("s3://bucket/scores.tif") == best).mean() > 0.99


def test_an_empty_variable_is_not_set_and_a_lines_end_is_no_part_of_one(monkeypatch):
    def refusal(request):
        is_right = (
            "/us-east-1/s3/" in request.headers["Authorization"] and "x-amz-security-token" not in request.headers
        )
        return not is_right and (403, {}, b"")

    best = write_scores("bucket/scores.tif")
    with serving(refusal) as port:
        variables = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}\r", "AWS_REGION": "", "AWS_SESSION_TOKEN": ""}
        for name, value in variables.items():
            monkeypatch.setenv(name, value)
        assert (label("s3://bucket/scores.tif") == best).mean() > 0.99


@pytest.mark.parametrize("variable", ["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"])
@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_an_endpoint_of_s3_without_a_scheme_is_refused_by_its_name(variable, host, monkeypatch):
    with serving() as port:
        monkeypatch.setenv(variable, f"{host}:{port}")
        assert variable in rasters.refusal("label", "s3://bucket/scores.tif", *rasters.LOGITS, "-o", "map.npy")


def test_googles_emulator_needs_no_scheme(monkeypatch):
    best = write_scores("bucket/scores.tif")
    with serving() as port:
        monkeypatch.setenv("STORAGE_EMULATOR_HOST", f"127.0.0.1:{port}")
        assert (label("gs://bucket/scores.tif") == best).mean() > 0.99


@pytest.mark.parametrize(
    "name, spelt", [("a+b.tif", "a%2Bb.tif"), ("a b.tif", "a%20b.tif"), ("é b.tif", "é b.tif"), ("5%.tif", "5%.tif")]
)
def test_a_url_is_asked_for_with_the_quoting_that_it_has(name, spelt):
    best = write_scores(name)
    with serving() as port:
        assert (label(f"http://127.0.0.1:{port}/{spelt}") == best).mean() > 0.99


@pytest.mark.parametrize("status", [400, 410])
def test_a_web_server_may_answer_for_a_missing_sidecar_as_it_likes(status):
    best = write_scores("scores.tif")
    with serving(lambda request: request.path != "/scores.tif" and (status, {}, b"")) as port:
        assert (label(f"http://127.0.0.1:{port}/scores.tif") == best).mean() > 0.99


def test_a_stray_key_spoils_only_a_pattern_that_may_match_it(monkeypatch):
    best = write_scores("files/tiles/a.tif")
    with stores.s3("strays") as bucket:
        monkeypatch.setenv("AWS_ENDPOINT_URL", bucket.env()["AWS_ENDPOINT_URL"])
        bucket.upload("files")
        bucket.client.put_object(Bucket=bucket.bucket, Key="tiles//run.log", Body=b"")
        assert (label("s3://strays/tiles/*.tif") == best).mean() > 0.99
        assert "`//`" in rasters.refusal("label", "s3://strays/tiles/**/*.tif", *rasters.LOGITS, "-o", "other.npy")
