"""Tiles run in the order in which a store has their files. That saves reading, and changes no answer."""

from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest

import jobs
import rasters
import rig
import stores
from bucket import Bucket, Request

pytestmark = pytest.mark.filterwarnings("ignore")

OPTIONS = "--scores", "logits", "--trust-input", "--tile", 64, "--max-rounds", 4


@pytest.fixture
def bucket(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Bucket]:
    bucket = Bucket(tmp_path)
    for name, value in bucket.env.items():
        monkeypatch.setenv(name, value)
    with stores.serving(bucket):
        yield bucket


def write(layout: str, folder: Path, logits: np.ndarray) -> Path:
    if layout == "strips":
        return rasters.write(folder / "scores.tif", logits)
    (folder / "classes").mkdir()
    tiles = {"tiled": True, "blockxsize": 64, "blockysize": 64}
    files = [rasters.write(folder / f"classes/{label}.tif", band, **tiles) for label, band in enumerate(logits)]
    rasters.build_vrt(folder / "scores.vrt", files, "-separate")
    return folder / "scores.vrt"


@pytest.mark.parametrize("layout", ["strips", "stack"])
def test_a_cluster_gives_the_answer_of_the_same_files_on_a_disk(
    layout: str, up: Callable[..., rig.Cluster], bucket: Bucket, tmp_path: Path
) -> None:
    path = write(layout, tmp_path, rasters.speckled(1, 330, 1100, classes=8)[1])
    bucket.upload(path)
    bucket.upload(tmp_path / "classes") if layout == "stack" else None
    cluster = up(3, "--allow-read=s3://bucket")
    assert cluster.follow(f"s3://bucket/{path.name}", *OPTIONS).job().answer == jobs.label(path, *OPTIONS).answer


def test_strips_are_read_once_with_room_for_a_few_rows_of_tiles(bucket: Bucket, tmp_path: Path) -> None:
    """The file has 128 MiB, in eight rows of tiles. In squares, the first half of the tiles would touch all of them."""
    logits = np.tile(rasters.speckled(2, 512, 512, classes=4, noise=0.2)[1], (1, 1, 32))
    path, ranges = write("strips", tmp_path, logits), []

    def note(request: Request) -> None:
        if asked := request.headers.get("Range"):
            ranges.append(tuple(map(int, asked.removeprefix("bytes=").split("-"))))

    bucket.upload(path)
    bucket.meddle = note
    limits = "--threads", 1, "--max-rounds", 1
    jobs.label("s3://bucket/scores.tif", *OPTIONS[:-2], *limits, env={"SEAMLINE_SCRATCH": "64MiB"})
    # The margin is for the submission's look at the scores, and for slow requests that are sent twice.
    assert sum(last + 1 - first for first, last in ranges) < 1.5 * path.stat().st_size
