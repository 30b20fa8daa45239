# H41. A stream's first line waited for the node's state machine

**How it showed.** After [H35](H35-two-looks-at-one-token.md) was fixed, three first lines of 30,117 in [the check of the promises](../the-promise-checks.md) came after 1.003 to 1.14 s. The machine had a load of 200 on 32 cores, but did not stall.

**The cause,** by reading. A request may wait 0.8 s for the leader. It then asked the node's state machine for the users, twice and with no limit, and that is busy while a leader takes over.

**The fix.** The state machine's loop keeps a copy of the users where any thread can read it, and renews that before it sends anything. So a revocation holds as early as before, and nothing ahead of a stream's first line waits for the loop.

**The test.** `a_request_behind_other_questions_gives_up_in_time_and_lets_in_no_revoked_token` in `crates/node/src/trust/registry.rs` now has a loop that never answers.
A test that times 60 streams from outside never showed the bug.

**The cost** is none. The margin of 0.2 s was too small, which is [H60](H60-a-late-line-from-a-new-leader.md).
