"""Records the clients of a cluster on this machine while its nodes fail, and holds the record against PROMISES.md. It needs root.

    python tools/promise_check FOLDER                                   the usual runs, side by side
    python tools/promise_check FOLDER --faults power,voters --nodes 5   one run

It exits with 1 if a promise is broken, and with 2 if the check itself went wrong. A run's folder keeps the record, the nodes' logs and
the verdict. Given a folder that has a record, it only checks that again. SEAMLINE_BIN chooses another build than this checkout's.
"""
import argparse
import random
import signal
import subprocess
import sys
import traceback
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path[:1] = [str(HERE.parent), str(HERE.parent.parent / "tests/cluster")]

import sandbox
from promise_check import fleet, more_faults, recording, verdict


def usual_runs(options):
    """Each run is a process, since it takes namespaces of its own. Returns the worst of their exit codes.

    Each has a session of its own too. Linux shares the cores among sessions, so on a busy machine all runs together would get as little as one node."""
    options.folder.mkdir(parents=True, exist_ok=True)
    runs = {}
    try:
        for number, (name, (nodes, faults, *layout)) in enumerate(more_faults.USUAL_RUNS.items()):
            flags = [f"--faults={faults}", f"--nodes={nodes}", f"--seed={options.seed + number}", f"--seconds={options.seconds}", f"--show={options.show}"]
            # Off by default, since fewer faults then fit into a run. Turn it on to tell which fault stopped a job. Its
            # gain was not measured, and no journal entry covers it.
            # Off by default, since it breaks the nodes on purpose. Turn it on to show that the check can fail: it then
            # found 124 breaches. See journal/the-promise-checks.md.
            flags += ["--patient"] * options.patient + ["--without-fsync"] * options.without_fsync
            flags += [f"--other-build={options.other_build}"] * bool(options.other_build)
            flags += layout or [f"--upgrade-from={options.upgrade_from}"] * bool(options.upgrade_from)
            with open(options.folder / f"{name}.txt", "a") as log:
                runs[name] = subprocess.Popen([sys.executable, HERE, options.folder / name, *flags], stdout=log, stderr=log, start_new_session=True)
            print(f"{name}: seed {options.seed + number}, followed in {log.name}", flush=True)
        codes = {name: run.wait() for name, run in runs.items()}
    finally:
        for run in runs.values():
            run.terminate()
        for run in runs.values():
            run.wait()
    for name, code in codes.items():
        path = options.folder / name / "verdict.txt" if code in (0, 1) else options.folder / f"{name}.txt"
        print(f"\n## {name}\n\n{path.read_text()}", end="")
    return max(code if code >= 0 else 2 for code in codes.values())


def main(options):
    if not any(options.folder.glob("record.jsonl*")):
        if reason := sandbox.obstacle():
            print(f"error: {reason}", file=sys.stderr)
            return 2
        if not options.faults:
            return usual_runs(options)
        if not options.workers and set(options.faults) & {*fleet.OF_WORKERS, *fleet.OF_BOTH_ROLES}:
            cli.error("those faults need --workers")
        recording.record(options, options.folder.absolute())
    return verdict.check(options.folder, options.show)


cli = argparse.ArgumentParser(prog="promise_check", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
cli.add_argument("folder", type=Path)
cli.add_argument("--seed", type=int, default=random.randrange(10**6), help="fixes the faults and the jobs, but not the timing; new by default")
cli.add_argument("--seconds", type=int, default=700, help="no fault begins after this")
cli.add_argument("--faults", type=more_faults.kinds_named, help=f"kinds, or the groups {', '.join(more_faults.GROUPS)}")
cli.add_argument("--nodes", type=int, default=7, help="with --faults: 5 or more; `power` and `voters` also work with 3 or 4")
cli.add_argument("--workers", action="store_true", help=f"with --faults: add {fleet.WORKERS} workers, which the groups `workers` and `fleet` strike")
cli.add_argument("--store", action="store_true", help="with --faults: the cluster keeps what is saved in a real S3 server")
# Off by default, since its large job takes the cores from hundreds of small ones. Turn it on, with a store, to have
# shards leave memory. See journal/the-promise-checks.md.
cli.add_argument("--worker-memory", metavar="SIZE", help="with --workers: give them only so much, such as 128MiB, and add a job that outgrows it")
cli.add_argument("--patient", action="store_true", help="after every fault, wait until each job has moved on")
cli.add_argument("--without-fsync", action="store_true", help="the control: nodes do not sync their shards' logs, so with --faults power_cut_of_all the check must fail")
# Off by default, since it needs a build of that release, and a minute more. Turn it on before a release that changes a
# format, to check the upgrade under power cuts. See journal/the-promise-checks.md.
cli.add_argument("--upgrade-from", type=Path, metavar="PROGRAM", help="begin with this older release, and upgrade its cluster before the faults")
cli.add_argument("--other-build", type=Path, metavar="PROGRAM", help="what `rolling_upgrade` installs: a build with the same engine; by default the same program")
cli.add_argument("--show", type=int, default=4, help="for how many faults a breach of each promise is shown")
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    sys.exit(main(cli.parse_args()))
except Exception:
    traceback.print_exc()
    sys.exit(2)
