# R20. A user's text became a record

**How it showed.** A model's name held 22 well-chosen bytes. After one flipped byte in that job's record, a node believed in version 100 of the users, and the cluster halted.

**The cause.** After a damaged frame the next one is searched for byte by byte, inside the damaged value too, and anybody can compute a checksum.

**The fix.** Each segment has a random salt of 64 bits in its name, and every frame must repeat it. The salt is compared before the checksum is computed, so a value full of markers costs no time either.

**Tests.** `test_keeping`: a flipped byte; and the test in `storage/frame.rs`, whose values now hold a whole frame besides the marker.

**The cost.** The disk format changes: files have longer names, and each frame has 8 more bytes.
