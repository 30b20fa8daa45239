# Z2: `versions` puts a killed run's map beside the old confidence

**Kind:** wrong answer. **Promises:** 263, 270, and "the confidence is published just before the map" in outputs.md. It was found by a tester of publishing.

**The fix of Q39 caused it.** The test passes with the program from before the fixes, and with dbc47c72.

**Steps.** Publish `map.tif` with `--confidence sure.tif`. Kill a second run after the confidence's commit, before its file is in place. The old map and the old confidence still belong together. Run `seamline versions map.tif`, as the README advises.

**Expected:** a pair with one digest. **Got:** exit 0, and the new map beside the old confidence, until somebody also runs `versions sure.tif`. It repeats every time, on a disk and in the mock store. The known issue names only the reverse, and gives this command as its cure. A large confidence in a store is in that state for as long as it is copied.

**Cause.** `Log::due` in `crates/publish/src/intent.rs` accepts `Standing::Committed` of the first output, and does not install it.

By the code, and not run: with `--trust-map` too, the first output is the trust map, and the map's intent does not know the confidence. So the map is published although the confidence is not even committed.

**Likeliest fix.** An intent names all earlier outputs. `finish_commit` finishes each of those, in order, before its own.

**Test.** `test_versions_of_a_map_leaves_it_beside_its_own_confidence`.

**Fixed.** `Log::due` finishes the first output's install before the map's commit. Of three outputs, each names the one before it.
