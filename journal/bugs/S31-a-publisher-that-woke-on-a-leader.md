# S31. A publisher that woke when its node led again

**How it showed.** The storage hung for the leader just after a commit, so it [handed over](H13-an-output-that-hangs-for-the-leader.md). The user's next job replaced that map.
Then the first node led again, and its publisher woke and recorded the old map's stamp. The new map had no owner, and every later job of that user's for this OUT was refused.

A publisher of a plain file that woke late could also put a later job's file in place, if that had the same bytes, and before it was announced.

**Cause.** A record was accepted from any thread of the node that leads. And [F33](F32-F33-F34-the-order-of-plain-files.md) lets writers of the same bytes rename each other's files.

**Fix.** A publisher that has once lost its job records no owner. A job renames only its own file.

**Tests.** Those that name this ID in `tests/cluster/test_owners.py` and `crates/io/src/output/staged.rs`.

**Cost.** None.
