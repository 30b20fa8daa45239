# M50. The marginals of learned weights took more memory than they were allowed

**How it showed.** With 72 features, strong edges and a tile of 1,024 pixels, a job that was admitted under `--memory 450MiB` took 503 MiB. With weak edges it took 229.

**The cause.** Since [M35](M35-rounding-in-a-flat-area.md) such a job reads its costs as floats, and it made the features of a whole tile at once for that. Admission counts those of one small block.

**The fix.** The costs are made block by block, as the scores are. No answer has changed.

**The test.** `test_alone.py::test_so_it_does_for_the_marginals_of_weights_with_many_features`. `cluster/test_uploaded_fractions.py` demands the same bits of a cluster and an upload.

**The cost.** The margins of the blocks are read more than once.
