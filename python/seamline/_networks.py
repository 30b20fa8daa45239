"""The kinds of network that `predict` takes, each as a function from (bands, y, x) to (classes, y, x)."""
from __future__ import annotations

import os
import sys
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from ._chunks import Array
from ._errors import BadInput
from ._onnx import OnnxFiles, as_batch, input_of, is_onnx_session, open_session
from ._torch import as_torch_module, check_mode, typical_tensor

Network = Callable[[Array], Any]

# What torchvision's segmentation models, and those of Hugging Face, call their scores.
USUAL_NAMES = ("out", "logits")
# How many windows a GPU gets at once, unless it lacks the memory.
GPU_BATCH = 8


@dataclass
class Batched:
    """A network on a GPU, which is given several windows in one call."""

    run: Callable[[Sequence[Array]], Any]
    batch: int = GPU_BATCH

    def __call__(self, window: Array) -> Any:
        return self.run([window])[0]

    def many(self, windows: Sequence[Array]) -> list[Any]:
        """A network that fails on a batch, for want of memory or because it takes only one, gets smaller ones from then on."""
        size = min(self.batch, len(windows))
        try:
            outputs = list(self.run(windows[:size]))
        except Exception:
            if size == 1:
                raise
            outputs = []
        if len(outputs) != size and size > 1:
            self.batch = size // 2
            return self.many(windows)
        return outputs + (self.many(windows[size:]) if len(windows) > size else [])


@dataclass(frozen=True)
class Head:
    """Which of a network's outputs holds its scores."""

    scores: str
    stated: str | int | None
    """Its name or its place, if the caller has given one."""

    def among(self, names: Sequence[str | int]) -> int:
        """Its place among outputs with these names. Those of a tuple are their places."""
        if self.stated is not None:
            found = [place for place, name in enumerate(names) if self.stated in (name, place)]
        elif len(names) == 1:
            found = [0]
        else:
            found = [place for place, name in enumerate(names) if name in (*USUAL_NAMES, self.scores)]
        if len(found) != 1:
            fix = f"say which holds its {self.scores} with network_output= or --network-output"
            raise BadInput(f"the network has the outputs {list(names)}; {fix}")
        return found[0]

    def of(self, output: Any) -> Any:
        if isinstance(output, Mapping):
            return list(output.values())[self.among(list(output))]
        # A list may also hold one plane for each class.
        if isinstance(output, (tuple, list)) and any(getattr(part, "ndim", 0) > 2 for part in output):
            return output[self.among(getattr(output, "_fields", range(len(output))))]
        if self.stated not in (None, 0):
            raise BadInput("the network has only one output, without a name; leave out network_output=")
        return output


def as_function(network: Any, head: Head, threads: int) -> Network:
    """Called once in each process. `threads` are those of a session that is made here from an ONNX file."""
    if isinstance(network, (str, bytes, os.PathLike)):
        return of_onnx(open_session(network, threads), head)
    if isinstance(network, OnnxFiles):
        return of_onnx(network.session(threads), head)
    if isinstance(network, type):
        return as_function(network(), head, threads)
    if is_onnx_session(network):
        return of_onnx(network, head)
    if (module := as_torch_module(network)) is not None:
        return of_torch(module, head)
    if not callable(network):
        raise BadInput(f"the network is a {type(network).__name__}; give a function, a PyTorch module or an ONNX model")
    return network if isinstance(network, Batched) else lambda window: head.of(network(window))


def for_sending(network: Any) -> Any:
    """The network in a form that can reach a worker on another machine."""
    if isinstance(network, (str, os.PathLike)):
        return OnnxFiles.read(network)
    if is_onnx_session(network):
        raise BadInput("an ONNX session cannot be sent to Ray's workers; give the path of its model instead")
    return network


def of_onnx(session: Any, head: Head) -> Network:
    name, kind = input_of(session)
    outputs = [output.name for output in session.get_outputs()]
    wanted = [outputs[head.among(outputs)]]

    def run(windows: Sequence[Array]) -> Any:
        return session.run(wanted, {name: as_batch(windows, kind)})[0]

    is_on_gpu = "CUDAExecutionProvider" in getattr(session, "get_providers", list)()
    return Batched(run) if is_on_gpu else lambda window: run([window])[0]


def of_torch(module: Any, head: Head) -> Network:
    """The module runs on the device that it is on, and in the precision of its weights."""
    check_mode(module)
    torch, like = sys.modules["torch"], typical_tensor(module)

    def run(windows: Sequence[Array]) -> Any:
        with torch.inference_mode():
            return head.of(module(torch.stack([torch.from_numpy(it).to(like.device, like.dtype) for it in windows])))

    return (lambda window: run([window])[0]) if like.device.type == "cpu" else Batched(run)
