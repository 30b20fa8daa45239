# N13, N23. A result read another job's file

**How it showed.** After a second job had written to the same `output=`, the first job's `Weights` and `.labels` were the second's (N13). With a dict as the legend, two identical calls wrote different bytes (N23).

**The cause.** A result kept only the name of its file, and a relative one at that. A map's provenance named the legend's temporary file.

**The fix.** `Weights` keep their text. A map keeps its file's absolute path, inode, size and time, and raises `Failed` if they have changed. The provenance no longer names the legend, which the map holds anyway.

**The test.** `python/test_results.py`: another job's content, and a legend that is a dict.

**The cost.** A map's metadata has no `legend` entry.
