"""The jobs that 0.6.0 stored row by row give their maps, also after 0.5.0 has dropped that order from their records."""

import pytest

import corpus
import jobs
import stores
from test_stored_clusters import unpack  # noqa: F401

pytestmark = pytest.mark.parametrize("release", ["0.6.0"])


@pytest.mark.parametrize("part", ["rows", "harmed"])
def test_every_tile_of_a_result_comes_to_its_own_place(unpack, part, tmp_path, monkeypatch):  # noqa: F811
    cluster = unpack(part)
    with stores.s3(part) as bucket:
        bucket.upload(tmp_path / part / "bucket")
        for name, value in bucket.env().items():
            monkeypatch.setenv(name, value)
        cluster.up()
        # The costs that 0.5.0 has dropped from the harmed jobs' reports are gone for good.
        if part == "rows":
            cluster.check_all()
        for name, expected in cluster.expected["jobs"].items():
            if name != "series":
                cluster.ask("fetch", name, "-o", out := tmp_path / f"{name}.npy")
                assert corpus.digest_of_file(out) == expected["digest"], name
        cluster.ask("fetch", "series", "-o", tmp_path / "{date}.tif")
        cluster.down()
    dates = cluster.expected["dates"]
    assert {date: corpus.digest_of_file(tmp_path / f"{date}.tif") for date in dates} == dates


def test_a_state_folder_in_rows_gives_its_map(release, tmp_path):
    expected = corpus.unpack(release, "rows", tmp_path)["alone"]
    jobs.succeed("fetch", "--state", tmp_path / "rows/state", "-o", tmp_path / "out.npy")
    assert corpus.digest_of_file(tmp_path / "out.npy") == expected["digest"]
