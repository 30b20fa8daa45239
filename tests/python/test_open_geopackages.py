"""A GeoPackage that an editor has open is not replaced."""

import contextlib
import sqlite3
import subprocess

import pytest

import jobs
import seamline

pytest.importorskip("rasterio")
pytest.importorskip("pyogrio")

import rasters  # noqa: E402


def test_neither_a_restore_nor_a_run_replaces_a_geopackage_with_a_journal(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    seamline.label(rasters.write("scores.tif", rasters.speckled(1, 40, 40, 3)[1]), "map.tif", scores="logits")
    for points in 30, 60:
        seamline.sample("map.tif", "points.gpkg", points=points, overwrite=True)
    restore = "versions", "points.gpkg", "--restore", 1
    with contextlib.closing(sqlite3.connect("points.gpkg")) as editor:
        editor.executescript("pragma journal_mode=wal; create table notes(text)")
        refused = subprocess.run(jobs.command(*restore), capture_output=True, text=True)
        assert refused.returncode == 2 and "is open in another program" in refused.stderr
        with pytest.raises(seamline.BadInput, match="is open in another program"):
            seamline.sample("map.tif", "points.gpkg", points=30, overwrite=True)
    jobs.succeed(*restore)
