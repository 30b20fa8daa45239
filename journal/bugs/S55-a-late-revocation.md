# S55. A revocation that arrived late took the name's next token

**How it showed.** A tester of the fixes K60 to K65 held up a revocation on its way to one node. The program repeated it at another, and the operator gave the user a new token. The first request then arrived, and revoked that too.

**The cause.** A revocation named only the user, so it was not safe to repeat across a new token.

**The fix.** The program first asks how many tokens the name has had, and sends that number along. A node refuses the revocation if there have been more since. It never passes over one in silence.

**The test.** `test_a_revocation_that_arrives_late_takes_no_later_token` in `tests/cluster/test_team.py`.

**The cost.** One more route and one more parameter in the HTTP API, and one more request for each `user revoke`. A client of your own is protected only if it sends the number.
