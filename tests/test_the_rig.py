"""What runs the tests loses none, names one that hangs, and takes no broken test for a known bug."""

import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

import rust_tests
import scheduling

TESTS = Path(__file__).resolve().parent


def test_the_order_has_every_test_once_and_starts_the_longest_at_once():
    for _ in range(300):
        workers, share = random.randint(1, 50), random.choice([0, 0.2, 1])
        folders = ["tests/cluster" if random.random() < share else "tests" for _ in range(random.randrange(200))]
        names = [f"{folder}/{number}" for number, folder in enumerate(folders)]
        long = random.sample(names, random.randint(0, len(names)))
        seconds = {name: random.random() for name in long}
        order = scheduling.longest_first(names, seconds | {"tests/gone": 9}, workers)
        assert sorted(order) == sorted(names)
        firsts = []
        for remaining in range(workers, 0, -1):
            size = len(order) // remaining
            firsts += order[: min(size, 1)]
            order = order[size:]
        assert not long or max(long, key=seconds.get) in firsts


MARK = "@pytest.mark.known_bug"


def outcome_in(folder, *flags):
    command = [sys.executable, "-m", "pytest", "-q", "-p", "known_bugs", *flags]
    ran = subprocess.run(command, cwd=folder, env=os.environ | {"PYTHONPATH": str(TESTS)}, capture_output=True)
    outcome = ran.stdout.decode().splitlines()[-1].partition(" in ")[0]
    assert (ran.returncode == 0) == (outcome == "1 xfailed")
    return outcome


@pytest.mark.parametrize(
    "fixture, body, outcome",
    [
        ("pass", "assert 1 + 1 == 3, 'the sum'", "1 xfailed"),
        ("pass", "raise OSError('no etcd')", "1 failed"),
        ("pass", "pass", "1 failed"),
        ("pass", "time.sleep(600)  # the sum", "1 failed"),
        ("raise OSError('the sum')", "pass", "1 error"),
    ],
)
def test_a_known_bug_must_fail_as_its_mark_says(tmp_path, fixture, body, outcome):
    test = f"{MARK}('X', fails_with='the sum')\ndef test(rig):\n {body}\n"
    (tmp_path / "test_bug.py").write_text(f"import pytest, time\n@pytest.fixture\ndef rig():\n {fixture}\n{test}")
    limit = ["--timeout=1", "--override-ini=timeout_func_only=true"] if "sleep" in body else []
    assert outcome_in(tmp_path, *limit) == outcome


@pytest.mark.parametrize("arguments", ["", ", fails_with=''", ", fails_with='assert', certain=False"])
def test_a_mark_that_names_no_certain_failure_is_an_error(tmp_path, arguments):
    (tmp_path / "test_bug.py").write_text(f"import pytest\n{MARK}('X'{arguments})\ndef test():\n assert False\n")
    assert outcome_in(tmp_path) == "1 error"


def test_a_rust_test_that_hangs_is_named(tmp_path):
    lines = ["test slow has been running for over 60 seconds", "test stuck has been running for over 60 seconds"]
    (tmp_path / "lines").write_text("\n".join([*lines, "test slow ... ok", ""]))
    has_passed, output = rust_tests.run(["sh", "-c", "cat lines; exec sleep 600"], tmp_path, hang_seconds=5)
    assert not has_passed and output.endswith("These hang: stuck\n")
