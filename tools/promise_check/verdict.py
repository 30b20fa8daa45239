"""Holds a record against the promises of tools/history and those of strict.py."""
import collections
import json
from concurrent.futures import ThreadPoolExecutor

import jobs
import sandbox
from history import promises
from history.record import Record
from history.work import Reference

from . import more_faults, strict, tap


def check(folder, show):
    """Writes the verdict on the record in `folder`. Returns 1 if a promise is broken, 2 if the record is cut short, and else 0."""
    whole, reference = Record.read(next(folder.glob("record.jsonl*"))).with_logs(sorted(folder.glob("logs/*"))), Reference(jobs.binary())
    record = strict.without_rightful_failures(whole).with_entries(tap.timed_streams(whole, folder))
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(reference.whole, set(record.works.values())))
        list(pool.map(lambda run: reference.run(*run), {(record.works[e["job"]], e["reply"]["round"]) for e in record.answered("fetch")}))
    struck = collections.Counter(entry["fault"] for entry in record.of("fault"))
    chosen = promises.ALWAYS + strict.ALWAYS
    if all(more_faults.KINDS[kind] in more_faults.POWER[:3] for kind in struck):
        chosen += (promises.nothing_is_recomputed,)
    broken = promises.breaches(record, reference, chosen)
    program = sandbox.run(jobs.binary(), "--version").strip()
    lines = [f"{program}: seed {record.entries[0]['seed']}, {len(record.entries[0]['nodes'])} nodes{f', {len(record.workers)} of them workers' * bool(record.workers)}{', a store' * record.has_store}, {record.entries[-1]['ended']:.0f} s, {len(record.works)} jobs, "
             f"{sum('status' in entry for entry in record.entries)} requests, {len(record.of('event'))} events, {struck.total()} faults",
             "faults: " + ", ".join(f"{count} {kind}" for kind, count in struck.most_common())]
    silences = [silence for _, silence in strict.long_silences(record)]
    lines.append(f"streams: {len(record.of('timed stream'))} timed by the tap, with {len(silences)} silences of over a second, "
                 f"of which the machine's own stalls explain {sum(each['seconds'] - each['stalled'] <= strict.LINE_SECONDS for each in silences)}")
    if record.has_store:
        reloads = sum(log.read_bytes().count(b"shards are reloaded from the store") for log in folder.glob("logs/*"))
        lines.append(f"memory: {reloads} times a node began to reload the shards of a job")
    for name in (promise.__name__ for promise in chosen):
        found = [(strict.fault_at(record, entries), complaint, entries) for complaint, *entries in broken.get(name, [])]
        lines.append(f"{name}: BROKEN {len(found)} times, at {dict(collections.Counter(fault for fault, *_ in found))}" if found else f"{name}: holds")
        for fault, complaint, entries in list({fault: (fault, *rest) for fault, *rest in reversed(found)}.values())[::-1][:show]:
            lines += [f"  {fault}: {complaint}", *(f"    {json.dumps(entry)[:700]}" for entry in entries)]
    (folder / "verdict.txt").write_text("\n".join(lines) + "\n")
    print(*lines, sep="\n")
    return 1 if broken else 0 if record.of("end") else 2
