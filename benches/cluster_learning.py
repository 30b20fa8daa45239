#!/usr/bin/env python3
"""Times one training on a cluster that is already running, as its client sees it.

    SEAMLINE_TOKEN_FILE=FILE cluster_learning.py https://alpha:7400 scenes:12x1024x1024 --labels 180 [options of `seamline learn`]

The clock runs from before the survey until the weights are written. It prints one line of JSON. Faults are the caller's
business; `freezer.py` makes freezes. Needs only Python and the program.
"""
import argparse
import hashlib
import json
import tempfile
import time
from pathlib import Path

from cluster_job import events, longest_silence

cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False)
cli.add_argument("cluster", help="a cluster's folder, or the URLs of some nodes")
cli.add_argument("scenes")
arguments, options = cli.parse_known_args()

started, times, reports = time.monotonic(), [], hashlib.sha256()
with tempfile.TemporaryDirectory() as folder:
    for event in events(arguments.cluster, "learn", arguments.scenes, "-o", Path(folder, "weights.json"), *options):
        if event["event"] in ("submitted", "round"):
            times.append(time.monotonic() - started)
        if event["event"] == "round":
            reports.update(json.dumps(event).encode())
result = {
    "seconds": round(time.monotonic() - started, 1),
    "submitted_at": round(times[0], 1),
    "seconds_a_round": round((times[-1] - times[1]) / max(1, len(times) - 2), 3),
    "longest_wait": longest_silence(times),
    "reports_digest": reports.hexdigest()[:16],
    **{key: event[key] for key in ("status", "round", "objective", "weights_digest", "stats")},
}
print(json.dumps(result))
