"""A series of dates with clouds and rules, and a catalogue of two zones that is resampled. Both are held to one process."""

import functools
import json
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
from rasterio import Affine

import rasters
from history.digests import fingerprint
from history.promises import essence
from history.record import Breaches, Entry, Record
from history.work import Reference

from .surveys import has_failed, outcome_of

OPTIONS = ("--scores=logits", "--trust-input", "--tile=32", "--max-rounds=12")
YEARS, SHAPE = (2022, 2023, 2024), (150, 200)
LEGEND = {"classes": [{"name": "house", "never_becomes": ["land", "water"]}, {"name": "land"}, {"name": "water"}]}
# Two corners near the border of these zones, at 18 degrees east.
CORNERS = {"EPSG:32633": (766_000, 4_100_000), "EPSG:32634": (233_000, 4_099_500)}
KINDS = ("series", "merged series", "corrected series", "catalogue")


def write_inputs(folder: Path, seed: int) -> Path:
    folder.mkdir()
    (folder / "legend.json").write_text(json.dumps(LEGEND))
    for date, year in enumerate(YEARS):
        logits = rasters.speckled([seed, date], *SHAPE, classes=3, parcel=23)[1]
        logits[:, 20 * date : 20 * date + 60, 40:110] = np.nan
        rasters.write(folder / f"{year}.tif", logits)
    rasters.write(folder / "pins.tif", np.zeros((30, 50), np.uint8))
    items = []
    for zone, (crs, (left, top)) in enumerate(CORNERS.items()):
        logits = rasters.speckled([seed, zone], *SHAPE, classes=3)[1]
        rasters.write(folder / f"zone-{zone}.tif", logits, crs=crs, transform=Affine(10, 0, left, 0, -10, top))
        items.append({"type": "Feature", "id": str(zone), "assets": {"scores": {"href": f"zone-{zone}.tif"}}})
    (folder / "items.json").write_text(json.dumps({"type": "FeatureCollection", "features": items}))
    return folder


def words_of(kind: str, inputs: Path, out: Path | str) -> list[Any]:
    if kind == "catalogue":
        return [inputs / "items.json", *OPTIONS, "--crs=EPSG:3035", "--resolution=8", "-o", f"{out}/map.tif"]
    dates, merging = [inputs / f"{year}.tif" for year in YEARS], ["--min-area=30"] * (kind == "merged series")
    outputs = ["-o", f"{out}/{{date}}.tif", "--change", f"{out}/change.tif"]
    return [*dates, *OPTIONS, "--legend", inputs / "legend.json", *merging, *outputs]


def commands_of(kind: str, inputs: Path, out: Path) -> list[list[Any]]:
    words, correction = words_of(kind, inputs, out), ["--update", "--pins", f"{YEARS[1]}={inputs / 'pins.tif'}"]
    return [words, words + correction] if kind == "corrected series" else [words]


def reading_of(out: Path) -> Entry:
    """What GDAL sees of each map, and how often a house has become something else."""
    maps = {path.stem: rasters.read(path) for path in sorted(out.glob("*.tif"))}
    dates = np.array([maps[str(year)] for year in YEARS if str(year) in maps])
    return {
        "files": {name: fingerprint(values.tobytes()) for name, values in maps.items()},
        "forbidden_steps": int(((dates[:-1] == 0) & (dates[1:] != 0)).sum()),
    }


class Historian:
    def __init__(self, clients: Any, models: Path, seed: int) -> None:
        self.clients, self.seed, self.inputs = clients, seed, write_inputs(models / "history", seed)

    def label(self) -> None:
        clients, out = self.clients, Path(self.clients.scratch.name, "history")
        kind, way = clients.draw.choice(KINDS), clients.draw.choice([[], ["--upload"]])
        out.mkdir()
        for words in commands_of(kind, self.inputs, out):
            began, outcome = clients.wire.now(), outcome_of(clients, "label", *words, *way)
            if outcome["code"]:
                break
        clients.wire.write("history", began, seed=self.seed, kind=kind, way=way, **outcome, **reading_of(out))
        shutil.rmtree(out)
        clients.stopping.wait(2)


@functools.cache
def alone(program: Path, seed: int, kind: str) -> tuple[Entry, Entry]:
    with tempfile.TemporaryDirectory() as scratch:
        for words in commands_of(kind, write_inputs(Path(scratch, "history"), seed), Path(scratch)):
            lines = subprocess.run([program, "label", *words, "--threads=1", "--json"], capture_output=True, check=True)
        return essence(json.loads(lines.stdout.splitlines()[-1])), reading_of(Path(scratch))["files"]


def series_and_catalogues_give_the_bits_of_one_process(record: Record, reference: Reference) -> Breaches:
    """Promises 1, 453, 455 and 461."""
    for entry in record.of("history"):
        if has_failed(entry):
            yield f"a {entry['kind']} could not be labeled", entry
        elif entry["forbidden_steps"]:
            yield "a series breaks its never_becomes", entry
        elif entry["code"] == 0:
            if (essence(entry["last"]), entry["files"]) != alone(reference.program, entry["seed"], entry["kind"]):
                yield f"a {entry['kind']} has other maps or other reports than in one process", entry


def some_series_was_labeled(record: Record, _: object) -> Breaches:
    if not any(entry["code"] == 0 and entry["kind"] != "catalogue" for entry in record.of("history")):
        yield ("no series was labeled",)


ALWAYS = (series_and_catalogues_give_the_bits_of_one_process, some_series_was_labeled)
