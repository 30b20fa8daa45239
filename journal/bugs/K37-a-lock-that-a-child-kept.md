# K37. A data folder stayed locked after its user had let go of it

**How it showed.** `files_of_another_format_are_refused_and_left_alone` failed once in `make test`. It opened a data folder that it had just closed, and was told that another process was using it.

**The cause,** by reading. The lock belongs to the open file, and was released by closing that. Other tests in the same process start etcd, and a child has a copy of every open file between its fork and its exec.
A Python program that forks during a job with `state=` could have kept its folder locked in the same way.

**The fix.** The lock is released explicitly before the file is closed.

**The test.** `a_disk_is_free_at_once_though_a_child_has_a_copy_of_its_lock`, which needs no luck. The test that failed is unchanged.

**The cost.** None.
