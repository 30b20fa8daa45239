"""A node keeps to its own build when the files that it was started from are replaced."""
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import jobs
import rig
import seamline
import users


@pytest.mark.parametrize("kind", ["program", "wheel"])
def test_a_node_runs_jobs_after_its_files_have_been_replaced(tmp_path, kind):
    """H12. A node starts a child for its first job. Here the next build is one that cannot run at all."""
    if kind == "wheel":
        package = shutil.copytree(Path(seamline.__file__).parent, tmp_path / "seamline")
        (code,) = package.glob("_native*.so")
        program = [sys.executable, "-S", package / "_relaunch.py"]
    else:
        code = Path(shutil.copy(jobs.command()[0], tmp_path / "seamline"))
        program = [code]
    cluster = rig.Cluster(tmp_path / "cluster")
    try:
        subprocess.run([*program, "cluster", "up", cluster.folder, "--nodes=1", "--threads=1"], check=True)
        code.unlink()
        code.write_text("another build")
        assert users.small_job_ends(cluster, cluster.token(), rig.HANG_SECONDS)
    finally:
        cluster.close()
