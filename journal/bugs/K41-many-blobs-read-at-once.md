# K41. Blobs that were read at once took a node past its memory

**How it showed.** A user renewed 40 blobs of 8 MiB, and a node of 256 MiB held 366. Each submission of an uploaded model renews eight at a time, so a few users who submit together ask for the same.

**The cause.** A node reads and checks a blob before it confirms it. Up to 32 reads were started at once, whatever their size, and the disk delivered them faster than they were checked.

**The fix.** A further read starts only while those under way fit the memory that is set aside for the queue from the disk. The others wait in their order.

**The test.** `many_large_blobs_are_read_a_few_at_a_time_and_all_are_confirmed`, in `log/blobs.rs`.

**The cost.** A small node reads only two large blobs at a time. Its disk has one thread in any case.
