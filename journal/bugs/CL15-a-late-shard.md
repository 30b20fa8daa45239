# CL15. An update of `predict` kept the old image's shard

**Found by** a tester of the clients.

**How it showed.** Wrong answer. A first run's upload of a shard was held up while an update made its windows. The update exited with 0, and a quarter of the store was of the old image.

**Cause.** The first run wrote its shard, and then removed the staged windows by name, which by then were the update's. The update found a shard and nothing staged, so it compared nothing.

**Fix.** After packing, each window of a new shard must have a stamp of this image. Otherwise the run surveys again and replaces it. [The design](../fencing-the-writers-of-predict.md) has the cost.

**Test.** `test_an_update_keeps_no_shard_that_an_overtaken_run_packs_late`.
