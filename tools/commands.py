"""Writes the reference of the commands from the program's own help:  python tools/commands.py > docs/commands.md"""
import os
import re
import subprocess
from collections.abc import Iterator

import jobs

PREFACE = """\
# The commands

This page is generated from the program's `--help`, which also gives an example of each command. A flag is described only where it first appears.
The program hands [`predict`](networks.md), [`nightly`](nightly.md) and [the commands for vector files](polygons.md) to the Python package. It looks for that in `SEAMLINE_PYTHON`, or else in the active environment and on the `PATH`.

| Exit code | Meaning |
|---|---|
| 0 | The job ended and OUT was written. Its status says whether it `converged` |
| 1 | It was begun and could not be finished, or was cancelled |
| 2 | The input or the command is wrong |
| 3 | It was refused for lack of memory or disk. The message has the amounts |

With `--json`, standard output holds one [event](http-api.md#events) a line and nothing else.
"""


def help_of(*command):
    neutral = {name: value for name, value in os.environ.items() if not name.startswith("SEAMLINE_")} | {"COLUMNS": "120"}
    said = subprocess.run([jobs.binary(), *command, "-h"], env=neutral, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=True)
    return said.stdout


def without_repeats(paragraph: str, described: dict[str, list[str]], repeated: list[str]) -> str:
    """A paragraph of help, less the entries that were last `described` in the same words. Their flags go into `repeated`."""
    title, *entries = re.split(r"\n(?= {2,6}[-<[])", paragraph)
    new = []
    for entry in entries:
        name = next(word for word in entry.split() if not word.endswith(","))
        if name == "--help" or entry.split() == [name]:
            continue
        if described.get(name) != entry.split():
            described[name] = entry.split()
            new.append(entry)
        elif name.startswith("--"):
            repeated.append(f"`{name}`")
    return "\n".join([title, *new]) if new or not entries else ""


def sections(described: dict[str, list[str]], *command: str) -> Iterator[str]:
    text = "\n".join(line.rstrip() for line in help_of(*command).splitlines())
    if listed := text.partition("\nCommands:\n")[2].partition("\n\n")[0]:
        for name in re.findall(r"^  (?!help )([a-z]+) ", listed, re.MULTILINE):
            yield from sections(described, *command, name)
        return
    text = text.partition("\n\nFor example:")[0]
    if command != ("label",):
        text = re.sub(r"MODEL is one of:(\n.+)+", "MODEL is any that `label` takes.", text)
    repeated: list[str] = []
    lines = "\n\n".join(filter(None, [without_repeats(part, described, repeated) for part in text.split("\n\n")]))
    also = f"\nIt also takes {', '.join(repeated)}.\n" if repeated else ""
    yield f"## {' '.join(['seamline', *command])}\n\n```text\n{lines}\n```\n{also}"


def reference():
    return "\n".join([PREFACE, *sections({})])


if __name__ == "__main__":
    print(reference(), end="")
