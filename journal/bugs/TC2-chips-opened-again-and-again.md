# TC2. Small files in a store were opened up to 140 times

**Found by** a tester of the core.

**How it showed.** Standstill. A mosaic of 144 files of 32 pixels took over 20,000 requests, and held up a cluster's other jobs.

**Cause.** Each hint opened all files within 512 pixels, and a mosaic keeps 128 open. With more in reach, each hint pushed out the files that were being read, and queued them all again.

**Fix.** The distance is halved until it holds at most 48 files, or four stacks. A file that has a slot is neither queued again nor moved up.

**Test.** `test_each_small_file_in_a_store_is_opened_a_few_times`.

**Cost.** Files of under 256 pixels are opened less far ahead.
