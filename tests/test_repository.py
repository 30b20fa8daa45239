"""Rules about the repository itself: which crate may know which, and that it builds on anybody's machine."""
import graphlib
import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

import licences

ROOT = Path(__file__).resolve().parent.parent

# The crates that each crate may depend on. A new crate must find its place here.
MAY_USE = {
    "model": set(),
    "wavefront": {"model"},
    "grid-labeling": {"model", "wavefront"},
    "series": {"model", "wavefront", "grid-labeling"},
    "region-graphs": {"model"},
    "grid-marginals": {"model"},
    "learn": {"model", "region-graphs", "grid-marginals"},
    "protocol": {"model"},
    "import": {"protocol"},
    "io": {"model"},
    "store": {"model", "io"},
    "publish": {"io", "store"},
    "raster": {"model", "io", "store", "publish"},
    "products": {"model", "io", "store", "raster"},
    "job": {"publish", "learn", "grid-marginals", "raster", "model", "region-graphs", "grid-labeling", "series", "io"},
    "upgrade": {"learn", "protocol"},
    "node": {"model", "protocol", "import", "io", "job", "products", "publish", "store", "upgrade"},
    "cli": {"publish", "learn", "model", "grid-labeling", "series", "io", "job", "node"},
    "python": {"model", "io", "raster", "products", "job", "node", "cli"},
    "sim": {"model", "grid-labeling", "protocol", "import", "io", "job"},
}

# These know nothing of files, sockets, threads or time, and so take only libraries that do not either.
PURE = ("model", "wavefront", "series", "region-graphs", "grid-labeling", "grid-marginals", "learn", "protocol", "import")
PURE_LIBRARIES = set("blake3 bytemuck bytes crc32fast fastrand fearless_simd memchr postcard rmp-serde serde serde_json smallvec thiserror twox-hash zstd".split())

# What a crate's own code may not reach in the standard library. A `Duration` is a number, not a clock.
WORLD = r"fs|io|net|os|process|env|thread|time::(?!Duration\b)\w+"
OUT_OF_REACH = dict.fromkeys(PURE, WORLD) | {"io": "net", "job": "net", "python": "net", "sim": "fs|net"}
# Only these talk over a network.
SOCKET_LIBRARIES = set("axum hyper hyper-util mio object_store reqwest socket2 tokio tonic".split())
NETWORKED = {"store", "node", "cli"}


@pytest.fixture(scope="module")
def dependencies():
    """What each crate needs in order to build, leaving out what only its tests need."""
    command = ["cargo", "metadata", "--format-version=1", "--no-deps", "--offline"]
    packages = json.loads(subprocess.run(command, cwd=ROOT, capture_output=True, check=True).stdout)["packages"]
    return {
        package["name"].removeprefix("seamline-"): {d["name"] for d in package["dependencies"] if d["kind"] != "dev"}
        for package in packages
    }


def test_dependencies_point_one_way(dependencies):
    for crate, names in dependencies.items():
        ours = {name.removeprefix("seamline-") for name in names if name.startswith("seamline-")}
        assert ours <= MAY_USE[crate], f"{crate} must not know {ours - MAY_USE[crate]}"


def test_the_architecture_lists_every_crate_below_those_that_it_uses(dependencies):
    table = (ROOT / "ARCHITECTURE.md").read_text().partition("## Crates")[2].partition("| Folder |")[0]
    listed = re.findall(r"^\| `([\w-]+)/?` \|", table, re.MULTILINE)
    assert sorted(listed) == sorted(dependencies) == sorted(MAY_USE)
    assert all(MAY_USE[crate] <= set(listed[:place]) for place, crate in enumerate(listed))


@pytest.mark.parametrize("crate", PURE)
def test_the_cores_are_free_of_io_and_time(dependencies, crate):
    assert {name for name in dependencies[crate] if not name.startswith("seamline-")} <= PURE_LIBRARIES
    source = (ROOT / "crates" / crate / "src/lib.rs").read_text()
    assert "#![deny(clippy::disallowed_methods, clippy::disallowed_types)]" in source


