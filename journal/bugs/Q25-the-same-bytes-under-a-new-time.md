# Q25. A lost result was not made again from the same bytes

**Who found it.** A tester who reproduced the known bugs.

**How it showed.** With the input touched, copied or restored, a lost result was refused, since the input had "changed".

**The cause.** A file is known by its size and time, even where the job's digest could prove a new run.

**The fix.** If an ended job meets a changed version, it is rewound once more. That run takes the files as they are, and counts only if it gives the digest.

**What was not done.** To drop the pins at once would lose results that can be made today: a pattern may match further files by now, and the pins name just the old ones. Nor are single shards made without pins, since wrong logs would then stand beside true copies that may yet come back.

**The test.** `tests/cluster/test_remaking.py`.

**The cost.** An input that has truly changed may now be solved to the end before the fetch is refused, and again for a later fetch. Reports have one more field.
