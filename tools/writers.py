"""Small maps, and ways to freeze, kill and replay the commands that write them. For tests/."""
import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time

import numpy as np
import pytest
import rasterio
import rasterio.shutil
import xarray
import zarr

import jobs
import rasters
import stores
from rasters import LOGITS, TRANSFORM

SECONDS = 60
TRUTH, SCORES = rasters.speckled(1, 90, 100)
OTHER = rasters.speckled(2, 90, 100)[1]
BYTES = np.uint8(SCORES * 4 + 100)
HOLES = TRUTH == 1
ALPHA = np.uint8(255 * ~HOLES)[None]

# Three maps of two Zarr chunks each, in the order in which they are made.
FIRST, EARLIER, LATER = (f"mosaic:9x600,seed={seed}" for seed in (3, 1, 2))

needs_strace = pytest.mark.skipif(not shutil.which("strace"), reason="needs strace, to stop the writer at a system call")


def run(*arguments, env=None):
    process = jobs.run(*arguments, env=env, timeout=SECONDS)
    assert "panicked" not in process.stderr, process.stderr
    return process


def succeed(*arguments, env=None):
    return jobs.output_of(run(*arguments, env=env))


def write_zarr(path, values, **options):
    zarr.create_array(path, shape=values.shape, dtype=values.dtype, chunks=(len(values), 32, 32), compressors=None, **options)[:] = values
    return path


def polygons(folder):
    ring = [TRANSFORM @ corner for corner in [(5, 5), (50, 5), (50, 50), (5, 5)]]
    feature = {"type": "Feature", "properties": {"class": 1}, "geometry": {"type": "Polygon", "coordinates": [ring]}}
    crs = {"type": "name", "properties": {"name": "urn:ogc:def:crs:EPSG::32633"}}
    (folder / "a.geojson").write_text(json.dumps({"type": "FeatureCollection", "crs": crs, "features": [feature]}))
    return folder / "a.geojson"


def views(path):
    """What each kind of reader sees of a map: its labels, or None if it does not open."""

    def attempt(read):
        try:
            return read()
        except Exception:
            return None

    if path.suffix != ".zarr":
        return [attempt(lambda: np.load(path) if path.suffix == ".npy" else rasters.read(path))]
    return [attempt(lambda: xarray.open_zarr(path, chunks=None, consolidated=it).labels.values) for it in (True, False)]


def holds(path, expected):
    return all(view is not None and np.array_equal(view, expected) for view in views(path))


def versions(out, env=None):
    return [json.loads(line) for line in succeed("versions", out, "--json", env=env).splitlines()]


def leftovers(folder):
    """What writers have left unpublished beside the outputs in a folder, but for the pieces of a .vrt."""
    return [*folder.glob(".seamline/*/drafts/*"), *folder.glob(".seamline/*/installs/*"), *folder.rglob(".seamline-*")]


def without_logs(keys):
    """Those of a store's keys that are neither records nor the objects by which it is probed."""
    return [key for key in keys if not re.search(r"\.seamline/([^/]*/log|\.probes)/", key)]


def legend(path, word, classes=180):
    path.write_text(json.dumps({"classes": [{"name": f"{word}{i}"} for i in range(classes)]}))
    return "--legend", path


def first_category(path):
    """The name that GDAL and QGIS give to class 0."""
    with rasterio.MemoryFile(ext="vrt") as described:
        rasterio.shutil.copy(path, described.name, driver="VRT")
        found = re.search("<Category>(.*?)</Category>", described.read().decode())
    return found and found[1]


@contextlib.contextmanager
def started(command, seconds=SECONDS, **options):
    """A process in a group of its own, which is killed after the time limit, or when it is no longer needed."""
    with subprocess.Popen([str(word) for word in command], start_new_session=True, text=True, **options) as process:

        def kill():
            with contextlib.suppress(ProcessLookupError):
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGKILL)

        timer = threading.Timer(seconds, kill)
        timer.start()
        try:
            yield process
        finally:
            timer.cancel()
            kill()


def traced(call, injection, *arguments):
    return ["strace", "-f", "-qq", "-e", f"trace={call}", "-e", f"inject={call}:{injection}", *jobs.command(*arguments)]


def overtake(call, step, arguments, meanwhile, only=None, codes=(0, 1)):
    """Freezes a command at a system call, does something, and lets it end. False if it made no such call."""
    tracer, *rest = traced(call, f"signal=STOP:when={step}", *arguments)
    with started([tracer, *(("-P", only) if only else ()), *rest], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as writer:
        stops = (line for line in writer.stderr if "stopped by SIGSTOP" in line)
        if not next(stops, None):
            return False
        meanwhile()
        os.killpg(writer.pid, signal.SIGCONT)
        for _ in stops:
            os.killpg(writer.pid, signal.SIGCONT)
        assert writer.wait() in codes
        return True


class Recorder(stores.Relay):
    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command not in ("GET", "HEAD"):
            self.server.writes.append((self.command, self.path, body, dict(self.headers)))
        status, headers, content = send(self.server.port, self.command, self.path, body, dict(self.headers))
        self.send_response_only(status)
        for header in headers:
            if header[0].lower() not in ("transfer-encoding", "connection"):
                self.send_header(*header)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay


def send(port, *request):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=SECONDS)) as connection:
        connection.request(*request)
        response = connection.getresponse()
        return response.status, response.getheaders(), response.read()


def writes_of(s3, *arguments):
    """Runs a command, and gives its requests that change something.

    Any of them may arrive again much later: a request that gets no answer is repeated, and the first is still on its way."""
    proxy = stores.Proxy(s3.port, None)
    proxy.RequestHandlerClass, proxy.writes = Recorder, []
    with stores.serving(proxy) as port:
        process = run(*arguments, env=s3.env(port))
    assert process.returncode in (0, 2), process.stderr
    return proxy.writes


def kill_at(is_fatal, s3, *arguments):
    """Kills a command when it sends a request for which `is_fatal(method, path)`. Such requests never arrive."""
    struck, is_over = threading.Event(), threading.Event()

    def judge(method, path):
        if is_over.is_set():
            return "hang"
        if is_fatal(method, path):
            struck.set()
            return "hang"

    with stores.serving(proxy := stores.Proxy(s3.port, judge)) as port:
        with started(jobs.command(*arguments), env=os.environ | s3.env(port), stdout=subprocess.DEVNULL) as writer:
            while writer.poll() is None and not struck.wait(0.01):
                pass
            # The requests that were sent side by side with it get their answers, however long the store takes.
            time.sleep(0.5)
            with proxy.lock:
                is_over.set()
            while writer.poll() is None and proxy.passed[None] < proxy.done[None]:
                time.sleep(0.01)
    return struck.is_set()


def translate(path, options, name="a.vrt"):
    rasterio.shutil.copy(f"vrt://{path}?{options}", path.with_name(name), driver="VRT")
    return path.with_name(name)


def mask_file(folder, name):
    with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=False):
        rasters.write(folder / "masked.tif", SCORES, mask=~HOLES)
    (folder / "masked.tif.msk").rename(folder / name)


def assert_as_gdal_or_refused(path, folder, twin=None):
    """`twin` holds what the usual reader of that format makes of it, if that is not GDAL."""
    if run("label", path, *LOGITS, "-o", folder / "probe.tif").returncode != 2:
        rasters.assert_as_gdal_reads(twin or path, folder, path)
