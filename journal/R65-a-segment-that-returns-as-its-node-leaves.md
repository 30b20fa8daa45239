# R65. A result is lost if an unreadable segment returns just as its node leaves

**This is open.** [R62's page](R62-a-hole-on-a-full-disk.md) admitted it, and the simulator shows it.

**How it showed.** A recovery missed the only node with a finished job, whose input was gone. The node returned with an unreadable segment, so the job failed at an early round.
The node was asked to leave, over links with a delay of 200 ms, and the segment returned one or two seconds later. The node said that it had handed everything over, and the job was left without a result. With delays of 1 and 50 ms we did not meet it.

**The cause,** by reading. Once the segment has returned, `may_lack_a_job` is false. So `take_news` lets a leaving node obey an order to discard that the leader gave before it heard of the returned entries.

**What was tried.** A leaving node obeyed such an order only if the log was unchanged since its last report, and the news acknowledged the last report that had carried a copy. After a recovery, the leader also dropped an unsent order when a report on that copy came.
The test still failed, at `segment 12 of 6 rounds, displaced: true`, where no confirmed job had all six rounds. So the change was taken out. We did not trace that case, nor see whether the test fails at the same one without the change. The cause above may be only a part of the whole.

**What is left to try.** Trace that case: what is missing there is a ledger's rounds, so look at what the node does with a ledger that returns as it leaves. Or end the session whenever entries return, as is done for a ledger that grows.

**The test.** `a_node_keeps_the_logs_of_a_segment_that_returns_while_it_leaves` in the simulator, which is expected to fail.
