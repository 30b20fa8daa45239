"""What a job gives back."""
from __future__ import annotations

import json
import os
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, ClassVar

import numpy as np

from ._command import Event


@dataclass(frozen=True, eq=False)
class Result:
    report: Event
    """The `done` event, or the `round` event that a fetched result belongs to. CONTRACT.md gives the keys."""
    rounds: list[Event] = field(repr=False)
    """Every `round` event, if the job was followed."""
    output: str | None
    """Where it was written, if `output=` said."""
    _content: Any = field(repr=False)

    ENDING: ClassVar[str] = ".npy"

    @classmethod
    def _load(cls, file: Path, like: Any) -> Any:
        raise NotImplementedError

    @property
    def status(self) -> str | None:
        """`converged`, `stalled` or `round_limit`; None if the job was still running, or was cancelled."""
        return self.report.get("status")

    @property
    def converged(self) -> bool:
        return self.status == "converged"

    @property
    def digest(self) -> str | None:
        """Covers the content, and is the same on any machines."""
        return self.report.get("digest")

    def _held(self) -> Any:
        if self._content is not None:
            return self._content
        if self.output and self.output.endswith(self.ENDING):
            return self._load(Path(self.output), None)
        raise AttributeError(f"the result is in {self.output}; leave out output= to get it in memory")


def places(like: Any) -> Any:
    """The coordinates of an xarray, but for those of its bands."""
    return like.isel({like.dims[0]: 0}, drop=True).coords


class Labeling(Result):
    """What `label` gives. NumPy takes it for its `labels`."""

    @classmethod
    def _load(cls, file: Path, like: Any) -> Any:
        labels = np.load(file)
        return labels if like is None else type(like)(labels, places(like), like.dims[1:], "labels")

    @property
    def labels(self) -> Any:
        """(y, x), or (variables,). An xarray input gives a DataArray with its coordinates. No data is 255."""
        return self._held()

    @property
    def score(self) -> float:
        return self.report["score"]  # type: ignore[no-any-return]

    @property
    def bound(self) -> float:
        """No labeling has a higher score."""
        return self.report["bound"]  # type: ignore[no-any-return]

    @property
    def gap(self) -> float | None:
        return self.report["gap"]  # type: ignore[no-any-return]

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> np.ndarray[Any, Any]:
        return np.array(self.labels, dtype) if copy else np.asarray(self.labels, dtype)


class Marginals(Result):
    """What `marginals` gives. NumPy takes it for its `probabilities`."""

    @classmethod
    def _load(cls, file: Path, like: Any) -> Any:
        beliefs = np.load(file)
        beliefs = np.moveaxis(beliefs, 2, 0) if beliefs.ndim == 3 else beliefs
        if like is None:
            return beliefs
        found = type(like)(beliefs, places(like), ("class", *like.dims[1:]), "probabilities")
        names_classes = like.dims[0] == "class" and "class" in like.coords
        return found.assign_coords({"class": like["class"].variable}) if names_classes else found

    @property
    def probabilities(self) -> Any:
        """(classes, y, x), or (variables, most labels). An xarray input gives a DataArray with its coordinates."""
        return self._held()

    @property
    def log_z_bound(self) -> float:
        """The log of the partition function is no higher."""
        return self.report["log_z_bound"]  # type: ignore[no-any-return]

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> np.ndarray[Any, Any]:
        return np.array(self.probabilities, dtype) if copy else np.asarray(self.probabilities, dtype)


class Weights(Result):
    """Give it to `label`, `marginals` or `learn` wherever they take a weights file."""

    ENDING = ".json"

    @classmethod
    def _load(cls, file: Path, like: Any) -> Any:
        return file.read_text()

    @property
    def weights(self) -> dict[str, Any]:
        """The content of the weights file."""
        return json.loads(self._held())  # type: ignore[no-any-return]

    @property
    def objective(self) -> float:
        return self.report["objective"]  # type: ignore[no-any-return]

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes the same file as `output=` would have."""
        Path(path).write_text(self._held())
