# U213. A new login on the page showed the last user's jobs

**Found by** a tester of clients and access.

**How it showed.** Ada's token was revoked, the cluster lost its leader, and Bob logged in in her tab. He saw her jobs.

**The cause.** Only logging out reloaded the page. Otherwise it was merely hidden, and kept its list while no new one could be had.

**The fix.** The page belongs to the first user whom it shows. It blanks and reloads itself when the session ends, or has another name or role, as after a login in another tab.

**Test.** `test_a_new_login_shows_nothing_of_the_last_users`.

**Cost.** None.
