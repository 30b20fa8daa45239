# H50. A scene behind a link that could not be followed was left out

**How it showed.** One folder of an input was a link to a share that was not mounted. `learn` trained on the other scenes or graphs, and `label '*/*.tif'` made a smaller map. Both succeeded.
A node did the same with a graph whose link led out of its roots, or whose folder it could not enter.

**The cause.** [H38's fix](H38-an-error-taken-for-a-file.md) took every error about the path itself for absence.

**The fix.** Each entry of a folder of scenes or graphs must be in sight (`access::check_all_in_sight`), but for hidden ones and `lost+found`. So must each folder that a pattern has matched.
On a node, the refusal is the same whether or not a link's target outside the roots exists.

**The tests.** Those that name this ID in `tests/cluster/test_hangs.py`.

**The cost.** A stray link that leads nowhere must be removed, though it was no scene. Each entry is looked at once more when a job is described.
