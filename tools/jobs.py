"""Runs `seamline label` as a user would and checks what comes back. Shared by tests/ and benches/."""
import json
import os
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import check
import mosaic

ROOT = Path(__file__).resolve().parent.parent


def binary():
    """The program under test: SEAMLINE_BIN, or else the release build of this checkout."""
    path = Path(os.environ.get("SEAMLINE_BIN", ROOT / "target/release/seamline"))
    if not path.is_file():
        raise FileNotFoundError(f"{path} does not exist; run `cargo build --release`, or set SEAMLINE_BIN")
    return path


def run(*arguments, env=None, timeout=900):
    """Runs the program to its end, whatever its exit code. The timeout only catches a hang."""
    command = [str(a) for a in (binary(), *arguments)]
    return subprocess.run(command, capture_output=True, text=True, env=os.environ | (env or {}), timeout=timeout)


def events_of(stdout):
    return [json.loads(line) for line in stdout.splitlines()]


def load(output):
    """An array, or the bytes of a weights file as one."""
    return np.fromfile(output, np.uint8) if Path(output).suffix == ".json" else np.load(output)


@dataclass
class Job:
    """What a finished job gave its client."""

    events: list
    labels: np.ndarray
    certificate: dict | None = None

    @classmethod
    def read(cls, process, output, proof=None):
        """From a finished `--json` process, which must have succeeded, and the files that it wrote."""
        check.require(process.returncode == 0, f"exit {process.returncode} from {' '.join(process.args)}\n{process.stderr}")
        job = cls(events_of(process.stdout), load(output), proof and dict(np.load(proof)))
        check.check_reports(job.events)
        return job

    @property
    def done(self):
        return self.events[-1]

    @property
    def rounds(self):
        return [e for e in self.events if e["event"] == "round"]

    @property
    def answer(self):
        """Everything that must not depend on where or how the job ran. Equal answers are the same bits."""
        stats = {key: self.done["stats"][key] for key in ("cut_edges", "border_bytes")}
        return self.rounds, self.done | {"stats": stats}, self.labels.shape, self.labels.tobytes()

    def check(self, folder):
        """Holds the job against its model with tools/check.py, and returns it."""
        check.check_job(check.Grid(folder), self.labels, self.events, self.certificate)
        return self


def label(model, *options, certify=False, env=None, timeout=900):
    """Labels `model`, which must succeed. The reports are always checked, and with a folder the answer is too."""
    with tempfile.TemporaryDirectory(prefix="seamline-") as scratch:
        output, proof = Path(scratch, "labels.npy"), Path(scratch, "proof.npz")
        options = (*options, "--certificate", proof) if certify else options
        process = run("label", model, "-o", output, "--json", *options, env=env, timeout=timeout)
        job = Job.read(process, output, proof if certify else None)
    return job.check(model) if Path(model, "scores.npy").is_file() else job


def marginals(model, *options, env=None, timeout=900):
    """Finds the marginals of `model`, which must succeed. The job's `labels` are its beliefs."""
    with tempfile.TemporaryDirectory(prefix="seamline-") as scratch:
        output = Path(scratch, "beliefs.npy")
        return Job.read(run("marginals", model, "-o", output, "--json", *options, env=env, timeout=timeout), output)


def learn(scenes, *options, env=None, timeout=900):
    """Learns from `scenes`, which must succeed. The job's `labels` are the bytes of its weights file."""
    with tempfile.TemporaryDirectory(prefix="seamline-") as scratch:
        output = Path(scratch, "weights.json")
        return Job.read(run("learn", scenes, "-o", output, "--json", *options, env=env, timeout=timeout), output)


def write_mosaic(folder, height, width, seed, noise=None):
    """Writes the twin of a `mosaic:` model as a folder, to check its answers against. Returns the model's name."""
    mosaic.write(folder, seed, 0, 0, height, width, noise)
    return f"mosaic:{height}x{width},seed={seed}" + ("" if noise is None else f",noise={noise}")
