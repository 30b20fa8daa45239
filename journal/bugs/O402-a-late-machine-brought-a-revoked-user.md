# O402: a stale machine that returned late brought a revoked user

**Found by** a tester of the operator's tools.

**How it showed.** The only survivor had never heard of Eve. A machine that had seen her token, and missed its revocation, returned after the recovery. Her token worked at once.

**Cause.** A confirmation vouched for a recovery, and not for the tokens that the operator had seen. The command even gave one by itself if there were none.

**A fix that is not merged.** A confirmation names its tokens, and the command gives none. That alone would suspend the users of every machine that returns. So a log of etcd is imported with a row that says whose it is, where it ends and who voted then. Once half of an identity's last voters have such rows, no revocation of that identity can be missing. A token works if that holds for each identity from its own to the doubted one.

**Open.** It breaks `test_what_could_not_be_read_during_a_recovery_is_imported_once_it_can`, which expects a late token to work unconfirmed. The expected failure is in `test_flawed_recoveries.py`.
