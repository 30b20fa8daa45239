# R53. A log on a disk that fails now and then could never be read

**How it showed.** In seed 20270625378 two disks were wiped, and the last copy of a shard lay on a disk that fails half of its operations. It was neither copied nor folded in twelve minutes.

**The cause.** A log is read with one operation for each entry. If one failed, all were thrown away, so fifteen entries took 30,000 tries. The copy was not given up and recomputed either, because its segment could be read whole every so often.

**The fix.** A reading keeps what it got and asks again for the rest. It ends with the first try that brings nothing.

**The tests.** `a_long_log_is_saved_from_a_disk_that_fails_half_of_its_reads` in the simulator, and the seed.

**The cost.** An entry that stays unreadable among readable ones is tried once more in each reading.
