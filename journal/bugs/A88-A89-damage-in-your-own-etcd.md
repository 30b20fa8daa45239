# A88, A89. `cluster recover` did nothing about a damaged value in your own etcd

**Who found it.** A tester of the operator's tools.

**How it showed.** With `--etcd`, one bit of a job's header was flipped in etcd's database. Every request said to run `cluster recover`, which answered that nothing needed changing, and the cluster stayed without a leader (A88).
A new cluster among the keys of 0.2.0, which have no checksums, was never created. It gave the same advice, and `recover` then failed with that advice too (A89).

**The cause.** [A8](A8-a-flipped-bit-in-etcd.md) taught `recover` to ask the cluster's own voters whether they are damaged. With the user's etcd there are none. And a recovery there writes over the old keys, so a damaged one would have stayed.

**The fix.** `recover` reads the cluster's keys from every member of the user's etcd. If none is free of damage, it halts etcd, so that nobody leads on a part of the records. Each damaged value is then written again from a member that has a sound copy,
or else moved under `damaged/`. The usual recovery follows, and fills the gap from the nodes' own copies. It refuses while a member that may have a sound copy does not answer.

If none of the keys that name the cluster passes its checksum, they are taken for another version's, and nothing is touched. The nodes and `recover` name two remedies: another `--cluster-id`, or deleting the keys. No cluster is created among such keys.

**Tests.** `tests/cluster/test_damage_in_their_etcd.py`.

**The cost.** With your own etcd, `recover` reads all the cluster's keys once from each member, and waits up to 8 s for one that is frozen. A damaged report of an archived job may not be written to etcd again, and is then read from the job's results.
