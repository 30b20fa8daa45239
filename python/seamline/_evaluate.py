"""How well a map matches its annotations."""

from __future__ import annotations

import json
import os
from collections.abc import Mapping
from typing import Any, cast

from numpy.typing import ArrayLike

from . import _native
from ._documents import as_json
from ._legends import Legend
from ._maps import Map
from ._models import Stage
from ._polygons import Features, Place, is_polygons


def evaluate(
    labels: Place | ArrayLike,
    truth: Place | ArrayLike,
    *,
    legend: Legend | None = None,
    field: str = "class",
    layer: str | None = None,
    line_width: float | str | None = None,
    smallest_on_top: bool = False,
    like: Place | ArrayLike | None = None,
    crs: Any = None,
    resolution: float | None = None,
    trust_input: bool = False,
    threads: int | None = None,
) -> dict[str, Any]:
    """Gives what `seamline evaluate --json` prints: `accuracy`, `mean_iou`, `boundary_f`, each class's scores, and more.

    `labels` and `truth` are rasters or arrays of class codes, in which 255 means unlabeled. `truth` may also be a vector
    file, which is read as by `rasterize`. With `like`, or `crs` and `resolution`, both are resampled to that grid.
    """
    with Stage() as stage:
        stage.resamples = like is not None or crs is not None
        name = stage.raster(labels, "labels")
        placement = stage.placement({"like": like, "crs": crs, "resolution": resolution})
        if is_polygons(truth):
            features = Features(os.fspath(cast(Place, truth)), field, layer, legend or Map(name).codebook, line_width)
            features.burn(placement.reader(name), truth := stage.path(".tif", "truth"), smallest_on_top, trust_input)
        if isinstance(legend, Mapping):
            (file := stage.path(".json", "legend")).write_text(as_json(legend, "legend"))
            legend = file
        pair, threads = [name, stage.raster(truth, "truth")], threads or len(os.sched_getaffinity(0))
        return dict(
            json.loads(
                _native.evaluate([pair], os.fspath(legend) if legend else None, threads, trust_input, placement.grid)
            )
        )
