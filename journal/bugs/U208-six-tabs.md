# U208. With six tabs, the page said that a sound node does not answer

**Found by** a tester of clients and access.

**How it showed.** While a job ran, a sixth tab on one node over `http://` made every tab's requests time out.

**The cause.** Each tab held a stream of rounds open, and a browser opens six connections to one origin.

**The fix.** The page asks for rounds only while it lacks one that the job's status calls saved, and then closes the stream. Its line about the job now also follows a change of sharing, which another tester had noted.

**Test.** `test_the_page_follows_a_job_in_more_tabs_than_a_browser_has_connections`.

**Cost.** The charts move once a second, and not at each round.
