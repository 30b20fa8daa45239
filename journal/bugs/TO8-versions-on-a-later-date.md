# TO8. After a killed series, `versions` mended it only if asked about the first date

**Who found it.** A tester of the operator's tools.

**How it showed.** A writer was killed after its commit, while its dates were put in place. `versions` on a later date exited with 0 and left two runs mixed. A restore there did nothing, and the killed run was installed later.

**The cause.** Only the log of the first date has the commit, and `versions` looked only at the log that it was asked about.

**The fix.** Before it lists anything, it follows the handovers in the drafts of that output, which also leads from a confidence to its map. A date that is in place has no handover left, so it also finishes the commits of the dates that were written with it. What cannot be finished gives a warning.

**Test.** `test_any_date_leads_to_the_commit_of_a_killed_writer`.

**The cost.** `versions` lists one more folder, and reads the log of each date.
