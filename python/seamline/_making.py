"""Makes windows of a store in one process: reading, the network and storing each go on beside the others."""

from __future__ import annotations

import collections
import enum
import itertools
from collections.abc import Callable, Generator, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np

from . import _native
from ._chunks import Array, Window
from ._errors import BadInput, Failed
from ._interest import Interest
from ._networks import Batched, Network
from ._outputs import Verdict, as_floats, judge_logits, to_chunk
from ._predictions import Plan, Predictions
from ._shards import SHARDS_AT_ONCE
from ._stamps import digest_of_input, stamp_of

# So many more windows are under way if they wait for a remote store, or if a GPU leaves the cores free for them.
WINDOWS_WAITING = 32

Input = tuple[Array, Array]
"""The network's input for a window, and which of the window's own pixels have data."""
Digested = tuple[Array, Array, bytes]
"""Those, and their digest."""


class Purpose(enum.Enum):
    STORE = enum.auto()
    """To make a window, and store it or compare it with the stored one."""
    TRY = enum.auto()
    """To make a window, and drop it."""
    SURVEY = enum.auto()
    """To find the stamp that the stored window has if it is up to date."""
    PACK = enum.auto()
    """To pack the staged windows of a shard, which is then the task's part."""


@dataclass(frozen=True)
class Task:
    """One window to make."""

    part: Window
    is_stored: bool
    """Whether it had a chunk when the run began."""
    is_check: bool
    verdict: Verdict
    is_put_off: bool = False
    """Whether the window was not stored, since that must wait for another to clear the network."""
    purpose: Purpose = Purpose.STORE
    stamp: int | None = None
    """That of this task's input with the chunk that is stored."""
    is_disputed: bool = False
    """Whether that chunk has other values than this task has made."""


Make = Callable[[Iterator[Task], int], Generator[Task, None, None]]
"""Does so many tasks, and yields each when it is finished."""
Outputs = dict[Window, tuple[Task, Any, bytes]]
"""Each window's task with its verdict, its chunk unless it is put off, and its input's digest."""


