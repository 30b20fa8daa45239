"""Where a job's rented seconds went, from the samples that many_machines.py has taken on each machine."""

import json
import math
import statistics
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

CENTS_A_CORE_HOUR = 2.25
CENTS_A_REQUEST = {"reads": 0.04e-3, "writes": 0.5e-3, "listings": 0.5e-3}
SHARES = ("solvers", "nodes", "kernel", "stolen", "other", "disk", "idle")
"""Of the cores' time. `disk` is idle while a disk works, and `other` is in other programs."""
BUSY_CORES = 0.5
"""A machine has finished a phase after the last second in which its node used so many cores."""

Samples = list[dict[str, Any]]
"""Totals since a start, about once a second."""


def lines(path: Path) -> Samples:
    return [json.loads(line) for line in path.read_text().splitlines(keepends=True) if line.endswith("\n")]


def by_name(threads: Iterable[tuple[str, float, float]]) -> list[tuple[str, float, float]]:
    """The busiest come first."""
    outside, inside = Counter[str](), Counter[str]()
    for name, user, system in threads:
        outside[name] += user
        inside[name] += system
    return [(name, outside[name], inside[name]) for name, _ in (outside + inside).most_common()]


def between(machines: Iterable[Samples], start: float, end: float) -> Counter[str]:
    """What all machines have spent in a time. Each sample's increase is spread evenly over its second."""
    spent = Counter[str]()
    for samples in machines:
        for before, after in zip(samples, samples[1:], strict=False):
            share = (min(after["at"], end) - max(before["at"], start)) / (after["at"] - before["at"])
            if share > 0:
                spent.update({key: share * (after[key] - before.get(key, 0)) for key in after})
    return spent


def finish(samples: Samples, start: float, end: float) -> float:
    def cores_used(before: dict[str, float], after: dict[str, float]) -> float:
        return sum(after[key] - before[key] for key in ("solvers", "nodes")) / (after["at"] - before["at"])

    pairs = (pair for pair in zip(samples, samples[1:], strict=False) if start < pair[1]["at"] and pair[0]["at"] < end)
    return max(
        (min(after["at"], end) for before, after in pairs if cores_used(before, after) >= BUSY_CORES), default=start
    )


def table(columns: list[str], rows: Iterable[list[str]]) -> None:
    print("\n| " + " | ".join(columns) + " |\n" + "|---" * len(columns) + "|")
    for cells in rows:
        print("| " + " | ".join(cells) + " |")


def percentages(spent: Counter[str], keys: Iterable[str]) -> list[str]:
    parts = [spent[key] for key in keys]
    return [f"{part / max(sum(parts), 1e-9):.0%}" for part in parts]


def report_rounds(events: Samples, machines: list[Samples], stores: list[Samples]) -> None:
    began, *ends = (event for event in events if event["event"] in ("began", "submitted", "round", "published"))
    rows = []
    for event, since in [*zip(ends, [began, *ends], strict=False), (events[-1] | {"event": "All"}, began)]:
        spent, asked = (between(them, since["at"], event["at"]) for them in (machines, stores))
        cells = [f"{event['event']} {event.get('round', '')}", f"{event['at'] - since['at']:.1f}"]
        cells += [f"{event['gap']:.3%}" if event.get("gap") is not None else "", *percentages(spent, SHARES)]
        cells += [f"{asked[kind]:.0f}" for kind in (*CENTS_A_REQUEST, "refusals")]
        rows.append([*cells, percentages(asked, SHARES)[-1]])
    table(["Until", "Seconds", "Gap", *SHARES, *CENTS_A_REQUEST, "refusals", "The store's idle"], rows)


