# Z18: An earlier build's map with holes passes for edited once it has statistics

Other: a sound update is refused. **Caused by the fix 6096be7a** (L9). It needs a map from a build with `--update`, such as 781373ca. dbc47c72 has none. It was found by a tester of inputs.

**Steps.** Label scores with holes with the earlier build. Add statistics to the map, as a GIS does. Run `--update` with the new build. It exits with 2: "another program has edited, rewritten or removed it". A map from the new build is updated.

Without the statistics the update works, but its digest differs from that of the same update of the new build's map.

**Cause.** `census` in `crates/job/src/output/labels.rs` and `update/waking.rs` now use `digest_with_holes`, but the parent's stored digest has no holes in it. So the census never matches, and an update takes out of the sum a term that was never in it.

**Likeliest fix.** Mark the new digest in the `Index`, as `hashes_logits` is. Without the mark, take the census as before, and count the parent as outdated.

**Test.** `test_an_earlier_releases_map_with_holes_is_updated_like_a_new_one`, on a map that the program of 781373ca has made.

**Fixed.** `hashes_logits` came with the new digest, and serves as its mark: a new one would have been missing in maps that already have that digest. Without it the census leaves the holes out, and the update first adds their part to the parent's digest. To count the parent as outdated would not have mended the sum.

**Cost.** The first update of such a map reads all its labels, and reports the completed digest as its parent's.
