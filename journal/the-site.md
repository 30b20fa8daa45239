# The site
<!-- Checking and measuring: How the same pages serve GitHub and MkDocs -->

**The problem.** The documents were twenty Markdown files that mixed instructions, explanation and lab notes. Nothing explained the method to somebody who did not want to read Rust, and the words were
defined only in the architecture.

## One source for GitHub and the site
The pages link to the README, the architecture and the journal, which lie outside `docs/`. MkDocs publishes one folder.

| Option | Why not |
|---|---|
| Move everything under `docs/` | The README must stay at the top, and every link and test that names a page would change |
| Rewrite those links to GitHub's addresses | The project has no address yet, and the links could not be checked |
| **A hook that publishes the files at their paths in the repository** | Chosen. No link is rewritten, so one that works in either place works in both |

The price is a dependency on MkDocs's hooks. Its Material theme is maintained only until May 2027, and we have not tried its successor, Zensical. The versions are pinned.

A strict build checks links, but not that a page looks right. Python-Markdown needs an empty line before a list and GitHub does not, so some lists came out as running text without any warning.
The hook adds that line, and `tests/test_site.py` looks for Markdown that is left in the HTML. That test found two more such lists in the journal after we thought that the hook was finished.

## Diagrams and formulas
Mermaid and MathJax would be loaded from the network, or vendored at megabytes. The diagrams are plain SVG files instead, which GitHub shows too, and the formulas are plain text, as they are in the code.

## What the examples found
The guides to polygons, sizing and recovery are run by `tests/test_documents.py`, as the others are. Running the README's comparison again showed that its row for Seamline was a little stale:
0.837, 0.699 and 0.604 are now 0.836, 0.698 and 0.603. Nothing holds a figure in prose against its benchmark, so that will happen again.
