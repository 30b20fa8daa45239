# L401: An error for another key made the store's client panic

**Who found it.** A fixer, who left it as a lead.

**How it showed.** A store answered a batch of deletions with an error for a key that was not in it, as one that rewrites names might. The command panicked after it had published.

**The cause.** `object_store` looks that key up among its own, and unwraps.

**The fix.** Our transport turns such an answer into an error, so the batch is begun again.

**Test.** `test_an_error_for_a_key_that_was_not_asked_for_is_a_failed_batch`.
