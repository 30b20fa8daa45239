# PB17. A detached update of a series undid pins without a warning

**Found by** a tester of outputs and updates.

**How it showed.** A series had one reviewer's pins. `--update --detach` with only another's said nothing, where a single map warns.

**Cause.** Only the tiles of a series found undone pins, and only a client that followed the job told of them.

**Fix.** Planning asks the same question of each tile that had pins, so one warning serves maps and series, before the job is submitted. The warning after the job is deleted.

**Cost.** The client reads the tiles that had pins, for all dates.

**Test.** `test_a_detached_update_of_a_series_warns_of_pins_that_are_gone`.
