#!/usr/bin/env python3
"""Runs what `cargo test --workspace --locked` runs, but several of its programs at once, and with a limit on time.

Most of them end with a few long tests, which leave the other cores idle. Those that read no clock run side by side, and
give way to the rest, which run in turn.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CARGO = ["cargo", "test", "--workspace", "--locked"]
WITHOUT_CLOCKS = {
    "model",
    "wavefront",
    "grid-labeling",
    "series",
    "grid-marginals",
    "region-graphs",
    "learn",
    "protocol",
    "sim",
}
# A program prints a line whenever a test ends. One that has printed nothing for this long hangs.
HANG_SECONDS = 1800
INTERRUPTED = threading.Event()


def stacks_of(pid: int) -> str:
    """Each test runs in a thread that is named after it."""
    if not shutil.which("gdb"):
        return "Install gdb to see the stacks.\n"
    command = ["gdb", "-nx", "-batch", "-iex", "set debuginfod enabled off", "-ex", "thread apply all backtrace"]
    shown = subprocess.run([*command, "-p", str(pid)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    return shown.stdout.decode(errors="replace")


def unfinished(output: str) -> list[str]:
    """The tests that were called slow, or on a single thread begun, and that have no result."""
    begun = re.findall(r"^test (.+?)(?: has been running for over \d+ seconds| \.\.\. )$", output, re.MULTILINE)
    return [name for name in begun if not re.search(rf"^test {re.escape(name)}.* \.\.\. \w", output, re.MULTILINE)]


def run(command: list[str], folder: Path, hang_seconds: float = HANG_SECONDS) -> tuple[bool, str]:
    """Whether the program's tests have passed, and what to print."""
    with tempfile.TemporaryFile("a+b") as log:
        # Linux may share the cores evenly between sessions, of which the Python tests have a hundred.
        process = subprocess.Popen(command, cwd=folder, stdout=log, stderr=subprocess.STDOUT, start_new_session=True)
        size, last_output, stacks = 0, time.monotonic(), None
        while process.poll() is None:
            if INTERRUPTED.wait(0.1):
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
            elif (new_size := os.fstat(log.fileno()).st_size) != size:
                size, last_output = new_size, time.monotonic()
            elif time.monotonic() - last_output > hang_seconds:
                stacks = stacks_of(process.pid)
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        log.seek(0)
        output = log.read().decode(errors="replace")
    if stacks is not None:
        output += f"\n{stacks}error: no test ended in {hang_seconds} s. These hang: {', '.join(unfinished(output))}\n"
    return process.returncode == 0, output


def passes(command: list[str], folder: Path) -> bool:
    began = time.monotonic()
    has_passed, output = run(command, folder)
    print(f"Ran {' '.join(command)} in {time.monotonic() - began:.0f} s\n{output}", end="", flush=True)
    return has_passed


def main() -> None:
    # As .cargo/config.toml does for the programs that cargo runs.
    os.environ.setdefault("PROPTEST_RNG_SEED", "0")
    listing = [*CARGO, "--no-run", "--message-format=json-render-diagnostics"]
    built = map(json.loads, subprocess.run(listing, cwd=ROOT, stdout=subprocess.PIPE, check=True).stdout.splitlines())
    for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, lambda *_: INTERRUPTED.set())
    with ThreadPoolExecutor(1) as in_turn, ThreadPoolExecutor(32) as side_by_side:
        runs = {}
        for it in built:
            if it.get("executable") and it["profile"]["test"]:
                program, crate = it["executable"], Path(it["manifest_path"]).parent
                if crate.name in WITHOUT_CLOCKS:
                    # The sweeps of seeds use every core, so they give way to the long tests that use one.
                    niceness = "19" if it["target"]["name"] == "seeds" else "5"
                    runs[program] = side_by_side.submit(passes, ["nice", "-n", niceness, program], crate)
                else:
                    runs[program] = in_turn.submit(passes, [program], crate)
        assert runs, "cargo has listed no tests"
        runs["the examples in comments"] = in_turn.submit(passes, [*CARGO, "--doc"], ROOT)
    if failed := [name for name, passed in runs.items() if not passed.result()]:
        sys.exit(f"error: tests failed in {', '.join(failed)}")


if __name__ == "__main__":
    main()
