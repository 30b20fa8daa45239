# K12. One process went past the least `--memory` that it admitted

**How it showed.** `label mosaic:1024x1024 --tile 32 --threads 8` was admitted with 37 MiB, and took up to 85.

**The cause.** 16 MiB were set aside for the process, whose code alone takes 28. And every thread held a few huge pages.

**The fix.** 44 MiB are set aside, and 256 KiB for each thread. Under a limit of 512 MiB, a process uses no huge pages.

**The test.** `test_alone.py::test_so_it_does_with_the_least_memory_that_admits_the_job`.

**The cost.** One process admits nothing under about 48 MiB. Under 512 MiB the solver may be up to a quarter slower.
