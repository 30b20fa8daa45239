# U212. A client that reached only one node of many often got no raster

**Found by** a tester of clients and access.

**How it showed.** Of 40 nodes, a firewall dropped the packets to all but one. Of 8 fetches of a small `.tif`, 5 failed after a minute.

**The cause.** [The fix for tunnels](U14-a-raster-through-a-tunnel.md) asked only whether any node can be reached by its own address. If so, a piece went to each in random order, and every silent one cost 3.5 s.

**The fix.** The node in use gets the first piece. When any piece first fails, all idle nodes are pinged at once, and those that are silent get no piece until they answer. To ping them beforehand would cost every small fetch a connection to each node.

**Test.** `test_a_client_that_a_firewall_shows_one_node_of_many_gets_its_raster`. Its first version had so many pieces that the one node got some at once, and passed without the fix.

**Cost.** Behind such a firewall, a raster of several pieces still waits for two pings' limits, about 7 s.
