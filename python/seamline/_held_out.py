"""A night's held-out annotations, and how their ground is labeled on trial, to compare weights before the map is made."""

from __future__ import annotations

import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from ._changes import on_grid_of
from ._chunks import Array, Window
from ._drawn import area_in
from ._errors import BadInput
from ._geotiff import write_verified
from ._layers import is_url
from ._maps import NO_DATA, Map
from ._min_area import min_area_options
from ._night_flags import (
    EXTENT,
    GRID,
    OF_ONE_JOB,
    OVERLAYS,
    PROOF,
    TRUST,
    Flags,
    Values,
    for_the_engine,
    lies_on_the_mosaic,
    only,
    taken,
    words_of,
)
from ._placement import Placement, readable
from ._polygons import is_polygons
from ._results import is_raster

# Held-out polygons are labeled with so many pixels of their surroundings.
MARGIN = 64


@dataclass(frozen=True)
class Scene:
    name: str
    features: str
    truth: str
    """A raster."""
    reading: Values


@dataclass(frozen=True)
class HeldOut:
    scenes: list[Scene]
    """The mosaic is the only one if the annotations lie on it."""
    is_on_the_mosaic: bool
    labeling: list[str]
    """The flags of the night's map that hold on this ground too."""
    scoring: list[str]
    """Those of `evaluate`."""

    @staticmethod
    def find(name: str, mosaic: str, flags: Flags, scratch: Path) -> HeldOut:
        """Takes what `learn --validate` takes, and finds and draws it by the same steps."""
        job, drawing = flags.outline(mosaic, flags.mosaic), flags.drawing
        labeling = taken(flags.labeling, [*EXTENT, *OF_ONE_JOB, *OVERLAYS, *PROOF])[1]
        is_on_the_mosaic = lies_on_the_mosaic(name)
        if not is_on_the_mosaic:
            scenes = scenes_in(name, mosaic, flags, scratch)
            values, labeling = taken(labeling, ["--min-area"])
            if "--min-area" in values:
                # A scene need not say how large its pixels are.
                labeling.append(
                    f"--min-area={min_area_options(values['--min-area'], job, is_in_pixels=True)['min_area']}"
                )
        elif is_polygons(name):
            around = drawing.burnt(area_in(name, drawing.layer, MARGIN, drawing.line_width), job.grid)
            scenes = [Scene("mosaic", mosaic, str(drawing.raster(name, job)), flags.mosaic | {"--aoi": str(around)})]
        else:
            scenes = [Scene("mosaic", mosaic, name, flags.mosaic)]
        grid = for_the_engine(only(scenes[0].reading, GRID))
        scoring = [f"--legend={flags.legend}", *words_of(grid), *[TRUST] * drawing.trust_input]
        return HeldOut(scenes, is_on_the_mosaic, labeling, scoring)

    def within(self, labels: Path, trial: Path, legend: str, output: Path) -> bool:
        """Writes the annotations of a mosaic without those that its map was told to leave out, and says if it has any.

        Those are where the map has no label although its trial has one, which was made without such limits.
        """
        tried, made = Map(trial), Map(labels)
        if not made.ground.is_placed and made.reader.shape != tried.reader.shape:
            # Without a georeference, nothing can be laid on a window.
            return False
        truth, made = on_grid_of(Map(self.scenes[0].truth, legend), tried), on_grid_of(made, tried)
        found = []

        def parts() -> Iterator[tuple[Window, Array]]:
            for part, codes in truth.windows():
                if (is_annotated := np.isin(codes, list(truth.names))).any():
                    has_label = made.read(part, once=True) != NO_DATA
                    found.append((is_annotated & has_label).any())
                    is_kept = is_annotated & (has_label | (tried.read(part, once=True) == NO_DATA))
                    yield part, np.where(is_kept, codes, np.uint16(NO_DATA))

        ground = tried.ground
        grid = {"width": ground.width, "height": ground.height, "crs": ground.crs, "dtype": "uint16", "nodata": NO_DATA}
        layout = {"tiled": True, "compress": "deflate", "sparse_ok": True, "bigtiff": "if_safer"}
        write_verified(
            output, grid | layout | {"transform": ground.transform if ground.is_placed else None}, {}, parts()
        )
        return any(found)


def scenes_in(folder: str, mosaic: str, flags: Flags, scratch: Path) -> list[Scene]:
    keywords = flags.outline(folder, flags.scenes).keywords
    try:
        files = flags.outline(flags.drawing.scenes(folder, keywords), flags.scenes).scenes()
    except BadInput as why:
        raise BadInput(f"there are no held-out scenes that will do in {folder}: {why}") from None
    scenes = []
    own_bands = band_count(mosaic, flags.mosaic) if flags.bands_of_the_mosaic else None
    for number, (features, guide, truth) in enumerate(files):
        file = Path(features)
        name = f"{number}-{file.parent.name if file.stem == 'features' else file.stem}"
        reading = flags.scenes | ({"--guide": guide} if guide else {})
        if own_bands and band_count(features, {}) == own_bands:
            reading |= flags.bands_of_the_mosaic
        if not (is_raster(features) or is_url(features)):
            # `label` takes a picture or an array only in a folder.
            features = os.fspath(scratch / name)
            (scratch / name).mkdir(parents=True)
            (scratch / name / f"features{file.suffix}").symlink_to(file)
        scenes.append(Scene(name, features, truth, reading))
    return scenes


def band_count(name: str, reading: Values) -> int:
    """Before any are chosen."""
    for array in (Path(name), Path(name, "features.npy")):
        if array.suffix.lower() == ".npy" and array.is_file():
            try:
                return int(np.atleast_3d(np.load(array, mmap_mode="r")).shape[2])
            except (OSError, ValueError, EOFError) as why:
                raise BadInput(f"{array} cannot be read: {why}") from None
    options = {flag.removeprefix("--"): value for flag, value in reading.items()}
    like = {"like": readable(options["like"])} if "like" in options else {}
    return Placement.of(options | like).reader(readable(name)).shape[0]
