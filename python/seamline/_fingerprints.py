"""A digest of a network's code and data, by which `predict` notices a change that `version=` does not tell it of.

It only ever raises a doubt, which the stored windows then settle. An equal fingerprint proves nothing, since a function
may also depend on files and on the state of libraries.
"""

from __future__ import annotations

import argparse
import contextlib
import enum
import functools
import hashlib
import sys
import sysconfig
import types
from collections.abc import Iterator
from pathlib import PurePath
from typing import Any

import numpy as np

from ._networks import is_torch_module

SCALARS = (type(None), int, float, complex, str, slice, range, PurePath, enum.Enum, np.generic, np.dtype)
RECORDS = (types.SimpleNamespace, argparse.Namespace)


def fingerprint(network: Any) -> str:
    digest, pending = hashlib.sha256(), [network]
    # The values are kept so that no other takes their ids.
    seen: dict[int, tuple[int, Any]] = {}
    while pending:
        value = pending.pop()
        if isinstance(value, SCALARS):
            content = ascii(value).encode()
        elif id(value) in seen:
            content = b"as %d" % seen[id(value)][0]
        else:
            seen[id(value)] = len(seen), value
            content, parts = take_apart(value)
            digest.update(b"%d parts" % len(parts))
            pending += parts
        digest.update(hashlib.sha256(content).digest())
    return digest.hexdigest()[:16]


def take_apart(value: Any) -> tuple[bytes, list[Any]]:
    """What a value is by itself, and the values that it refers to. A library's object is known only by its name."""
    if isinstance(value, bytes):
        return value, []
    # A mapped array may be as large as the image.
    if isinstance(value, np.ndarray) and not (isinstance(value, np.memmap) or value.dtype.hasobject):
        return value.tobytes(), [value.dtype, *value.shape]
    if hasattr(sys.modules.get("torch"), "Tensor") and sys.modules["torch"].is_tensor(value):
        # NumPy has no form for some, such as sparse ones.
        with contextlib.suppress(TypeError, RuntimeError):
            return take_apart(value.detach().cpu().float().numpy())
    if isinstance(value, (list, tuple)):
        return b"list", list(value)
    if isinstance(value, dict):
        return b"dict", [part for item in list(value.items()) for part in item]
    if isinstance(value, (set, frozenset)):
        return b"set", sorted(ascii(it) for it in list(value) if isinstance(it, SCALARS))
    if isinstance(value, types.CodeType):
        return value.co_code, [*value.co_names, *value.co_consts]
    if isinstance(value, types.MethodType):
        return b"method", [value.__func__, value.__self__]
    if isinstance(value, property):
        return b"property", [value.fget]
    if isinstance(value, functools.partial):
        return b"partial", [value.func, value.args, value.keywords]
    if isinstance(value, types.FunctionType) and not is_of_a_library(value.__globals__.get("__name__")):
        return b"function", [value.__code__, value.__defaults__, value.__kwdefaults__, *variables_of(value)]
    if isinstance(value, type) and not is_of_a_library(value.__module__):
        members = {name: it for name, it in vars(value).items() if callable(it) or not name.startswith("__")}
        return b"class", [members, *value.__bases__]
    attributes = dict(getattr(value, "__dict__", {}))
    if isinstance(value, (type, types.FunctionType, types.BuiltinFunctionType, types.ModuleType, np.ufunc)):
        return value.__name__.encode(), [attributes.get("__wrapped__")]
    if isinstance(value, (staticmethod, classmethod)):
        return b"method", [value.__func__]
    if isinstance(value, RECORDS) or is_torch_module(value) or not is_of_a_library(type(value).__module__):
        return b"object", [type(value), attributes]
    return type(value).__name__.encode(), [attributes.get("__wrapped__")]


def variables_of(function: types.FunctionType) -> Iterator[Any]:
    """The values of its closure, and of the names that it uses in its own module and in the user's others."""
    for cell in function.__closure__ or ():
        # A variable may not have been set yet.
        with contextlib.suppress(ValueError):
            yield cell.cell_contents
    names = sorted(set(names_in(function.__code__)))
    for value in (function.__globals__[name] for name in names if name in function.__globals__):
        yield value
        if isinstance(value, types.ModuleType) and not is_of_a_library(value.__name__):
            yield from (vars(value)[name] for name in names if name in vars(value))


def names_in(code: types.CodeType) -> Iterator[str]:
    yield from code.co_names
    for inner in code.co_consts:
        if isinstance(inner, types.CodeType):
            yield from names_in(inner)


def is_of_a_library(module: str | None) -> bool:
    if module == "__main__" or module not in sys.modules:
        return False
    if (file := getattr(sys.modules[module], "__file__", None)) is None:
        return True
    folders = PurePath(file).parts
    return "site-packages" in folders or "dist-packages" in folders or file.startswith(sysconfig.get_path("stdlib"))
