# A recovery brought back a revoked user

**Found by** a tester of the known issues. It was first kept as a limit, beside [Q21](Q21-a-survivor-that-could-not-be-read.md).

**How it showed.** One node was down while a user was revoked. The others were lost, the cluster was recovered on that node, and the token worked again.

**Cause.** Without a store, a revocation that no survivor has cannot be told from none. The recovery took it for none.

**Fix.** The founder decides whether one may be missing, and records that in the identity. All earlier tokens then get 503 until an operator runs `seamline user confirm`, so their clients wait and go on. No revocation can be missing if there is a backup or a witness, if half of the voters have their logs, or if a survivor followed the leader until the quorum ended and has been refused by half of the voters ever since. With the user's own etcd, every core node must be there. `--skip-unreadable` always suspends. If the survivors know no user, the command confirms by itself: in a first attempt, a user who was imported later waited without the operator's knowing.

**An option that lost.** To suspend after every recovery is simpler, but would stop every user's script after the commonest one, in which nodes die beside survivors that see it.

**What it leaves.** A firewall that refuses connections looks like a death. Survivors on old copies of their disks count as they are, which is [A18](A18-a-majority-goes-back.md). Two further gaps were closed later: [tokens that are imported after the confirmation](O402-a-late-machine-brought-a-revoked-user.md), and [a survivor that is lost before its import](O407-a-repeated-recovery-trusted-empty-logs.md).

**Test.** `tests/cluster/test_users_after_a_recovery.py`.

**Cost.** One more step for the operator after such a recovery, a new field in the identity, and a new kind of row among the users.
