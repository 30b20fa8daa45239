"""Writes the journal's two indexes from its pages.

    python tools/journal_index.py

A page on a decision names its topic, and the question that it settles, in a comment under its title:

    # Palettes
    <!-- Labeling a grid: How to work on a few labels of 180 -->

A page in `journal/bugs` needs only a title.
"""

import re
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent / "journal"
TOPICS = (
    "Labeling a grid",
    "Marginals and learning on grids",
    "Region graphs",
    "Data in and out",
    "The cluster",
    "For its users",
    "Checking and measuring",
    "Many bugs at once",
)
HEAD = re.compile(r"# (?P<title>.+)\n(<!-- (?P<topic>[^:\n]+?)(: (?P<question>.+))? -->\n)?")

DECISIONS = """# The journal
<!-- Written by tools/journal_index.py. -->

One page for each decision: the problem, the options with their numbers, why one won, and what we got wrong.
A page tells what was true when it was written. [The documents](../docs/README.md) tell what is true now.

For a first taste, read [palettes](palettes.md), [what a saved round consists of](what-a-saved-round-consists-of.md) and
[the full job](the-full-job.md). [One page](what-0-4-0-gained.md) sums up the last release, and single bugs have [pages of their own](bugs/README.md).
"""

BUGS = """# Single bugs
<!-- Written by tools/journal_index.py. -->

Each page tells how a bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.

"""


def heads(folder: Path) -> dict[str, re.Match[str]]:
    """The head of each page, by the name of its file. A2 comes before A10."""
    found = {}
    for page in sorted(folder.glob("*.md"), key=lambda path: re.sub(r"\d+", lambda it: it[0].zfill(6), path.name)):
        head = HEAD.match(page.read_text())
        if not head:
            raise ValueError(f"{page.name} does not begin with a title")
        if page.name != "README.md":
            found[page.name] = head
    return found


def decisions() -> str:
    rows: dict[str, list[str]] = {topic: [] for topic in TOPICS}
    for name, head in heads(JOURNAL).items():
        if head["topic"] not in rows:
            raise ValueError(f"{name} needs `<!-- TOPIC: QUESTION -->` under its title, with a topic of {TOPICS}")
        rows[head["topic"]].append(f"| [{head['title']}]({name}) | {head['question'] or ''} |\n")
    return DECISIONS + "".join(f"\n| {topic} | |\n|---|---|\n{''.join(lines)}" for topic, lines in rows.items())


def bugs() -> str:
    return BUGS + "".join(f"- [{head['title']}]({name})\n" for name, head in heads(JOURNAL / "bugs").items())


def indexes() -> dict[Path, str]:
    return {JOURNAL / "README.md": decisions(), JOURNAL / "bugs/README.md": bugs()}


if __name__ == "__main__":
    for path, text in indexes().items():
        path.write_text(text)
