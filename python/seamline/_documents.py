"""Legends and weights, wherever they lie."""

from __future__ import annotations

import json
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from . import _native
from ._errors import BadInput


def content_of(document: Any) -> Any:
    """That of a dict, or of a JSON file at a path or a URL."""
    if isinstance(document, Mapping):
        return document
    if "://" not in (name := os.fspath(document)):
        return json.loads(Path(name).read_bytes())
    if (text := _native.read_text(name)) is None:
        raise FileNotFoundError("there is no such file")
    return json.loads(text)


def as_json(value: Any, name: str) -> str:
    try:
        return json.dumps(value, default=lambda it: dict(it) if isinstance(it, Mapping) else it.tolist())
    except (AttributeError, TypeError, ValueError) as error:
        fix = "give only dicts, lists, text and numbers"
        raise BadInput(f"{name} cannot be written as JSON ({error}); {fix}") from None
