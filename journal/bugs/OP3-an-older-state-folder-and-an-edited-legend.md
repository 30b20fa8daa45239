# OP3. A state folder of an earlier release answered for an edited legend

**Who found it.** A tester of upgrades.

**How it showed.** After an upgrade, a class was given a bias and the command repeated. It exited with 0 and wrote the old labels, of which 67% differed from a fresh run's.

**The cause.** Only the fields of the old description were compared, and a field at its default is left out.

**The fix.** The old description is also read into today's types, and must then say all that the new one says. The first try refused the folders of 0.3.0, whose rasters have no `view`, so that field is excused there.

**Test.** `test_a_legend_that_has_gained_a_field_is_not_given_the_old_result` in `tests/test_stored_states.py`.

**The cost.** If a release adds a derived field to a model, the finished jobs of earlier ones can only be fetched, unless that field is excused too. The corpus shows it.
