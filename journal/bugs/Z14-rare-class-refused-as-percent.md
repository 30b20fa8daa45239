# Z14: Sound bytes of a rare class are refused as "below 101", though they reach 230

Other: sound input is refused, for a false reason. Promise 122. **Caused by the fix 8bac5110** (Q1): the programs of 781373ca and dbc47c72 give the right map and learn. It was found by a tester of inputs.

**Steps.** One band of byte probabilities has 6,000 x 6,000 pixels. It is below 60, but for one building of 40 x 40 pixels at 230. `label --scores probabilities` exits with 2: "its one band of bytes stays below 101". It does not, so the announced break does not cover it. At 1,024 x 1,024 it is labeled. The message offers the scale 0.01 first.

Also, `learn --scores probabilities` refuses three scenes from one network if one has none of the class, though the other two reach 250 and so settle the scale.

**Cause.** `OneByte::verdict` in `crates/raster/src/read/look/scores.rs` gives `NoScale` from a sample, although one byte above 100 anywhere disproves it. A rare class is just what a sample misses. Each scene is judged alone.

**Likeliest fix.** Before this refusal, look on through the raster, or at its stated maximum. If that is too much, say that only a sample was seen. Let one scene settle the scale for the others.

**Test.** In `tests/python/test_near_misses.py`.

**Fixed in part.** Before this refusal, a band of up to 2^29 pixels is read until a byte disproves it. That costs a true refusal some seconds.

**Scenes, later.** A scene of low bytes is now learned from if another shows the scale. So low percent among scenes of bytes would pass, unless it piles up below 100.

**Still open.** A larger band is judged by its sample, and the message now says so. To read it whole would make a true refusal take hours. `test_a_rare_class_is_found_in_a_huge_band_of_bytes` is expected to fail.
