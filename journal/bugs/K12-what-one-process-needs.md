# K12. One process went past the least `--memory` that it admitted

**How it showed.** `label mosaic:1024x1024 --tile 32 --threads 8` was admitted with 37 MiB, and took up to 85.

**The cause.** 16 MiB were set aside for the process, whose code alone takes 28. Nothing was left for writing the result. Small tiles that were spilled and recalled took 1.7 times their size of the allocator, and every thread held a few huge pages.

**The fix.** 28 MiB are set aside, 256 KiB for each thread, and up to 20 MiB for writing, as far as a large workspace does not cover that. Tiles spill sooner, by two fifths of the memory or 512 MiB. Under a limit of 512 MiB, a process uses no huge pages.

**The test.** `test_alone.py::test_so_it_does_with_the_least_memory_that_admits_the_job`.

**The cost.** One process admits nothing under about 55 MiB. A job that does not fit in memory spills more. Under 512 MiB the solver may be up to a quarter slower.

**A test that changed.** `test_own_disk.py::test_a_failed_read_of_a_spill_changes_no_bit` had 1 MiB more than the least memory that admitted its job, and still has: 58 MiB in place of 20. It demands that its fault has struck, so it still spills.
