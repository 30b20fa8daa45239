# R44. A node holds memory without a job (open)

**How it showed.** In 2 of 53,000 seeds, 20270428873 and 20270434539, a node held 459 and 327 kB after the last job was forgotten, of the 256 KiB allowed. No answer was wrong, and nothing was lost.

**The cause** has not been looked for. Both seeds have segments of about 500 bytes, and bad links as their hardship. [R30](R30-R31-a-link-that-crawls.md) was a fault of that kind.

**The test.** `a_node_frees_its_memory_after_lossy_links` in `crates/sim/tests/seeds.rs` has both seeds. A change to the protocol can give them another course, which is no proof of a fix.
