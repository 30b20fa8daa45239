#!/usr/bin/env python3
"""Prints the licence notices of everything that is compiled into the program and the wheel.

Most of those licences ask that a binary carry their text, so tools/wheel.sh puts this output into the wheel.
tests/test_repository.py checks that each licence allows Seamline to be distributed under Apache-2.0.
"""
import collections
import json
import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PERMISSIVE = {"0BSD", "Apache-2.0", "BSD-2-Clause", "BSD-3-Clause", "BSL-1.0", "CC0-1.0", "ISC", "MIT", "MIT-0", "Unicode-3.0", "Unlicense", "Zlib"}
NOTICE = re.compile(r"(licen[cs]e|copying|copyright|notice)[\w.-]*", re.IGNORECASE)


def cargo(*words):
    return subprocess.run(["cargo", *words, "--locked"], cwd=ROOT, capture_output=True, text=True, check=True).stdout


def libraries():
    """Cargo's record of each crate of somebody else's that the wheel needs on this platform. It holds the program too."""
    tree = cargo("tree", "--package=seamline-python", "--edges=normal", "--prefix=none")
    used = {tuple(line.split()[:2]) for line in tree.splitlines()}
    host = re.search(r"^host: (\S+)", cargo("--version", "--verbose"), re.MULTILINE)[1]
    packages = json.loads(cargo("metadata", "--format-version=1", f"--filter-platform={host}"))["packages"]
    return [package for package in packages if package["source"] and (package["name"], f"v{package['version']}") in used]


def is_permissive(expression):
    """Whether an SPDX expression can be met with permissive licences alone. An exception only ever allows more."""
    expression = re.sub(r" WITH [\w.-]+", "", expression).replace("/", " OR ")
    while group := re.search(r"\(([^()]*)\)", expression):
        expression = expression.replace(group[0], "MIT" if is_permissive(group[1]) else "other")
    return any({name.strip() for name in choice.split(" AND ")} <= PERMISSIVE for choice in expression.split(" OR "))


def notices(package):
    """The texts in a crate, with those of any C library that it bundles."""
    files = [path for path in Path(package["manifest_path"]).parent.rglob("*") if NOTICE.fullmatch(path.name) and path.is_file()]
    texts = [path.read_text(errors="replace").strip() for path in sorted(files) if path.suffix not in (".rs", ".py")]
    # zstd offers the GPL as an alternative to its BSD licence. lz4 has it for its command and its tests, which are not built.
    return [text for text in texts if not re.search("GNU GENERAL PUBLIC LICENSE|GNU General Public License|License: GPL", text)]


def main():
    users_of_text = collections.defaultdict(list)
    print("Seamline contains these libraries. Their licences' texts follow the list.\n")
    for package in libraries():
        print(f"{package['name']} {package['version']}: {package['license']}. {package['repository'] or ''}".strip())
        for text in notices(package):
            users_of_text[text].append(package["name"])
    for path in sorted(ROOT.glob("web/vendor/*.LICENSE")):
        print(f"{path.stem}, for the live page")
        users_of_text[path.read_text().strip()].append(path.stem)
    for text, users in users_of_text.items():
        print(f"\n{'=' * 79}\n{', '.join(sorted(set(users)))}\n\n{text}")


if __name__ == "__main__":
    main()
