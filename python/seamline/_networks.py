"""The kinds of network that `predict` takes, each as a function from (bands, y, x) to (classes, y, x)."""
from __future__ import annotations

import functools
import hashlib
import importlib
import os
import sys
import types
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from ._chunks import Array
from ._errors import BadInput

Network = Callable[[Array], Any]

# The search for what a function holds ends after so many objects, since one may refer to all that a program has.
OBJECTS_MAX = 100_000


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


def weights_digest(network: Any) -> str | None:
    """What tells an ONNX file or a PyTorch module from any other. What a function computes shows only in its output."""
    if isinstance(network, (str, bytes, os.PathLike)):
        return hashlib.sha256(for_sending(network)).hexdigest()[:16]
    if not is_torch_module(network):
        return None
    digest = hashlib.sha256()
    for tensor in network.state_dict().values():
        if sys.modules["torch"].is_tensor(tensor) and tensor.is_floating_point():
            digest.update(tensor.detach().cpu().float().numpy().tobytes())
    return digest.hexdigest()[:16]


@dataclass
class Contents:
    """Digests of what a function or an object refers to. They cannot prove two networks equal, but can show that one has changed."""

    weights: list[str] = field(default_factory=list)
    """Its arrays, tensors, fractions and ONNX models."""
    code: dict[str, str] = field(default_factory=dict)
    """Its functions that have names."""

    @classmethod
    def of(cls, network: Any) -> Contents:
        contents, waiting, seen = cls(), [network], {id(network): network}
        for held in waiting:
            if (content := bytes_of_weights(held)) is not None:
                contents.weights.append(hashlib.sha256(content).hexdigest()[:16])
                continue
            if isinstance(held, types.FunctionType) and held.__name__ != "<lambda>":
                listing = [(code.co_code, code.co_names, plain_constants(code)) for code in nested_code(held.__code__)]
                contents.code[held.__qualname__] = hashlib.sha256(repr(listing).encode()).hexdigest()[:16]
            for part in parts_of(held):
                if id(part) not in seen and len(seen) < OBJECTS_MAX:
                    seen[id(part)] = part
                    waiting.append(part)
        contents.weights = sorted(set(contents.weights))
        return contents

    def contradicts(self, other: Contents) -> bool:
        """Whether something has been replaced. To wrap a network, as for counting its calls, only adds to it."""
        ours, theirs = set(self.weights), set(other.weights)
        return bool(ours - theirs and theirs - ours) or any(other.code.get(name, code) != code for name, code in self.code.items())


def bytes_of_weights(held: Any) -> bytes | None:
    kind = type(held)
    if issubclass(kind, (float, np.floating, np.ndarray)):
        array = np.asarray(held)
        return None if array.dtype.hasobject else array.tobytes()
    if "torch" in sys.modules and issubclass(kind, sys.modules["torch"].Tensor):
        return bytes_of_weights(held.detach().cpu().float().numpy())
    if "onnxruntime" in sys.modules and issubclass(kind, sys.modules["onnxruntime"].InferenceSession):
        path = getattr(held, "_model_path", None)
        return for_sending(path) if path and os.path.isfile(path) else getattr(held, "_model_bytes", None)
    return None


def parts_of(held: Any) -> list[Any]:
    """The objects that one refers to. The code of installed packages is left out, but not the objects that it has made."""
    kind = type(held)
    if kind is types.FunctionType:
        names = [name for code in nested_code(held.__code__) for name in code.co_names]
        modules = [held.__globals__] if is_users_own(held.__module__) else []
        modules += [vars(it) for scope in modules for name in names if type(it := scope.get(name)) is types.ModuleType and is_users_own(it.__name__)]
        captured = [cell.cell_contents for cell in held.__closure__ or () if is_filled(cell)]
        return [*captured, held.__defaults__, held.__kwdefaults__, *(scope[name] for scope in modules for name in names if name in scope)]
    if kind is types.MethodType:
        return [held.__func__, held.__self__]
    if kind is functools.partial:
        return [held.func, held.args, held.keywords]
    if issubclass(kind, type):
        return [part for base in held.__mro__ if is_users_own(base.__module__) for part in vars(base).values()]
    if issubclass(kind, (list, tuple, dict)):
        return list(dict.values(held) if issubclass(kind, dict) else held)
    if kind is types.ModuleType or kind.__module__.partition(".")[0] in sys.stdlib_module_names - {"types", "argparse"}:
        return []
    return [kind, *getattr(held, "__dict__", {}).values()]


def is_filled(cell: types.CellType) -> bool:
    try:
        cell.cell_contents
    except ValueError:
        return False
    return True


def is_users_own(module: str) -> bool:
    path = getattr(sys.modules.get(module), "__file__", None) or ""
    return str(module).partition(".")[0] not in sys.stdlib_module_names and "-packages" not in path


def nested_code(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from nested_code(constant)


def plain_constants(code: types.CodeType) -> list[Any]:
    """Those whose text is the same in every process."""
    return [constant for constant in code.co_consts if not isinstance(constant, (types.CodeType, frozenset))]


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
