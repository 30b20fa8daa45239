"""Faults that never let the cluster come to rest, and the promises that it keeps meanwhile."""

import collections
from collections.abc import Callable
from random import Random

from history.faults import Step, down
from history.promises import PAUSE_SECONDS
from history.record import Breaches, Entry, Record

# A silent voter is replaced after 3 s, so the next may fall silent this much later.
DEATH_EVERY_SECONDS = 5
RESTART_EVERY_SECONDS = 8


def silent_deaths(draw: Random, everyone: list[int]) -> list[Step]:
    """Voters fall silent in turn, until three or four machines are left. One comes back empty."""
    dying = everyone[: max(len(everyone) - draw.choice([3, 4]), 2)]
    last = DEATH_EVERY_SECONDS * (len(dying) - 1)
    deaths = [Step(DEATH_EVERY_SECONDS * turn, "power_cut", [machine]) for turn, machine in enumerate(dying)]
    return [*deaths, Step(last + 35, "wipe", dying[:1]), Step(last + 35, "start", dying)]


def constant_turnover(draw: Random, everyone: list[int]) -> list[Step]:
    """Three machines lose their rounds, and so every copy of some shards. Then one of them keeps restarting."""
    who = [*everyone[-2:], draw.choice(everyone[:-2])]
    restarts = [step for turn in range(1, 10) for step in down(everyone[-1:], 0, RESTART_EVERY_SECONDS * turn)]
    return down(who, 0, meanwhile=[("lose_rounds", None)]) + restarts


def faults_of(record: Record, kind: Callable[..., list[Step]]) -> list[Entry]:
    return [fault for fault in record.of("fault") if fault["fault"] == kind.__name__]


def silent_voters_are_replaced(record: Record, _: object) -> Breaches:
    """Promises 48 and 111. After the last death, the machines that are left take a job and finish it."""
    for fault in faults_of(record, silent_deaths):
        deeds = [deed for deed in record.of("deed") if fault["began"] <= deed["began"] <= fault["ended"]]
        last_death = max(deed["ended"] for deed in deeds if deed["deed"] == "power_cut")
        comeback = max(deed["began"] for deed in deeds if deed["deed"] == "start")
        if not any(
            last_death < record.admitted[done["job"]] <= done["ended"] < comeback for done in record.events("done")
        ):
            yield "no new job was finished after voters had fallen silent in turn", fault


def lost_results_are_made_again_at_once(record: Record, _: object) -> Breaches:
    """Promises 32 and 110. While one node keeps restarting, no result is out of reach for over 30 s."""
    for fault in faults_of(record, constant_turnover):
        put_off = collections.defaultdict(list)
        for fetch in record.of("fetch"):
            if fault["began"] < fetch["began"] and fetch["ended"] < fault["ended"]:
                if fetch["status"] in (None, 503):
                    put_off[fetch["job"]].append(fetch)
                elif not is_overdue(put_off[fetch["job"]]):
                    put_off[fetch["job"]].clear()
        for job, fetches in put_off.items():
            if is_overdue(fetches):
                yield f"job {job} could not be fetched for over 30 s, while one node kept restarting", fetches[-1]


def is_overdue(fetches: list[Entry]) -> bool:
    """A result is made again only when it is asked for, and a single request may just have met a restart."""
    return len(fetches) > 3 and fetches[-1]["began"] - fetches[0]["ended"] > PAUSE_SECONDS


KINDS = (silent_deaths, constant_turnover)
ALWAYS = (silent_voters_are_replaced, lost_results_are_made_again_at_once)
