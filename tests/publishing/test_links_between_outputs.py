"""A link whose target is not there yet is compared by that target. For tests/publishing."""

import pytest

import jobs

pytestmark = pytest.mark.filterwarnings("ignore")

WAYS = [True, pytest.param(False, id="control")]


@pytest.mark.parametrize("is_a_link", WAYS)
def test_two_outputs_are_not_one_file(disk, nights, is_a_link):
    (link := disk.path / "latest.tif").symlink_to(target := disk.path / "2027.tif")
    assert jobs.run(*nights[0].command, "-o", link if is_a_link else target, "--confidence", target).returncode == 2
