"""Follows a call into the engine: shows its progress, and ends it if Python stops listening."""
from __future__ import annotations

import logging
import warnings
from collections.abc import Callable, Generator
from typing import TYPE_CHECKING, Any, TypeVar

from ._forks import engine
from ._progress import Display, is_watched

if TYPE_CHECKING:
    from ._native import Call

T = TypeVar("T")
Event = dict[str, Any]
Progress = bool | Callable[[Event], object] | None

log = logging.getLogger("seamline")


def events(call: Call[T], progress: Progress = False) -> Generator[Event, None, T]:
    """Yields the job's events, and returns the call's result. To stop reading, by Ctrl-C or otherwise, ends the call."""
    display = Display(is_watched() if progress is None else progress is True)
    show = progress if callable(progress) else display.show
    engine.calls.add(id(call))
    try:
        for event in call:
            if event["event"] == "note":
                log.info(event["text"])
            elif event["event"] == "warning":
                warnings.warn(event["text"])
            else:
                show(event)
                if event["event"] not in ("step", "progress"):
                    yield event
        return call.result()
    finally:
        call.interrupt()
        engine.calls.discard(id(call))
        display.clear()


def wait(call: Call[T], progress: Progress = False, seen: list[Event] | None = None) -> T:
    """The call's result. Its events are added to `seen` as they come."""
    stream = events(call, progress)
    try:
        while True:
            event = next(stream)
            if seen is not None:
                seen.append(event)
    except StopIteration as end:
        return end.value  # type: ignore[no-any-return]
    finally:
        stream.close()
