# K22. A restart gave a user a second share of the room for uploads

**How it showed.** A user filled their half of the room for uploads. After a restart of the nodes they filled the other half too, and left nothing for anybody else.

**The cause.** A node knows the owner of an upload that no job names only from the request that brought it.

**The fix.** Uploads without a known owner count against every user's half. The sixteenth of the disk that is always open stays so.

**The test.** `test_budget.py::test_a_restart_gives_a_user_no_second_share_of_the_room_for_uploads`.

**The cost.** For up to an hour after a restart, one user's unfinished upload leaves less room for another's.

**Since then,** nodes [remember the owners](K27-a-sixteenth-for-each-restart.md), and this rule and its cost apply only to those that a crash loses.
