# The journal

One page for each decision: the problem, the options with their numbers, why one won, and what we got wrong.
A page tells what was true when it was written. [The documents](../docs/README.md) tell what is true now.

For a first taste, read [palettes](palettes.md), [what a saved round consists of](what-a-saved-round-consists-of.md) and
[the full job](the-full-job.md). [One page](what-0-6-0-gained.md) sums up the last release, and single bugs have [pages of their own](bugs/README.md).

On the site, which `make docs` serves, a list of all pages by topic follows here.
