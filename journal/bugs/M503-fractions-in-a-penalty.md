# M503. A penalty table with fractions is refused (open)

**Found by** a tester of models. **Kind:** other, a clear refusal of documented input.

**Promise.** 84 (any table works). grids.md says that `penalty.npy` is "any table of numbers from 0 up", and the contract asks only that penalties be at least 0.

**Steps.** Label a folder whose `penalty.npy` has an entry of 0.5. The command exits with 2: "holds fractions; scale it up to whole numbers".

**Cause.** `penalties` in `crates/io/src/folder/survey.rs` refuses it on purpose. Either the reader should scale such a table, or the documents should ask for whole numbers.

**Open.** No fix has been tried.
