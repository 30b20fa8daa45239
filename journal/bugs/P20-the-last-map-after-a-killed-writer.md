# P20: The run after a killed writer deleted the last map that anybody had seen

**Who found it.** A tester of publishing, by reading the code.

**How it showed.** A writer was killed after its commit, with the old map still at OUT. After the next run that map was gone, and only the killed writer's was kept.

**The cause.** That run made two installs, and each let a version expire.

**The fix.** [Only a writer's install of its own version counts](../when-a-version-expires.md).

**Test.** `test_the_run_after_killed_writers_keeps_the_last_map_that_was_confirmed`.

**The cost.** Each killed writer's version takes room until two runs have ended.

`test_no_late_step_on_a_disk_harms_a_later_map` had demanded this very deletion, by allowing only two folders of pieces. It now allows a third if that is a listed version, and demands two again after the next run.
