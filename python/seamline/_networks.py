"""The kinds of network that `predict` takes, each as a function from (bands, y, x) to (classes, y, x)."""
from __future__ import annotations

import hashlib
import importlib
import os
import sys
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from ._chunks import Array
from ._errors import BadInput

Network = Callable[[Array], Any]

# An ONNX tensor whose values lie in another file has this key: `location`, with its tag and length.
EXTERNAL_DATA_KEY = b"\n\x08location"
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


def as_function(network: Any, threads: int | None = None) -> Network:
    """Called once in each process. `threads` limits a session that is made here from an ONNX file."""
    if isinstance(network, (str, bytes, os.PathLike)):
        return of_onnx(onnx_session(network, threads))
    if isinstance(network, type):
        return as_function(network())
    if is_onnx_session(network):
        return of_onnx(network)
    if is_torch_module(network):
        return of_torch(network)
    if not callable(network):
        raise BadInput(f"the network is a {type(network).__name__}; give a function, a PyTorch module or an ONNX model")
    return network  # type: ignore[no-any-return]


def for_sending(network: Any) -> Any:
    """The network in a form that can reach a worker on another machine."""
    if isinstance(network, (str, os.PathLike)):
        try:
            with open(network, "rb") as file:
                return file.read()
        except OSError as error:
            raise BadInput(f"the network {network} cannot be read: {error.strerror}") from None
    if is_onnx_session(network):
        raise BadInput("an ONNX session cannot be sent to Ray's workers; give the path of its model instead")
    return network


def onnx_digest(network: Any) -> str | None:
    """The digest of an ONNX file that holds all its weights. What any other network computes shows only in its output."""
    if not isinstance(network, (str, bytes, os.PathLike)):
        return None
    model = for_sending(network)
    return None if EXTERNAL_DATA_KEY in model else hashlib.sha256(model).hexdigest()[:16]


def is_torch_module(network: Any) -> bool:
    return "torch" in sys.modules and isinstance(network, sys.modules["torch"].nn.Module)


def is_onnx_session(network: Any) -> bool:
    return hasattr(network, "get_inputs") and hasattr(network, "run")


def onnx_session(model: Any, threads: int | None) -> Any:
    try:
        onnxruntime = importlib.import_module("onnxruntime")
    except ImportError:
        raise BadInput("an ONNX network needs ONNX Runtime; run `pip install onnxruntime`, or onnxruntime-gpu") from None
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = threads or 0
    providers = [name for name in ("CUDAExecutionProvider", "CPUExecutionProvider") if name in onnxruntime.get_available_providers()]
    try:
        return onnxruntime.InferenceSession(model, options, providers=providers)
    except Exception as error:
        raise BadInput(f"ONNX Runtime cannot load the network: {error}") from error


def of_onnx(session: Any) -> Network:
    name = session.get_inputs()[0].name
    if "CUDAExecutionProvider" in getattr(session, "get_providers", list)():
        return Batched(lambda windows: session.run(None, {name: np.stack(windows)})[0])
    return lambda window: session.run(None, {name: window[None]})[0][0]


def of_torch(module: Any) -> Network:
    """The module runs on the device that it is on, and in the precision of its weights."""
    torch = sys.modules["torch"]
    if module.training:
        raise BadInput("the PyTorch module is in training mode, where dropout and batch norms spoil it; call its eval()")
    like = next(module.parameters(), torch.empty(0))

    def run(windows: Sequence[Array]) -> Any:
        with torch.inference_mode():
            return logits_in(module(torch.stack([torch.from_numpy(it).to(like.device, like.dtype) for it in windows])))

    return (lambda window: run([window])[0]) if like.device.type == "cpu" else Batched(run)


def logits_in(output: Any) -> Any:
    """torchvision's segmentation models name their logits `out`, and those of Hugging Face `logits`."""
    if not isinstance(output, Mapping):
        return output
    for key in ("out", "logits"):
        if key in output:
            return output[key]
    raise ValueError(f"it gave {list(output)}, and neither 'out' nor 'logits'; wrap it in a function that picks the logits")
