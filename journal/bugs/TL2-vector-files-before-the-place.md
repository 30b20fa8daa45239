# TL2. A command with a vector file took its place among the writers too late

**Who found it.** A tester of the clients.

**How it showed.** While `label --pins` waited for a slow GeoJSON file, another command published a map with newer pins. The first then replaced that map, and exited with 0. So did `sheets` and `rasterize`.

**The cause.** The Python package drew the file before it ran the program, and only the program read the logs of the outputs.

**The fix.** The package calls `begin` with the words as they were typed. That runs `JobOptions::start`, as every job does first of all, and leaves the logs for the program. `sheets` knows its names only once it has read its index, so it notes when it began, and leaves out the claims that are dated later. `rasterize` does the same, since its folder may not exist yet.

**Test.** `test_a_command_that_waits_for_a_vector_file_replaces_no_later_result`.

**The cost.** No further request. `sheets` and `rasterize` go by clocks: on a share, one may fail needlessly just after a writer whose clock is ahead, and may not notice a later one whose clock is behind. That was BC2, and both now read their logs first.
