# K402. A test of memory counted the engine's code

**Found by** a run of the Python tests on an overloaded machine.

**How it showed.** In `test_ten_times_the_memory`, a process with `memory="128MiB"` grew by 133 MiB. Of some 85 more runs of its script, one grew by 136 MiB and the rest by 90 to 109.

**Cause.** In every run where we looked, 37 MiB of the growth were pages of the engine's own library, which the first job maps. `memory=` does not cover those. So the rare run took about 99 MiB of its 128. We have not found why it takes more than the usual 58.

**Fix.** The test takes the growth of mapped files off the peak. Its limit and its array are the same, and loading that array would still exceed the limit tenfold.
