# A HEAD or a DELETE did not wait for new keys

**Who found it.** A tester of publishing.

**How it showed.** Keys that expired during an install failed the command at once.

**The cause.** A HEAD's answer has no body with the code. And the client for deletions had only ever got a 412, so its keys did not count as having worked.

**The fix.** A 412 and a 404 count too. A bare 400 to a HEAD with a profile's session token is repeated.

**Tests.** `test_any_request_waits_for_new_keys`.

**The cost.** Such a 400 with another cause is reported after three minutes.
