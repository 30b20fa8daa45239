"""ONNX networks: their files, their sessions, and the type of input that they take."""

from __future__ import annotations

import hashlib
import importlib
import os
import re
import tempfile
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path, PurePosixPath
from typing import Any

import numpy as np

from ._chunks import Array
from ._errors import BadInput

# A tensor whose values lie in another file has the key `location`. That file's name follows, after its length as a
# varint of Protocol Buffers.
LOCATION = re.compile(rb"\n\x08location\x12([\x80-\xff]?[\x00-\x7f])")

INTEGERS = ("uint8", "int8", "uint16", "int16", "uint32", "int32", "uint64", "int64")
INPUT_TYPES = {"float": "float32", "float16": "float16", "double": "float64"} | {name: name for name in INTEGERS}


@dataclass(frozen=True)
class OnnxFiles:
    """A model with the files of weights that lay beside it, by their names, so that it can reach another machine."""

    model: bytes
    weights: Mapping[str, bytes]

    @staticmethod
    def read(path: str | os.PathLike[str]) -> OnnxFiles:
        model = read_file(path)
        return OnnxFiles(model, {name: read_file(Path(path).parent / name) for name in weight_files(model)})

    def session(self, threads: int) -> Any:
        if not self.weights:
            return open_session(self.model, threads)
        # The session has read or mapped the files by the time that they are removed.
        with tempfile.TemporaryDirectory(prefix="seamline-") as folder:
            for name, content in self.weights.items():
                Path(folder, name).parent.mkdir(parents=True, exist_ok=True)
                Path(folder, name).write_bytes(content)
            model = Path(folder, f"{hashlib.sha256(self.model).hexdigest()}.onnx")
            model.write_bytes(self.model)
            return open_session(model, threads)


def read_file(path: str | os.PathLike[str]) -> bytes:
    try:
        return Path(path).read_bytes()
    except OSError as error:
        raise BadInput(f"the network's file {path} cannot be read: {error.strerror}") from None


def weight_files(model: bytes) -> set[str]:
    """The names of the other files that hold a model's weights, within its folder."""
    names = set()
    for found in LOCATION.finditer(model):
        length = sum((byte & 0x7F) << 7 * place for place, byte in enumerate(found[1]))
        name = os.fsdecode(model[found.end() : found.end() + length])
        if PurePosixPath(name).is_absolute() or ".." in PurePosixPath(name).parts:
            raise BadInput(f"the network's weights lie in {name}, which is outside its folder; export it again")
        names.add(name)
    return names


def onnx_digest(network: Any) -> str | None:
    """The digest of an ONNX file that holds all its weights. What any other network computes shows only in its output."""
    if not isinstance(network, (str, bytes, os.PathLike)):
        return None
    model = network if isinstance(network, bytes) else read_file(network)
    if not LOCATION.search(model):
        return hashlib.sha256(model).hexdigest()[:16]
    if isinstance(network, bytes):
        raise BadInput("the network's weights lie in other files, which its bytes cannot find; give its path instead")
    return None


def is_onnx_session(network: Any) -> bool:
    return hasattr(network, "get_inputs") and hasattr(network, "run")


def open_session(model: Any, threads: int) -> Any:
    """`threads` work on a call, counting the one that makes it. All callers share the others."""
    try:
        onnxruntime = importlib.import_module("onnxruntime")
    except ImportError:
        fix = "run `pip install onnxruntime`, or onnxruntime-gpu"
        raise BadInput(f"an ONNX network needs ONNX Runtime; {fix}") from None
    options = onnxruntime.SessionOptions()
    # Without a number it binds a thread to each core of the machine, whichever this process may use.
    options.intra_op_num_threads = threads
    options.add_session_config_entry("session.intra_op.allow_spinning", "0")
    available = onnxruntime.get_available_providers()
    providers = [name for name in ("CUDAExecutionProvider", "CPUExecutionProvider") if name in available]
    try:
        return onnxruntime.InferenceSession(model, options, providers=providers)
    except Exception as error:
        raise BadInput(f"ONNX Runtime cannot load the network: {error}") from error


def input_of(session: Any) -> tuple[str, np.dtype[Any]]:
    """The name and the type of a session's one input."""
    inputs = session.get_inputs()
    if len(inputs) != 1:
        names = [given.name for given in inputs]
        raise BadInput(f"the network takes the inputs {names}; call it from a function that takes only the window")
    kind = inputs[0].type.removeprefix("tensor(").removesuffix(")")
    if kind not in INPUT_TYPES:
        raise BadInput(f"the network takes {kind}; export it with an input of float32")
    return inputs[0].name, np.dtype(INPUT_TYPES[kind])


def as_batch(windows: Sequence[Array], kind: np.dtype[Any]) -> Array:
    """Floats may be rounded, but no value may be cut off or wrap around."""
    batch = np.stack(windows) if len(windows) > 1 else windows[0][None]
    if batch.dtype == kind:
        return batch
    with np.errstate(invalid="ignore", over="ignore"):
        converted = batch.astype(kind)
    is_kept = np.isfinite(converted) if kind.kind == "f" else converted == batch
    if not is_kept.all():
        fix = "call it from a function that scales the window"
        raise BadInput(f"the network takes {kind}, which cannot hold the image's value {batch[~is_kept][0]:g}; {fix}")
    return converted
