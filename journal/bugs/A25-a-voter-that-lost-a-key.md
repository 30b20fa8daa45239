# A25. A voter whose database had lost a key went its own way

**How it showed.** After a power cut, some pages of one voter's `db` counted one key too few. In one run a node that used this voter never found the leader again, and `cluster recover` saw nothing to do. In another the cluster halted, though two voters of three were sound.
With two such voters, two nodes each won an election on a member of their own.

**The cause.** etcd builds its index from its database when it starts, and each member decides a compare-and-swap by its own keys. [The checksums](A8-a-flipped-bit-in-etcd.md) cover only values that a read finds.

**The fix.** Once a member that was started on its own data has a leader, its node lists its keys and their revisions, and compares them with those of the other voters at the same revision. If it is outvoted, cannot reach the others' revision, or in a tie has fewer keys or a garbled one, it is replaced as a damaged member is.
Our first rule let the leader win every tie, and replaced the sound one of the two voters that a cold start of three begins with. Now a tie waits 20 s for a third. Our second missed a member that had lost just its last revisions, which a further run of random damage showed.
etcd 3.4 has a hash for this, but its JSON gateway cannot reach it.

**Test.** `test_a_voter_whose_database_has_lost_a_key_is_replaced`.

**The cost.** After a cold start each voter reads the names of all keys from every voter, once. The cluster does not wait for that. A leader that reads the damaged member in that time halts etcd, as before, until `cluster recover`.
