"""Writes the reference of the commands from the program's own help:  python tools/commands.py > docs/commands.md"""
import os
import re
import subprocess

import jobs

PREFACE = """\
# The commands

This is the program's own `--help`. `tools/commands.py` writes the page, and a test fails if the two differ.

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


def sections(*command):
    text = help_of(*command)
    lines = "\n".join(line.rstrip() for line in text.splitlines())
    yield f"## {' '.join(['seamline', *command])}\n\n```text\n{lines}\n```\n"
    listed = text.partition("\nCommands:\n")[2].partition("\n\n")[0]
    for name in re.findall(r"^  (?!help )([a-z]+) ", listed, re.MULTILINE):
        yield from sections(*command, name)


def reference():
    return "\n".join([PREFACE, *sections()])


if __name__ == "__main__":
    print(reference(), end="")
