"""The faults of a cluster with workers or a store, and the promises that such a cluster adds.

A line-up has the core nodes first, and `everyone` means only those. The workers are counted from its end.
"""

import math
from random import Random

from history.faults import Step, down, frozen, severed
from history.promises import PAUSE_SECONDS
from history.record import Breaches, Record

from . import bucket, turnover

WORKERS = 4
EVERY_WORKER = list(range(-WORKERS, 0))
# Longer than a job may stand still.
LONG = PAUSE_SECONDS + 12
# What each node gets to come back, before the next is upgraded.
UPGRADE_SECONDS = 6


def replaced(who: list[int], seconds: float, at: float = 0) -> list[Step]:
    return [Step(at, "power_cut", who), Step(at, "replace", who), Step(at + seconds, "start", who)]


def some_workers(draw: Random) -> list[int]:
    return EVERY_WORKER[: draw.choice([1, 2, WORKERS])]


def worker_turnover(draw: Random, _: list[int]) -> list[Step]:
    """Every five seconds a worker falls silent for good, and a new one comes a little later."""
    turns = [(EVERY_WORKER[turn % WORKERS], turnover.DEATH_EVERY_SECONDS * turn) for turn in range(9)]
    return [step for worker, at in turns for step in replaced([worker], draw.uniform(0, 8), at)]


def every_worker_lost(draw: Random, _: list[int]) -> list[Step]:
    return replaced(EVERY_WORKER, draw.choice([1, LONG]))


def notice_to_workers(draw: Random, _: list[int]) -> list[Step]:
    who = some_workers(draw)
    return [Step(0, "terminate", who), *replaced(who, 0, PAUSE_SECONDS + 1)]


def workers_wake_late(draw: Random, _: list[int]) -> list[Step]:
    """They go on with work that others have long been given."""
    return frozen(some_workers(draw), draw.choice([2, 5, 12, LONG]))


def workers_on_old_disks(draw: Random, _: list[int]) -> list[Step]:
    return down(some_workers(draw), draw.choice([0, 5]), meanwhile=[("restore", None)])


def workers_cut_off(draw: Random, everyone: list[int]) -> list[Step]:
    """From the core nodes, from the leader alone, or from each other."""
    others = draw.choice([everyone, everyone[:1], EVERY_WORKER[2:]])
    cut = severed(EVERY_WORKER[:2], others)
    return [*draw.sample(cut, draw.choice([1, 2])), Step(draw.choice([6, LONG]), "heal", everyone + EVERY_WORKER)]


def leader_lost_with_workers(draw: Random, everyone: list[int]) -> list[Step]:
    """Whatever only the leader and the workers knew is gone."""
    at = draw.choice([0, draw.uniform(0, 4)])
    leader = [Step(at, "power_cut", everyone[:1]), Step(at + draw.choice([1, 12]), "start", everyone[:1])]
    return replaced(some_workers(draw), 8) + leader


def power_cut_of_the_fleet(draw: Random, everyone: list[int]) -> list[Step]:
    """Only the core nodes keep their disks."""
    cut = [Step(0, "power_cut", everyone + EVERY_WORKER), Step(1, "start", everyone)]
    return cut + replaced(EVERY_WORKER, draw.choice([1, 10]))


def leader_cut_off_with_workers(draw: Random, everyone: list[int]) -> list[Step]:
    """Its side has most of the machines, and no quorum."""
    count = draw.choice([2, WORKERS])
    cut = severed(everyone[:1] + EVERY_WORKER[:count], everyone[1:] + EVERY_WORKER[count:])
    return [*cut, Step(draw.choice([5, 16]), "heal", everyone + EVERY_WORKER)]


