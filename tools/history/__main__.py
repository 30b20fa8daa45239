"""Records clients of a running cluster while you break it, and then checks the record.

    python3 tools/history record RECORD --nodes alpha:7400,beta:7400,gamma:7400 --credentials FOLDER --seconds 300 --program seamline
    python3 tools/history check RECORD --program seamline

Give `record` every node of a cluster that has no other jobs, from a machine that no fault touches, and undo the faults
before its seconds are over. Give `check` the same build. It exits with 1 if a promise is broken.
If the machines share no disk, `models` with the same seed and side fills the folder of `--shared` on each of them.
"""
import argparse
import collections
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path[0] = str(Path(__file__).resolve().parent.parent)

from history import faults, promises
from history.clients import Recorder
from history.machine import Machine
from history.record import Record
from history.work import Reference, catalogue


def record(options):
    nodes, load = options.nodes.split(","), {"side": options.side, "clients": options.clients, "shared": options.shared}
    load |= {"outputs": options.outputs, "outputs_url": options.outputs_url}
    recorder = Recorder(options.record, nodes, options.credentials, options.program, options.seed, **load)
    recorder.start()
    time.sleep(options.seconds)
    recorder.finish(options.patience)


def models(options):
    for work in catalogue(options.seed, options.side, options.program):
        work.model(options.shared, options.program)


def machine(options):
    nodes = options.nodes.split(",")
    timetable = (faults.dense_timetable if options.dense else faults.long_timetable)(options.seed, len(nodes), options.seconds)
    Machine(options.number, nodes, options.command, options.data, options.folder, options.credentials).follow(timetable, options.origin)


def check(options):
    record, reference = Record.read(options.record).with_logs(options.logs), Reference(options.program)
    if not record.of("end"):
        return "the record is cut short: its recorder has died, or is still at work"
    with ThreadPoolExecutor(options.threads) as pool:
        list(pool.map(reference.whole, set(record.works.values())))
        list(pool.map(lambda run: reference.run(*run), {(record.works[e["job"]], e["reply"]["round"]) for e in record.answered("fetch")}))
    summarise(record)
    chosen = promises.ALWAYS + (promises.nothing_is_recomputed,) * options.no_recomputation
    broken = promises.breaches(record, reference, chosen)
    for name in (promise.__name__ for promise in chosen):
        print(f"{name}: {f'BROKEN {len(broken[name])} times' if name in broken else 'holds'}")
        for complaint, *entries in broken.get(name, [])[: options.show]:
            print(f"  {complaint}", *(f"    {json.dumps(entry)[:600]}" for entry in entries), sep="\n")
    return bool(broken)


def summarise(record):
    count = lambda items: ", ".join(f"{number} {item}" for item, number in collections.Counter(items).most_common())
    requests = [entry for entry in record.entries if "status" in entry]
    print(f"seed {record.entries[0]['seed']}, {record.entries[-1]['ended']:.0f} s, {len(record.works)} jobs, {len(requests)} requests")
    print(f"{record.entries[0]['clients']} clients finished:", count(sorted(record.finished().elements())))
    print("requests:", count(entry["op"] for entry in requests))
    print("faults noted:", count(entry["fault"] for entry in record.of("fault") if "fault" in entry) or "none")
    print("answers:", count(f"x {entry['status'] or 'none'}" for entry in requests))
    print("events:", count(entry["event"]["event"] for entry in record.of("event")))
    times = record.advances()
    print("no new round in:", ", ".join(f"{a:.0f}-{b:.0f} s" for a, b in zip(times, times[1:]) if b - a > 5) or "no 5 s")
    for start, end in record.shortages(promises.REPLICAS):
        told = [entry["ended"] - start + 1 for entry in record.events("paused") if start - 1 < entry["ended"] < end]
        print(f"too few machines in {start:.0f}-{end:.0f} s;", f"first told after {min(told):.1f} s" if told else "nobody was told")


cli = argparse.ArgumentParser(prog="history", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
commands = cli.add_subparsers(required=True)
recording, checking, writing = (commands.add_parser(name) for name in ("record", "check", "models"))
for command, run, subject in ((recording, record, "record"), (checking, check, "record"), (writing, models, "shared")):
    command.set_defaults(run=run)
    command.add_argument(subject, type=Path)
    command.add_argument("--program", required=True, help="the seamline program")
for command in (recording, writing):
    command.add_argument("--seed", type=int, required=command is writing, default=random.randrange(10**9))
    command.add_argument("--side", type=int, default=192, help="the largest model's, in pixels")
recording.add_argument("--nodes", required=True, help="HOST:PORT of every node, with commas")
recording.add_argument("--credentials", required=True, help="the cluster's folder of that name, for ca.pem and operator.token")
recording.add_argument("--seconds", type=float, required=True)
recording.add_argument("--clients", type=int, default=30)
recording.add_argument("--shared", type=Path, help="a folder that every node may read under this same path")
recording.add_argument("--outputs", type=Path, help="a folder in which jobs publish their own maps")
recording.add_argument("--outputs-url", help="what the nodes call that folder, if it is the bucket of an object store on this machine")
recording.add_argument("--patience", type=float, default=120, help="seconds that jobs get to end after the faults")
# Off by default, since a lost disk may rightly cause recomputation. Turn it on if none was lost, to check one more
# promise. Its gain was not measured, and no journal entry covers it.
checking.add_argument("--no-recomputation", action="store_true", help="no disk was lost, and machines failed singly or all at once")
checking.add_argument("--logs", type=Path, nargs="*", default=[], help="the nodes' logs, to be searched for tokens and panics")
checking.add_argument("--threads", type=int, default=4)
checking.add_argument("--show", type=int, default=3, help="how many breaches of each promise")
breaking = commands.add_parser("machine")
breaking.set_defaults(run=machine)
breaking.add_argument("folder", type=Path, help="for the node's log and the list of deeds, on a disk that no fault touches")
breaking.add_argument("command", nargs="+", help="after --, the whole line that runs this machine's node")
breaking.add_argument("--nodes", required=True, help="HOST:PORT of every node, with commas, in the same order everywhere")
breaking.add_argument("--number", type=int, required=True, help="this machine's place in --nodes, from 0")
breaking.add_argument("--data", type=Path, required=True, help="the node's --data, which will be damaged")
breaking.add_argument("--credentials", required=True)
breaking.add_argument("--seed", type=int, required=True)
breaking.add_argument("--origin", type=float, required=True, help="the Unix time at which the timetable begins")
breaking.add_argument("--seconds", type=float, required=True)
# Off by default, since it leaves jobs less time between faults. Turn it on for a short run, to get about twice as many.
# No journal entry names this flag.
breaking.add_argument("--dense", action="store_true", help="a fault every 8 s on average, and not every 15")
options = cli.parse_args()
sys.exit(options.run(options))
