# C6: a refused submission has shared its job

**Found by** a tester who recorded clients under faults, and by a tester of access.

**How it showed.** A repeat with a longer lifetime and `"share": ["*"]` got 400, and everybody could then see the job.

**Cause.** The HTTP handler compared the lifetimes after the service had shared the job.

**Fix.** The service makes that check itself, before the sharing, which is now its last step.

**Test.** `test_a_refused_repeat_shares_nothing`. **Cost.** None.
