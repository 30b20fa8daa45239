# Z11: A swapped legend is taken again for bands such as `prob_water`

Wrong answer. Promises 289 and 122. **Caused by the fix 8bac5110:** the programs of 781373ca and dbc47c72 refuse every case. It was found by a tester of inputs.

**Steps.** Run `label a.tif --scores probabilities --legend legend.json`. Each of these exits with 0, and every pixel has the other class's name.

| Bands | Legend |
|---|---|
| `prob_water`, alone | water, land |
| `prob_water`, `prob_no_water` | no_water, water |
| `prob_deciduous_forest`, `prob_evergreen_forest` | evergreen forest, deciduous forest |
| `1.11`, `11.1` | 11.1, 1.11 |

The control, `prob_water` and `prob_land`, is still refused.

**Cause.** `spellings` in `crates/raster/src/class_names.rs` has replaced the rule that dropped one common first word. It finds shared words only between two bands, so a single band keeps its prefix. With several it drops all shared words at both ends at once, so `water` or `forest` goes with `prob`. And `plain` now drops dots, so `1.11` and `11.1` are one name.

**Likeliest fix.** Give a spelling for every number of shared words at either end, from none to all. Let a single band drop its first word, or its last. Keep a separator that stands between two digits.

**Test.** In `tests/python/test_near_misses.py`.

A mosaic whose files have `1.11` and `11.1` in different orders is taken now too.

**Fixed.** As suggested, for up to four shared words or all of them. A single band drops only its first word.
