# U203: a late `share` undid an `unshare`

**Found by** a tester of clients and access.

**How it showed.** The link to one node became slow during `seamline share`. The program left that node and succeeded at another. The owner then withdrew the share. At last the first try arrived, and shared the job again.

**Cause.** The request did not say from which state it was made. The node read the revision only on arrival.

**Fix.** As for [a late revocation](S55-a-late-revocation.md): the program reads the job's `share_revision`, and sends it along. A request of another revision changes nothing. It gets 200 if the job is as it asks, and otherwise 410, upon which a program that is still waiting reads the revision again.

A request without a revision cannot be told from a new one, so a client of your own has to send it too.

**Test.** `test_a_change_of_sharing_that_arrives_late_undoes_no_later_one`.

**Cost.** One more request for each change of sharing.
