"""A map that is in place keeps its confidence, though its writer was killed. For tests/publishing."""

import subprocess

import pytest
import rasterio

import jobs
import writers

pytestmark = pytest.mark.filterwarnings("ignore")


def kill_before_the_last_record(folder, nights):
    """Says whether the kill has come between the map's install and the record of that."""
    folder.mkdir()
    to = "-o", (out := folder / "map.vrt"), "--confidence", folder / "sure.tif"
    jobs.succeed(*nights[0].command, *to)
    old = out.stat().st_ino
    with writers.started(jobs.command(*nights[1].command, *to), stdout=subprocess.DEVNULL) as writer:
        while out.stat().st_ino == old and writer.poll() is None:
            pass
    return not (folder / ".seamline/map.vrt/log/00000006.json").exists()


@pytest.mark.parametrize("is_viewed", [True, pytest.param(False, id="control")])
def test_statistics_do_not_cost_a_killed_writers_map_its_confidence(disk, nights, is_viewed):
    folders = (disk.path / str(number) for number in range(100))
    if not (folder := next((it for it in folders if kill_before_the_last_record(it, nights)), None)):
        pytest.skip("every kill came too late")
    if is_viewed:
        with rasterio.open(folder / "map.vrt", "r+") as raster:
            raster.update_stats()
    for name in (names := ("map.vrt", "sure.tif")):
        jobs.succeed("versions", folder / name)
    assert [b"night1" in (folder / name).read_bytes() for name in names] == [True, True]
