# H21. The check had several users publish to one OUT

**How it showed.** In [the check of the promises](../the-promise-checks.md) at e40afa5, `good_requests_are_served` was broken over 10,000 times, always by one client.

**The cause** was in the check. `publish_an_upload` drew a user for each job, and gave all of them one OUT. Since S15 a map belongs to the user who published it, so the second user was rightly refused.
The client then asked again until the run ended, and so published nothing more.

**The fix.** Each user has a folder of their own, in `tools/promise_check/recording.py`. No judgement changed: a refusal of this client is still a breach. Each user still replaces their own earlier map.

**The test** is the check itself, whose later runs are on that page.

**The cost.** None.
