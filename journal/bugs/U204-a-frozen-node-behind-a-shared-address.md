# U204: a client waited for a frozen node behind a load balancer

**Found by** a tester of clients and access.

**How it showed.** The node that had the client's request froze, and the command waited for as long as that lasted.

**Cause.** A request waits while its address answers pings, and other nodes answered those.

**Fix.** The client notes who answers at each address. If several do, and any member of the cluster is down, it gives the request up after 4 s. The next gets twice the time, so a slow request ends too.

HTTP/2 would put the ping on the request's own connection. But behind a large upload on a slow link the ping would then be late, which is what a second connection avoids.

**Test.** `test_a_client_leaves_a_frozen_node_whose_address_leads_to_others_too`.

**Cost.** Through a load balancer, while a node is down, a slow request may be sent a few times.
