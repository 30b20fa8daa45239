# X223: a recovery without disks takes over another's living cluster of an earlier release

**Kind.** A hang of the other cluster, and security: its jobs are listed under other credentials. It takes an operator's mistake, and keys to that store. **1bafb316 caused it:** before, nodes without a disk refused every recovery. It breaks promise 10 for the other cluster, and recovering.md, which asks for "the same credentials". K5's page rejects a design for just this harm.

**Found by** a tester of the fixes.

**How it showed.** One cluster runs the real 34e2d569, alone in its store's folder, as cluster.md advises. A second, with other credentials, loses its disk. Its empty node is started with the first one's `--store` by mistake, and is recovered.

That succeeds. The second cluster now lists the first one's job as its own. The first has no leader and refuses submissions: "the store says that the cluster has been recovered elsewhere".

**Repeated.** 2 of 2. It passes if the first cluster runs the new program.

**Cause.** `Arbiter::find_own_cluster` (`crates/node/src/arbiter.rs`) takes an arbiter without an owner if it is alone, which is the usual case. It checks neither the credentials nor whether that cluster lives.

**Fix.** An arbiter without an owner is never taken. To let the operator name one would need a new flag.

**Test.** `test_a_recovery_without_disks_takes_no_cluster_whose_owner_is_unknown`.

**Cost.** A cluster that has lost every disk before it ever ran this release cannot be recovered, as it could not be by its own release.
