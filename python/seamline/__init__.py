"""Labeling, marginals and learning on huge graphical models, with a proof.

    result = seamline.label(logits, scores="logits", smoothing=1.5)     # logits is (classes, y, x)
    result.labels, result.gap

Each call runs the same code as the program's command of that name, so it gives the same bits, and each of that
command's flags is a keyword.
"""
import importlib
from types import ModuleType
from typing import TYPE_CHECKING

from . import _startup  # noqa: F401
from ._areas import areas, sample
from ._client import Client, Job
from ._diff import diff
from ._errors import BadInput, Error, Failed, NotConverged, Refused
from ._evaluate import evaluate
from ._jobs import label, learn, marginals
from ._models import Graph, Grid, Scene
from ._native import __version__
from ._outlines import polygons
from ._polygons import rasterize
from ._predict import predict
from ._results import Labeling, Marginals, Result, Series, Weights
from ._sheets import sheets

__all__ = [
    "BadInput", "Client", "Error", "Failed", "Graph", "Grid", "Job", "Labeling", "Marginals", "NotConverged", "Refused",
    "Result", "Scene", "Series", "Weights", "__version__", "areas", "diff", "evaluate", "label", "learn", "marginals", "polygons", "predict", "rasterize",
    "sample", "sheets",
]

if TYPE_CHECKING:
    from . import ray as ray
else:
    def __getattr__(name: str) -> ModuleType:
        """`seamline.ray` is imported when it is first used, since only it needs Ray."""
        if name != "ray":
            raise AttributeError(f"module 'seamline' has no attribute {name!r}")
        return importlib.import_module(".ray", __name__)
