"""Jobs on a cluster, which go on while nobody watches."""
from __future__ import annotations

import os
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Any, Literal

from ._command import Event, Progress, events, flags, text
from ._errors import BadInput
from ._jobs import checked, say_what_goes_on
from ._models import Model, Scenes, Stage
from ._results import Labeling, Marginals, Result, Weights

if TYPE_CHECKING:
    from ._options import Place

Goal = Literal["label", "marginals", "learn"]


@dataclass(frozen=True)
class Client:
    """A cluster: its folder, or the URL of any node. Every call outlasts the death of any node, on any thread."""

    address: str | os.PathLike[str] | None = None
    """By default, the one in SEAMLINE_CLUSTER."""
    token_file: str | os.PathLike[str] | None = None
    """A file with your token, unless SEAMLINE_TOKEN or the cluster's folder has it."""

    def submit(
        self, model: Model | Scenes, goal: Goal = "label", *, output: Place | None = None, progress: Progress = None, **options: Any
    ) -> Job:
        """Starts a job with the arguments of `seamline.label`, `marginals` or `learn`. Once this returns no crash can
        lose the job, and its arrays may be changed or freed. With `output` the cluster writes that file by itself."""
        with Stage() as stage:
            words = stage.words(model, options | self._access())
            *_, submitted = events([known(goal), "--json", "--detach", *flags({"output": output}), *words], progress)
        return Job(self, submitted["job"])

    def estimate(self, model: Model | Scenes, goal: Goal = "label", **options: Any) -> Event:
        """The memory, disk and time that a job would need. Raises `Refused` if it would be."""
        with Stage() as stage:
            *_, estimate = events([known(goal), "--json", "--dry-run", *stage.words(model, options | self._access())])
        return estimate

    def jobs(self, *, user: str | None = None, mine: bool = False, state: str | list[str] | None = None) -> list[Event]:
        """The status of every job that the cluster remembers, or of some, oldest first."""
        return list(self._events("jobs", *flags({"user": user, "mine": mine, "state": state})))

    def nodes(self) -> list[Event]:
        """Every node, with whether it is `up`, and its threads, memory and disk."""
        return list(self._events("nodes"))

    def job(self, name: str) -> Job:
        """A job that was submitted before, by anybody. Give its name, its key, or the start of its id."""
        (status,) = self._events("status", "--", name)
        return Job(self, status["job"])

    def _access(self) -> dict[str, Any]:
        return {"cluster": self.address or True, "token_file": self.token_file}

    def _events(self, verb: str, *rest: str, progress: Progress = False) -> Iterator[Event]:
        return events([verb, "--json", *flags({"cluster": self.address, "token_file": self.token_file}), *rest], progress)


@dataclass(frozen=True)
class Job:
    """Ctrl-C ends a call here, and leaves the job running."""

    client: Client
    name: str
    """Its id."""

    def status(self) -> Event:
        """Its `state`, with the `reason` if it waits, its `saved_round`, and that round's `report`."""
        (status,) = self._events("status")
        return status

    def watch(self, first_round: int = 1) -> Iterator[Event]:
        """Its events to the end, each round once and in order. Raises `Failed` unless the last is `done`."""
        return self._events("watch", {"from": first_round})

    def log(self) -> list[Event]:
        """What the nodes have lately logged about it: each line's `time`, `node` and `text`."""
        return list(self._events("log"))

    def cancel(self) -> Event:
        """Stops it, and gives its status. What it has saved can still be fetched."""
        (status,) = self._events("cancel")
        return status

    def forget(self) -> None:
        """Removes a job that has ended, with its results and its uploaded input."""
        list(self._events("forget"))

    def fetch(
        self, output: Place | None = None, *, window: tuple[int, int, int, int] | None = None, progress: Progress = None
    ) -> Any:
        """The best `Labeling`, `Marginals` or `Weights` saved so far. `window` is (top, left, height, width)."""
        status = self.status()
        keys = status["report"] or {}
        kind: type[Result] = Weights if "objective" in keys else Marginals if "log_z_bound" in keys else Labeling
        with Stage() as stage:
            file = stage.path(kind.ENDING) if output is None else output
            options = {"output": file, "window": window and "{},{},{}x{}".format(*window)}
            *_, report = self._events("fetch", options, progress)
            content = kind._load(stage.path(kind.ENDING), None) if output is None else None
        ending = {"status": status["done"]["status"]} if status["state"] == "done" else {}
        return kind(report | ending, [], None if output is None else text(output), content)

    def result(self, output: Place | None = None, *, progress: Progress = None) -> Any:
        """Waits for the job to end, and fetches its answer."""
        try:
            said = list(self._events("watch", progress=progress))
        except KeyboardInterrupt as interrupt:
            say_what_goes_on(interrupt, self.name)
            raise
        rounds = [event for event in said if event["event"] == "round"]
        return checked(replace(self.fetch(output, progress=progress), report=said[-1], rounds=rounds), stacklevel=3)

    def _events(self, verb: str, options: dict[str, Any] | None = None, progress: Progress = False) -> Iterator[Event]:
        return self.client._events(verb, *flags(options or {}), "--", self.name, progress=progress)


def known(goal: str) -> str:
    if goal not in ("label", "marginals", "learn"):
        raise BadInput(f"there is no goal {goal!r}; choose label, marginals or learn")
    return goal
