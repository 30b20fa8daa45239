# Z1: After a killed run, `--restore` deletes the version that it was asked for

**Kind:** loss. **Promises:** 117, 253. It was found by a tester of publishing.

**The fix of Q39 caused it.** The test passes with the program from before the fixes, and with dbc47c72.

**Steps.** Publish `map.tif` twice with `--confidence sure.tif`. Kill a third run after the confidence's commit and before the map's. OUT is version 2, and version 1 is kept. Run `seamline versions map.tif --restore 1`.

**Expected:** version 1. **Got:** exit 2, "has no version 1, only 2, 3". The command has published the killed run's map, and deleted version 1. It repeats every time, on a disk and in the mock store. With an earlier kill the restore works.

**Cause.** `run` in `crates/cli/src/commands/versions.rs` calls `finish_commit` before it looks for the version. That install lets the previous one expire. `finish_install` does the same after a later kill, once the map is committed. That case is older than the fix.

**Likeliest fix.** A restore finishes no intent, and an install that it has to finish sets the previous version aside. Or let nothing expire in any install that is finished for another writer.

**Test.** `test_a_restore_after_a_killed_run_brings_back_the_version_that_was_listed`.

**Fixed.** A restore no longer finishes an intent. That left the case in which the killed run had committed its map too. Now [no install that is finished for another writer lets anything expire](../when-a-version-expires.md). Its test is `test_a_restore_after_a_killed_writer_finds_its_version_and_keeps_the_last_map`.
