# H36. After a majority of the voters stop and one loses its disk, the cluster waits for the operator (open)

**How it showed.** In [the check of the promises](../the-promise-checks.md), all machines lost power, and one voter of five came back on an empty disk, or on a copy from before it voted. Every machine was up and in touch,
and the cluster stayed paused until `cluster recover`, which lost nothing. Promises 10 and 50 say that it goes on by itself.

It needs no power cut of the whole cluster. It is enough that a majority of the voters stop at once, and that one of them loses its disk. Under `amnesia`, with seed 717923, three voters of five were killed and one came back empty.
The other two never stopped. The cluster stayed paused with all seven machines back, until `cluster recover`, which again lost nothing.

**The cause.** It is [the price of A3 and A4](A3-A4-every-voters-log.md): nobody starts until every voter has shown a log.

**Why no fix is known.** One might recover automatically once every known machine has answered. But the nodes see the same when the other disks are old copies that have never heard of the newcomers who hold a confirmed job.
A recovery would then deny that job. Only the operator can tell the two apart, so the pause names the machine and the command.

**The test.** `test_after_a_power_cut_that_empties_one_disk_of_five_the_cluster_needs_no_operator` in `tests/cluster/test_cold_start.py`, which is expected to fail. It stages only the power cut.
