"""Jobs on a cluster, which go on while nobody watches."""
from __future__ import annotations

import os
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from typing import TYPE_CHECKING, Any, Literal

import numpy as np

from . import _native
from ._calls import Event, Progress, events, wait
from ._errors import BadInput, Failed
from ._jobs import checked, places_of, rounds_among, say_what_goes_on
from ._maps import Map
from ._models import Model, Scenes, Stage, window_text
from ._results import NO_CLASS, Labeling, Marginals, Result, Series, Weights, is_raster
from ._series import as_series, written_dates

if TYPE_CHECKING:
    from ._options import Place

Goal = Literal["label", "marginals", "learn"]
State = Literal["queued", "running", "paused", "publishing", "done", "cancelled", "failed"]

RESULT_OF_GOAL: dict[Goal, type[Result]] = {"label": Labeling, "marginals": Marginals, "learn": Weights}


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
        client = self._as_told(options)
        model, options = as_series(model, options) if goal == "label" else (model, options)
        # To stage a lazy array may take hours, and a map that is begun meanwhile must stay.
        paths = (output, options.get("confidence"), options.get("trust_map"), options.get("change"))
        path, confidence, trust_map, change = (it if isinstance(it, (str, os.PathLike)) else None for it in paths)
        seen = None if path is None else wait(client._cluster().positions(path, confidence, trust_map, change, written_dates(model)))
        with Stage(is_learning=goal == "learn") as stage:
            keywords = stage.keywords(model, options | client._access() | {"output": output})
            name = wait(_native.run(goal, keywords | {"detach": True}, origins=stage.origins, seen=seen), progress)
        return Job(client, name)

    def estimate(self, model: Model | Scenes, goal: Goal = "label", **options: Any) -> Event:
        """The memory, disk and time that a job would need. Raises `Refused` if it would be."""
        model, options = as_series(model, options) if goal == "label" else (model, options)
        with Stage(is_learning=goal == "learn") as stage:
            keywords = stage.keywords(model, options | self._as_told(options)._access())
            estimate: Event = wait(_native.run(goal, keywords | {"dry_run": True}, origins=stage.origins))
        return estimate

    # `mine` is off by default, since it only narrows the list; no journal entry covers it.
    def jobs(self, *, user: str | None = None, mine: bool = False, state: State | Sequence[State] = ()) -> list[Event]:
        """The status of every job that you may see, or of some, oldest first."""
        return wait(self._cluster().jobs(user, mine, [state] if isinstance(state, str) else state))

    def nodes(self) -> list[Event]:
        """Every node, with whether it is `up`, and its threads, memory and disk."""
        return wait(self._cluster().nodes())

    def job(self, name: str) -> Job:
        """A job that was submitted before, and that you may see. Give its name, its key, or the start of its id.

        Another user's job can be cancelled or forgotten only if it was found by its id."""
        return Job(self, *wait(self._cluster().find(name)))

    def _as_told(self, options: dict[str, Any]) -> Client:
        """The client for a call whose own arguments may name another cluster or token."""
        cluster, token_file = options.get("cluster"), options.get("token_file")
        address = cluster if isinstance(cluster, (str, os.PathLike)) else self.address
        return replace(self, address=address, token_file=self.token_file if token_file is None else token_file)

    def _access(self) -> dict[str, Any]:
        return {"cluster": self.address or True, "token_file": self.token_file}

    def _cluster(self) -> _native.Cluster:
        return _native.Cluster(os.fspath(self.address) if self.address else None, self.token_file)


