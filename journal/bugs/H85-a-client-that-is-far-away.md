# H85. A client that is very far away took every node for silent

**How it showed.** A client that was 0.9 s from the nodes each way could not fetch a confidence, and gave up after a minute with a reason. If it knows no nearer address, every command gives up with "no node answers". Nothing is lost, and jobs go on.

**The cause.** A node has 3 s to say that it is alive, and that question often needs a new connection. TCP, TLS and the question then take a round trip each, so the limit is reached at 0.5 s each way.
The tests' relay spares the first of those, and so passes at 0.7 s and fails at 0.9 s. By reading, 80336a2 has the same limit and the same connections.
The documents promise that [a silent node is left after about 3 s](../../docs/http-api.md#how-long-the-program-waits), and name no distance.

**The fix.** The program still leaves a node after 3 s, but awaits its answer in the background. If that comes, it times a second question on the same connection.
The node then has four such round trips, from 3 s to at most 15 s, and any quicker answer lowers that again.
A node that is frozen or cut off gives no late answer, and one that has thawed answers the second question at once, so both keep their 3 s.

**The tests.** `test_a_long_round_trip_to_the_client_costs_only_time` and `test_a_client_that_is_far_away_fetches_a_confidence` in `tests/cluster/test_waiting.py`.

**The cost.** A far client loses a few round trips at each node's first use, and takes longer to leave one that fails. Up to 32 sockets wait for late answers, each for 15 s.
The promise to give up after 10 s without any answer stands, so a round trip of over about 3 s is still too long.
That breaks no promise: the documents name those 10 s, and the command ends with an error before it has sent anything but the question whether a node is alive. A link by a geostationary satellite takes 0.6 s.
