"""OUT is a symbolic link."""

import pytest

from outputs import nights_shown

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("runs", [1, pytest.param(0, marks=pytest.mark.known_bug("P407"))])
def test_a_link_that_was_pointed_elsewhere_shows_that_maps_class_names(disk, nights, runs):
    disk.publish("2026.tif", nights[0]), disk.publish("2027.tif", nights[1])
    (link := disk.path / "latest.tif").symlink_to("2026.tif")
    disk.publish("latest.tif", nights[0])
    link.unlink(), link.symlink_to("2027.tif")
    disk.publish("latest.tif", *[nights[1]] * runs)
    assert nights_shown(link, nights) == ["night1"] and nights_shown(disk.path / "2026.tif", nights) == ["night0"]


@pytest.mark.known_bug("P409")
@pytest.mark.parametrize("ending", ["tif", "vrt", "zarr", "npy"])
def test_the_target_of_a_link_need_not_be_there_yet(disk, nights, ending):
    (link := disk.path / f"latest.{ending}").symlink_to(f"2027/map.{ending}")
    assert disk.run(*nights[0].command, "-o", link).returncode == 2 and link.is_symlink()
    (disk.path / "2027").mkdir()
    disk.publish(link.name, nights[0])
    assert link.is_symlink() and set(nights_shown(link.resolve(), nights)) == {"night0"}
