"""Brings a store of `predict` in line with a changed image, by removing the windows that are out of date.

All are removed before any is made again, and `label` refuses a store that lacks one. So none is read half old and half new.
"""

from __future__ import annotations

import contextlib
from typing import NoReturn

import numpy as np

from ._chunks import Array
from ._errors import BadInput
from ._making import Make, Purpose, Task
from ._outputs import Verdict
from ._predictions import Disturbed, Predictions
from ._shards import ShardedArray
from ._stamps import STAMP, Stamps


def survey(store: Predictions, make: Make, is_meant: Array) -> Array:
    """For each of the windows that are meant, the stamp that it has if it is up to date."""
    numbers, stamps = np.flatnonzero(is_meant), np.zeros(len(is_meant), STAMP)
    tasks = (Task(store.window(int(it)), True, True, Verdict.SOUND, purpose=Purpose.SURVEY) for it in numbers)
    with contextlib.closing(make(tasks, len(numbers))) as surveyed:
        for done in surveyed:
            stamps[store.number(done.part)] = done.stamp or 0
    return stamps


def remove_stale(store: Predictions, make: Make, is_stored: Array, verdict: Verdict) -> tuple[Array, Verdict]:
    """Gives which windows are left, and the verdict on the network."""

    def task(number: int, purpose: Purpose) -> Task:
        return Task(store.window(number), True, True, verdict, purpose=purpose)

    is_fresh = is_stored & Stamps(store.folder).are_known(survey(store, make, is_stored))

    # A network that fails, or is another one, must cost no window.
    if is_fresh.any():
        checks, purpose = store.to_check(np.flatnonzero(is_fresh)), Purpose.STORE
    else:
        checks, purpose = np.flatnonzero(store.is_wanted())[:1], Purpose.TRY
    try:
        with contextlib.closing(make((task(int(it), purpose) for it in checks), len(checks))) as checked:
            for done in checked:
                verdict = max(verdict, done.verdict)
    except BadInput:
        store.check_is_not_overtaken()
        raise
    store.adopt_image(np.flatnonzero(is_stored & ~is_fresh))
    return is_fresh, verdict


def settle_dispute(store: Predictions, stamps: Stamps, task: Task) -> NoReturn:
    """A chunk with other values is another network's if a stamp shows the same input, and else another image's.

    Of two runs that find each other's chunks, at least one finds the other's stamp, since both save theirs first.
    """
    stamps.close()
    store.check_is_not_overtaken()
    if stamps.are_known(np.array([task.stamp], STAMP))[0]:
        raise store.refusal_of_network(task.part)
    raise Disturbed(f"another call has stored {task.part} of {store.name}; repeat this one when that has ended")


def check_packed(store: Predictions, make: Make, was_final: Array, is_kept: Array) -> None:
    """A shard may have been packed by a run that was overtaken, unless it was there at the survey and has been kept."""
    if isinstance(store.array, ShardedArray):
        is_wanted, shape = store.is_wanted(), was_final.shape
        is_new = store.array.by_windows(
            store.array.shards_with(is_wanted.reshape(shape) & ~(was_final & is_kept.reshape(shape)))
        )
        is_meant = is_wanted & is_new.ravel()
        is_packed = store.array.find_final(*shape).ravel()
        if not (is_packed & Stamps(store.folder).are_known(survey(store, make, is_meant)))[is_meant].all():
            raise Disturbed(f"another call has changed a shard of {store.name}; repeat this one when that has ended")
