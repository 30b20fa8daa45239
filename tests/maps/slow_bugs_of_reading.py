"""Open bugs that take minutes or a steady machine to show, so `make test` leaves this file out: reads that meet a fault."""

import contextlib
import http.server
import os
import re
import signal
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


SITES = [(2048 + 1024 * number + 512 * (number % 2), 1024 + 1024 * number) for number in range(20)]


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


def large_blocks_from(habit):
    write("scores.tif", logits(3, 512, 1024), tiled=True, blockxsize=512, blockysize=512, compress="zstd")
    with web(habit) as url:
        return Run("scores.tif", *LOGITS), Run(f"{url}/scores.tif", *LOGITS)


def cut_once(has_etags):
    cuts = []

    def habit(request, status, headers, body):
        if not has_etags:
            headers.pop("ETag", None)
        if len(body) > 1 << 20 and not cuts:
            cuts.append(request.path)
            return status, headers, body, len(body) // 2

    expected, found = large_blocks_from(habit)
    assert cuts and found.answer == expected.answer


@pytest.mark.known_bug("RD13", fails_with="self.code == 0")
def test_a_transfer_that_is_cut_off_is_repeated_without_an_etag():
    cut_once(has_etags=False)


@pytest.mark.known_bug("RD14", fails_with="self.code == 0")
@pytest.mark.parametrize("gives", ["the whole file", "less than was asked for"])
def test_a_server_may_answer_one_range_with_other_bytes(gives):
    met = []

    def habit(request, status, headers, body):
        if len(body) > 1 << 20 and not met:
            met.append(said := headers.pop("Content-Range"))
            first, _, size = map(int, re.findall(r"\d+", said))
            if gives == "the whole file":
                return 200, headers, Path("scores.tif").read_bytes()
            return 206, headers | {"Content-Range": f"bytes {first}-{first + (1 << 20) - 1}/{size}"}, body[: 1 << 20]

    expected, found = large_blocks_from(habit)
    assert met and found.answer == expected.answer


def exit_after(edit, env):
    """Of a job that is held still after its first round, long before its last, while `edit` is given its Zarr."""
    write_zarr("scores.zarr", np.random.default_rng(0).normal(size=(5, 384, 384)).astype("float32"), 64)
    words = (
        *LOGITS,
        "--tile",
        32,
        "--tolerance",
        0,
        "--max-rounds",
        150,
        "--patience",
        150,
        "--smoothing",
        1.3,
        "--threads",
        1,
    )
    command = jobs.command("label", "scores.zarr", *words, "--json", "-o", "map.tif")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=os.environ | env) as process:
        jobs.next_round(process)
        process.send_signal(signal.SIGSTOP)
        was_over = Path("map.tif").exists()
        edit(zarr.open_array("scores.zarr"))
        process.send_signal(signal.SIGCONT)
        process.communicate()
    assert not was_over
    return process.returncode


@pytest.mark.known_bug("RD18", fails_with="assert 0 != 0")
@pytest.mark.parametrize("most", ["", "0"], ids=["stamps", "sums"])
def test_a_chunk_that_is_replaced_after_it_was_read_ends_the_job(most):
    assert (
        exit_after(lambda array: array.__setitem__(np.s_[0, :64, :64], 9), {"SEAMLINE_SINGLY_PINNED_FILES": most}) != 0
    )


def dry_runs_on_grids(memory):
    """The exit codes of eight dry runs on 32 files of 180 classes, each on a grid of its own."""
    classes = np.random.default_rng(0).integers(0, 180, (8, 8)).repeat(32, 0).repeat(32, 1)
    values = np.where(classes == np.arange(180)[:, None, None], 5.3, -1.4).astype("float32")
    values[0] = 4
    for number in range(32):
        place = from_origin(500000 + 100 * (number % 8) + number / 70, 4000000 - 100 * (number // 8), 1, 1)
        write(f"tiles/{number:02}.tif", values, place, tiled=True, compress="zstd", zstd_level=1)
    words = *LOGITS, "--crs", UTM, "--resolution", 2, "--threads", 1, "--memory", memory, "--dry-run"
    return (jobs.run("label", "tiles/*.tif", *words, timeout=300).returncode for _ in range(8))


@pytest.mark.known_bug("RD19", fails_with='not any(dry_runs_on_grids("450MiB"))')
def test_a_job_that_fits_is_not_refused_by_chance():
    assert not any(dry_runs_on_grids("450MiB"))
