# R28, R36. A listing's lengths were taken for the truth

**How it showed.** If the size of one file could not be read, its node logged `cannot list the disk` and did not start (R28).
A file that an operator had moved elsewhere and linked was read only as far as the link's own length, taken for damaged, and unlinked (R36).

**The cause.** The listing gave every file's length or failed as a whole, and reads went only as far as that length.

**The fix.** A listing's lengths now only count the room that is used, and one that cannot be told is 0. A file that was found at the start, or was set aside, is read to its end. One that cannot be read is set aside like any other.

**Tests.** `test_keeping`: the size of one file; files whose sizes could not be read; files that were moved and linked.

**The cost.** A file without a size does not count against `--disk` until it has been read.
