"""Rules about the repository itself: which crate may know which, and that it builds on anybody's machine."""
import json
import os
import re
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parent.parent

# The crates that each crate may depend on. A new crate must find its place here.
MAY_USE = {
    "model": set(),
    "solve": {"model"},
    "regions": {"model"},
    "soft": {"model"},
    "learn": {"model", "regions", "soft"},
    "protocol": {"model"},
    "io": {"model"},
    "raster": {"model", "io"},
    "job": {"learn", "soft", "raster", "model", "regions", "solve", "io"},
    "node": {"model", "solve", "protocol", "io", "job"},
    "cli": {"learn", "model", "solve", "protocol", "io", "job", "node"},
    "python": {"io", "raster", "cli"},
    "sim": {"model", "solve", "protocol", "io", "job"},
}

# These know nothing of files, sockets, threads or time, and so take only libraries that do not either.
PURE = ("model", "regions", "solve", "soft", "learn", "protocol")
PURE_LIBRARIES = set("blake3 bytemuck bytes crc32fast fastrand postcard serde serde_json thiserror twox-hash zstd".split())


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


@pytest.mark.parametrize("crate", PURE)
def test_the_cores_are_free_of_io_and_time(dependencies, crate):
    assert {name for name in dependencies[crate] if not name.startswith("seamline-")} <= PURE_LIBRARIES
    source = (ROOT / "crates" / crate / "src/lib.rs").read_text()
    assert "#![deny(clippy::disallowed_methods, clippy::disallowed_types)]" in source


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


def test_no_build_is_tied_to_the_processor_that_made_it():
    settings = [path for path in sources() if path.suffix == ".toml" or path.name == "Makefile"]
    assert not [path for path in settings if "target-cpu" in path.read_text()]
