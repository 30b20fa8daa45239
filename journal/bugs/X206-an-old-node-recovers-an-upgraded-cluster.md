# X206: a node that missed the upgrade can still recover the cluster

**Kind.** A hang (case 1), and security (case 2). Promises 10, 211, 75 and 114, and upgrading.md: a machine with the old release "takes no part until you upgrade it". e5da9415 missed both. By the code, **70027bcf causes the harm in case 2**. Neither can be compared on 34e2d569 as it stands, since that is the old program here.

**Found by** a tester of the fixes.

**How it showed.** Four nodes, of which one is off and has lost its vote. The others are upgraded, and it returns with the real old program.

1. It is made a voter again. After a power cut, one new node comes back empty. The old node recovers the cluster by itself, and the new ones take its identity. Then no node serves, for the 75 s that were watched. The new ones say that "an earlier release of Seamline still runs". With dbc47c72 the recovery repeats, up to three times in 45 s. No operator has done anything.
2. The cluster has a store. After the upgrade, Eve is revoked and Bob is added. The new nodes go down, and the operator runs `cluster recover` against the survivor. It exits with 0. **Eve's token is accepted again, and Bob is gone from the list.** The new nodes return and serve nothing, while the old one leads and goes on answering Eve.

Once that node was upgraded, all was right again, in every run that went so far.

**Repeated.** Case 1, 3 of 3, from dbc47c72 and 34e2d569. Case 2, 2 of 2, from 34e2d569. Both pass if the node returns with the new program. A power cut without an emptied disk does no harm.

**Cause.** The inverted identity guards only an etcd that runs. A recovery founds another, in the old format, and neither the voters' greetings nor the store shut the old program out. In case 2 it also drops every row that it cannot parse (`unseal`, in `crates/node/src/trust/registry.rs`), and since 70027bcf all new rows are `GivenAfter` or `RevokedAfter`.

**Fix.** A greeting and a founder's order name their disk format. An older node counts as silent, and its invitations and orders are refused. It is always told that the answering node follows a leader, since that is the one answer after which formats 5 and 6 neither start etcd nor recover. An automatic recovery lacks nothing, so it no longer waits for such a node. The arbiter has a new header, which the old programs refuse. So a revocation no longer needs the plain row that a first, partial fix had given it.

**An option that lost.** Moving the voters' routes makes the new nodes look dead. Release 0.4.0 would then obey `cluster recover` beside a living quorum, which it refuses today, and the two sides would never meet.

**What it leaves.** Without a store and with every upgraded node down, the old node cannot know, and obeys the operator. The others take its identity when they return, and wait until it is upgraded. An old program says of the new arbiter "is damaged; delete that", which we cannot change. The manual warns of it.

**Test.** `test_a_node_of_an_earlier_format_gets_no_vote_and_founds_nothing`, with a stand-in.

**Cost.** A voter that comes back with the old release holds up a cold start, as one of 0.3.0 always did.
