"""Runs the examples in the documents: each page's fenced `sh` and `python` blocks, in order, in an empty folder.

Only the pages that are to be run from the top of a clone find its scripts there, and they may write only into `out/`.

A block that is only indented is not run. That is for what needs other machines, or the reader's own data.
"""
import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

import commands
import jobs
import journal_index

ROOT = Path(__file__).resolve().parent.parent
EXAMPLE = re.compile(r"^```(sh|python)\n(.*?)^```$", re.MULTILINE | re.DOTALL)
PAGES = [page for page in [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))] if EXAMPLE.search(page.read_text())]
WITH_THE_PACKAGES_COMMAND = ("tutorial.md", "nightly.md")
IN_THE_CLONE = ("README.md", "tutorial.md", "grids.md", "nightly.md")


def script_of(page):
    """One Python program, so that a page's Python blocks share their variables."""
    lines = ["import subprocess"]
    examples = EXAMPLE.findall(page.read_text())
    if page.name == "README.md":
        examples.insert(0, ("sh", "bash examples/demo.sh"))  # `make demo`, without the installing
    for language, code in examples:
        shell = f"subprocess.run(['bash', '-euo', 'pipefail', '-c', {code!r}], check=True)"
        lines.append(code if language == "python" else shell)
    return "\n".join(lines)


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_the_examples_run(page, tmp_path):
    scripts = {"examples", "tools"} if page.name in IN_THE_CLONE else set()
    for name in scripts:
        (tmp_path / name).symlink_to(ROOT / name)
    program = [] if page.name in WITH_THE_PACKAGES_COMMAND else [str(Path(jobs.binary()).parent)]
    path = os.pathsep.join([*program, str(Path(sys.executable).parent), os.environ["PATH"]])
    (tmp_path / "page.py").write_text(script_of(page))
    try:
        subprocess.run([sys.executable, "page.py"], cwd=tmp_path, env=os.environ | {"PATH": path}, check=True, timeout=900)
    finally:
        for cluster in [*tmp_path.glob("*/cluster.json"), *tmp_path.glob("out/*/cluster.json")]:
            jobs.run("cluster", "down", cluster.parent)
    assert not scripts or {path.name for path in tmp_path.iterdir()} == scripts | {"page.py", "out"}


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("page", sorted({*ROOT.glob("*.md"), *ROOT.glob("[dj]*/**/*.md")}), ids=lambda page: page.name)
def test_links_lead_somewhere(page):
    for name, heading in re.findall(r"\]\((?!https?://)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
        target = page.parent / name if name else page
        assert target.exists(), name
        assert not heading or heading in anchors(target), f"{name}#{heading}"


def test_the_reference_of_the_commands_is_their_help():
    fix = "run `python tools/commands.py > docs/commands.md`"
    assert (ROOT / "docs/commands.md").read_text() == commands.reference(), fix


@pytest.mark.parametrize("folder", ["docs", "journal", "journal/bugs"])
def test_the_index_has_every_page(folder):
    index = (ROOT / folder / "README.md").read_text() + journal_index.INDEXES.get(f"{folder}/README.md", str)()
    assert not [page.name for page in ROOT.glob(f"{folder}/*.md") if page.name != "README.md" and f"({page.name})" not in index]


def test_the_http_api_has_every_route():
    routes = json.loads((ROOT / "docs/openapi.json").read_text())["paths"]
    paths = [re.sub(r"\{(\w+)\}", lambda name: name[1].upper(), route) for route in routes]
    page = (ROOT / "docs/http-api.md").read_text()
    assert paths and not [path for path in paths if not re.search(f" {path}[`?]", page)]
