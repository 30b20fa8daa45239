"""Builds the documents' site, and checks the pages as a browser would get them."""
import ast
import re
import subprocess
import sys
from html.parser import HTMLParser
from pathlib import Path
from urllib.parse import unquote, urljoin, urlsplit

import pytest

ROOT = Path(__file__).resolve().parent.parent

# A table, a list, a link or a directive that Markdown has left as it was written.
UNRENDERED = re.compile(r"\|---|\n(- |\d\. )|\]\(\S+\)|^::: ")


class Page(HTMLParser):
    """What a page links to, what it loads, its anchors, and its text outside code."""

    def __init__(self, html):
        super().__init__()
        self.links, self.resources, self.anchors, self.prose = [], [], set(), []
        self.code_depth = 0
        self.feed(html)

    def handle_starttag(self, tag, attributes):
        attributes = dict(attributes)
        self.code_depth += tag in ("code", "script")
        if "id" in attributes:
            self.anchors.add(attributes["id"])
        if address := attributes.get("href") or attributes.get("src"):
            (self.links if tag == "a" else self.resources).append(address)

    def handle_endtag(self, tag):
        self.code_depth -= tag in ("code", "script")

    def handle_data(self, text):
        if not self.code_depth:
            self.prose.append(text)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """A strict build fails if a page is missing from the navigation, or if a link between pages is broken."""
    folder = tmp_path_factory.mktemp("site")
    subprocess.run([sys.executable, "-m", "mkdocs", "build", "--strict", "--site-dir", folder], cwd=ROOT, check=True)
    return folder


@pytest.fixture(scope="module")
def pages(site):
    """Each page, by its address."""
    paths = site.rglob("index.html")
    return {f"/{path.relative_to(site)}".removesuffix("index.html"): Page(path.read_text()) for path in paths}


def test_every_link_inside_the_site_leads_somewhere(site, pages):
    for address, page in pages.items():
        for link in page.links + page.resources:
            target = urlsplit(urljoin(address, link))
            if target.netloc:
                continue
            assert target.path in pages or (site / unquote(target.path[1:])).is_file(), f"{address}: {link}"
            assert not target.fragment or unquote(target.fragment) in pages[target.path].anchors, f"{address}: {link}"


@pytest.mark.parametrize("folder", ["journal", "journal/bugs"])
def test_the_journals_indexes_link_to_every_page(pages, folder):
    linked = {urljoin(f"/{folder}/", link) for link in pages[f"/{folder}/"].links}
    assert {f"/{folder}/{page.stem}/" for page in ROOT.glob(f"{folder}/*.md") if page.name != "README.md"} <= linked


def test_no_page_loads_anything_from_the_network(pages):
    assert not {resource for page in pages.values() for resource in page.resources if urlsplit(resource).netloc}


def test_no_markdown_is_left_unrendered(pages):
    assert not [(address, text) for address, page in pages.items() for text in page.prose if UNRENDERED.search(text)]


def test_the_python_reference_has_every_public_name(pages):
    module = ast.parse((ROOT / "python/seamline/__init__.py").read_text())
    [names] = [node.value for node in module.body if isinstance(node, ast.Assign) and node.targets[0].id == "__all__"]
    public = {f"seamline.{name}" for name in ast.literal_eval(names) if name != "__version__"}
    assert not public - pages["/docs/python-api/"].anchors
