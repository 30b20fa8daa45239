# Y2. One error in a file of hints ended a voter

**Who found it.** A tester of the fixes.

**How it showed.** After a power cut, one EIO on `etcd/nodes` ended a node, and the cold start waited for it.

**The cause.** The fix of D5 made every error in the small files final, even in one from which nothing is concluded.

**The fix.** A node goes on without its hints, and reads each of those files a second time before an error counts.

**The test.** `test_a_voter_starts_despite_errors_in_its_lists_of_other_nodes`.

**The cost.** None.
