# H97. A submission whose input hung was refused for good

**How it showed.** `test_submissions_that_come_back_with_input_that_hangs_keep_nobody_out_and_are_sent_on_again` once got 422 for one of its four submissions, in place of 503.

**The cause.** This is by reading, since the answer's text was not kept. The four checks stall together in one child, and the first to be answered ends it.
The node asked only whether a stalled call was still under way, so it then took another's stall for input that cannot be read.

**The fix.** An error that a stall has caused always gives 503, so the client tries again or elsewhere.

**The test.** `a_stall_is_no_final_refusal_even_if_its_call_has_ended_since` in `crates/node/src/quarantine/mod.rs`. The test that showed it is unchanged.

**The cost.** None.