def report_phases(events: Samples, machines: dict[Path, Samples]) -> None:
    """When the machines finished each phase, and what they did until nine tenths of them had."""
    rounds = [event["at"] for event in events if event["event"] == "round"] or [events[-1]["at"]]
    submitted = next(event["at"] for event in events if event["event"] == "submitted")
    phases = {"Round 1": (submitted, rounds[0]), "Later rounds": (rounds[0], rounds[-1])}
    phases["Publishing"] = rounds[-1], events[-1]["at"]
    states = sorted({key for samples in machines.values() for key in samples[-1] if key.startswith("threads ")})
    rows, notes = [], []
    for name, (start, end) in phases.items():
        order = sorted((finish(samples, start, end), path) for path, samples in machines.items())
        half, most, last = (order[math.ceil(share * len(order)) - 1][0] for share in (0.5, 0.9, 1))
        spent = between(machines.values(), start, most)
        cells = [name, *(f"{at - start:.0f}" for at in (half, most, last, end))]
        cells += [*percentages(spent, SHARES), *percentages(spent, states)]
        rows.append([*cells, *(f"{spent[way] / max(spent['at'], 1e-9) / 1e6:.0f}" for way in ("received", "sent"))])
        work = {path: between([samples], start, end) for path, samples in machines.items()}
        for _, path in order[-3:]:
            typical = {key: statistics.median(it[key] for it in work.values()) for key in ("solvers", "received")}
            ratios = ", ".join(f"{key} {work[path][key] / max(median, 1e-9):.2f}" for key, median in typical.items())
            notes.append(f"{name}: among the last is {path}. Over the median machine: {ratios}.")
    table(["Phase", "Half", "90%", "Last", "End", *SHARES, *states, "MB/s in", "MB/s out"], rows)
    print("", *notes, sep="\n")


def report_requests(asked: Counter[str]) -> None:
    for kind in ("reads", "writes"):
        steps = sorted((int(key.split()[1]), count) for key, count in asked.items() if key.startswith(f"{kind} "))
        each = [2 ** (step / 8) for step, count in steps for _ in range(round(count))]
        if each:
            typical, slowest = (each[int(share * len(each))] for share in (0.5, 0.99))
            print(f"Of the {kind}, half took {typical:.0f} ms at the store, and 1% over {slowest:.0f} ms.")


def report(folder: Path) -> None:
    """Each machine has its own folder, with a file of samples for each time that it was started."""
    machines = {path.relative_to(folder): lines(path) for path in folder.rglob("seconds-*.jsonl")}
    stores = [lines(path) for path in folder.rglob("requests-*.jsonl")]
    for events in map(lines, sorted(folder.rglob("job-*.jsonl"))):
        began, start, end = events[0], events[0]["at"], events[-1]["at"]
        present = {path: it for path, it in machines.items() if it and it[0]["at"] < end and start < it[-1]["at"]}
        print(f"\n{began['arguments'][0]}")
        report_rounds(events, list(present.values()), stores)
        report_phases(events, present)
        spent, asked = between(present.values(), start, end), between(stores, start, end)
        # A machine is rented while it is away, too.
        cores = sum({path.parent: samples[0]["cores"] for path, samples in present.items()}.values())
        cents = {"cores": cores * (end - start) / 3600 * CENTS_A_CORE_HOUR}
        cents |= {kind: asked[kind] * price for kind, price in CENTS_A_REQUEST.items()}
        gigapixels = began["pixels_with_data"] / 1e9
        parts = ", ".join(f"{kind} {it / gigapixels:.3f}" for kind, it in cents.items())
        print(f"\n{gigapixels:.2f} gigapixels took {end - start:.0f} s on {cores} cores.")
        print(f"Each cost {sum(cents.values()) / gigapixels:.3f} cents ({parts}).")
        if links := sorted(lines(path)[0]["bytes_a_second"] / 1e6 for path in folder.rglob("limit.json")):
            least = began["stored_bytes"] / 1e6 / sum(links)
            print(f"The links bring {sum(links):.0f} MB/s, {links[0]:.0f} to {links[-1]:.0f} each.")
            print(f"So the limit is {least:.0f} s, and the job took {(end - start) / least:.2f} times that.")
        print(f"The solvers took {spent['solvers'] / gigapixels:.0f} ns a pixel.")
        print(
            f"The input's {began['stored_bytes'] / 1e9:.0f} GB were read {asked['bytes_served'] / began['stored_bytes']:.2f} times."
        )
        print(f"The store got {asked['bytes_written'] / 1e9:.2f} GB, and the disks {spent['written'] / 1e9:.1f}.")
        print(f"The machines had {spent['page_faults']:.0f} page faults.")
        report_requests(asked)
    most = max(sample["memory"] for samples in machines.values() for sample in samples)
    print(f"\nThe most memory on a machine: {most / 2**30:.1f} GiB.")
    threads = (thread for path in folder.rglob("threads.json") for line in lines(path) for thread in line)
    for name, user, system in by_name(threads)[:12]:
        print(f"{name}: {user:.0f} s, and {system:.0f} s in the kernel")
