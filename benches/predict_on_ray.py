"""`seamline.predict` on a Ray cluster of several nodes, against the same windows through the bare network.

    SEAMLINE_TEST_DATA=... python benches/predict_on_ray.py [--side 32768] [--nodes 4] [--cpus 7]

It needs the Python package, Ray and ONNX Runtime. The image repeats one real scene. The nodes are processes of this machine.
In the second run of `predict` a whole node is killed, the call is interrupted, and the same call finishes the work.
"""
import argparse
import contextlib
import hashlib
import multiprocessing
import os
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import onnxruntime
import rasterio
from PIL import Image

ROOT = Path(__file__).resolve().parent.parent
sys.path += [str(ROOT / folder) for folder in ("tools", "tests/cluster", "tests/python")]
os.environ["RAY_AUTH_MODE"] = "token"

import ray_cluster
import seamline

os.environ["RAY_AUTH_TOKEN"] = ray_cluster.TOKEN
DATA = Path(os.environ["SEAMLINE_TEST_DATA"])
NETWORK = DATA / "dubai-network/unet.onnx"
WINDOW, HALO = 512, 64


def scene():
    return np.asarray(Image.open(next(DATA.glob("dubai/tile4/images/*002*")))).transpose(2, 0, 1)


def write_image(path, side):
    strip = np.tile(scene()[:, :WINDOW], side // 1000)[:, :, :side]
    with rasterio.open(path, "w", "GTiff", side, side, 3, dtype="uint8", tiled=True, compress="zstd", zstd_level=1, bigtiff="yes") as out:
        for top in range(0, side, WINDOW):
            out.write(np.roll(strip, top, 2), window=((top, top + WINDOW), (0, side)))


def infer(count):
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(NETWORK, options)
    window = scene()[None, :, : WINDOW + 2 * HALO, : WINDOW + 2 * HALO].astype(np.float32)
    for _ in range(count):
        session.run(None, {"image": window})


def timed(work):
    start = time.monotonic()
    work()
    return time.monotonic() - start


def worker_peaks(cluster):
    """The most memory that each of Ray's workers has held."""
    sessions = {process.pid for process in cluster.machines.values()}
    for pid in ray_cluster.live_processes():
        with contextlib.suppress(OSError):
            if ray_cluster.session_of(pid) in sessions and Path(f"/proc/{pid}/cmdline").read_bytes().startswith(b"ray::"):
                yield int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) << 10


def digests(store):
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in store.glob("probabilities/0/*/[0-9]*")}


def interrupted(cluster, image, store):
    """Whether every chunk that was finished before the faults is the same afterwards."""
    killer = threading.Thread(target=cluster.kill, args=(len(cluster.machines) - 1,))

    def faults(event):
        if event["done"] > 0.1 and killer.ident is None:
            killer.start()
        if event["done"] > 0.3:
            raise KeyboardInterrupt

    with contextlib.suppress(KeyboardInterrupt):
        seamline.predict(NETWORK, image, store, ray=True, progress=faults)
    before = digests(store)
    seamline.predict(NETWORK, image, store, ray=True)
    return len(before), before.items() <= digests(store).items()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--side", type=int, default=32768)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--cpus", type=int, default=7, help="of each node")
    arguments = parser.parse_args()
    workers, count = arguments.nodes * arguments.cpus, (arguments.side // WINDOW) ** 2
    with multiprocessing.get_context("spawn").Pool(workers) as pool:
        bare = timed(lambda: pool.map(infer, [len(range(worker, count, workers)) for worker in range(workers)], 1))

    cluster = ray_cluster.RayCluster()
    cluster.cpus = arguments.cpus
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as cleanup:
        image = Path(scratch, "image.tif")
        write_image(image, arguments.side)
        cleanup.callback(cluster.down)
        cluster.up(arguments.nodes)
        seconds = timed(lambda: seamline.predict(NETWORK, image, Path(scratch, "first.zarr"), ray=True))
        peak = max(worker_peaks(cluster))
        chunks, are_kept = interrupted(cluster, image, Path(scratch, "second.zarr"))
    print(f"{seconds:.1f} s against {bare:.1f} s of bare inference: {seconds / bare:.3f} times (bar: 1.25)")
    print(f"the largest worker held {peak / 2**30:.2f} GiB (bar: 2)")
    print(f"of {chunks} chunks that were finished before the restart, {'none' if are_kept else 'SOME'} changed")
    return 0 if seconds <= 1.25 * bare and peak <= 2 << 30 and are_kept else 1


if __name__ == "__main__":
    sys.exit(main())
