# A18. A majority of voters goes back in time together (open)

If a majority of the voters of some earlier time return on copies from that time, and the other voters have been down since, the cluster resumes from that time.
If the others were up, but [had not yet received the last commits](A106-a-fault-beyond-the-limit.md), it resumes without those.

**Why no fix is possible.** Every disk that is up is then, byte for byte, what a power cut at that time would have left, and after a power cut the cluster must resume. Only knowledge from outside those disks can tell the two apart.
Any node that has it halts the cluster as soon as it is heard.

A second reader has checked this, and looked for such knowledge. To wait for the nodes that do not vote only moves the limit, since they can be restored too.
A file's inode or time of birth would show a restore by `cp`, but not one from a volume's snapshot, and would also stop a cluster whose folders were merely moved. Neither brings the commit back, which is on no disk any more.

**Test.** `test_a_majority_that_has_gone_back_while_the_other_voter_was_down_undoes_no_commit`, which is expected to fail.
