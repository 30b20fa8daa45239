"""Tiles run in the order in which a store has their files. That saves reading, and changes no answer."""

from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest

import jobs
import rasters
import rig
import stores
from bucket import Answer, Bucket, Request, error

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


@pytest.mark.parametrize(
    ("options", "times_max"),
    [
        ({}, 1.5),
        ({"interleave": "band", "blockysize": 1}, 1.5),
        ({"compress": "zstd", "zstd_level": 1, "predictor": 3}, 5),
        ({"compress": "deflate", "zlevel": 1, "interleave": "band", "blockysize": 3}, 5),
    ],
)
def test_strips_that_are_too_wide_to_keep_are_read_in_slices(
    options: dict, times_max: float, bucket: Bucket, tmp_path: Path
) -> None:
    """The scratch space holds half of the one row of tiles. Without slices, each of its 129 tiles would read all strips."""
    logits = np.tile(rasters.speckled(3, 32, 1100, classes=16, noise=0.2)[1], (1, 1, 30))
    logits[:, 7:10] = -9999
    path = rasters.write(tmp_path / "scores.tif", logits, nodata=-9999, sparse_ok=True, **options)
    bytes_left = times_max * path.stat().st_size

    def ration(request: Request) -> Answer | None:
        nonlocal bytes_left
        if (asked := request.headers.get("Range")) and not request.is_hedge:
            first, last = map(int, asked.removeprefix("bytes=").split("-"))
            bytes_left -= last + 1 - first
        return error(403, "AccessDenied") if bytes_left < 0 else None

    bucket.upload(path)
    bucket.meddle = ration
    how = "--scores", "logits", "--trust-input", "--threads", 1, "--max-rounds", 1
    sliced = jobs.label("s3://bucket/scores.tif", *how, env={"SEAMLINE_SCRATCH": "36MiB"})
    assert sliced.answer == jobs.label(path, *how).answer


def requests_for_each_file(bucket: Bucket, folder: Path, env: dict[str, str]) -> Counter:
    """Those of a job on a folder's mosaic, which must give the answer of the files on the disk."""
    counts, how = Counter(), ("--scores", "logits", "--trust-input", "--threads", 1, "--max-rounds", 1)
    bucket.upload(folder)
    bucket.meddle = lambda request: counts.update([request.key] * (request.key != "" and not request.is_hedge))
    done = jobs.label(f"s3://bucket/{folder.name}/*.tif", *how, env=env)
    assert done.answer == jobs.label(folder / "*.tif", *how).answer
    return counts


def test_tiny_files_are_not_opened_again_for_each_of_their_neighbours(bucket: Bucket, tmp_path: Path) -> None:
    cuts = range(5, 100, 5)
    rasters.write_mosaic(tmp_path / "unused.vrt", rasters.speckled(4, 100, 100)[1], cuts, cuts, leave_out=[77])
    counts = requests_for_each_file(bucket, tmp_path / "parts", {})
    assert len(counts) == 399 and counts.total() < 4 * len(counts)


def test_two_huge_tiles_do_not_push_each_other_out_of_the_scratch_space(bucket: Bucket, tmp_path: Path) -> None:
    """It has room for one of them, and each row of the map's middle tile needs both."""
    logits, tiles = rasters.speckled(5, 256, 2080)[1], {"tiled": True, "blockxsize": 1040, "blockysize": 256}
    rasters.write_mosaic(tmp_path / "unused.vrt", logits, [], [1040], compress="zstd", **tiles)
    counts = requests_for_each_file(bucket, tmp_path / "parts", {"SEAMLINE_SCRATCH": "8MiB"})
    assert max(counts.values()) <= 10
