# A18. A majority of voters goes back in time together (open)

If a majority of the voters of some earlier time return on copies from that time, and the other voters have been down since, the cluster resumes from that time.

**Why no fix is possible.** Every disk that is up is then, byte for byte, what a power cut at that time would have left, and after a power cut the cluster must resume. Only knowledge from outside those disks can tell the two apart.
Any node that has it halts the cluster as soon as it is heard.

**Test.** `test_a_majority_that_has_gone_back_while_the_other_voter_was_down_undoes_no_commit`, which is expected to fail.
