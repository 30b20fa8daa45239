# K14. `--state` emptied a file named `lock`, and `cluster down` stopped nothing in a moved folder

**The causes.** The lock was opened with truncation. A node's processes were known only by the old path in their command line.

**The fixes.** The lock is opened for appending. A process is also known by its working directory, which follows the folder when that is moved.

**Tests.** `test_own_disk`: a state folder keeps the files that it had. `test_keeping`: a folder that was moved. The third part of K14, a confidence map that vanished, is F19.

**The cost.** None.
