# Q30: a dry run that lacked memory took no sample

**Found by** a tester of scale.

**How it showed.** On a small trial cluster, a dry run of a huge job reported ten times the disk that it needed. That is just how the manual says to size a cluster.

**The cause.** The sample was skipped whenever the whole job lacked memory, so the program's guess for hard data stood.

**The fix.** A sample needs only one tile at a time. It is taken if that fits in half of the process's memory. On a smaller process the guess still stands, since `--memory` goes before a closer figure.

**The test** is `test_a_dry_run_that_lacks_memory_tells_the_same_disk`.

**The cost.** Such a dry run takes a few seconds longer.
