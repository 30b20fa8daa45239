# K43. JSON that grew when it was parsed took a node past its memory

**How it showed.** One request of 1 MB, whose `config` was a list of tiny objects, took a node of 256 MiB to 273. Four hundred such requests of 16 KB took it to 811. Both needed only a user's token.

**The cause.** A request's settings, and what a learning job records of its files, may be any JSON. Seven bytes of that can take 400 in memory, in each of several copies, where the node allowed for a growth of sixteen times. A body under 16 KiB was not counted at all, and 512 of one user's could wait for their checks.

**The fix.** Those parts are read with a limit on their values (`job::untyped`), which no real job comes near. A small request for a job takes a share of the node's memory if it can grow beyond 96 KiB, as judged by its length and its number of values.

**The tests.** `test_budget.py::test_settings_that_grow_when_they_are_parsed_fill_no_node`, and the test in `untyped.rs`.

**The cost.** Settings with over 10,000 values get 400. A submission of a few kilobytes may wait, or get 503, while its user's own downloads hold that user's share.
