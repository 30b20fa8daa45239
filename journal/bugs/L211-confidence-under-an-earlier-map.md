# Under an earlier map, the confidence was high where that had overruled the network

A tester of learning and the numbers compared the confidence under `--previous` with a softmax of the logits. It was off by 0.12 at the default change cost, and by 0.64 at a cost of 3. So real change that the old map had hidden looked sure.

**Cause.** The confidence read the job's whole grid, whose scores include the change cost.

**Fix.** A grid also has its *own planes*, which come from the same model without the earlier map. An upload carries both, so that it gives the same bits as shared files. A bias stays in, since the manual defines it as part of the logit.

**Not chosen.** To subtract the cost again would need no second copy, but the sum has been rounded by then, and pins and holes have been written over it.

**Test.** `test_an_earlier_map_adds_nothing_to_the_confidence`.

**Cost.** An upload with `--previous` is up to twice as large.
