#!/usr/bin/env python3
"""Times one job on a cluster that is already running, as its client sees it.

    SEAMLINE_TOKEN_FILE=FILE cluster_job.py https://alpha:7400,https://beta:7400 mosaic:200000x200000,seed=7 [options of `seamline label`]

The clock runs from before the submission until the job is done and a window of its result has been fetched. It prints
one line of JSON. Faults are the caller's business; `freezer.py` makes freezes. Needs only Python and the program.
"""
import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PROGRAM = os.environ.get("SEAMLINE_BIN", Path(__file__).resolve().parent.parent / "target/release/seamline")


def events(cluster, *words):
    """Runs the program, and yields each event as it comes."""
    with subprocess.Popen([PROGRAM, *words, "--cluster", cluster, "--json"], stdout=subprocess.PIPE, text=True) as process:
        yield from map(json.loads, process.stdout)
    if process.returncode != 0:
        raise SystemExit(f"seamline {words[0]} exited with {process.returncode}")


def longest_silence(times):
    return round(max(b - a for a, b in zip(times, times[1:])), 2)


def run(cluster, model, options, log):
    started = time.monotonic()
    job = [event["job"] for event in events(cluster, "label", model, "--detach", *options) if "job" in event][0]
    heard, moved, rounds, furthest = [0], [0], [], (0, 0)
    for event in events(cluster, "watch", job):
        now = time.monotonic() - started
        print(json.dumps({"at": round(now, 3), **event}), file=log, flush=True)
        heard.append(now)
        reached = (event.get("round", event.get("saved_round", 0)), event.get("progress", 0))
        if reached > furthest or event["event"] == "done":
            furthest = reached
            moved.append(now)
        if event["event"] == "round":
            rounds.append(round(now, 2))
    with tempfile.TemporaryDirectory() as folder:
        list(events(cluster, "fetch", job, "--window", "0,0,1x1", "-o", Path(folder, "window.npy")))
    return {
        "job": job,
        "model": model,
        "seconds": round(time.monotonic() - started, 2),
        "first_rounds_at": rounds[:4],
        "longest_silence": longest_silence(heard),
        "longest_standstill": longest_silence(moved),
        **{key: event[key] for key in ("status", "round", "bound", "score", "gap", "digest", "stats")},
    }


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("cluster", help="a cluster's folder, or the URLs of some nodes")
    cli.add_argument("model")
    cli.add_argument("--log", default=os.devnull, help="where to write every event, with its time")
    arguments, options = cli.parse_known_args()
    with open(arguments.log, "w") as log:
        json.dump(run(arguments.cluster, arguments.model, options, log), sys.stdout)
    print()
