"""The jobs that clients submit, and what one undisturbed process answers for each."""
import ast
import functools
import hashlib
import json
import random
import struct
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

LABELS = 4


class Work(NamedTuple):
    """A "mosaic", which nodes make themselves, or a "folder", which is uploaded and in which no tile ever settles."""

    kind: str
    seed: int
    height: int
    width: int
    tile: int
    rounds: int

    def config(self):
        return {"tile": self.tile, "tolerance": 0, "max_rounds": self.rounds, "patience": self.rounds}

    def options(self, through=None):
        config = self.config() | {"max_rounds": through or self.rounds}
        return [f"--{key.replace('_', '-')}={value}" for key, value in config.items()]

    def model(self, scratch=None):
        """Its name for the program. A folder is first written into `scratch`."""
        if self.kind == "mosaic":
            return f"mosaic:{self.height}x{self.width},seed={self.seed},noise=200"
        draw, height, width = random.Random(self.seed).randrange, self.height, self.width
        folder = Path(scratch, "model")
        folder.mkdir()
        write_npy(folder / "scores.npy", (height, width, LABELS), [draw(100) for _ in range(height * width * LABELS)])
        write_npy(folder / "right.npy", (height, width - 1), [draw(4) for _ in range(height * (width - 1))])
        write_npy(folder / "down.npy", (height - 1, width), [draw(4) for _ in range((height - 1) * width)])
        write_npy(folder / "penalty.npy", (LABELS, LABELS), [draw(60) + 60 * (a == b) for a in range(LABELS) for b in range(LABELS)])
        return str(folder)


def catalogue(seed, side, kind, count):
    """Jobs of up to `side` pixels each way, from the shortest to the longest."""
    draw = random.Random(f"{seed} {kind}").randint
    length = lambda: draw(side // 2, side)
    return [Work(kind, draw(1, 10**6), length(), length(), draw(side // 8, side // 4), 2 + 30 * (i + 1) // count) for i in range(count)]


def write_npy(path, shape, values):
    header = str({"descr": "<i2", "fortran_order": False, "shape": shape}).ljust(117).encode() + b"\n"
    path.write_bytes(b"\x93NUMPY\x01\x00" + struct.pack("<H", len(header)) + header + struct.pack(f"<{len(values)}h", *values))


def read_labels(path):
    data = Path(path).read_bytes()
    start = 10 + struct.unpack_from("<H", data, 8)[0]
    assert ast.literal_eval(data[10:start].decode())["descr"].endswith("u1")
    return data[start:]


def fingerprint(labels):
    return hashlib.sha256(labels).hexdigest()[:24]


class Reference:
    """One process, one thread, no faults."""

    def __init__(self, program):
        self.program = program
        self.run = functools.cache(self.run)

    def run(self, work, through):
        with tempfile.TemporaryDirectory() as scratch:
            output = Path(scratch, "labels.npy")
            command = [self.program, "label", work.model(scratch), *work.options(through), "--threads=1", "--json", "-o", output]
            events = [json.loads(line) for line in subprocess.run(command, capture_output=True, check=True).stdout.splitlines()]
            return {event["round"]: event for event in events if event["event"] == "round"}, events[-1], read_labels(output)

    def rounds(self, work):
        return self.run(work, work.rounds)[0]

    def done(self, work):
        return self.run(work, work.rounds)[1]

    def window(self, work, number, window):
        """The fingerprint of a window of a round's labels, or None if that round was never the best so far."""
        is_result = number == self.done(work)["best_round"]
        _, done, labels = self.run(work, work.rounds if is_result else number)
        if done["digest"] != self.rounds(work).get(number, {}).get("digest"):
            return None
        top, left, height, width = window
        return fingerprint(b"".join(labels[y * work.width + left :][:width] for y in range(top, top + height)))
