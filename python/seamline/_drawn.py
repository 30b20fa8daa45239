"""Vector files in a job's arguments. Each is burnt into a raster, which the engine is given in its place.

The raster is kept in a hidden folder beside its file, under a name that follows from all that is in it. So it outlives the
command, as a detached job needs, a repeated command is the same job, and nodes that may read the one may read the other.
"""

from __future__ import annotations

import argparse
import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from . import _native
from ._errors import BadInput
from ._fork_safety import remembered
from ._ground import library
from ._kept import kept, name_for
from ._layers import is_url
from ._legends import Codebook
from ._polygons import Features, is_polygons
from ._redrawing import History
from ._shapes import single_parts


@dataclass
class Outline:
    """The grid and the classes of a job with these inputs and keywords. The engine is asked when they are first needed."""

    inputs: Sequence[str]
    keywords: Mapping[str, Any]

    def _engines(self) -> _native.Outline:
        return _native.Outline(self.inputs[0], dict(self.keywords), list(self.inputs[1:]))

    @remembered
    def grid(self) -> _native.Reader:
        """For its size and its place alone."""
        return self._engines().grid()

    @remembered
    def codebook(self) -> Codebook:
        classes, groups = self._engines().classes()
        return Codebook(tuple(classes), tuple(groups))

    def scenes(self) -> list[tuple[str, str | None, str]]:
        """The features, the guide and the annotations of each, if the input is a folder of scenes."""
        return self._engines().scenes()


@dataclass(frozen=True)
class Drawing:
    """How a command's vector files are read."""

    field: str = "class"
    layer: str | None = None
    line_width: str | None = None
    smallest_on_top: bool = False
    trust_input: bool = False

    @staticmethod
    def add_flags(parser: argparse._ActionsContainer) -> None:
        parser.add_argument(
            "--field", default="class", help="the field with each feature's code, or its name in the legend"
        )
        parser.add_argument("--layer", help="the layer, if the file has several")
        parser.add_argument("--line-width", help="of lines and points, in metres, or the field that has it")
        parser.add_argument("--smallest-on-top", action="store_true", help="draw larger features first")

    @staticmethod
    def of_flags(flags: argparse.Namespace, trust_input: bool) -> Drawing:
        return Drawing(flags.field, flags.layer, flags.line_width, flags.smallest_on_top, trust_input)

    def raster(self, drawn: str | Path, job: Outline) -> Path:
        """The classes that a file gives the pixels of a job."""
        return self.burnt(self.features(drawn, job.codebook), job.grid)

    def features(self, drawn: str | Path, codebook: Codebook) -> Features:
        return Features(drawn, self.field, self.layer, codebook, self.line_width)

    def burnt(self, features: Features, grid: _native.Reader) -> Path:
        place, classes = (grid.shape[1:], grid.georeference), features.codebook.classes
        terms = features.blank(), *place, classes, self.smallest_on_top, self.trust_input
        key = features.digest(), features.crs, *terms, _native.__version__

        def make(folder: Path) -> None:
            raster, others = folder / "drawn.tif", folder.parent.with_name(f"{Path(features.name).name}-")
            history = History(raster, str(others), name_for((terms, _native.__version__)))
            features.burn(grid, raster, self.smallest_on_top, self.trust_input, history=history)

        return kept(features.name, key, make) / "drawn.tif"

    def scenes(self, folder: str, keywords: Mapping[str, Any]) -> str:
        """A folder of scenes like this one, in which all annotations are rasters. It may be a scene itself."""
        links: dict[Path, str | Path] = {}
        first = None
        for scene in [] if is_url(folder) else places_of_scenes(Path(folder)):
            is_open = scene.is_dir() and os.access(scene, os.R_OK | os.X_OK)
            if not is_open or not (found := _native.scene_to_draw(str(scene))):
                links[Path(scene.name)] = scene
                continue
            features, drawn = found
            own = (it for it in scene.glob("[!.]*") if not it.name.lower().startswith("annotations."))
            links |= {Path(scene.name, it.name): it for it in own}
            links[Path(scene.name, "annotations.tif")] = self.raster(drawn, Outline([features], keywords))
            first = first or Path(drawn)
        return os.fspath(linked(first, links) if first else folder)


def places_of_scenes(folder: Path) -> list[Path]:
    """All that is in a folder. As for the engine, it is a scene itself only if it holds no others."""
    is_a_scene = any(folder.glob("features.*")) and not any(folder.glob("[!.]*/features.*"))
    if is_a_scene and not (folder / "masks").is_dir():
        return [Path(os.path.abspath(folder))]
    return sorted(folder.glob("[!.]*"))


def check_area_options(area: Any, layer: str | None, margin: int | None) -> None:
    """Refuses those that would have no effect."""
    if (layer or margin) and not is_polygons(area):
        what = "margin" if margin else "layer"
        raise BadInput(f"an area of interest has a {what} only if it is a vector file; give one, or leave that out")


def area_in(path: Any, layer: str | None = None, margin: int | None = None, line_width: str | None = None) -> Features:
    """An area of interest: all the polygons of a file, whatever their fields say, and so many pixels around them."""
    area, shapely = Features(path, None, layer, line_width=line_width), library("shapely")
    if not len(area.shapes):
        raise BadInput(f"{area.name} is empty, and so is the area of interest; draw a polygon")
    area.margin = margin or 0
    if area.margin < 0:
        raise BadInput(f"the margin of {area.name} is negative; give pixels from 0 up")
    parts, owners = single_parts(area.shapes)
    for index in np.setdiff1d(owners, owners[shapely.get_dimensions(parts) == 2])[: not margin]:
        raise area.error(index, "is no polygon", "close an outline into one, or give a line or a point a margin")
    return area


def linked(beside: Path, links: dict[Path, Any]) -> Path:
    """A folder of links."""
    targets = {name: Path(target).absolute() for name, target in links.items()}

    def make(folder: Path) -> None:
        for name, target in targets.items():
            (folder / name).parent.mkdir(exist_ok=True)
            (folder / name).symlink_to(target)

    return kept(beside, sorted(targets.items()), make)
