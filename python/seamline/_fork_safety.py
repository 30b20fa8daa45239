"""Keeps a forked process from inheriting a lock that another thread of its parent held, and that nobody would release."""

from __future__ import annotations

import contextlib
import os
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any, Generic, TypeVar

Value = TypeVar("Value")


class Gate:
    """Any number of threads may be inside at once. A fork waits until all others have left, and lets none in meanwhile."""

    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        self.change = threading.Condition()
        self.depths: Counter[int] = Counter()
        """How often each thread has entered."""
        self.forking: set[int] = set()

    @contextlib.contextmanager
    def entered(self) -> Iterator[None]:
        thread = threading.get_ident()
        with self.change:
            self.change.wait_for(lambda: self.depths[thread] or not self.forking - {thread})
            self.depths[thread] += 1
        try:
            yield
        finally:
            with self.change:
                self.depths -= Counter([thread])
                self.change.notify_all()

    def close(self) -> None:
        with self.change:
            self.forking.add(threading.get_ident())
            self.change.wait_for(lambda: self.depths.keys() <= self.forking)

    def reopen(self) -> None:
        with self.change:
            self.forking.discard(threading.get_ident())
            self.change.notify_all()


gate = Gate()
os.register_at_fork(before=gate.close, after_in_parent=gate.reopen, after_in_child=gate.reset)

# For calls into GDAL, PROJ and SQLite, which have locks of their own. What runs inside may not wait for another thread.
without_forks = gate.entered


class remembered(Generic[Value]):
    """A `functools.cached_property` without the lock that all its instances share before Python 3.12."""

    def __init__(self, compute: Callable[[Any], Value]) -> None:
        self.compute, self.__doc__ = compute, compute.__doc__

    def __get__(self, instance: Any, _owner: type | None = None) -> Value:
        if instance is None:
            raise AttributeError(self.compute.__name__)
        value: Value = vars(instance).setdefault(self.compute.__name__, self.compute(instance))
        return value
