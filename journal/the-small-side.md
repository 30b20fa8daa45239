# What the small side of a cut may confirm

**The problem.** On seven machines the independent check saw rounds taken back. The leader was cut off with two other machines and etcd's quorum.
A round is shown once most nodes *that are up* have it. After 4 s the leader buried the other four, its own three became "most", and it showed what
it had committed just after the cut. The other four then founded a new store without it. The check's earlier five machines could not show this.

**A wrong guess.** The confirmations came at 3.8 s, inside the store's lease of 4 s, so we cut the lease to 3 s. Nothing changed: to show a commit takes
no call to the store, and so no lease.

**What we did.** After a burial nothing is shown until a transaction begun after it has succeeded. With the shorter lease none can on the small side.
`tests/cluster/test_small_side.py` fails without this, and fails with the shorter lease alone.

**What is still open.** If the fourth machine is cut off a second or more after the other three, the lease outlives the burial, and the small side can still
confirm. Timing cannot close that. The witnesses of a round must meet every majority that could found a store, so they should be counted against the
store's *roster*, and not against the nodes that are up. That needs the roster in the protocol, and a simulator that replaces stores as real nodes do:
its seeds never found this. What the shorter lease costs a thousand nodes, which must renew it more often, has not been measured.
