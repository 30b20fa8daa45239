# C603: confirmed jobs were unknown while the sides of a recovery merged

**Found by** the promise check, in `merges` with the seed 21715.

**How it showed.** Eighteen confirmed jobs got 404 for up to 8 s, forgotten ones came back, and saved rounds went back. All was right again once the import was over.

**The cause.** A node that joins the other side answers no client until its own records are imported. So its clients moved on to the nodes of the winning side, which answered from a history without those records.

**The fix** has two parts, since a merge has two steps.

| From | Until | Who answers 503 |
|---|---|---|
| A greeting shows a core node that has missed the recovery | The leader hears that node, or for 15 s | The node that has met it |
| The leader hears it | Its records are imported, or it has tried for 30 s to read them | The leader, and through its news every node |

Neither needs a new message. A cluster that was recovered from its store lacks nothing, and does not wait.

**What is left.** Before they meet, each side knows only its own jobs ([A19](A19-two-sides-of-a-recovery.md)). The limits of 15 and 30 s keep one sick machine from stopping the cluster, and its jobs are unknown until it is mended.

**The cost.** In a cluster that has once been recovered without a store, a core node that restarts holds up requests about jobs until it has looked for former files.

**The test** is `test_a_node_that_has_met_the_other_side_denies_none_of_its_jobs`.
