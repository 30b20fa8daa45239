# H85. A client that is very far away takes every node for silent (open)

**How it showed.** A client that was 0.9 s from the nodes each way could not fetch a confidence, and gave up after a minute with a reason. If it knows no nearer address, every command gives up with "no node answers". Nothing is lost, and jobs go on.

**The cause.** A node has 3 s to say that it is alive, and that question often needs a new connection. TCP, TLS and the question then take a round trip each, so the limit is reached at 0.5 s each way.
The tests' relay spares the first of those, and so passes at 0.7 s and fails at 0.9 s. By reading, 80336a2 has the same limit and the same connections.
The documents promise that [a silent node is left after about 3 s](../docs/http-api.md#how-long-the-program-waits), and name no distance.

**Why it is open.** We weighed two fixes, and built neither.
A limit that follows the measured round trip has nothing to go by, since no first answer ever arrives, and a near node's says nothing of a far one.
A limit that grows after each silence would also grow for nodes that are frozen or cut off, and so delay the pauses and the changes of node whose times are promised.
A proper fix would count each step of the handshake as a sign of life, or keep one connection to each node for this question.

**The test.** `test_waiting.py::test_a_long_round_trip_to_the_client_costs_only_time` is expected to fail.
