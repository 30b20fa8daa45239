# C605: a greater branch that returned with its quorum lifted a suspension

**Found by** reading, as what [X461](X461-a-missed-recovery-lifts-a-suspension.md) had left, and then staged.

**How it showed.** Two machines were recovered twice, and went down. The third was recovered alone, which suspended Eve's token. When the two came back, the third took their identity, and Eve's token worked there though nobody had confirmed it.

**The cause.** A suspension was a field of the identity, and a node takes the greatest identity that it meets, whole.

**The fix.** The leader also records the suspended tokens in a row of the users, which every merge keeps. The row lists tokens, and not just the era. An era would also suspend every token that the greater branch gives out afterwards, since none of those descends from it.

**What is left.** The greater branch admits the tokens until it meets the other ([A19](A19-two-sides-of-a-recovery.md)). Nodes of 0.5.0 ignore the row.

**The test** is `test_a_suspension_outlasts_the_return_of_a_greater_branch_with_its_quorum`.
