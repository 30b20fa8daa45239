# U5. A Python client did not outlast the node in its URL

**Found by** a tester of clients.

**How it showed.** `result()` followed its job to the end on another node, and then said that no node answered.

**The cause.** Each call made a new client from the one URL.

**The fix.** The process remembers the members that it has last heard of at an address, and tries them if that address does not answer.

**Test.** `test_a_client_outlasts_the_node_in_its_url`.

**Cost.** None. Each call still tries the URL first.
