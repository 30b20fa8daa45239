# TO7. A restore did not name a year that was added with `--hold`

**Who found it.** A tester of the operator's tools.

**How it showed.** 2024 had been solved against the map of 2023. A restore of 2023 did not say that 2024 may no longer fit.

**The cause.** A held date is not written, so nothing in its log names the later year.

**The fix.** The commit of each date records the last date that its run has held. A restore reads the logs whose names differ from those of the restored dates only by the date, and names those that have held one. To name every such map would have needed no record, but would have warned of all earlier years too.

**Test.** `test_a_restore_names_a_year_that_was_solved_against_a_held_date`.

**The cost.** A field in the commit, and a listing of the folder for each restore. Maps of 0.6.0 lack the field, and are not named.
