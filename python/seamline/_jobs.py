"""The three jobs, each as one call that returns when it has its answer."""
from __future__ import annotations

import os
import warnings
from collections.abc import Sequence
from dataclasses import replace
from typing import TYPE_CHECKING, Any

from . import _native
from ._calls import Event, Progress, wait
from ._errors import NotConverged
from ._models import Model, Scenes, Stage
from ._polygons import is_polygons
from ._results import Kind, Labeling, Marginals, Series, Weights, with_classes
from ._series import Stack, as_series, written_dates

if TYPE_CHECKING:
    from typing_extensions import Unpack

    from ._options import LabelOptions, LearnOptions, MarginalsOptions, Place

FURTHER_OUTPUTS = ("confidence", "trust_map", "certificate", "change")


def label(
    model: Model, output: Place | None = None, *, progress: Progress = None, **options: Unpack[LabelOptions]
) -> Labeling:
    """Finds the best labeling, and proves how good it is.

    `model` is an array in (classes, y, x) order, a `Grid`, a `Graph`, or any path or URL that the program takes. An
    array or a raster needs `scores="logits"` or `"probabilities"` and `smoothing=` in nats, or else `weights=`.
    With `output` the result goes to that file, in the format of its ending, and not into memory. `progress` is True,
    False, or a function to be given each event; by default a terminal or a notebook shows a bar.

    A list of paths is a series of dates, oldest first. So is an array whose axis `time=` names or numbers. The result is
    then a `Series`, and `output` has "{date}" in its name.
    """
    dates, rest = as_series(model, dict(options))
    return run(Series if isinstance(dates, Stack) else Labeling, "label", dates, output, progress, rest)


def marginals(
    model: Model, output: Place | None = None, *, progress: Progress = None, **options: Unpack[MarginalsOptions]
) -> Marginals:
    """Finds each variable's probabilities, and a bound on log Z. The arguments are as for `label`."""
    return run(Marginals, "marginals", model, output, progress, dict(options))


def learn(
    scenes: Scenes, output: Place | None = None, *, progress: Progress = None, **options: Unpack[LearnOptions]
) -> Weights:
    """Learns weights for `labels=` classes from a folder of annotated scenes, or from a list of `Scene`s."""
    return run(Weights, "learn", scenes, output, progress, dict(options))


def places_of(
    output: Any,
    confidence: Any = None,
    trust_map: Any = None,
    certificate: Any = None,
    change: Any = None,
    dates: Sequence[tuple[int, str]] = (),
) -> _native.Places:
    """Takes a call's place among the writers of its outputs. It must come before anything that may take long."""
    places = _native.Places()
    given = (output, confidence, trust_map, certificate, change)
    path, confidence, trust_map, certificate, change = (it if isinstance(it, (str, os.PathLike)) else None for it in given)
    if path is not None:
        wait(places.take(path, confidence, trust_map, certificate, change, dates))
    return places


def run(kind: type[Kind], goal: str, model: Any, output: Any, progress: Progress, options: dict[str, Any]) -> Kind:
    with Stage(is_learning=goal == "learn") as stage:
        file = stage.result_path(kind.ENDING) if output is None else output
        seen: list[Event] = []
        try:
            confidence, trust_map, certificate, change = map(options.get, FURTHER_OUTPUTS)
            places = places_of(file, confidence, trust_map, certificate, change, written_dates(model))
            drawn = [options.get("annotations"), options.get("validate")]
            places.check_apart(list(filter(is_polygons, drawn)), [file])
            keywords = stage.keywords(model, options | {"output": file})
            answer = wait(_native.run(goal, keywords, places, stage.origins), progress, seen)
        except KeyboardInterrupt as interrupt:
            if seen and seen[0]["event"] == "submitted":
                say_what_goes_on(interrupt, seen[0]["job"])
            raise
        like = with_classes(stage.like, answer, has_features=options.get("weights") is not None)
        like = replace(like, time=model.time) if like and isinstance(model, Stack) else like
        is_kept = output is not None
        if is_kept and is_named(options) and is_replaced(answer) and os.fspath(output).endswith(kind.ENDING):
            # The job still has the answer, which its file no longer shows.
            file, is_kept = stage.result_path(kind.ENDING), False
            only_the_answer = {key: it for key, it in keywords.items() if key not in FURTHER_OUTPUTS} | {"output": os.fspath(file)}
            answer = wait(_native.run(goal, only_the_answer, places_of(file), stage.origins), False, [])
        result = kind._of(answer, seen[-1], file, is_kept=is_kept, like=like)
        return checked(replace(result, rounds=rounds_among(seen)), stacklevel=4)


def is_named(options: dict[str, Any]) -> bool:
    """Whether a repeat of the call finds its job again."""
    return options.get("key") is not None or options.get("state") is not None


def is_replaced(answer: dict[str, Any]) -> bool:
    """Whether a later result lies at the output, which the engine tells by a stamp that no file has."""
    stamp = answer["written"]["stamp"]
    return stamp is not None and not any(stamp)


def rounds_among(events: list[Event]) -> list[Event]:
    return [event for event in events if event["event"] == "round"]


def say_what_goes_on(interrupt: KeyboardInterrupt, job: str) -> None:
    """As in the program, Ctrl-C ends the waiting and never cancels a job in a cluster."""
    interrupt.args = (f"job {job} goes on in the cluster; use Client(...).job({job!r}).result() or .cancel()",)


def checked(result: Kind, stacklevel: int) -> Kind:
    if not result.converged:
        warnings.warn(f"the job ended as {result.status} in round {result.report['round']}", NotConverged, stacklevel)
    return result