def zone_lost(draw: Random, everyone: list[int]) -> list[Step]:
    """The largest minority of the core nodes, mostly with the leader, and half of the workers. Empty machines come later."""
    return replaced(everyone[: (len(everyone) - 1) // 2] + EVERY_WORKER[: WORKERS // 2], draw.choice([10, LONG, LONG]))


def rolling_upgrade(draw: Random, everyone: list[int]) -> list[Step]:
    """One node after another is stopped, and started with another build of the same engine."""
    order = draw.sample(everyone + EVERY_WORKER, len(everyone) + WORKERS)
    turns = (down([it], 1, UPGRADE_SECONDS * turn, [("swap_builds", None)]) for turn, it in enumerate(order))
    return [step for turn in turns for step in turn]


def store_outage(draw: Random, everyone: list[int]) -> list[Step]:
    """The store answers no core node. Meanwhile the leader may die."""
    death = down(everyone[:1], 1, draw.uniform(0, 10)) * draw.randint(0, 1)
    return [Step(0, "bar_router", everyone, bucket.PORT), *death, Step(draw.choice([8, LONG]), "heal", everyone)]


def majority_goes_back(draw: Random, everyone: list[int]) -> list[Step]:
    """All lose their power, and a majority returns on copies of one moment. Those who know better come later."""
    old, late = everyone[: len(everyone) // 2 + 1], everyone[len(everyone) // 2 + 1 :]
    at = draw.choice([2, 10])
    cut = [Step(0, "keep_copy", old), Step(at, "power_cut", everyone), Step(at, "restore", old)]
    return [*cut, Step(at + 1, "start", old), Step(at + 1 + draw.choice([0, 20]), "start", late)]


def every_core_disk_loses_its_rounds(_: Random, everyone: list[int]) -> list[Step]:
    return down(everyone, 1, meanwhile=[("lose_rounds", None)])


def workers_hold_no_office(record: Record, _: object) -> Breaches:
    """Promise 127."""
    for probe in record.answered("probe"):
        if probe["node"] in record.workers and probe["reply"].get("leader"):
            yield "a worker leads", probe
    for fault in record.of("fault"):
        if any(record.entries[0]["nodes"][voter] in record.workers for voter in fault["voters"]):
            yield "a worker votes", fault


def no_saved_round_is_lost_with_a_machine(record: Record, _: object) -> Breaches:
    """Promises 129 and 131. Without a store, runs with workers have as many core nodes as replicas, so only harm to their disks loses one."""
    if record.workers or record.has_store:
        harms = [fault["began"] for fault in record.of("fault") if fault["forgets"] and not record.has_store]
        harms += [entry["began"] for entry in record.of("deed") if entry["deed"] in ("recover", "recover_apart")]
        for entry in record.events("recomputed"):
            if entry["ended"] < min(harms, default=math.inf):
                yield "a saved round had no copy left", entry


def a_worker_leaves_on_notice(record: Record, _: object) -> Breaches:
    """Promise 130."""
    for notice in (deed for deed in record.of("deed") if deed["deed"] == "terminate"):
        in_time = [death for death in record.of("death") if 0 <= death["ended"] - notice["began"] <= PAUSE_SECONDS]
        if not set(notice["who"]) <= {death["who"] for death in in_time if death["code"] == 0}:
            yield "a worker did not exit with 0 within 30 s of SIGTERM", notice


def one_side_confirms(record: Record, _: object) -> Breaches:
    """Promise 133. Once the recovered side has confirmed a change, the other takes no new job and changes no user."""
    for recovery in record.of("recovery apart") if record.has_store else ():
        healed = min(
            deed["began"] for deed in record.of("deed") if deed["deed"] == "heal" and deed["began"] > recovery["began"]
        )
        changes = record.answered("submit", "aside", "enrol", "revoke", "stopping")
        apart = [entry for entry in changes if recovery["began"] < entry["began"] and entry["ended"] < healed]
        apart = [{"is_hidden": entry.get("node") in recovery.get("nodes", ())} | entry for entry in apart]
        is_confirmed = lambda entry: entry["op"] in ("enrol", "revoke") or entry["reply"].get("confirmed")
        first = min((each["ended"] for each in apart if each.get("is_hidden") and is_confirmed(each)), default=math.inf)
        for entry in apart:
            is_new = entry["op"] == "submit" and record.admitted[entry["reply"]["job"]] == entry["ended"]
            if not entry.get("is_hidden") and entry["began"] > first and (is_new or entry["op"] in ("enrol", "revoke")):
                yield "both sides of a recovery have confirmed changes", entry


OF_WORKERS = (
    worker_turnover,
    every_worker_lost,
    notice_to_workers,
    workers_wake_late,
    workers_on_old_disks,
    workers_cut_off,
)
OF_BOTH_ROLES = (
    leader_lost_with_workers,
    power_cut_of_the_fleet,
    leader_cut_off_with_workers,
    zone_lost,
    rolling_upgrade,
)
OF_THE_STORE = (store_outage, majority_goes_back, every_core_disk_loses_its_rounds)
ALWAYS = (workers_hold_no_office, no_saved_round_is_lost_with_a_machine, a_worker_leaves_on_notice, one_side_confirms)
