# H52. A home folder that gave errors opened the keys behind its link

**How it showed.** `~/.aws` was a link to a folder under a root. While the home folder gave EIO, a job could read that folder.

**The cause.** The fence took the error for absence, and so the link's own name for the private folder's real path.

**The fix.** A lookup that meets a fault leaves the last answer standing, as [one that hangs](H30-a-home-folder-that-hangs.md) does. A job's own path is not admitted at all while it meets one.
A node whose home folder has given errors ever since it started cannot know of such a link. It still runs jobs, and guards what it can resolve of the name.

**The test.** `test_hangs.py::test_keys_stay_out_of_reach_while_the_home_folder_gives_errors`. **The cost** is none.
