# Z6: In a store that heeds only the conditions of puts, a late request gives a new map the old class names

**Kind:** wrong answer. **Promises:** 255, 260. It was found by a tester of publishing.

**The fix of Q38 caused it.** The test passes with the program from before the fixes, and with dbc47c72. The same commit moved the tests of late requests (F27) from this store to a kinder one.

**Steps.** In such a store, publish `map.tif` with a legend. Remove the map and its `.aux.xml`, as the refusal and the changelog advise. Publish another map there, without a legend. Then let the first writer's requests arrive again, as one does that was repeated for want of an answer.

**Expected:** no change. **Got:** GDAL shows the new map with the first one's class names. It repeats every time, on the mock. A store that also heeds the conditions of uploads is not harmed.

**Cause.** With `need_puts`, `Installer::transfer` in `crates/publish/src/objects/install.rs` sends everything by a plain put, whatever its `Fence`. A put carries its own bytes, so it lands whenever the name is free again. The last request of an upload could not be repeated. A comment on `need_puts` accepts this, but outputs.md and the known issues do not tell of it.

**Likeliest fix.** Send sidecars by uploads there, as before, and only the map by a put. Or list it as a known issue, and advise only new names.

**Test.** `test_a_late_request_gives_a_later_map_no_earlier_class_names`.

**Fixed.** No name stays free on which such a put could land: a `.tif` without class names gets a blank sidecar there. A Zarr has too many such names, so its own is taken only once, also in a store that ignores all conditions. To send sidecars by uploads would have brought back the loss of Q38.

The four tests that were moved need a replacement, which this store refuses. `test_no_late_request_harms_a_map_in_a_store_that_replaces_nothing` does for it what they did.

**Cost.** One more object, and a new name for each Zarr. Whoever removes `.seamline` too can use a Zarr's name again, and is not protected then.
