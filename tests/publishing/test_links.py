"""OUT is a symbolic link."""

import pytest

from outputs import nights_shown

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("runs", [0, 1])
def test_a_link_that_was_pointed_elsewhere_shows_no_other_maps_class_names(disk, nights, runs):
    disk.publish("2026.tif", nights[0]), disk.publish("2027.tif", nights[1])
    (link := disk.path / "latest.tif").symlink_to("2026.tif")
    disk.publish("latest.tif", nights[0])
    link.unlink(), link.symlink_to("2027.tif")
    disk.publish("latest.tif", *[nights[1]] * runs)
    assert nights_shown(link, nights) == ["night1"] and nights_shown(disk.path / "2026.tif", nights) == ["night0"]


def test_a_run_removes_the_link_to_a_sidecar_that_an_earlier_release_has_made(disk, nights):
    disk.publish("2026.tif", nights[0])
    (disk.path / "latest.tif").symlink_to("2026.tif")
    (disk.path / "latest.tif.aux.xml").symlink_to(disk.path / "2026.tif.aux.xml")
    disk.publish("latest.tif", nights[1])
    assert [it.name for it in disk.path.glob("*.xml")] == ["2026.tif.aux.xml"]


@pytest.mark.parametrize("folder", [".", "2027"])
@pytest.mark.parametrize("ending", ["tif", "vrt", "zarr", "npy", "png"])
def test_a_link_whose_target_is_not_there_is_refused_before_any_work(disk, nights, ending, folder):
    (link := disk.path / f"latest.{ending}").symlink_to(f"{folder}/map.{ending}")
    refused = disk.run(*nights[0].plain, "-o", link, "--overwrite")
    assert refused.returncode == 2 and "a link whose target is not there" in refused.stderr
    assert link.is_symlink() and list(disk.path.iterdir()) == [link]
