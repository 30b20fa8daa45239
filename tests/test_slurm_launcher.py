"""deploy/seamline.sbatch restarts a node that has died, unless it has left or another release has been installed."""

import os
import subprocess

import pytest

import jobs


@pytest.mark.parametrize(
    "first_run, starts",
    [("exit 0", 1), ("exit 137", 2), ("echo 0.8.0 > installed; exit 137", 1)],
    ids=["left", "died", "died after an upgrade"],
)
def test_a_node_is_started_again_only_if_it_has_died_and_has_its_release(tmp_path, first_run, starts):
    node = f"echo >> starts; if [ $(wc -l < starts) = 1 ]; then {first_run}; fi"
    programs = {
        "scontrol": "echo alpha",
        "getent": "echo 127.0.0.1",
        "sleep": "",
        "srun": f'case "$*" in *"seamline node"*) {node};; esac',
        "seamline": 'case $1 in --version) echo "seamline $(cat installed) (engine 0)";; *) mkdir -p "$2";; esac',
    }
    for name, script in programs.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    (tmp_path / "installed").write_text("0.7.0")
    env = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}", "SLURM_JOB_NODELIST": "alpha"}
    command = "bash", jobs.ROOT / "deploy/seamline.sbatch", "folder", "data"
    subprocess.run(command, cwd=tmp_path, env=env, check=True, timeout=300)
    assert len((tmp_path / "starts").read_text()) == starts
