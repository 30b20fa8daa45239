# M75. A bound on log Z near a trillion was looser than its rounding

**Found by** the seeded test of long chains with huge entries.

**How it showed.** With log Z near 10^12, the bound lay 0.562 above it, where the rounding of the scores explains at most 0.546. It was true.

**Cause.** The bound allowed 2e-13 of the dual's own size for errors, which was 0.2 here. That is the error of one soft maximum in temperatures, and does not grow with the scores, since the dual is a sum of integers.

**Fix.** The dual's size costs only the roundings of its conversion to a float. A graph with its own counting numbers adds its dual up in floats, and keeps the old allowance, tile by tile.

**Test.** `test_a_log_z_near_a_trillion_is_bounded_within_its_rounding`.
