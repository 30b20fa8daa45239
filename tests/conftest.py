"""Tests from outside: they know the program only through CONTRACT.md.

tools/ is importable here. `jobs.label(model, "--tile", 64)` runs a job and checks it; see tools/jobs.py.
"""
import os
import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tools"))


@pytest.fixture(scope="session")
def test_data():
    """The folder of third-party data, which is not part of the repository."""
    folder = os.environ.get("SEAMLINE_TEST_DATA")
    if not folder:
        pytest.skip("needs third-party data: set SEAMLINE_TEST_DATA to its folder")
    return Path(folder)
