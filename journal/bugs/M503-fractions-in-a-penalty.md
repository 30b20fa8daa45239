# M503. A penalty table with fractions is refused

**Found by** a tester of models. **Kind:** other, a clear refusal of documented input.

**Promise.** 84 (any table works). grids.md says that `penalty.npy` is "any table of numbers from 0 up", and the contract asks only that penalties be at least 0.

**Steps.** Label a folder whose `penalty.npy` has an entry of 0.5. The command exits with 2: "holds fractions; scale it up to whole numbers".

**Cause.** `penalties` in `crates/io/src/folder/survey.rs` refuses it on purpose. Either the reader should scale such a table, or the documents should ask for whole numbers.

**Fix.** The table is multiplied by a power of two, and the strengths are divided by it. Halves and quarters are then exact. Other fractions are rounded down, to 14 bits of the greatest entry for a labeling and 18 for marginals, or up to 20 if the strengths are small whole numbers, and the reported score allows for that as it does for a learned table. Tables of whole numbers are read as before.

**Not chosen.** To look for a common denominator would make tenths nearly exact, but not quite, since no float is a tenth. It would do nothing for a table that was fitted to data.

**Still refused.** A rounded table whose median is below a 64th of its greatest entry, or for marginals one that is too coarse for the temperature. `export` refuses any table that it would have to round.

**Tests.** `tests/test_fractions_in_a_penalty.py`.
