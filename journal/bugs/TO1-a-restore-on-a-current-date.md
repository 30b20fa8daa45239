# TO1. A restore on a date that was still current restored nothing

**Who found it.** A tester of the operator's tools.

**How it showed.** A second run had replaced 2023 and 2024, but not 2022. `versions maps/2022.tif --restore 1` exited with 0, and left those two as they were.

**The cause.** The command took a current version for one with nothing to restore, before the other dates were looked at.

**The fix.** `restore` decides that itself, for each date.

**Test.** `test_a_restore_brings_back_every_date_of_its_run_whether_or_not_the_asked_one_is_current`.

**The cost.** Such a restore is now refused if another date no longer has its version, as it is on any other date.
