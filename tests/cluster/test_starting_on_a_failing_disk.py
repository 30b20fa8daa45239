"""A node that cannot read its folder says so."""

import subprocess
from pathlib import Path

import file_faults


def test_a_read_error_is_not_taken_for_another_format(up, tmp_path, monkeypatch):
    faults = file_faults.Faults(tmp_path / "faults", monkeypatch)
    cluster = up(1)
    command = Path(f"/proc/{cluster.pids['n1']}/cmdline").read_text().split("\0")[:-1]
    cluster.kill("n1")
    faults.add("fail", f"{cluster.disk('n1')}/")
    ended = subprocess.run(command, timeout=120, capture_output=True, text=True, check=False)
    faults.mend()
    assert "Input/output error" in ended.stderr and "empty folder" not in ended.stderr
