#!/usr/bin/env python3
"""Labels `regions:` maps of growing size on a cluster that is already running: are time and memory linear in size?

    large_graphs.py https://alpha:7400 --credentials CREDS --sizes 12.5e6,25e6,50e6,100e6 [options of `seamline label`]

It prints one line of JSON for each size. The clock runs from before the submission until every label is in a file on
this machine. Memory is each node's peak since it started, so use fresh nodes and rising sizes. The first size is also
labeled by this machine alone if you say --compare, and must give the same digest. Needs only Python and the program.
"""
import argparse
import json
import ssl
import statistics
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from cluster_job import PROGRAM

LABELS = 180


def ask(url, credentials):
    token = (credentials / "operator.token").read_text().strip()
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=credentials / "ca.pem")) as response:
        return json.load(response)


def peaks_mib(cluster, credentials):
    nodes = ask(cluster.split(",")[0] + "/v1/nodes", credentials)
    return [ask(f"https://{node['address']}/v1/node", credentials)["peak_memory_bytes"] / 2**20 for node in nodes if node["up"]]


def label(model, *options):
    """The `done` event, and the seconds that the whole command took."""
    started = time.monotonic()
    with tempfile.TemporaryDirectory() as folder:
        command = [PROGRAM, "label", model, "-o", Path(folder, "labels.npy"), "--json", *options]
        lines = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.splitlines()
    return json.loads(lines[-1]), time.monotonic() - started


def measure(size, arguments, options):
    login = ("--cluster", arguments.cluster, "--token-file", arguments.credentials / "operator.token")
    model = f"regions:{size},seed={arguments.seed}"
    (done, seconds), peaks = label(model, *login, *options), peaks_mib(arguments.cluster, arguments.credentials)
    return {
        "model": model,
        "nodes": len(peaks),
        "seconds": round(seconds, 1),
        "node_microseconds_a_variable": round(done["stats"]["seconds"] * len(peaks) / size * 1e6, 2),
        "peak_mib": {"median": round(statistics.median(peaks)), "most": round(max(peaks))},
        "all_scores_mib": round(size * LABELS / 2**20),
        "border_bytes_a_round": done["stats"]["border_bytes"] // (done["round"] + 1),
        **{key: done[key] for key in ("status", "round", "bound", "score", "gap", "digest", "stats")},
    }


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("cluster", help="the URLs of some nodes")
    cli.add_argument("--credentials", type=Path, required=True, help="the folder with ca.pem and operator.token")
    cli.add_argument("--sizes", default="12.5e6,25e6,50e6,100e6", help="numbers of variables")
    cli.add_argument("--seed", type=int, default=time.time_ns() % 10**6)
    # Off by default, since this machine must then solve the first size alone. Turn it on to check the digest. No
    # journal entry names this flag.
    cli.add_argument("--compare", action="store_true")
    arguments, options = cli.parse_known_args()
    for place, size in enumerate(arguments.sizes.split(",")):
        result = measure(int(float(size)), arguments, options)
        if arguments.compare and place == 0:
            alone, seconds = label(result["model"], *options)
            if alone["digest"] != result["digest"]:
                raise SystemExit(f"{result['model']}: the cluster's answer differs from that of one machine")
            result["seconds_alone"] = round(seconds, 1)
        print(json.dumps(result), flush=True)
