"""Small models in each form that a job can be given, made from a seed. Most are frustrated, so that no tile settles."""
import json
import math
import random
import struct
import subprocess
import tempfile
import zipfile
from pathlib import Path

LABELS = 4
CODES = {"<i2": "h", "<f4": "f", "|u1": "B"}


def write_npy(path, shape, values, kind="<i2"):
    header = str({"descr": kind, "fortran_order": False, "shape": shape}).ljust(117).encode() + b"\n"
    path.write_bytes(b"\x93NUMPY\x01\x00" + struct.pack("<H", len(header)) + header + struct.pack(f"<{len(values)}{CODES[kind]}", *values))


def mosaic(work):
    return f"mosaic:{work.height}x{work.width},seed={work.seed},noise=200"


def scenes(work):
    """A small scene may lie within one parcel. If that were unlabeled there would be nothing to learn, and the job would rightly be refused."""
    is_small = min(work.height, work.width) < 48
    return f"scenes:2x{work.height}x{work.width},seed={work.seed},labels={LABELS},bands=3" + ",unlabeled=0" * is_small


def parcels(work):
    return f"regions:{work.height * work.width},seed={work.seed},labels={LABELS},noise=500" + ",features" * (work.goal == "learn")


def arrays(work, path, _):
    draw, height, width = random.Random(work.seed).randrange, work.height, work.width
    path.mkdir()
    write_npy(path / "scores.npy", (height, width, LABELS), [draw(100) for _ in range(height * width * LABELS)])
    write_npy(path / "right.npy", (height, width - 1), [draw(4) for _ in range(height * (width - 1))])
    write_npy(path / "down.npy", (height - 1, width), [draw(4) for _ in range((height - 1) * width)])
    write_npy(path / "penalty.npy", (LABELS, LABELS), [draw(60) + 60 * (a == b) for a in range(LABELS) for b in range(LABELS)])


def zarr(work, path, _):
    draw, shape = random.Random(work.seed).gauss, [LABELS, work.height, work.width]
    path.mkdir()
    about = {"zarr_format": 2, "shape": shape, "chunks": shape, "dtype": "<f4", "order": "C"}
    (path / ".zarray").write_text(json.dumps(about | dict.fromkeys(("compressor", "filters", "fill_value"))))
    (path / "0.0.0").write_bytes(struct.pack(f"<{math.prod(shape)}f", *(draw(0, 1) for _ in range(math.prod(shape)))))


def annotated(work, path, _):
    draw, shape = random.Random(work.seed), (work.height, work.width)
    # Even the smallest scene needs a second class, or it is rightly refused.
    rows = min(7, work.height - 1)
    for scene in (path / "a", path / "b"):
        scene.mkdir(parents=True)
        truth = [(y // rows + 2 * (x // 9)) % LABELS for y in range(work.height) for x in range(work.width)]
        write_npy(scene / "features.npy", (*shape, 3), [draw.gauss(label == band, 1) for label in truth for band in range(3)], "<f4")
        write_npy(scene / "annotations.npy", shape, [label if draw.random() < 0.8 else 255 for label in truth], "|u1")


def learn_weights(work, path, program):
    arguments = [scenes(work), f"--labels={LABELS}", "--max-rounds=6", "--threads=1", "-o", path / "weights.json"]
    subprocess.run([program, "learn", *arguments], check=True, capture_output=True)


def warm(work, path, program):
    annotated(work, path, program)
    learn_weights(work, path, program)


def weighted(work, path, program):
    draw, shape = random.Random(work.seed).gauss, (work.height, work.width, 3)
    path.mkdir()
    write_npy(path / "features.npy", shape, [draw(0, 1) for _ in range(math.prod(shape))], "<f4")
    learn_weights(work, path, program)


def uai(work, path, _):
    draw, width, count = random.Random(work.seed).gauss, work.width, work.height * work.width
    pairs = [(at, at + 1) for at in range(count - 1) if (at + 1) % width] + [(at, at + width) for at in range(count - width)]
    scopes = pairs + [(at, at + 1, at + width) for at in range(0, count - width, 11)]
    tables = [[round(math.exp(draw(0, 2)), 6) for _ in range(LABELS ** len(scope))] for scope in scopes]
    lines = [["MARKOV", count], [LABELS] * count, [len(scopes)], *([len(row), *row] for row in (*scopes, *tables))]
    path.write_text("\n".join(" ".join(map(str, line)) for line in lines))


def chunks(work, path, program):
    subprocess.run([program, "export", parcels(work), f"--tile={work.tile**2}", "-o", path], check=True, capture_output=True)


def annotated_classes(work, program) -> set[int]:
    """Those of a graph of parcels. They are read from its files, so that a wrong refusal by the program still shows."""
    found: set[int] = set()
    with tempfile.TemporaryDirectory() as scratch:
        chunks(work, Path(scratch, "graph"), program)
        for path in Path(scratch, "graph").glob("*.npz"):
            with zipfile.ZipFile(path) as chunk:
                data = chunk.read("annotations.npy")
            found.update(code for (code,) in struct.iter_unpack("<i", data[10 + struct.unpack_from("<H", data, 8)[0] :]))
    return found & set(range(LABELS))


NAMED = {"mosaic": mosaic, "scenes": scenes, "parcels": parcels}
WRITTEN = {"arrays": arrays, "zarr": zarr, "annotated": annotated, "warm": warm, "weighted": weighted}
WRITTEN |= {"uai": uai, "tightened": uai, "chunks": chunks}
UAI = ("uai", "tightened")
GRAPHS = ("parcels", "chunks", *UAI)