def code_of(crate):
    """Each of a crate's files, without its comments and its tests."""
    folder = ROOT / "python/src" if crate == "python" else ROOT / "crates" / crate / "src"
    paths = [path for path in folder.rglob("*.rs") if not {"tests", "tests.rs"} & set(path.relative_to(folder).parts)]
    assert paths
    for path in paths:
        code = re.sub(r"^#\[cfg\(test\)\]\n(#[^\n]*\n)*mod \w+ \{$.*?^\}$", "", path.read_text(), flags=re.M | re.S)
        yield path.relative_to(ROOT), re.sub(r"//.*", "", code)


def reaches(code, forbidden):
    """The parts of the standard library that some code names and should not, be it in a path or in `use std::{..}`."""
    paths = re.findall(r"\bstd::([\w:]+)", code)
    for start, group in re.findall(r"\bstd::([\w:]*)\{([^;]*);", code):
        paths += [start + name for name in re.findall(r"\w[\w:]*", group)]
    return [path for path in paths if re.match(f"({forbidden})\\b", path)]


@pytest.mark.parametrize("crate", OUT_OF_REACH)
def test_no_crate_reaches_what_it_may_not_know(crate):
    """clippy.toml bans single types and functions. This bans their whole modules, and any exception to that lint."""
    for path, code in code_of(crate):
        assert not reaches(code, OUT_OF_REACH[crate]), path
        assert crate not in PURE or not re.search(r"\be?print(ln)?!|(allow|expect)\(\s*clippy::disallowed", code), path


@pytest.mark.parametrize("code", ["std::fs::read(x)", "use std::{mem, net};", "use std::time::{Duration, Instant};"])
def test_a_reach_would_be_seen(code):
    assert len(reaches(code, WORLD)) == 1


def test_only_the_outer_crates_have_sockets(dependencies):
    assert {crate for crate, names in dependencies.items() if names & SOCKET_LIBRARIES} <= NETWORKED


@pytest.mark.parametrize("crate", ["grid-labeling", "grid-marginals", "region-graphs", "learn"])
def test_the_solvers_know_no_shards_or_machines(crate):
    assert not [path for path, code in code_of(crate) if re.search("shard|machine", code, re.IGNORECASE)]


def sources():
    ignored = {".git"} | {line.strip("/") for line in (ROOT / ".gitignore").read_text().split()}
    for folder, folders, files in os.walk(ROOT):
        folders[:] = [name for name in folders if name not in ignored]
        yield from (Path(folder, name) for name in files if name not in ignored)


def test_no_file_names_a_path_on_somebodys_machine():
    machine_path = re.compile(r"(?<![\w.}>/~*-])/(home|root|Users|work|tmp|mnt)/\w|\.\./(shared)\b")
    found = [
        f"{path.relative_to(ROOT)}:{number}: {line.strip()}"
        for path in sources()
        for number, line in enumerate(path.read_text(errors="replace").splitlines(), 1)
        if machine_path.search(line)
    ]
    assert not found, "\n".join(found)


def test_every_crate_comes_from_the_public_registry():
    origins = set(re.findall(r'^source = "(.*)"', (ROOT / "Cargo.lock").read_text(), re.MULTILINE))
    assert origins == {"registry+https://github.com/rust-lang/crates.io-index"}


def test_every_library_has_a_permissive_licence():
    found = {package["name"]: package["license"] or "none" for package in licences.libraries()}
    assert "zstd-sys" in found and not {name: licence for name, licence in found.items() if not licences.is_permissive(licence)}
    assert not any(map(licences.is_permissive, ["GPL-3.0", "MIT AND MPL-2.0", "(MIT OR ISC) AND LGPL-2.1", "none"]))


def test_the_release_has_one_version():
    version = re.search(r'^version = "(.*)"', (ROOT / "Cargo.toml").read_text(), re.MULTILINE)[1]
    assert f"\nversion: {version}\n" in (ROOT / "CITATION.cff").read_text()
    is_released = re.search(r"^## (\d\S*)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)[1] == version
    assert is_released != any(ROOT.glob("changes/*"))


def test_every_entry_reaches_the_changelog():
    command = [sys.executable, "-m", "towncrier", "build", "--draft", "--version", "next"]
    draft = " ".join(subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=True).stdout.split())
    assert not [entry.name for entry in ROOT.glob("changes/*") if " ".join(entry.read_text().split()) not in draft]


