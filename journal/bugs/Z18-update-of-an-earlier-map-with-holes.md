# Z18: An earlier build's map with holes passes for edited once it has statistics

Other: a sound update is refused. **Caused by the fix 6096be7a** (L9). It needs a map from a build with `--update`, such as 781373ca. dbc47c72 has none. It was found by a tester of inputs.

**Steps.** Label scores with holes with the earlier build. Add statistics to the map, as a GIS does. Run `--update` with the new build. It exits with 2: "another program has edited, rewritten or removed it". A map from the new build is updated.

Without the statistics the update works, but its digest differs from that of the same update of the new build's map.

**Cause.** `census` in `crates/job/src/output/labels.rs` and `update/waking.rs` now use `digest_with_holes`, but the parent's stored digest has no holes in it. So the census never matches, and an update takes out of the sum a term that was never in it.

**Likeliest fix.** Mark the new digest in the `Index`, as `hashes_logits` is. Without the mark, take the census as before, and count the parent as outdated.

**Test.** None yet, since it needs the earlier program.

**Open.** No fix has been tried yet.
