# H20. Two waits for one token

**How it showed.** In [the check of the promises](../the-promise-checks.md), two streams on a node that had just restarted got their first line after 1.5 and 1.6 s. A second is promised.

**The cause.** A request with a token that the node did not know first waited for an earlier request's question to the leader, and then asked again, for 0.75 s each. [The timer of H6](H6-a-silent-stream.md) cannot send a line before the token is checked.

**The fix.** All of a request's waits for the leader share one limit of 0.8 s. A question stays open after that, so a slow answer serves the client's next try.
A first fix limited only the second question. Somebody else then showed waits of 1.1 s, with a request every 0.2 s.

**The test.** `test_a_request_waits_for_the_leader_once_however_many_are_before_it` in `tests/cluster/test_waiting.py`. The second fix has `a_request_behind_other_questions_gives_up_in_time_and_lets_in_no_revoked_token` in `node::trust::registry`.

**It lets in no revoked token.** A request that queues behind a question never asked another for a token that the node knows, since that question is under 2 s old. So it went by the mirror before this fix too, and no later.
The mirror is read after the wait. To do more than look still takes the leader's word of the last 5 s, and the leader checks the token again when it makes a change.

**The cost.** A new token can get one more 503 while the leader is slow.
