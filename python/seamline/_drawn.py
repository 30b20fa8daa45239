"""Vector files in a job's arguments. Each is burnt into a raster, which the engine is given in its place.

The raster is kept in a hidden folder beside its file, under a name that follows from all that is in it. So it outlives the
command, as a detached job needs, a repeated command is the same job, and nodes that may read the one may read the other.
"""

from __future__ import annotations

import contextlib
import hashlib
import itertools
import os
import shutil
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from . import _native
from ._errors import BadInput
from ._ground import library
from ._layers import is_url
from ._legends import Codebook, Legend
from ._placement import Placement, index_as_geojson
from ._polygons import ENDINGS, Features, is_polygons
from ._redrawing import History
from ._shapes import single_parts

# What no command has used for so long is deleted.
KEPT_SECONDS = 30 * 24 * 3600
RASTER_ENDINGS = (".tif", ".tiff", ".vrt", ".zarr", ".png", ".jpg", ".jpeg", ".npy")


@dataclass(frozen=True)
class Drawing:
    """How a command's vector files are read."""

    field: str = "class"
    layer: str | None = None
    legend: Legend | Codebook | None = None
    line_width: str | None = None
    smallest_on_top: bool = False
    trust_input: bool = False
    has_scores: bool = False
    placement: Placement = Placement()

    def raster(self, drawn: str | Path, like: str | Path) -> Path:
        """The classes that a file gives the pixels of a raster."""
        return self.burnt(self.features(drawn, like), like)

    def features(self, drawn: str | Path, like: str | Path) -> Features:
        """Without a legend, the bands of a network's scores may name the classes."""
        names = self.grid_of(like).band_names if self.has_scores and not self.legend else []
        legend = Codebook(tuple(zip(names, itertools.count()))) if len(names) > 1 else self.legend
        return Features(drawn, self.field, self.layer, legend, self.line_width)

    def burnt(self, features: Features, like: str | Path) -> Path:
        grid = self.grid_of(like)
        terms = features.blank(), grid.shape[1:], grid.georeference, self.smallest_on_top, self.trust_input
        key = features.digest(), features.crs, *terms, _native.__version__

        def make(folder: Path) -> None:
            raster, others = folder / "drawn.tif", folder.parent.with_name(f"{Path(features.name).name}-")
            history = History(raster, str(others), name_for((terms, _native.__version__)))
            features.burn(grid, raster, self.smallest_on_top, self.trust_input, history=history)

        return kept(features.name, key, make) / "drawn.tif"

    def grid_of(self, like: str | Path) -> _native.Reader:
        """For its size and its place alone, so the files of a huge raster are not listed."""
        return self.placement.reader(like, is_only_a_grid=True)

    def scenes(self, folder: str) -> str | Path:
        """A folder of scenes like this one, in which all annotations are rasters."""
        links: dict[Path, str | Path] = {}
        first = None
        for scene in sorted(Path(folder).glob("[!.]*")):
            if raster_in(scene, "annotations") or not (drawn := polygons_in(scene)):
                links[Path(scene.name)] = scene
                continue
            if not (features := raster_in(scene, "features")):
                raise BadInput(f"{scene} has {drawn.name}, and no features.tif, .vrt or .zarr to draw it on")
            own = (it for it in scene.glob("[!.]*") if not it.name.startswith("annotations."))
            links |= {Path(scene.name, it.name): it for it in own}
            links[Path(scene.name, "annotations.tif")], first = self.raster(drawn, features), first or drawn
        return linked(first, links) if first else folder


def readable(name: str) -> str:
    """The name by which the engine reads a raster, which is that of a copy in GeoJSON if it is a tile index."""
    if (text := index_as_geojson(name)) is None:
        return name

    # A series names its dates after their files.
    copy = Path(name).with_suffix(".geojson").name

    def make(folder: Path) -> None:
        (folder / copy).write_text(text)

    return str(kept(name, text, make) / copy)


def name_for(key: Any) -> str:
    return hashlib.sha256(repr(key).encode()).hexdigest()[:20]


def check_area_options(area: Any, layer: str | None, margin: int | None) -> None:
    """Refuses those that would have no effect."""
    if (layer or margin) and not is_polygons(area):
        what = "margin" if margin else "layer"
        raise BadInput(f"an area of interest has a {what} only if it is a vector file; give one, or leave that out")


def area_in(path: Any, layer: str | None = None, margin: int | None = None) -> Features:
    """An area of interest: all the polygons of a file, whatever their fields say, and so many pixels around them."""
    area, shapely = Features(path, None, layer), library("shapely")
    if not len(area.shapes):
        raise BadInput(f"{area.name} is empty, and so is the area of interest; draw a polygon")
    area.margin = margin or 0
    if area.margin < 0:
        raise BadInput(f"the margin of {area.name} is negative; give pixels from 0 up")
    parts, owners = single_parts(area.shapes)
    for index in np.setdiff1d(owners, owners[shapely.get_dimensions(parts) == 2])[: not margin]:
        raise area.error(index, "is no polygon", "close an outline into one, or give a line or a point a margin")
    return area


def polygons_in(scene: Path) -> Path | None:
    found = [it for ending in ENDINGS if (it := scene / f"annotations{ending}").is_file()]
    if len(found) > 1:
        raise BadInput(f"{scene} has both {found[0].name} and {found[1].name}; rename the one that does not count")
    return found[0] if found else None


def raster_in(scene: Path, role: str) -> Path | None:
    return next((it for ending in RASTER_ENDINGS if (it := scene / f"{role}{ending}").exists()), None)


def linked(beside: Path, links: dict[Path, Any]) -> Path:
    """A folder of links."""
    targets = {name: Path(target).absolute() for name, target in links.items()}

    def make(folder: Path) -> None:
        for name, target in targets.items():
            (folder / name).parent.mkdir(exist_ok=True)
            (folder / name).symlink_to(target)

    return kept(beside, sorted(targets.items()), make)


def kept(file: str | Path, key: Any, make: Callable[[Path], None]) -> Path:
    """The folder that `make` fills, which is made only once for a key. For a URL or a read-only folder, it is in the cache."""
    beside, is_far = Path(file), is_url(os.fspath(file))
    home = beside.absolute().parent / ".seamline-drawn"
    if is_far or not os.access(home if home.exists() else home.parent, os.W_OK):
        home = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "seamline-drawn")
    home.mkdir(parents=True, exist_ok=True)
    with contextlib.suppress(OSError):
        shutil.copymode(home.parent, home)
    folder = home / f"{beside.name}-{name_for(key)}"
    if not folder.is_dir():
        with tempfile.TemporaryDirectory(dir=home) as scratch:
            (draft := Path(scratch, "draft")).mkdir(0o700)
            make(draft)
            # Another command may have made the same meanwhile.
            with contextlib.suppress(OSError):
                draft.rename(folder)
    with contextlib.suppress(OSError):
        if not is_far:
            # Whoever may read the file may read this.
            readers = beside.stat().st_mode & (0o044 if folder.stat().st_gid == beside.stat().st_gid else 0o004)
            folder.chmod(0o700 | readers | readers >> 2)
        os.utime(folder)
        for old in [it for it in home.iterdir() if it.stat().st_mtime < time.time() - KEPT_SECONDS]:
            shutil.rmtree(old, ignore_errors=True)
    return folder
