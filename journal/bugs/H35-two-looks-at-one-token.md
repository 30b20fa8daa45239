# H35. A request's token was looked at twice, and each look could wait

**How it showed.** In [the check of the promises](../the-promise-checks.md), streams got their first line 1.2 to 1.6 s after the request, by the kernel's stamps on the packets, while the machine never stalled. Promise 30 says 1 s.
It happens on a node without a leader, to a user whom the node knows, while other requests bring tokens that it does not know.

**The cause.** `gate::pass` identifies the caller before it reads the body and again afterwards. [H20's limit](H20-two-waits-for-one-token.md) of 0.8 s holds for each of the two, and not for both.

**The fix.** Both looks share that one limit. The second gets more only for as long as the body has taken, so a slow upload is still checked against a fresh table.

**The test.** `test_a_known_users_stream_begins_in_time_while_others_make_the_node_ask_for_its_leader` in `tests/cluster/test_waiting.py`. **The cost** is none.
