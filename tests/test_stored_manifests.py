"""The jobs and maps that earlier releases made of inputs with many files still open. tests/corpus has them."""

from pathlib import Path

import numpy as np
import pytest
import rasterio
import zarr

import corpus
import jobs
import rasters

pytestmark = [
    pytest.mark.parametrize("release", corpus.having("manifests")),
    pytest.mark.parametrize("kind", ["zarr", "mosaic"]),
]


@pytest.fixture
def old(release, kind, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return corpus.unpack(release, "manifests", tmp_path)["alone"][kind]


def test_an_old_job_with_a_manifest_is_fetched(old, kind):
    (report,) = jobs.events_of(jobs.succeed("fetch", "--state", f"manifests/{kind}-state", "-o", "out.tif", "--json"))
    assert (report["digest"], corpus.digest_of_file(Path("out.tif"))) == (old["report"]["digest"], old["digest"])


def test_the_command_of_an_old_job_with_a_manifest_writes_its_result(release, old, kind, tmp_path):
    spec = Path(f"manifests/{kind}-state/job.json")
    spec.write_text(spec.read_text().replace(f"/var/corpus/{release}", str(tmp_path)))
    repeat = jobs.run(*old["command"].split(), "--state", spec.parent, "-o", "out.tif")
    if kind == "mosaic":
        # Its version covers the paths of its files, which have moved.
        has_this_engine = old["report"]["engine"] in jobs.succeed("--version")
        assert repeat.returncode == 2 and ("has changed since" if has_this_engine else "fetch --state") in repeat.stderr
    else:
        assert repeat.returncode == 0 and corpus.digest_of_file(Path("out.tif")) == old["digest"]


def test_an_update_of_an_old_map_finds_the_file_that_has_changed(old, kind):
    out = f"manifests/{kind}.tif"
    before = rasters.read(out).squeeze()
    certain = np.zeros((3, 8, 8), np.float32)
    certain[label := (before[132, 804] + 1) % 3] = 50
    if kind == "zarr":
        zarr.open_array("manifests/bucket/inputs/scores.zarr")[:, 128:136, 800:808] = certain
    else:
        with rasterio.open("manifests/bucket/inputs/pieces/128-800.tif", "r+") as file:
            file.write(certain, window=((0, 8), (0, 8)))
    update = jobs.events_of(jobs.succeed(*old["command"].split(), "--update", "-o", out, "--json"))[-1]["update"]
    after = rasters.read(out).squeeze()
    assert update["parent_digest"] == old["report"]["digest"]
    assert (after[128:136, 800:808] == label).all() and (after[:, :640] == before[:, :640]).mean() > 0.999
