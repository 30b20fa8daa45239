# X225: one voter's lost key halts the cluster if another voter is away for 40 s

**Kind.** A hang until the operator recovers, with every machine back. Promises 10 and 214. **7bb33045 brought the halt.** It is better than before: of two runs on 34e2d569 one passed, and in the other the cluster served without the job.

**Found by** a tester of the fixes.

**How it showed.** Three nodes run their own etcd. After a power cut, one voter's database has lost a job's keys, as in A25. The cold start succeeds, and the third node goes down for a minute. The damaged member is noticed at once, and asks to be replaced, which waits for that node.

After 40 s the new leader halts etcd. The third node returns, and the damaged member is replaced. Yet for the 50 s that were watched, the cluster answers "etcd has gone backwards: some of its keys have been deleted, added or put back. Restore its latest data, or run `seamline cluster recover`". That also happened when the leader's own member was sound.

**Repeated.** 3 of 3. It passes if the third node is away for 10 s, or not at all (3 of 3).

**Cause.** `Loader::finish` (`crates/protocol/src/control/leader/load.rs`) reads again for a fixed time, but nothing makes it ask another member. A sound one was running throughout. The halt is then written into the leader's key, where it stays.

**Fix.** A node sends no transaction to a voter whose greeting says that it is damaged, while a sound one has a leader (`Peers::trusted_voters`). So the loader's next reading is from a sound member, and no swap is decided by a damaged one.

**Test.** `test_one_voters_lost_key_needs_no_operator_though_another_is_away`.

**Cost.** None.
