"""Tests from outside: they know the program only through CONTRACT.md.

tools/ is importable here. `jobs.label(model, "--tile", 64)` runs a job and checks it; see tools/jobs.py.
"""
import os
import random
import shutil
import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tools"))

pytest_plugins = ["known_bugs", "scheduling"]

# Or a test without the fixture `cloud` would have Ray start a head of its own, which asks the clouds' metadata services.
os.environ["RAY_ENABLE_AUTO_CONNECT"] = "0"
# Or NumPy would start a thread for each core in every process, and those spin while they wait for each other.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")


def pytest_configure(config):
    # Linux may share the cores evenly between sessions, and each node has one. If all of pytest's workers together had
    # only one node's share, a test's relay would fall behind for good, and its job would end before its fault.
    if hasattr(config, "workerinput"):
        os.setsid()


@pytest.fixture(autouse=True)
def same_draws(request):
    """Whatever a test or a tool draws from `random` itself is the same in every run. SEAMLINE_TEST_SEED gives other draws."""
    random.seed(f"{os.environ.get('SEAMLINE_TEST_SEED', 0)} {request.node.name}")


@pytest.fixture
def tmp_path(tmp_path, request):
    """Emptied unless its test fails, since all together take over 20 GB. It stays, so that no later test gets its name."""
    failed_before = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failed_before:
        shutil.rmtree(tmp_path, ignore_errors=True)
        tmp_path.mkdir(exist_ok=True)


@pytest.fixture
def faults(tmp_path, monkeypatch):
    """Makes files fail or hang, for the processes that are started after it. So ask for it before `up`."""
    import file_faults

    made = file_faults.Faults(tmp_path / "faults", monkeypatch)
    yield made
    made.mend()


@pytest.fixture
def real_s3(tmp_path):
    """An empty bucket on a real S3 server of this test's own. Give its `env()` to whatever is to use its `url`."""
    import stores

    if not shutil.which("minio"):
        pytest.skip("needs an S3 server: run `tools/need.sh s3`")
    with stores.real_s3("bucket", tmp_path / "minio") as bucket:
        yield bucket


@pytest.fixture(scope="session")
def test_data():
    """The folder of third-party data, which is not part of the repository."""
    # Unset by default, since the data is not in the repository. Set it to run the tests on real data too. No journal
    # entry covers it.
    folder = os.environ.get("SEAMLINE_TEST_DATA")
    if not folder:
        pytest.skip("needs third-party data: set SEAMLINE_TEST_DATA to its folder")
    return Path(folder)


@pytest.fixture
def in_a_new_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
