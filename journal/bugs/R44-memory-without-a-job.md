# R44. A node held the most of a message whose last fragment was lost

**How it showed.** In 2 of 53,000 seeds, 20270428873 and 20270434539, a node held 459 and 327 kB after the last job was forgotten, of the 256 KiB allowed. No answer was wrong, and nothing was lost.

**The cause.** In both, a lossy link dropped the *last* fragment of the last large message that it carried. A receiver learned of a loss only from that very fragment, or from one of a later message. So it kept the rest for two failure timeouts.

**The fix.** Every packet says whether its sender still has fragments to send (`packet::Tail`). A sender probes until its last packet is acknowledged, so the receiver soon hears that none is to come, and drops the rest after a heartbeat.

**The tests.** `a_message_that_has_lost_its_last_fragment_is_soon_dropped`, in `link/tests.rs`, needs no seed. `a_node_frees_its_memory_after_lossy_links` keeps both seeds.

**The cost.** A packet's last field has a third value. No packet is longer.
