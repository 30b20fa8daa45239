# U10: a token that was dropped

**Found by** a tester of the clients.

**How it showed.** `Client("team").submit(model, token_file="bob.token")` started a job of the operator's.

**Cause.** The client's own settings overwrote the call's, even with `None`. So it was for `cluster=`, and in `estimate`.

**Fix.** The call's arguments count, and the `Job` that it returns goes on using them.

**Test.** `test_a_submission_from_python_is_that_of_the_token_that_it_names`. **Cost.** None.
