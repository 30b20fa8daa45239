# O402: a stale machine that returned late brought a revoked user

**Found by** a tester of the operator's tools.

**How it showed.** The only survivor had never heard of Eve. A machine that had seen her token, and missed its revocation, returned after the recovery. Her token worked at once.

**Cause.** A confirmation vouched for a recovery, and not for the tokens that the operator had seen. The command even gave one by itself if there were none.

**Fix.** A confirmation names its tokens, and the command gives none. That alone would suspend the users of every machine that returns. So a log of etcd is imported with a row that says whose it is, where it ends and who voted then. Once half of an identity's last voters have such rows, no revocation of that identity can be missing. A token works if that holds for each identity from its own to the doubted one.

**Tests.** `test_a_token_that_a_stale_machine_brings_later_waits_until_no_revocation_can_be_missing`, and a unit test in `trust/users.rs`.

**Cost.** A row for each imported log. A sound user whom only a stale machine knows waits for a second `user confirm`, and only that user is told so.
