"""The kinds of network that `predict` takes, each as a function from (bands, y, x) to (classes, y, x)."""
from __future__ import annotations

import hashlib
import importlib
import os
import sys
from collections.abc import Callable, Mapping
from typing import Any

from ._chunks import Array
from ._errors import BadInput

Network = Callable[[Array], Any]

# An ONNX tensor whose values lie in another file has this key: `location`, with its tag and length.
EXTERNAL_DATA_KEY = b"\n\x08location"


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
        with open(network, "rb") as file:
            return file.read()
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
    onnxruntime = importlib.import_module("onnxruntime")
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = threads or 0
    providers = [name for name in ("CUDAExecutionProvider", "CPUExecutionProvider") if name in onnxruntime.get_available_providers()]
    return onnxruntime.InferenceSession(model, options, providers=providers)


def of_onnx(session: Any) -> Network:
    name = session.get_inputs()[0].name
    return lambda window: session.run(None, {name: window[None]})[0][0]


def of_torch(module: Any) -> Network:
    """The module runs on the device that it is on, and in the precision of its weights."""
    torch = sys.modules["torch"]
    if module.training:
        raise BadInput("the PyTorch module is in training mode, where dropout and batch norms spoil it; call its eval()")
    like = next(module.parameters(), torch.empty(0))

    def run(window: Array) -> Any:
        with torch.inference_mode():
            output = module(torch.from_numpy(window)[None].to(like.device, like.dtype))
            return logits_in(output)[0].float().cpu().numpy()

    return run


def logits_in(output: Any) -> Any:
    """torchvision's segmentation models name their logits `out`, and those of Hugging Face `logits`."""
    if not isinstance(output, Mapping):
        return output
    for key in ("out", "logits"):
        if key in output:
            return output[key]
    raise ValueError(f"it gave {list(output)}, and neither 'out' nor 'logits'; wrap it in a function that picks the logits")
