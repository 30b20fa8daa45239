# X206: a node that missed the upgrade can still recover the cluster

**Kind.** A hang (case 1), and security (case 2). Promises 10, 211, 75 and 114, and upgrading.md: a machine with the old release "takes no part until you upgrade it". e5da9415 missed both. By the code, **70027bcf causes the harm in case 2**. Neither can be compared on 34e2d569 as it stands, since that is the old program here.

**Found by** a tester of the fixes.

**How it showed.** Four nodes, of which one is off and has lost its vote. The others are upgraded, and it returns with the real old program.

1. It is made a voter again. After a power cut, one new node comes back empty. The old node recovers the cluster by itself, and the new ones take its identity. Then no node serves, for the 75 s that were watched. The new ones say that "an earlier release of Seamline still runs". With dbc47c72 the recovery repeats, up to three times in 45 s. No operator has done anything.
2. The cluster has a store. After the upgrade, Eve is revoked and Bob is added. The new nodes go down, and the operator runs `cluster recover` against the survivor. It exits with 0. **Eve's token is accepted again, and Bob is gone from the list.** The new nodes return and serve nothing, while the old one leads and goes on answering Eve.

Once that node was upgraded, all was right again, in every run that went so far.

**Repeated.** Case 1, 3 of 3, from dbc47c72 and 34e2d569. Case 2, 2 of 2, from 34e2d569. Both pass if the node returns with the new program. A power cut without an emptied disk does no harm.

**Cause.** The inverted identity guards only an etcd that runs. A recovery founds another, in the old format, and neither the voters' greetings nor the store shut the old program out. In case 2 it also drops every row that it cannot parse (`unseal`, in `crates/node/src/trust/registry.rs`), and since 70027bcf all new rows are `GivenAfter` or `RevokedAfter`.

**Mended in part.** Every revocation has its plain row again, which the old program reads.

**Open.** The old node can still get a vote, and found an etcd. Nothing has been tried. The likeliest fix is to move the voters' routes, so that nodes of two formats cannot greet each other, and to mark the store. The finder's tests need the old program, so the project has none yet.
