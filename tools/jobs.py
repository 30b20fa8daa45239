"""Runs `seamline` as a user would and checks what comes back. Shared by tests/ and benches/."""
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
INSTRUCTION_SETS = {"plain": set(), "portable": set(), "avx2": {"avx2"}, "avx512": {"avx512bw", "avx512_vbmi2", "avx512_vnni"}}


def binary():
    """The program under test: SEAMLINE_BIN, or else the release build of this checkout."""
    path = Path(os.environ.get("SEAMLINE_BIN", ROOT / "target/release/seamline"))
    if not path.is_file():
        raise FileNotFoundError(f"{path} does not exist; run `cargo build --release`, or set SEAMLINE_BIN")
    return path


def command(*arguments):
    """The program's command line, for whoever starts the process themselves."""
    return [str(word) for word in (binary(), *arguments)]


def run(*arguments, env=None, timeout=900):
    """Runs the program to its end, whatever its exit code. The timeout only catches a hang."""
    return subprocess.run(command(*arguments), capture_output=True, text=True, env=os.environ | (env or {}), timeout=timeout)


def output_of(process):
    """What a finished process printed. It must have succeeded."""
    check.require(process.returncode == 0, f"exit {process.returncode} from {' '.join(process.args)}\n{process.stderr}")
    return process.stdout


def succeed(*arguments, **how):
    """What a command prints that must succeed."""
    return output_of(run(*arguments, **how))


def instruction_sets():
    """The values of SEAMLINE_ISA that this processor can run."""
    info = Path("/proc/cpuinfo")
    flags = set(info.read_text().split()) if info.exists() else set()
    return [name for name, needed in INSTRUCTION_SETS.items() if needed <= flags]


def events_of(stdout):
    return [json.loads(line) for line in stdout.splitlines()]


def next_round(process):
    """Reads a running job's events up to its next round. A slow round has `progress` events before it."""
    return next(event for event in map(json.loads, iter(process.stdout.readline, "")) if event["event"] == "round")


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
        # How many `progress` events there are depends on the clock.
        events = [event for event in events_of(output_of(process)) if event["event"] != "progress"]
        job = cls(events, load(output), proof and dict(np.load(proof)))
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


def solve(goal, model, *options, suffix=".npy", certify=False, **how):
    """Runs a job, which must succeed, and checks its reports."""
    with tempfile.TemporaryDirectory(prefix="seamline-") as scratch:
        output, proof = Path(scratch, "answer" + suffix), Path(scratch, "proof.npz") if certify else None
        options = (*options, "--certificate", proof) if certify else options
        return Job.read(run(goal, model, "-o", output, "--json", *options, **how), output, proof)


def label(model, *options, **how):
    """With a grid's folder for `model`, the answer is checked too."""
    job = solve("label", model, *options, **how)
    return job.check(model) if Path(model, "scores.npy").is_file() else job


def marginals(model, *options, **how):
    """The job's `labels` are its beliefs."""
    return solve("marginals", model, *options, **how)


def learn(scenes, *options, **how):
    """The job's `labels` are the bytes of its weights file."""
    return solve("learn", scenes, *options, suffix=".json", **how)


def write_mosaic(folder, height, width, seed, noise=None):
    """Writes the twin of a `mosaic:` model as a folder, to check its answers against. Returns the model's name."""
    mosaic.write(folder, seed, 0, 0, height, width, noise)
    return f"mosaic:{height}x{width},seed={seed}" + ("" if noise is None else f",noise={noise}")
