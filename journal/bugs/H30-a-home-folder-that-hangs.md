# H30. A home folder that hung kept jobs from opening any file

**How it showed.** While the node's home folder hung, it could open no model on any disk. So it was with a hung root, if the model's own root was named through a link.

**The cause.** For each file, the fence looked up where its private folders really are, among them `~/.aws`. [H14's fix](H14-a-root-that-hangs.md) had spared only the roots without links.

**The fix.** The fence's own folders are looked up on other threads (`io::landmarks`). If one takes over a second, its last answer stands, and a child starts with its node's answers. A folder that has never answered is still waited for, since nothing may be allowed without knowing where it is.

**The test.** `test_hangs.py::test_a_home_folder_or_a_root_that_hangs_keeps_no_job_from_reading_through_a_link`. It also shows that the keys stay out of reach.

**The cost.** If the operator turns a private path into a link, a node notices within 0.1 s, and not at once. While that path hangs, it does not notice.
