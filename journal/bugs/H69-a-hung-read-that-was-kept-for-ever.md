# H69. A painter kept a hung read for as long as anybody asked

**How it showed.** One read hung for good while a node opened a model for its confidence. Any later read would have worked. But the node said "the input does not answer" for as long as it was asked at least every 200 s.

**The cause.** [H63's fix](H63-a-confidence-of-slow-input.md) keeps a stalled call for 200 s, and begins no other meanwhile. Every request that it refused began those 200 s again.

**The fix.** They count from the stall.

**The test.** `test_hangs.py::test_a_painter_gives_up_a_read_that_hangs_for_good_although_it_is_asked_again_and_again`.

**The cost.** No confidence is made of a model in which one read takes over 215 s whenever it is opened, on every node.
