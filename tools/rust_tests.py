#!/usr/bin/env python3
"""Runs what `cargo test --workspace --locked` runs, but several of its programs at once.

Most of them end with a few long tests, which leave the other cores idle. Those that read no clock run side by side, and
give way to the rest, which run in turn.
"""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CARGO = ["cargo", "test", "--workspace", "--locked"]
WITHOUT_CLOCKS = {"model", "wavefront", "grid-labeling", "grid-marginals", "region-graphs", "learn", "protocol", "sim"}


def passes(command: list[str], folder: Path) -> bool:
    ended = subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    print(f"Running {' '.join(command)}\n{ended.stdout.decode(errors='replace')}", end="", flush=True)
    return ended.returncode == 0


def main() -> None:
    # As .cargo/config.toml does for the programs that cargo runs.
    os.environ.setdefault("PROPTEST_RNG_SEED", "0")
    listing = [*CARGO, "--no-run", "--message-format=json-render-diagnostics"]
    built = map(json.loads, subprocess.run(listing, cwd=ROOT, stdout=subprocess.PIPE, check=True).stdout.splitlines())
    with ThreadPoolExecutor(1) as in_turn, ThreadPoolExecutor(32) as side_by_side:
        runs = {}
        for it in built:
            if it.get("executable") and it["profile"]["test"]:
                program, crate = it["executable"], Path(it["manifest_path"]).parent
                if crate.name in WITHOUT_CLOCKS:
                    runs[program] = side_by_side.submit(passes, ["nice", "-n", "19", program], crate)
                else:
                    runs[program] = in_turn.submit(passes, [program], crate)
        assert runs, "cargo has listed no tests"
        runs["the examples in comments"] = in_turn.submit(passes, [*CARGO, "--doc"], ROOT)
    if failed := [name for name, run in runs.items() if not run.result()]:
        sys.exit(f"error: tests failed in {', '.join(failed)}")


if __name__ == "__main__":
    main()
