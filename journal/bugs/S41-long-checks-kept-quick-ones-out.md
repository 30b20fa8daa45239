# S41. Two users' long checks kept everybody else from submitting

**How it showed.** Two users each submitted two mosaics that take hours to open. No other submission to that node got an answer, the operator's included. Nobody has to mean harm for that.

**Cause.** A node has four threads for checks, of which a user may take two, and a check kept its thread until it ended.

**Fix.** A request that waits for a thread asks for one every 3 s. A check that has run for longer than that then goes on as one of the four slow checks, which until now were only for input that had stalled.
If there is no room among those, it is stopped with 503. Its client tries the other nodes, and if it comes back, it waits among the slow checks, where nobody stops it.
So a quick check gets through however many users have long ones, and a node runs no more checks at once than it could before.

A thread of their own for each user would be simpler, but then the number of users would decide how much memory the checks take.

**Test.** `test_long_checks_of_any_number_of_users_keep_no_quick_one_out` in `tests/cluster/test_greed.py`.

**Cost.** On a node with many long checks, one may lose its work so far, once. Like a client that hangs up, that can make the other work in the node's child begin again.
