"""The kinds of network that `predict` takes, each as a function from (bands, y, x) to (classes, y, x)."""
from __future__ import annotations

import contextlib
import functools
import hashlib
import importlib
import itertools
import mmap
import os
import re
import sys
import types
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import PurePath
from typing import Any

import numpy as np

from ._chunks import Array
from ._errors import BadInput

Network = Callable[[Array], Any]

# The search for what a function holds ends after so many objects, since one may refer to all that a program has.
OBJECTS_MAX = 100_000
# Or after so many numbers, since it may refer to a mosaic on disk. A larger array than ARRAY_NUMBERS_MAX is sampled.
NUMBERS_MAX = 1 << 30
ARRAY_NUMBERS_MAX = 1 << 24
PIECE_NUMBERS = 1 << 16
# A text with one of these endings may name a file of weights. After so many bytes of those, files are known by their times.
WEIGHTS_ENDINGS = (".npy", ".npz", ".onnx", ".ort", ".pt", ".pth", ".ckpt", ".safetensors", ".bin", ".h5", ".keras", ".pb", ".tflite", ".engine", ".pkl", ".joblib")
FILE_BYTES_MAX = 1 << 32
# Every window reads the plan, so further digests share one.
DIGESTS_MAX = 1000
# What the standard library's other objects hold, such as a logger or a thread, is no part of a network.
HOLDERS = {"types", "argparse", "collections"}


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
    """Its arrays, tensors, fractions and files of weights, and the functions that wrap no other and keep no state."""
    code: dict[str, str] = field(default_factory=dict)
    """Its functions that have names."""

    @classmethod
    def of(cls, network: Any) -> Contents:
        contents, waiting, seen = cls(), [network], {id(network): network}
        numbers_read = 0
        bytes_read = 0
        for held in waiting:
            if numbers_read >= NUMBERS_MAX:
                break
            # An object that cannot be looked into, such as a proxy or a tensor without data, is left to the check of a window.
            with contextlib.suppress(Exception):
                if (array := as_weights(held)) is not None:
                    numbers_read += min(array.size, ARRAY_NUMBERS_MAX)
                    contents.weights.append(digest_of(pieces_of(array)))
                    continue
                if type(held) is bytes:
                    contents.weights.append(digest_of([held]))
                parts = parts_of(held)
                for part in parts:
                    if id(part) not in seen and len(seen) < OBJECTS_MAX:
                        seen[id(part)] = part
                        waiting.append(part)
                if type(held) is types.FunctionType:
                    contents.add_code(held, parts)
                for name in files_named_by(held):
                    contents.weights.append(file_digest(name, FILE_BYTES_MAX - bytes_read))
                    bytes_read += os.path.getsize(name)
        distinct = list(dict.fromkeys(contents.weights))
        others = [digest_of(map(str.encode, distinct[DIGESTS_MAX:]))] if len(distinct) > DIGESTS_MAX else []
        contents.weights = sorted(distinct[:DIGESTS_MAX] + others)
        return contents

    def add_code(self, function: types.FunctionType, parts: list[Any]) -> None:
        listing = [(code.co_code, code.co_names, plain_constants(code)) for code in nested_code(function.__code__)]
        digest = digest_of([repr(listing).encode()])
        if function.__name__ != "<lambda>":
            self.code[function.__qualname__] = digest
        if all(part is None or issubclass(type(part), (types.ModuleType, float, np.ndarray)) for part in parts):
            self.weights.append(digest)

    def contradicts(self, other: Contents) -> bool:
        """Whether something has been replaced. To wrap a network, as for counting its calls, only adds to it."""
        ours, theirs = set(self.weights), set(other.weights)
        return bool(ours - theirs and theirs - ours) or any(other.code.get(name, code) != code for name, code in self.code.items())


def digest_of(pieces: Iterable[bytes]) -> str:
    digest = hashlib.sha256()
    for piece in pieces:
        digest.update(piece)
    return digest.hexdigest()[:16]


