"""What a person or a script sees of `seamline label`, also when they walk away in the middle."""
import fcntl
import os
import pty
import re
import signal
import struct
import subprocess
import termios

import numpy as np
import pytest
from PIL import Image

import jobs
import mosaic

SMALL = "mosaic:96x130,seed=2,noise=24"


def start(*arguments, **streams):
    """As from a terminal. A shell that runs the tests in the background would otherwise pass on that Ctrl-C is ignored."""
    command = jobs.command("label", *arguments)
    return subprocess.Popen(command, text=True, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL), **streams)


def test_the_summary_gives_the_gap_and_the_worst_tile(tmp_path):
    process = jobs.run("label", SMALL, "-o", tmp_path / "x.npy", "--tile", 64)
    done = jobs.label(SMALL, "--tile", 64).done
    assert process.returncode == 0 and process.stdout.startswith(f"converged in round {done['round']}, ")
    assert all(part in process.stdout for part in (f"{done['score']:,}", f"{done['bound']:,}", done["digest"], "x.npy"))
    assert re.search(r"worst tile +gap [\d.]+%, at row (0|64) and column (0|64|128)", process.stdout)


def test_a_job_that_is_cut_short_is_not_called_a_success(tmp_path):
    process = jobs.run("label", SMALL, "-o", tmp_path / "x.npy", "--tile", 8, "--max-rounds", 1, "--tolerance", 0)
    assert process.returncode == 0 and (tmp_path / "x.npy").exists()
    assert process.stdout.startswith("NOT CONVERGED") and "converged" not in process.stdout


def test_a_picture_holds_the_same_labels(tmp_path):
    assert jobs.run("label", SMALL, "-o", tmp_path / "x.png").returncode == 0
    picture = Image.open(tmp_path / "x.png")
    assert picture.mode == "P" and np.array_equal(picture, jobs.label(SMALL).labels)
    assert len(np.unique(np.reshape(picture.getpalette(), (-1, 3)), axis=0)) == 256


def test_a_terminal_gets_a_bar(tmp_path):
    screen, terminal = pty.openpty()
    fcntl.ioctl(terminal, termios.TIOCSWINSZ, struct.pack("4H", 24, 100, 0, 0))
    long_enough = "mosaic:1500x1500,seed=2,noise=24", "--threads", 1
    process = start(*long_enough, "-o", tmp_path / "x.npy", stdout=terminal, stderr=terminal, env=os.environ | {"TERM": "xterm"})
    os.close(terminal)
    shown = b""
    try:
        while chunk := os.read(screen, 4096):
            shown += chunk
    except OSError:  # how Linux says that the other end has closed
        pass
    assert process.wait() == 0
    assert re.search(r"round \d.*[━─].*\d%.*converged", shown.decode(), re.DOTALL)


@pytest.mark.parametrize("options", [["--json"], []])
def test_a_closed_pipe_still_gives_the_output(tmp_path, options):
    reader, writer = os.pipe()
    os.close(reader)
    assert start(SMALL, "-o", tmp_path / "x.npy", *options, stdout=writer, stderr=writer).wait() == 0
    assert np.array_equal(np.load(tmp_path / "x.npy"), jobs.label(SMALL).labels)


def test_reports_that_cannot_be_written_fail_the_job(tmp_path):
    with open("/dev/full", "w") as full:
        process = start(SMALL, "-o", tmp_path / "x.npy", "--json", stdout=full, stderr=subprocess.PIPE)
    assert "standard output" in process.stderr.read() and process.wait() == 1


def endless_job(folder, output):
    """A job that has reported its first round and has very many to go."""
    random = np.random.default_rng(3)
    folder.mkdir()
    np.save(folder / "scores.npy", random.integers(0, 30, (400, 400, 12), dtype=np.int16))
    np.save(folder / "right.npy", random.integers(1, 9, (400, 399), dtype=np.int16))
    np.save(folder / "down.npy", random.integers(1, 9, (399, 400), dtype=np.int16))
    np.save(folder / "penalty.npy", random.integers(0, 30, (12, 12), dtype=np.int16))
    options = ("--json", "--tolerance", 0, "--tile", 16, "--threads", 1)
    process = start(folder, "-o", output, *options, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    assert jobs.next_round(process)["round"] == 1
    return process


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_an_interrupted_job_leaves_nothing_but_its_claim(tmp_path, stop):
    output = tmp_path / "x.npy"
    output.write_bytes(b"an earlier result")
    process = endless_job(tmp_path / "model", output)
    process.send_signal(stop)
    process.communicate()
    assert process.returncode != 0
    assert sorted(os.listdir(tmp_path)) == [".seamline", "model", "x.npy"] and output.read_bytes() == b"an earlier result"
    assert os.listdir(tmp_path / ".seamline/x.npy") == ["log"]


def test_an_input_that_changes_stops_the_job(tmp_path):
    process = endless_job(tmp_path / "model", tmp_path / "x.npy")
    with open(tmp_path / "model/scores.npy", "r+b") as scores:
        scores.seek(1_000_000)
        scores.write(b"\x7f")
    _, message = process.communicate()
    assert process.returncode == 1 and "scores.npy has changed" in message
    assert sorted(os.listdir(tmp_path)) == [".seamline", "model"] and os.listdir(tmp_path / ".seamline/x.npy") == ["log"]


def test_a_model_with_fractions_is_reported_in_its_own_units(tmp_path):
    mosaic.write(tmp_path / "whole", 1, 0, 0, 40, 50)
    (tmp_path / "nats").mkdir()
    for name in ("scores.npy", "right.npy", "down.npy"):
        np.save(tmp_path / "nats" / name, np.load(tmp_path / "whole" / name).astype(np.float32) / 64)
    process = jobs.run("label", tmp_path / "nats", "-o", tmp_path / "x.npy", "--json", "--certificate", tmp_path / "c.npz")
    done, whole = jobs.events_of(process.stdout)[-1], jobs.check.Grid(tmp_path / "whole")
    assert done["quantum"] <= 1 / 64, "so rounding changed nothing"
    assert 64 * done["score"] == whole.score(np.load(tmp_path / "x.npy"))
    proof = dict(np.load(tmp_path / "c.npz"))
    assert whole.certified_bound(proof | {"shift": proof["shift"] - 6}) <= 64 * done["bound"]


def test_a_long_first_round_has_progress_events(tmp_path):
    process = start("mosaic:40000x40000", "-o", tmp_path / "x.vrt", "--json", "--threads", 1, "--disk", "100TiB", stdout=subprocess.PIPE)
    try:
        first, second = (jobs.events_of(process.stdout.readline())[0] for _ in range(2))
    finally:
        process.kill()
        process.wait()
    assert first["event"] == second["event"] == "progress" and first["progress"] < second["progress"] and second["seconds_left"] > 0
