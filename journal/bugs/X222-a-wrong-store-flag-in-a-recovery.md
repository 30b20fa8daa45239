# X222: one node's wrong `--store` still binds or halts a cluster that is recovered

**Kind.** A hang of the whole cluster, and in case 1 a binding for good. Nothing is lost. Promises 10 and 211, and cluster.md: "One node that has it by mistake takes no part, and changes nothing." No fix caused it: 1bafb316 missed these cases.

**Found by** a tester of the fixes.

**How it showed.** Four nodes lose power.

1. The cluster has no store. Only n1 returns, with a stray `--store`, and the operator recovers. The answer says `from_store`, and then that the arbiter is missing. The operator sees the mistake, and starts all four without the flag. None serves, and even `--skip-unreadable` is refused: "the cluster keeps its work in a store; start this node with --store". To obey that moves all results into the stray store, by reading.
2. The cluster has no store. n4 is replaced, and has a stray `--store`. The other three recover by themselves, and then serve nothing: the recovery "waits for" n4, "if they are gone too, recover it again". n4 is up, and that message does not name its flag.
3. The cluster has a store, and the replaced n4 lacks the flag. The same halt follows. It ended when n4 was started with the flag.

**Repeated.** Each at least twice. Each passes with the right flag. On 34e2d569, cases 1 and 2 both bind the cluster.

**Cause.** In case 1, `founding::succeed` calls `check_agreement` but not `check_company`, so a lone survivor agrees with itself. It sets `needs_backup`, and `check_claim` then takes the cluster for bound. In cases 2 and 3, `succeed` lists every core node that answers among the survivors. One with another `given_store` follows no leader, and `recovery::missing_survivors` waits for it without end.

**Fix.** If neither a survivor nor an arbiter knows of the store, a recovery with one needs the same company as a leader that adds it. A survivor with another flag is left out where a witness or a backup has every commit, or the operator gives `--skip-unreadable`. Otherwise the recovery is refused, and names the node and the flag: to leave it out would pass over a disk that may have the last commits.

**Tests.** The two on stray flags in `test_mistaken_stores.py`.

**Cost.** None. If the witness itself has the stray flag, an automatic recovery waits, and the log says for what.