def pieces_of(array: Array) -> Iterator[bytes]:
    """All of an array, or evenly spread pieces of a large one. It is never copied whole."""
    flat = array.reshape(-1) if array.flags.c_contiguous else array.flat
    step = max(PIECE_NUMBERS, array.size // (ARRAY_NUMBERS_MAX // PIECE_NUMBERS))
    return (flat[start : start + PIECE_NUMBERS].tobytes() for start in range(0, array.size, step))


def as_weights(held: Any) -> Array | None:
    kind = type(held)
    if issubclass(kind, (float, np.floating, np.ndarray)):
        array = np.asarray(held)
        return None if array.dtype.hasobject else array
    if "torch" in sys.modules and issubclass(kind, sys.modules["torch"].Tensor):
        return as_weights(held.detach().cpu().float().numpy()) if held.numel() <= NUMBERS_MAX else None
    return None


def files_named_by(held: Any) -> list[str]:
    """The files of weights that a path, a function's text or an ONNX session names."""
    kind = type(held)
    if "onnxruntime" in sys.modules and issubclass(kind, sys.modules["onnxruntime"].InferenceSession):
        names = [os.fspath(held._model_path)] if held._model_path else []
    elif kind is types.FunctionType and is_users_own(held.__module__):
        texts = [constant for code in nested_code(held.__code__) for constant in code.co_consts if type(constant) is str]
        names = [text for text in texts if text.lower().endswith(WEIGHTS_ENDINGS)]
    elif issubclass(kind, (str, PurePath)) and str(held).lower().endswith(WEIGHTS_ENDINGS):
        names = [str(held)]
    else:
        return []
    names = [name for name in map(os.path.expanduser, names) if os.path.isfile(name)]
    return names + [data for name in names if name.lower().endswith(".onnx") for data in external_data(name)]


def external_data(model: str) -> list[str]:
    """The files beside an ONNX model that hold its weights. Its tensors name those under the key `location`."""
    with open(model, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
        # In Protocol Buffers, a text of under 128 bytes follows one byte with its length.
        starts = [found.end() for found in re.finditer(b"\n\x08location\x12", content)]
        names = {os.fsdecode(content[start + 1 : start + 1 + content[start]]) for start in starts}
    return sorted(filter(os.path.isfile, (os.path.join(os.path.dirname(model), name) for name in names)))


def file_digest(name: str, bytes_max: int) -> str:
    """That of its content, or of a larger file's size and time."""
    found = os.stat(name)
    if found.st_size > bytes_max:
        return digest_of([f"{found.st_size} {found.st_mtime_ns}".encode()])
    with open(name, "rb") as file:
        return digest_of(iter(lambda: file.read(1 << 20), b""))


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
    if kind in (staticmethod, classmethod) or kind is type(functools.cache(len)):
        return [held.__wrapped__]
    if kind is property:
        return [held.fget]
    # A subclass's own way to iterate may load data, or never end.
    for base, items in ((list, list.__iter__), (tuple, tuple.__iter__), (dict, dict.values)):
        if issubclass(kind, base):
            return list(itertools.islice(items(held), OBJECTS_MAX))
    if kind is types.ModuleType or str(kind.__module__).partition(".")[0] in sys.stdlib_module_names - HOLDERS:
        return []
    return [kind, *attributes_of(held)]


def attributes_of(held: Any) -> Iterator[Any]:
    """The values in an object's `__dict__` and its `__slots__`, without running its `__getattr__`."""
    with contextlib.suppress(AttributeError):
        yield from list(object.__getattribute__(held, "__dict__").values())
    for base in type(held).__mro__:
        for slot in vars(base).values() if "__slots__" in vars(base) else ():
            if type(slot) is types.MemberDescriptorType:
                with contextlib.suppress(AttributeError):
                    yield slot.__get__(held)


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
