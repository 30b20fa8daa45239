"""Lists the journal's pages. The site appends these lists to the journal's two READMEs, so a new page edits no other file.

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
    return "".join(f"\n| {topic} | |\n|---|---|\n{''.join(lines)}" for topic, lines in rows.items())


def bugs() -> str:
    return "\n" + "".join(f"- [{head['title']}]({name})\n" for name, head in heads(JOURNAL / "bugs").items())


# What to append to each README, by its path in the repository.
INDEXES = {"journal/README.md": decisions, "journal/bugs/README.md": bugs}