@dataclass
class Maker:
    """Makes windows, and stores them or compares them with the stored ones."""

    network: Network
    store: Predictions
    read: Callable[[Window], Input]
    workers: int
    """How many threads call the network."""
    is_remote: bool
    spares: _native.Spares = field(default_factory=lambda: _native.Spares())

    def run(self, tasks: Iterator[Task]) -> Generator[Task, None, None]:
        """Yields each task when it is finished, with its window's verdict. The network sees them in their order."""
        size = self.network.batch if isinstance(self.network, Batched) else 1
        depth = 2 * self.workers * size + WINDOWS_WAITING * (self.is_remote or size > 1)
        pending: collections.deque[Future[Task]] = collections.deque()
        with ExitStack() as stack:
            threads = depth, depth, self.workers, min(self.workers, SHARDS_AT_ONCE)
            storing, reading, inferring, packing = map(ThreadPoolExecutor, threads)
            # What has been made is still stored after a fault, so that a later run need not make it again.
            stack.callback(storing.shutdown)
            stack.callback(packing.shutdown, cancel_futures=True)
            stack.callback(reading.shutdown, cancel_futures=True)
            stack.callback(inferring.shutdown, cancel_futures=True)
            while batch := list(itertools.islice(tasks, size)):
                if batch[0].purpose is Purpose.SURVEY:
                    pending.extend(reading.submit(self.survey, task) for task in batch)
                elif batch[0].purpose is Purpose.PACK:
                    pending.extend(packing.submit(self.pack, task) for task in batch)
                else:
                    inputs = [reading.submit(self.read_with_digest, task.part) for task in batch]
                    outputs = inferring.submit(self.infer, batch, inputs)
                    pending.extend(storing.submit(self.finish, task, outputs) for task in batch)
                while len(pending) + size > depth:
                    yield pending.popleft().result()
            while pending:
                yield pending.popleft().result()

    def read_with_digest(self, part: Window) -> Digested:
        values, is_valid = self.read(part)
        return values, is_valid, digest_of_input(values, is_valid)

    def survey(self, task: Task) -> Task:
        return replace(task, stamp=stamp_of(digest_of_input(*self.read(task.part)), self.store.tail(task.part)))

    def pack(self, task: Task) -> Task:
        self.store.pack(task.part)
        return task

    def infer(self, batch: Sequence[Task], inputs: list[Future[Digested]]) -> Outputs:
        values, flags, digests = zip(*(future.result() for future in inputs), strict=True)
        inputs.clear()
        try:
            outputs = self.network.many(values) if isinstance(self.network, Batched) else [self.network(values[0])]
            floats = [as_floats(it, task.verdict is Verdict.SOUND) for it, task in zip(outputs, batch, strict=True)]
        except BadInput:
            raise
        except Exception as error:
            raise Failed(f"the network raised {type(error).__name__} on {batch[0].part}: {error}") from error
        made = zip(batch, floats, flags, digests, strict=True)
        return {task.part: (*self.convert(task, output, is_valid), digest) for task, output, is_valid, digest in made}

    def convert(self, task: Task, output: Any, is_valid: Array) -> tuple[Task, Any]:
        part, plan = task.part, self.store.plan
        side = plan.window + 2 * plan.halo
        if output.ndim != 3 or tuple(output.shape[1:]) != (side, side) or not 1 <= len(output) <= 256:
            wanted = f"(classes, {side}, {side}), with at most 256 classes"
            raise Failed(f"the network returned the shape {tuple(output.shape)} on {part}; it must return {wanted}")
        output = output[:, plan.halo : plan.halo + part.height, plan.halo : plan.halo + part.width]
        if task.verdict is not Verdict.SOUND:
            pixels = output[:, is_valid]
            task = replace(task, verdict=judge_logits(pixels, part))
            if task.verdict is not Verdict.SOUND and pixels.any() and not task.is_stored:
                return replace(task, is_put_off=True), None
        return task, to_chunk(output, plan.scores == "probabilities", is_valid, part, plan.window, self.spares)

    def finish(self, asked: Task, outputs: Future[Outputs]) -> Task:
        task, chunk, digest = outputs.result().pop(asked.part)
        if not task.is_put_off:
            if (classes := self.store.begin(chunk.classes)) != chunk.classes:
                why = f"was begun with classes {classes}, and not {chunk.classes}, as on {task.part}"
                raise Failed(f"{self.store.name} {why}")
            if task.purpose is Purpose.STORE:
                tail, differs = self.store.put(task.part, chunk, task.is_stored, task.is_check)
                return replace(task, stamp=stamp_of(digest, tail), is_disputed=differs)
        return task


def as_image(reader: _native.Reader) -> tuple[_native.Reader, str]:
    """It as a guide is read, so that a clear collar has no data, and the version of the pixels that this gives."""
    image = reader.as_image()
    return (image, f"{reader.version} with its alpha settled") if image else (reader, reader.version)


def read_window(plan: Plan, reader: _native.Reader, interest: Interest | None, part: Window) -> Input:
    bands, height, width = reader.shape
    top, left = max(part.top - plan.halo, 0), max(part.left - plan.halo, 0)
    bottom, right = min(part.top + plan.window + plan.halo, height), min(part.left + plan.window + plan.halo, width)
    content, flags = reader.read(top, left, bottom - top, right - left)
    is_valid = np.frombuffer(flags, bool).reshape(bottom - top, right - left)
    values = np.frombuffer(content, np.float32).reshape(*is_valid.shape, bands).transpose(2, 0, 1)
    above, before = top - (part.top - plan.halo), left - (part.left - plan.halo)
    side = plan.window + 2 * plan.halo
    margins = [(0, 0), (above, side - above - (bottom - top)), (before, side - before - (right - left))]
    if not is_valid.all():
        values = np.where(is_valid, values, np.float32(0))
    if is_valid.shape != (side, side):
        values = np.pad(values, margins, mode="reflect")
    own = Window(part.top - top, part.left - left, part.height, part.width)
    return values.copy(order="C"), interest.limit(part, is_valid[own.slices]) if interest else is_valid[own.slices]
