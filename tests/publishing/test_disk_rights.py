"""Publishing on a disk widens no right, and what the disk would refuse is refused before any work."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

import jobs
from writers import FIRST, LATER, first_category, legend

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr"])
@pytest.mark.parametrize("modes", [(0o755, 0o700), (0o700, 0o755)], ids=["the map", "the kept version"])
def test_what_is_private_stays_so_through_a_restore(disk, nights, name, modes):
    for night, mode in zip(nights, modes):
        disk.publish(name, night)
        (disk.path / name).chmod(mode)
    jobs.output_of(disk.restore(name, 1))
    assert (disk.path / name).stat().st_mode & 0o777 == 0o700


def test_a_name_that_leaves_no_room_for_its_sidecars_is_refused(disk, nights):
    assert disk.run(*nights[0].command, "-o", disk.url("m" * 246 + ".tif")).returncode == 2 and not disk.files()


@pytest.mark.skipif(os.geteuid() != 0, reason="needs the right to act as other users")
@pytest.mark.parametrize("mode, sidecar, code", [(0o1777, ".ovr", 2), (0o777, ".aux.xml", 0)])
def test_a_colleagues_sidecar_never_leaves_an_install_unfinished(mode, sidecar, code):
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        os.chmod(folder, mode)
        program, out = shutil.copy(jobs.binary(), folder), Path(folder, "map.tif")

        def command(*arguments):
            who = {"user": 54322, "group": 54322, "extra_groups": [], "umask": 0o022, "env": {"TMPDIR": folder}}
            return subprocess.run([program, *map(str, arguments)], capture_output=True, text=True, **who)

        jobs.output_of(command("label", FIRST, *legend(Path(folder, "old.json"), "old"), "-o", out))
        (theirs := Path(f"{out}{sidecar}")).write_text("<theirs/>"), os.chown(theirs, 54323, 54323), theirs.chmod(0o600)
        second = command("label", LATER, *legend(Path(folder, "new.json"), "new"), "-o", out)
        assert second.returncode == code and (code == 0 or str(theirs) in second.stderr), second.stderr
        assert first_category(out) == ("old0" if code else "new0")
        jobs.output_of(command("versions", out))
