"""A digest of a network's code and data, by which `predict` notices a change that `version=` does not tell it of.

It only ever raises a doubt, which the stored windows then settle. An equal fingerprint proves nothing, since a function
may also depend on files and on the state of libraries.
"""

from __future__ import annotations

import argparse
import contextlib
import dis
import enum
import functools
import hashlib
import importlib.util
import sys
import sysconfig
import types
from collections.abc import Iterator
from pathlib import Path, PurePath
from typing import Any

import numpy as np

from ._networks import is_torch_module

SCALARS = (type(None), int, float, complex, str, slice, range, PurePath, np.generic, np.dtype)
# The other special methods are often generated, and not alike in every process.
SPECIAL_METHODS = ("__init__", "__post_init__", "__call__", "__getitem__")
# A larger array is rather an image than weights, and is known by its shape.
ARRAY_BYTES_MAX = 1 << 28


def fingerprint(network: Any) -> str:
    walk = Walk()
    pending = [network]
    while pending:
        pending += walk.visit(pending.pop())
        pending = pending or walk.newly_named()
    return walk.digest.hexdigest()[:16]


class Walk:
    def __init__(self) -> None:
        self.digest = hashlib.sha256()
        # The values are kept so that no other takes their ids.
        self.seen: dict[int, tuple[int, Any]] = {}
        self.names: set[str] = set()
        self.namespaces: list[dict[str, Any]] = []
        """What is left of the user's modules and options. Only what some code names counts."""

    def visit(self, value: Any) -> list[Any]:
        """Adds a value to the digest, and gives those that it refers to."""
        content, parts = b"unknown", list[Any]()
        # Any look at a stranger's object can raise anything.
        with contextlib.suppress(Exception):
            if isinstance(value, SCALARS):
                content = ascii(value).encode()
            elif id(value) in self.seen:
                content = b"as %d" % self.seen[id(value)][0]
            else:
                self.seen[id(value)] = len(self.seen), value
                if isinstance(value, types.CodeType):
                    self.names.update(value.co_names)
                elif is_a_namespace(value):
                    self.namespaces.append(dict(vars(value)))
                content, parts = take_apart(value)
        self.digest.update(hashlib.sha256(content).digest() + b"%d parts" % len(parts))
        return parts

    def newly_named(self) -> list[Any]:
        return [left.pop(name) for left in self.namespaces for name in sorted(self.names & left.keys())]


def is_a_namespace(value: Any) -> bool:
    is_own_module = isinstance(value, types.ModuleType) and not is_of_a_library(value.__name__)
    return is_own_module or isinstance(value, (argparse.Namespace, types.SimpleNamespace))


def take_apart(value: Any) -> tuple[bytes, list[Any]]:
    """What a value is by itself, and the values that it refers to. A library's object is known only by its name."""
    if isinstance(value, bytes):
        return bytes(value), []
    if isinstance(value, np.ndarray):
        is_read = value.nbytes <= ARRAY_BYTES_MAX and not value.dtype.hasobject
        return value.tobytes() if is_read else b"array", [value.dtype, *value.shape]
    if hasattr(sys.modules.get("torch"), "Tensor") and sys.modules["torch"].is_tensor(value):
        return take_apart(value.detach().cpu().float().numpy())
    if isinstance(value, (list, tuple)):
        return b"list", list(value)
    if isinstance(value, dict):
        keys = sorted(value, key=lambda key: key if isinstance(key, str) else "")
        return b"dict", [part for key in keys for part in (key, value[key])]
    if isinstance(value, (set, frozenset)):
        return b"set", sorted(ascii(it) for it in list(value) if isinstance(it, SCALARS))
    if isinstance(value, enum.Enum):
        return b"member", [value.name, value.value]
    if isinstance(value, types.CodeType):
        return bytes(value.co_code), [*value.co_names, *value.co_consts]
    if isinstance(value, types.MethodType):
        return b"method", [value.__func__, value.__self__]
    if isinstance(value, (staticmethod, classmethod)):
        return b"method", [value.__func__]
    if isinstance(value, (property, functools.cached_property)):
        return b"property", [value.fget if isinstance(value, property) else value.func]
    if isinstance(value, functools.partial):
        return b"partial", [value.func, value.args, value.keywords]
    if isinstance(value, types.FunctionType) and not is_of_a_library(value.__globals__.get("__name__")):
        return b"function", [value.__code__, value.__defaults__, value.__kwdefaults__, *variables_of(value)]
    if isinstance(value, type) and not is_of_a_library(value.__module__):
        members = {name: it for name, it in vars(value).items() if name in SPECIAL_METHODS or name[:2] != "__"}
        return b"class", [members, *value.__bases__]
    attributes = attributes_of(value)
    if isinstance(value, (type, types.FunctionType, types.BuiltinFunctionType, types.ModuleType, np.ufunc)):
        return str(value.__name__).encode(), [attributes.get("__wrapped__")]
    if is_torch_module(value) or not is_of_a_library(type(value).__module__):
        return b"object", [type(value), attributes]
    return type(value).__name__.encode(), [attributes.get("__wrapped__")]


def attributes_of(value: Any) -> dict[str, Any]:
    attributes: dict[str, Any] = {}
    with contextlib.suppress(AttributeError):
        attributes |= object.__getattribute__(value, "__dict__")
    for slot in (slot for kind in type(value).__mro__ for slot in vars(kind).get("__slots__", ())):
        with contextlib.suppress(AttributeError):
            attributes[slot] = object.__getattribute__(value, slot)
    return attributes


def variables_of(function: types.FunctionType) -> Iterator[Any]:
    """The values of its closure and of its globals, and the source of the user's packages that it imports."""
    for cell in function.__closure__ or ():
        # A variable may not have been set yet.
        with contextlib.suppress(ValueError):
            yield cell.cell_contents
    for step in instructions(function.__code__):
        if step.opname == "LOAD_GLOBAL":
            yield function.__globals__.get(step.argval)
        elif step.opname == "IMPORT_NAME":
            for path in own_paths(step.argval):
                yield from (file.read_bytes() for file in (sorted(path.rglob("*.py")) if path.is_dir() else [path]))


def instructions(code: types.CodeType) -> Iterator[dis.Instruction]:
    yield from dis.get_instructions(code)
    for inner in code.co_consts:
        if isinstance(inner, types.CodeType):
            yield from instructions(inner)


def is_of_a_library(module: str | None) -> bool:
    return module != "__main__" and module in sys.modules and not own_paths(str(module))


def own_paths(module: str) -> list[Path]:
    """The file or the folders of a module's package, unless that is installed. It imports nothing."""
    try:
        spec = importlib.util.find_spec(module.partition(".")[0])
    except (ImportError, ValueError):
        return []
    names = spec and (spec.submodule_search_locations or [str(spec.origin)] * spec.has_location)
    own = (Path(name) for name in names or () if not name.startswith(sysconfig.get_path("stdlib")))
    return [path for path in own if not {"site-packages", "dist-packages"} & set(path.parts)]