def test_the_known_issues_are_the_bugs_whose_tests_are_expected_to_fail():
    ids = r"\b[A-Z]+\d+\b"
    pages = "".join((ROOT / page).read_text() for page in ("README.md", "docs/known-issues.md", "docs/limits.md"))
    listed = re.findall(ids, " ".join(re.findall(r"<!--(.*?)-->", pages)))
    tests = "".join(path.read_text() for path in (ROOT / "tests").rglob("*.py"))
    rust = "".join(path.read_text() for path in (ROOT / "crates").rglob("*.rs"))
    marks = re.findall(r'mark\.known_bug\(((?:\s*"\w+",?)+)', tests)
    marks += re.findall(r"// known_bug\((.*?)\)\s+#\[test\]\s+#\[should_panic", rust)
    marked = re.findall(ids, " ".join(marks))
    assert sorted(listed) == sorted(set(marked)), "each bug stands once, in one of the three lists"


def test_no_build_is_tied_to_the_processor_that_made_it():
    settings = [path for path in sources() if path.suffix == ".toml" or path.name == "Makefile"]
    assert not [path for path in settings if "target-cpu" in path.read_text()]


def imports_between_modules(files):
    """The top-level modules that each one names, directly or by way of what `lib.rs` exports. `files` maps paths to code."""
    root = files.get("lib.rs", "")
    module_of = {module: module for module in re.findall(r"\bmod (\w+);", root)}
    for module, names in re.findall(r"\buse (\w+)::([^;]*);", root):
        if module in module_of:
            module_of = dict.fromkeys(re.findall(r"\w+", names), module) | module_of
    imports = {}
    for path, code in files.items():
        parts = path.split("/")
        module = parts[0].removesuffix(".rs")
        to_root = "(?:crate::|%s)" % ("super::" * max(1, len(parts) - (parts[-1] == "mod.rs")))
        names = re.findall(rf"\b{to_root}(\w+)", code)
        for group in re.findall(rf"\b{to_root}\{{([^;]*);", code):
            names += re.findall(r"(?<![:\w])\w+", group)
        imports.setdefault(module, set()).update({module_of.get(name, module) for name in names} - {module})
    return imports


@pytest.mark.parametrize("crate", MAY_USE)
def test_no_crate_has_an_import_cycle(crate):
    files = {path.as_posix().partition("src/")[2]: code for path, code in code_of(crate)}
    graphlib.TopologicalSorter(imports_between_modules(files)).prepare()


def test_no_code_that_counts_for_the_fingerprint_uses_a_module_that_does_not():
    script = (ROOT / "crates/job/build.rs").read_text()
    onlookers = set(re.findall(r'"(\w+)"', re.search(r"const ONLOOKERS: .*", script)[0]))
    imports = imports_between_modules({path.as_posix().partition("src/")[2]: code for path, code in code_of("job")})
    assert onlookers and onlookers <= set(imports)
    assert [module for module, used in imports.items() if used & onlookers and module not in onlookers] == []


@pytest.mark.parametrize("back", ["crate::a::A", "use crate::{A, b};", "use super::super::A;"])
def test_a_cycle_would_be_seen(back):
    files = {"lib.rs": "mod a; mod b; pub use a::A;", "a.rs": "use crate::b::B;", "b/c.rs": back}
    with pytest.raises(graphlib.CycleError):
        graphlib.TopologicalSorter(imports_between_modules(files)).prepare()


def parts_of_protocol():
    """As its lib.rs lists them, each after those that it may use."""
    return re.findall(r"^//! \| `(\w+)` \|", (ROOT / "crates/protocol/src/lib.rs").read_text(), re.MULTILINE)


def test_each_part_of_the_protocol_uses_only_those_above_it():
    parts = parts_of_protocol()
    files = [(path.relative_to("crates/protocol/src"), code) for path, code in code_of("protocol") if path.name != "lib.rs"]
    assert {path.parts[0].removesuffix(".rs") for path, _ in files} == set(parts)
    for path, code in files:
        place = parts.index(path.parts[0].removesuffix(".rs"))
        # A name taken from the crate's root would hide its part, so that counts as a breach too.
        assert set(re.findall(r"\bcrate::(\w+|\{|\*)", code)) <= set(parts[: place + 1]), path
        depth = len(path.parts) - (path.name == "mod.rs")
        assert "super::" * depth not in code, path
