"""Deals a run's windows to the workers of a Ray cluster."""

from __future__ import annotations

import importlib
import itertools
import time
import uuid
from collections.abc import Generator, Iterator
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from . import _native
from ._chunks import Window
from ._errors import Error, Failed
from ._interest import Interest
from ._making import Input, Maker, Purpose, Task, as_image, read_window
from ._networks import Head, Network, as_function, for_sending
from ._placement import Placement
from ._predictions import Plan, Predictions
from ._torch import torch_threads

# How often Ray is asked for the size of its cluster, which may grow.
RESIZE_SECONDS = 2.0
# A Ray task gets windows for about so long, over which a worker's first read and last write are spread.
GROUP_SECONDS = 4.0
# It never gets more than these, or if their pixels are sent with it, than those.
GROUP_MAX, SENT_GROUP_MAX = 256, 8


@dataclass(frozen=True)
class WorkerSetup:
    """What a Ray worker loads before its first window of a run."""

    run: str
    output: str
    plan: Plan
    is_update: bool
    network: Any
    interest: Any
    threads: int
    image: str | None
    placement: Placement | None


class Dealer:
    """Ray runs a task again if its worker dies. Workers read a named image by its `placement`, and are sent an array's windows."""

    def __init__(
        self,
        store: Predictions,
        network: Any,
        reader: _native.Reader,
        interest: Interest | None,
        placement: Placement | None,
        workers: int | None,
        options: dict[str, Any],
    ) -> None:
        self.ray = importlib.import_module("ray")
        # A worker must outlive its tasks, even on a GPU, or each would load the network anew.
        options = {"max_calls": 0} | options
        self.remote = self.ray.remote(**options)(run_on_worker)
        sent, threads = self.ray.put(for_sending(network)), max(1, int(options["num_cpus"]))
        image = reader.name if placement else None
        if placement and placement.like:
            # A worker has another current folder.
            placement = replace(placement, like=_native.Reader(placement.like, is_only_a_grid=True).name)
        self.setup = WorkerSetup(
            uuid.uuid4().hex,
            store.name,
            store.plan,
            store.is_update,
            sent,
            self.ray.put(interest),
            threads,
            image,
            placement,
        )
        self.read, self.workers = partial(read_window, store.plan, reader, interest), workers
        self.at_once, self.resize_at, self.group = 0, 0.0, 1

    def run(self, tasks: Iterator[Task], count: int) -> Generator[Task, None, None]:
        """Yields each of so many tasks when it is finished."""
        pending: list[Any] = []
        try:
            while count or pending:
                self.resize()
                while count and len(pending) < self.at_once:
                    # The last groups are small, so that all workers end together.
                    group = list(itertools.islice(tasks, max(1, min(self.group, count // self.at_once))))
                    count -= len(group)
                    pending.append(self.send(group))
                finished, pending = self.ray.wait(pending, timeout=RESIZE_SECONDS)
                for made, seconds in self.results(finished):
                    most = GROUP_MAX if self.setup.image else SENT_GROUP_MAX
                    self.group = max(1, min(int(GROUP_SECONDS * len(made) / seconds), most))
                    yield from made
        finally:
            # To cancel a task just as it starts can abort this whole process, in Ray 2.61. So the windows that have been
            # sent are left to finish, and none writes after this call. A second Ctrl-C ends the wait.
            if pending:
                self.ray.wait(pending, num_returns=len(pending))

    def resize(self) -> None:
        if time.monotonic() >= self.resize_at:
            self.at_once = self.workers or max(16, 2 * int(self.ray.cluster_resources().get("CPU", 0)))
            self.resize_at = time.monotonic() + RESIZE_SECONDS

    def send(self, group: list[Task]) -> Any:
        parts = [] if self.setup.image else [task.part for task in group if task.purpose is not Purpose.PACK]
        inputs = {part: self.read(part) for part in parts}
        return self.remote.remote(self.setup, group, inputs)

    def results(self, finished: list[Any]) -> Any:
        try:
            return self.ray.get(finished)
        except self.ray.exceptions.RayTaskError as error:
            raise (error.cause if isinstance(error.cause, Error) else Failed(f"a worker failed: {error}")) from error
        except self.ray.exceptions.RayError as error:
            raise Failed(f"Ray could not finish a window; the same call will resume the run: {error}") from error


# What this process has loaded as a Ray worker, for the latest run only.
loaded: dict[str, tuple[Network, Predictions, _native.Reader | None, Interest | None]] = {}


def own_copy(sent: dict[Window, Input], part: Window) -> Input:
    """What Ray delivers is read-only, and a network may write to its window."""
    values, is_valid = sent[part]
    return values.copy(), is_valid


def run_on_worker(setup: WorkerSetup, tasks: list[Task], sent: dict[Window, Input]) -> tuple[list[Task], float]:
    """Gives the finished tasks, and the seconds that they took."""
    if setup.run not in loaded:
        loaded.clear()
        network, interest = importlib.import_module("ray").get([setup.network, setup.interest])
        network = as_function(network, Head(setup.plan.scores, setup.plan.network_output), setup.threads)
        reader = setup.placement.reader(setup.image) if setup.placement and setup.image else None
        reader, version = as_image(reader) if reader else (None, setup.plan.image_version)
        if version != setup.plan.image_version:
            fix = "all must share it, and it must not change"
            raise Failed(f"a worker sees another {setup.image} than this process; {fix}")
        loaded[setup.run] = network, Predictions(setup.output, setup.plan, setup.is_update), reader, interest
    network, store, reader, interest = loaded[setup.run]
    read = partial(read_window, setup.plan, reader, interest) if reader else partial(own_copy, sent)
    began = time.perf_counter()
    with torch_threads(setup.threads):
        made = list(Maker(network, store, read, 1, "://" in f"{setup.output} {setup.image}").run(iter(tasks)))
    return made, time.perf_counter() - began
