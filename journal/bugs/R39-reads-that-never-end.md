# R39. A disk that hung kept the memory of its reads

**How it showed.** In seed 20270116843 a node held 416 kB, of the 256 KiB allowed, after its last job was forgotten. Its disk hung for good.

**The cause.** Weighing each part of that node showed 284 kB of notes on over a thousand reads, which had been started before the disk was given up and never ended.

**The fix.** Such reads fail when their segments are set aside.

**Test.** `a_disk_that_hangs_keeps_no_memory_for_its_reads`, in the simulator.

**The cost.** None.
