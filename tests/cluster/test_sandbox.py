"""A test that needs the sandbox runs in it, or is skipped with the reason. It never fails for want of a privilege or a tool."""
import os
import subprocess
import sys
from pathlib import Path

import pytest

import sandbox
import staging


@staging.in_a_sandbox
def test_a_staged_test_has_a_network_of_its_own():
    assert os.readlink("/proc/thread-self/ns/net") != os.readlink("/proc/self/ns/net")


def test_a_staged_test_is_skipped_with_the_reason(monkeypatch):
    monkeypatch.setattr(sandbox, "obstacle", lambda: "no loop devices")
    with pytest.raises(pytest.skip.Exception, match="no loop devices"):
        staging.in_a_sandbox(lambda: pytest.fail("it ran"))()


def obstacle_under(*launcher):
    command = [*launcher, sys.executable, "-c", "import sandbox; print(sandbox.obstacle())"]
    return subprocess.run(command, cwd=Path(sandbox.__file__).parent, capture_output=True, text=True, check=True).stdout


def test_a_missing_tool_is_named():
    assert "mkfs.ext4" in obstacle_under("env", "PATH=")


@staging.in_a_sandbox
@pytest.mark.parametrize("capability", ["sys_admin", "net_admin"])
def test_root_without_a_capability_has_no_sandbox(capability):
    assert "cannot be had here" in obstacle_under("setpriv", f"--bounding-set=-{capability}", f"--inh-caps=-{capability}")
