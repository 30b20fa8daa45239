"""A writer is frozen at each of its steps in turn, a later one publishes to the same OUT, and then the first goes on."""
import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import threading
import uuid

import numpy as np
import pytest
import xarray

import jobs
import rasters
import stores
from writers import leftovers

pytestmark = pytest.mark.filterwarnings("ignore")

# The later map is also the one that the frozen writer replaces, so their files cannot be told apart by their pixels.
FROZEN, LATER = "mosaic:9x600,seed=1", "mosaic:9x600,seed=2"


@pytest.fixture(scope="module")
def labels():
    return {model: jobs.label(model).labels for model in (FROZEN, LATER)}


def holds(path, expected):
    if path.suffix == ".zarr":
        return all((xarray.open_zarr(path, chunks=None, consolidated=it).labels == expected).all() for it in (True, False))
    return ((np.load(path) if path.suffix == ".npy" else rasters.read(path)) == expected).all()


@contextlib.contextmanager
def started(command, **options):
    with subprocess.Popen(command, start_new_session=True, stdout=subprocess.DEVNULL, **options) as process:
        try:
            yield process
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)


@pytest.mark.parametrize("out, heeds_conditions", [("map.tif", True), ("map.vrt", True), ("map.zarr", True), ("map.tif", "of puts and uploads"), ("map.zarr", "of puts and uploads")])
def test_no_late_request_to_a_store_harms_a_later_map(labels, tmp_path, out, heeds_conditions):
    with stores.s3(uuid.uuid4().hex, heeds_conditions) as s3:
        url = f"{s3.url}/{out}"
        rasters.run("label", LATER, "-o", url, env=s3.env())
        for step in itertools.count():
            changes, is_held, late = itertools.count(), threading.Event(), threading.Event()

            def hold_from_this_step_on(method, path):
                if method not in ("GET", "HEAD") and next(changes) >= step:
                    is_held.set()
                    return late

            proxy = stores.Proxy(s3.port, hold_from_this_step_on)
            with stores.serving(proxy) as port, started(jobs.command("label", FROZEN, "-o", url), env=os.environ | s3.env(port)) as writer:
                while writer.poll() is None and not is_held.wait(0.01):
                    pass
                if not is_held.is_set():
                    assert writer.returncode == 0 and step > 3
                    return
                writer.send_signal(signal.SIGSTOP)
                rasters.run("label", LATER, "-o", url, env=s3.env())
                proxy.release(late)
                assert holds(s3.download(tmp_path / f"{step}-asleep") / out, labels[LATER])
                writer.send_signal(signal.SIGCONT)
                assert writer.wait() in (0, 1)
            assert holds(s3.download(tmp_path / f"{step}-awake") / out, labels[LATER])
            assert not leftovers(tmp_path / f"{step}-awake")


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace, to stop the writer at a system call")
@pytest.mark.parametrize("out", ["map.vrt", "map.zarr", "map.tif", "map.npy"])
def test_no_late_step_on_a_disk_harms_a_later_map(labels, tmp_path, out):
    path, freezes = tmp_path / out, 0
    for call in ("statx", "linkat", "/^rename", "/^unlink"):
        for step in itertools.count(1):
            rasters.run("label", LATER, "-o", path)
            assert len(list(tmp_path.glob("*.pieces/*"))) <= 2
            tracer = ["strace", "-f", "-qq", "-e", f"trace={call}", "-e", f"inject={call}:signal=STOP:when={step}"]
            with started([*tracer, *jobs.command("label", FROZEN, "-o", path)], stderr=subprocess.PIPE, text=True) as writer:
                stops = (line for line in writer.stderr if "stopped by SIGSTOP" in line)
                if not next(stops, None):
                    assert writer.wait() == 0
                    assert holds(path, labels[FROZEN])
                    break
                freezes += 1
                rasters.run("label", LATER, "-o", path)
                os.killpg(writer.pid, signal.SIGCONT)
                # Each thread counts its own calls, so another may stop the process again.
                for _ in stops:
                    os.killpg(writer.pid, signal.SIGCONT)
                assert writer.wait() in (0, 1)
            # If it was frozen before it had read the log, it is the later one, and must be whole.
            is_later = call == "statx" and writer.returncode == 0 and not holds(path, labels[LATER])
            assert holds(path, labels[FROZEN if is_later else LATER])
            # An install that the later writer had to finish lets no version expire, so one more is kept for a run.
            if (folders := len(list(tmp_path.glob("*.pieces/*")))) > 2:
                kept = [it["kept"] for it in jobs.events_of(jobs.succeed("versions", path, "--json"))]
                assert (folders, kept) == (3, ["previous", "previous", "current"])
            assert not leftovers(tmp_path)
    assert freezes >= 2
