# A106. The simulator put back a majority of the voters

**How it showed.** The simulator found it, in seed 20290186914 at 674c6d0e: "n1 leads etcd, and lacks a commit".

**The cause.** The fault went beyond what is promised, and the result is [A18](A18-a-majority-goes-back.md). Of four voters, n2 is being replaced, so for a moment there are three. Two of them, n0 and n3, commit an entry that n1 has not got yet.
Both then get old copies of their disks, and the power fails. All three voters show their logs, and that of n1 is the newest. Nothing in them shows that there was another commit.
It does show that one of the two disks has gone back, but one old disk beside a lagging voter looks the same, and there it is safe to resume. The lost commit is on no disk either way.

The simulator is meant never to put back a majority. But it counted only by the voters that the old disks knew, and among those four, two are no majority.

**The fix.** It now counts by the voters that any log knows. The engine is unchanged, and so is the check: a leader of etcd that lacks a commit always fails a seed.
The faults that no longer strike are those after which old disks would be a majority of the voters in some member's log, even a stale one, and wipes once they are.

The documents said that A18 needs the other voters to have been down. It is enough that they had not received the last commits, and the documents now say so. That widens an exception to the promises.

**The test.** `no_fault_puts_back_a_majority_of_voters_that_only_another_log_knows`, in `crates/sim/src/staged/voters.rs`. It also forces the fault, and requires the check to object.

**The cost.** None.
