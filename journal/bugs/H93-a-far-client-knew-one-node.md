# H93. A client that was far away never learned of the other nodes

**How it showed.** We found it while fixing [H85](H85-a-client-that-is-far-away.md). `watch` was given one node's URL, with a round trip of 0.6 s. When that node died it waited for ever, although the job went on.

**The cause.** The program gave a node half a second to name the others, and then dropped the question.

**The fix.** It still waits only that long, but takes a later answer in the background.

**The test.** `test_a_client_that_is_far_away_learns_of_the_other_nodes` in `tests/cluster/test_waiting.py`. **The cost** is none.
