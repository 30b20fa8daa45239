# U14. Through a tunnel no raster could be written

**Found by** a tester of clients.

**How it showed.** With `ssh -L`, the job ended and the command waited for ever.

**The cause.** Pieces were dealt only to the addresses that the nodes advertise.

**The fix.** If the address that answers is none of those, and none of those answers, it gets the pieces.

**Test.** `test_a_client_that_reaches_one_node_through_a_tunnel_gets_its_raster`.

**Cost.** A client that knows a node by another name first waits for one ping's answer, or for their limit.
