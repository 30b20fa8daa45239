# KN45. Painting ignored `--max-cores`

**Who found it.** The developer of [the cap](../capping-the-bill.md), who left it as a limit.

**How it showed.** A job that was solved on one core had its map painted on every thread of every node.

**The cause.** The dealer of pieces is a client, and was never told the cap.

**The fix.** It learns the cap together with the whereabouts of the outputs, and has no more pieces under way than that.

**Test.** `test_a_capped_job_has_no_more_pieces_under_way_than_cores`.

**The cost.** A piece that waits for the store counts as a core, so a capped job uses less than its cap while it is published.
