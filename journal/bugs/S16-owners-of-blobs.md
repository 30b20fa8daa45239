# S16. One user filled the room for uploads for all

**How it showed.** After one user had put blobs until 507, a model of 94 KB was refused.

**The cause.** A blob had no owner.

**The fix.** A blob carries its uploader to every node that keeps it. One user may take [half of the room](K16-K17-two-limits-as-promised.md), and a sixteenth of the disk stays open to the others. The number of blobs is bounded too, by the node's memory.

**The test.** `test_budget.py::test_one_users_uploads_leave_room_for_anothers`.

**The cost.** Three messages carry 8 more bytes for each blob. After a restart, a blob that no job names is nobody's until it expires.
