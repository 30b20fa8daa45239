"""The check that `make promises` runs is too long for every change. These tests keep it in step with its frozen list."""
import hashlib
import re
import subprocess
import sys
from pathlib import Path

from history import promises
from promise_check import more_faults, strict

FOLDER = Path(strict.__file__).parent
LIST = (FOLDER / "PROMISES.md").read_text().partition("## The result at")[0]
ROWS = re.findall(r"^\| (\d+) \| (.*?) \| (.*) \|$", LIST, re.MULTILINE)


def test_the_list_is_frozen():
    assert [int(number) for number, _, _ in ROWS] == list(range(1, 110))
    words = "\n".join(promise for _, promise, _ in ROWS)
    assert hashlib.sha256(words.encode()).hexdigest()[:16] == "290c1cfebcfbcb6b", "no promise may be reworded"


def test_every_check_that_the_list_names_is_run():
    named = {name for _, _, rest in ROWS for name in re.findall(r"`(\w+)`", rest)} - set(more_faults.KINDS)
    run = {check.__name__ for check in (*promises.ALWAYS, *strict.ALWAYS, promises.nothing_is_recomputed)}
    assert named and not named - run


def test_the_usual_runs_have_every_kind_of_fault():
    usual = {kind for _, faults in more_faults.USUAL_RUNS.values() for kind in more_faults.kinds_named(faults)}
    assert usual == set(more_faults.GROUPS["all"])


def test_the_check_says_why_it_cannot_run_and_does_not_pass(tmp_path):
    done = subprocess.run([sys.executable, FOLDER, tmp_path / "run"], env={"PATH": ""}, capture_output=True, text=True)
    assert done.returncode == 2 and "the sandbox needs" in done.stderr, done.stderr
