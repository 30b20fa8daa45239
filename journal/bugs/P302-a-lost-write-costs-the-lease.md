# P302: One lost write costs the publisher its lease

**Who found it.** A run on [400 nodes](../four-hundred-nodes.md) lost 80 s in publishing. A developer found a likely cause in the code.

**How it shows.** The publisher makes no progress, and gives its lease back since "its storage does not answer". Its successor has no receipts, and asks for the signature of each placed chunk. The map is right.

**The cause.** A write is repeated after 30 s of silence. The publisher's process is killed after 15 s, or after as long as it has worked. We cannot show that this is what happened in that run.

**The fix.** In a node's publishing process, a write that has stood still for 8 s is sent again, and the first try goes on. The second counts only if it succeeds or its condition fails, since any other complaint may be about the first. Two other cures lost on paper. A longer patience would make every hung store say so later than is promised. A shorter limit for writes would fail for good on servers that take long for a copy.

**The cost.** A slow store gets at most one more request from each such process in 8 s.

**Test.** `test_one_lost_write_costs_the_publisher_no_lease`.