@dataclass(frozen=True)
class Job:
    """Ctrl-C ends a call here, and leaves the job running."""

    client: Client
    name: str
    """Its id."""
    _objection_to_ending: str | None = field(default=None, repr=False, compare=False)

    def status(self) -> Event:
        """Its `state`, with the `reason` if it waits, its `saved_round`, and that round's `report`."""
        return wait(self.client._cluster().status(self.name))

    def watch(self, first_round: int = 1) -> Iterator[Event]:
        """Its events to the end, each round once and in order. Raises `Failed` unless the last is `done`."""
        yield from events(self.client._cluster().watch(self.name, first_round))

    def log(self) -> list[Event]:
        """What the nodes have lately logged about it: each line's `time`, `node` and `text`."""
        return wait(self.client._cluster().log(self.name))

    def share(self, user: str, *others: str) -> Event:
        """Lets these users see it and fetch its results, or with "*" all users. Gives its status."""
        self._check_may_end()
        return wait(self.client._cluster().share(self.name, [user, *others], []))

    def unshare(self, *users: str) -> Event:
        """Takes that back from these users, or from all. Gives its status."""
        self._check_may_end()
        return wait(self.client._cluster().share(self.name, [], users or ["*"]))

    def cancel(self) -> Event:
        """Stops it, and gives its status. What it has saved can still be fetched."""
        self._check_may_end()
        return wait(self.client._cluster().cancel(self.name))

    def forget(self) -> None:
        """Removes a job that has ended, with its results and its uploaded input."""
        self._check_may_end()
        wait(self.client._cluster().forget(self.name))

    def _check_may_end(self) -> None:
        if self._objection_to_ending:
            raise BadInput(self._objection_to_ending)

    def fetch(
        self,
        output: Place | None = None,
        *,
        window: tuple[int, int, int, int] | None = None,
        confidence: Place | None = None,
        trust_map: Place | None = None,
        change: Place | None = None,
        overwrite: bool = False,
        progress: Progress = None,
    ) -> Any:
        """The best `Labeling`, `Marginals` or `Weights` saved so far. `window` is (top, left, height, width)."""
        places = places_of(output, confidence, trust_map, change=change)
        return self._fetch(places, output, window, (confidence, trust_map), overwrite, progress, change)

    def _fetch(
        self,
        places: _native.Places,
        output: Place | None,
        window: tuple[int, int, int, int] | None,
        measures: tuple[Place | None, Place | None],
        overwrite: bool,
        progress: Progress,
        change: Place | None = None,
    ) -> Any:
        known = self.status()
        kind = Series if "later" in known["settings"] else RESULT_OF_GOAL[known["goal"]]
        if output is None and window is None and kind is not Series and "update" in (known["done"] or known["report"] or {}):
            return self._fetch_update(known, measures, progress)
        part = None if window is None else window_text(window)
        with Stage() as stage:
            file = stage.result_path(kind.ENDING) if output is None else output
            answer = wait(self.client._cluster().fetch(self.name, file, *measures, change, part, places, overwrite), progress)
            report, status = answer["best"]["report"], answer["best"]["status"]
            # The bound that proves the best labeling may have come in a later round.
            return kind._of(answer, status["done"] if status["state"] == "done" else report, file, is_kept=output is not None)

    def _fetch_update(self, status: Event, measures: tuple[Place | None, Place | None], progress: Progress) -> Labeling:
        """An update holds only what has changed, so its labels are read from the map that it has published."""
        published = status.get("output")
        if not (published and published["published"]):
            raise BadInput(f"job {self.name} is an update that has published no map itself; name the map that it updates")
        path = published["path"]
        result: Labeling = self._fetch(places_of(path, *measures), path, None, measures, False, progress)
        if not is_raster(path):
            return replace(result, _content=result.labels)
        whole = Map(path)
        labels = np.empty(whole.reader.shape[1:], np.uint16)
        for part, codes in whole.windows():
            labels[part.top : part.top + part.height, part.left : part.left + part.width] = codes
        if not _native.is_current(result._answer):
            raise Failed(f"{path} no longer holds the result of job {self.name}")
        is_wide = any(code >= NO_CLASS for code, _ in _native.classes(result._answer) or [])
        return replace(result, _content=labels if is_wide else np.minimum(labels, NO_CLASS).astype(np.uint8))

    def result(self, output: Place | None = None, *, overwrite: bool = False, progress: Progress = None) -> Any:
        """Waits for the job to end, and fetches its answer."""
        seen: list[Event] = []
        places = places_of(output)
        try:
            wait(self.client._cluster().watch(self.name, 1), progress, seen)
        except KeyboardInterrupt as interrupt:
            say_what_goes_on(interrupt, self.name)
            raise
        fetched = self._fetch(places, output, None, (None, None), overwrite, progress)
        result = replace(fetched, report=seen[-1], rounds=rounds_among(seen))
        return checked(result, stacklevel=3)
