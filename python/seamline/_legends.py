"""The names and codes of classes. Legends are read by the engine, so that every command takes and refuses the same."""

from __future__ import annotations

import os
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from . import _native
from ._documents import as_json

Legend = str | os.PathLike[str] | Mapping[str, Any]


@dataclass(frozen=True)
class Codebook:
    """The name and the code of each class, in order, and of each group that has a code."""

    classes: tuple[tuple[str, int], ...] = ()
    groups: tuple[tuple[str, int], ...] = ()
    file: str | None = None

    @staticmethod
    def of(legend: Legend | Codebook | None) -> Codebook:
        """Without a legend, it is empty."""
        if isinstance(legend, Codebook):
            return legend
        if legend is None:
            return Codebook()
        if isinstance(legend, (str, os.PathLike)):
            file = os.fspath(legend)
            classes, groups = _native.read_legend(file)
            return Codebook(tuple(classes), tuple(groups), file)
        classes, groups = _native.read_legend("legend", as_json(legend, "legend"))
        return Codebook(tuple(classes), tuple(groups))

    def __bool__(self) -> bool:
        return bool(self.classes)

    def entries(self) -> list[tuple[str, int]]:
        return [*self.groups, *self.classes]
