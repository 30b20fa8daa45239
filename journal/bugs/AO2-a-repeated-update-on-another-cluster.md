# AO2. On another cluster, a repeated update replaced a later map

**Who found it.** A tester of the fixes for repeats. 0.6.0 has it too.

**How it showed.** A keyed update to one year's scores was followed by an update to the next year's. Repeated on a new cluster, the first exited with 0, and 88% of the labels went back.

**The cause.** A cluster without the job plans the update anew, so its answer has another name, and seems to be missing. [The fix of RC1](RC1-a-repeat-during-an-outage.md) refused it only if it undid pins. It was a wrong guess that only pins can be lost: old inputs undo as much.

**The fix.** An update is also refused if its step has committed another answer at an output, and the last commit there is not that step's.

**Test.** `test_an_update_that_is_repeated_on_another_cluster_replaces_no_later_map` in `tests/cluster/test_repeated_steps.py`.

**The cost.** Without the job, a repeat cannot be told from new work under an old key. So both are refused once something else has written the map, and new work needs a new key. A keyed update reads its outputs' logs once more.
