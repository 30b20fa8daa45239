# Y3: a node of format 5 can lead an upgraded cluster

**Open. Found by** a tester of the fixes.

**Steps.** Five nodes of dbc47c72, of which one is off and has lost its vote. Upgrade the other four. Start the fifth with the old program, and pause the leader for 7 s, up to three times.

The old node takes the lead. If the cluster has got a store since, the old claim drops `Leadership::store`, and every new node answers 503 until the old one is stopped. Without a store the new nodes take the lead back, but any that restarts meanwhile stays out. No loss was seen. An old leader that rewrites a record would drop its new fields.

**Cause.** Format 6 marks the folders, and not etcd. The old program reads the new leader's key, and ignores the fields that it does not know.

**No fix has been tried.** The likeliest is a leader's key that format 5 cannot decode. That needs care, since the old program takes such an etcd for empty, and may begin a recovery. There is no test yet, since it needs the old program.
