"""Brings a store of `predict` in line with a changed image, by removing the windows that are out of date.

All are removed before any is made again, and `label` refuses a store that lacks one. So none is read half old and half new.
"""

from __future__ import annotations

import contextlib

import numpy as np

from ._chunks import Array
from ._making import Make, Purpose, Task
from ._outputs import Verdict
from ._predictions import Predictions
from ._stamps import STAMP, Stamps


def remove_stale(store: Predictions, make: Make, is_stored: Array, verdict: Verdict) -> tuple[Array, Verdict]:
    """Gives which windows are left, and the verdict on the network."""

    def task(number: int, purpose: Purpose) -> Task:
        return Task(store.window(number), True, True, verdict, purpose=purpose)

    stored, stamps = np.flatnonzero(is_stored), np.zeros(len(is_stored), STAMP)
    with contextlib.closing(make((task(int(it), Purpose.SURVEY) for it in stored), len(stored))) as surveyed:
        for done in surveyed:
            stamps[store.number(done.part)] = done.stamp or 0
    is_fresh = is_stored & Stamps(store.folder).are_known(stamps)

    # A network that fails, or is another one, must cost no window.
    if is_fresh.any():
        checks, purpose = store.to_check(np.flatnonzero(is_fresh)), Purpose.STORE
    else:
        checks, purpose = np.flatnonzero(store.is_wanted())[:1], Purpose.TRY
    with contextlib.closing(make((task(int(it), purpose) for it in checks), len(checks))) as checked:
        for done in checked:
            verdict = max(verdict, done.verdict)
    store.adopt_image(np.flatnonzero(is_stored & ~is_fresh))
    return is_fresh, verdict
