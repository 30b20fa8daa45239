# BC4. A restore misses a year that has held its date, if the pattern has years of its own

**Who found it.** A tester who attacked the later fixes of the cluster and of outputs.

**State.** Open. It is a rest of [TO7](TO7-a-year-that-was-added-with-hold.md), and 0.6.0 has it too.

**How it shows.** 2022 and 2023 are labeled twice into `since-2022-and-2023-{date}.tif`, and 2024 is added with `--hold 2023`. A restore of the first run says nothing of 2024, which was solved against the map that has now gone. With a name that lacks one of the restored dates, it warns.

**The cause.** `solved_against` in `crates/job/src/output/restoring.rs` guesses the pattern by replacing every occurrence of the date in the name. The guess `since-{date}-and-2023-{date}.tif` fits no other year.

**A proposed fix.** Record the pattern with the series' paths.

**Test.** `test_a_restore_names_a_year_that_has_held_its_date_although_the_pattern_has_years_of_its_own`. It passes with `since-{date}.tif`.
